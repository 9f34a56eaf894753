//! A replica is replaced at its own address once, however often the command is run to get there.

use std::thread;

use crate::common::Network;

#[test]
fn a_replacement_at_the_same_address_goes_on_with_the_replica_that_it_made() {
    thread::scope(|scope| {
        for (name, port) in [("log-7102", 7102), ("directory-7004", 7004)] {
            scope.spawn(move || {
                let mut network = Network::start();
                let command = format!("admin replace-replica {0} --new {0} --wait-s", network.address(port));
                let key = |network: &Network| network.key_in(network.home_of(name));
                // One that has ended does not stand in the way of the next.
                for _ in 0..2 {
                    let old = key(&network);
                    network.kill(name);
                    network.say(&format!("{command} 0")).fails(1, "has not caught up");
                    let new = key(&network);
                    assert_ne!(new, old);
                    network.say(&format!("{command} 0")).fails(1, "has not caught up");
                    assert_eq!(key(&network), new);
                    network.start_node(name);
                    assert!(network.say(&format!("{command} 60")).ok().contains("votes"));
                    assert_eq!(key(&network), new);
                }
            });
        }
    });
}

#[test]
fn a_replacement_that_was_killed_once_its_replica_voted_does_not_stand_in_for_the_next() {
    let (mut network, name) = (Network::start(), "log-7102");
    let command = format!("admin replace-replica {0} --new {0} --wait-s", network.address(7102));
    network.kill(name);
    network.say(&format!("{command} 0")).fails(1, "has not caught up");
    let orders = network.path("alibi-network/orders");
    let unfinished = std::fs::read(&orders).unwrap();
    network.start_node(name);
    network.say(&format!("{command} 60")).ok();
    std::fs::write(orders, unfinished).unwrap();

    let lost = network.key_in(network.home_of(name));
    network.kill(name);
    network.say(&format!("{command} 0")).fails(1, "has not caught up");
    assert_ne!(network.key_in(network.home_of(name)), lost);
}
