//! Open bugs of the operator's commands. Each test asks for what should hold, and is expected to fail.

use std::fs;

use crate::common::{FAR, Network};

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
