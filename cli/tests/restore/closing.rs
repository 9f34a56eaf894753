//! Where the witnesses have forgotten, nothing goes on from a disk or a copy until the operator has spoken.

use std::fs;

use alibi_directory::Follower;
use rustix::process::Signal;

use crate::common::{ANCHORS, LOG_PORTS, Network, WITNESS, eventually};
use crate::losing::LOST;
use crate::replaced::AUDIT;

const ENDPOINT: &str = "endpoint-7400";

impl Network {
    pub fn await_cause(&self, cause: &str) {
        eventually(cause, || Some(self.run(&["status", "--json"]).out).filter(|it| it.contains(cause)).ok_or(()));
    }

    /// Neither a reporter, an editor nor a node gets anything from the directory.
    #[tokio::main]
    async fn assert_closed(&self) {
        let [ana, eve, bureau] =
            [self.path("ana"), self.path("eve"), self.home_of(ENDPOINT)].map(|home| self.caller_from(&home));
        let bureau = Follower::start(&bureau.0, &bureau.1);
        let ask = async |(node, file): &(alibi_rpc::Node, alibi_records::Network)| {
            let directory = alibi_replica::Group::new(node, &file.directory_peers());
            directory.call_any(&alibi_directory::calls::GetLogShards, std::time::Duration::from_secs(10)).await
        };
        let (ana, eve, lease) = tokio::join!(ask(&ana), ask(&eve), bureau.refresh());
        assert!(lease.is_err() && ana.is_err() && eve.is_err(), "{lease:?} {ana:?} {eve:?}");
    }
}

#[test]
fn a_restore_under_new_witnesses_does_not_undo_a_revocation_that_its_folder_lacks() {
    let mut network = Network::start();
    network.add_editor("eve");
    ["ana", "bo"].iter().for_each(|name| network.join(name));
    network.run(&["admin", "backup", "backup"]).ok();
    let orders = network.path("alibi-network/orders");
    let old_orders = fs::read(&orders).unwrap();
    ["eve", "ana"].iter().for_each(|name| drop(network.run(&["admin", "revoke", name]).ok()));
    network.stop("directory");
    network.stop("witness");
    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    // The second restore has a register, which says that she has yet to speak.
    for _ in 0..2 {
        network.stop("directory");
        fs::write(&orders, &old_orders).unwrap();
        let source = Some(network.path("later")).filter(|it| it.exists()).unwrap_or(network.path("backup"));
        network.restore(&[source.to_str().unwrap(), "--group", "directory"]);
        network.await_directory();
        assert!(!network.run(&["admin", "members"]).ok().contains("eve: editor of every story"));
        network.await_cause("directory_closed");
        network.run(&["admin", "backup", "later"]).ok();
    }
    network.assert_closed();

    network.run(&["admin", "revoke", "ana"]).ok();
    network.confirm_members();
    network.survey(&ANCHORS);
    eventually("a send", || network.send("bo", "harbour", "hello").code.filter(|code| *code == 0).ok_or(()));
    assert_ne!(network.run(&AUDIT).code, Some(0));
}

#[test]
fn a_witness_that_starts_blank_under_its_old_key_hides_no_loss() {
    let mut network = Network::start();
    network.join("ana");
    network.await_send();
    let has_noted = |name: &String| !name.starts_with("log") || network.home_of(name).join("data/registered").exists();
    eventually("the shard's register", || network.names().iter().all(has_noted).then_some(()).ok_or(()));
    let replicas = network.stop("log");
    for name in &replicas {
        network.copy(&network.home_of(name).join("data"), name);
        network.start_node(name);
    }
    network.await_send();
    replicas.iter().for_each(|name| network.signal(name, rustix::process::Signal::STOP));
    network.kill(WITNESS);
    let witness = alibi_base::Home::new(network.home_of(WITNESS));
    fs::remove_dir_all(witness.data()).and_then(|()| alibi_witness::create(&witness)).unwrap();
    network.start_node(WITNESS);
    network.roll_back(&replicas);
    network.await_cause("group_forgotten");

    network.stop("log");
    network.restore(&[network.home_of(&replicas[0]).to_str().unwrap()]);
    network.await_status("log-0");
    network.audit("harbour").0.fails(1, LOST);
}

