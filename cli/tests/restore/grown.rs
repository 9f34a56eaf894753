//! A shard that has grown loses nothing when its founders start first, on their old disks.

use std::fs;
use std::time::Duration;

use alibi_base::{Home, Peer};
use alibi_log::calls::Trial;
use alibi_replica::{Group, GroupError, Phase};
use alibi_rpc::Node;

use crate::common::{LOG_PORTS, Network, eventually};

const ADDED_PORTS: [u16; 3] = [7111, 7112, 7113];

impl Network {
    pub fn log_peer(&self, port: u16) -> Peer {
        let key = Home::new(self.home_of(&format!("log-{port}"))).identity().unwrap().public();
        Peer { key, address: self.address(port).parse().unwrap() }
    }

    /// Commits a write as the bureau would a claim, which waits for no witness.
    #[tokio::main(flavor = "current_thread")]
    async fn try_a_claim(&self) -> Result<(), GroupError> {
        let running = self.names().into_iter().filter_map(|name| name.strip_prefix("log-")?.parse().ok());
        let replicas = Vec::from_iter(running.map(|port| self.log_peer(port)));
        let bureau = Home::new(self.home_of("endpoint-7400")).identity().unwrap();
        let node = Node::caller(&bureau, replicas[0].address).unwrap();
        let trial = Trial { snapshot: None, client: None, opening: false };
        Group::new(&node, &replicas).call(&trial, Duration::from_secs(1)).await.map(drop)
    }

    #[tokio::main(flavor = "current_thread")]
    async fn phase_of(&self, port: u16) -> Option<Phase> {
        let (operator, replica) = (Home::new(self.path("alibi-network")).identity().unwrap(), self.log_peer(port));
        let node = Node::caller(&operator, replica.address).unwrap();
        Some(alibi_replica::status(&node, replica, Duration::from_secs(1)).await.ok()?.phase)
    }

    fn add_log_replica(&mut self, port: u16) {
        let (beside, new) = (self.address(7100), self.address(port));
        let add =
            |network: &Self, wait| network.run(&["admin", "add-replica", &beside, "--new", &new, "--wait-s", wait]);
        add(self, "0").fails(1, "has not caught up");
        self.start_node(&format!("log-{port}"));
        add(self, "60").ok();
    }

    fn remove_for_good(&mut self, group: &str, port: u16) {
        self.run(&["admin", "remove-replica", &self.address(port)]).ok();
        self.kill(&format!("{group}-{port}"));
    }
}

/// Doubles the shard, and starts its founders and the directory's alone, on their old disks.
fn founders_on_old_disks_wait_for_the_others(count: usize) {
    let mut network = Network::start();
    network.join("ana");
    [7002, 7004].into_iter().for_each(|port| network.remove_for_good("directory", port));
    LOG_PORTS[count..].iter().for_each(|&port| network.remove_for_good("log", port));
    let founders = &["directory-7000", "log-7100", "log-7101", "log-7102"][..=count];
    for name in founders {
        network.kill(name);
        network.copy(&network.home_of(name).join("data"), name);
        network.start_node(name);
    }
    network.await_status("log-0");
    ADDED_PORTS[..count].iter().for_each(|&port| network.add_log_replica(port));
    network.prove("ana", "harbour", "hello");

    // A power cut, after which no disk that runs but the witness's knows that the shard has grown.
    ["endpoint-7400"].iter().chain(founders).for_each(|name| network.kill(name));
    ADDED_PORTS[..count].iter().for_each(|port| network.kill(&format!("log-{port}")));
    let data = |network: &Network, name| network.home_of(name).join("data");
    for name in founders {
        fs::rename(data(&network, name), network.path(&format!("{name}.new"))).unwrap();
        fs::rename(network.path(name), data(&network, name)).unwrap();
    }
    founders.iter().for_each(|name| network.start_node(name));
    assert!((0..5).all(|_| network.try_a_claim().is_err()), "they lead alone, beside an old directory");

    network.kill("directory-7000");
    network.restore(&["directory-7000.new", "--group", "directory"]);
    for &port in &LOG_PORTS[..count] {
        eventually("a founder to wait for the others", || match network.phase_of(port) {
            Some(Phase::Recovering { waiting_for }) if waiting_for.contains(&network.log_peer(7111)) => Ok(()),
            other => Err(other),
        });
    }
    assert!((0..3).all(|_| network.try_a_claim().is_err()), "they lead alone");

    ADDED_PORTS[..count].iter().for_each(|port| network.start_node(&format!("log-{port}")));
    let (ran, receipts) = network.audit("harbour");
    assert_eq!((ran.code, receipts), (Some(0), 1));
}

#[test]
fn a_shards_founder_on_its_first_disk_waits_for_the_replica_that_was_added() {
    founders_on_old_disks_wait_for_the_others(1);
}

/// Two of them would still elect a leader, through which the third must not rejoin.
#[test]
fn three_founders_of_six_do_too() {
    founders_on_old_disks_wait_for_the_others(3);
}

#[test]
fn a_shard_saves_as_it_grows_is_replaced_shrinks_and_is_restored() {
    let mut network = Network::start();
    let saves = |network: &Network| eventually("a save", || network.try_a_claim());
    network.run(&["admin", "backup", "backup"]).ok();
    network.kill("log-7102");
    for port in ADDED_PORTS {
        network.add_log_replica(port);
        saves(&network);
    }
    // The register is newer than all that this one knows.
    network.start_node("log-7102");
    network.await_status("log-0");
    for port in [7100, 7101, 7102, 7113, 7112] {
        network.remove_for_good("log", port);
        saves(&network);
    }
    network.kill("log-7111");
    network.start_node("log-7111");
    saves(&network);
    // The backup knows of none that were added.
    network.kill("log-7111");
    network.restore(&["backup", "--group", "log-0"]);
    saves(&network);
}
