//! Anchors that restart between the directory's going back to old disks and its restore.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use alibi_base::Home;
use alibi_directory::Follower;
use alibi_rpc::Node;

use crate::common::{DIRECTORY_PORTS, Network, eventually};
use crate::forgetting::with_mast_and_spire;
use crate::switch;

const TOWER: &str = "relay-7300";
const BUREAU: &str = "endpoint-7400";
/// For an anchor to follow the directory and write its note.
const SETTLE: Duration = Duration::from_secs(3);

impl Network {
    fn start_and_settle(&mut self, name: &str) {
        let note = self.home_of(name).join("data/testimony-1");
        let written = || note.metadata().and_then(|facts| facts.modified()).ok();
        let (before, until) = (written(), Instant::now() + 5 * SETTLE);
        self.start_node(name);
        // One that keeps its note writes none.
        while written() == before && Instant::now() < until {
            sleep(Duration::from_millis(100));
        }
        sleep(SETTLE);
    }

    fn await_old_disks_noticed(&self, replicas: &[String]) {
        let noticed = || replicas.iter().find_map(|name| self.log_of(name).find("is on old disks"));
        eventually("the old disks are noticed", || noticed().ok_or(()));
        sleep(SETTLE);
    }

    fn restore_and_expect_the_bureau(&mut self, replica: &str) {
        self.stop("directory");
        self.restore(&[self.home_of(replica).to_str().unwrap()]);
        eventually("the directory is back", || self.run(&["admin", "members"]).out.find("tower").ok_or(()));
        let until = Instant::now() + Duration::from_secs(10);
        while let ran = self.send("ana", "harbour", "hello")
            && ran.code != Some(0)
        {
            assert!(Instant::now() < until, "the bureau stays suspended: {ran:?}");
            sleep(Duration::from_millis(200));
        }
    }
}

#[test]
fn an_anchor_with_an_empty_disk_keeps_no_other_from_returning_with_the_restore() {
    let (mut network, _switch) = with_mast_and_spire();
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    network.run(&["admin", "revoke", "sacked"]).ok();
    eventually("she can send", || {
        Some(network.send("ana", "harbour", "hello")).filter(|it| it.code == Some(0)).ok_or(())
    });
    network.kill(TOWER);
    fs::remove_dir_all(network.home_of(TOWER).join("data")).unwrap();
    network.roll_back(&replicas);
    network.await_old_disks_noticed(&replicas);
    network.start_and_settle(TOWER);
    // Whether such a note suspends the bureau in time to be seen below is a race.
    assert!(!network.home_of(TOWER).join("data/testimony-1").exists(), "it has noted a view with no anchor");
    network.kill(TOWER);
    network.start_and_settle(TOWER);
    network.restore_and_expect_the_bureau(&replicas[0]);
}

#[test]
fn an_anchor_that_starts_before_old_disks_are_noticed_returns_with_the_restore() {
    let (mut network, switch) = switch::start();
    network.add_editor("sacked");
    network.await_testimony(BUREAU);
    let replicas = network.keep_directory_disks();
    switch.cut(&DIRECTORY_PORTS, &[7400]);
    network.run(&["admin", "revoke", "sacked"]).ok();
    sleep(SETTLE);
    [BUREAU, TOWER].iter().for_each(|name| network.kill(name));
    switch.heal();
    network.roll_back(&replicas);
    // So the bureau cannot check its place, and be listed anew, before the old disks are noticed.
    switch.cut(&[7400], &[7300]);
    [BUREAU, TOWER].iter().for_each(|name| network.start_and_settle(name));
    network.await_old_disks_noticed(&replicas);
    switch.heal();
    network.restore_and_expect_the_bureau(&replicas[0]);
}

#[test]
fn new_orders_on_old_disks_hide_no_lost_revocation() {
    let mut network = Network::start();
    network.add_editor("sacked");
    network.await_testimony(TOWER);
    let replicas = network.keep_directory_disks();
    network.await_status("1 endpoint");
    // Another copy of the operator's folder knows no more than the old disks.
    fs::copy(network.path("alibi-network/orders"), network.path("old-orders")).unwrap();
    network.run(&["admin", "revoke", "sacked"]).ok();
    sleep(SETTLE);
    [BUREAU, TOWER].iter().for_each(|name| network.kill(name));
    let log = network.stop("log");
    network.roll_back(&replicas);
    fs::rename(network.path("old-orders"), network.path("alibi-network/orders")).unwrap();
    ["ben", "cleo"].iter().for_each(|name| drop(network.invite(name)));
    log.iter().map(String::as_str).chain([BUREAU, TOWER]).for_each(|name| network.start_node(name));
    network.await_old_disks_noticed(&replicas);
    network.run(&["audit", "--home", "sacked", "--story", "harbour"]).fails(1, "old disks");
}

#[test]
fn an_anchor_that_has_no_disc_answers_each_roll_call() {
    let (mut network, switch) = switch::start();
    network.await_testimony(TOWER);
    network.kill(TOWER);
    switch.cut(&[7300], &[7400]);
    network.boot(TOWER);
    eventually("its wait", || network.log_of(TOWER).find("no steady anchor in service has timed it").ok_or(()));
    network.stop("directory").iter().for_each(|name| network.start_node(name));
    network.await_only_the_tower_missed();
}

/// A follower with the bureau's key stands for the bureau.
#[test]
fn no_first_lease_rests_on_most_replicas_that_restarted_until_most_anchors_have_spoken() {
    let mut network = Network::start();
    [BUREAU, TOWER].iter().for_each(|name| network.await_testimony(name));
    [BUREAU, TOWER].iter().for_each(|name| network.kill(name));
    let (home, runtime) = (Home::new(network.home_of(BUREAU)), tokio::runtime::Runtime::new().unwrap());
    let (file, _entered) = (alibi_records::Network::of(&home).unwrap(), runtime.enter());
    let bureau = Follower::start(&Node::caller(&home.identity().unwrap(), file.directory[0].address).unwrap(), &file);
    runtime.block_on(bureau.refresh()).unwrap();

    let most = DIRECTORY_PORTS[1..].iter().map(|port| format!("directory-{port}"));
    most.clone().for_each(|name| network.kill(&name));
    most.for_each(|name| network.start_node(&name));
    eventually("a roll call", || bureau.is_calling_roll().then_some(()).ok_or(()));
    let read = runtime.block_on(tokio::time::timeout(Duration::from_secs(2), bureau.refresh()));
    assert!(!matches!(read, Ok(Ok(()))), "a read from before the restart counts as new");
}
