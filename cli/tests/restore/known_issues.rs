//! Open bugs of backups and restores. Each test asks for what should hold, and is expected to fail.

use std::process::Command;

use crate::common::Network;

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
