//! A `network.toml` that is handed out to running nodes.

mod common;

use std::fs;
use std::net::SocketAddr;

use alibi_records::{DirectoryReplica, Network as File};
use common::{Network, eventually};

/// Restarts nodes on a file that names one replica, with a dead address. Once each one's log shows that it has read
/// that, it gets the true file, and a reporter must get through.
fn recover(nodes: &[&str], address: fn(&mut DirectoryReplica) -> &mut SocketAddr, has_read: fn(&str) -> bool) {
    let mut network = Network::start();
    let newest = network.path("alibi-network/network.toml");
    let mut outdated = File::read(&newest).unwrap();
    outdated.directory.truncate(1);
    *address(&mut outdated.directory[0]) = network.address(7999).parse().unwrap();
    for name in nodes {
        network.kill(name);
        alibi_base::files::write_toml(&network.home_of(name).join("network.toml"), &outdated).unwrap();
        network.start_node(name);
    }
    for name in nodes {
        eventually("it has read the old file", || has_read(&network.log_of(name)).then_some(()).ok_or(name));
    }
    for name in nodes {
        fs::copy(&newest, network.home_of(name).join("network.toml")).unwrap();
    }
    network.await_status("volunteer relay");
    network.join("reporter");
    eventually("she can send", || {
        Some(network.send("reporter", "harbour", "hello")).filter(|it| it.code == Some(0)).ok_or(())
    });
}

#[test]
fn running_nodes_register_with_the_replicas_of_a_file_that_is_handed_out() {
    let has_restarted = |log: &str| log.matches("endpoint started").count() + log.matches("is listening").count() == 2;
    recover(&["endpoint-7400", "relay-7300"], |replica| &mut replica.registry, has_restarted);
}

#[test]
fn nodes_that_know_no_replica_that_is_left_follow_the_directory_once_they_are_handed_its_file() {
    let nodes = ["endpoint-7400", "relay-7300", "planner-7200", "log-7100", "log-7101", "log-7102"];
    recover(&nodes, |replica| &mut replica.address, |log| log.contains("cannot read the directory"));
}
