//! A prune takes away nothing by which a held receipt's loss could yet be shown.

use std::time::{Duration, SystemTime};

use alibi_base::{Home, Peer};
use alibi_log::calls::FindPrunable;
use alibi_records::receipts::Day;
use alibi_replica::{Group, GroupError, Unavailable};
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
fn under_a_hold_nothing_is_pruned_of_which_a_bureau_that_is_down_may_know_more() {
    let mut network = Network::start();
    network.join("ana");
    network.send("ana", "harbour", "hello").ok();
    network.kill("endpoint-7400");
    network.stop("log").iter().for_each(|name| network.start_node(name));
    assert_eq!(eventually("a prune with no hold", || network.prunable()), 1);

    network.run(&["retention", "hold", "case", "--story", "sued"]).ok();
    let answer = eventually("an answer", || match network.prunable() {
        Err(GroupError::Unavailable(Unavailable::NoWitness)) => Ok(None),
        other => other.map(Some),
    });
    assert_eq!(answer, None, "the bureau may have saved a held receipt in that segment's place");
    network.start_node("endpoint-7400");
    assert_eq!(eventually("the bureau is heard", || network.prunable()), 1);
}
