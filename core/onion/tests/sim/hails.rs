//! Relays that send a client's bytes only to an address at which a node has answered a hail.

use alibi_onion::client::{Cause, Ending, Event};
use alibi_onion::{CELL_BYTES, Purpose};

use crate::network::*;

const HEADER_BYTES: usize = 9;

fn hailing() -> Network {
    let mut net = Network::new(4, false);
    net.met = Some(Vec::new());
    net
}

fn is_hail(packet: &Packet) -> bool {
    packet.bytes.len() == CELL_BYTES && packet.bytes[HEADER_BYTES..].iter().all(|byte| *byte == 0)
}

fn is_open(net: &Network) -> bool {
    matches!(net.events[..], [Event::Ready { .. }])
}

#[test]
fn each_neighbour_is_hailed_once_and_the_first_create_still_builds_the_circuit() {
    let mut net = hailing();
    for _ in 0..2 {
        net.run(ms(70));
        assert!(is_open(&net) && net.trip(400, 400).is_ok());
        let hailed = Vec::from_iter(net.log.iter().filter(|packet| is_hail(packet)).map(|packet| packet.to));
        assert_eq!(hailed, [2, 3, ENDPOINT]);
        net.rebuild();
    }
}

#[test]
fn an_address_with_no_node_gets_only_hails_and_is_named_as_silent() {
    for hop in 1..4 {
        let mut net = hailing();
        net.route.hops[hop].address = address(99);
        net.rebuild();
        net.run(ms(1000));
        assert_eq!(net.ending(), Some(&Ending::Hop { hop, cause: Cause::Silent }));
        let sent = Vec::from_iter(net.log.iter().filter(|packet| packet.to == 99).map(is_hail));
        assert!(!sent.is_empty() && !sent.contains(&false), "{sent:?}");
    }
}

#[test]
fn a_client_cannot_answer_for_the_next_hop_and_nor_can_an_echo() {
    // She knows the onward link's id and secret, so she can make all that the middle would send, as this one does.
    let mut twin = Network::new(4, false);
    twin.run(ms(70));
    let created = twin.log.iter().find(|packet| (packet.from, packet.to) == (2, 1)).unwrap().clone();
    let reject = [&[0x24], &created.bytes[1..HEADER_BYTES], &[0]].concat();

    let mut net = hailing();
    net.link = Box::new(|packet| {
        let echo = Packet { from: packet.to, to: packet.from, ..packet.clone() };
        let is_for_it = packet.to == 2;
        packet.extra = packet.extra.filter(|_| !is_for_it);
        Vec::from_iter((is_for_it && is_hail(packet)).then_some(echo))
    });
    net.run(ms(20));
    net.deliver(created.clone());
    net.run(ms(1000));
    net.deliver(Packet { bytes: reject, ..created });
    let to_it = net.log.iter().filter(|packet| packet.to == 2 && packet.bytes.len() == CELL_BYTES);
    assert!(!is_open(&net) && to_it.clone().count() > 0 && to_it.clone().all(is_hail));
    assert_eq!(net.met, Some(Vec::new()));
}

#[test]
fn the_last_attempt_builds_the_circuit_after_two_lost_hails() {
    let (mut net, mut count) = (hailing(), 0..);
    net.link = Box::new(move |packet| {
        packet.extra = packet.extra.filter(|_| !(is_hail(packet) && count.next() < Some(2)));
        Vec::new()
    });
    net.run(ms(1000));
    assert!(is_open(&net), "{:?}", net.events);
}

#[test]
fn junk_that_uses_up_a_nodes_rejects_does_not_keep_it_from_answering_a_hail() {
    for node in [2, ENDPOINT] {
        let mut net = hailing();
        let mut is_answered = |fill| {
            let (bytes, before) = ([&[0x22][..], &[fill; CELL_BYTES - 1]].concat(), net.sent_by(node));
            net.deliver(Packet { from: 77, to: node, purpose: Purpose::Setup, tag: 0, bytes, extra: None });
            net.run(ms(0));
            net.sent_by(node) > before
        };
        assert!((0..5000).any(|_| !is_answered(1)) && is_answered(0));
    }
}
