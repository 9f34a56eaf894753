//! Neither a restore nor a backup acts on what it cannot know, and no audit passes over lost receipts.

use std::fs::{self, File};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use crate::common::{BUREAU, DIRECTORY_PORTS, LOG_PORTS, Network, PLACE, eventually};
use crate::switch;

/// The switch's name for the operator's commands.
const COMMANDS: u16 = 1;
const LANDMARK: u16 = 7300;
const ENDPOINT: u16 = 7400;
const LYON: &str = "45.76,4.84";

#[test]
fn a_restore_takes_no_shard_on_silence_and_counts_on_from_what_running_nodes_have_seen() {
    let (mut network, switch) = switch::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.send("ana", "harbour", "after the backup").ok();
    let orders = network.path("alibi-network/orders");
    let old_orders = fs::read(&orders).unwrap();

    switch.cut(&[COMMANDS], &LOG_PORTS);
    network.run(&["admin", "restore", "backup", "--group", "log-0"]).fails(2, "a bureau saves to it");
    switch.heal();

    // Each leaps hours past the clock, which only the log's replicas then know.
    network.stop("directory");
    network.run(&["admin", "restore", "backup"]).ok();
    network.restore(&["backup"]);
    let newest = network.snapshot();
    network.stop("directory");
    fs::write(&orders, old_orders).unwrap();
    network.restore(&["backup"]);
    assert!(network.snapshot() > newest);

    // One power cut stops both groups, and the log's replicas start without the directory.
    network.stop("directory");
    let logs = network.stop("log");
    network.run(&["admin", "restore", "backup"]).fails(2, "--group directory --group log-0");
    logs.iter().for_each(|name| network.start_node(name));
    let told = eventually("the log's answer", || {
        let ran = network.run(&["admin", "restore", "backup"]);
        if ran.code == Some(0) { Ok(ran.out) } else { Err(ran) }
    });
    assert!(told.contains("log-0 is left alone"), "{told}");
    network.start_listed(&told);
    network.await_status("receipts: 1 Proved");
}

#[test]
fn an_anchor_that_missed_what_old_disks_lack_returns_with_the_restore() {
    let (mut network, switch) = switch::start();
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    // The roll call needs the landmark.
    network.await_status("1 endpoint");
    switch.cut(&DIRECTORY_PORTS, &[LANDMARK]);
    network.run(&["admin", "revoke", "sacked"]).ok();
    // So that the endpoint hears of it.
    network.send("ana", "harbour", "hello").ok();
    network.roll_back(&replicas);
    let noticed = || replicas.iter().find_map(|name| network.log_of(name).find("is on old disks"));
    eventually("the old disks are noticed", || noticed().ok_or(()));
    switch.heal();
    // So that the landmark follows them.
    sleep(Duration::from_secs(4));

    network.stop("directory");
    network.restore(&[network.home_of(&replicas[0]).to_str().unwrap()]);
    network.await_status("1 endpoint");
}

#[test]
fn a_backup_waits_for_another_in_its_folder_and_a_restore_refuses_that_folder() {
    let network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    let (manifest, other) = (network.path("backup/log-0/manifest"), File::create(network.path("backup/lock")).unwrap());
    other.lock().unwrap();
    let written = manifest.metadata().unwrap().modified().unwrap();
    let mut second = network.command(&["admin", "backup", "backup"]).spawn().unwrap();
    network.run(&["admin", "restore", "backup"]).fails(2, "a backup may be writing");
    sleep(Duration::from_secs(1));
    assert_eq!(manifest.metadata().unwrap().modified().unwrap(), written);
    drop(other);
    assert!(second.wait().unwrap().success());
}

