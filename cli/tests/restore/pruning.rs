//! A prune takes away nothing by which a held receipt's loss could yet be shown.

use std::time::{Duration, SystemTime};

use alibi_base::{Home, Peer};
use alibi_log::calls::FindPrunable;
use alibi_records::receipts::Day;
use alibi_replica::{Group, GroupError};
use alibi_rpc::Node;

use crate::common::{LOG_PORTS, Network, eventually};

impl Network {
    /// How many segments a prune of everything would delete.
    #[tokio::main(flavor = "current_thread")]
    async fn prunable(&self) -> Result<usize, GroupError> {
        let key = |port| Home::new(self.home_of(&format!("log-{port}"))).identity().unwrap().public();
        let replicas = LOG_PORTS.map(|port| Peer { key: key(port), address: self.address(port).parse().unwrap() });
        let operator = Home::new(self.path("alibi-network")).identity().unwrap();
        let node = Node::caller(&operator, replicas[0].address).unwrap();
        let call = FindPrunable { before: Day(Day::of(SystemTime::now()).0 + 1), keep_days: None };
        Ok(Group::new(&node, &replicas).call(&call, Duration::from_secs(1)).await?.unwrap().len())
    }
}

#[test]
fn under_a_hold_a_bureau_that_is_down_stops_no_prune_and_a_shard_that_went_back_prunes_nothing() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["retention", "hold", "case", "--story", "sued"]).ok();
    network.run(&["admin", "backup", "backup"]).ok();
    network.kill("endpoint-7400");
    network.stop("log").iter().for_each(|name| network.start_node(name));
    assert_eq!(eventually("a prune", || network.prunable()), 1);

    network.start_node("endpoint-7400");
    eventually("a send", || Some(network.send("ana", "sued", "held")).filter(|it| it.code == Some(0)).ok_or(()));
    network.kill("endpoint-7400");
    network.put_shard_on("backup/log-0");
    eventually("status says so", || network.run(&["status", "--json"]).out.find("group_gone_back").ok_or(()));
    assert!(network.prunable().is_err(), "a held receipt was saved in that segment");
}

#[test]
fn a_backup_that_has_a_hold_which_the_shard_has_lost_is_not_overwritten() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "older"]).ok();
    std::fs::copy(network.path("alibi-network/orders"), network.path("orders")).unwrap();
    network.run(&["retention", "hold", "case", "--story", "harbour"]).ok();
    network.add_editor("eve");
    network.run(&["admin", "backup", "newer"]).ok();
    network.stop("log");
    std::fs::copy(network.path("orders"), network.path("alibi-network/orders")).unwrap();
    network.restore(&["older", "--group", "log-0"]);
    network.run(&["admin", "backup", "newer"]).fails(1, "which the shard has lost");

    network.stop("directory");
    std::fs::copy(network.path("orders"), network.path("alibi-network/orders")).unwrap();
    network.restore(&["older", "--group", "directory", "--give-up-lost-orders"]);
    network.run(&["admin", "backup", "newer"]).fails(1, "orders that the directory has lost");
}
