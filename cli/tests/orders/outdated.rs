//! A copy of the folder that missed a change of keys is refused before it changes anything, even with the directory down.

use std::fs;
use std::process::Command;
use std::time::Duration;

use alibi_base::{Home, Peer};
use alibi_records::roster::Member;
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
    // Nothing in the copy opens that backup, so it is given a replica's key.
    let of_log = Home::new(network.home_of("log-7100")).signing_key().unwrap();
    of_log.write(&network.path(copy).join(format!("keys/{}.key", of_log.public()))).unwrap();
    network.say("admin change-keys").ok();
    network.kill_replicas();
    network.refuses(copy, &network.restore_with_a_new_replica("backup"));
    network.refuses(copy, "admin restore backup --group log-0");

    // The other folder is lost, and only its public file turns up.
    fs::copy(network.path(FOLDER).join("network.toml"), network.path(copy).join("network.toml")).unwrap();
    network.say(&format!("admin restore backup --group directory --home {copy}")).fails(2, "--only-spares");
    network.say(&format!("admin change-keys --only-spares --home {copy}")).ok();
    let listed = alibi_records::Network::of(&Home::new(network.path(copy))).unwrap();
    alibi_base::files::write_toml(&network.home_of(crate::common::WITNESS).join("network.toml"), &listed).unwrap();
    // The second change was an order too.
    let restore = format!("admin restore backup --group directory --give-up-lost-orders --home {copy}");
    let told =
        eventually("the witness obeys", || Some(network.say(&restore)).filter(|it| it.code == Some(0)).ok_or(())).out;
    let home = told.lines().find_map(|line| line.strip_prefix("  ")).unwrap();
    assert!(alibi_records::Network::of(&Home::new(network.path(home))).unwrap() == listed);

    // No key that the lost folder had is in use.
    for home in told.lines().filter_map(|line| line.strip_prefix("  ")) {
        network.spawn(home.rsplit('/').next().unwrap(), &["directory", "--home", home]);
    }
    eventually("the directory", || network.say(&format!("admin members --home {copy}")).out.find("tower").ok_or(()));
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
    network.say(&format!("admin change-keys --home {copy}")).fails(2, "network.toml lacks");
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
fn an_older_copy_takes_over_after_the_folder_was_lost_but_only_on_hosts_that_get_its_file() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.add_editor("eve");
    network.say("admin change-keys").ok();
    fs::copy(network.path(FOLDER).join("network.toml"), network.path(copy).join("network.toml")).unwrap();
    fs::remove_dir_all(network.path(FOLDER).join("keys")).unwrap();
    let (folder, within) = (network.path(copy), |command: &str| format!("{command} --home {copy}"));
    let home = Home::new(folder.join(format!("hosts/{}/directory-7000", network.ip)));
    let keys = || (alibi_records::Network::of(&home).unwrap().snapshot_keys, home.signing_key().unwrap().public());

    network.say(&within("admin change-keys")).fails(2, "--only-spares");
    network.say(&within("admin change-keys --only-spares")).ok();
    let (listed, in_use) = keys();
    assert!(listed.ends_with(&[in_use; 2]) && !network.keys().snapshot_keys.contains(&in_use));
    let of_log = Home::new(folder.join(format!("hosts/{}/log-7100", network.ip))).signing_key().unwrap();
    assert!(!network.keys().log_keys.contains(&of_log.public()));
    network.say(&within("admin members")).fails(2, OUTDATED);

    network.kill_replicas();
    let replicas =
        DIRECTORY_PORTS.map(|it| format!("directory-{it}")).into_iter().chain(LOG_PORTS.map(|it| format!("log-{it}")));
    for name in replicas {
        fs::copy(folder.join("network.toml"), network.home_of(&name).join("network.toml")).unwrap();
        network.start_node(&name);
    }
    eventually("it obeys", || network.say(&within("status")).out.find("sign-editors").ok_or(()));
    network.say("admin members").fails(2, OUTDATED);
    assert!(network.say(&within("admin sign-editors")).ok().contains("eve's spare"));
    network.say(&within("admin change-keys")).ok();
    assert!(keys().0.ends_with(&[keys().1; 2]) && !listed.contains(&keys().1));
    assert!(!network.keys().snapshot_keys.contains(&keys().1));
}

