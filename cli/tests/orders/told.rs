//! A bureau tells a restore of a change of keys that neither its folder nor its backup has.

use std::fs;

use crate::common::Network;

const OUTDATED: &str = "another copy of this folder has changed the keys";

#[test]
fn a_restore_learns_of_a_change_of_keys_from_a_bureau_that_was_handed_nothing() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say("admin backup backup").ok();
    // The nodes run in the folder that misses the change.
    network.say(&format!("admin change-keys --home {copy}")).ok();
    network.await_tidings(|it| it.key_changes.len() == 2);
    network.kill_replicas();
    let restore = network.restore_with_a_new_replica("backup");
    network.say(&restore).fails(2, OUTDATED);

    fs::copy(network.path(copy).join("network.toml"), network.path("alibi-network/network.toml")).unwrap();
    network.say(&restore).ok();
}

#[test]
fn a_restore_learns_of_a_change_of_keys_from_a_bureau_that_starts_with_the_new_file_and_no_directory() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say("admin backup backup").ok();
    network.kill("endpoint-7400");
    network.say("admin change-keys").ok();
    network.kill_replicas();
    network.start_node("endpoint-7400");
    network.await_tidings(|it| !it.key_changes.is_empty());
    network.say(&format!("{} --home {copy}", network.restore_with_a_new_replica("backup"))).fails(2, OUTDATED);
}
