//! What strangers can send: junk, mutated packets, floods of creates, and challenges.

use alibi_onion::client::{Cause, Ending};
use alibi_onion::survey::{Answer, Challenge};
use alibi_onion::{CELL_BYTES, NodeKeys, Purpose, Relay, relay};
use alibi_proof::Timing::{Echo, Own};
use rand::prelude::*;

use crate::network::*;

const STRANGER: usize = 77;

fn from_stranger(to: usize, bytes: Vec<u8>) -> Packet {
    Packet { from: STRANGER, to, purpose: Purpose::Setup, tag: 0, bytes, extra: None }
}

fn mutate(rng: &mut StdRng, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.random_range(1..4) {
        let reach = *[1, 12, 40, CELL_BYTES].choose(rng).unwrap();
        match (rng.random_range(0..8), bytes.get_mut(rng.random_range(0..reach))) {
            (0, _) => bytes.resize(*[0, 1, 9, 10, 64, 1199, 1200, 1201, 9000].choose(rng).unwrap(), rng.random()),
            (1..4, Some(byte)) => *byte = rng.random(),
            (_, Some(byte)) => *byte ^= 1 << rng.random_range(0..3),
            (_, None) => {}
        }
    }
    bytes
}

#[test]
fn mutated_packets_get_no_more_than_they_bring_and_harm_no_circuit() {
    let mut net = Network::shaped(1, Echo, "vLv");
    net.run(ms(200));
    net.trip(3000, 3000).unwrap();
    let challenges = (1..=ENDPOINT).map(|node| Challenge { node: identity(node).public(), nonce: 5 }.encode().to_vec());
    let samples: Vec<_> = net.log.drain(..).map(|packet| packet.bytes).chain(challenges).collect();
    for _ in 0..100_000 {
        let (sample, to) = (samples.choose(&mut net.rng).unwrap().clone(), net.rng.random_range(0..=ENDPOINT));
        let bytes = mutate(&mut net.rng, sample);
        let (length, _parsed) = (bytes.len(), Answer::decode(&bytes));
        if to == CLIENT && length == 10 {
            continue; // This could be a true reject, which anyone who watches the entry leg can make.
        }
        net.deliver(from_stranger(to, bytes));
        net.run(ms(0));
        assert!(net.log.drain(..).map(|packet| packet.bytes.len()).sum::<usize>() <= length);
    }
    assert_eq!(net.circuit_counts(), [1; 4]);
    assert!(net.trip(400, 400).is_ok());
}

#[test]
fn a_create_from_a_forged_address_brings_that_address_no_more_than_was_sent() {
    let mut net = Network::new(2, Own);
    net.drop_nth(0, |_| true);
    net.run(ms(0));
    let create = net.log.remove(0).bytes;
    net.client.close();
    // The middle is the forger's friend, and answers everything many times over.
    net.link = Box::new(|packet| vec![packet.clone(); if packet.from == 2 { 5 } else { 0 }]);
    for stop in [u8::MAX, 0, 1] {
        let mut create = create.clone();
        create[11] = stop;
        net.deliver(from_stranger(1, create));
        net.run(ms(100));
    }
    net.endpoint.send_control(net.handle(), vec![0; 30_000], net.now(ENDPOINT)).unwrap();
    net.run(ms(45_000));
    assert_eq!(net.log.iter().filter(|packet| packet.to == STRANGER).count(), 3);
    assert_eq!(net.circuit_counts(), [0; 4]);
}

#[test]
fn creates_and_circuits_are_rationed() {
    for (limits, expected) in [((1000, 20), 10), ((3, 1000), 3)] {
        let mut net = Network::new(3, Own);
        let keys = NodeKeys::new(&identity(1), &mut net.rng);
        net.route.hops[0].circuit_key = Some(keys.circuit_key());
        net.relays[0] = Relay::new(keys, relay::Limits { circuits: limits.0, creates_per_s: limits.1 }, &mut net.rng);
        for _ in 0..30 {
            net.rebuild();
            net.run(ms(0));
        }
        net.run(ms(10));
        assert_eq!(net.relays[0].circuit_count(), expected);
        assert_eq!(net.ending(), Some(&Ending::Hop { hop: 0, cause: Cause::Busy }));
    }
}

#[test]
fn a_node_answers_only_a_challenge_that_names_it() {
    let mut net = Network::open(4, Own);
    for (to, named) in [(1, 1), (1, 2), (ENDPOINT, ENDPOINT), (ENDPOINT, 1)] {
        net.deliver(from_stranger(to, Challenge { node: identity(named).public(), nonce: 42 }.encode().to_vec()));
        net.run(ms(0));
        let answer = net.log.pop().map(|packet| Answer::decode(&packet.bytes).unwrap());
        let expected = net.route.hops[(to - 1).min(3)].circuit_key.filter(|_| to == named).map(|key| (42, key));
        assert_eq!(answer.map(|answer| (answer.nonce, answer.circuit_key)), expected);
    }
}

#[test]
fn a_client_is_told_that_its_entry_reads_another_version() {
    for (shift, cause) in [(0x10_u8, Cause::Older), (0xf0, Cause::Newer)] {
        let mut net = Network::new(5, Own);
        net.link = Box::new(move |packet| {
            let shift = if packet.from == CLIENT { shift } else { shift.wrapping_neg() };
            packet.bytes[0] = packet.bytes[0].wrapping_add(shift);
            Vec::new()
        });
        net.run(ms(20));
        assert_eq!((net.ending(), net.circuit_counts()), (Some(&Ending::Hop { hop: 0, cause }), vec![0; 4]));
    }
}
