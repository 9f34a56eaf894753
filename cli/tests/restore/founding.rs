//! Witnesses that are lost for good take with them the word on every day until then.

use std::fs;
use std::time::SystemTime;

use alibi_records::receipts::Day;
use rustix::process::Signal;

use crate::common::{DIRECTORY_PORTS, LOG_PORTS, Network, WITNESS, eventually};
use crate::replaced::AUDIT;

const FORGOTTEN: &str = "witnesses of these dates were lost";

#[test]
fn after_a_new_set_is_founded_sessions_open_again_and_audits_of_earlier_days_say_so_and_fail() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "before");
    network.run(&AUDIT).ok();
    network.kill(WITNESS);
    fs::remove_dir_all(network.home_of(WITNESS).join("data")).unwrap();
    network.run(&["status"]).fails(1, "alibi admin found-witnesses");
    let address = network.address(7910);
    network.run(&["admin", "replace-witness", &address, "--new", &address]).fails(1, "found-witnesses");

    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    network.await_status("receipts: 1 Proved");
    eventually("a send", || Some(network.send("ana", "harbour", "after")).filter(|it| it.code == Some(0)).ok_or(()));
    // Her network.toml names only the witness that was lost.
    network.run(&AUDIT).fails(1, FORGOTTEN);
    network.audit("harbour").0.fails(1, FORGOTTEN);
    // A session that was opened on that day may send on the next.
    let from = |days| Day(Day::of(SystemTime::now()).0 + days).to_string();
    let later = network.run(&["audit", "--home", "eve", "--from", &from(2)]);
    assert!(later.out.contains("no receipts at all") && !later.out.contains(FORGOTTEN), "{later:?}");
}

#[test]
fn no_audit_reads_a_shard_that_still_answers_to_the_witnesses_of_before() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.copy_folder_to("elsewhere");
    network.signal(WITNESS, Signal::STOP);
    let told = network.run(&["admin", "found-witnesses", &network.address(7920), "--home", "elsewhere"]).ok();
    network.signal(WITNESS, Signal::CONT);
    let home = told.lines().find_map(|line| line.strip_prefix("  ")).unwrap();
    // So that it does not reach the old one.
    fs::remove_file(network.path(home).join("superseded.toml")).unwrap();
    network.spawn("new witness", &["witness", "--home", home]);
    network.await_status("a quorum is 1 of 1");

    fs::copy(network.path("elsewhere/network.toml"), network.path("eve/network.toml")).unwrap();
    let from = Day(Day::of(SystemTime::now()).0 + 2).to_string();
    network.run(&["audit", "--home", "eve", "--from", &from]).fails(1, "its witnesses hold nothing of");
    network.run(&["status", "--home", "elsewhere"]).fails(1, "the witnesses hold nothing of it");

    // The old witness runs on, and no replica is restarted.
    for name in network.names().iter().filter(|name| name.starts_with("log") || name.starts_with("directory")) {
        fs::copy(network.path("elsewhere/network.toml"), network.home_of(name).join("network.toml")).unwrap();
    }
    eventually("all is well", || network.run(&["status", "--home", "elsewhere"]).out.find("All is well").ok_or(()));
    network.run(&["audit", "--home", "eve", "--from", &from]).fails(1, "no receipts at all");
}

#[test]
fn a_witness_that_was_given_up_for_lost_serves_nobody_once_it_is_back() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.copy_folder_to("elsewhere");
    network.kill(WITNESS);
    let told = network.run(&["admin", "found-witnesses", &network.address(7920), "--home", "elsewhere"]).ok();
    network.spawn("new witness", &["witness", "--home", told.lines().find_map(|it| it.strip_prefix("  ")).unwrap()]);
    network.start_node(WITNESS);
    eventually("it has heard", || network.run(&["status"]).out.find("founded in its place").ok_or(()));
}

#[test]
fn no_set_is_founded_in_place_of_one_that_only_this_machine_cannot_reach() {
    let (network, switch) = crate::switch::start();
    switch.cut(&[crate::doubting::COMMANDS], &[7910]);
    network.run(&["admin", "found-witnesses"]).fails(2, "answers the replicas");
}

#[test]
fn no_set_is_founded_in_place_of_one_that_has_stalled() {
    let mut network = Network::start();
    network.signal(WITNESS, Signal::STOP);
    network.spawn("order", &["admin", "found-witnesses"]);
    std::thread::sleep(std::time::Duration::from_secs(7));
    network.signal(WITNESS, Signal::CONT);
    network.await_log("order", "so keep what they know");
}

#[test]
fn a_set_that_the_replicas_cannot_reach_is_reported_and_can_be_founded_again() {
    let (mut network, switch) = crate::switch::start();
    network.prove("ana", "harbour", "before");
    network.kill(WITNESS);
    switch.cut(&[DIRECTORY_PORTS, LOG_PORTS].concat(), &[7920]);
    let told = network.run(&["admin", "found-witnesses", &network.address(7920)]).ok();
    network.start_listed(&told);
    let hand_out = |network: &Network| {
        for name in network.names().iter().filter(|name| name.starts_with("log") || name.starts_with("directory")) {
            fs::copy(network.path("alibi-network/network.toml"), network.home_of(name).join("network.toml")).unwrap();
        }
    };
    hand_out(&network);
    network.await_cause("cut_off_from_witnesses");

    network.kill("witness-7920");
    let told = network.run(&["admin", "found-witnesses", &network.address(7921)]).ok();
    network.start_listed(&told);
    hand_out(&network);
    network.await_status("receipts: 1 Proved");
}

#[test]
fn no_set_is_founded_on_a_date_far_from_the_replicas() {
    let (mut network, switch) = crate::switch::start();
    network.kill(WITNESS);
    DIRECTORY_PORTS.iter().chain(&LOG_PORTS).for_each(|&port| switch.step_date(port, -365));
    network.run(&["admin", "found-witnesses"]).fails(2, "set the wrong one");
}

#[test]
fn a_restore_follows_those_that_the_witnesses_the_copy_and_the_folder_have_all_forgotten() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    let stop_log = |network: &mut Network| LOG_PORTS.iter().for_each(|port| network.kill(&format!("log-{port}")));
    let restore = |network: &mut Network| {
        let told = network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
        let epoch = alibi_replica::examine(&network.home_of("log-7100").join("data")).unwrap().epoch;
        network.start_listed(&told);
        epoch
    };
    let earlier = [(); 2].map(|()| {
        stop_log(&mut network);
        restore(&mut network)
    });
    eventually("a send", || Some(network.send("ana", "harbour", "a")).filter(|it| it.code == Some(0)).ok_or(()));
    stop_log(&mut network);
    network.kill(WITNESS);
    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    fs::write(network.path("alibi-network/last-epoch"), "damaged").unwrap();
    network.run(&["admin", "restore", "backup", "--group", "log-0"]).fails(2, "last-epoch");
    fs::remove_file(network.path("alibi-network/last-epoch")).unwrap();
    assert!(restore(&mut network) > earlier[1]);
    network.await_status("receipts");
}
