//! Open bugs of the operator's commands. Each test asks for what should hold, and is expected to fail.

use std::fs;

use alibi_base::Home;

use crate::common::{FAR, Network};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_second_copy_of_the_folder_hands_out_no_outdated_keys() {
    let network = Network::start();
    let copy = network.copy_folder();
    network.say("admin change-keys").ok();
    network.say(&format!("admin add-editor eve --all-stories --out eve --home {copy}")).ok();
    let hers = alibi_records::Network::of(&Home::new(network.path("eve"))).unwrap();
    assert_eq!(hers.log_keys, network.keys().log_keys, "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_settings_shows_where_a_saved_area_lies() {
    let network = Network::start();
    network.join("ana");
    let ring = "[[[-172,-14],[-171,-14],[-171,-13],[-172,-14]]]";
    fs::write(network.path("area"), format!(r#"{{"type":"Polygon","coordinates":{ring}}}"#)).unwrap();
    network.say(&format!("settings --home ana --never {FAR} --never-area area")).ok();
    let shown = network.say("settings --home ana").ok();
    assert!(shown.contains("°S"), "a known issue: {shown}");
}
