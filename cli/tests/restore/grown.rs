//! A shard that grew from one replica loses nothing when that one starts first, on its old disk.

use std::fs;
use std::time::Duration;

use alibi_base::{Home, Identity, Peer};
use alibi_log::calls::Submit;
use alibi_replica::{Group, GroupError, Seats};
use alibi_rpc::Node;

use crate::common::{Network, eventually};

impl Network {
    /// Saves nothing, as the bureau, and returns the seats in the shard's mark.
    #[tokio::main(flavor = "current_thread")]
    async fn submit_naming(&self, seats: Vec<Seats>) -> Result<Seats, GroupError> {
        let identity = |name| Home::new(self.home_of(name)).identity().unwrap();
        let founder = Peer { key: identity("log-7100").public(), address: self.address(7100).parse().unwrap() };
        let node = Node::caller(&identity("endpoint-7400"), founder.address).unwrap();
        let call = Submit { seats, ..Submit::default() };
        Ok(Group::new(&node, &[founder]).call(&call, Duration::from_secs(1)).await?.1.mark.seats)
    }
}

/// Grows the shard, and starts its founder and the directory's alone, on their old disks. Returns the grown seats too.
fn founders_on_old_disks() -> (Network, Seats) {
    let mut network = Network::start();
    network.join("ana");
    for (group, ports) in [("directory", [7002, 7004]), ("log", [7101, 7102])] {
        for port in ports {
            network.run(&["admin", "remove-replica", &network.address(port)]).ok();
            network.kill(&format!("{group}-{port}"));
        }
    }
    let founders = ["directory-7000", "log-7100"];
    for name in founders {
        network.kill(name);
        network.copy(&network.home_of(name).join("data"), name);
        network.start_node(name);
    }
    network.await_status("log-0");
    let (beside, new) = (network.address(7100), network.address(7111));
    let add =
        |network: &Network, wait| network.run(&["admin", "add-replica", &beside, "--new", &new, "--wait-s", wait]);
    add(&network, "0").fails(1, "has not caught up");
    network.start_node("log-7111");
    add(&network, "60").ok();
    network.send("ana", "harbour", "hello").ok();
    let grown = eventually("a mark", || network.submit_naming(Vec::new()));

    // A power cut, after which only the bureau's disk knows that the shard has grown.
    ["endpoint-7400", "log-7111"].iter().chain(&founders).for_each(|name| network.kill(name));
    let data = |network: &Network, name| network.home_of(name).join("data");
    for name in founders {
        fs::rename(data(&network, name), network.path(&format!("{name}.new"))).unwrap();
        fs::rename(network.path(name), data(&network, name)).unwrap();
    }
    founders.iter().for_each(|name| network.start_node(name));
    (network, grown)
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_shards_founder_beside_an_old_directory_saves_nothing_for_a_bureau_with_no_mark() {
    let (network, _) = founders_on_old_disks();
    let has_saved = (0..30).any(|_| network.submit_naming(Vec::new()).is_ok());
    assert!(!has_saved, "a known issue: it leads alone");
}

#[test]
fn a_shards_founder_that_follows_an_old_directory_is_stopped_by_the_bureaus_mark() {
    let (mut network, grown) = founders_on_old_disks();
    eventually("it leads alone", || network.submit_naming(Vec::new()));
    assert!(network.submit_naming(vec![grown]).is_err(), "it saves for a bureau that knows of others");
    network.kill("log-7100");
    fs::remove_file(network.path("log-7100.log")).unwrap();
    ["log-7100", "endpoint-7400"].iter().for_each(|name| network.start_node(name));
    let said = eventually("the founder hears the mark", || {
        let said = network.log_of("log-7100");
        if said.contains("before its group grew") || said.contains("will fail") { Ok(said) } else { Err(said) }
    });
    assert!(!said.contains("will fail"), "it takes what it lacks for a loss: {said}");

    network.kill("directory-7000");
    network.restore(&["directory-7000.new", "--group", "directory"]);
    network.start_node("log-7111");
    let (ran, receipts) = network.audit("harbour");
    assert_eq!((ran.code, receipts), (Some(0), 1));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_bureau_that_names_a_made_up_replica_stops_no_shard() {
    let mut network = Network::start();
    for port in [7101, 7102] {
        network.run(&["admin", "remove-replica", &network.address(port)]).ok();
        network.kill(&format!("log-{port}"));
    }
    let mut lie = eventually("a mark", || network.submit_naming(Vec::new()));
    lie.voters.push(Peer { key: Identity::generate().public(), address: network.address(7111).parse().unwrap() });
    eventually("the lie is heard", || match network.submit_naming(vec![lie.clone()]) {
        Err(why) if !network.log_of("log-7100").contains("before its group grew") => Err(why),
        _ => Ok(()),
    });
    assert!((0..5).any(|_| network.submit_naming(Vec::new()).is_ok()), "a known issue: it saves for nobody");
}
