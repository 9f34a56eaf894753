//! Restores from a copy of the operator's folder that lacks some of what she did.

use std::fs;

use crate::common::{Network, eventually};

const RESTORE_LOG: [&str; 5] = ["admin", "restore", "backup", "--group", "log-0"];

#[test]
fn no_shard_is_restored_without_its_archive_or_to_stores_that_it_has_left() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    network.archive_in(["a", "b"]);
    network.prove_and_drop("earlier");
    let (path, old) = (network.path("alibi-network/archive.toml"), network.path("old.toml"));
    fs::copy(&path, &old).unwrap();
    network.archive_in(["a", "c"]);
    network.await_status("archive: ");
    network.prove_and_drop("later");
    network.stop("log");
    fs::remove_file(&path).unwrap();
    network.run(&RESTORE_LOG).fails(2, "before the archive got its present stores");
    fs::rename(old, &path).unwrap();
    network.run(&RESTORE_LOG).fails(2, "before the archive got its present stores");

    // A store may be mounted elsewhere by now.
    fs::rename(network.path("c"), network.path("moved")).unwrap();
    network.list_stores(["a", "moved"]);
    network.restore(&RESTORE_LOG[2..]);
    network.await_status("archive: ");
    network.audit("later").0.ok();
}

#[test]
fn the_directory_is_not_restored_to_a_replica_that_was_replaced() {
    let mut network = Network::start();
    network.copy_folder_to("older");
    let (name, address) = ("directory-7004", network.address(7004));
    let replace = |wait| ["admin", "replace-replica", &address, "--new", &address, "--wait-s", wait];
    network.kill(name);
    network.run(&replace("0")).fails(1, "has not caught up");
    network.start_node(name);
    network.run(&replace("60")).ok();
    network.run(&["admin", "backup", "backup"]).ok();
    network.stop("directory");
    let restore = ["admin", "restore", "backup", "--group", "directory", "--home", "older"];
    network.run(&restore).fails(2, "before the directory changed its replicas");
    network.run(&restore[..5]).ok();
}

#[test]
fn a_prune_that_only_one_shard_still_has_reaches_the_restored_one_unasked() {
    lose_a_prune_but_for_one_shard(|_| ());
}

#[test]
fn so_does_one_from_before_a_change_of_keys() {
    lose_a_prune_but_for_one_shard(|network| _ = network.run(&["admin", "change-keys"]).ok());
}

fn lose_a_prune_but_for_one_shard(meanwhile: fn(&Network)) {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7110))).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("log-1");
    network.run(&["admin", "backup", "backup"]).ok();
    fs::copy(network.path("alibi-network/orders"), network.path("orders")).unwrap();
    network.prune_everything();
    meanwhile(&network);
    ["directory", "log-710"].iter().for_each(|group| _ = network.stop(group));
    fs::copy(network.path("orders"), network.path("alibi-network/orders")).unwrap();
    network.restore(&["backup", "--group", "directory", "--group", "log-0", "--give-up-lost-orders"]);
    eventually("the prune is back", || match network.audit("harbour") {
        (ran, 0) if ran.out.contains("were pruned") => Ok(()),
        other => Err(other),
    });
}

#[test]
fn a_shard_that_comes_back_while_its_copy_is_checked_is_not_fenced() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    network.prove("ana", "harbour", "hello");
    let replicas = network.stop("log");
    // It reads this once it has heard of the shard, and a pipe holds it there.
    let pipe = network.path("alibi-network/archive.toml");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    network.spawn("restore", &RESTORE_LOG);
    let settings = format!("folders = {:?}", ["a", "b"].map(|store| network.path(store)));
    let mut writer = fs::File::create(&pipe).unwrap();
    fs::write(network.path("stores.toml"), &settings)
        .and_then(|()| fs::rename(network.path("stores.toml"), &pipe))
        .unwrap();
    replicas.iter().for_each(|name| network.start_node(name));
    network.await_send();
    std::thread::sleep(std::time::Duration::from_secs(1));
    std::io::Write::write_all(&mut writer, settings.as_bytes()).unwrap();
    drop(writer);
    network.await_log("restore", "has come back");
    network.audit("harbour").0.ok();
}
