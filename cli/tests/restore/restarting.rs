//! Whatever anchors do between the directory's going back to old disks and its restore, none is needed to notice that.

use std::fs;

use crate::common::{ANCHORS, DIRECTORY_PORTS, Network, eventually};
use crate::forgetting::with_mast_and_spire;
use crate::switch;

const TOWER: &str = "relay-7300";
const BUREAU: &str = "endpoint-7400";

impl Network {
    fn restore_and_expect_the_bureau(&mut self, replica: &str) {
        self.stop("directory");
        self.restore(&[self.home_of(replica).to_str().unwrap()]);
        self.survey(&ANCHORS);
        self.await_send();
        assert!(!self.run(&["admin", "members"]).ok().replace("sacked's spare", "").contains("sacked"));
    }
}

#[test]
fn an_anchor_with_an_empty_disk_keeps_no_other_from_returning_after_the_restore() {
    let (mut network, _switch) = with_mast_and_spire();
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    network.run(&["admin", "revoke", "sacked"]).ok();
    network.await_send();
    network.kill(TOWER);
    fs::remove_dir_all(network.home_of(TOWER).join("data")).unwrap();
    network.roll_back(&replicas);
    network.start_node(TOWER);
    network.await_gone_back();
    network.restart(TOWER);
    network.restore_and_expect_the_bureau(&replicas[0]);
}

#[test]
fn a_bureau_that_missed_what_old_disks_lack_and_starts_beside_them_returns_after_the_restore() {
    let (mut network, switch) = switch::start();
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    switch.cut(&DIRECTORY_PORTS, &[7400]);
    network.run(&["admin", "revoke", "sacked"]).ok();
    [BUREAU, TOWER].iter().for_each(|name| network.kill(name));
    switch.heal();
    network.roll_back(&replicas);
    switch.cut(&[7300], &[7400]);
    [BUREAU, TOWER].iter().for_each(|name| network.start_node(name));
    network.await_gone_back();
    switch.heal();
    network.restore_and_expect_the_bureau(&replicas[0]);
}

#[test]
fn old_disks_take_no_new_order_from_a_folder_that_knows_no_more_than_they_do() {
    let mut network = Network::start();
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    fs::copy(network.path("alibi-network/orders"), network.path("old-orders")).unwrap();
    network.run(&["admin", "revoke", "sacked"]).ok();
    [BUREAU, TOWER].iter().for_each(|name| network.kill(name));
    let log = network.stop("log");
    network.roll_back(&replicas);
    fs::rename(network.path("old-orders"), network.path("alibi-network/orders")).unwrap();
    network.run(&["admin", "invite", "ben"]).fails(1, "cannot read the directory");
    log.iter().map(String::as_str).chain([BUREAU, TOWER]).for_each(|name| network.start_node(name));
    network.await_gone_back();
    network.run(&["audit", "--home", "sacked", "--story", "harbour"]).fails(1, "cannot find the log");
}

#[test]
fn an_anchor_that_cannot_check_its_place_holds_up_no_directory_that_restarts() {
    let (mut network, switch) = switch::start();
    network.kill(TOWER);
    switch.cut(&[7300], &[7400]);
    network.boot(TOWER);
    eventually("it has no disc", || network.log_of(TOWER).find("does not name this boot").ok_or(()));
    network.stop("directory").iter().for_each(|name| network.start_node(name));
    network.await_only_the_tower_missed();
}
