//! Whatever is lost or found, a held receipt stays and a pruned one stays away.

use std::fs;
use std::path::PathBuf;

use crate::common::{Network, WITNESS, eventually};

#[test]
fn a_held_receipt_that_old_disks_had_lost_at_a_prune_is_salvaged_and_the_pruned_one_beside_it_is_not() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["retention", "hold", "case", "--story", "sued", "--unseen"]).ok();
    let old = network.copy_disks(&["log", WITNESS]);
    eventually("a send", || Some(network.send("ana", "sued", "held")).filter(|it| it.code == Some(0)).ok_or(()));
    network.run(&["admin", "backup", "newer"]).ok();
    network.roll_back(&old);
    eventually("status says so", || network.run(&["status", "--json"]).out.find("group_gone_back").ok_or(()));
    network.kill("endpoint-7400");
    network.prune_everything();
    assert!(network.run(&["admin", "salvage", "newer"]).ok().contains("log-0 took back"));
    assert!(network.run(&["admin", "salvage", "newer"]).ok().contains("log-0 took back 0 receipts"));
    assert!(network.audit("sued").1 >= 1 && network.audit("harbour").1 == 0);
    network.run(&["admin", "salvage", "ana"]).fails(2, "no sound backup");
}

#[test]
fn a_hold_that_is_lost_with_the_directory_and_the_folder_comes_back_from_a_shard_and_no_backup_of_it_is_overwritten() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "older"]).ok();
    fs::copy(network.path("alibi-network/orders"), network.path("orders")).unwrap();
    network.run(&["retention", "hold", "case", "--story", "harbour", "--unseen"]).ok();
    network.run(&["admin", "backup", "newer"]).ok();
    network.stop("directory");
    fs::copy(network.path("orders"), network.path("alibi-network/orders")).unwrap();
    let restore = ["admin", "restore", "older", "--group", "directory", "--give-up-lost-orders"];
    network.run(&restore[..5]).fails(2, "know of orders");
    let told = network.run(&restore).ok();
    network.start_listed(&told);
    eventually("the directory runs", || network.run(&["admin", "members"]).out.find("tower").ok_or(()));
    network.run(&["retention", "prune", "--keep-days", "1"]).fails(1, "may have lost a hold");
    network.confirm_members();
    assert!(network.run(&["retention", "prune", "--keep-days", "1"]).ok().contains("hold \"case\""));
    network.run(&["admin", "backup", "newer"]).fails(1, "orders that the directory has lost");
}

#[test]
fn a_hold_that_is_lost_with_the_shard_the_witness_and_the_folder_still_keeps_its_receipts() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "held");
    network.run(&["admin", "backup", "backup"]).ok();
    let (old, orders) = (network.copy_disks(&["log", WITNESS]), network.path("alibi-network/orders"));
    let old_orders = fs::read(&orders).unwrap();
    network.run(&["retention", "hold", "case", "--story", "harbour"]).ok();
    network.roll_back(&old);
    network.stop("log");
    fs::write(&orders, old_orders).unwrap();
    let restore = ["admin", "restore", "backup", "--group", "log-0"];
    let told = eventually("a restore", || Some(network.run(&restore)).filter(|it| it.code == Some(0)).ok_or(())).out;
    network.start_listed(&told);
    network.prune_everything();
    assert!(network.audit("harbour").1 >= 1);
}

#[test]
fn a_backup_that_has_the_last_copy_of_a_hold_and_a_prune_gives_those_back_with_its_receipts() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "older"]).ok();
    fs::copy(network.path("alibi-network/orders"), network.path("orders")).unwrap();
    ["sued", "harbour"].iter().for_each(|story| _ = network.prove("ana", story, "hello"));
    network.run(&["retention", "hold", "case", "--story", "sued"]).ok();
    network.prune_everything();
    network.run(&["admin", "backup", "newer"]).ok();
    ["directory", "log"].iter().for_each(|group| _ = network.stop(group));
    fs::copy(network.path("orders"), network.path("alibi-network/orders")).unwrap();
    network.restore(&["older", "--group", "directory", "--group", "log-0", "--give-up-lost-orders"]);
    network.run(&["admin", "salvage", "newer"]).ok();
    assert!(network.audit("sued").1 >= 1 && network.audit("harbour").1 == 0);
    assert!(network.run(&["retention", "show"]).ok().contains("hold \"case\""));
}

