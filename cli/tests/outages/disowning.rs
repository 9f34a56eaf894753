//! Audits fail the receipts that rest on an anchor which the operator has disowned.

use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::await_problem;
use crate::common::{DIRECTORY_PORTS, eventually};
use crate::switch::start;

#[test]
fn a_disowned_root_fails_its_receipts_from_that_day_and_a_restore_keeps_that() {
    let (mut network, _) = start();
    let today = Day::of(SystemTime::now());
    network.add_editor("edna");
    // The landmark is dead, so only the bureau's disc rests on it.
    network.kill("endpoint-7400");
    network.boot("endpoint-7400");
    network.await_status("has a proved disc");
    network.kill("relay-7300");
    network.prove("ana", "harbour", "by a proved disc");
    network.run(&["admin", "resurvey", "paris"]).ok();
    eventually("its surveyed disc", || (!network.run(&["status"]).out.contains("proved disc")).then_some(()).ok_or(()));
    network.prove("ana", "quay", "by its own survey");
    network.run(&["admin", "backup", "backup"]).ok();

    let audit = |network: &crate::common::Network, story| {
        network.run(&["audit", "--home", "edna", "--story", story, "--bundle", story])
    };
    network.run(&["admin", "disown", "tower", "--from", &today.to_string()]).ok();
    network.run(&["admin", "disown", "tower", "--from", &Day(today.0 + 2).to_string()]).ok();
    audit(&network, "harbour").ok();
    network.run(&["audit", "--home", "edna", "--story", "harbour", "--bundle", "sealed", "--export", "plain"]).ok();
    let told = network.run(&["admin", "disown", "tower", "--from", &today.to_string()]).ok();
    let list = told.split(' ').find(|word| word.ends_with("disowned.toml")).unwrap();
    let text = std::fs::read_to_string(network.path(list)).unwrap();
    std::fs::write(network.path("forged"), text.replace(&format!("from = \"{today}"), "from = \"2140-01-01")).unwrap();
    std::fs::create_dir(network.path("bare")).unwrap();
    std::fs::copy(network.path("edna/network.toml"), network.path("bare/network.toml")).unwrap();
    for file in ["sealed", "plain"] {
        let verify = |more: &[&str]| network.run(&[&["verify", file, "--network"], more].concat());
        verify(&["bare/network.toml"]).fails(0, "whether the operator has since disowned");
        verify(&["edna/network.toml"]).fails(0, "that the operator had disowned by 2");
        verify(&["bare/network.toml", "--disowned", list]).fails(1, "used a disc that was proved from tower");
        verify(&["bare/network.toml", "--disowned", "forged"]).fails(2, "was changed");
    }
    network.run(&["admin", "revoke", "tower"]).fails(2, "nobody is called");
    audit(&network, "harbour").fails(1, "used a disc that was proved from tower");
    network.run(&["verify", "harbour", "--network", "edna/network.toml"]).fails(1, "disowned");
    network.run(&["verify", "plain", "--network", "edna/network.toml"]).fails(1, "which the operator has disowned");
    audit(&network, "quay").ok();
    network.run(&["verify", "quay", "--network", "edna/network.toml"]).ok();

    let replicas = DIRECTORY_PORTS.map(|port| format!("directory-{port}"));
    for name in &replicas {
        network.kill(name);
        std::fs::remove_dir_all(network.home_of(name).join("data")).unwrap();
    }
    network.run(&["admin", "restore", "backup", "--group", "directory"]).ok();
    replicas.iter().for_each(|name| network.start_node(name));
    eventually("the audit", || audit(&network, "harbour").out.find("which the operator has disowned").ok_or(()));

    network.run(&["admin", "disown", "paris", "--from", &today.to_string()]).ok();
    await_problem(&network, &["nobody_can_send"], "the network");
    audit(&network, "quay").fails(1, "it passed paris");
}

#[test]
fn a_revoked_anchor_is_disowned_only_by_its_true_key() {
    let network = crate::common::Network::start();
    let key = alibi_base::Home::new(network.home_of("relay-7300")).identity().unwrap().public();
    network.run(&["admin", "revoke", "tower"]).ok();
    let mut mistyped = key;
    mistyped.0[20] ^= 1;
    network.run(&["admin", "disown", &mistyped.to_string(), "--from", "2020-01-01"]).fails(2, "knows of no node");
    network.run(&["admin", "disown", &key.to_string(), "--from", "2020-01-01"]).ok();
}

#[test]
fn no_copy_of_the_folder_disowns_by_name_once_an_anchor_is_revoked() {
    let mut network = crate::common::Network::start();
    let key = alibi_base::Home::new(network.home_of("relay-7300")).identity().unwrap().public();
    // It would make its home anew, once that has been moved away.
    network.kill("relay-7300");
    network.run(&["admin", "revoke", "tower"]).ok();
    let (retired, home) = (network.path(&format!("alibi-network/retired/{key}")), network.home_of("relay-7300"));
    let is_refused = || network.run(&["admin", "disown", "paris", "--from", "2020-01-01"]).fails(2, &key.to_string());
    is_refused();
    // As in a copy that has only heard of the revocation, and in one that never had that home.
    std::fs::rename(retired, &home).unwrap();
    is_refused();
    std::fs::remove_dir_all(&home).unwrap();
    is_refused();
}
