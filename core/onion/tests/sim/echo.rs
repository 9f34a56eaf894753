//! The first stage by the first anchor's clock alone, whatever the client's does.

use std::time::Duration;

use alibi_onion::client::{Event, Flaw};
use alibi_onion::{Direction, MAX_MESSAGE_BYTES, Purpose};
use alibi_proof::Timing::{self, Echo, Own};
use rand::prelude::*;

use crate::network::*;

/// The first anchor is a near landmark, a far one, or the endpoint.
const SHAPES: [&str; 3] = ["vLv", "vvLvL", "vvv"];

fn echoed(seed: u64, shape: &str) -> Network {
    Network::shaped(seed, Echo, shape).opened()
}

/// Delays the `nth` of the packets that match.
fn delay_nth(net: &mut Network, nth: usize, delay: Duration, matches: impl Fn(&Packet) -> bool + 'static) {
    let mut count = 0..;
    net.link = Box::new(move |packet| {
        packet.extra = Some(delay * u32::from(matches(packet) && count.next() == Some(nth)));
        Vec::new()
    });
}

#[test]
fn a_round_trip_costs_two_questions_which_go_no_further_than_the_first_anchor() {
    let mut net = echoed(1, "vLv");
    net.service_time = ms(250);
    let timed = net.trip(400, 400).unwrap();
    assert_eq!((net.log.len(), net.sent_by(ENDPOINT), net.sent_by(CLIENT)), (8 + 2 * 4, 1, 3));
    assert_eq!(timed.rtt_us, timed.stages.iter().sum());
    assert!((14_000..14_020).contains(&timed.stages[0]), "the service's time is in no pair: {timed:?}");
}

#[test]
fn one_question_ends_a_round_trip_and_cues_the_next() {
    let mut net = echoed(2, "vLv");
    net.react = |event, client| {
        if let Event::Replied { trip: 0..9, .. } = event {
            let (_, now) = client.far_reading().unwrap();
            client.send(now, request(400, 400), 1, TIMEOUT).unwrap();
        }
    };
    net.trip(400, 400).unwrap();
    assert!((0..10).all(|trip| net.outcome(trip).is_ok_and(|timed| timed.stages[0] < 14_020)));
    assert_eq!(net.log.len(), 10 * (8 + 4) + 4);
}

#[test]
fn a_deferred_answer_comes_with_the_next_cue_or_in_the_end_and_lengthens_no_time() {
    for shape in SHAPES {
        let mut net = echoed(14, shape);
        net.client.defer_answers(ms(900));
        let least_us = net.least_us()[0];
        for tag in 1..=10 {
            net.send(request(400, 400), tag);
            net.run(ms(300));
            assert_eq!(net.client.untimed().count(), 1);
        }
        let answers = |net: &Network| net.log.iter().filter(|packet| (packet.to, packet.tag) == (CLIENT, 0)).count();
        assert_eq!(answers(&net), 10);
        net.run(ms(1_000));
        assert_eq!((answers(&net), net.client.untimed().count()), (11, 0));
        for trip in 0..10 {
            let timed = net.outcome(trip).unwrap();
            assert!(timed.stages[0] < least_us + 50, "{timed:?}");
            net.check_against_the_log(u64::from(trip) + 1, &request(400, 400), timed);
        }
    }
}

#[test]
fn a_deferred_answer_can_be_had_at_once_and_hides_no_detour_or_lost_question() {
    for (shape, loses) in SHAPES.into_iter().flat_map(|shape| [(shape, false), (shape, true)]) {
        let mut net = echoed(15, shape);
        net.client.defer_answers(ms(900));
        match loses {
            true => net.drop_nth(1, |packet| (packet.link(), packet.purpose, packet.tag) == (0, Purpose::Forward, 0)),
            false => delay_nth(&mut net, 0, ms(9), |packet| (packet.to, packet.tag) == (CLIENT, 1)),
        }
        let trip = net.send(request(400, 400), 1);
        net.run(ms(500));
        net.client.defer_answers(Duration::ZERO);
        net.run(ms(100));
        let added_ms = net.outcome(trip).map(|timed| (timed.stages[0] - net.least_us()[0]) / 1000);
        assert_eq!(added_ms, if loses { Err(Flaw::NoEcho) } else { Ok(9) });
    }
}

