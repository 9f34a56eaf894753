//! Round trips among honest nodes, on links that delay, reorder, copy and lose.

use std::time::Duration;

use alibi_onion::client::{Event, Flaw};
use alibi_onion::{CELL_BYTES, MAX_MESSAGE_BYTES, Purpose, SendError, WINDOW};
use alibi_proof::Timings;
use rand::prelude::*;

use crate::network::*;

fn assert_near(measured_us: u32, true_us: u32, slack_us: u32) {
    assert!((true_us..=true_us + slack_us).contains(&measured_us), "{measured_us} us measured for {true_us}");
}

#[test]
fn a_short_round_trip_is_one_cell_each_way_with_control_riding_on_it() {
    let mut net = Network::open(1, false);
    net.service_time = ms(250);
    net.client.send_control(vec![1; 600], net.now(CLIENT) + ms(1000)).unwrap();
    net.endpoint.send_control(net.handle(), vec![2; 600], net.now(ENDPOINT) + ms(1000)).unwrap();
    let timed = net.trip(400, 400).unwrap();

    assert_eq!(net.log.len(), 8);
    assert!(net.log.iter().all(|packet| packet.bytes.len() == CELL_BYTES && packet.tag == 1));
    assert_eq!(net.reply(0), Some(&reply_to(&request(400, 400))));
    assert_eq!(net.controls, [vec![1; 600]]);
    assert!(net.events.contains(&Event::Control(vec![2; 600])));
    assert_near(timed.rtt_us, RTT_US, 5);
    assert_eq!((timed.entry_rtt_us, timed.exit_rtt_us), (None, None));
}

#[test]
fn a_very_slow_service_is_still_timed_and_nothing_is_resent() {
    let mut net = Network::open(2, false);
    net.service_time = ms(20_000);
    assert_near(net.trip(400, 400).unwrap().rtt_us, RTT_US, 100);
    assert_eq!(net.log.iter().filter(|packet| packet.tag != 0).count(), 8);
    assert!(net.sent_by(CLIENT) <= 10, "{} cells, so the queries did not slow down", net.sent_by(CLIENT));
}

#[test]
fn each_end_times_its_leg_and_no_wait_for_a_token_is_subtracted() {
    let mut net = Network::open(3, true);
    net.service_time = ms(100);
    let Timings { rtt_us, entry_rtt_us, exit_rtt_us, .. } = net.trip(400, 400).unwrap();
    assert_near(entry_rtt_us.unwrap(), 4000, 5);
    // The endpoint takes the longer of its two clocks, and one of them is slewed by 8%.
    assert_near(exit_rtt_us.unwrap(), 6480, 5);
    assert_near(rtt_us, RTT_US + 4000 + 6000, 5);
    // The two cells and the trailer cross four links; each outer leg adds an ack, a doorbell and a token.
    assert_eq!(net.log.len(), 3 * 4 + 2 * 3);

    let probe = net.client.probe(net.now(CLIENT)).unwrap();
    net.run(ms(100));
    assert_near(net.outcome(probe).unwrap().rtt_us, RTT_US + 4000 + 6000, 5);
    assert_eq!(net.served, [0], "a probe reaches no service");
}

#[test]
fn a_detour_by_any_one_payload_cell_shows_in_the_times() {
    const DETOUR_US: u32 = 9000;
    for (time_legs, nth) in [false, true].into_iter().flat_map(|legs| (0..4 * (3 + 4)).map(move |nth| (legs, nth))) {
        let (mut net, mut count) = (Network::open(4, time_legs), 0..);
        net.link = Box::new(move |packet| {
            if packet.tag != 0 && count.next() == Some(nth) {
                packet.extra = Some(Duration::from_micros(DETOUR_US.into()));
            }
            Vec::new()
        });
        let timed = net.trip(3000, 4000).unwrap();
        let link = net.log.iter().find(|packet| packet.extra != Some(Duration::ZERO)).unwrap().link();
        assert!(timed.rtt_us >= RTT_US + DETOUR_US, "{timed:?} for cell {nth}");
        if time_legs {
            assert_eq!(timed.entry_rtt_us.unwrap() >= 4000 + DETOUR_US, link == 0, "{timed:?} for link {link}");
            assert_eq!(timed.exit_rtt_us.unwrap() >= 6000 + DETOUR_US, link == 3, "{timed:?} for link {link}");
        }
    }
}

