//! What the holder of a retired key can still do. A known issue asks for what should hold, and fails.

use std::fs;
use std::process::Command;

use alibi_base::{Hash, Home, Identity};

use crate::FOLDER;
use crate::common::{LOG_PORTS, Network, Ran, eventually};

impl Network {
    fn put_in_place_of(&self, place: &str, other: &str) {
        fs::remove_dir_all(self.path(place)).unwrap();
        fs::rename(self.path(other), self.path(place)).unwrap();
    }

    fn restore_log(&mut self, source: &str) -> Ran {
        LOG_PORTS.iter().for_each(|port| self.kill(&format!("log-{port}")));
        self.say(&format!("admin restore {source} --group log-0"))
    }
}

/// Returns the copy of the folder too.
fn after_a_change_of_keys() -> (Network, &'static str) {
    let network = Network::start();
    let copy = network.copy_folder();
    network.say("admin change-keys").ok();
    (network, copy)
}

#[test]
fn what_a_retired_key_has_sealed_does_not_pass_for_a_later_backup_or_for_a_part_of_one() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    ["his", "his-too"].iter().for_each(|place| drop(network.say(&format!("admin backup {place} --home {copy}")).ok()));
    network.say("admin backup earlier").ok();
    network.say("admin change-keys").ok();
    ["nightly", "weekly"].iter().for_each(|place| drop(network.say(&format!("admin backup {place}")).ok()));

    network.put_in_place_of("nightly/log-0", "his/log-0");
    network.restore_log("nightly").fails(2, "log-0: is not as");
    network.put_in_place_of("weekly", "his-too");
    network.say("admin restore weekly --group log-0").fails(2, "you made a sealed backup here");
    network.say("admin restore earlier --group log-0").ok();
}

#[test]
fn a_change_of_keys_that_lost_to_a_rival_does_not_take_the_place_of_the_next() {
    let (network, copy) = after_a_change_of_keys();
    let mark = format!("from = 2\noperator = \"{}\"\n", Identity::generate().public());
    fs::write(network.path(copy).join("changing-keys.toml"), mark).unwrap();
    let [keys, public] = ["keys", "network.toml"].map(|name| network.path(FOLDER).join(name));
    assert!(Command::new("cp").arg("-r").args([keys, public, network.path(copy)]).status().unwrap().success());
    network.say(&format!("admin change-keys --home {copy}")).ok();
    network.say("admin members").fails(2, "has changed the keys");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_copy_of_the_folder_opens_no_backup_after_one_change_of_keys() {
    let (network, copy) = after_a_change_of_keys();
    network.say("admin backup backup").ok();
    let his = network.path(copy).join("keys").read_dir().unwrap().flat_map(|it| Identity::read(&it.unwrap().path()));
    let opened = alibi_replica::Source::open(&network.path("backup/log-0"), &Vec::from_iter(his));
    assert!(opened.is_err(), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_copy_of_the_folder_has_no_enrolled_nodes_key_after_a_change_of_keys() {
    let (network, copy) = after_a_change_of_keys();
    let his = network.key_in(format!("{copy}/hosts/{}/endpoint-7400", network.ip));
    assert!(!network.say("admin members").ok().contains(&his.to_string()), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_retired_key_of_the_log_does_not_give_the_key_of_the_archive() {
    let mut network = Network::start();
    let retired = Home::new(network.home_of("log-7100")).signing_key().unwrap();
    let his = Hash::of("alibi archive key", &(retired.seed(), 0_u16));
    let restart = |network: &mut Network| {
        for name in LOG_PORTS.map(|port| format!("log-{port}")) {
            network.kill(&name);
            network.start_node(&name);
        }
    };
    let is_the_shards = |network: &Network| {
        eventually("a backup", || Some(network.say("admin backup backup")).filter(|it| it.code == Some(0)).ok_or(()));
        let operator = Home::new(network.path(FOLDER)).identity().unwrap();
        let shard = alibi_replica::Source::open(&network.path("backup/log-0"), &[operator]).unwrap();
        shard.saved().unwrap().windows(his.0.len()).any(|bytes| bytes == his.0)
    };
    let stores = ["a", "b"].map(|name| network.path(name));
    stores.iter().for_each(|store| fs::create_dir(store).unwrap());
    fs::write(network.path("stores.toml"), format!("disk_gb = 1\nfolders = {stores:?}\n")).unwrap();
    network.say("admin archive stores.toml").ok();
    restart(&mut network);
    eventually("the archive has its key", || is_the_shards(&network).then_some(()).ok_or(()));
    network.say("admin change-keys").ok();
    restart(&mut network);
    assert!(!is_the_shards(&network), "a known issue");
}

/// The replicas are not restarted, so they stand for whoever signs with that key.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_retired_key_of_the_log_vouches_for_nothing_that_it_signs_after_the_change() {
    let (network, _) = after_a_change_of_keys();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
    network.say("audit --home eve --export all.jsonl");
    let verified = network.say(&format!("verify all.jsonl --network {FOLDER}/network.toml"));
    assert!(verified.code != Some(0) || !verified.out.contains("retired"), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_backup_that_was_moved_is_refused_if_its_signature_is_gone() {
    let mut network = Network::start();
    network.say("admin backup backup").ok();
    fs::rename(network.path("backup"), network.path("moved")).unwrap();
    let path = network.path("moved/backup.toml");
    let contents = fs::read_to_string(&path).unwrap();
    fs::write(path, String::from_iter(contents.split_inclusive('\n').filter(|it| !it.starts_with("signature"))))
        .unwrap();
    assert_ne!(network.restore_log("moved").code, Some(0), "a known issue");
}
