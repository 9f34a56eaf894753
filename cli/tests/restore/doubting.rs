//! Neither a restore nor a backup acts on what it cannot know.

use std::fs::{self, File};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::common::{ANCHORS, DIRECTORY_PORTS, LOG_PORTS, Network, eventually};
use crate::switch;

/// The switch's name for the operator's commands.
pub const COMMANDS: u16 = 1;
const LANDMARK: u16 = 7300;
const ENDPOINT: &str = "endpoint-7400";
/// By that number, the switch tells its commands from the others.
const OTHER_FOLDER: &str = "folder-2";

#[test]
fn a_restore_takes_no_shard_on_silence_and_counts_on_from_what_the_witnesses_have_seen() {
    let (mut network, switch) = switch::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.prove("ana", "harbour", "after the backup");
    let orders = network.path("alibi-network/orders");
    let old_orders = fs::read(&orders).unwrap();

    switch.cut(&[COMMANDS], &LOG_PORTS);
    network.run(&["admin", "restore", "backup", "--group", "log-0"]).fails(2, "the witnesses see it working");
    switch.cut(&[COMMANDS], &DIRECTORY_PORTS);
    network.run(&["admin", "restore", "backup", "--group", "directory"]).fails(2, "the witnesses see it working");
    switch.heal();

    // Each leaps hours past the clock, which only the witnesses then know.
    network.stop("directory");
    network.run(&["admin", "restore", "backup"]).ok();
    network.restore(&["backup"]);
    network.survey(&ANCHORS);
    let newest = network.snapshot();
    network.stop("directory");
    fs::write(&orders, old_orders).unwrap();
    network.restore(&["backup", "--give-up-lost-orders"]);
    network.survey(&ANCHORS);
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
    network.survey(&ANCHORS);
    network.await_status("receipts: 1 Proved");
}

const RESTORE_SHARD: [&str; 5] = ["admin", "restore", "backup", "--group", "log-0"];

/// A shard that works, and has a receipt which the backup lacks. Only the operator's first folder cannot reach it.
fn out_of_her_reach() -> (Network, switch::Switch) {
    let (network, switch) = switch::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.prove("ana", "harbour", "after the backup");
    network.copy_folder_to(OTHER_FOLDER);
    switch.cut(&[COMMANDS], &LOG_PORTS);
    (network, switch)
}

#[test]
fn a_restore_takes_no_shard_that_goes_on_only_after_it_has_looked_in_vain() {
    let (mut network, _switch) = out_of_her_reach();
    let signal_shard = |network: &Network, signal| {
        LOG_PORTS.iter().for_each(|port| network.signal(&format!("log-{port}"), signal));
    };
    let await_any = |network: &Network, words: [&str; 2]| {
        let has_one = |said: &String| words.iter().any(|it| said.contains(it));
        let said = eventually(words[0], || Some(network.log_of("restore")).filter(has_one).ok_or(()));
        assert!(!said.contains(words[1]), "{said}");
    };
    signal_shard(&network, Signal::STOP);
    network.spawn("restore", &RESTORE_SHARD);
    await_any(&network, ["Making sure that log-0 has stopped", "loses what it saved"]);
    network.signal("restore", Signal::STOP);
    signal_shard(&network, Signal::CONT);
    network.run(&["retention", "hold", "case", "--story", "harbour", "--home", OTHER_FOLDER]).ok();
    network.kill(ENDPOINT);
    network.signal("restore", Signal::CONT);
    await_any(&network, ["log-0 is left alone: this machine cannot reach all of it, but", "loses what it saved"]);
}

#[test]
fn a_restore_takes_no_shard_while_this_machine_is_cut_off_from_the_directory_too() {
    let (network, switch) = out_of_her_reach();
    switch.cut(&[COMMANDS], &DIRECTORY_PORTS);
    network.run(&RESTORE_SHARD).fails(2, "log-0 is left alone: this machine cannot reach all of it");
}

/// An election moves the register too, so there are several tries.
#[test]
fn a_restore_takes_no_idle_shard_that_works_while_no_bureau_can_try_it() {
    let (mut network, _switch) = out_of_her_reach();
    network.kill(ENDPOINT);
    for _ in 0..6 {
        network.run(&RESTORE_SHARD).fails(2, "the witnesses see it working");
    }
}

#[test]
fn an_anchor_that_missed_what_old_disks_lack_returns_after_the_restore() {
    let (mut network, switch) = switch::start();
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    network.await_status("1 endpoint");
    switch.cut(&DIRECTORY_PORTS, &[LANDMARK]);
    network.run(&["admin", "revoke", "sacked"]).ok();
    network.prove("ana", "harbour", "hello");
    network.roll_back(&replicas);
    network.await_gone_back();
    switch.heal();

    network.stop("directory");
    network.restore(&[network.home_of(&replicas[0]).to_str().unwrap()]);
    network.survey(&ANCHORS);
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
fn groups_are_restored_onto_new_addresses_and_a_shard_that_the_backup_lacks_says_what_it_lost() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "first");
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
        network.survey(if group == "directory" { &ANCHORS } else { &[] });
        let status = network.await_status("receipts: 1 Proved");
        assert!(status.contains(&network.address(moves[0].1)) && !status.contains(&network.address(moves[0].0)));
    }

    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.run(&["admin", "add", "more.toml"]).ok();
    network.run(&["admin", "restore", "backup"]).fails(2, "log-1 is newer than the backup");
    network.restore(&["backup", "--group", "log-1"]);
    network.await_status("log-1");
    network.audit("harbour").0.fails(1, "shard 1: it runs on disks that may lack receipts");
}

#[test]
fn an_audit_passes_over_a_directory_that_was_replaced_and_came_back() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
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
    network.await_directory();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    old.iter().for_each(|name| network.spawn(name, &["directory", "--home", name]));
    network.run(&["audit", "--home", "eve", "--story", "harbour"]).ok();
    assert!(fs::read_to_string(network.path("eve/data/checkpoints.toml")).unwrap().contains("/log/1"));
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
    network.prove("ana", "old", "lost");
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
    network.prove("ana", "harbour", "new");
    switch.cut(&[COMMANDS], &others);
    assert_eq!(network.audit("harbour").1, 1);
}

#[test]
fn an_old_disk_is_restored_after_all_of_its_shards_hosts_were_replaced() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    network.prove("ana", "harbour", "after the backup");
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