#[test]
fn losing_any_one_packet_spoils_the_round_trip_but_not_its_reply() {
    for (time_legs, bytes) in [(false, 400), (false, 2048), (true, 400), (true, 2048)] {
        let mut clean = Network::open(5, time_legs);
        clean.trip(bytes, bytes as u32).unwrap();
        for nth in 0..clean.log.len() {
            let mut net = Network::open(5, time_legs);
            net.drop_nth(nth, |_| true);
            let outcome = net.trip(bytes, bytes as u32);
            assert!(matches!(outcome, Err(Flaw::Lost | Flaw::NoAck | Flaw::NoTrailer)), "{outcome:?} for packet {nth}");
            assert_eq!(net.reply(0), clean.reply(0));
            assert_eq!(net.served, [0]);
        }
    }
}

#[test]
fn the_endpoint_sends_a_reply_once_unless_it_is_asked() {
    let mut net = Network::open(6, true);
    net.link = Box::new(|packet| {
        packet.extra =
            packet.extra.filter(|_| packet.to != CLIENT && (packet.from, packet.purpose) != (3, Purpose::Ack));
        Vec::new()
    });
    assert_eq!(net.trip(400, 5000), Err(Flaw::TimedOut));
    assert_eq!(net.log.iter().filter(|packet| packet.from == ENDPOINT && packet.tag != 0).count(), 5);
    assert_eq!(net.log.iter().filter(|packet| packet.from == CLIENT && packet.tag != 0).count(), 1);
}

#[test]
fn a_client_that_stops_at_a_flaw_lets_no_resend_leave_either_end() {
    for loser in [CLIENT, ENDPOINT] {
        let mut net = Network::open(7, false);
        net.react = |event, client| {
            if matches!(event, Event::Spoiled { .. }) {
                client.stop_payload();
            }
        };
        net.drop_nth(0, move |packet| packet.from == loser);
        assert_eq!(net.trip(400, 400), Err(Flaw::Lost));
        assert_eq!(net.log.iter().filter(|packet| packet.from == loser && packet.tag != 0).count(), 1);

        assert_eq!(net.client.send(net.now(CLIENT), vec![], 2, TIMEOUT), Err(SendError::NoPayload));
        net.client.send_control(b"claim".to_vec(), net.now(CLIENT)).unwrap();
        net.run(ms(100));
        assert_eq!(net.controls, [b"claim"]);
    }
}

#[test]
fn stopping_cuts_a_long_request_short_and_each_cell_that_left_was_announced() {
    let mut net = Network::open(8, false);
    let trip = net.send(request(MAX_MESSAGE_BYTES, 1), 1);
    net.run(ms(3));
    net.client.stop_payload();
    let before = net.sent_by(CLIENT);
    net.run(TIMEOUT);
    assert!((16..=17).contains(&before), "a burst and then one cell each gap, not {before}");
    assert_eq!(net.sent_by(CLIENT), before);
    assert_eq!(net.events.iter().filter(|event| matches!(event, Event::PayloadSent { .. })).count(), before);
    assert_eq!((net.outcome(trip), net.served.len()), (Err(Flaw::Stopped), 0));
}

#[test]
fn limits_are_refusals() {
    let mut net = Network::open(9, false);
    let now = net.now(CLIENT);
    let too_long = net.client.send(now, vec![0; MAX_MESSAGE_BYTES + 1], 1, TIMEOUT);
    assert!(matches!(too_long, Err(SendError::TooLong { .. })));
    (0..WINDOW).for_each(|_| _ = net.send(Vec::new(), 1));
    assert_eq!(net.client.send(now, vec![], 1, TIMEOUT), Err(SendError::Full));
    net.run(ms(200) * (WINDOW / 256));
    assert!((0..WINDOW).all(|trip| net.outcome(trip).is_ok() && net.reply(trip) == Some(&vec![])));
    assert!(net.trip(MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES as u32).is_ok());

    net.client.send_control(vec![], net.now(CLIENT)).unwrap();
    net.run(ms(100));
    assert_eq!(net.endpoint.buffered_bytes(), 0, "the client's next cell frees what is done");
}

