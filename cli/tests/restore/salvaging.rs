//! A salvage reads every disk that it is given, and exits 0 only if what it took back can be read.

use std::fs;
use std::path::PathBuf;

use crate::common::{Network, eventually};

/// One host has missed a restore. The disk that it has set aside has the story `lost`, and the shard does not.
fn with_a_disk_set_aside() -> (Network, PathBuf) {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    network.prove("ana", "lost", "hello");
    let replicas = network.stop("log");
    let told = network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    // Any two of the disks have all that was saved.
    let data = Vec::from_iter(replicas.iter().map(|name| network.home_of(name).join("data")));
    let old = |data: &PathBuf| data.with_extension("old-1");
    let newest = data.iter().max_by_key(|data| alibi_replica::examine(&old(data)).unwrap().entries).unwrap();
    fs::remove_dir_all(newest).and_then(|()| fs::rename(old(newest), newest)).unwrap();
    data.iter().filter(|other| *other != newest).for_each(|other| fs::remove_dir_all(old(other)).unwrap());
    network.start_listed(&told);
    network.await_status("receipts: ");
    eventually("it is set aside", || newest.join("aside-1").metadata());
    assert_eq!(network.audit("lost").1, 0);
    (network, newest.into())
}

#[test]
fn a_salvage_reads_the_disks_that_a_replica_set_aside_and_names_any_that_it_cannot() {
    let (mut network, data) = with_a_disk_set_aside();
    network.stop("log").iter().for_each(|name| network.start_node(name));
    network.await_status("receipts: ");
    let name = data.parent().unwrap().file_name().unwrap().to_str().unwrap();
    network.kill(name);
    network.copy(&data, "disk");
    network.start_node(name);
    assert!(!network.run(&["admin", "salvage", "disk"]).ok().contains("took back 0"));
    assert!(network.audit("lost").1 >= 1);

    let logged = network.path("disk/aside-1/wal").read_dir().unwrap().map(|it| it.unwrap().path());
    let log = logged.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&log).unwrap();
    let middle = bytes.iter().rposition(|byte| *byte != 0).unwrap() / 2;
    bytes[middle] ^= 1;
    fs::write(log, bytes).unwrap();
    network.run(&["admin", "salvage", "disk"]).fails(1, "aside-1");
}

#[test]
fn a_prune_has_a_replica_give_back_what_is_held_on_a_disk_that_it_set_aside_and_delete_that() {
    let (network, data) = with_a_disk_set_aside();
    network.run(&["retention", "hold", "case", "--story", "lost", "--unseen"]).ok();
    network.prune_everything();
    assert!(alibi_replica::set_aside_in(&data).unwrap().is_empty());
    assert!(network.audit("lost").1 >= 1 && network.audit("harbour").1 == 0);
}

#[test]
fn a_segment_that_the_stores_have_lost_is_put_back_from_a_disk_or_a_backup_that_has_all_of_it() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "first");
    network.run(&["admin", "backup", "start"]).ok();
    network.prove("ana", "harbour", "second");
    network.run(&["admin", "backup", "whole"]).ok();
    let saved = network.audit("harbour").1;
    let replicas = network.stop("log");
    let disks = replicas.iter().map(|name| network.home_of(name).join("data"));
    network.copy(&disks.max_by_key(|data| alibi_replica::examine(data).unwrap().entries).unwrap(), "disk");
    replicas.iter().for_each(|name| network.start_node(name));
    network.archive_in(["a", "b"]);
    network.prove_and_drop("later");
    network.run(&["admin", "backup", "archived"]).ok();
    for source in ["disk", "whole", "archived", "start"] {
        network.await_status("archive: ");
        let replicas = network.stop("log");
        let lose = std::process::Command::new("sh")
            .args(["-c", "rm -r [ab]/*/log-0/*/0-*"])
            .current_dir(network.path(""))
            .status();
        assert!(lose.unwrap().success());
        replicas.iter().for_each(|name| network.start_node(name));
        let salvage = network.run(&["admin", "salvage", source]);
        if source == "start" {
            return assert!(salvage.code == Some(1) && salvage.err.contains("archive"), "{salvage:?}");
        }
        assert!(!salvage.ok().contains("took back 0"));
        let (audit, found) = network.audit("harbour");
        assert_eq!((audit.code, found), (Some(0), saved), "{source}: {audit:?}");
    }
}
