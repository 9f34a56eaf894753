//! Round trips among honest nodes, on links that delay, reorder, copy and lose.

use std::time::Duration;

use alibi_onion::client::{Event, Flaw};
use alibi_onion::{CELL_BYTES, MAX_MESSAGE_BYTES, Purpose, SendError, WINDOW};
use alibi_proof::Timing::{Echo, Own};
use rand::prelude::*;

use crate::network::*;

fn assert_near(measured_us: u32, true_us: u32, slack_us: u32) {
    assert!((true_us..=true_us + slack_us).contains(&measured_us), "{measured_us} us measured for {true_us}");
}

#[test]
fn a_short_round_trip_is_one_cell_each_way_with_control_riding_on_it() {
    let mut net = Network::open(1, Own);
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
    assert_eq!(*timed.stages, [timed.rtt_us]);
}

#[test]
fn a_very_slow_service_is_still_timed_and_nothing_is_resent() {
    let mut net = Network::open(2, Own);
    net.service_time = ms(20_000);
    assert_near(net.trip(400, 400).unwrap().rtt_us, RTT_US, 100);
    assert_eq!(net.log.iter().filter(|packet| packet.tag != 0).count(), 8);
    assert!(net.sent_by(CLIENT) <= 10, "{} cells, so the queries did not slow down", net.sent_by(CLIENT));
}

#[test]
fn a_probe_is_timed_as_payload_is_and_reaches_no_service() {
    for (shape, timing) in every_circuit() {
        let mut net = Network::shaped(3, timing, shape).opened();
        let (timed, probe) = (net.trip(400, 400).unwrap(), net.client.probe(net.now(CLIENT)).unwrap());
        net.run(ms(300));
        for (stage, least_us) in net.least_us().into_iter().enumerate() {
            assert_near(timed.stages[stage], least_us, 50);
            assert_near(net.outcome(probe).unwrap().stages[stage], least_us, 50);
        }
        assert_eq!(net.served, [0]);
    }
}

#[test]
fn a_detour_by_any_one_payload_cell_shows_in_its_own_stage_and_no_other() {
    const DETOUR_US: u32 = 9000;
    for (shape, timing) in every_circuit() {
        for nth in 0..(shape.len() + 1) * (3 + 4) {
            let (mut net, mut count) = (Network::shaped(4, timing, shape).opened(), 0..);
            net.link = Box::new(move |packet| {
                if packet.tag != 0 && count.next() == Some(nth) {
                    packet.extra = Some(Duration::from_micros(DETOUR_US.into()));
                }
                Vec::new()
            });
            let timed = net.trip(2_800, 3_800).unwrap();
            let link = net.log.iter().find(|packet| packet.extra != Some(Duration::ZERO)).unwrap().link();
            for (stage, least_us) in net.least_us().into_iter().enumerate() {
                assert_near(timed.stages[stage], least_us + DETOUR_US * u32::from(stage == net.stage_of(link)), 1_800);
            }
        }
    }
}

#[test]
fn losing_any_one_payload_packet_spoils_the_round_trip_but_not_its_reply() {
    for ((shape, timing), bytes) in every_circuit().flat_map(|circuit| [(circuit, 400), (circuit, 2048)]) {
        let mut clean = Network::shaped(5, timing, shape).opened();
        clean.trip(bytes, bytes as u32).unwrap();
        for (nth, lost) in clean.log.iter().enumerate() {
            let mut net = Network::shaped(5, timing, shape).opened();
            net.drop_nth(nth, |_| true);
            match net.trip(bytes, bytes as u32) {
                // Only a question or an answer can be done without, and those stay in the first stage.
                Ok(timed) if lost.tag == 0 && timing == Echo && net.stage_of(lost.link()) == 0 => {
                    net.check_against_the_log(1, &request(bytes, bytes as u32), timed)
                }
                outcome => assert_eq!(outcome, Err(Flaw::Lost), "{shape}, {timing:?}, packet {nth}"),
            }
            assert_eq!(net.reply(0), clean.reply(0));
            assert_eq!(net.served, [0]);
        }
    }
}

