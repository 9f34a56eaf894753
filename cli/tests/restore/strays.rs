//! A directory that is restored from a backup and a folder that are both older than a shard forgets that shard.

use std::fs;
use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::common::{ANCHORS, Network, Ran, eventually};

const FORGOTTEN: &str = "has forgotten log shard 1";

impl Network {
    /// Returns how many receipts were saved, some in the second shard. `meanwhile` runs while the directory is down.
    fn forget_a_shard(&mut self, meanwhile: impl FnOnce(&mut Self)) -> usize {
        self.add_editor("eve");
        self.run(&["admin", "backup", "backup"]).ok();
        fs::copy(self.path("alibi-network/orders"), self.path("orders")).unwrap();
        let told = self.add_shard(7120).ok();
        self.start_listed(&told);
        self.await_status("saves to 2 of 2 shards");
        // A reporter's key picks her shard.
        let mut sent = 0;
        while !self.run(&["retention", "show"]).ok().contains("shard 1: 0.0 MB, receipts since") {
            let reporter = format!("reporter-{sent}");
            self.join(&reporter);
            self.prove(&reporter, "harbour", "hello");
            sent += 1;
        }
        self.stop("directory");
        meanwhile(self);
        fs::copy(self.path("orders"), self.path("alibi-network/orders")).unwrap();
        self.restore(&["backup", "--group", "directory", "--give-up-lost-orders"]);
        self.await_directory();
        self.run(&["admin", "stories", "eve", "--all-stories"]).ok();
        sent
    }

    fn add_shard(&self, port: u16) -> Ran {
        fs::write(self.path("more.toml"), format!("log_shards = [[\"{}\"]]", self.address(port))).unwrap();
        self.run(&["admin", "add", "more.toml"])
    }

    /// Forgets a shard in a power cut. Returns the nodes that are still down.
    fn forget_a_shard_in_the_dark(&mut self) -> Vec<String> {
        let mut stopped = Vec::new();
        self.forget_a_shard(|network| stopped = [network.stop("log-710"), network.stop("endpoint")].concat());
        stopped
    }

    fn audit_last_week(&self) -> Ran {
        let day = Day(Day::of(SystemTime::now()).0 - 7).to_string();
        self.run(&["audit", "--home", "eve", "--from", &day, "--to", &day])
    }

    fn await_the_problem(&self) {
        let named = || self.run(&["status"]).out.find("PROBLEM: log-1: the directory has forgotten it");
        eventually("status names the shard", || named().ok_or(()));
    }
}

#[test]
fn no_audit_runs_without_a_forgotten_shard_though_the_bureau_is_down_and_add_takes_it_back() {
    let mut network = Network::start();
    let sent = network.forget_a_shard(|network| network.kill("endpoint-7400"));
    network.run(&["audit", "--home", "eve", "--story", "harbour"]).fails(1, FORGOTTEN);
    network.await_the_problem();
    network.run(&["retention", "prune", "--keep-days", "1"]).fails(1, "this needs log-1 too");
    network.add_shard(7130).fails(2, "there is already a log-1");
    network.add_shard(7120).ok();
    network.start_node("endpoint-7400");
    network.survey(&ANCHORS);
    eventually("the bureau is back", || network.run(&["status"]).out.find("saves to 2 of 2 shards").ok_or(()));
    let (ran, receipts) = network.audit("harbour");
    assert_eq!((ran.code, receipts), (Some(0), sent), "{ran:?}");
}

#[test]
fn a_forgotten_shard_is_noticed_after_a_power_cut() {
    let mut network = Network::start();
    let stopped = network.forget_a_shard_in_the_dark();
    stopped.iter().for_each(|name| network.start_node(name));
    network.run(&["audit", "--home", "eve", "--story", "harbour"]).fails(1, FORGOTTEN);
    network.await_the_problem();
}

#[test]
fn after_a_power_cut_no_earlier_day_passes_without_a_forgotten_shard_though_the_bureau_is_down() {
    let mut network = Network::start();
    let stopped = network.forget_a_shard_in_the_dark();
    stopped.iter().filter(|name| name.starts_with("log")).for_each(|name| network.start_node(name));
    network.audit_last_week().fails(1, FORGOTTEN);
    network.await_the_problem();
}

#[test]
fn no_new_shard_takes_a_forgotten_ones_number_while_the_log_is_down() {
    let mut network = Network::start();
    network.forget_a_shard_in_the_dark();
    network.add_shard(7130).fails(2, "there is already a log-1");
}

#[test]
fn a_forgotten_shard_is_noticed_though_the_other_is_restored_from_a_survivor() {
    let mut network = Network::start();
    network.forget_a_shard_in_the_dark();
    network.restore(&[network.home_of("log-7101").to_str().unwrap()]);
    network.audit_last_week().fails(1, FORGOTTEN);
}

#[test]
fn a_forgotten_shard_is_noticed_after_a_power_cut_in_which_the_bureau_lost_its_disk() {
    let mut network = Network::start();
    let stopped = network.forget_a_shard_in_the_dark();
    fs::remove_dir_all(network.home_of("endpoint-7400").join("data")).unwrap();
    stopped.iter().for_each(|name| network.start_node(name));
    network.survey(&ANCHORS);
    eventually("the bureau is back", || network.run(&["status"]).out.find("saves to 1 of 1 shards").ok_or(()));
    network.join("ana");
    network.await_send();
    network.run(&["audit", "--home", "eve", "--story", "harbour"]).fails(1, FORGOTTEN);
}
