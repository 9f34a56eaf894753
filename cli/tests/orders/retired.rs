//! What the holder of a retired key can still do. A known issue asks for what should hold, and fails.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use alibi_base::Identity;
use alibi_log::archiving::{Key, Keyed, Object, SEALED_BYTES};

use crate::FOLDER;
use crate::common::{BUREAU, DIRECTORY_PORTS, LOG_PORTS, Network, PLACE, Ran, WITNESS, eventually};

impl Network {
    fn put_in_place_of(&self, place: &str, other: &str) {
        fs::remove_dir_all(self.path(place)).unwrap();
        fs::rename(self.path(other), self.path(place)).unwrap();
    }

    pub fn restart_log(&mut self) {
        for name in LOG_PORTS.map(|port| format!("log-{port}")) {
            self.kill(&name);
            self.start_node(&name);
        }
    }

    /// Every key of the operator's and every signing key that a folder has.
    fn secrets_in(&self, folder: &str) -> Vec<Identity> {
        let listed = self.path(folder).join("keys").read_dir().unwrap().map(|it| it.unwrap().path());
        listed.chain([self.path(folder).join("identity.key")]).flat_map(|it| Identity::read(&it)).collect()
    }

    /// The replicas keep the tree, and an index if there are items.
    pub fn await_archive(&self, kept: usize) {
        eventually("the replicas have only the tree", || {
            let probe = format!("probe-{}", rand::random::<u32>());
            self.say(&format!("admin backup {probe}")).ok();
            (self.path(&probe).join("log-0/files").read_dir().unwrap().count() == kept).then_some(()).ok_or(())
        });
    }

