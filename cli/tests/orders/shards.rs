//! A shard that is added and never runs stops no sending, and can be taken back.

use std::fs;

use alibi_base::Home;
use alibi_directory::{Admin, Order};
use alibi_records::roster::{Member, Role};

use crate::FOLDER;
use crate::common::{LOG_PORTS, Network, eventually};

#[test]
fn a_full_shard_saves_while_no_other_can_and_one_that_never_started_is_taken_back() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "first");
    for name in LOG_PORTS.map(|port| format!("log-{port}")) {
        network.kill(&name);
        fs::write(network.home_of(&name).join("node.toml"), "full_gb = 1e-7").unwrap();
        network.start_node(&name);
    }
    eventually("the log is full", || network.say("admin members").out.find("which is full").ok_or(()));
    [7110, 7111, 7112].iter().for_each(|port| drop(network.say(&network.shard(*port)).ok()));
    network.prove("ana", "harbour", "second");

    network.say("admin remove-shard log-0").fails(2, "may hold receipts");
    network.say("admin remove-shard log-0").fails(2, "restore BACKUP --group log-0");
    network.say("admin remove-shard log-1").fails(2, "--instead-of log-1");
    ["log-3", "log-2"].iter().for_each(|shard| drop(network.say(&format!("admin remove-shard {shard}")).ok()));
    let told = network.say(&format!("{} --instead-of log-1", network.shard(7111))).ok();
    assert!(!network.home_of("log-7110").exists());
    network.start_listed(&told);
    network.await_status("log-1");
    network.say("admin remove-shard log-1").fails(2, "may hold receipts");

    let (beside, new) = (network.address(7100), network.address(7103));
    network.spawn("adding", &["admin", "add-replica", &beside, "--new", &new]);
    eventually("its home is written", || network.log_of("adding").find("Waiting").ok_or(()));
    assert!(network.called(&new)[0].ends_with("which is full"));
    assert!(fs::read_to_string(network.home_of("log-7103").join("node.toml")).unwrap().contains("0.0000001"));

    network.kill("log-7111");
    network.prove("ana", "harbour", "third");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_with_room_reopens_whichever_replica_is_marked_as_full() {
    let network = Network::start();
    let (keys, identity) = (network.keys(), Home::new(network.path(FOLDER)).identity().unwrap());
    let admin = Admin::new(&alibi_rpc::Node::caller(&identity, keys.directory[0].address).unwrap(), &keys);
    for port in LOG_PORTS {
        let (name, key) = (network.address(port), network.key_in(network.home_of(&format!("log-{port}"))));
        let role = Role::Log { shard: 0, address: name.parse().unwrap(), full: true, started: true };
        let enrolled = vec![Member { key, name, role }];
        assert!(admin.order(&Order { id: rand::random(), turn: None, enrolled, removed: Vec::new() }).await.unwrap());
        eventually("it reopens", || match network.say("admin members").ok() {
            members if members.contains("which is full") => Err(members),
            _ => Ok(()),
        });
    }
}
