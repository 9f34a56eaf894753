//! `status` asks each node which keys it uses, and a new key goes only to the hosts that the operator has seen.

use std::fs;

use alibi_base::{Home, Identity};

use crate::FOLDER;
use crate::common::{Network, Ran, WITNESS, days_ahead, eventually};

impl Network {
    /// Waits until `status` has exactly these subjects for that cause.
    #[track_caller]
    fn await_problems(&self, environment: &[(&str, String)], cause: &str, subjects: &[&str]) {
        eventually(cause, || {
            let ran = self.command(&["status"]).envs(environment.to_vec()).output().unwrap();
            let out = String::from_utf8(ran.stdout).unwrap();
            let found = Vec::from_iter(out.lines().filter(|line| line.ends_with(&format!("[{cause}]"))));
            let has_all = subjects.iter().all(|subject| found.iter().any(|line| line.contains(subject)));
            (has_all && found.len() == subjects.len()).then_some(()).ok_or(out.clone())
        });
    }

    fn restart_with(&mut self, name: &str, change: impl FnOnce(&Home)) {
        self.kill(name);
        change(&Home::new(self.home_of(name)));
        self.start_node(name);
    }
}

#[test]
fn status_names_each_node_that_goes_by_a_retired_key_or_a_damaged_file() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
    let (later, retired) =
        (days_ahead(&network.path(""), 3), Home::new(network.home_of("log-7101")).signing_key().unwrap());
    let copy = network.copy_folder();
    network.say(&format!("admin change-keys --home {copy}")).ok();
    let for_volunteers = fs::read_to_string(network.path(copy).join("volunteers.toml")).unwrap();
    assert!(!for_volunteers.contains("retired") && !for_volunteers.contains(&retired.public().to_string()));
    assert!(for_volunteers.contains(&network.keys().snapshot_keys[0].to_string()));
    let audit: Ran = network.command(&["audit", "--home", "eve"]).envs(later.clone()).output().unwrap().into();
    audit.fails(1, "was retired after");
    // The folder in which the nodes run is brought up to date as the runbook says.
    for key in network.path(copy).join("keys").read_dir().unwrap().map(|it| it.unwrap()) {
        fs::copy(key.path(), network.path(FOLDER).join("keys").join(key.file_name())).unwrap();
    }
    fs::copy(network.path(copy).join("network.toml"), network.path(FOLDER).join("network.toml")).unwrap();
    assert!(network.await_status("these lack the files").contains(&format!("witness {}", network.address(7910))));

    // Its homes have the keys now, and a witness needs no restart.
    for name in ["directory-7000", "directory-7002", "log-7100", "log-7102"] {
        network.restart_with(name, |_| {});
    }
    network.restart_with("log-7101", |home| retired.write(&home.signing_key_path()).unwrap());
    network.await_problems(&later, "key_retired", &[":7004", ":7101", "planner", "landmark tower", "bureau paris"]);

    let damage = |home: &Home, from: &str, to: &str| {
        fs::write(home.network_path(), fs::read_to_string(home.network_path()).unwrap().replace(from, to)).unwrap()
    };
    network.restart_with("log-7100", |home| damage(home, "name = \"test\"", "name = \"tesu\""));
    network.await_problems(&[], "other_network_file", &[":7100"]);
    (0..12).for_each(|_| drop(network.say("audit --home eve").ok()));
    network.kill(WITNESS);
    let (home, operator) = (network.home_of(WITNESS), network.keys().operator_keys[1].to_string());
    damage(&Home::new(&home), &operator, &Identity::generate().public().to_string());
    network.say(&format!("witness --home {}", home.display())).fails(2, "network.toml: it is damaged");
}

#[test]
fn whoever_poses_as_a_replica_with_its_own_key_is_not_given_the_new_signing_key() {
    let mut network = Network::start();
    network.join("ana");
    // A copy of the folder has all of the home but this.
    network.restart_with("directory-7004", |home| fs::remove_file(home.path().join("host.key")).unwrap());
    network.await_status("directory");
    let handed = |network: &Network, name| Home::new(network.home_of(name)).data().join("handed.key").exists();
    network.say("admin change-keys").ok();
    network.await_problems(&[], "key_retired", &[":7004"]);
    assert!(
        handed(&network, "directory-7000") && handed(&network, "directory-7002") && !handed(&network, "directory-7004")
    );
    eventually("a send", || Some(network.send("ana", "harbour", "hello")).filter(|it| it.code == Some(0)).ok_or(()));

    // A host that is given its files is hers.
    network.restart_with("directory-7004", |_| {});
    network.await_status("directory");
    network.say("admin change-keys").ok();
    eventually("it is given the next", || handed(&network, "directory-7004").then_some(()).ok_or(()));
}

#[test]
fn an_invitation_does_not_grow_and_an_editor_follows_new_witnesses_through_changes_of_keys() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.kill(WITNESS);
    let told = network.say(&format!("admin found-witnesses {}", network.address(7920))).ok();
    network.start_listed(&told);
    let audits = |network: &Network, home: &str| {
        eventually("an audit", || {
            let ran = network.say(&format!("audit --home {home}"));
            ran.out.contains("Receipts").then_some(()).ok_or(ran)
        })
    };
    audits(&network, "eve");
    network.add_editor("fay");
    fs::copy(network.path("eve/network.toml"), network.path("fay/network.toml")).unwrap();
    let mut lengths = Vec::new();
    for _ in 0..3 {
        eventually("a change", || network.say("admin change-keys").code.filter(|code| *code == 0).ok_or(()));
        audits(&network, "eve");
        lengths.push(network.invite(&format!("ana-{}", lengths.len())).len());
    }
    assert!(lengths[2] < lengths[0] + 40, "{lengths:?}");
    audits(&network, "fay");
    network.join("bea");
    assert!(alibi_records::Network::of(&Home::new(network.path("bea"))).unwrap().has_retired_keys());
}
