//! What a restored directory cannot know from its copy.

use std::fs;
use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::common::{ANCHORS, Network, WITNESS, eventually};

/// The newest snapshot before and after the last restore, which no replica answers. That is from `backup`, as the
/// others were, or from its `twin`.
fn restore_twice_and_with_the_first_folder(log_runs: bool, last_from: &str) -> (u64, u64) {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.copy(&network.path("backup"), "twin");
    let orders = network.path("alibi-network/orders");
    let old_orders = fs::read(&orders).unwrap();
    // Each leaps hours past the clock, which is then as good as slow.
    network.stop("directory");
    let stopped = if log_runs { Vec::new() } else { network.stop("log") };
    network.run(&["admin", "restore", "backup", "--group", "directory"]).ok();
    network.restore(&["backup", "--group", "directory"]);
    stopped.iter().for_each(|name| network.start_node(name));
    network.survey(&ANCHORS);
    let newest = network.snapshot();

    network.names().iter().filter(|name| *name != WITNESS).for_each(|name| network.kill(name));
    fs::write(&orders, old_orders).unwrap();
    network.restore(&[last_from, "--group", "directory", "--group", "log-0", "--give-up-lost-orders"]);
    let now = eventually("a snapshot", || {
        let status = network.run(&["status"]).out;
        let digits = status.split("snapshot ").nth(1).and_then(|rest| rest.split(|c: char| !c.is_ascii_digit()).next());
        digits.and_then(|digits| digits.parse::<u64>().ok()).ok_or(status.clone())
    });
    (newest, now)
}

#[test]
fn a_restore_with_an_old_folder_and_no_replica_running_uses_no_number_twice() {
    let (newest, now) = restore_twice_and_with_the_first_folder(true, "twin");
    assert!(now > newest, "snapshot {now} follows {newest}");
}

#[test]
fn a_restore_with_an_old_folder_counts_on_from_an_earlier_one_of_that_backup_that_heard_no_node() {
    let (newest, now) = restore_twice_and_with_the_first_folder(false, "backup");
    assert!(now > newest, "snapshot {now} follows {newest}");
}

#[test]
fn so_does_one_from_another_backup() {
    let (newest, now) = restore_twice_and_with_the_first_folder(false, "twin");
    assert!(now > newest, "snapshot {now} follows {newest}");
}

/// Adds a shard, lets `then` happen with no command of the operator's, and restores the directory from before that.
fn restore_after_adding_a_shard(then: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::start();
    network.join("ana");
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.run(&["admin", "backup", "backup"]).ok();
    network.run(&["admin", "add", "more.toml"]).ok();
    then(&mut network);
    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    network.survey(&ANCHORS);
    eventually("the bureau is back", || network.run(&["status"]).out.find("1 endpoint").ok_or(()));
    network
}

#[test]
fn a_shard_that_never_started_is_taken_back_after_a_restore() {
    restore_after_adding_a_shard(|_| ()).run(&["admin", "remove-shard", "log-1"]).ok();
}

#[test]
fn a_shard_that_saved_and_fell_silent_is_not_taken_for_one_that_never_started() {
    let network = restore_after_adding_a_shard(|network| {
        let first = ["log-7100", "log-7101", "log-7102"];
        first.iter().for_each(|name| network.kill(name));
        network.start_node("log-7120");
        eventually("a message", || network.send("ana", "harbour", "hello").code.filter(|it| *it == 0).ok_or(()));
        network.kill("log-7120");
        first.iter().for_each(|name| network.start_node(name));
    });
    network.run(&["admin", "remove-shard", "log-1"]).fails(2, "it has started");
}

#[test]
fn a_shard_at_wrong_addresses_is_moved_after_a_restore_and_fails_no_audit_of_days_before_the_backup() {
    let mut network = restore_after_adding_a_shard(|_| ());
    let moved = format!("{}={}", network.address(7120), network.address(7121));
    network.restore(&["backup", "--group", "log-1", "--replace", &moved]);
    network.await_status("log-1");
    network.add_editor("eve");
    let today = Day::of(SystemTime::now()).0;
    let audit_to = |day| network.run(&["audit", "--home", "eve", "--to", &Day(day).to_string()]);
    audit_to(today).fails(1, "shard 1: it runs on disks that may lack receipts");
    // The backup may have been made yesterday, and a loss begins on the eve of that.
    audit_to(today - 3).fails(1, "no receipts at all");
    assert!(!audit_to(today - 3).out.contains("restored"));
}

#[test]
fn no_bureau_is_told_of_a_new_shard_until_the_witnesses_know_of_it() {
    let (mut network, switch) = crate::switch::start();
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.run(&["admin", "add", "more.toml"]).ok();
    switch.cut(&[7120], &[7910]);
    network.start_node("log-7120");
    eventually("status says why", || network.run(&["status", "--json"]).out.find("cut_off_from_witnesses").ok_or(()));
    assert!(network.run(&["admin", "members"]).ok().contains("has never started"));
    switch.heal();
    network.await_status("saves to 2 of 2 shards");
}
