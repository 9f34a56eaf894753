//! A replica that ran on while the others' disks went back cannot vouch for those.

use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use crate::common::{DIRECTORY_PORTS, LOG_PORTS};
use crate::switch;

const ENDPOINT: u16 = 7400;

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