#[test]
fn an_audit_fails_after_all_of_a_shards_disks_go_back() {
    let mut network = Network::start();
    network.join("ana");
    network.send("ana", "harbour", "kept").ok();
    let replicas = network.stop("log");
    for name in &replicas {
        network.copy(&network.home_of(name).join("data"), name);
        network.start_node(name);
    }
    network.await_status("receipts: 1 Proved");
    network.send("ana", "harbour", "lost").ok();
    assert_eq!(network.audit("harbour").0.code, Some(0));
    // The directory hears of a receipt within a second.
    sleep(Duration::from_secs(3));

    // The second time, the record of the first loss goes too.
    for _ in 0..2 {
        network.stop("log");
        for name in &replicas {
            let data = network.home_of(name).join("data");
            fs::remove_dir_all(&data).unwrap();
            network.copy(&network.path(name), data.to_str().unwrap());
            network.start_node(name);
        }
        network.audit("harbour").0.fails(1, "may have lost receipts");
        network.await_status("receipts: 1 Proved");
    }
    (0..2).for_each(|_| drop(network.send("ana", "harbour", "later").ok()));
    network.audit("harbour").0.fails(1, "may have lost receipts");
}

#[test]
fn groups_are_restored_onto_new_addresses_and_a_shard_that_the_backup_lacks_says_what_it_lost() {
    let mut network = Network::start();
    network.join("ana");
    network.send("ana", "harbour", "first").ok();
    network.run(&["admin", "backup", "backup"]).ok();
    for (group, name, moves) in
        [("directory", "directory", [(7002, 7012), (7004, 7014)]), ("log", "log-0", [(7101, 7111), (7102, 7112)])]
    {
        network.stop(group);
        let [one, other] = moves.map(|(old, new)| format!("{}={}", network.address(old), network.address(new)));
        let [(first, new), (second, _)] = moves;
        let replace = |old, new| format!("--replace={}={}", network.address(old), network.address(new));
        let refused = |more: &[&str], why| {
            network.run(&[&["admin", "restore", "backup", "--group", name], more].concat()).fails(2, why)
        };
        refused(&[&replace(first, second)], "is already a replica");
        refused(&[&replace(first, new), &replace(second, new)], "is named twice");
        network.restore(&["backup", "--group", name, "--replace", &one, "--replace", &other]);
        let status = network.await_status("receipts: 1 Proved");
        assert!(status.contains(&network.address(moves[0].1)) && !status.contains(&network.address(moves[0].0)));
    }

    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.run(&["admin", "add", "more.toml"]).ok();
    network.run(&["admin", "restore", "backup"]).fails(2, "log-1 is newer than the backup");
    network.restore(&["backup", "--group", "log-1"]);
    network.await_status("log-1");
    network.audit("harbour").0.fails(1, "shard 1: restored");
}

#[test]
fn an_audit_refuses_the_shards_of_a_directory_that_was_replaced_and_came_back() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.send("ana", "harbour", "hello").ok();
    network.run(&["admin", "backup", "backup"]).ok();
    let old = network.stop("directory");
    old.iter().for_each(|name| network.copy(&network.home_of(name), name));
    let moves = DIRECTORY_PORTS.map(|old| format!("--replace={}={}", network.address(old), network.address(old + 10)));
    network.restore(&["backup", "--group", "directory", &moves[0], &moves[1], &moves[2]]);
    let hand_out = |home: &std::path::Path| {
        fs::copy(network.path("alibi-network/network.toml"), home.join("network.toml")).unwrap();
    };
    LOG_PORTS.iter().for_each(|port| hand_out(&network.home_of(&format!("log-{port}"))));
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    eventually("the new shard", || network.run(&["admin", "add", "more.toml"]).code.filter(|it| *it == 0).ok_or(()));
    old.iter().for_each(|name| network.spawn(name, &["directory", "--home", name]));
    network.run(&["audit", "--home", "eve", "--story", "harbour"]).fails(1, "the present network.toml");
}

#[test]
fn a_survivor_with_a_damaged_entry_is_taken_only_at_the_operators_word() {
    let mut network = Network::start();
    network.stop("log");
    let survivor = network.home_of("log-7100");
    let files = survivor.join("data/wal").read_dir().unwrap().map(|file| file.unwrap().path());
    let newest = files.max().unwrap();
    let mut bytes = fs::read(&newest).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(newest, bytes).unwrap();
    network.run(&["admin", "restore", survivor.to_str().unwrap()]).fails(2, "another survivor may have more");
}

