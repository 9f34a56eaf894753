//! Open bugs of backups and restores. Each test asks for what should hold, and is expected to fail.

use std::process::Command;

use crate::common::Network;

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
fn known_issue_a_restore_under_new_witnesses_does_not_undo_a_revocation_that_its_folder_lacks() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.run(&["admin", "backup", "backup"]).ok();
    let orders = network.path("alibi-network/orders");
    let old_orders = std::fs::read(&orders).unwrap();
    network.run(&["admin", "revoke", "eve"]).ok();
    network.stop("directory");
    network.stop("witness");
    std::fs::write(&orders, old_orders).unwrap();
    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    let restore = network.run(&["admin", "restore", "backup", "--group", "directory"]);
    if restore.code == Some(0) {
        network.start_listed(&restore.out);
        network.await_directory();
        let members = network.run(&["admin", "members"]).ok();
        assert!(!members.contains("eve: editor of every story"), "a known issue: she may read again");
    }
}
