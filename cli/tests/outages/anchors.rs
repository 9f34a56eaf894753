//! No order of starting, dead witness, full disk or missing option lets a doubted anchor work.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::common::{DIRECTORY_PORTS, Network, PLACE, eventually};
use crate::switch::start;
use crate::{LANDMARK, await_problem};

const MAST: u16 = 7301;

impl Network {
    fn await_relays(&self, words: &str, count: usize) {
        eventually(words, || {
            let relays = self.run(&["admin", "relays"]).out;
            if relays.matches(words).count() == count { Ok(()) } else { Err(relays) }
        });
    }
}

#[test]
fn a_witness_that_never_got_listed_has_an_anchor_suspended_and_its_death_and_survey_clear_only_itself() {
    let (mut network, _) = start();
    let warsaw = "52.2,21.0";
    let more = format!("[[landmark]]\nname = \"mast\"\naddress = \"{}\"\nplace = \"{warsaw}\"", network.address(MAST));
    fs::write(network.path("more.toml"), more).unwrap();
    network.run(&["admin", "add", "more.toml"]).ok();
    network.kill("endpoint-7400");
    // Nothing delays its packets, so either it is in Paris, or the two that are surveyed there are in Warsaw.
    network.start_node("relay-7301");
    network.await_relays("too fast", 2);

    // The bureau was down, and so has not been timed. It may not start without the witness against its site.
    network.kill("relay-7301");
    network.start_node("endpoint-7400");
    eventually("its wait", || {
        network.log_of("endpoint-7400").contains("contradicted it are silent").then_some(()).ok_or(())
    });
    network.start_node("relay-7301");
    network.await_relays("too fast", 3);

    network.kill("relay-7301");
    network.run(&["admin", "resurvey", "mast", warsaw]).ok();
    network.kill("endpoint-7400");
    network.start_node("endpoint-7400");
    network.run(&["admin", "resurvey", "tower", PLACE]).ok();
    network.await_relays("listed as a landmark", 1);
    network.await_relays("too fast", 1);
    network.run(&["admin", "resurvey", "paris", PLACE]).ok();
    eventually("a send", || Some(network.send("ana", "harbour", "hello")).filter(|ran| ran.code == Some(0)).ok_or(()));
}

#[test]
fn two_sites_that_move_at_once_stop_although_their_lone_witness_takes_the_blame() {
    let (mut network, switch) = start();
    let movers = [("warsaw", MAST, "52.2,21.0"), ("lodz", MAST + 1, "51.8,19.5")];
    for (name, port, place) in movers {
        let more =
            format!("[[landmark]]\nname = \"{name}\"\naddress = \"{}\"\nplace = \"{place}\"", network.address(port));
        fs::write(network.path("more.toml"), more).unwrap();
        network.run(&["admin", "add", "more.toml"]).ok();
        switch.delay(port, 40);
        network.start_node(&format!("relay-{port}"));
    }
    network.await_status("3 landmarks");
    movers.iter().for_each(|(_, port, _)| network.await_testimony(&format!("relay-{port}")));
    // That is too soon for Paris, but not for each other.
    movers.iter().for_each(|&(_, port, _)| switch.delay(port, 1));
    eventually("no landmark to be listed, and none to return", || {
        let relays = network.run(&["admin", "relays"]).out;
        let is_out = || !network.run(&["admin", "relays"]).ok().contains("listed as a landmark");
        let stays_out = (0..4).all(|_| (std::thread::sleep(Duration::from_millis(500)), is_out()).1);
        if stays_out { Ok(()) } else { Err(relays) }
    });
}

#[test]
fn a_directory_that_cannot_record_gives_no_lease_and_a_slow_one_does() {
    let (network, _) = start();
    let set = |fault| DIRECTORY_PORTS.map(|port| fs::write(network.path(&format!("faults-{port}")), fault).unwrap());
    set("full");
    // Its last write counts for 5 s, and a read that was waiting for news takes one more.
    std::thread::sleep(Duration::from_secs(8));
    assert_ne!(network.send("ana", "harbour", "on a frozen snapshot").code, Some(0));
    set("slow 2200");
    eventually("a send", || Some(network.send("ana", "harbour", "hello")).filter(|ran| ran.code == Some(0)).ok_or(()));
}

#[test]
fn a_landmark_checks_its_place_whatever_its_options_say_and_is_no_volunteer_once_revoked() {
    let (mut network, switch) = start();
    let (name, config) = ("relay-7300", network.home_of("relay-7300").join("node.toml"));
    let testimony = network.home_of(name).join("data/testimony-1");
    network.kill(name);
    let options = fs::read_to_string(&config).unwrap();
    assert!(options.contains("landmark = true"));
    fs::write(&config, options.replace("landmark = true", "")).unwrap();
    fs::remove_file(&testimony).ok();
    network.start_node(name);
    network.await_testimony(name);
    switch.delay(LANDMARK, 20);
    await_problem(&network, &["place_unconfirmed"], "tower");

    // Its host keeps its home, whatever becomes of the operator's copy.
    network.kill(name);
    fs::rename(network.home_of(name), network.path("kept")).unwrap();
    network.run(&["admin", "revoke", "tower"]).ok();
    fs::rename(network.path("kept"), network.home_of(name)).unwrap();
    network.start_node(name);
    eventually("a refusal", || network.log_of(name).contains("revoked it").then_some(()).ok_or(()));
    assert!(!network.run(&["admin", "relays"]).ok().contains(&network.address(LANDMARK)));
}

#[test]
fn an_anchor_whose_survey_fails_ends() {
    let (mut network, switch) = start();
    network.kill("relay-7300");
    switch.cut(&[LANDMARK], &DIRECTORY_PORTS);
    let (home, log) = (network.home_of("relay-7300"), network.path("failing.log"));
    let mut landmark = network.command(&["relay", "--home", home.to_str().unwrap()]);
    let mut landmark = landmark.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
    let has_said = |words| fs::read_to_string(&log).unwrap().contains(words);
    let ending = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        // Its survey has begun, and opens a timer once it has read the directory.
        eventually("its wait", || has_said("cannot read the directory").then_some(()).ok_or(()));
        let none = Rlimit { current: Some(3), maximum: Some(3) };
        prlimit(Some(Pid::from_child(&landmark)), Resource::Nofile, none).unwrap();
        switch.heal();
        eventually("its end", || landmark.try_wait().unwrap().ok_or(()))
    }));
    landmark.kill().ok();
    landmark.wait().unwrap();
    assert!(ending.unwrap().code() == Some(1) && has_said("the survey has stopped"));
}