#[test]
fn a_survivor_that_ran_through_a_restore_serves_the_new_history() {
    let (mut network, switch) = switch::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.send("ana", "old", "lost").ok();
    network.add_editor("eve");
    // An audit asks any replica that it reaches.
    let [others @ .., survivor] = LOG_PORTS;
    switch.cut(&[COMMANDS], &others);
    network.run(&["audit", "--home", "eve", "--story", "old"]).ok();
    switch.heal();

    switch.cut(&[COMMANDS], &[survivor]);
    let names = others.map(|port| format!("log-{port}"));
    names.iter().for_each(|name| network.kill(name));
    // Its host never gets the restored folder.
    let home = network.home_of(&format!("log-{survivor}"));
    network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    fs::rename(home.join("data"), home.join("unused"))
        .and_then(|()| fs::rename(home.join("data.old-1"), home.join("data")))
        .unwrap();
    names.iter().for_each(|name| network.start_node(name));
    switch.heal();
    network.await_status("receipts: 0 Proved");
    network.send("ana", "harbour", "new").ok();
    switch.cut(&[COMMANDS], &others);
    assert_eq!(network.audit("harbour").1, 1);
}

impl Network {
    /// Loses a saved receipt, by a restore of the directory and old disks under the shard. The endpoint stays down.
    fn take_both_back(&mut self, endpoint_too: bool) {
        self.await_testimony("endpoint-7400");
        self.join("ana");
        self.send("ana", "harbour", "kept").ok();
        self.run(&["admin", "backup", "backup"]).ok();
        self.send("ana", "harbour", "lost").ok();
        self.kill("endpoint-7400");
        self.stop("directory");
        if endpoint_too {
            fs::remove_dir_all(self.home_of("endpoint-7400").join("data/marks")).unwrap();
        }
        self.put_shard_on("backup/log-0");
        self.restore(&["backup", "--group", "directory"]);
    }

    /// Starts the endpoint while an audit is under way, which must then fail.
    fn await_the_bureaus_word(&mut self) {
        let audit = self.command(&["audit", "--home", "eve", "--story", "harbour"]).stdout(Stdio::piped()).spawn();
        // Longer than a replica waits for an endpoint that has never run.
        sleep(Duration::from_secs(6));
        self.start_node("endpoint-7400");
        let printed = String::from_utf8(audit.unwrap().wait_with_output().unwrap().stdout).unwrap();
        assert!(printed.contains("may have lost receipts"), "{printed}");
    }

    fn bring_the_endpoint_back(&mut self) {
        self.start_node("endpoint-7400");
        self.await_status("receipts: 1 Proved");
    }
}

#[test]
fn an_audit_fails_after_a_shard_and_the_directory_both_go_back() {
    let mut network = Network::start();
    network.take_both_back(false);
    network.bring_the_endpoint_back();
    network.audit("harbour").0.fails(1, "may have lost receipts");
}

#[test]
fn after_a_restore_of_the_directory_an_audit_waits_for_a_bureau_that_starts_late() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.take_both_back(false);
    network.await_the_bureaus_word();
}

#[test]
fn an_audit_waits_for_a_bureau_that_is_down_and_was_surveyed_since_the_restore() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.take_both_back(false);
    // At another place, so that it is not listed.
    eventually("the survey", || network.run(&["admin", "resurvey", BUREAU, LYON]).code.filter(|it| *it == 0).ok_or(()));
    network.await_the_bureaus_word();
}

#[test]
fn an_audit_waits_for_a_bureau_that_is_down_and_was_surveyed_again_at_its_own_place() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.take_both_back(false);
    eventually("the survey", || {
        network.run(&["admin", "resurvey", BUREAU, PLACE]).code.filter(|it| *it == 0).ok_or(())
    });
    network.await_the_bureaus_word();
}

#[test]
fn a_bureau_that_is_down_holds_up_no_audit_of_a_new_shard_or_of_one_that_restarts_in_turn() {
    let mut network = Network::start();
    network.join("ana");
    network.send("ana", "harbour", "hello").ok();
    assert_eq!(network.audit("harbour").0.code, Some(0));
    network.kill("endpoint-7400");
    // That takes it off the list sooner than its silence would.
    network.run(&["admin", "resurvey", BUREAU, LYON]).ok();
    for name in LOG_PORTS.map(|port| format!("log-{port}")) {
        network.kill(&name);
        network.start_and_catch_up(&name);
        // Nothing shows when it has taken the roll over, which takes a round trip.
        sleep(Duration::from_secs(2));
    }
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    assert_eq!(network.audit("harbour").0.code, Some(0));
}

