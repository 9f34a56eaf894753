//! Whoever has seen more than the old disks hold is heard, and an audit names those whom it could not ask.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use alibi_records::receipts::Day;
use rustix::process::Signal;

use crate::common::stalls::was_delayed_since;
use crate::common::{Network, PLACE, Ran, WITNESS, echo_service, eventually};
use crate::losing::LOST;
use crate::replaced::AUDIT;

const ORDERS: &str = "alibi-network/orders";
const ENDPOINT: &str = "endpoint-7400";
const NEW_ENDPOINT: &str = "endpoint-7401";

/// Adds a bureau, which saves a receipt. Returns the nodes that have disks from before, and the folder's orders of then.
fn add_a_bureau_after_copying(nodes: &[&str]) -> (Network, Vec<String>, Vec<u8>) {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "kept");
    let (old, orders) = (network.copy_disks(nodes), fs::read(network.path(ORDERS)).unwrap());
    let (address, echo) = (network.address(7401), echo_service());
    let layout = format!(
        "[[endpoint]]\nsteady = true\nname = 'new'\naddress = '{address}'\nplace = '{PLACE}'\nservices.echo.address = '{echo}'"
    );
    fs::write(network.path("new.toml"), layout).unwrap();
    let told = network.run(&["admin", "add", "new.toml"]).ok();
    network.start_listed(&told);
    network.await_status("bureau new");
    send_to_the_new_bureau(&network);
    (network, old, orders)
}

fn send_to_the_new_bureau(network: &Network) {
    let send = ["send", "--home", "ana", "--bureau", "new", "--service", "echo", "--story", "harbour", "lost"];
    eventually("a send", || network.run(&send).code.filter(|code| *code == 0).ok_or(()));
}

#[test]
fn a_bureau_that_is_newer_than_the_old_disks_of_every_other_node_is_heard() {
    let (mut network, old, _) = add_a_bureau_after_copying(&["directory", "log", WITNESS, ENDPOINT]);
    ["relay-7300", "planner-7200"].iter().for_each(|name| network.kill(name));
    network.roll_back(&old);
    let mut audit = network.command(&AUDIT).spawn().unwrap();
    let has_closed = |name: &String| network.log_of(name).contains("the directory has closed");
    eventually("it closes", || network.names().into_iter().find(has_closed).ok_or(()));
    audit.kill().unwrap();
    assert!(!audit.wait().unwrap().success());
}

/// Those nodes go back with the operator's folder in a power cut. The new bureau stays down.
fn go_back_behind_a_bureau(nodes: &[&str]) -> Network {
    let (mut network, old, orders) = add_a_bureau_after_copying(nodes);
    // Its first bookmark may be from before that receipt.
    let file = network.home_of(NEW_ENDPOINT).join("data/log-bookmarks");
    let first = eventually("a bookmark", || fs::read(&file));
    send_to_the_new_bureau(&network);
    eventually("a later bookmark", || fs::read(&file).ok().filter(|now| *now != first).ok_or(()));
    [NEW_ENDPOINT, "relay-7300", "planner-7200"].iter().for_each(|name| network.kill(name));
    fs::write(network.path(ORDERS), orders).unwrap();
    network.roll_back(&old);
    network
}

fn hear_the_new_bureau(network: &mut Network) {
    network.start_node(NEW_ENDPOINT);
    network.await_cause("directory_closed");
    await_any(network, "has left its bookmark");
}

fn await_any(network: &Network, words: &str) {
    eventually(words, || network.names().into_iter().find(|name| network.log_of(name).contains(words)).ok_or(()));
}

/// The operator confirms the members without that bureau.
fn forget_a_bureau_with(nodes: &[&str]) -> Network {
    let mut network = go_back_behind_a_bureau(nodes);
    hear_the_new_bureau(&mut network);
    assert!(!network.run(&["admin", "members"]).ok().contains(" new: "));
    network.run(&["admin", "stories", "eve", "--story", "harbour"]).ok();
    network.confirm_members();
    network
}

#[test]
fn the_lost_receipts_of_a_bureau_that_everyone_has_forgotten_fail_audits() {
    let mut network = forget_a_bureau_with(&["directory", "log", WITNESS, ENDPOINT]);
    network.run(&AUDIT).fails(1, LOST);
    network.kill(NEW_ENDPOINT);
    network.stop("directory").iter().for_each(|name| network.start_node(name));
    network.run(&AUDIT).fails(1, LOST);
    network.await_gone_back();
}