#[test]
fn a_long_message_shares_its_questions_and_a_longer_wait_shares_more() {
    let questions = [(1, MAX_MESSAGE_BYTES, 0), (1, 4, MAX_MESSAGE_BYTES), (4, 4, MAX_MESSAGE_BYTES)];
    let questions = questions.map(|(wait_ms, bytes, reply_bytes)| {
        let mut net = echoed(3, "vLv");
        net.client.set_echo_wait(ms(wait_ms));
        let first_us = net.trip(bytes, reply_bytes as u32).unwrap().stages[0];
        assert!(u64::from(first_us) < 14_020 + wait_ms * 1000, "{first_us}");
        net.log.iter().filter(|packet| (packet.from, packet.tag) == (CLIENT, 0)).count()
    });
    assert!(questions[0] <= 17 && questions[1] <= 17 && questions[2] <= 6, "{questions:?}");
}

#[test]
fn the_lease_gets_the_endpoints_clock_as_the_last_reply_cell_left() {
    let mut net = echoed(4, "vLv");
    let before_us = net.now(ENDPOINT).raw_ns / 1000;
    assert!(net.client.far_reading().is_some_and(|(welcomed_us, _)| (1..before_us).contains(&welcomed_us)));
    net.service_time = ms(500);
    net.trip(400, MAX_MESSAGE_BYTES as u32).unwrap();
    let Some(&Event::Finished { left_us, .. }) = net.events.last() else { panic!("{:?}", net.events.last()) };
    // The cue, the way out, the service, and 59 gaps after the first burst.
    assert!((0..200).contains(&(left_us - before_us - 14_000 - 17_000 - 500_000 - 14_750)), "{left_us}");
}

/// A reply's detour on her own link, for all of which her clocks stand still. They then catch up.
fn hidden_detour(timing: Timing, shape: &str, percent: u32) -> u32 {
    let mut net = Network::shaped(5, timing, shape).opened();
    let (detour, least_us) = (ms(12), net.least_us());
    let cue = Duration::from_micros(if timing == Echo { least_us[0].into() } else { 0 });
    let from = net.time + cue + Duration::from_micros(least_us.iter().sum::<u32>().into()) - ms(1);
    let catching_up = Warp { from: from + detour + ms(2), lasts: detour * 100 / (percent - 100), percent };
    net.warps = vec![Warp { from, lasts: detour, percent: 0 }, catching_up];
    delay_nth(&mut net, 0, detour, |packet| (packet.to, packet.tag) == (CLIENT, 1));
    net.trip(400, 400).unwrap().stages[0] - least_us[0]
}

#[test]
fn a_clock_that_stops_and_catches_up_hides_a_detour_from_own_and_never_from_echo() {
    for (shape, percent) in SHAPES.into_iter().flat_map(|shape| [102, 125, 150, 100_000].map(|rate| (shape, rate))) {
        assert!(hidden_detour(Own, shape, percent) < 100, "the clock does stop for the whole detour");
        assert!((12_000..12_100).contains(&hidden_detour(Echo, shape, percent)));
    }
}

/// Stops, crawls, races and leaps, one after another for some seconds.
fn wild_clock(rng: &mut StdRng, mut from: Duration) -> Vec<Warp> {
    let mut warp = || {
        let (percent, longest_us) = *[(0, 60_000), (10, 60_000), (150, 200_000), (2_000_000, 10)].choose(rng).unwrap();
        let warp = Warp { from, lasts: Duration::from_micros(rng.random_range(1..longest_us)), percent };
        from += warp.lasts + ms(rng.random_range(0..30));
        warp
    };
    (0..60).map(|_| warp()).collect()
}

