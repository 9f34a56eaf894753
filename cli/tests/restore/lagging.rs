//! A replica that ran on while the others' disks went back cannot vouch for those.

use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use crate::common::{BUREAU, DIRECTORY_PORTS, LOG_PORTS, Network, eventually};
use crate::switch;

const ENDPOINT: u16 = 7400;

impl Network {
    pub fn start_and_catch_up(&mut self, name: &str) {
        let times = |network: &Self| network.log_of(name).matches("caught up").count();
        let before = times(self);
        self.start_node(name);
        eventually("it catches up", || (times(self) > before).then_some(()).ok_or(()));
    }
}

#[test]
fn a_replica_that_lagged_clears_no_dead_bureau_for_others_that_went_back() {
    let (mut network, switch) = switch::start();
    network.add_editor("eve");
    network.send("ana", "harbour", "kept").ok();
    network.run(&["audit", "--home", "eve", "--story", "harbour"]).ok();
    network.run(&["admin", "backup", "backup"]).ok();
    let [lagging, others @ ..] = LOG_PORTS;
    // The bureau speaks to each replica once a second.
    sleep(Duration::from_secs(1));
    switch.cut(&LOG_PORTS, &DIRECTORY_PORTS);
    switch.cut(&[lagging], &[others[0], others[1], ENDPOINT]);
    switch.cut(&others, &[lagging]);
    network.send("ana", "harbour", "lost").ok();
    network.kill("endpoint-7400");
    let names = others.map(|port| format!("log-{port}"));
    names.iter().for_each(|name| network.kill(name));
    switch.heal();
    for name in &names {
        let data = network.home_of(name).join("data");
        fs::remove_dir_all(&data).unwrap();
        network.copy(&network.path("backup/log-0"), data.to_str().unwrap());
        network.start_node(name);
    }

    let audit = network.command(&["audit", "--home", "eve", "--story", "harbour"]).stdout(Stdio::piped()).spawn();
    sleep(Duration::from_secs(6));
    network.start_node("endpoint-7400");
    let printed = String::from_utf8(audit.unwrap().wait_with_output().unwrap().stdout).unwrap();
    assert!(printed.contains("may have lost receipts"), "{printed}");
}

/// A cut link stands for the round trip in which the first has yet to hear from the second.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_no_audit_waits_for_a_dead_bureau_though_a_replica_stops_as_soon_as_another_has_caught_up() {
    let (mut network, switch) = switch::start();
    network.add_editor("eve");
    network.send("ana", "harbour", "kept").ok();
    network.run(&["audit", "--home", "eve", "--story", "harbour"]).ok();
    network.kill("endpoint-7400");
    // That takes it off the list sooner than its silence would.
    network.run(&["admin", "resurvey", BUREAU, "45.76,4.84"]).ok();

    network.kill("log-7100");
    switch.cut(&[7101], &[7100]);
    // So the second leaves the lead to the third, through which the first can catch up.
    switch.cut(&DIRECTORY_PORTS, &[7101]);
    network.start_and_catch_up("log-7100");
    network.kill("log-7101");
    switch.heal();
    network.start_and_catch_up("log-7101");

    let mut audit = network.command(&["audit", "--home", "eve", "--story", "harbour"]).spawn().unwrap();
    // Longer than a replica waits for a bureau that is not listed.
    sleep(Duration::from_secs(6));
    let has_waited = audit.try_wait().unwrap().is_none();
    network.start_node("endpoint-7400");
    assert!(audit.wait().unwrap().success());
    assert!(!has_waited, "a known issue: it waits for the bureau");
}