#[test]
fn a_withheld_list_of_holds_is_a_flaw_of_its_own_round_trip() {
    for (shape, timing) in every_circuit() {
        let (mut net, mut has_replied) = (Network::shaped(5, timing, shape).opened(), false);
        // Two lists do not fit beside a whole chunk, so the reply's next cell has holds.
        net.link = Box::new(move |packet| {
            if packet.from == ENDPOINT && std::mem::replace(&mut has_replied, packet.tag == 1) {
                packet.extra = None;
            }
            Vec::new()
        });
        let reply_bytes = net.route.chunk_bytes() as u32;
        assert_eq!(net.trip(MAX_MESSAGE_BYTES, reply_bytes), Err(Flaw::Lost), "{shape}, {timing:?}");
        assert!(net.reply(0).is_some() && net.log.iter().all(|packet| packet.tag == 0 || packet.extra.is_some()));
        let next = net.send(request(400, 400), 2);
        net.run(ms(500));
        assert!(net.outcome(next).is_ok(), "the next round trip has its own timings");
    }
}

#[test]
fn a_cells_delays_on_the_links_of_one_stage_add_up() {
    for (seed, (shape, timing)) in (0..160).zip(every_circuit().cycle()) {
        let (mut net, mut rng) = (Network::shaped(seed, timing, shape).opened(), StdRng::seed_from_u64(seed));
        net.link = Box::new(move |packet| {
            packet.extra = Some(Duration::from_micros(rng.random_range(0..4_000) * packet.tag));
            Vec::new()
        });
        let (timed, least_us) = (net.trip(400, 400).unwrap(), net.least_us());
        for (stage, least_us) in least_us.into_iter().enumerate() {
            let [out_us, back_us] = [Purpose::Forward, Purpose::Backward].map(|way| {
                let cells = net.log.iter().filter(|cell| cell.purpose == way && net.stage_of(cell.link()) == stage);
                cells.map(|cell| cell.extra.unwrap().as_micros() as u32).sum::<u32>()
            });
            // Under `echo` the request and the reply are in different pairs of the first stage.
            let added_us = if (timing, stage) == (Echo, 0) { out_us.max(back_us) } else { out_us + back_us };
            assert_near(timed.stages[stage], least_us + added_us, 60);
        }
    }
}

#[test]
fn the_endpoint_sends_a_reply_once_unless_it_is_asked() {
    let mut net = Network::open(6, Own);
    net.link = Box::new(|packet| {
        packet.extra = packet.extra.filter(|_| packet.to != CLIENT);
        Vec::new()
    });
    assert_eq!(net.trip(400, 5000), Err(Flaw::TimedOut));
    assert_eq!(net.log.iter().filter(|packet| packet.from == ENDPOINT && packet.tag != 0).count(), 5);
    assert_eq!(net.log.iter().filter(|packet| packet.from == CLIENT && packet.tag != 0).count(), 1);
}

#[test]
fn a_client_that_stops_at_a_flaw_lets_no_resend_leave_either_end() {
    for (loser, timing) in [(CLIENT, Own), (ENDPOINT, Own), (CLIENT, Echo), (ENDPOINT, Echo)] {
        let mut net = Network::open(7, timing);
        net.react = |event, client| {
            if matches!(event, Event::Spoiled { .. }) {
                client.stop_payload();
            }
        };
        net.drop_nth(0, move |packet| packet.from == loser && packet.tag != 0);
        assert_eq!(net.trip(400, 400), Err(Flaw::Lost));
        assert_eq!(net.log.iter().filter(|packet| packet.from == loser && packet.tag != 0).count(), 1);

        assert_eq!(net.client.send(net.now(CLIENT), vec![], 2, TIMEOUT), Err(SendError::NoPayload));
        net.client.send_control(b"claim".to_vec(), net.now(CLIENT)).unwrap();
        net.run(ms(100));
        assert_eq!(net.controls, [b"claim"]);
    }
}

