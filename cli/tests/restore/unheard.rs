//! What a restored directory cannot know from its copy.

use std::fs;
use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::common::{Network, eventually};

/// The newest snapshot before and after the last restore, which no replica answers. That is from `backup`, as the
/// others were, or from its `twin`.
pub fn restore_twice_and_with_the_first_folder(log_runs: bool, last_from: &str) -> (u64, u64) {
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
    let newest = network.snapshot();

    network.names().iter().for_each(|name| network.kill(name));
    fs::write(&orders, old_orders).unwrap();
    network.restore(&[last_from, "--group", "directory", "--group", "log-0"]);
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

/// Adds a shard, lets `then` happen with no command of the operator's, and restores the directory from before that.
pub fn restore_after_adding_a_shard(then: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::start();
    network.join("ana");
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.run(&["admin", "backup", "backup"]).ok();
    network.run(&["admin", "add", "more.toml"]).ok();
    then(&mut network);
    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    eventually("the bureau is back", || network.run(&["status"]).out.find("1 endpoint").ok_or(()));
    network
}

#[test]
fn a_shard_that_saved_and_fell_silent_is_not_taken_for_one_that_never_started() {
    let mut network = restore_after_adding_a_shard(|network| {
        let first = ["log-7100", "log-7101", "log-7102"];
        first.iter().for_each(|name| network.kill(name));
        network.start_node("log-7120");
        eventually("a message", || network.send("ana", "harbour", "hello").code.filter(|it| *it == 0).ok_or(()));
        network.kill("log-7120");
        first.iter().for_each(|name| network.start_node(name));
    });
    // After this, only the shard's own disk knows of the receipt.
    network.kill("endpoint-7400");
    fs::remove_dir_all(network.home_of("endpoint-7400").join("data/marks")).unwrap();
    network.start_node("endpoint-7400");
    network.run(&["admin", "remove-shard", "log-1"]).fails(2, "it has started, or the directory was restored");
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
    audit_to(today).fails(1, "shard 1: restored");
    // The backup may have been made yesterday, and a loss begins on the eve of that.
    audit_to(today - 3).fails(1, "no receipts at all");
    assert!(!audit_to(today - 3).out.contains("restored"));
}

#[test]
fn no_shard_starts_as_a_new_one_on_the_word_of_a_directory_that_may_be_on_old_disks() {
    let mut network = Network::start();
    network.join("ana");
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.run(&["admin", "add", "more.toml"]).ok();
    // For all that the directory can tell, the shard has run since, and saved for this bureau.
    network.kill("endpoint-7400");
    network.stop("directory").iter().for_each(|name| network.start_node(name));
    network.start_node("log-7120");
    let has_said = |network: &Network, words| network.log_of("log-7120").find(words).ok_or(words);
    eventually("the shard runs", || has_said(&network, "caught up"));
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(has_said(&network, "told the directory").is_err(), "it has cleared a bureau that it never heard");
    network.start_node("endpoint-7400");
    eventually("the shard starts", || has_said(&network, "told the directory"));
}
