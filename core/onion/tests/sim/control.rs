//! Control messages, pings and warnings.

use alibi_onion::client::Event;
use alibi_onion::{MAX_CONTROL_BYTES, Purpose, SendError};
use alibi_proof::Timing::{Echo, Own};
use rand::prelude::*;

use crate::network::*;

#[test]
fn a_message_with_nothing_to_ride_on_leaves_at_the_earliest_deadline_and_costs_one_cell() {
    let mut net = Network::open(1, Echo);
    net.client.send_control(b"later".to_vec(), net.now(CLIENT) + ms(900)).unwrap();
    net.client.send_control(b"sooner".to_vec(), net.now(CLIENT) + ms(500)).unwrap();
    net.run(ms(499));
    assert_eq!(net.log.len(), 0);
    net.run(ms(20));
    assert_eq!(net.controls, [&b"later"[..], b"sooner"]);
    net.run(ms(5000));
    assert_eq!(net.log.len(), 4, "no question or answer");
}

#[test]
fn messages_of_every_size_arrive_whole_or_not_at_all() {
    let mut net = Network::open(2, Own);
    let mut rng = StdRng::seed_from_u64(2);
    net.link = Box::new(move |packet| {
        packet.extra = rng.random_ratio(399, 400).then(|| ms(1).mul_f64(rng.random()));
        Vec::new()
    });
    let mut sent = Vec::new();
    for round in 0..300 {
        let longest = *[1, 300, 3000, MAX_CONTROL_BYTES].choose(&mut net.rng).unwrap();
        let length = if round % 10 == 0 { longest } else { net.rng.random_range(0..longest) };
        let message: Vec<u8> = (0..length).map(|_| net.rng.random()).collect();
        net.client.send_control(message.clone(), net.now(CLIENT) + ms(15)).unwrap();
        net.endpoint.send_control(net.handle(), message.clone(), net.now(ENDPOINT) + ms(15)).unwrap();
        sent.push(message);
        net.send(request(400, 400), 1);
        net.run(ms(10));
    }
    net.run(ms(1000));
    let down = net.events.iter().filter_map(|event| if let Event::Control(bytes) = event { Some(bytes) } else { None });
    for received in [Vec::from_iter(&net.controls), down.collect()] {
        assert!(received.iter().all(|message| sent.contains(message)));
        assert!((260..300).contains(&received.len()), "{} arrived", received.len());
    }
}

#[test]
fn the_queue_is_bounded() {
    let mut net = Network::open(3, Own);
    let later = net.now(CLIENT) + ms(1000);
    assert!(matches!(net.client.send_control(vec![0; MAX_CONTROL_BYTES + 1], later), Err(SendError::TooLong { .. })));
    let refusal = (0..10).find_map(|_| net.client.send_control(vec![0; MAX_CONTROL_BYTES], later).err());
    assert_eq!(refusal, Some(SendError::Full));
}

#[test]
fn each_relay_answers_a_ping() {
    let mut net = Network::open(4, Own);
    (0..3).for_each(|hop| net.client.ping(hop));
    net.run(ms(100));
    let pongs = net.events.iter().map(|event| match event {
        Event::Pong { hop, rtt } => (*hop, (rtt.as_micros() + 500) / 1000),
        other => panic!("{other:?}"),
    });
    assert_eq!(pongs.collect::<Vec<_>>(), [(0, 4), (1, 14), (2, 28)]);
}

#[test]
fn an_endpoint_in_doubt_of_its_place_takes_control_messages_and_no_payload() {
    let mut net = Network::open(12, Own);
    net.endpoint.stand(false);
    assert!(net.trip(400, 400).is_err() && net.served.is_empty());
    net.rebuild();
    net.run(ms(3_000));
    assert!(!net.client.is_open());

    net.route.hops.iter_mut().for_each(|hop| hop.circuit_key = None);
    net.rebuild();
    net.client.send_control(b"claim".to_vec(), net.now(CLIENT)).unwrap();
    net.run(ms(200));
    assert_eq!(net.controls, [b"claim"]);
}

#[test]
fn a_reply_that_is_owed_does_not_leave_an_endpoint_while_its_place_is_in_doubt() {
    let mut net = Network::open(12, Own);
    net.service_time = ms(300);
    let trip = net.send(request(400, 400), 1);
    net.run(ms(200));
    net.endpoint.stand(false);
    net.log.clear();
    net.run(ms(400));
    assert_eq!((net.served.len(), net.sent_by(ENDPOINT)), (1, 0));
    net.endpoint.stand(true);
    net.run(ms(400));
    assert!(net.reply(trip).is_some());
}

#[test]
fn only_an_exit_passes_a_warning_on_and_only_once_for_each_cell_of_its_client() {
    let mut net = Network::open(5, Own);
    for _ in 0..2 {
        net.log.clear();
        net.trip(400, 400).unwrap();
        // A warning is a kind and a link id's hash, so this is what someone who watches every link can forge.
        let mut warnings = Vec::from_iter(net.log.drain(..).filter(|packet| packet.purpose == Purpose::Backward));
        for warning in &mut warnings {
            let alias =
                alibi_base::Hash::of("alibi warning 1", &u64::from_be_bytes(warning.bytes[1..9].try_into().unwrap()));
            warning.bytes = [&[warning.bytes[0] & 0xf0 | 8], &alias.0[..8]].concat();
        }
        warnings.retain(|warning| warning.to != CLIENT);
        warnings.iter().cycle().take(30).for_each(|warning| net.deliver(warning.clone()));
        net.events.clear();
        net.run(ms(100));
        assert_eq!((&net.events[..], net.log.len()), (&[Event::Warned][..], 3));
    }
}

/// An entry that knows when each instance died can then tell which is hers.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_entry_cannot_tell_that_its_client_is_warned() {
    let [calm, warned] = [false, true].map(|is_warned| {
        let mut net = Network::open(5, Own);
        net.log.clear();
        net.trip(400, 400).unwrap();
        let mut warning = net.log.drain(..).find(|packet| packet.from == ENDPOINT).unwrap();
        let alias =
            alibi_base::Hash::of("alibi warning 1", &u64::from_be_bytes(warning.bytes[1..9].try_into().unwrap()));
        warning.bytes = [&[warning.bytes[0] & 0xf0 | 8], &alias.0[..8]].concat();
        if is_warned {
            net.deliver(warning);
        }
        net.run(ms(100));
        assert_eq!(net.events.contains(&Event::Warned), is_warned);
        net.log.iter().filter(|packet| packet.to == CLIENT).count()
    });
    assert_eq!(warned, calm, "a known issue");
}