    pub fn restore_log(&mut self, source: &str) -> Ran {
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
fn after_one_change_of_keys_a_copy_of_the_folder_has_no_key_of_the_logs_and_opens_no_backup() {
    let (network, copy) = after_a_change_of_keys();
    network.say("admin backup backup").ok();
    let (his, present) = (network.secrets_in(copy), network.keys().unretired().log_keys);
    assert!(!present.is_empty() && his.iter().all(|key| !present.contains(&key.public())));
    for group in ["backup/log-0", "backup/directory"].map(|it| network.path(it)) {
        let opens = |keys: &[Identity]| alibi_replica::Source::open(&group, keys).is_ok();
        assert!(opens(&network.secrets_in(FOLDER)) && !opens(&his));
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_copy_of_the_folder_has_no_enrolled_nodes_key_after_a_change_of_keys() {
    let (network, copy) = after_a_change_of_keys();
    let his = network.key_in(format!("{copy}/hosts/{}/endpoint-7400", network.ip));
    assert!(!network.say("admin members").ok().contains(&his.to_string()), "a known issue");
}

/// By the runbook's steps. That copy of the folder then has no enrolled key.
pub fn replace_every_node(network: &mut Network, copy: &str) {
    let others = [WITNESS, "planner-7200", "relay-7300", "endpoint-7400"].map(String::from);
    let replicas = [DIRECTORY_PORTS.map(|it| ("directory", it)), LOG_PORTS.map(|it| ("log", it))].concat();
    let names = Vec::from_iter(replicas.iter().map(|(role, port)| format!("{role}-{port}")).chain(others.clone()));
    let his = Vec::from_iter(names.iter().map(|name| network.key_in(format!("{copy}/hosts/{}/{name}", network.ip))));
    let status = network.await_status("replace those nodes");
    assert!(names.iter().all(|name| status.contains(&format!("{}/{name}", network.ip))), "{status}");

    let replace = format!("admin replace-witness {} --new {} --wait-s", network.address(7910), network.address(7911));
    let told = network.say(&format!("{replace} 0")).out;
    network.start_listed(&told);
    network.say(&format!("{replace} 60")).ok();
    network.kill(WITNESS);
    let [planner, landmark, endpoint] = [7201, 7301, 7401].map(|port| network.address(port));
    let anchor = |name, address| format!("name = {name:?}\naddress = {address:?}\nplace = {PLACE:?}\nsteady = true\n");
    let (landmark, endpoint) = (anchor("mast", landmark), anchor(BUREAU, endpoint));
    let old = fs::read_to_string(network.path("layout.toml")).unwrap();
    let services = &old[old.find("services").unwrap()..];
    let layout = format!("planners = [{planner:?}]\n[[landmark]]\n{landmark}[[endpoint]]\n{endpoint}{services}");
    fs::write(network.path("new.toml"), layout).unwrap();
    let told = network.say("admin add new.toml").ok();
    network.start_listed(&told);
    network.await_status("2 landmarks, 2 endpoints");
    for (name, key) in others.iter().zip(&his[replicas.len()..]).skip(1) {
        network.say(&format!("admin revoke {key}")).ok();
        network.kill(name);
    }
    for (role, port) in replicas {
        let name = format!("{role}-{port}");
        let replace = format!("admin replace-replica {0} --new {0} --wait-s", network.address(port));
        network.kill(&name);
        network.say(&format!("{replace} 0")).fails(1, "has not caught up");
        network.start_node(&name);
        network.say(&format!("{replace} 60")).ok();
        network.await_status("log-0");
    }

    assert!(!network.await_status("1 landmark, 1 endpoint").contains("replace those nodes"));
    let (keys, members) = (network.keys(), network.say("admin members").ok());
    let witnesses = keys.witnesses.as_ref().unwrap();
    assert_eq!(witnesses.served(), witnesses.generation);
    let peers = [keys.directory_peers(), witnesses.members.clone()].concat();
    let listed = members + &String::from_iter(peers.iter().map(|peer| peer.key.to_string()));
    assert!(his.iter().all(|key| !listed.contains(&key.to_string())), "{listed}");
}

#[test]
fn once_the_nodes_that_status_names_are_replaced_a_copy_of_the_folder_has_no_enrolled_key() {
    let (mut network, copy) = after_a_change_of_keys();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "before");
    replace_every_node(&mut network, copy);
    fs::copy(network.path(FOLDER).join("network.toml"), network.path("eve/network.toml")).unwrap();
    eventually("a send", || Some(network.send("ana", "port", "after")).filter(|it| it.code == Some(0)).ok_or(()));
    assert!(network.say("audit --home eve --story harbour").ok().contains("1 Proved"));
}

#[test]
fn a_retired_key_of_the_log_opens_no_later_object_of_the_archive_and_the_earlier_ones_are_still_read() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    let stores = ["a", "b"].map(|name| network.path(name));
    stores.iter().for_each(|store| fs::create_dir(store).unwrap());
    fs::write(network.path("stores.toml"), format!("disk_gb = 1e-8\nfolders = {stores:?}\n")).unwrap();
    network.say("admin archive stores.toml").ok();
    network.say("admin backup oldest").ok();
    let archive = |network: &mut Network, story| {
        network.restart_log();
        eventually("a send", || Some(network.send("ana", story, "hello")).filter(|it| it.code == Some(0)).ok_or(()));
        network.await_archive(1);
        objects_in(&stores[0])
    };
    let earlier = archive(&mut network, "before");
    let his = network.secrets_in(network.copy_folder());
    network.say("admin change-keys").ok();
    let later = &archive(&mut network, "after") - &earlier;

    // A block's key is made from the shard's and the object's name, and its nonce is its number.
    let opens = |chunk: &PathBuf, keys: &[Identity]| {
        let folders = Vec::from_iter(chunk.iter().rev().skip(1).take(2).map(|it| it.to_str().unwrap()));
        let object = Object::of_path(&format!("{}/{}", folders[1], folders[0])).unwrap();
        let block = &fs::read(chunk).unwrap()[..SEALED_BYTES as usize];
        keys.iter().any(|key| Keyed::new(object.clone(), &Key::new(None, key, 0)).open(0, block).is_some())
    };
    assert!(!earlier.is_empty() && earlier.iter().all(|chunk| opens(chunk, &his)));
    assert!(!later.is_empty() && later.iter().all(|it| opens(it, &network.secrets_in(FOLDER)) && !opens(it, &his)));

    for source in [None, Some("oldest")] {
        if let Some(source) = source {
            let told = network.restore_log(source).ok();
            network.start_listed(&told);
        }
        network.await_status("archive: ");
        for story in ["before", "after"] {
            network.say(&format!("audit --home eve --story {story} --export {story}.jsonl"));
            assert!(!network.exported(&format!("{story}.jsonl")).is_empty(), "{story} {source:?}");
        }
    }
}

/// The first chunk of each.
fn objects_in(folder: &Path) -> BTreeSet<PathBuf> {
    match folder.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|entry| objects_in(&entry.path())).collect(),
        Err(_) => BTreeSet::from_iter(folder.ends_with("0").then(|| folder.into())),
    }
}

