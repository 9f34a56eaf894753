//! Open bugs of backups and restores. Each test asks for what should hold, and is expected to fail.

use crate::common::{Network, WITNESS};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_witnesses_that_release_0_7_founded_silence_the_old_ones() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
    network.copy_folder_to("elsewhere");
    network.kill(WITNESS);
    let told = network.run(&["admin", "found-witnesses", &network.address(7920), "--home", "elsewhere"]).ok();
    let home = told.lines().find_map(|line| line.strip_prefix("  ")).unwrap();
    // That release wrote none.
    std::fs::remove_file(network.path(home).join("superseded.toml")).unwrap();
    network.spawn("new witness", &["witness", "--home", home]);
    network.start_node(WITNESS);
    network.kill("endpoint-7400");
    assert_ne!(network.run(&crate::replaced::AUDIT).code, Some(0), "a known issue: the audit passes");
}
