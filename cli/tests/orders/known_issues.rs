//! Open bugs of the operator's orders. Each test asks for what should hold, and is expected to fail.

use alibi_base::Home;

use crate::common::{DIRECTORY_PORTS, Network};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_copy_of_the_folder_that_missed_a_change_of_keys_restores_the_directory_with_none_of_its_old_ones() {
    let mut network = Network::start();
    let copy = network.copy_folder();
    network.say("admin change-keys").ok();
    network.say("admin backup backup").ok();
    DIRECTORY_PORTS.iter().for_each(|port| network.kill(&format!("directory-{port}")));
    let [old, new] = [7004, 7014].map(|port| network.address(port));
    let ran = network.say(&format!("admin restore backup --group directory --replace {old}={new} --home {copy}"));
    if ran.code != Some(0) {
        ran.fails(2, "another copy of this folder has changed the keys");
        return;
    }
    let (mut written, current) = (alibi_records::Network::of(&Home::new(network.path(copy))).unwrap(), network.keys());
    written.directory.clone_from(&current.directory);
    assert!(written == current, "a known issue: its network.toml has the old keys");
}
