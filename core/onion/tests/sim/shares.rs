//! A relay whose table is full.

use alibi_onion::{NodeKeys, Purpose, Relay, relay};
use alibi_proof::Timing::Own;

use crate::network::*;

/// A network whose entry has room for eight circuits, with so many creates that nobody has sent.
fn small_entry(creates: usize) -> (Network, Vec<Vec<u8>>) {
    let mut net = Network::new(9, Own);
    let keys = NodeKeys::new(&identity(1), &mut net.rng);
    net.route.hops[0].circuit_key = Some(keys.circuit_key());
    net.relays[0] = Relay::new(keys, relay::Limits { circuits: 8, ..Default::default() }, &mut net.rng);
    let (count, mut creates, now) = (creates, Vec::new(), net.now(CLIENT));
    for _ in 0..count {
        net.rebuild();
        net.client.transmit(now, &mut |packet| creates.push(packet.bytes.to_vec()));
    }
    net.client.close();
    (net, creates)
}

/// Whether the entry passes a create on. It sends nothing else for it.
fn passes(net: &mut Network, from: usize, bytes: Vec<u8>) -> bool {
    net.log.clear();
    net.deliver(Packet { from, to: 1, purpose: Purpose::Setup, tag: 0, bytes, extra: None });
    net.run(ms(0));
    assert!(net.sent_by(1) <= 1 && net.circuit_counts()[0] <= 8);
    net.log.iter().any(|packet| (packet.from, packet.to) == (1, 2))
}

fn open_another(net: &mut Network) {
    net.rebuild();
    net.run(ms(200));
    let trip = net.send(request(400, 400), 0);
    net.run(ms(200));
    assert!(net.reply(trip).is_some());
}

#[test]
fn a_client_gets_into_a_table_that_a_stranger_filled_and_no_flood_puts_her_out() {
    let (mut net, mut creates) = small_entry(60);
    assert_eq!(creates.drain(..10).filter(|create| passes(&mut net, 77, create.clone())).count(), 8);
    open_another(&mut net);
    for (create, from) in creates.into_iter().zip([77, CLIENT, 78, 79, 80].into_iter().cycle()) {
        passes(&mut net, from, create);
        net.run(ms(400));
    }
    assert!(net.trip(400, 400).is_ok());
}

#[test]
fn the_most_idle_of_a_hoard_of_live_circuits_gives_way() {
    let (mut net, creates) = small_entry(3);
    (0..8).for_each(|_| open_another(&mut net));
    let passed = creates.into_iter().zip([CLIENT, 77, 78]).map(|(create, from)| passes(&mut net, from, create));
    assert_eq!(Vec::from_iter(passed), [false, true, true]);
    assert!(net.trip(400, 400).is_ok());
}