/// No disk is left that knows how far the shard had come.
#[test]
#[should_panic(expected = "Audit passed")]
fn known_issue_an_audit_fails_after_a_shard_the_directory_and_every_endpoint_go_back() {
    let mut network = Network::start();
    network.take_both_back(true);
    network.bring_the_endpoint_back();
    network.audit("harbour").0.fails(1, "may have lost receipts");
}

#[test]
fn an_old_disk_is_restored_after_all_of_its_shards_hosts_were_replaced() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    network.send("ana", "harbour", "after the backup").ok();
    assert_eq!(network.audit("harbour").1, 1);
    let replicas = network.stop("log");
    let newest = |name: &&String| alibi_replica::examine(&network.home_of(name).join("data")).unwrap().entries;
    network.copy(&network.home_of(replicas.iter().max_by_key(newest).unwrap()), "rescued");
    let moves = LOG_PORTS.map(|old| format!("--replace={}={}", network.address(old), network.address(old + 10)));
    network.run(&["admin", "restore", "backup", "--group", "log-0", &moves[0], &moves[1], &moves[2]]).ok();
    network.restore(&["rescued", "--group", "log-0"]);
    network.await_status("receipts: 1 Proved");
}

#[test]
fn an_audit_fails_after_a_loss_of_what_was_saved_without_the_directory() {
    let (mut network, switch) = switch::start();
    network.send("ana", "harbour", "kept").ok();
    network.run(&["admin", "backup", "backup"]).ok();
    switch.cut(&LOG_PORTS, &DIRECTORY_PORTS);
    network.send("ana", "harbour", "lost").ok();
    sleep(Duration::from_secs(2));
    network.put_shard_on("backup/log-0");
    switch.heal();
    network.await_status("receipts: 1 Proved");
    network.audit("harbour").0.fails(1, "may have lost receipts");
}

#[test]
fn an_audit_waits_for_the_endpoint_that_alone_knows_of_the_last_moments_receipt() {
    let (mut network, switch) = switch::start();
    network.add_editor("eve");
    network.send("ana", "harbour", "kept").ok();
    network.run(&["admin", "backup", "backup"]).ok();
    switch.cut(&LOG_PORTS, &DIRECTORY_PORTS);
    network.send("ana", "harbour", "lost").ok();
    switch.cut(&[ENDPOINT], &LOG_PORTS);
    network.put_shard_on("backup/log-0");
    switch.heal();
    switch.cut(&[ENDPOINT], &LOG_PORTS);
    let mut audit = network.command(&["audit", "--home", "eve", "--story", "harbour"]);
    let audit = audit.stdout(Stdio::piped()).spawn().unwrap();
    eventually("the shard is back", || network.run(&["status"]).out.find("receipts: 1 Proved").ok_or(()));
    switch.heal();
    let printed = String::from_utf8(audit.wait_with_output().unwrap().stdout).unwrap();
    assert!(printed.contains("may have lost receipts"), "{printed}");
}

#[test]
fn a_restore_leaves_alone_a_shard_that_was_idle_since_the_backup_and_waits_for_the_directory() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.stop("directory");
    network.put_shard_on("backup/log-0");
    let told = eventually("the log's answer", || {
        let ran = network.run(&["admin", "restore", "backup"]);
        if ran.code == Some(0) { Ok(ran.out) } else { Err(ran) }
    });
    assert!(told.contains("log-0 is left alone"), "{told}");
}

#[test]
fn a_restore_ends_a_replacement_in_place_so_that_the_next_makes_a_new_key() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    let address = network.address(7102);
    let replace = |network: &Network| {
        network
            .run(&["admin", "replace-replica", &address, "--new", &address, "--wait-s", "0"])
            .fails(1, "not caught up");
        fs::read(network.home_of("log-7102").join("identity.key")).unwrap()
    };
    network.kill("log-7102");
    let first = replace(&network);
    ["log-7100", "log-7101"].iter().for_each(|name| network.kill(name));
    network.restore(&["backup", "--group", "log-0"]);
    network.await_status("log-0");
    network.kill("log-7102");
    assert!(replace(&network) != first);
}