#[test]
fn in_a_storm_no_clock_of_hers_brings_a_time_below_the_truth() {
    let mut timed_count = 0;
    for (seed, shape) in (0..90).zip(SHAPES.into_iter().cycle()) {
        let (mut net, mut requests) = (echoed(seed, shape), Vec::new());
        (net.link, net.warps) = (Box::new(storm(seed)), wild_clock(&mut net.rng, net.time));
        if seed >= 45 {
            net.client.defer_answers(ms(900));
            net.client.set_cue_life(ms(30));
        }
        for tag in 1..=40 {
            let mut size = || *[4, 400, 1025, 9000].choose(&mut net.rng).unwrap();
            requests.push(request(size(), size() as u32));
            net.service_time = ms(*[0, 5, 300].choose(&mut net.rng).unwrap());
            net.send(requests.last().unwrap().clone(), tag);
            let pause = ms(net.rng.random_range(0..60));
            net.run(pause);
        }
        net.run(2 * TIMEOUT);
        for (trip, request) in (0..).zip(&requests) {
            if let Ok(timed) = net.outcome(trip) {
                timed_count += 1;
                net.check_against_the_log(u64::from(trip) + 1, request, timed);
            }
        }
    }
    assert!(timed_count > 1_800, "only {timed_count} were timed");
}

#[test]
fn a_question_answers_for_no_cell_that_came_after_it() {
    // The cell that is late on her link left the anchor first, and later ones have their echoes before it comes.
    for (shape, nth) in SHAPES.into_iter().flat_map(|shape| [0, 7, 19].map(|nth| (shape, nth))) {
        let mut net = echoed(6, shape);
        net.warps = vec![Warp { from: net.time, lasts: ms(1_000), percent: 0 }];
        net.client.set_pace(Duration::ZERO);
        delay_nth(&mut net, nth, ms(70), |packet| (packet.to, packet.tag) == (CLIENT, 1));
        let other = net.send(request(4, 20_000), 1);
        net.run(ms(5));
        net.send(request(4, 400), 2);
        net.run(ms(2_000));
        assert!(net.outcome(other).unwrap().stages[0] >= net.least_us()[0] + 70_000);
        assert!(net.outcome(other + 1).unwrap().stages[0] < net.least_us()[0] + 100);
    }
}

#[test]
fn a_late_cue_or_question_counts_and_a_late_last_answer_does_not() {
    let cases =
        [(Purpose::Forward, 0, 0), (Purpose::Backward, 0, 9), (Purpose::Forward, 1, 9), (Purpose::Backward, 1, 0)];
    for (shape, (purpose, nth, added_ms)) in SHAPES.into_iter().flat_map(|shape| cases.map(|case| (shape, case))) {
        let mut net = echoed(7, shape);
        delay_nth(&mut net, nth, ms(9), move |packet| (packet.link(), packet.purpose, packet.tag) == (0, purpose, 0));
        let added_us = net.trip(400, 400).unwrap().stages[0] - net.least_us()[0];
        assert!((0..50).contains(&(added_us - added_ms * 1000)), "{added_us} us for {purpose:?} {nth}");
    }
}

#[test]
fn a_lost_cue_or_answer_costs_no_proof_and_a_lost_echo_counts_until_the_next() {
    let cases = [(Purpose::Forward, 0), (Purpose::Backward, 0), (Purpose::Forward, 1), (Purpose::Backward, 1)];
    for (shape, (purpose, nth)) in SHAPES.into_iter().flat_map(|shape| cases.map(|case| (shape, case))) {
        let mut net = echoed(8, shape);
        net.drop_nth(nth, move |packet| (packet.link(), packet.purpose, packet.tag) == (0, purpose, 0));
        let added_us = net.trip(400, 400).unwrap().stages[0] - net.least_us()[0];
        assert_eq!(added_us > 50, (purpose, nth) == (Purpose::Forward, 1), "{added_us} us for {purpose:?} {nth}");
    }
}

