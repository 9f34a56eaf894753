//! Building and ending circuits, and learning which hop failed.

use alibi_onion::client::{Cause, Ending, Event, Flaw, Route};
use alibi_onion::{ClientCircuit, IDLE_TIMEOUT, MAX_HELLO_BYTES, SendError};
use alibi_proof::Timing::{Echo, Own};

use crate::network::*;

const ONE_RTT: u64 = RTT_US as u64 / 1000 + 1;

#[test]
fn a_circuit_takes_one_round_trip_to_build() {
    let mut net = Network::new(1, Own);
    net.client.send_control(b"early".to_vec(), net.now(CLIENT)).unwrap();
    net.run(ms(ONE_RTT));
    assert!(net.client.is_open());
    assert_eq!(net.log.len(), 8 + 1);
    net.run(ms(ONE_RTT));
    assert_eq!(net.controls, [b"early"]);
}

#[test]
fn losing_any_one_packet_only_delays_it() {
    for nth in 0..8 {
        let mut net = Network::new(2, Own);
        net.drop_nth(nth, |_| true);
        net.run(ms(400));
        assert_eq!(net.circuit_counts(), [1; 4]);
        assert!(net.trip(400, 400).is_ok(), "after losing packet {nth}");
    }
}

#[test]
fn a_refusal_or_a_stale_key_names_its_hop_within_one_rtt() {
    for hop in 0..4 {
        let mut net = Network::new(3, Own);
        net.refusing = Some([1, 2, 3, ENDPOINT][hop]);
        net.run(ms(ONE_RTT));
        let refusal = Ending::Endpoint { reason: b"go away".to_vec() };
        assert_eq!(net.ending(), Some(&if hop == 3 { refusal } else { Ending::Hop { hop, cause: Cause::Busy } }));
        net.run(ms(ONE_RTT));
        assert_eq!(net.circuit_counts(), [0; 4]);

        net.refusing = None;
        net.route.hops[hop].circuit_key = Some([9; 32]);
        net.rebuild();
        net.run(ms(ONE_RTT));
        assert_eq!(net.ending(), Some(&Ending::Hop { hop, cause: Cause::StaleKey }));
    }
}

#[test]
fn a_silent_hop_is_named_within_a_second() {
    for (shape, hop) in ["vvv", "vLvvLv"].into_iter().flat_map(|shape| (0..=shape.len()).map(move |hop| (shape, hop))) {
        let mut net = Network::shaped(4, Own, shape);
        net.route.hops[hop].address = address(99);
        net.rebuild();
        net.run(ms(1000));
        assert_eq!(net.ending(), Some(&Ending::Hop { hop, cause: Cause::Silent }));
        net.run(ms(45_000));
        assert!(net.circuit_counts().iter().all(|count| *count == 0));
    }
}

#[test]
fn a_route_has_three_to_six_relays_and_no_landmark_first() {
    let mut net = Network::new(4, Echo);
    let mut build = |relays: usize, landmark: usize| {
        let stamping = std::array::from_fn(|hop| hop == landmark);
        let route = Route { stamping, ..Route::new(vec![net.route.hops[0]; relays + 1]) };
        ClientCircuit::new(Default::default(), &mut net.rng, &route, |_| vec![0; MAX_HELLO_BYTES]).err()
    };
    assert_eq!([build(3, 2), build(6, 5)], [None; 2]);
    assert_eq!([build(2, 1), build(7, 1), build(3, 0), build(3, 3)], [Some(SendError::BadRoute); 4]);
}

#[test]
fn one_identity_key_makes_a_circuit_that_carries_no_payload() {
    for hop in 0..4 {
        let mut net = Network::new(5, Own);
        net.route.hops[hop].circuit_key = None;
        net.rebuild();
        net.client.send_control(b"lease".to_vec(), net.now(CLIENT)).unwrap();
        net.run(ms(100));
        assert_eq!(net.controls, [b"lease"]);
        assert_eq!(net.client.send(net.now(CLIENT), vec![], 1, TIMEOUT), Err(SendError::NoPayload));
    }
}

