//! A copy of the folder that missed a change of keys is refused before it changes anything, even with the directory down.

use std::fs;
use std::process::Command;
use std::time::Duration;

use alibi_base::{Home, Peer};
use tokio::runtime::Runtime;

use crate::FOLDER;
use crate::common::{DIRECTORY_PORTS, LOG_PORTS, Network, eventually};

const OUTDATED: &str = "another copy of this folder has changed the keys";

impl Network {
    pub fn kill_replicas(&mut self) {
        DIRECTORY_PORTS.iter().for_each(|port| self.kill(&format!("directory-{port}")));
        LOG_PORTS.iter().for_each(|port| self.kill(&format!("log-{port}")));
    }

    pub fn restore_with_a_new_replica(&self, source: &str) -> String {
        format!("admin restore {source} --group directory --replace {}={}", self.address(7004), self.address(7014))
    }

    /// Returns once it answers the operator. A command takes one that is still starting for one that is down.
    fn start_replica(&mut self, program: &str, port: u16) {
        let name = format!("{program}-{port}");
        self.start_node(&name);
        let replica = Peer { key: self.key_in(self.home_of(&name)), address: (self.ip, port).into() };
        let (operator, runtime) = (Home::new(self.path(FOLDER)).identity().unwrap(), Runtime::new().unwrap());
        let node = runtime.block_on(async { alibi_rpc::Node::caller(&operator, replica.address).unwrap() });
        eventually("it answers", || runtime.block_on(alibi_replica::status(&node, replica, Duration::from_secs(1))));
    }

    /// Asserts that the command is refused in that copy, and leaves its `network.toml` and homes as they were.
    #[track_caller]
    pub fn refuses(&self, copy: &str, command: &str) {
        let state = || {
            let listed = Command::new("find").arg(self.path(copy).join("hosts")).output().unwrap().stdout;
            (fs::read(self.path(copy).join("network.toml")).unwrap(), listed)
        };
        let before = state();
        self.say(&format!("{command} --home {copy}")).fails(2, OUTDATED);
        assert!(state() == before, "{command}");
    }
}

#[test]
fn a_restore_learns_of_a_change_of_keys_from_its_source() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say("admin change-keys").ok();
    network.say("admin backup backup").ok();
    network.say("admin change-keys").ok();
    network.kill_replicas();
    network.refuses(copy, &network.restore_with_a_new_replica("backup"));
    network.refuses(copy, "admin restore backup --group log-0");

    // The other folder is lost, and only its public file turns up.
    fs::copy(network.path(FOLDER).join("network.toml"), network.path(copy).join("network.toml")).unwrap();
    let told = network.say(&format!("admin restore backup --group directory --home {copy}")).ok();
    let home = told.lines().find_map(|line| line.strip_prefix("  ")).unwrap();
    assert!(alibi_records::Network::of(&Home::new(network.path(home))).unwrap() == network.keys());

    // The keys that it had to put back can be retired again.
    for home in told.lines().filter_map(|line| line.strip_prefix("  ")) {
        network.spawn(home.rsplit('/').next().unwrap(), &["directory", "--home", home]);
    }
    eventually("the directory", || network.say(&format!("admin members --home {copy}")).out.find("tower").ok_or(()));
    [" --only-spares", ""]
        .iter()
        .for_each(|it| drop(network.say(&format!("admin change-keys{it} --home {copy}")).ok()));
    assert!(!network.keys().snapshot_keys.contains(&Home::new(network.path(home)).signing_key().unwrap().public()));
}

#[test]
fn a_folder_that_missed_a_new_replica_of_the_directory_is_told_so_and_removes_none() {
    let mut network = Network::start();
    let (copy, address) = (network.copy_folder(), network.address(7004));
    network.kill("directory-7004");
    let replace = format!("admin replace-replica {address} --new {address} --wait-s");
    network.say(&format!("{replace} 0")).fails(1, "has not caught up");
    network.start_node("directory-7004");
    network.say(&format!("{replace} 60")).ok();
    network.say(&format!("status --home {copy}")).fails(1, "network.toml lacks");
    network.say(&format!("admin remove-replica {address} --home {copy}")).fails(2, "network.toml lacks");
}

#[test]
fn a_restore_learns_of_a_change_of_keys_from_a_running_replica_or_a_survivors_unsaved_entries() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say("admin backup backup").ok();
    network.say("admin change-keys").ok();
    // A follower may be a moment behind.
    network.await_status("directory");
    network.kill_replicas();
    network.refuses(copy, &format!("admin restore {}", network.home_of("directory-7000").display()));
    network.start_replica("log", 7100);
    network.refuses(copy, &network.restore_with_a_new_replica("backup"));
}

#[test]
fn a_forced_removal_is_refused_before_it_is_made() {
    let mut network = Network::start();
    let (copy, [old, new]) = (network.copy_folder(), [7004, 7014].map(|port| network.address(port)));
    network.say("admin change-keys").ok();
    DIRECTORY_PORTS.iter().for_each(|port| network.kill(&format!("directory-{port}")));
    [7000, 7002].into_iter().for_each(|port| network.start_replica("directory", port));
    network.refuses(copy, &format!("admin remove-replica {old} --force"));
    network.refuses(copy, &format!("admin replace-replica {old} --new {new} --force --wait-s 0"));
    network.start_node("directory-7004");
    network.await_status(&old);
}

#[test]
fn keys_are_changed_again_after_the_folder_with_the_spares_was_lost() {
    let network = Network::start();
    let copy = network.copy_folder();
    network.say("admin change-keys").ok();
    fs::copy(network.path(FOLDER).join("network.toml"), network.path(copy).join("network.toml")).unwrap();
    fs::remove_dir_all(network.path(FOLDER).join("keys")).unwrap();
    let change = |option: &str| network.say(&format!("admin change-keys{option} --home {copy}"));
    let home = Home::new(network.path(copy).join(format!("hosts/{}/log-7100", network.ip)));
    let keys = || (alibi_records::Network::of(&home).unwrap().log_keys, home.signing_key().unwrap().public());

    change("").fails(2, "--only-spares");
    change(" --only-spares").ok();
    let (listed, in_use) = keys();
    assert_eq!(in_use, network.keys().log_keys[1]);
    change("").ok();
    assert_eq!(Some(&keys().1), listed.last());
    assert!(!network.keys().log_keys.contains(&keys().1));
}

#[test]
fn a_folder_that_missed_a_new_replica_of_a_shard_fills_no_home_of_the_removed_one() {
    let mut network = Network::start();
    let (copy, address) = (network.copy_folder(), network.address(7102));
    network.kill("log-7102");
    let replace = format!("admin replace-replica {address} --new {address} --wait-s");
    network.say(&format!("{replace} 0")).fails(1, "has not caught up");
    network.start_node("log-7102");
    network.say(&format!("{replace} 60")).ok();
    network.say("admin backup backup").ok();
    network.kill_replicas();
    let restore = format!("admin restore backup --group directory --group log-0 --home {copy}");
    network.say(&restore).fails(2, "from before log-0 changed its replicas");
}
