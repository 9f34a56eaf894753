//! Holds, prunes and backups say what they did.

use std::fs;
use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::common::{LOG_PORTS, Network};

#[test]
fn a_hold_needs_a_receipt_that_is_not_pruned_and_a_release_can_be_repeated() {
    let network = Network::start();
    network.join("ana");
    ["harbour", "sport"].iter().for_each(|story| _ = network.prove("ana", story, "hello"));
    network.run(&["retention", "hold", "case", "--story", "harbour"]).ok();
    network.prune_everything();
    network.run(&["retention", "hold", "late", "--story", "sport"]).fails(2, "the log finds none");
    network.run(&["retention", "hold", "second", "--story", "harbour"]).ok();
    assert!(!network.run(&["retention", "release", "case"]).ok().contains("already"));
    assert!(network.run(&["retention", "release", "case"]).ok().contains("already released"));
    network.run(&["retention", "release", "csae"]).fails(2, "no hold called");
}

#[test]
fn a_backup_goes_only_where_it_was_meant_and_follows_a_prune_of_what_had_grown_since() {
    let network = Network::start();
    network.run(&["admin", "backup", "s3://vault/log"]).fails(2, "is an address");
    network.run(&["admin", "backup", "unmounted/log"]).fails(2, "no such folder");
    network.join("ana");
    network.prove("ana", "harbour", "first");
    network.run(&["admin", "backup", "weekly"]).ok();
    network.prove("ana", "harbour", "second");
    network.prune_everything();
    network.run(&["admin", "backup", "weekly"]).ok();
    assert_eq!(network.path("weekly/log-0/files").read_dir().unwrap().count(), 1, "it has more than the tree");

    // A mark that cannot be read may be of a backup that a forger has replaced.
    let marks = network.path("alibi-network/backups");
    fs::remove_dir_all(&marks).and_then(|()| fs::write(marks, "no folder")).unwrap();
    assert_ne!(network.run(&["admin", "salvage", "weekly"]).code, Some(0));
}

#[test]
fn a_prune_fails_and_names_the_days_that_it_leaves_behind_a_wrong_date() {
    let (network, switch) = crate::switch::start();
    for days in [-3, -7] {
        LOG_PORTS.iter().for_each(|&port| switch.step_date(port, days));
        network.prove("ana", "harbour", "hello");
    }
    LOG_PORTS.iter().for_each(|&port| switch.step_date(port, 10));
    let ago = |days| Day(Day::of(SystemTime::now()).0 - days).to_string();
    network.run(&["retention", "prune", "--before", &ago(5)]).fails(1, &format!("keeps receipts dated {}", ago(10)));
    assert_ne!(network.audit("harbour").1, 0);
    network.run(&["retention", "prune", "--before", &ago(2)]).ok();
    assert_eq!(network.audit("harbour").1, 0);
}
