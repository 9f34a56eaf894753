//! No one machine's date files a receipt, or says which days a restore lost.

use std::time::SystemTime;

use alibi_base::codec;
use alibi_records::receipts::Day;
use serde_json::Value;

use crate::common::{LOG_PORTS, Network, Ran, eventually};
use crate::switch::{self, Switch};

fn in_days(days: i16) -> Day {
    Day(Day::of(SystemTime::now()).0.saturating_add_signed(days))
}

impl Switch {
    fn step_logs_date(&self, days: i64) {
        LOG_PORTS.iter().for_each(|&port| self.step_date(port, days));
    }
}

impl Network {
    /// Audits one day, counted from today.
    fn audit_day(&self, later: i16) -> Ran {
        let day = in_days(later).to_string();
        self.run(&["audit", "--home", "eve", "--from", &day, "--to", &day])
    }

    /// Waits until the shard has noted the date of its restore.
    fn await_dated_restore(&self) {
        eventually("the restore's date", || match self.audit_day(0) {
            ran if ran.out.contains("runs on disks") && !ran.out.contains("restored just now") => Ok(()),
            other => Err(other),
        });
    }
}

#[test]
fn receipts_and_losses_take_the_date_of_a_majority_of_the_shard() {
    let (mut network, switch) = switch::start();
    network.add_editor("eve");
    let leader: u16 = eventually("a leader", || {
        let status: Value = serde_json::from_str(&network.run(&["status", "--json"]).out).unwrap();
        let shard = status["groups"].as_array().unwrap().iter().find(|group| group["name"] == "log-0");
        shard.and_then(|it| it["leader"].as_str()?.rsplit(':').next()?.parse().ok()).ok_or(status.clone())
    });
    switch.step_date(leader, -400);
    network.prove("ana", "harbour", "hello");
    let all = network.run(&["audit", "--home", "eve", "--export", "all.jsonl"]);
    let [receipt] = network.exported("all.jsonl").try_into().unwrap();
    let filed: Day = receipt["date"].as_str().unwrap().parse().unwrap();
    assert_eq!(filed, in_days(0), "{all:?}");

    // The shard is idle for ten days, and its restore takes effect twenty later. The operator's date stays.
    switch.step_date(leader, 400);
    switch.step_logs_date(10);
    eventually("a backup in which the shard has noted that date", || {
        network.run(&["admin", "backup", "backup"]).ok();
        let (backup, date) = (network.open_backup("backup/log-0"), codec::encode(&Some(in_days(10))));
        backup.saved().unwrap().windows(date.len()).position(|bytes| bytes == date).ok_or(())
    });
    network.prove("ana", "harbour", "lost");
    let replicas = network.stop("log");
    network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    for (name, port) in replicas.iter().zip(LOG_PORTS) {
        network.start_node(name);
        eventually("its start", || (network.log_of(name).matches("serving").count() == 2).then_some(()).ok_or(()));
        if port != LOG_PORTS[2] {
            switch.step_date(port, 30);
        }
    }
    eventually("the restore's date", || network.audit_day(30).out.find("runs on disks").ok_or(()));
    for sound in [5, 33].map(|day| network.audit_day(day)) {
        assert!(!sound.out.contains("restored"), "{sound:?}");
    }
}

#[test]
fn a_shard_that_goes_back_fails_the_audits_of_every_lost_day_though_the_directory_was_restored() {
    let (mut network, switch) = switch::start();
    network.add_editor("eve");
    network.prove("ana", "harbour", "kept");
    network.run(&["admin", "backup", "backup"]).ok();
    for _ in 0..2 {
        switch.step_logs_date(3);
        network.prove("ana", "harbour", "lost");
    }
    network.kill("endpoint-7400");
    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    eventually("the directory", || network.run(&["admin", "members"]).out.find("eve").ok_or(()));
    network.put_shard_on("backup/log-0");
    network.own_up();
    eventually("the loss", || network.audit_day(3).out.find("may have lost receipts").ok_or(()));
    // The replicas started again with the right date, and the loss outlasts their noting it.
    network.await_dated_restore();
    network.audit_day(3).fails(1, "may have lost receipts");
    let sound = network.run(&["audit", "--home", "eve", "--to", &in_days(-3).to_string()]);
    assert!(!sound.out.contains("may have lost"), "{sound:?}");
}

/// After a backup, saves a receipt under a date that is five days ahead, and another once the date is right.
fn save_a_misdated_receipt(network: &Network, switch: &Switch) {
    network.add_editor("eve");
    network.prove("ana", "harbour", "kept");
    network.run(&["admin", "backup", "backup"]).ok();
    for days in [5, -5] {
        switch.step_logs_date(days);
        network.prove("ana", "harbour", "lost");
    }
}

#[test]
fn a_loss_takes_in_a_day_that_was_filed_under_a_wrong_date() {
    let (mut network, switch) = switch::start();
    save_a_misdated_receipt(&network, &switch);
    network.put_shard_on("backup/log-0");
    network.own_up();
    eventually("the loss", || network.audit_day(5).out.find("may have lost receipts").ok_or(()));
}

#[test]
fn a_loss_takes_in_a_misdated_day_though_the_directory_was_restored() {
    let (mut network, switch) = switch::start();
    save_a_misdated_receipt(&network, &switch);
    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    eventually("the directory", || network.run(&["admin", "members"]).out.find("eve").ok_or(()));
    network.put_shard_on("backup/log-0");
    network.own_up();
    eventually("the loss", || network.audit_day(0).out.find("may have lost receipts").ok_or(()));
    network.await_dated_restore();
    let audit = network.audit_day(5);
    assert!(audit.out.contains("may have lost receipts"), "{audit:?}");
}

#[test]
fn a_loss_takes_in_a_past_day_to_which_a_receipt_was_misdated_though_its_bureau_is_down() {
    let (mut network, switch) = switch::start();
    network.add_editor("eve");
    network.prove("ana", "harbour", "kept");
    network.run(&["admin", "backup", "backup"]).ok();
    switch.step_logs_date(-5);
    network.prove("ana", "harbour", "lost");
    network.kill("endpoint-7400");
    network.stop("directory");
    network.put_shard_on("backup/log-0");
    network.restore(&["backup", "--group", "directory"]);
    network.await_directory();
    network.own_up();
    let day = in_days(-5).to_string();
    network.run(&["audit", "--home", "eve", "--to", &day]).fails(1, "may have lost receipts");
}

#[test]
fn a_loss_leaves_out_the_days_to_come_before_a_misdated_one() {
    let (mut network, switch) = switch::start();
    save_a_misdated_receipt(&network, &switch);
    network.put_shard_on("backup/log-0");
    network.own_up();
    eventually("the restore's date", || network.audit_day(5).out.find("runs on disks").ok_or(()));
    let audit = network.audit_day(3);
    assert!(!audit.out.contains("may have lost receipts"), "{audit:?}");
}

#[test]
fn no_one_replicas_date_postdates_the_list_of_disowned_anchors() {
    let (network, switch) = switch::start();
    network.add_editor("eve");
    let home = alibi_base::Home::new(network.path("eve"));
    let fast = alibi_records::Network::of(&home).unwrap().directory_peers()[0];
    switch.step_date(fast.address.port(), 30);
    // Each asks any replica.
    for _ in 0..20 {
        network.run(&["audit", "--home", "eve"]);
        let list: alibi_records::Disowned = alibi_base::files::read_toml(&network.path("eve/disowned.toml")).unwrap();
        assert!(list.as_of < in_days(1).to_string(), "{list:?}");
    }
}
