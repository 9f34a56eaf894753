//! `status` does not say that all is well while no message could be sent or stored.

use std::net::TcpListener;

use crate::common::{BUREAU, Network, VOLUNTEERS, eventually, own_ip};

#[test]
fn a_dead_inbox_and_a_lack_of_relays_planners_or_bureaus_are_problems() {
    let inbox = TcpListener::bind((own_ip(), 7800)).unwrap();
    let network = Network::with_services(&format!("services.inbox.address = \"{}\"", inbox.local_addr().unwrap()));
    network.join("ana");
    network.await_status("1 reporters");
    drop(inbox);
    let says = |words: &str| {
        let found = || Some(network.say("status --json")).filter(|ran| ran.out.contains(words)).ok_or(());
        eventually(words, found).fails(1, words)
    };
    says("inbox_down");
    for number in 0..VOLUNTEERS {
        network.say(&format!("admin ban {}", network.key_in(format!("volunteer-{number}")))).ok();
    }
    says("nobody can send until");
    network.say(&format!("admin revoke {}", network.address(7200))).ok();
    says("no planner");
    network.say(&format!("admin revoke {BUREAU}")).ok();
    says("no endpoint");
}
