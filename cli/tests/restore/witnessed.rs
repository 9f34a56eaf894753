//! The directory confirms nothing without a fresh round of the witnesses, and no restore undoes an order that they hold.

use std::fs;

use alibi_base::Home;
use alibi_directory::{Admin, Follower, Order};
use alibi_rpc::Node;
use tokio::runtime::Runtime;

use crate::common::{ANCHORS, DIRECTORY_PORTS, Network, WITNESS, eventually};
use crate::replaced::AUDIT;

const LACKS: &str = "the witnesses know of orders that neither the copy nor this folder has";

impl Network {
    /// A caller with the key and the `network.toml` of a home. Call it inside a runtime.
    pub fn caller_from(&self, home: &std::path::Path) -> (Node, alibi_records::Network) {
        let home = Home::new(home);
        let file = alibi_records::Network::of(&home).unwrap();
        (Node::caller(&home.identity().unwrap(), file.directory[0].address).unwrap(), file)
    }

    /// Revokes `eve` after the backup. The folder is then as it was before, and `later-orders` has what it lacks.
    fn lose_a_revocation(&mut self) {
        ["eve", "fay"].iter().for_each(|name| self.add_editor(name));
        self.join("ana");
        self.prove("ana", "harbour", "hello");
        self.run(&["admin", "backup", "backup"]).ok();
        let orders = self.path("alibi-network/orders");
        let earlier = fs::read(&orders).unwrap();
        self.run(&["admin", "revoke", "eve"]).ok();
        fs::rename(&orders, self.path("later-orders")).and_then(|()| fs::write(&orders, earlier)).unwrap();
    }
}

#[test]
fn no_lease_role_or_order_is_confirmed_from_the_moment_that_the_witnesses_are_gone() {
    let (mut network, runtime) = (Network::start(), Runtime::new().unwrap());
    network.add_editor("eve");
    let (eve, _entered) = (Home::new(network.path("eve")).identity().unwrap().public(), runtime.enter());
    let follower = |(node, file)| Follower::start(&node, &file);
    let [bureau, log] = ["endpoint-7400", "log-7100"].map(|name| follower(network.caller_from(&network.home_of(name))));
    let (node, file) = network.caller_from(&network.path("alibi-network"));
    let (admin, order) = (Admin::new(&node, &file), |id| Order { id, turn: None, enrolled: vec![], removed: vec![] });
    let confirmed = || {
        let (again, new) = (order(1), order(2));
        let (lease, role, ledger, shards, again, new) = runtime.block_on(async {
            let shards = alibi_directory::log_shards(&node, &file);
            tokio::join!(
                bureau.refresh(),
                log.role_now(&eve),
                admin.ledger(),
                shards,
                admin.order(&again),
                admin.order(&new)
            )
        });
        [lease.is_ok(), role.is_ok(), ledger.is_ok(), shards.is_ok(), again.is_ok(), new.is_ok()]
    };
    assert!(runtime.block_on(admin.order(&order(1))).unwrap());
    runtime.block_on(async { tokio::try_join!(bureau.refresh(), log.refresh()) }).unwrap();

    network.kill(WITNESS);
    assert_eq!(confirmed(), [false; 6]);
    network.start_node(WITNESS);
    eventually("all to be confirmed again", || Some(confirmed()).filter(|all| *all == [true; 6]).ok_or(()));
}

#[test]
fn a_restore_that_would_undo_a_revocation_is_refused_unfenced_until_the_folder_that_gave_it_turns_up() {
    let mut network = Network::start();
    network.lose_a_revocation();
    let replicas = network.stop("directory");
    network.run(&["admin", "restore", "backup", "--group", "directory"]).fails(2, LACKS);
    replicas.iter().for_each(|name| network.start_node(name));
    let orders = network.path("alibi-network/orders");
    let earlier = fs::read(&orders).unwrap();
    network.await_status("1 endpoints");

    // A restored directory that has taken no order since owes as much as the one before it.
    for _ in 0..2 {
        network.stop("directory");
        fs::write(&orders, &earlier).unwrap();
        network.run(&["admin", "restore", "backup", "--group", "directory"]).fails(2, LACKS);
        fs::copy(network.path("later-orders"), &orders).unwrap();
        network.restore(&["backup", "--group", "directory"]);
        network.await_directory();
        assert!(!network.run(&["admin", "members"]).ok().contains("eve: "));
    }
    assert_ne!(network.run(&AUDIT).code, Some(0));
    network.run(&["audit", "--home", "fay", "--story", "harbour"]).ok();
}

#[test]
fn a_survivor_that_has_the_last_order_needs_no_folder_that_does() {
    let mut network = Network::start();
    network.lose_a_revocation();
    let replicas = network.stop("directory");
    let entries = |name: &&String| alibi_replica::examine(&network.home_of(name).join("data")).unwrap().entries;
    network.restore(&[network.home_of(replicas.iter().max_by_key(entries).unwrap()).to_str().unwrap()]);
    network.await_directory();
    assert!(!network.run(&["admin", "members"]).ok().contains("eve: "));
}

#[test]
fn once_lost_orders_are_given_up_no_editor_reads_until_the_operator_says_so_again() {
    let mut network = Network::start();
    network.lose_a_revocation();
    network.stop("directory");
    network.restore(&["backup", "--group", "directory", "--give-up-lost-orders"]);
    network.await_suspended(&["tower", "paris"]);
    for editor in ["eve", "fay"] {
        for story in [&["--story", "harbour"][..], &[]] {
            let audit = network.run(&[&["audit", "--home", editor, "--export", "leak"], story].concat());
            assert_ne!(audit.code, Some(0), "{audit:?}");
            assert_eq!(fs::read_to_string(network.path("leak")).unwrap_or_default(), "");
        }
    }
    network.run(&["admin", "stories", "fay", "--all-stories"]).ok();
    network.survey(&ANCHORS);
    network.await_send();

    // What was given up is owed no more.
    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    network.await_directory();
    network.run(&["audit", "--home", "fay", "--story", "harbour"]).ok();
}

/// A follower with the bureau's key stands for the bureau.
#[test]
fn most_replicas_on_old_disks_give_no_first_lease_beside_one_that_lagged_as_far() {
    let (mut network, runtime) = (Network::start(), Runtime::new().unwrap());
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    network.await_status("1 endpoints");
    ["endpoint-7400", "relay-7300"].iter().for_each(|name| network.kill(name));
    let lagging = format!("directory-{}", DIRECTORY_PORTS[0]);
    network.signal(&lagging, rustix::process::Signal::STOP);
    network.run(&["admin", "revoke", "sacked"]).ok();
    network.roll_back(&replicas[1..]);
    network.signal(&lagging, rustix::process::Signal::CONT);

    let _entered = runtime.enter();
    let (node, file) = network.caller_from(&network.home_of("endpoint-7400"));
    let (bureau, sacked) = (Follower::start(&node, &file), Home::new(network.path("sacked")).identity().unwrap());
    // Its socket may still have held the revocation, and then the group is whole.
    let role = runtime.block_on(bureau.role_now(&sacked.public()));
    assert!(!matches!(role, Ok(Some(_))), "{role:?}");
}