/// The shard starts only once the directory has closed, so it has no roster.
#[test]
fn the_loss_that_a_forgotten_bureau_showed_outlasts_a_restore_of_the_closed_directory() {
    let mut network = go_back_behind_a_bureau(&["directory", "log", WITNESS, ENDPOINT]);
    let (shard, directory) = (network.stop("log"), network.stop("directory"));
    network.copy(&network.home_of(&directory[0]), "copy");
    directory.iter().for_each(|name| network.start_node(name));
    hear_the_new_bureau(&mut network);
    network.kill(NEW_ENDPOINT);
    shard.iter().for_each(|name| network.start_node(name));
    let has_recorded = |name: &&String| network.log_of(name).contains("lacks receipts that it had saved");
    eventually("the shard records its loss", || shard.iter().find(has_recorded).ok_or(()));

    network.stop("directory");
    network.restore(&["copy", "--give-up-lost-orders"]);
    network.run(&["admin", "stories", "eve", "--story", "harbour"]).ok();
    network.await_gone_back();
    network.run(&AUDIT).fails(1, LOST);
}

#[test]
fn a_forgotten_bureaus_bookmark_that_no_shard_has_read_outlasts_restores_of_the_directory() {
    let mut network = go_back_behind_a_bureau(&["directory", "log", WITNESS, ENDPOINT]);
    let (shard, directory) = (network.stop("log"), network.stop("directory"));
    network.copy(&network.home_of(&directory[0]), "copy");
    directory.iter().for_each(|name| network.start_node(name));
    hear_the_new_bureau(&mut network);
    network.kill(NEW_ENDPOINT);
    for _ in 0..2 {
        network.stop("directory");
        network.restore(&["copy", "--give-up-lost-orders"]);
        network.run(&["admin", "stories", "eve", "--story", "harbour"]).ok();
    }
    shard.iter().for_each(|name| network.start_node(name));
    assert_eq!(await_verdict(&network).code, Some(1));
}

fn await_verdict(network: &Network) -> Ran {
    let has_verdict = |ran: &Ran| ran.code == Some(0) || ran.out.contains(LOST);
    eventually("a verdict", || Some(network.run(&AUDIT)).filter(has_verdict).ok_or(()))
}

#[test]
fn a_revoked_bureaus_bookmark_shows_no_loss_in_a_sound_shard_even_after_a_prune() {
    let (mut network, ..) = add_a_bureau_after_copying(&[]);
    eventually("a bookmark", || fs::read(network.home_of(NEW_ENDPOINT).join("data/log-bookmarks")));
    network.kill(NEW_ENDPOINT);
    network.copy(&network.home_of(NEW_ENDPOINT), "revoked");
    network.run(&["admin", "revoke", "new"]).ok();
    network.prove("ana", "harbour", "later");
    network.spawn("revoked", &["endpoint", "--home", "revoked"]);
    await_any(&network, "has left its bookmark");
    network.run(&AUDIT).ok();
    await_any(&network, "has answered for");

    network.prune_everything();
    network.prove("ana", "harbour", "after the prune");
    network.stop("log").iter().for_each(|name| network.start_node(name));
    let audit = eventually("a report", || Some(network.run(&AUDIT)).filter(|ran| ran.out.contains("pruned")).ok_or(()));
    assert!(!audit.out.contains(LOST), "{audit:?}");
    network.await_status("All is well");
}

#[test]
fn a_forgotten_bureau_fails_no_audit_of_a_shard_that_has_its_receipts() {
    let network = forget_a_bureau_with(&["directory", WITNESS]);
    network.run(&AUDIT).ok();
}

#[test]
fn the_loss_that_only_a_revoked_bureau_knows_of_fails_audits() {
    let mut network = go_back_behind_a_bureau(&["log", WITNESS, ENDPOINT]);
    network.copy(&network.home_of(NEW_ENDPOINT), "revoked");
    let succeeds = |words: &[&str]| Some(network.run(words)).filter(|ran| ran.code == Some(0)).ok_or(());
    eventually("the directory answers", || succeeds(&["admin", "members"]));
    network.run(&["admin", "revoke", "new"]).ok();
    network.spawn("revoked", &["endpoint", "--home", "revoked"]);
    network.await_log("revoked", "does not allow this key");
    assert_ne!(await_verdict(&network).code, Some(0), "the audit passes");
}