/// Until they restart, the replicas stand for whoever signs with that key. The editor is given no new file.
#[test]
fn verify_passes_nothing_that_only_a_retired_key_of_the_log_vouches_for() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.say("admin change-keys").ok();
    network.prove("ana", "harbour", "hello");
    let verify = |network: &Network, more: &str| {
        network.say("audit --home eve --export all.jsonl --bundle all.bundle").ok();
        let files = ["all.jsonl", "all.bundle"].into_iter().flat_map(|file| [FOLDER, "eve"].map(|home| (file, home)));
        Vec::from_iter(
            files.map(|(file, home)| network.say(&format!("verify {file} --network {home}/network.toml{more}"))),
        )
    };
    verify(&network, "").into_iter().for_each(|ran| ran.fails(1, "only a retired key"));
    assert!(verify(&network, " --trust-retired").into_iter().all(|ran| ran.ok().contains("could have forged")));
    network.restart_log();
    network.await_status("log-0");
    assert!(verify(&network, "").into_iter().all(|ran| !ran.ok().contains("retired")));
}

fn restore_a_moved_backup_without_its_signature(mut network: Network) -> Ran {
    network.say("admin backup backup").ok();
    fs::rename(network.path("backup"), network.path("moved")).unwrap();
    let path = network.path("moved/backup.toml");
    let contents = fs::read_to_string(&path).unwrap();
    fs::write(path, String::from_iter(contents.split_inclusive('\n').filter(|it| !it.starts_with("signature"))))
        .unwrap();
    network.restore_log("moved")
}

#[test]
fn a_backup_that_was_moved_is_refused_if_its_signature_is_gone() {
    restore_a_moved_backup_without_its_signature(Network::start()).fails(2, "has no signature");
}

#[test]
fn so_is_one_of_a_network_that_release_0_8_ran() {
    let network = Network::start();
    fs::remove_file(network.path(FOLDER).join("backups/always-sealed")).unwrap();
    restore_a_moved_backup_without_its_signature(network).fails(2, "--trust-unsigned");
}

/// It takes no secret to make one.
#[test]
fn a_folder_that_no_replica_ever_had_is_not_restored() {
    let mut network = Network::start();
    let members = alibi_replica::examine(&network.home_of("log-7100").join("data")).unwrap().members;
    alibi_replica::create(&network.path("forged"), &members).unwrap();
    network.say("admin salvage forged").fails(2, "--trust-unsigned");
    network.restore_log("forged").fails(2, "--trust-unsigned");
    assert!(network.say("admin restore forged --group log-0 --trust-unsigned").ok().contains("is not signed"));
}

#[test]
fn a_backup_that_was_moved_is_refused_if_one_of_a_retired_key_has_taken_its_place() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say(&format!("admin backup moved --home {copy}")).ok();
    network.say("admin change-keys").ok();
    network.say("admin backup backup").ok();
    network.say("admin salvage moved").fails(2, "--trust-retired");
    network.restore_log("moved").fails(2, "--trust-retired");
    network.say("admin restore moved --group log-0 --trust-retired").ok();
}

#[test]
fn a_disk_that_only_a_retired_key_vouches_for_is_refused() {
    let mut network = Network::start();
    let copy_home = |network: &mut Network, to: &str| {
        network.kill("log-7100");
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg("-r").args([network.home_of("log-7100"), network.path(to)]).status().unwrap().success());
        network.start_node("log-7100");
    };
    copy_home(&mut network, "before");
    network.say("admin change-keys").ok();
    network.restart_log();
    network.await_status("log-0");
    copy_home(&mut network, "after");
    ["before", "before/data"]
        .iter()
        .for_each(|it| network.say(&format!("admin salvage {it}")).fails(2, "--trust-retired"));
    network.say("admin salvage before --trust-retired").ok();
    network.say("admin salvage after/data").ok();
}