#[test]
fn a_stop_keeps_back_the_replies_that_have_yet_to_leave_even_if_its_first_word_is_lost() {
    for is_lost in [false, true] {
        let mut net = Network::open(7, Own);
        net.service_time = ms(400);
        let slow = net.send(request(400, 400), 1);
        net.run(ms(100));
        net.service_time = ms(0);
        let prompt = net.send(request(400, 400), 2);
        net.run(ms(5));
        if is_lost {
            net.drop_nth(0, |packet| packet.from == CLIENT);
        }
        net.client.stop_both_ways(net.now(CLIENT));
        net.run(ms(1000));
        assert!(net.outcome(prompt).is_ok() && net.outcome(slow).is_err());
        assert!(!net.log.iter().any(|packet| packet.from == ENDPOINT && packet.tag == 1));
    }
}

#[test]
fn stopping_cuts_a_long_request_short_and_each_cell_that_left_was_announced() {
    let mut net = Network::open(8, Own);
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
fn the_longest_message_crosses_every_circuit() {
    for (shape, timing) in every_circuit() {
        let (mut net, longest) = (Network::shaped(9, timing, shape).opened(), MAX_MESSAGE_BYTES as u32);
        let timed = net.trip(MAX_MESSAGE_BYTES, longest).unwrap();
        assert_eq!(net.reply(0), Some(&reply_to(&request(MAX_MESSAGE_BYTES, longest))));
        net.check_against_the_log(1, &request(MAX_MESSAGE_BYTES, longest), timed);
        // The endpoint's hold is by the slower of its clocks, and a mid-reply cell waits a millisecond for its question.
        timed.stages.iter().zip(net.least_us()).for_each(|(us, least_us)| assert_near(*us, least_us, 1_100));
    }
}

#[test]
fn a_pair_of_over_thirty_seconds_and_a_sleep_in_flight_have_no_time() {
    for timing in [Own, Echo] {
        let mut net = Network::shaped(9, timing, "vLv").opened();
        let outcomes = [29_800, 30_000].map(|service_ms| {
            net.service_time = ms(service_ms);
            let trip = net.client.send(net.now(CLIENT), request(400, 400), 1, 2 * TIMEOUT).unwrap();
            net.run(2 * TIMEOUT);
            net.outcome(trip).map(drop)
        });
        assert_eq!(outcomes, [Ok(()), Err(Flaw::Overlong)]);

        net.service_time = ms(100);
        let trip = net.send(request(400, 400), 1);
        net.run(ms(50));
        net.asleep_ns[CLIENT] = 200_000;
        net.run(ms(300));
        assert_eq!(net.outcome(trip).err(), (timing == Own).then_some(Flaw::Slept));
    }
}

#[test]
fn limits_are_refusals() {
    let mut net = Network::open(9, Own);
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

#[test]
fn in_a_storm_no_time_is_below_the_truth_and_no_request_runs_twice() {
    let (mut timed_count, mut flawed_count) = (0, 0);
    for (seed, (shape, timing)) in (0..60).zip(every_circuit().cycle()) {
        let mut net = Network::shaped(seed, timing, shape).opened();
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
                    net.check_against_the_log(u64::from(trip) + 1, request, timed);
                }
                Err(_) => flawed_count += 1,
            }
        }
    }
    assert!(timed_count > 1500 && flawed_count > 100, "{timed_count} timed and {flawed_count} flawed");
}

#[test]
fn queries_for_late_replies_do_not_hold_those_replies_up() {
    let mut net = Network::open(1, Own);
    net.trip(400, 400).unwrap();
    net.client.set_pace(ms(40));
    // The service stalls for a second, so replies gather behind the pace.
    for number in 0..200 {
        net.service_time = ms(1_000).saturating_sub(ms(50 * number));
        net.send(request(400, 400), 1);
        net.run(ms(50));
    }
    net.run(ms(500));
    assert_eq!((1..=200).filter(|trip| net.reply(*trip).is_some()).count(), 200);
}