/// Only snapshots are lost, and every node loses power.
fn closes_a_directory_after_its_own_restart(node: &str) {
    let mut network = Network::start();
    let old = network.copy_disks(&["directory", WITNESS]);
    network.start_volunteer(6);
    network.await_status("7 volunteer relays");
    let (newest, file) = (network.snapshot(), network.home_of(node).join("data/last-snapshot"));
    eventually("it has noted that", || {
        let kept = alibi_base::checksummed::read::<Option<alibi_records::snapshot::SignedHead>>(1, &file);
        kept.unwrap().flatten().filter(|signed| signed.head.number >= newest).ok_or(())
    });
    ["log", "endpoint", "relay", "planner"].iter().for_each(|group| drop(network.stop(group)));
    network.roll_back(&old);
    network.start_node(node);
    network.await_cause("directory_closed");
}

#[test]
fn a_landmark_closes_a_directory_after_its_own_restart() {
    closes_a_directory_after_its_own_restart("relay-7300");
}

#[test]
fn a_planner_closes_a_directory_after_its_own_restart() {
    closes_a_directory_after_its_own_restart("planner-7200");
}

#[tokio::test]
async fn a_snapshot_that_the_directory_has_or_never_signed_closes_nothing() {
    let network = Network::start();
    let (node, file) = network.caller_from(&network.home_of("planner-7200"));
    let (follower, stranger) = (alibi_directory::Follower::start(&node, &file), alibi_base::Identity::generate());
    follower.ready().await;
    let sound = follower.view().head.unwrap();
    let forged = alibi_records::snapshot::Head { number: sound.head.number + 1000, ..sound.head }.sign(&stranger);
    let stranger = alibi_rpc::Node::caller(&stranger, file.directory[0].address).unwrap();
    for shown in [sound, forged].map(alibi_directory::calls::Show) {
        alibi_replica::Group::new(&stranger, &file.directory_peers())
            .call(&shown, Duration::from_secs(30))
            .await
            .unwrap();
    }
    follower.refresh().await.unwrap();
}

#[test]
fn an_audit_and_its_bundle_name_a_bureau_that_was_not_heard() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
    let unheard = format!("whether bureau {:?} knows of a loss", crate::common::BUREAU);
    assert!(!network.run(&AUDIT).ok().contains(&unheard));
    network.kill(ENDPOINT);
    assert!(network.run(&[&AUDIT[..], &["--bundle", "bundle"]].concat()).ok().contains(&unheard));
    assert!(network.run(&["verify", "bundle", "--network", "eve/network.toml"]).ok().contains(&unheard));
}

#[test]
fn an_audit_of_its_days_names_a_revoked_bureau_until_that_is_heard_even_after_a_restore() {
    let (mut network, old, _) = add_a_bureau_after_copying(&["directory"]);
    let unheard = "whether bureau \"new\" knows of a loss";
    network.kill(NEW_ENDPOINT);
    network.copy(&network.home_of(NEW_ENDPOINT), "revoked");
    let names_it = |network: &Network| network.run(&AUDIT).ok().contains(unheard);
    assert!(names_it(&network));
    network.run(&["admin", "revoke", "new"]).ok();
    // An audit waits for no bureau once the shard has heard of that.
    let later = Day(Day::of(SystemTime::now()).0 + 3).to_string();
    eventually("a later day's audit names nobody", || {
        assert!(names_it(&network));
        let audit = network.run(&[&AUDIT[..], &["--from", &later]].concat());
        (audit.out.contains("no receipts") && !audit.out.contains(unheard)).then_some(()).ok_or(audit)
    });
    assert!(names_it(&network));

    network.roll_back(&old);
    let copy = network.stop("directory").remove(0);
    network.restore(&[network.home_of(&copy).to_str().unwrap()]);
    network.await_directory();
    assert!(names_it(&network));
    network.spawn("revoked", &["endpoint", "--home", "revoked"]);
    eventually("it is heard", || (!names_it(&network)).then_some(()).ok_or(()));
}

