//! Open bugs of backups and restores. Each test asks for what should hold, and is expected to fail.

use std::process::Command;

use crate::common::{Network, PLACE, WITNESS, echo_service, eventually};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_backup_shows_the_operator_no_receipt() {
    let network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    let found = Command::new("grep").args(["-rl", "harbour"]).arg(network.path("backup")).output().unwrap();
    assert!(found.stdout.is_empty(), "a known issue: her story is in {}", String::from_utf8_lossy(&found.stdout));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_bureau_that_is_newer_than_the_old_disks_of_every_other_node_is_heard() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "kept");
    let old = network.copy_disks(&["directory", "log", WITNESS]);
    let (address, echo) = (network.address(7401), echo_service());
    let layout = format!(
        "[[endpoint]]\nsteady = true\nname = 'new'\naddress = '{address}'\nplace = '{PLACE}'\nservices.echo.address = '{echo}'"
    );
    std::fs::write(network.path("new.toml"), layout).unwrap();
    let told = network.run(&["admin", "add", "new.toml"]).ok();
    network.start_listed(&told);
    network.await_status("bureau new");
    let send = ["send", "--home", "ana", "--bureau", "new", "--service", "echo", "--story", "harbour", "lost"];
    eventually("a send", || network.run(&send).code.filter(|code| *code == 0).ok_or(()));
    ["endpoint-7400", "relay-7300", "planner-7200"].iter().for_each(|name| network.kill(name));
    network.roll_back(&old);
    assert_ne!(network.run(&crate::replaced::AUDIT).code, Some(0), "a known issue: the audit passes");
}
