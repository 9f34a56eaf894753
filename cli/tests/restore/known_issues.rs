//! Open bugs of backups and restores. Each test asks for what should hold, and is expected to fail.

use std::fs;
use std::process::Command;

use crate::common::{Network, eventually};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_restore_with_an_old_folder_and_no_replica_running_uses_no_number_twice() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    let orders = network.path("alibi-network/orders");
    let old_orders = fs::read(&orders).unwrap();
    // Each leaps hours past the clock, which is then as good as slow.
    network.stop("directory");
    network.run(&["admin", "restore", "backup"]).ok();
    network.restore(&["backup"]);
    let newest = network.snapshot();

    network.names().iter().for_each(|name| network.kill(name));
    fs::write(&orders, old_orders).unwrap();
    network.restore(&["backup", "--group", "directory", "--group", "log-0"]);
    let now = eventually("a snapshot", || {
        let status = network.run(&["status"]).out;
        let digits = status.split("snapshot ").nth(1).and_then(|rest| rest.split(|c: char| !c.is_ascii_digit()).next());
        digits.and_then(|digits| digits.parse::<u64>().ok()).ok_or(status.clone())
    });
    assert!(now > newest, "a known issue: snapshot {now} follows {newest}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_shard_that_never_started_is_taken_back_after_a_restore() {
    let mut network = Network::start();
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.run(&["admin", "backup", "backup"]).ok();
    network.run(&["admin", "add", "more.toml"]).ok();
    network.stop("directory");
    let survivor = network.home_of("directory-7000");
    network.restore(&[survivor.to_str().unwrap()]);
    eventually("the directory is back", || network.run(&["admin", "members"]).out.find("tower").ok_or(()));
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
