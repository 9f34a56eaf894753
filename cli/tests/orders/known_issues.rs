//! Open bugs of the operator's orders. Each test asks for what should hold, and is expected to fail.

use crate::common::Network;

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_folder_that_missed_a_change_of_keys_hands_out_none_though_its_backup_did_too_and_no_replica_or_bureau_runs()
 {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say("admin backup backup").ok();
    network.say("admin change-keys").ok();
    network.kill_replicas();
    network.kill("endpoint-7400");
    let ran = network.say(&format!("{} --home {copy}", network.restore_with_a_new_replica("backup")));
    if ran.code != Some(0) {
        ran.fails(2, "another copy of this folder has changed the keys");
        return;
    }
    let mut written = alibi_records::Network::of(&alibi_base::Home::new(network.path(copy))).unwrap();
    let current = network.keys();
    written.directory.clone_from(&current.directory);
    assert!(written == current, "a known issue: its network.toml has the old keys");
}