/// Every node loses power, so only the snapshots on the log's disks can tell.
#[test]
fn a_directory_that_goes_back_with_its_witness_is_closed_by_what_the_log_has_stored() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.join("ana");
    network.kill(WITNESS);
    network.copy(&network.home_of(WITNESS).join("data"), WITNESS);
    let old = [network.keep_directory_disks(), vec![WITNESS.into()]].concat();
    network.start_node(WITNESS);
    network.start_volunteer(6);
    network.await_status("7 volunteer relays");
    network.restart(ENDPOINT);
    network.await_send();

    let (log, others) = (network.stop("log"), ["endpoint", "relay", "planner"].map(|it| network.stop(it)).concat());
    network.roll_back(&old);
    log.iter().for_each(|name| network.start_node(name));
    network.await_cause("directory_closed");
    others.iter().for_each(|name| network.start_node(name));
    network.assert_closed();
    network.confirm_members();
    network.survey(&ANCHORS);
    network.await_send();
}

/// Revokes a reporter, with no snapshot after that, and has `cut_off` end the endpoint's news. The log stops, and the
/// operator's folder goes back. Returns the directory's replicas and the witness, which have disks from before.
fn lose_a_revocation(cut_off: impl FnOnce(&mut Network)) -> (Network, Vec<String>) {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    network.kill(WITNESS);
    network.copy(&network.home_of(WITNESS).join("data"), WITNESS);
    let old = [network.keep_directory_disks(), vec![WITNESS.into()]].concat();
    network.start_node(WITNESS);
    network.await_send();
    let (orders, bookmark) = (network.path("alibi-network/orders"), network.home_of(ENDPOINT).join("data/bookmark"));
    let old_orders = fs::read(&orders).unwrap();
    network.run(&["admin", "revoke", "ana"]).ok();
    // The first write after it may be of an earlier bookmark.
    for name in ["bo", "cy"] {
        let before = fs::read(&bookmark).ok();
        network.join(name);
        eventually("a newer bookmark", || (fs::read(&bookmark).ok() != before).then_some(()).ok_or(()));
    }
    network.stop("log");
    cut_off(&mut network);
    fs::write(&orders, old_orders).unwrap();
    (network, old)
}

#[test]
fn a_directory_that_loses_a_revocation_with_its_witness_closes_however_far_it_has_come_since() {
    let (mut network, old) = lose_a_revocation(|network| network.kill(ENDPOINT));
    ["relay-7300", "planner-7200"].iter().for_each(|name| network.kill(name));
    network.roll_back(&old);
    network.await_directory();
    (0..8).for_each(|number| drop(network.invite(&format!("reporter-{number}"))));
    network.start_node(ENDPOINT);
    network.await_cause("directory_closed");
}

#[test]
fn a_landmark_closes_it_too_and_an_endpoint_names_its_damaged_bookmarks() {
    let (mut network, old) = lose_a_revocation(|network| network.kill(ENDPOINT));
    let files = ["bookmark", "log-bookmarks", "conflicts-1"];
    files.iter().for_each(|file| fs::write(network.home_of(ENDPOINT).join("data").join(file), "noise").unwrap());
    network.roll_back(&old);
    network.await_cause("directory_closed");
    network.confirm_members();
    network.start_node(ENDPOINT);
    files.iter().for_each(|file| network.await_log(ENDPOINT, &format!("/{file}: it is damaged")));
}

#[test]
fn a_restore_by_a_witness_that_has_gone_back_is_closed_by_an_endpoint_that_saw_more() {
    let (mut network, _) = lose_a_revocation(|network| network.signal(ENDPOINT, rustix::process::Signal::STOP));
    network.stop("directory");
    ["relay-7300", "planner-7200"].iter().for_each(|name| network.kill(name));
    network.roll_back(&[WITNESS.into()]);
    network.restore(&["backup", "--group", "directory"]);
    network.signal(ENDPOINT, rustix::process::Signal::CONT);
    network.await_cause("directory_closed");
    network.confirm_members();
    ["relay-7300", "planner-7200"].iter().for_each(|name| network.start_node(name));
    LOG_PORTS.iter().for_each(|port| network.start_node(&format!("log-{port}")));
    network.survey(&ANCHORS);
    network.await_send();
}

