//! A prune takes away nothing by which a held receipt's loss could yet be shown.

use std::time::{Duration, SystemTime};

use alibi_base::{Home, Peer};
use alibi_log::calls::FindPrunable;
use alibi_records::receipts::Day;
use alibi_replica::{Group, GroupError};
use alibi_rpc::Node;

use crate::common::{LOG_PORTS, Network, WITNESS, eventually};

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

    /// Nothing can be pruned until the operator says that no hold is missing.
    #[track_caller]
    fn holds_everything_until_released(&self) {
        self.await_status("log-0");
        assert_eq!(eventually("a prune", || self.prunable()), 0);
        self.run(&["retention", "prune", "--keep-days", "1"]).fails(1, "may have lost a hold");
        self.run(&["retention", "release", "lost-holds"]).ok();
        assert_eq!(eventually("a prune", || self.prunable()), 1);
    }
}

#[test]
fn under_a_hold_a_bureau_that_is_down_stops_no_prune_and_a_shard_that_went_back_prunes_nothing() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["retention", "hold", "case", "--story", "sued", "--unseen"]).ok();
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
    network.run(&["retention", "hold", "case", "--story", "harbour", "--unseen"]).ok();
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

#[test]
fn a_hold_that_is_lost_with_the_shard_the_witness_and_the_folder_lets_nothing_be_pruned_after_a_restore() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "held");
    network.run(&["admin", "backup", "backup"]).ok();
    let (old, orders) = (network.copy_disks(&["log", WITNESS]), network.path("alibi-network/orders"));
    let (old_orders, bookmarks) =
        (std::fs::read(&orders).unwrap(), network.home_of("endpoint-7400").join("data/log-bookmarks"));
    network.run(&["retention", "hold", "case", "--story", "harbour"]).ok();
    // A bookmark ends with its numbers of changes to the holds, and of missing spans.
    eventually("a bookmark", || std::fs::read(&bookmarks).unwrap().ends_with(&[1, 0]).then_some(()).ok_or(()));
    network.roll_back(&old);
    network.await_gone_back();
    eventually("the witness hears of it", || network.run(&["retention", "show"]).code.filter(|it| *it == 0).ok_or(()));
    std::fs::write(&orders, old_orders).unwrap();

    network.stop("log");
    let told = network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    network.start_listed(&told);
    network.holds_everything_until_released();
    assert!(told.contains("had a hold"), "{told}");
}
