//! `status` does not say that all is well while no message could be sent or stored, and blames nothing that is sound.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::Value;

use crate::common::{BUREAU, LOG_PORTS, Network, PLACE, VOLUNTEERS, eventually, own_ip};

#[test]
fn a_dead_inbox_and_a_lack_of_relays_planners_or_bureaus_are_problems() {
    let inbox = format!("{}:7800", own_ip());
    let mut network =
        Network::with_services(&format!("services.inbox = {{ address = {inbox:?}, protocol = 'inbox' }}"));
    network.spawn("inbox", &["inbox", "--folder", "inbox", "--listen", &inbox]);
    network.join("ana");
    network.await_status("1 reporter");
    let says = |words: &str| {
        let found = || Some(network.say("status --json")).filter(|ran| ran.out.contains(words)).ok_or(());
        eventually(words, found).fails(1, words)
    };
    network.signal("inbox", Signal::STOP);
    says("inbox_down");
    network.signal("inbox", Signal::CONT);
    network.await_status("1 reporter");
    network.signal("inbox", Signal::KILL);
    says("inbox_down");
    for number in 0..VOLUNTEERS {
        network.say(&format!("admin ban {}", network.key_in(format!("volunteer-{number}")))).ok();
    }
    says("nobody can send until");
    network.say(&format!("admin revoke {}", network.address(7200))).ok();
    says("no planner");
    network.say(&format!("admin revoke {BUREAU}")).ok();
    says("no endpoint");
}

#[test]
fn more_instances_than_the_directory_takes_calls_for_all_answer_while_a_shard_is_down() {
    let mut network = Network::start();
    let instance = |port| {
        let site = format!("name = \"annex\"\naddress = {:?}\nplace = {PLACE:?}", network.address(port));
        format!("[[endpoint]]\nsteady = true\n{site}\nservices.echo.address = \"{}:7801\"\n", network.ip)
    };
    fs::write(network.path("more.toml"), String::from_iter((7401..7440).map(instance))).unwrap();
    let told = network.say("admin add more.toml").ok();
    for port in 7401..7440 {
        let path = network.home_of(&format!("endpoint-{port}")).join("node.toml");
        fs::write(&path, format!("threads = 1\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    }
    network.start_listed(&told);
    let all_answer = |network: &Network| {
        eventually("40 instances answer", || {
            let status: Value = serde_json::from_str(&network.say("status --json").out).unwrap();
            let answering = status["bureaus"].as_array().unwrap().iter().filter(|it| it["answers"] == true).count();
            (answering == 40).then_some(()).ok_or(answering)
        })
    };
    all_answer(&network);
    // Each then takes seconds to try the shard.
    LOG_PORTS.iter().for_each(|port| network.signal(&format!("log-{port}"), Signal::STOP));
    all_answer(&network);
}

#[test]
fn status_sees_an_inbox_that_accepts_and_hangs() {
    let hung = TcpListener::bind((own_ip(), 7800)).unwrap();
    let network = Network::with_services(&format!("services.inbox.address = \"{}\"", hung.local_addr().unwrap()));
    network.join("ana");
    let status = eventually("no other problem", || {
        let ran = network.say("status --json");
        if ran.code == Some(0) || ran.out.contains("inbox_down") { Ok(ran) } else { Err(ran) }
    });
    assert_eq!(status.code, Some(1), "{}", status.out);
}