#[test]
fn a_salvage_fails_if_the_backup_has_lost_its_archive() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "older"]).ok();
    network.archive_in(["a", "b"]);
    network.prove_and_drop("later");
    network.run(&["admin", "backup", "newer"]).ok();
    network.stop("log");
    for store in ["a", "b"].map(|store| network.path(store)) {
        fs::remove_dir_all(&store).and_then(|()| fs::create_dir(store)).unwrap();
    }
    network.restore(&["older", "--group", "log-0", "--without-archive"]);
    fs::rename(network.path("newer/archive"), network.path("away")).unwrap();
    network.run(&["admin", "salvage", "newer"]).fails(1, "is damaged");
    fs::rename(network.path("away"), network.path("newer/archive")).unwrap();
    network.run(&["admin", "salvage", "newer"]).ok();
    assert!(network.audit("later").1 >= 1);
}

/// Each has the stories `harbour` and `lost`, and the shard only the first.
fn with_data_set_aside() -> (Network, Vec<PathBuf>) {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    network.prove("ana", "lost", "hello");
    let replicas = network.stop("log");
    network.restore(&["backup", "--group", "log-0"]);
    network.await_status("log-0");
    let aside = replicas.iter().map(|name| network.home_of(name).join("data.old-1")).collect();
    (network, aside)
}

#[test]
fn a_prune_salvages_the_held_story_from_the_data_that_a_restore_set_aside_and_deletes_that() {
    let (network, aside) = with_data_set_aside();
    network.run(&["retention", "hold", "case", "--story", "lost", "--unseen"]).ok();
    network.prune_everything();
    assert!(!aside.iter().any(|data| data.exists()));
    assert!(network.audit("lost").1 >= 1 && network.audit("harbour").1 == 0);
}

#[test]
fn data_that_a_restore_set_aside_stays_if_it_is_damaged_and_status_names_it() {
    let (network, aside) = with_data_set_aside();
    fs::write(aside[0].join("manifest"), "rotten").unwrap();
    let named = format!("{} cannot be read", aside[0].strip_prefix(network.path("")).unwrap().display());
    network.run(&["retention", "prune", "--keep-days", "1"]).fails(1, &named);
    assert_eq!(Vec::from_iter(aside.iter().map(|data| data.exists())), [true, false, false]);
    network.await_status(&named);
}

#[test]
fn a_prune_fails_while_the_stand_in_for_lost_holds_keeps_everything() {
    let network = Network::start();
    network.run(&["retention", "hold", "lost-holds", "--story", "any", "--unseen"]).ok();
    let prune = || network.run(&["retention", "prune", "--keep-days", "1"]);
    prune().fails(1, "release lost-holds");
    network.run(&["retention", "release", "lost-holds"]).ok();
    prune().ok();
}

#[test]
fn a_prune_deletes_a_blank_disk_that_a_restore_set_aside() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    let name = network.stop("log").remove(0);
    let data = network.home_of(&name).join("data");
    fs::remove_dir_all(&data).unwrap();
    network.start_node(&name);
    eventually("it has begun", || fs::read(data.join("wal/000000000001")).ok().filter(|it| !it.is_empty()).ok_or(()));
    network.kill(&name);
    network.restore(&["backup", "--group", "log-0"]);
    let aside = data.with_extension("old-1");
    assert!(aside.join("wal").exists() && alibi_replica::is_blank(&aside));
    assert!(!network.await_status("log-0").contains("cannot be read"));
    network.run(&["retention", "prune", "--keep-days", "1"]).ok();
    assert!(!aside.exists());
}
