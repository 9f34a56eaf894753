//! Open bugs of backups and restores. Each test asks for what should hold, and is expected to fail.

use std::process::Command;

use rustix::process::Signal;

use crate::common::{DIRECTORY_PORTS, LOG_PORTS, Network, eventually};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_restore_with_an_old_folder_and_another_backup_counts_on_from_an_earlier_one_that_heard_no_node() {
    let (newest, now) = crate::unheard::restore_twice_and_with_the_first_folder(false, "twin");
    assert!(now > newest, "a known issue: snapshot {now} follows {newest}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_shard_that_never_started_is_taken_back_after_a_restore() {
    let network = crate::unheard::restore_after_adding_a_shard(|_| ());
    let removed = network.run(&["admin", "remove-shard", "log-1"]);
    assert!(!removed.err.contains("may hold receipts"), "a known issue: {}", removed.err);
    removed.ok();
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_backup_shows_the_operator_no_receipt() {
    let network = Network::start();
    network.join("ana");
    network.send("ana", "harbour", "hello").ok();
    network.run(&["admin", "backup", "backup"]).ok();
    let found = Command::new("grep").args(["-rl", "harbour"]).arg(network.path("backup")).output().unwrap();
    assert!(found.stdout.is_empty(), "a known issue: her story is in {}", String::from_utf8_lossy(&found.stdout));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_audit_refuses_a_network_whose_directory_and_shards_were_all_replaced_and_run_on() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.join("ana");
    network.send("ana", "harbour", "hello").ok();
    network.run(&["admin", "backup", "backup"]).ok();
    let old = [network.stop("directory"), network.stop("log")].concat();
    for (name, program) in old.iter().map(|name| (name, name.split('-').next().unwrap())) {
        network.copy(&network.home_of(name), name);
        network.spawn(name, &[program, "--home", name]);
    }
    let audit = ["audit", "--home", "eve"];
    network.run(&audit).ok();

    old.iter().for_each(|name| network.signal(name, Signal::STOP));
    for (group, ports) in [("directory", DIRECTORY_PORTS), ("log-0", LOG_PORTS)] {
        let moves = ports.map(|old| format!("--replace={}={}", network.address(old), network.address(old + 10)));
        network.restore(&["backup", "--group", group, &moves[0], &moves[1], &moves[2]]);
        eventually("the new directory", || network.run(&["admin", "members"]).out.find("eve").ok_or(()));
    }
    network.kill("endpoint-7400");
    let handed_out = network.home_of("endpoint-7400").join("network.toml");
    std::fs::copy(network.path("alibi-network/network.toml"), handed_out).unwrap();
    network.start_node("endpoint-7400");
    old.iter().for_each(|name| network.signal(name, Signal::CONT));
    assert_ne!(network.run(&audit).code, Some(0), "a known issue: she has audited the old hosts");
}