#[test]
fn a_take_over_while_the_directory_is_down_keeps_what_the_lost_folder_vouched_for() {
    use alibi_records::vouched::Vouched;
    let mut network = Network::start();
    let copy = network.copy_folder();
    // As an earlier change of keys leaves it in the copy's homes.
    let stale = Vouched::default().sign(&Home::new(network.path(copy)).identity().unwrap());
    for port in DIRECTORY_PORTS {
        let home = network.path(copy).join(format!("hosts/{}/directory-{port}", network.ip));
        fs::write(home.join(Vouched::FILE), &stale).unwrap();
    }
    network.add_editor("eve");
    network.say("audit --home eve --story harbour");
    network.say("admin change-keys").ok();
    let list_in = |folder: std::path::PathBuf| {
        let keys = alibi_records::Network::of(&Home::new(&folder)).unwrap().operator_keys;
        Vouched::read(&folder.join(Vouched::FILE), &keys[keys.len() - 1..]).unwrap().unwrap()
    };
    let earlier = list_in(network.path(FOLDER));
    assert_ne!(earlier, Vouched::default());
    fs::copy(network.path(FOLDER).join("network.toml"), network.path(copy).join("network.toml")).unwrap();
    network.kill_replicas();
    network.say(&format!("admin change-keys --only-spares --home {copy}")).ok();

    let replicas =
        DIRECTORY_PORTS.map(|it| format!("directory-{it}")).into_iter().chain(LOG_PORTS.map(|it| format!("log-{it}")));
    for name in replicas {
        let new = network.path(copy).join(format!("hosts/{}/{name}", network.ip));
        for file in ["network.toml", Vouched::FILE].into_iter().filter(|file| new.join(file).exists()) {
            fs::copy(new.join(file), network.home_of(&name).join(file)).unwrap();
        }
        network.start_node(&name);
    }
    eventually("it obeys", || network.say(&format!("status --home {copy}")).out.find("sign-editors").ok_or(()));
    network.say(&format!("admin sign-editors --home {copy}")).ok();
    let list = list_in(network.path(copy));
    let mut both = list.clone();
    both.join(earlier);
    assert_eq!(both, list);
}

#[test]
fn no_node_obeys_a_retired_key_and_all_obey_the_new_one_before_they_have_the_new_file() {
    let network = Network::start();
    let (copy, old) = (network.copy_folder(), Home::new(network.path(FOLDER)).identity().unwrap());
    // The nodes run in the folder that misses the change.
    network.say(&format!("admin change-keys --home {copy}")).ok();
    eventually("it is healthy", || {
        Some(network.say(&format!("status --home {copy}"))).filter(|it| it.code == Some(0)).ok_or(())
    });
    network.say(&format!("retention hold case --story harbour --unseen --home {copy}")).ok();
    network.say(&format!("admin backup backup --home {copy}")).ok();
    network.say("status").fails(1, OUTDATED);
    Runtime::new().unwrap().block_on(async {
        let (listed, key) = (network.keys(), alibi_base::Identity::generate().public());
        let node = alibi_rpc::Node::caller(&old, listed.directory[0].address).unwrap();
        let log = alibi_records::succession::NewKeys { directory: key, log: key, last_day: Default::default() };
        for member in [Member::editor(key, "former".into(), None, &old), Member::successor(&old, key, log)] {
            let refused = alibi_directory::Admin::new(&node, &listed).enrol(vec![member]).await;
            assert_eq!(refused, Err(alibi_rpc::Error::Denied.into()));
        }
        for (name, port) in [("directory", 7000), ("log", 7100)] {
            let replica = Peer {
                key: network.key_in(network.home_of(&format!("{name}-{port}"))),
                address: (network.ip, port).into(),
            };
            assert!(alibi_replica::status(&node, replica, Duration::from_secs(5)).await.is_err(), "{name}");
        }
    });
    network.say(&format!("admin revoke operator --home {copy}")).fails(2, "nobody is called");
    // Whoever has the hosts can overrule a change that she did not make.
    assert!(network.say("admin change-keys --only-spares").ok().contains("only from then on"));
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