#[test]
fn an_editor_finds_the_log_if_the_witnesses_come_back_while_she_waits_for_the_directory() {
    let (network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.add_editor("eve");
    let home = alibi_base::Home::new(network.path("eve"));
    let (file, key) = (alibi_records::Network::of(&home).unwrap(), home.identity().unwrap());
    let silent = Vec::from_iter(network.names().into_iter().filter(|it| it == WITNESS || it.starts_with("directory")));
    let patience = Duration::from_secs(2);
    // A stall may spoil any one try.
    eventually("she finds the log", || {
        silent.iter().for_each(|name| network.signal(name, Signal::STOP));
        let come_back = async {
            tokio::time::sleep(2 * patience).await;
            silent.iter().for_each(|name| network.signal(name, Signal::CONT));
        };
        let find = alibi_log::Shards::find_awaiting_witnesses(&file, &key, patience);
        runtime.block_on(async { tokio::join!(find, come_back) }).0.map(drop)
    });
}

#[tokio::test]
async fn an_editor_whose_witnesses_were_all_replaced_does_not_wait_them_out() {
    let mut network = Network::start();
    network.add_editor("eve");
    let [old, new] = [7910, 7911].map(|port| network.address(port));
    let replace = |wait| ["admin", "replace-witness", &old, "--new", &new, "--wait-s", wait];
    let told = network.run(&replace("0")).out;
    network.start_listed(&told);
    network.run(&replace("60")).ok();
    network.await_status("log-0");
    network.kill(WITNESS);
    let home = alibi_base::Home::new(network.path("eve"));
    let present = alibi_records::Network::of(&alibi_base::Home::new(network.path("alibi-network"))).unwrap();
    let (first, key) = (alibi_records::Network::of(&home).unwrap(), home.identity().unwrap());
    // She would wait a day for them, which no stall can be taken for.
    let find = |file| alibi_log::Shards::find_awaiting_witnesses(file, &key, Duration::from_secs(24 * 3600));
    // Under 10 s, but for what this machine meanwhile makes an editor with the present file wait.
    let limit = async {
        for _ in 0..9 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            find(&present).await.unwrap();
        }
    };
    let mut began = Instant::now();
    tokio::select! {
        found = find(&first) => drop(found.unwrap()),
        () = limit => panic!("she still waits"),
        () = tokio::time::sleep(Duration::from_secs(120)) => panic!("neither has found the log"),
    }
    // That limit stretches with a fault that slows every editor. A stall excuses one try, but never all.
    let deadline = Instant::now() + Duration::from_secs(120);
    while began.elapsed() >= Duration::from_secs(10) {
        assert!(was_delayed_since(began) && Instant::now() < deadline, "she has waited {:?}", began.elapsed());
        began = Instant::now();
        tokio::time::timeout_at(deadline.into(), find(&first)).await.expect("she still waits").unwrap();
    }
}

#[test]
fn adding_witnesses_outwaits_one_that_has_stalled() {
    let mut network = Network::start();
    network.signal(WITNESS, rustix::process::Signal::STOP);
    network.spawn("order", &["admin", "add-witnesses", &network.address(7911), "--wait-s", "0"]);
    std::thread::sleep(Duration::from_secs(7));
    network.signal(WITNESS, rustix::process::Signal::CONT);
    network.await_log("order", "has not joined yet");
}

#[test]
fn a_node_that_another_copy_of_the_folder_added_and_revoked_stays_revoked_after_a_restore() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.copy_folder_to("other");
    let layout = format!("[[landmark]]\nname = 'mast'\naddress = '{}'\nplace = '{PLACE}'", network.address(7301));
    fs::write(network.path("mast.toml"), layout).unwrap();
    let told = network.run(&["admin", "add", "mast.toml", "--home", "other"]).ok();
    let home = network.path(told.lines().find_map(|line| line.strip_prefix("  ")).unwrap());
    network.copy(&home, "mast");
    network.run(&["admin", "revoke", "mast", "--home", "other"]).ok();
    network.run(&["admin", "members"]).ok();
    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);

    let settings = network.path("mast/node.toml");
    fs::write(&settings, fs::read_to_string(&settings).unwrap().replace("landmark = true", "")).unwrap();
    network.spawn("mast", &["relay", "--home", "mast"]);
    network.await_log("mast", "revoked");
}
