//! The key of each piece of a file.

use rustix::process::Signal;
use serde_json::Value;

use crate::common::LOG_PORTS;
use crate::files::Bureau;
use crate::{REPORTER, Running};

#[test]
fn a_stall_costs_a_piece_its_key_and_leaves_the_content_proved_which_only_an_option_accepts() {
    let (bureau, gate, bytes) = Bureau::gated();
    let network = &bureau.network;
    // Under echo, nothing would leave for an endpoint that gives no cue.
    network.run(&["settings", "--home", REPORTER, "--steady"]).ok();
    let strict = ["send-file", "film", "--home", REPORTER, "--story", "leak", "--json"];
    let sending = Running::start(network, &[&strict[..], &["--accept-proved-content"]].concat());
    bureau.spoil_a_piece(&gate);
    gate.open();
    let ran = sending.wait();
    let told: Value = serde_json::from_str(ran.out.lines().find(|line| line.starts_with('{')).unwrap()).unwrap();
    assert!(ran.code == Some(0) && told["content_proved"] == true && told["unproved_round_trips"] != 0, "{ran:?}");
    assert!(std::fs::read(network.path("inbox").join(told["stored_as"].as_str().unwrap())).unwrap() == bytes);
    network.run(&strict).fails(1, "All of its content went by Proved round trips");

    network.add_editor("eve");
    let audit = ["audit", "--home", "eve", "--story", "leak", "--bundle", "bundle", "--accept-proved-content"];
    network.run(&audit[..5]).fails(1, "1, and all the content of 1 went by Proved round trips");
    network.run(&audit).fails(0, "passed only within a tolerance");
    network.run(&["verify", "bundle", "--network", "eve/network.toml"]).fails(0, "any that exposed no content");
}

#[test]
fn no_key_leaves_while_the_log_has_not_saved_its_piece() {
    let (bureau, gate, bytes) = Bureau::gated();
    let signal_log = |signal| LOG_PORTS.map(|port| bureau.network.signal(&format!("log-{port}"), signal));
    let sending = bureau.send("film", "leak");
    gate.pass(1);
    signal_log(Signal::STOP);
    // The new stream's offer is a piece too, and the inbox can never have read this one.
    gate.cut();
    gate.open();
    sending.says("their keys wait for that");
    let stalled = gate.levels();
    assert!(stalled.highest < 10, "{stalled:?}");
    signal_log(Signal::CONT);
    assert!(bureau.stored(&sending.wait()) == bytes);
}