/// Delays, copies, corrupts and loses packets at random.
fn storm(seed: u64) -> impl FnMut(&mut Packet) -> Vec<Packet> {
    let mut rng = StdRng::seed_from_u64(seed);
    move |packet| {
        let longest_us =
            *[2000, 40_000, 900_000].choose_weighted(&mut rng, |us| 100_000_000 / us / us * 50 + 1).unwrap();
        packet.extra = Some(Duration::from_micros(rng.random_range(0..longest_us)));
        let mut copy =
            Packet { extra: packet.extra.map(|extra| extra + ms(rng.random_range(1..50))), ..packet.clone() };
        match rng.random_range(0..400) {
            0 => packet.extra = None,
            1..5 => return vec![copy],
            5..10 => {
                (copy.extra, *copy.bytes.choose_mut(&mut rng).unwrap()) = (Some(Duration::ZERO), rng.random());
                // A copy that still opens would be the cell itself, arriving sooner than the log says.
                return Vec::from_iter(
                    (copy.bytes != packet.bytes && copy.bytes[..9] == packet.bytes[..9]).then_some(copy),
                );
            }
            _ => {}
        }
        Vec::new()
    }
}

#[test]
fn in_a_storm_no_time_is_below_the_truth_and_no_request_runs_twice() {
    let (mut timed_count, mut flawed_count) = (0, 0);
    for seed in 0..60 {
        let mut net = Network::open(seed, seed % 2 == 0);
        net.link = Box::new(storm(seed));
        let mut requests = Vec::new();
        for tag in 1..=40 {
            let mut size = || *[4, 400, 1024, 1025, 9000].choose(&mut net.rng).unwrap();
            requests.push(request(size(), size() as u32));
            net.service_time = ms(*[0, 5, 700].choose(&mut net.rng).unwrap());
            net.send(requests.last().unwrap().clone(), tag);
            let pause = ms(net.rng.random_range(0..60));
            net.run(pause);
        }
        net.run(TIMEOUT);
        net.served.sort();
        assert_eq!(net.served, Vec::from_iter(0..40), "seed {seed}");
        for (trip, request) in (0..).zip(&requests) {
            assert_eq!(net.reply(trip), Some(&reply_to(request)), "seed {seed}");
            match net.outcome(trip) {
                Ok(timed) => {
                    timed_count += 1;
                    check_against_the_log(&net, u64::from(trip) + 1, request, timed);
                }
                Err(_) => flawed_count += 1,
            }
        }
    }
    assert!(timed_count > 1500 && flawed_count > 100, "{timed_count} timed and {flawed_count} flawed");
}

fn check_against_the_log(net: &Network, tag: u64, request: &[u8], timed: Timings) {
    let cells: Vec<_> = net.log.iter().filter(|packet| packet.tag == tag).collect();
    let expected = request.len().div_ceil(1024) + reply_to(request).len().div_ceil(1024);
    assert_eq!(cells.len(), 4 * expected, "a timed round trip had a cell lost or resent");
    for cell in cells {
        let extra_us = cell.extra.expect("a timed round trip lost a cell").as_micros() as u32;
        assert!(timed.rtt_us >= RTT_US + extra_us, "{timed:?} hides {extra_us} us");
        let leg_us = [timed.entry_rtt_us, None, None, timed.exit_rtt_us][cell.link()];
        assert!(
            leg_us.is_none_or(|us| us >= 2 * LINK_US[cell.link()] as u32 + extra_us),
            "{timed:?} hides {extra_us} us"
        );
    }
}