#[test]
fn a_hello_serves_one_circuit_and_has_a_limit() {
    let mut net = Network::new(6, Own);
    let (now, mut first, room) = (net.now(CLIENT), Vec::new(), net.route.hello_room());
    let mut build = |hello: &mut dyn FnMut([u8; 32]) -> Vec<u8>| {
        ClientCircuit::new(now, &mut net.rng, &net.route, |binding| hello(binding.0))
    };
    assert!(matches!(build(&mut |_| vec![0; room + 1]), Err(SendError::TooLong { .. })));
    build(&mut |binding| {
        first = binding.to_vec();
        vec![0; room]
    })
    .unwrap();
    net.client = build(&mut |_| first.clone()).unwrap();
    net.run(ms(100));
    assert!(matches!(net.ending(), Some(Ending::Endpoint { .. })));
}

#[test]
fn a_hop_that_forgot_the_circuit_ends_it_at_the_next_cell() {
    for hop in 0..3 {
        let mut net = Network::open(7, Own);
        net.relays[hop].clear();
        let trip = net.send(request(400, 400), 1);
        net.run(ms(ONE_RTT));
        assert_eq!(net.outcome(trip), Err(Flaw::Closed));
        assert_eq!(net.events.last(), Some(&Event::Closed(Ending::Hop { hop, cause: Cause::Forgotten })));
    }
}

#[test]
fn a_shed_client_is_warned_and_then_spared_while_it_finishes() {
    let mut net = Network::open(8, Own);
    net.refusing = Some(2);
    let dropped = net.send(request(400, 400), 1);
    net.run(ms(ONE_RTT));
    assert_eq!(net.events.last(), Some(&Event::Crowded { hop: 1 }));
    let spared = net.send(request(400, 400), 2);
    net.run(ms(2_500));
    assert!(net.outcome(spared).is_ok());
    assert_eq!(net.outcome(dropped), Err(Flaw::Lost));
    assert!(net.reply(dropped).is_some());
}

#[test]
fn every_relay_learns_that_a_circuit_is_tolerant() {
    for relay in 1..=3 {
        let mut net = Network::open(8, Own);
        (net.refusing, net.route.tolerant) = (Some(relay), true);
        net.rebuild();
        net.run(ms(200));
        assert!(net.trip(400, 400).is_ok());
    }
}

#[test]
fn any_party_can_close_a_circuit_and_every_table_empties() {
    type Close = fn(&mut Network);
    let shed: Close = |net| {
        net.trip(4, 0).unwrap();
        net.refusing = Some(2);
        while net.client.is_open() {
            assert!(net.time < ms(60_000), "a shed circuit stays open");
            net.send(request(4, 0), 1);
            net.run(ms(1_000));
        }
    };
    let closers: [(Close, Ending); 4] = [
        (|net| net.client.close(), Ending::Local),
        (|net| net.endpoint.close(net.handle(), b"revoked".to_vec()), Ending::Endpoint { reason: b"revoked".to_vec() }),
        (shed, Ending::Hop { hop: 1, cause: Cause::Busy }),
        (|net| net.run(IDLE_TIMEOUT), Ending::Idle),
    ];
    for (close, ending) in closers {
        let mut net = Network::open(8, Own);
        close(&mut net);
        net.run(ms(100));
        assert_eq!((net.ending(), net.circuit_counts()), (Some(&ending), vec![0; 4]));
        assert_eq!((net.client.deadline(), net.endpoint.deadline(), net.relays[0].deadline()), (None, None, None));
    }
}

#[test]
fn the_circuit_of_a_client_that_vanished_expires() {
    let mut net = Network::open(9, Own);
    net.link = Box::new(|packet| {
        packet.extra = None;
        Vec::new()
    });
    net.run(IDLE_TIMEOUT - ms(1000));
    assert_eq!(net.circuit_counts(), [1; 4]);
    net.run(ms(12_000));
    assert_eq!(net.circuit_counts(), [0; 4]);
}
