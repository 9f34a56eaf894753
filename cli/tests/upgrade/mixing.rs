//! The cooperative upgrades first. Volunteers and reporters carry on with the last release until they follow.

use std::fs;

use crate::common::{FAR, Network, THIS_BUILD, VOLUNTEERS, own_ip};
use crate::{inbox_service, released_program, start_inbox, write_film};

#[test]
#[ignore = "needs the last release's program; tools/upgrade runs it"]
fn volunteers_and_reporters_may_upgrade_later() {
    let ip = own_ip();
    let mut network = Network::empty(ip, released_program()).found(&inbox_service(ip));
    start_inbox(&mut network);
    network.join("ana");
    network.add_editor("edna");
    work_on("before", &network);

    let nodes = Vec::from_iter(network.names().into_iter().filter(|name| !name.starts_with("volunteer-")));
    nodes.iter().for_each(|name| network.kill(name));
    network.program = THIS_BUILD.into();
    start_inbox(&mut network);
    nodes.iter().filter(|name| *name != "inbox").for_each(|name| network.start_node(name));

    let mut upgraded = 0;
    let steps = [("nodes", 0, released_program()), ("some", VOLUNTEERS / 2, released_program())];
    for (story, volunteers, hers) in steps.into_iter().chain([("reporter", VOLUNTEERS / 2, THIS_BUILD.into())]) {
        for number in upgraded..volunteers {
            network.kill(&format!("volunteer-{number}"));
            network.start_volunteer(number);
        }
        upgraded = volunteers;
        network.await_status(&format!("{VOLUNTEERS} volunteer relays"));
        network.program = hers;
        work_on(story, &network);
        network.program = THIS_BUILD.into();
        network.run(&["audit", "--home", "edna", "--story", story, "--never", FAR]).ok();
    }
    network.run(&["audit", "--home", "edna", "--story", "before", "--never", FAR]).ok();
    let fetched = network.run(&["desk", "fetch", "--home", "edna", "--out", "items"]).ok();
    assert_eq!(fetched.matches("all content Proved").count(), 4, "{fetched}");
}

/// She sends a message, a file and an item.
fn work_on(story: &str, network: &Network) {
    let film = [story.as_bytes(), &write_film(network)[..100_000]].concat();
    fs::write(network.path("film"), &film).unwrap();
    let hers = |command: &[&str]| network.run(&[command, &["--home", "ana", "--story", story]].concat()).ok();
    hers(&["send", "news"]);
    let told: serde_json::Value = serde_json::from_str(&hers(&["send-file", "--json", "film"])).unwrap();
    assert!(fs::read(network.path("inbox").join(told["stored_as"].as_str().unwrap())).unwrap() == film);
    hers(&["post", "film"]);
}
