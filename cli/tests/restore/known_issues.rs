//! Open bugs of backups and restores. Each test asks for what should hold, and is expected to fail.

use std::process::Command;

use crate::common::Network;

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_backup_shows_the_operator_no_receipt() {
    let network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    let found = Command::new("grep").args(["-rl", "harbour"]).arg(network.path("backup")).output().unwrap();
    assert!(found.stdout.is_empty(), "a known issue: her story is in {}", String::from_utf8_lossy(&found.stdout));
}
