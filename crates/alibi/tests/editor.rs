//! The editor's walk, as docs/editors.md tells it, on a network that an operator made.

mod common;

use std::fs;

use common::{FAR, Network};

#[test]
fn an_editor_audits_her_story_and_anyone_verifies_its_bundle_after_the_network_is_gone() {
    let mut network = Network::start();
    network.join("ada");
    for (story, message) in [("harbour", "one"), ("harbour", "two"), ("mine", "three")] {
        network.send("ada", story, message).ok();
    }
    network.run(&["admin", "add-editor", "edna", "--story", "harbour", "--out", "edna"]).ok();
    let audit = |options: &[&str]| network.run(&[&["audit", "--home", "edna"], options].concat());

    let files = ["--bundle", "harbour.bundle", "--export", "harbour.jsonl"];
    let report = audit(&[&["--story", "harbour", "--never", FAR], &files[..]].concat()).ok();
    assert!(report.contains("2 Proved, 0 Unproved") && report.contains("do not show"), "{report}");
    audit(&["--story", "harbour", "--never", "five-eyes"]).fails(1, "weaker policy");
    audit(&["--story", "mine"]).fails(1, "was not given the story \"mine\"");
    assert!(audit(&[]).ok().contains("2 Proved"));
    assert!(network.run(&["audit", "--home", "ada"]).ok().contains("3 Proved"));

    let export = fs::read_to_string(network.path("harbour.jsonl")).unwrap();
    let receipt: serde_json::Value = serde_json::from_str(export.lines().next().unwrap()).unwrap();
    audit(&["--reporter", receipt["reporter"].as_str().unwrap(), "--from", receipt["date"].as_str().unwrap()]).ok();
    network.run(&["admin", "revoke", "edna"]).ok();
    audit(&[]).fails(1, "is this key enrolled");

    for name in network.names() {
        network.kill(&name);
    }
    for file in ["harbour.bundle", "harbour.jsonl"] {
        let verified = network.run(&["verify", file, "--network", "alibi-network/network.toml"]).ok();
        assert!(verified.contains("2 Proved"), "{verified}");
    }
}
