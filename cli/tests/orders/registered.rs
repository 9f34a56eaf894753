//! The witnesses tell a restore of a change of keys that neither its folder nor its backup has.

use std::fs;

use crate::common::{Network, eventually};

const OUTDATED: &str = "another copy of this folder has changed the keys";

#[test]
fn a_restore_learns_of_a_change_of_keys_that_no_node_was_handed_and_no_later_restore_forgets_it() {
    let mut network = Network::start();
    let (copy, file) = (network.copy_folder(), network.path("alibi-network/network.toml"));
    let first_file = fs::read(&file).unwrap();
    network.say("admin backup backup").ok();
    // The nodes run in the folder that misses the change.
    network.say(&format!("admin change-keys --home {copy}")).ok();
    network.kill_replicas();
    network.say(&network.restore_with_a_new_replica("backup")).fails(2, OUTDATED);

    fs::copy(network.path(copy).join("network.toml"), &file).unwrap();
    let told = network.say("admin restore backup --group directory").ok();
    network.start_listed(&told);
    eventually("the directory is back", || network.say("admin members").out.find("tower").ok_or(()));
    fs::write(&file, first_file).unwrap();
    network.say("admin invite ana").fails(2, OUTDATED);
}

#[test]
fn a_folder_that_missed_a_change_of_keys_hands_out_none_though_its_backup_did_too_and_no_replica_or_bureau_runs() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say("admin backup backup").ok();
    network.kill("endpoint-7400");
    network.say("admin change-keys").ok();
    network.kill_replicas();
    let restore = network.restore_with_a_new_replica("backup");
    network.refuses(copy, &restore);
    network.refuses(copy, &format!("{restore} --give-up-lost-orders"));
    network.start_node("endpoint-7400");
    network.refuses(copy, &restore);
}