#[test]
fn with_no_answer_no_request_leaves_and_no_reply_has_a_time() {
    for answered in [0, 1] {
        let (mut net, mut count) = (echoed(9, "vLv"), 0..);
        net.link = Box::new(move |packet| {
            packet.extra =
                packet.extra.filter(|_| (packet.to, packet.tag) != (CLIENT, 0) || count.next() < Some(answered));
            Vec::new()
        });
        assert_eq!(net.trip(400, 400), Err([Flaw::TimedOut, Flaw::NoEcho][answered]));
        assert_eq!((net.served.len(), net.events.contains(&Event::Unanswered)), (answered, true));
        assert!(net.sent_by(CLIENT) < 30, "{} cells, so the questions did not slow down", net.sent_by(CLIENT));
    }
}

#[test]
fn held_or_stopped_payload_stays_though_its_cue_has_come() {
    for stops in [false, true] {
        let mut net = echoed(10, "vLv");
        let trip = net.send(request(400, 400), 1);
        net.run(ms(5));
        if stops {
            net.client.stop_payload()
        } else {
            net.client.hold_payload(true)
        }
        net.run(ms(500));
        assert!(net.log.iter().all(|packet| packet.tag == 0));
        net.client.hold_payload(false);
        net.run(ms(500));
        assert_eq!(
            net.outcome(trip).map(|timed| timed.stages[0] < 14_020),
            if stops { Err(Flaw::Stopped) } else { Ok(true) }
        );
    }
}

#[test]
fn an_entry_can_neither_answer_in_the_anchors_place_nor_replay_its_answers() {
    let (mut net, mut answers) = (echoed(11, "vLv"), Vec::new());
    net.plot = Box::new(move |cell| {
        (cell.node == 1 && cell.tag == 0).then_some(())?;
        answers.push(Seen { direction: Direction::Backward, ..cell.clone() });
        (cell.direction == Direction::Forward).then(|| [&answers[..], std::slice::from_ref(cell)].concat())
    });
    for _ in 0..4 {
        assert!((14_000..14_020).contains(&net.trip(400, 400).unwrap().stages[0]));
    }
    assert!(net.log.len() > 4 * 16 + 10, "the plot ran");
}

/// A stamp has 32 bits, and her clock cannot be asked whether they have come round.
#[test]
fn a_cell_that_is_kept_until_the_stamps_wrap_has_no_time() {
    for purpose in [Purpose::Forward, Purpose::Backward] {
        let (mut net, wrap) = (echoed(12, "vLv"), Duration::from_micros((1 << 32) * 1_000_000 / 1_000_199));
        net.warps = vec![Warp { from: net.time, lasts: 2 * wrap, percent: 0 }];
        delay_nth(&mut net, 0, wrap, move |packet| (packet.link(), packet.purpose, packet.tag) == (0, purpose, 1));
        let trip = net.send(request(400, 400), 1);
        for _ in 0..80 {
            net.client.send_control(Vec::new(), net.now(CLIENT)).unwrap();
            net.client.set_pace(Duration::ZERO);
            net.client.probe(net.now(CLIENT)).unwrap();
            net.run(ms(60_000));
        }
        assert_eq!(net.outcome(trip), Err(Flaw::Overlong));
    }
}

#[test]
fn in_a_slow_upload_most_questions_ride_on_request_cells_and_the_pace_is_kept() {
    for shape in SHAPES {
        let (mut net, piece) = (echoed(13, shape), request(15_000, 4));
        net.client.set_pace(ms(4));
        (1..=32).for_each(|tag| _ = net.send(piece.clone(), tag));
        net.run(ms(1_000));
        let payload = net.log.iter().filter(|packet| packet.from == CLIENT && packet.tag != 0).count();
        assert!((235..=252).contains(&payload), "{payload} cells in a second");
        let questions_for_replies = payload / 15;
        assert!(net.sent_by(CLIENT) <= 252 + 6 + questions_for_replies, "{} cells in a second", net.sent_by(CLIENT));
        assert!(net.sent_by(CLIENT) < payload * 4 / 3, "{} cells in all", net.sent_by(CLIENT));
        net.run(ms(2_000));
        (0..32).for_each(|trip| net.check_against_the_log(u64::from(trip) + 1, &piece, net.outcome(trip).unwrap()));
    }
}
