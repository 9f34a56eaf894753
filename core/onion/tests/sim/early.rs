//! What a circuit does within its first round trip: early cells, and the handshake's own times.

use alibi_onion::CELL_BYTES;
use alibi_onion::client::Event;
use alibi_proof::Timing::{Echo, Own};

use crate::network::*;

/// Says a word behind the create, and runs until the endpoint could have it and the client cannot have her welcome.
fn speak_early(net: &mut Network, answer_cells: u8) {
    net.client.send_control(b"word".to_vec(), net.now(CLIENT)).unwrap();
    net.client.send_early(answer_cells);
    net.run(ms(net.least_us().iter().sum::<u32>().div_ceil(2_000).into()) + ms(1));
}

#[test]
fn an_early_message_is_answered_within_the_first_round_trip() {
    for (shape, timing) in every_circuit() {
        let mut net = Network::shaped(1, timing, shape);
        speak_early(&mut net, 2);
        assert_eq!(net.controls, [b"word"]);
        net.endpoint.send_control(net.handle(), vec![7; 1_500], net.now(ENDPOINT)).unwrap();
        net.run(net.time);
        assert_eq!(net.events[1..], [Event::Control(vec![7; 1_500])], "{shape}");
    }
}

#[test]
fn cells_that_overtake_the_create_or_its_answer_on_any_link_wait_for_it() {
    for (link, kind) in (0..4).flat_map(|link| [(link, 0), (link, 1)]) {
        let mut net = Network::new(7, Own);
        net.link = Box::new(move |packet| {
            packet.extra = Some(ms(5) * u32::from((packet.link(), packet.bytes[0] & 0xf) == (link, kind)));
            Vec::new()
        });
        speak_early(&mut net, 2);
        net.run(ms(5) * u32::from(kind == 0));
        assert_eq!(net.controls, [b"word"]);
        net.endpoint.send_control(net.handle(), vec![7; 1_500], net.now(ENDPOINT)).unwrap();
        net.run(ms(23));
        assert_eq!(net.events[1..], [Event::Control(vec![7; 1_500])], "link {link}, kind {kind}");
    }
}

#[test]
fn an_address_that_never_answers_gets_no_more_datagrams_than_it_sent() {
    for asked in [0, 1, 3, 200] {
        let mut net = Network::new(2, Own);
        net.link = Box::new(|packet| {
            packet.extra.take_if(|_| packet.to == CLIENT);
            Vec::new()
        });
        speak_early(&mut net, asked);
        net.endpoint.send_control(net.handle(), vec![7; 30_000], net.now(ENDPOINT)).unwrap();
        net.run(ms(60));
        let count = |from, to| net.log.iter().filter(|packet| (packet.from, packet.to) == (from, to)).count();
        assert_eq!([count(CLIENT, 1), count(1, CLIENT)], [1 + usize::from(asked.min(8)); 2]);
    }
}

#[test]
fn an_early_cell_that_is_copied_or_altered_goes_no_further_and_no_mark_outlasts_a_relay() {
    for place in (9..CELL_BYTES).step_by(3) {
        let mut net = Network::new(3, Own);
        net.link = Box::new(move |packet| {
            let copies = vec![packet.clone(); 2 * usize::from(packet.from == CLIENT && packet.bytes[0] & 0xf == 9)];
            packet.bytes[place] ^= u8::from(!copies.is_empty());
            copies
        });
        let mut calm = Network::new(3, Own);
        let passed = [&mut net, &mut calm].map(|net| {
            speak_early(net, 1);
            assert_eq!(net.controls, [b"word"]);
            Vec::from_iter(net.log.iter().filter(|packet| packet.from == 1).map(|packet| packet.bytes.clone()))
        });
        assert!(passed[0] == passed[1], "byte {place}");
    }
}

#[test]
fn a_circuit_to_an_identity_key_sends_nothing_early() {
    let mut net = Network::new(4, Own);
    net.route.hops[3].circuit_key = None;
    net.rebuild();
    speak_early(&mut net, 1);
    assert_eq!(net.log.iter().filter(|packet| packet.from == CLIENT).count(), 1);
    net.run(ms(100));
    assert_eq!(net.controls, [b"word"]);
}

#[test]
fn the_handshake_shows_a_slow_link_in_its_own_stage() {
    for (shape, timing) in every_circuit() {
        for (link, is_forward) in (0..=shape.len()).flat_map(|link| [(link, true), (link, false)]) {
            let mut net = Network::shaped(5, timing, shape);
            net.link = Box::new(move |packet| {
                packet.extra =
                    Some(ms(5) * u32::from(packet.link() == link && (packet.from < packet.to) == is_forward));
                Vec::new()
            });
            let (stages, mut expected) = (handshake_stages(&mut net), net.least_us());
            expected[net.stage_of(link)] += 5_000;
            assert_eq!(stages.len(), expected.len());
            let is_near = |(timed, least): (&u32, &u32)| (*least..least + 100).contains(timed);
            assert!(stages.iter().zip(&expected).all(is_near), "{shape} {timing:?}: {stages:?} for {expected:?}");
        }
    }
}

#[test]
fn under_echo_a_clock_that_stops_does_not_shorten_the_handshake() {
    let mut net = Network::shaped(6, Echo, "vvL");
    net.warps.push(Warp { from: ms(1), lasts: ms(4), percent: 0 });
    assert!(handshake_stages(&mut net)[0] >= net.least_us()[0]);
}

fn handshake_stages(net: &mut Network) -> Vec<u32> {
    net.react = |event, client| {
        if matches!(event, Event::Ready { .. }) {
            client.probe(Default::default()).unwrap();
        }
    };
    net.run(ms(300));
    net.client.take_handshake_times().unwrap().stages.to_vec()
}
