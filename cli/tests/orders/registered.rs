//! The witnesses tell a restore of a change of keys that neither its folder nor its backup has.

use std::fs;

use crate::common::{Network, eventually};

const OUTDATED: &str = "another copy of this folder has changed the keys";

#[test]
fn a_restore_learns_of_a_change_of_keys_that_no_node_was_handed_and_no_later_restore_forgets_it() {
    let mut network = Network::start();
    let (copy, file) = (network.copy_folder(), network.path("alibi-network/network.toml"));
    let [first_file, first_key] = [&file, &network.path("alibi-network/identity.key")].map(|it| fs::read(it).unwrap());
    network.say("admin backup backup").ok();
    // The nodes run in the folder that misses the change.
    network.say(&format!("admin change-keys --home {copy}")).ok();
    network.kill_replicas();
    network.say(&network.restore_with_a_new_replica("backup")).fails(2, OUTDATED);

    fs::copy(network.path(copy).join("network.toml"), &file).unwrap();
    network.say("admin restore backup --group directory").fails(2, OUTDATED);
    for key in network.path(copy).join("keys").read_dir().unwrap().map(Result::unwrap) {
        fs::copy(key.path(), network.path("alibi-network/keys").join(key.file_name())).unwrap();
    }
    fs::copy(&file, network.home_of(crate::common::WITNESS).join("network.toml")).unwrap();
    let restore = || {
        Some(network.say("admin restore backup --group directory --give-up-lost-orders"))
            .filter(|it| it.code == Some(0))
    };
    let told = eventually("the witness obeys", || restore().ok_or(())).out;
    network.start_listed(&told);
    eventually("the directory is back", || network.say("admin members").out.find("tower").ok_or(()));
    fs::write(&file, first_file).unwrap();
    fs::write(network.path("alibi-network/identity.key"), first_key).unwrap();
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
