//! No order of starting, dead witness, full disk or missing option lets a doubted anchor work.

use std::fs;
use std::time::Duration;

use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::common::{DIRECTORY_PORTS, Network, PLACE, eventually};
use crate::switch::{MAST, SYDNEY, start, start_a_misplaced_mast};
use crate::{LANDMARK, await_problem};

impl Network {
    fn await_relays(&self, words: &str, count: usize) {
        eventually(words, || {
            let relays = self.run(&["admin", "relays"]).out;
            if relays.matches(words).count() == count { Ok(()) } else { Err(relays) }
        });
    }
}

#[test]
fn a_newcomers_wrong_survey_stops_only_itself_until_it_is_put_right() {
    let (mut network, _) = start();
    start_a_misplaced_mast(&mut network);
    network.await_relays("too fast", 1);
    assert!(network.run(&["status"]).out.contains("is stopped: it is nearer to"));
    network.prove("ana", "harbour", "hello");

    // Neither a restart nor the death of those that contradicted it frees it.
    ["relay-7301", "relay-7300", "endpoint-7400"].iter().for_each(|name| network.kill(name));
    network.start_node("relay-7301");
    eventually("its stop", || {
        (network.log_of("relay-7301").matches("came too soon").count() == 2).then_some(()).ok_or(())
    });
    ["relay-7300", "endpoint-7400"].iter().for_each(|name| network.start_node(name));
    await_problem(&network, &["place_unconfirmed"], "mast");

    network.run(&["admin", "resurvey", "mast", PLACE]).ok();
    network.kill("relay-7301");
    network.start_node("relay-7301");
    assert!(!network.await_status("2 landmarks").contains("proved disc"));
    assert!(!network.log_of("endpoint-7400").contains("too soon"));
}

#[test]
fn anchors_of_one_survey_that_contradict_each_other_both_stop() {
    let (mut network, _) = start();
    // Only a change makes a new survey, so this gives them the same age.
    network.run(&["admin", "resurvey", "--all", "--radius-m", "20000000"]).ok();
    let config = network.home_of("relay-7300").join("node.toml");
    network.run(&["admin", "resurvey", "tower", SYDNEY]).ok();
    assert!(fs::read_to_string(config).unwrap().contains("151.2"));
    network.kill("relay-7300");
    network.start_node("relay-7300");
    network.run(&["admin", "resurvey", "--all", "--radius-m", "1000"]).ok();
    network.await_relays("too fast", 2);
    assert_ne!(network.send("ana", "harbour", "hello").code, Some(0));
}

#[test]
fn an_anchor_that_is_not_stated_steady_is_named_until_the_operator_states_it() {
    let (network, _) = start();
    let more = format!("[[landmark]]\nname = \"mast\"\naddress = \"{}\"\nplace = \"{PLACE}\"", network.address(MAST));
    fs::write(network.path("more.toml"), more).unwrap();
    let said = "is not stated steady, so it carries no payload";
    assert!(network.run(&["admin", "add", "more.toml"]).ok().contains(&format!("mast {said}")));
    network.run(&["admin", "revoke", "mast"]).ok();

    assert!(network.run(&["admin", "resurvey", "paris", "--steady", "false"]).ok().contains(said));
    let status = await_problem(&network, &["nobody_can_send"], "paris");
    assert_eq!(status["bureaus"][0]["carries_payload"], false);
    assert!(network.run(&["status"]).out.contains(&format!("paris {said}")));
    network.run(&["admin", "resurvey", "paris", "--steady", "true"]).ok();
    assert!(!network.await_status("1 endpoint").contains(said));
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
    let (mut network, _) = start();
    let (name, config) = ("relay-7300", network.home_of("relay-7300").join("node.toml"));
    network.kill(name);
    let options = fs::read_to_string(&config).unwrap();
    assert!(options.contains("landmark = true"));
    fs::write(&config, options.replace("landmark = true", "")).unwrap();
    network.kill("endpoint-7400");
    network.boot(name);
    await_problem(&network, &["place_unconfirmed", "bureau_down"], "tower");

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
    // Its survey stops at this file for as long as that is an open pipe, and then opens a timer.
    let pipe = home.join("data/conflicts-1");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let mut landmark = network.command(&["relay", "--home", home.to_str().unwrap()]);
    let mut landmark = landmark.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
    let has_said = |words| fs::read_to_string(&log).unwrap().contains(words);
    let ending = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        let writer = eventually("its survey", || open(&pipe, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty()));
        eventually("its wait", || has_said("cannot read the directory").then_some(()).ok_or(()));
        let none = Rlimit { current: Some(3), maximum: Some(3) };
        prlimit(Some(Pid::from_child(&landmark)), Resource::Nofile, none).unwrap();
        drop(writer);
        eventually("its end", || landmark.try_wait().unwrap().ok_or(()))
    }));
    landmark.kill().ok();
    landmark.wait().unwrap();
    assert!(ending.unwrap().code() == Some(1) && has_said("the survey has stopped"));
}
