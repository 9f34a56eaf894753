//! Reporters and replicas follow a change of the directory's key with no new file, and nobody then believes an older key.

use std::fs;

use alibi_base::{Home, Identity, files};
use alibi_client::Reporter;
use alibi_records::Disowned;
use alibi_records::roster::Roster;

use crate::FOLDER;
use crate::common::{DIRECTORY_PORTS, Network, eventually};

impl Network {
    fn keys_of(&self, home: &str) -> alibi_records::Network {
        alibi_records::Network::of(&Home::new(self.path(home))).unwrap()
    }

    fn sends(&self, reporter: &str) {
        eventually("a send", || {
            Some(self.send(reporter, "harbour", "hello")).filter(|it| it.code == Some(0)).ok_or(())
        });
    }

    /// Both of the directory's, as a copy of the folder has them before any change.
    fn first_secrets(&self) -> Vec<Identity> {
        let secret = |key| Identity::read(&self.path(FOLDER).join(format!("keys/{key}.key"))).unwrap();
        self.keys().snapshot_keys.iter().map(secret).collect()
    }

    fn restart_directory(&mut self, meanwhile: impl Fn(&Home)) {
        let names = DIRECTORY_PORTS.map(|port| format!("directory-{port}"));
        names.iter().for_each(|name| self.kill(name));
        names.iter().for_each(|name| meanwhile(&Home::new(self.home_of(name))));
        names.iter().for_each(|name| self.start_node(name));
    }
}

/// The directory is given his keys, so it stands for a former operator who gets a newer snapshot to her.
#[test]
fn after_one_change_a_reporter_takes_no_snapshot_from_any_key_that_an_older_copy_has() {
    let mut network = Network::start();
    ["ana", "bea"].iter().for_each(|name| network.join(name));
    let his = network.first_secrets();
    network.say("admin change-keys").ok();
    // One is handed the file before any node has restarted, and the other never.
    fs::copy(network.path(FOLDER).join("network.toml"), network.path("bea/network.toml")).unwrap();
    ["ana", "bea"].iter().for_each(|name| network.sends(name));
    assert_eq!(network.keys_of("ana").snapshot_keys, network.keys().snapshot_keys);

    for key in &his {
        network.restart_directory(|home| {
            fs::remove_file(home.data().join("handed.key")).ok();
            key.write(&home.signing_key_path()).unwrap();
        });
        eventually("status notices", || network.say("status --json").out.find("key_retired").ok_or(()));
        for name in ["ana", "bea"] {
            eventually("she says why", || {
                let ran = network.send(name, "harbour", "hello");
                assert_ne!(ran.code, Some(0), "{ran:?}");
                ran.err.find("lacks or has retired").ok_or(ran)
            });
        }
    }
    network.say("admin change-keys").ok();
    ["ana", "bea"].iter().for_each(|name| network.sends(name));
}

#[test]
fn with_no_new_file_anywhere_a_replica_that_was_down_and_a_reporter_who_was_away_catch_up() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "before");
    let (invitation, away) = (network.invite("bea"), Reporter::open(Home::new(network.path("ana"))).unwrap());
    // The nodes run in the folder that misses the changes.
    let copy = network.copy_folder();
    let change = format!("admin change-keys --home {copy}");
    network.kill("directory-7004");
    network.say(&change).ok();
    let present = network.keys_of(copy);
    eventually("the signs have the new key", || alibi_client::find_hosts(&away.contacts, None, &(&present).into()));
    alibi_client::find_hosts(&away.contacts, None, &(&away.network).into()).unwrap();
    (0..2).for_each(|_| drop(network.say(&change).ok()));
    network.start_node("directory-7004");
    let handed = Home::new(network.home_of("directory-7004")).data().join("handed.key");
    let in_use = *network.keys_of(copy).snapshot_keys.last().unwrap();
    eventually("it has the key", || Identity::read(&handed).ok().filter(|it| it.public() == in_use).ok_or(()));

    network.restart_directory(|_| {});
    network.sends("ana");
    eventually("she joins", || {
        Some(network.say(&format!("join {invitation} --home bea"))).filter(|it| it.code == Some(0)).ok_or(())
    });
    eventually("an audit", || {
        Some(network.say("audit --home eve --export all")).filter(|it| it.out.contains("Proved")).ok_or(())
    });
    for name in ["ana", "eve"] {
        assert_eq!(network.keys_of(name).snapshot_keys_in_force(), [in_use; 2]);
    }
}

#[test]
fn a_list_of_disowned_anchors_by_a_retired_key_passes_only_if_trusted_and_keeps_out_no_true_one() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "before");
    let his = network.first_secrets();
    network.say("admin change-keys").ok();
    network.restart_log();
    network.await_status("log-0");
    let verify = "verify all --network eve/network.toml";
    for key in &his {
        network.say("audit --home eve --export all").ok();
        assert!(network.say(verify).ok().contains("1 Proved"));
        let forged = Disowned::sign(key, std::time::SystemTime::now(), u64::MAX >> 1, &Roster::default());
        files::write_toml(&network.path("eve/disowned.toml"), &forged).unwrap();
        network.say(verify).fails(2, "has since been retired");
        network.say(&format!("{verify} --trust-retired")).ok();
    }
}
