//! The editor's walk, as docs/editors.md tells it, on a network that an operator made.

mod common;

use common::{FAR, Network};

#[test]
fn an_editor_audits_her_story_and_anyone_verifies_its_bundle_after_the_network_is_gone() {
    let mut network = Network::start();
    network.join("ada");
    for (story, message) in [("harbour", "one"), ("harbour", "two"), ("mine", "three")] {
        network.prove("ada", story, message);
    }
    network.run(&["admin", "add-editor", "edna", "--story", "harbour", "--out", "edna"]).ok();
    let audit = |options: &[&str]| network.run(&[&["audit", "--home", "edna"], options].concat());

    let files = ["--bundle", "harbour.bundle", "--export", "harbour.jsonl"];
    let report = audit(&[&["--story", "harbour", "--never", FAR], &files[..]].concat()).ok();
    assert!(report.contains("2 Proved, ") && report.contains("do not show"), "{report}");
    audit(&["--story", "harbour", "--never", "five-eyes,FR"]).fails(1, "weaker policy");
    audit(&["--story", "mine"]).fails(1, "was not given the story \"mine\"");
    assert!(audit(&[]).ok().contains("2 Proved"));
    network.run(&["audit", "--home", "ada"]).fails(2, "would show the cooperative her address");
    assert!(network.run(&["audit", "--home", "ada", "--show-my-address"]).ok().contains("3 Proved"));

    let [receipt, _] = network.exported("harbour.jsonl").try_into().unwrap();
    audit(&["--reporter", receipt["reporter"].as_str().unwrap(), "--from", receipt["date"].as_str().unwrap()]).ok();

    // One name that has receipts does not carry another that has none, in the audit or in its bundle.
    network.run(&["admin", "stories", "edna", "--story", "harbour", "--story", "harbuor"]).ok();
    audit(&["--story", "harbour", "--story", "harbuor", "--bundle", "b"]).fails(1, "of story \"harbuor\"");
    network.run(&["verify", "b", "--network", "edna/network.toml"]).fails(1, "of story \"harbuor\"");
    let (ada, nobody) = (receipt["reporter"].as_str().unwrap(), "ab".repeat(32));
    audit(&["--reporter", ada, "--reporter", &nobody]).fails(1, &format!("by reporter {nobody}"));

    for (home, code, words) in [("alibi-network", 2, "add-editor"), ("volunteer-0", 1, "is this key enrolled")] {
        network.run(&["audit", "--home", home]).fails(code, words);
    }
    network.run(&["admin", "revoke", "ada"]).ok();
    network.run(&["audit", "--home", "ada", "--show-my-address"]).fails(1, "is this key enrolled");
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
