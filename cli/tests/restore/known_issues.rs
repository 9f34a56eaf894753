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

/// Whether the data that a restore has set aside shows the story `harbour` after a prune of all but a held story.
fn shows_after_a_prune(held: &str, is_damaged: bool) -> bool {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    network.prove("ana", "lost", "hello");
    let replicas = network.stop("log");
    network.restore(&["backup", "--group", "log-0"]);
    network.await_status("log-0");
    network.run(&["retention", "hold", "case", "--story", held, "--unseen"]).ok();
    let aside = Vec::from_iter(replicas.iter().map(|name| network.home_of(name).join("data.old-1")));
    for data in aside.iter().filter(|_| is_damaged) {
        std::fs::write(data.join("manifest"), "rotten").unwrap();
    }
    network.prune_everything();
    std::process::Command::new("grep").args(["-rqs", "harbour"]).args(aside).status().unwrap().success()
}

#[test]
fn the_data_that_a_restore_sets_aside_shows_no_story_once_all_of_it_is_pruned() {
    assert!(!shows_after_a_prune("another", false));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_the_data_that_a_restore_sets_aside_shows_no_pruned_story_beside_a_held_one() {
    assert!(!shows_after_a_prune("lost", false), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_damaged_data_that_a_restore_sets_aside_shows_no_story_once_all_of_it_is_pruned() {
    assert!(!shows_after_a_prune("another", true), "a known issue");
}
