//! A shard that has grown loses nothing when its founders start first, on their old disks.

use std::fs;
use std::time::Duration;

use alibi_base::{Home, Identity, Peer};
use alibi_log::calls::Submit;
use alibi_replica::{Group, GroupError, Seats};
use alibi_rpc::Node;

use crate::common::{LOG_PORTS, Network, eventually};

const ADDED_PORTS: [u16; 3] = [7111, 7112, 7113];
const STOPPED: &str = "before its group grew";

impl Network {
    /// Saves nothing, as the bureau, and returns the seats in the shard's mark.
    fn submit_naming(&self, seats: Vec<Seats>) -> Result<Seats, GroupError> {
        self.submit_within(seats, Duration::from_secs(1))
    }

    #[tokio::main(flavor = "current_thread")]
    async fn submit_within(&self, seats: Vec<Seats>, patience: Duration) -> Result<Seats, GroupError> {
        let identity = |name: &str| Home::new(self.home_of(name)).identity().unwrap();
        let running = self.names().into_iter().filter_map(|name| {
            let address = self.address(name.strip_prefix("log-")?.parse().unwrap()).parse().unwrap();
            Some(Peer { key: identity(&name).public(), address })
        });
        let replicas = Vec::from_iter(running);
        let node = Node::caller(&identity("endpoint-7400"), replicas[0].address).unwrap();
        let call = Submit { seats, ..Submit::default() };
        Ok(Group::new(&node, &replicas).call(&call, patience).await?.1.mark.seats)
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

/// Doubles the shard, and starts its founders and the directory's alone, on their old disks. Returns the grown seats too.
fn founders_on_old_disks(count: usize) -> (Network, Seats) {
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
    network.send("ana", "harbour", "hello").ok();
    let grown = eventually("a mark", || network.submit_naming(Vec::new()));

    // A power cut, after which only the bureau's disk knows that the shard has grown.
    ["endpoint-7400"].iter().chain(founders).for_each(|name| network.kill(name));
    ADDED_PORTS[..count].iter().for_each(|port| network.kill(&format!("log-{port}")));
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
    let (network, _) = founders_on_old_disks(1);
    let has_saved = (0..30).any(|_| network.submit_naming(Vec::new()).is_ok());
    assert!(!has_saved, "a known issue: it leads alone");
}

#[test]
fn a_shards_founder_that_follows_an_old_directory_is_stopped_by_the_bureaus_mark() {
    let (mut network, grown) = founders_on_old_disks(1);
    eventually("it leads alone", || network.submit_naming(Vec::new()));
    assert!(network.submit_naming(vec![grown]).is_err(), "it saves for a bureau that knows of others");
    network.kill("log-7100");
    fs::remove_file(network.path("log-7100.log")).unwrap();
    ["log-7100", "endpoint-7400"].iter().for_each(|name| network.start_node(name));
    let said = eventually("the founder hears the mark", || {
        let said = network.log_of("log-7100");
        if said.contains(STOPPED) || said.contains("will fail") { Ok(said) } else { Err(said) }
    });
    assert!(!said.contains("will fail"), "it takes what it lacks for a loss: {said}");

    network.kill("directory-7000");
    network.restore(&["directory-7000.new", "--group", "directory"]);
    network.start_node("log-7111");
    let (ran, receipts) = network.audit("harbour");
    assert_eq!((ran.code, receipts), (Some(0), 1));
}

/// The last two still elect a leader, through which the first must not rejoin.
#[test]
fn three_founders_of_six_are_stopped_by_the_bureaus_mark() {
    let (mut network, grown) = founders_on_old_disks(3);
    eventually("they lead alone", || network.submit_naming(Vec::new()));
    let stopped = || LOG_PORTS.iter().filter(|port| network.log_of(&format!("log-{port}")).contains(STOPPED)).count();
    let stop = |count| {
        let mut tries = 1..;
        eventually("a leader to stop", || {
            // Short at first, so that one call reaches one leader.
            let told = network.submit_within(vec![grown.clone()], Duration::from_millis(100) * tries.next().unwrap());
            assert!(told.is_err(), "they save for a bureau that knows of others");
            (stopped() >= count).then_some(()).ok_or(())
        })
    };
    stop(1);
    eventually("another leader", || if stopped() > 1 { Ok(()) } else { network.submit_naming(Vec::new()).map(drop) });
    // Time for the first to rejoin, if it would.
    std::thread::sleep(Duration::from_secs(1));
    stop(2);
    eventually("the lead is given up", || network.submit_naming(Vec::new()).err().ok_or(()));
    assert!((0..3).all(|_| network.submit_naming(Vec::new()).is_err()), "they save for a bureau with no mark");

    network.kill("directory-7000");
    network.restore(&["directory-7000.new", "--group", "directory"]);
    ["endpoint-7400", "log-7111", "log-7112", "log-7113"].iter().for_each(|name| network.start_node(name));
    network.await_status("log-0");
    let (ran, receipts) = network.audit("harbour");
    assert_eq!((ran.code, receipts), (Some(0), 1));
}

#[test]
fn no_mark_that_a_shard_gave_stops_it_as_it_grows_is_replaced_shrinks_and_is_restored() {
    let (mut network, mut marks) = (Network::start(), Vec::new());
    let mut show_all = |network: &Network| {
        let newest = eventually("a save for a bureau with every mark", || network.submit_naming(marks.clone()));
        marks.push(newest);
    };
    network.run(&["admin", "backup", "backup"]).ok();
    show_all(&network);
    network.kill("log-7102");
    for port in ADDED_PORTS {
        network.add_log_replica(port);
        show_all(&network);
    }
    // The bureau's mark is newer than all that this one knows.
    network.start_node("log-7102");
    network.await_status("log-0");
    for port in [7100, 7101, 7102, 7113, 7112] {
        network.remove_for_good("log", port);
        show_all(&network);
    }
    network.kill("log-7111");
    network.start_node("log-7111");
    show_all(&network);
    // The backup knows of none that were added.
    network.kill("log-7111");
    network.restore(&["backup", "--group", "log-0"]);
    show_all(&network);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_bureau_that_names_a_made_up_replica_stops_no_shard() {
    let mut network = Network::start();
    [7101, 7102].into_iter().for_each(|port| network.remove_for_good("log", port));
    let mut lie = eventually("a mark", || network.submit_naming(Vec::new()));
    lie.voters.push(Peer { key: Identity::generate().public(), address: network.address(7111).parse().unwrap() });
    eventually("the lie is heard", || match network.submit_naming(vec![lie.clone()]) {
        Err(why) if !network.log_of("log-7100").contains(STOPPED) => Err(why),
        _ => Ok(()),
    });
    assert!((0..5).any(|_| network.submit_naming(Vec::new()).is_ok()), "a known issue: it saves for nobody");
}
