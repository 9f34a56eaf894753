//! A `network.toml` that is handed out to running nodes.

mod common;

use std::fs;

use alibi_records::Network as File;
use common::Network;

#[test]
fn running_nodes_turn_to_the_replicas_of_a_file_that_is_handed_out() {
    let mut network = Network::start();
    let newest = network.path("alibi-network/network.toml");
    // This names one replica that nodes can follow, but none that takes registrations.
    let mut outdated = File::read(&newest).unwrap();
    outdated.directory.truncate(1);
    outdated.directory[0].registry = network.address(7999).parse().unwrap();
    let nodes = ["endpoint-7400", "relay-7300"];
    for name in nodes {
        network.kill(name);
        alibi_base::files::write_toml(&network.home_of(name).join("network.toml"), &outdated).unwrap();
        network.start_node(name);
    }
    for name in nodes {
        common::eventually("it has read the old file", || {
            let log = network.log_of(name);
            (log.matches("endpoint started").count() + log.matches("is listening").count() == 2)
                .then_some(())
                .ok_or(log)
        });
        fs::copy(&newest, network.home_of(name).join("network.toml")).unwrap();
    }
    network.join("reporter");
    common::eventually("she can send", || {
        Some(network.send("reporter", "harbour", "hello")).filter(|it| it.code == Some(0)).ok_or(())
    });
    network.await_status("volunteer relays");
}

#[test]
fn nodes_that_know_no_replica_that_is_left_follow_the_directory_once_they_are_handed_its_file() {
    let mut network = Network::start();
    let newest = network.path("alibi-network/network.toml");
    let mut outdated = File::read(&newest).unwrap();
    outdated.directory.truncate(1);
    outdated.directory[0].address = network.address(7998).parse().unwrap();
    let nodes = ["endpoint-7400", "relay-7300", "planner-7200", "log-7100", "log-7101", "log-7102"];
    for name in nodes {
        network.kill(name);
        alibi_base::files::write_toml(&network.home_of(name).join("network.toml"), &outdated).unwrap();
        network.start_node(name);
    }
    for name in nodes {
        common::eventually("it has tried the old file", || {
            Some(network.log_of(name)).filter(|log| log.contains("cannot read the directory")).ok_or(())
        });
    }
    for name in nodes {
        fs::copy(&newest, network.home_of(name).join("network.toml")).unwrap();
    }
    network.await_status("volunteer relays");
    network.join("reporter");
    common::eventually("she can send", || {
        Some(network.send("reporter", "harbour", "hello")).filter(|it| it.code == Some(0)).ok_or(())
    });
}