#[test]
fn a_reporter_who_joined_after_the_backup_and_the_last_command_outlasts_restores() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    let (invitation, orders) = (network.invite("ana"), network.path("alibi-network/orders"));
    let old_orders = fs::read(&orders).unwrap();
    network.run(&["join", &invitation, "--home", "ana"]).ok();
    let key = alibi_base::Home::new(network.path("ana")).identity().unwrap().public();
    for _ in 0..2 {
        network.stop("directory");
        fs::write(&orders, &old_orders).unwrap();
        network.restore(&["backup", "--group", "directory"]);
        network.await_directory();
        let members = network.run(&["admin", "members"]).ok();
        assert!(members.contains(&format!("{key}  ana")) && !members.contains("unused invitation"), "{members}");
    }
}

#[test]
fn a_command_that_a_restore_overtakes_does_not_keep_the_directory_closed() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.copy_folder_to("other");
    network.run(&["admin", "invite", "ana", "--home", "other"]).ok();
    // The command has read that order, and is stopped as it waits for its turn to record it.
    let turn = alibi_base::files::take_turn(&network.path("alibi-network/orders.lock")).unwrap();
    network.spawn("late", &["admin", "members"]);
    let process = format!("/proc/{}", network.pid("late"));
    // Until then it may still have this test's own files open.
    eventually("it runs", || fs::read_to_string(format!("{process}/cmdline")).unwrap().find("members").ok_or(()));
    eventually("it waits", || {
        let open = fs::read_dir(format!("{process}/fd")).unwrap().flatten();
        open.flat_map(|file| fs::read_link(file.path())).find(|path| path.ends_with("orders.lock")).ok_or(())
    });
    network.signal("late", Signal::STOP);
    drop(turn);
    network.stop("directory");
    let told = network.run(&["admin", "restore", "backup", "--group", "directory", "--give-up-lost-orders"]).ok();
    network.signal("late", Signal::CONT);
    network.await_log("late", "\n");
    network.start_listed(&told);
    network.confirm_members();
    network.await_log("late", "a restore has overtaken this command");
}

#[test]
fn the_fourth_witness_closes_a_directory_that_went_back_with_three_before_it_serves_anyone() {
    let mut network = Network::start();
    network.grow_witnesses();
    network.add_editor("eve");
    network.join("ana");
    ["log", "endpoint"].iter().for_each(|group| drop(network.stop(group)));
    let mut old = network.keep_directory_disks();
    for name in [WITNESS, "witness-7911", "witness-7912"] {
        network.kill(name);
        network.copy(&network.home_of(name).join("data"), name);
        network.start_node(name);
        old.push(name.into());
    }
    // So the fourth is sure to be in the quorum.
    network.signal(WITNESS, Signal::STOP);
    network.await_directory();
    network.run(&["admin", "revoke", "eve"]).ok();
    network.roll_back(&old);
    network.assert_closed();
}

#[test]
fn so_does_one_of_four_witnesses_that_share_no_host_with_the_directory() {
    let mut network = Network::start();
    let hosts = [(); 3].map(|()| crate::common::own_ip());
    let [first, second, fourth] = hosts.map(|host| format!("{host}:7910"));
    let add = |wait| ["admin", "add-witnesses", &first, &second, &fourth, "--wait-s", wait];
    network.run(&add("0"));
    let (names, homes) =
        (["first", "second", "fourth"], hosts.map(|it| format!("alibi-network/hosts/{it}/witness-7910")));
    (0..3).for_each(|it| network.spawn(names[it], &["witness", "--home", &homes[it]]));
    network.run(&add("60")).ok();
    network.await_status("a quorum is 3 of 4");
    network.add_editor("eve");
    network.join("ana");
    ["log", "endpoint", "relay", "planner"].iter().for_each(|group| drop(network.stop(group)));
    network.kill(WITNESS);
    names[..2].iter().for_each(|name| network.kill(name));
    let old = network.keep_directory_disks();
    for (name, home) in names.iter().zip(&homes).take(2) {
        network.copy(&network.path(home), name);
        network.spawn(name, &["witness", "--home", home]);
    }
    network.await_directory();
    network.run(&["admin", "revoke", "eve"]).ok();
    names[..2].iter().for_each(|name| network.kill(name));
    network.roll_back(&old);
    names[..2].iter().for_each(|name| network.spawn(name, &["witness", "--home", name]));
    network.start_node(WITNESS);
    eventually("it closes", || {
        old.iter().find(|name| network.log_of(name).contains("the group has gone back")).ok_or(())
    });
    network.assert_closed();
}
