//! Witnesses that are lost for good take with them the word on every day until then.

use std::fs;
use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::common::{Network, WITNESS, eventually};
use crate::replaced::AUDIT;

const FORGOTTEN: &str = "witnesses of these dates were lost";

#[test]
fn after_a_new_set_is_founded_sessions_open_again_and_audits_of_earlier_days_say_so_and_fail() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.send("ana", "harbour", "before").ok();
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
