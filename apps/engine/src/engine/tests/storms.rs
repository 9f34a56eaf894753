//! What a client sends when the whole network is overloaded, and how soon she is back afterwards.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::crowd::Advice;

use super::history::Trip;
use super::sim::{CLIENT, ENDPOINT, Sim};
use super::working;
use crate::{Event, Refusal};

pub(super) const USUAL_PER_S: f64 = 5.0;
/// A cell crosses four links, and so does its answer.
pub(super) const PACKETS_A_CELL: u64 = 8;

pub(super) fn usual(seed: u64) -> Sim {
    let mut sim = working(seed);
    sim.load(40, USUAL_PER_S);
    sim
}

fn sent_since(sim: &Sim, since: Stamp) -> Vec<Trip> {
    sim.history().into_values().filter(|trip| trip.sent.is_some_and(|sent| sent.at >= since)).collect()
}

/// Whether each of a few offers leaves the moment that it is made, and proves.
fn is_back(sim: &mut Sim) -> bool {
    let offer = |_| {
        sim.run(Duration::from_millis(200));
        (sim.now, sim.offer())
    };
    let offers: Vec<_> = (0..10).map(offer).collect();
    sim.run_s(5);
    let trips = sim.history();
    offers.iter().all(|(at, tag)| trips[tag].is_proved() && trips[tag].sent.unwrap().at == *at)
}

#[test]
fn a_client_that_speeds_up_on_a_quiet_network_is_not_held_back() {
    let mut sim = usual(400);
    let start = sim.now;
    sim.load(10, 8.0 * USUAL_PER_S);
    assert!(sent_since(&sim, start).len() > 350 && sim.history().values().all(|trip| trip.refused.is_none()));
}

#[test]
fn a_long_queue_that_is_hers_alone_limits_her_only_while_it_lasts() {
    for seed in 410..430 {
        let mut sim = usual(seed);
        sim.slow = Some((ENDPOINT, 100..=400));
        let packets = sim.packet_count;
        sim.load(3, 8.0 * USUAL_PER_S);
        let cells = (sim.packet_count - packets) / PACKETS_A_CELL;
        assert!(cells < 3 * 3 * USUAL_PER_S as u64, "seed {seed}: {cells} cells");
        sim.slow = None;
        sim.load(12, 8.0 * USUAL_PER_S);
        assert!(is_back(&mut sim), "seed {seed}");
    }
}

/// One who has sped up into a crowd's queue, which has lasted so long. The limit stays.
fn overloaded(seed: u64, seconds: u64) -> Sim {
    let mut sim = usual(seed);
    (sim.slow, sim.advice) = (Some((ENDPOINT, 100..=400)), Some(Advice::new(Some(1.0), true)));
    sim.load(seconds, 8.0 * USUAL_PER_S);
    (sim.slow, sim.advice) = (None, Some(Advice::new(Some(1.0), false)));
    sim
}

#[test]
fn one_that_speeds_up_into_a_crowds_queue_comes_back_gently_and_is_free_once_the_limit_ends() {
    for seed in 410..430 {
        let mut sim = overloaded(seed, 1);
        let (start, packets) = (sim.now, sim.packet_count);
        let cells = |sim: &Sim| (sim.packet_count - packets) / PACKETS_A_CELL;
        sim.load(3, 8.0 * USUAL_PER_S);
        assert!(cells(&sim) < 3 * 3 * USUAL_PER_S as u64, "seed {seed}: {} cells", cells(&sim));
        sim.load(6, 8.0 * USUAL_PER_S);
        assert!(cells(&sim) < 9 * 3 * USUAL_PER_S as u64, "seed {seed}: {} cells", cells(&sim));
        assert!(sent_since(&sim, start).len() as u64 > cells(&sim) / 2, "seed {seed}");
        sim.advice = None;
        sim.load(5, USUAL_PER_S);
        assert!(is_back(&mut sim), "seed {seed}");
    }
}

#[test]
fn in_an_overload_each_of_a_steady_senders_messages_leaves_or_is_refused_at_once() {
    let (mut sent, mut refused) = (0, 0);
    for seed in 470..480 {
        let mut sim = overloaded(seed, 3);
        let offer = |_| {
            sim.run(Duration::from_millis(25));
            (sim.now, sim.offer())
        };
        let offers = Vec::from_iter((0..300).map(offer));
        sim.run_s(12);
        let trips = sim.history();
        for (at, tag) in offers {
            let is_refusal = |event: &Event| matches!(event, Event::Refused { tag: its, .. } if *its == tag);
            let refused_at = sim.events.iter().find(|it| is_refusal(&it.1)).map(|it| it.0);
            let held = trips[&tag].sent.map(|sent| sent.at).or(refused_at).unwrap().at_least_since(at);
            assert!(held <= Duration::from_millis(25), "seed {seed}: {held:?}");
            *(if refused_at.is_some() { &mut refused } else { &mut sent }) += 1;
        }
    }
    assert!(sent > 100 && refused > 100, "{sent} sent, {refused} refused");
}

/// Her endpoint has too few clients to see a crowd. An offer that has waited 4 s can no longer be in time.
#[test]
fn without_advice_no_stale_offers_pile_up_behind_a_long_queue() {
    let mut sim = usual(430);
    let first = sim.offer();
    sim.slow = Some((ENDPOINT, 100..=400));
    let offers = Vec::from_iter((0..30).map(|_| {
        sim.run(Duration::from_millis(200));
        (sim.now, sim.offer())
    }));
    sim.slow = None;
    sim.run_s(15);
    let trips = sim.history();
    let is_stale =
        |(at, tag): &&(Stamp, u64)| trips[tag].sent.is_some_and(|sent| *at + Duration::from_secs(4) < sent.at);
    assert!(trips.range(first..).any(|(_, trip)| trip.is_proved()));
    assert_eq!(offers.iter().filter(is_stale).count(), 0);
}

#[test]
fn one_that_has_not_sped_up_spends_on_probes_and_circuits_no_more_than_she_would_on_messages() {
    let mut packets = 0;
    for seed in 430..440 {
        let mut sim = usual(seed);
        sim.slow = Some((ENDPOINT, 300..=900));
        let before = sim.packet_count;
        sim.load(10, USUAL_PER_S);
        packets += sim.packet_count - before;
        sim.slow = None;
        sim.load(15, USUAL_PER_S);
        assert!(is_back(&mut sim), "seed {seed}");
    }
    assert!(packets < 10 * 10 * USUAL_PER_S as u64 * PACKETS_A_CELL, "{packets}");
}

#[test]
fn one_that_stays_fast_after_a_queue_is_soon_allowed_all_of_it() {
    let mut sim = usual(440);
    sim.slow = Some((ENDPOINT, 100..=400));
    sim.load(1, 8.0 * USUAL_PER_S);
    sim.slow = None;
    sim.load(15, 8.0 * USUAL_PER_S);
    assert!(is_back(&mut sim));
}

#[test]
fn a_lone_batch_that_meets_a_hiccup_is_never_refused_and_soon_waits_no_more() {
    for (seed, hiccup_ms, over_s) in [(441, 40, 1), (442, 100, 2), (443, 300, 4)] {
        let mut sim = working(seed);
        sim.load(40, 0.5);
        sim.load(1, 50.0);
        sim.slow = Some((ENDPOINT, hiccup_ms..=hiccup_ms));
        sim.offer();
        sim.run(Duration::from_millis(20));
        sim.slow = None;
        sim.load(over_s, 50.0);
        let (at, tag) = (sim.now, sim.offer());
        sim.run_s(12);
        let trips = sim.history();
        assert!(trips.values().all(|trip| trip.refused.is_none()), "{hiccup_ms} ms");
        let held = trips[&tag].sent.unwrap().at.at_least_since(at);
        assert!(held < Duration::from_millis(50), "{hiccup_ms} ms held one for {held:?}");
    }
}

#[test]
fn one_that_is_shed_leaves_the_relays_alone_for_a_while_and_then_carries_on() {
    for seed in 460..470 {
        let mut sim = usual(seed);
        sim.run_s(3);
        sim.sheds = true;
        let tag = sim.offer();
        sim.run(Duration::from_millis(20));
        sim.sheds = false;
        let before = sim.packet_count;
        sim.offer();
        sim.run(Duration::from_millis(700));
        // The standby's closing is still on its way.
        assert!(sim.packet_count - before < PACKETS_A_CELL, "seed {seed}: {}", sim.packet_count - before);
        sim.run_s(3);
        assert!(is_back(&mut sim) && sim.history()[&(tag + 1)].is_proved(), "seed {seed}");
    }
}

#[test]
fn offers_that_piled_up_while_her_program_was_stopped_leave_little_faster_than_usual() {
    for seed in 450..460 {
        let mut sim = usual(seed);
        sim.run_s(1);
        sim.now = sim.now + Duration::from_secs(2);
        sim.core.stalled(Duration::from_secs(2), sim.now, &mut sim.shared);
        let start = sim.now;
        (0..10).for_each(|_| _ = sim.offer());
        sim.run(Duration::from_millis(500));
        assert!(sent_since(&sim, start).len() <= 5, "seed {seed}");
        sim.load(7, USUAL_PER_S);
        assert!(is_back(&mut sim), "seed {seed}");
        assert!(sent_since(&sim, start).iter().all(Trip::is_proved), "seed {seed}");
    }
}

fn sent(sim: &Sim) -> usize {
    sim.history().values().filter(|trip| trip.sent.is_some()).count()
}

#[test]
fn while_every_shard_is_down_on_a_quiet_network_payload_goes_on_and_the_session_ends_whole() {
    let mut sim = usual(2);
    sim.bureau.log_down = true;
    sim.load(120, USUAL_PER_S);
    sim.bureau.log_down = false;
    sim.run_s(60);
    sim.core.close();
    sim.run_s(10);
    assert!(sim.history().values().all(Trip::is_proved));
    assert!(sim.bureau.counts.values().eq([&(sim.bureau.receipts.len() as u64)]));
}

#[test]
fn hiccups_and_jitter_hold_no_payload_back_while_the_log_is_down() {
    for (seed, is_jitter) in [(5, false), (6, true)] {
        let mut sim = usual(seed);
        sim.bureau.log_down = true;
        let before = sent(&sim);
        for second in 0..40 {
            sim.slow =
                if is_jitter { Some((ENDPOINT, 0..=24)) } else { (second % 4 == 0).then_some((ENDPOINT, 20..=24)) };
            sim.load(1, USUAL_PER_S);
        }
        let count = sent(&sim) - before;
        assert!(count >= 39 * USUAL_PER_S as usize, "seed {seed}: {count}");
    }
}

#[test]
fn on_a_network_that_queues_she_stops_sending_what_is_not_saved() {
    let mut sim = usual(3);
    // These queues spoil no proof.
    (sim.bureau.log_down, sim.slow) = (true, Some((ENDPOINT, 20..=24)));
    sim.load(8, USUAL_PER_S);
    let before = sent(&sim);
    sim.load(8, USUAL_PER_S);
    assert_eq!(sent(&sim), before);
    (sim.bureau.log_down, sim.slow) = (false, None);
    sim.load(15, USUAL_PER_S);
    assert!(
        sim.try_one().is_proved() && sim.history().values().all(|trip| trip.sent.is_some() == trip.saved.is_some())
    );
}

#[test]
fn a_lasting_queue_on_her_own_link_holds_no_payload_back_while_the_log_is_down() {
    for log_down in [false, true] {
        let mut sim = usual(7);
        (sim.bureau.log_down, sim.slow) = (log_down, Some((CLIENT, 20..=24)));
        let start = sim.now;
        sim.load(40, USUAL_PER_S);
        let is_held = |trip: &Trip| matches!(trip.refused, Some(Refusal::OutboxFull(_)));
        let held = sim.history().values().filter(|trip| is_held(trip)).count();
        assert_eq!(held, 0);
        let sent = sent_since(&sim, start).len();
        assert!(sent > 32 * USUAL_PER_S as usize, "{sent}");
    }
}

#[test]
fn a_log_that_saves_late_holds_her_back_until_it_has_caught_up() {
    let mut sim = usual(4);
    sim.run_s(3);
    let runs = sim.bureau.runs;
    sim.bureau.log_down = true;
    sim.load(20, USUAL_PER_S);
    sim.bureau.log_down = false;
    assert!((0..10_000).any(|_| {
        sim.run(Duration::from_millis(1));
        sim.bureau.runs > runs
    }));
    sim.bureau.log_down = true;
    sim.run_s(1);
    let before = sent(&sim);
    sim.load(5, USUAL_PER_S);
    assert_eq!(sent(&sim), before);
    sim.bureau.log_down = false;
    sim.load(15, USUAL_PER_S);
    assert!(is_back(&mut sim) && sim.history().values().all(|trip| trip.sent.is_some() == trip.saved.is_some()));
}

#[test]
fn a_lone_message_waits_for_an_overload_to_pass() {
    for seed in 480..490 {
        let mut sim = working(seed);
        sim.slow = Some((ENDPOINT, 100..=400));
        sim.offer();
        sim.run_s(2);
        let tag = sim.offer();
        sim.run_s(1);
        sim.slow = None;
        sim.run_s(12);
        assert!(sim.history()[&tag].is_proved(), "seed {seed}");
    }
}

/// The largest share of her messages that is refused, as she speeds up and her route turns 10 ms longer each way and back.
fn refused_for_shifts(jitter: Duration, seeds: std::ops::Range<u64>) -> f64 {
    let share = |(seed, every_s)| {
        let mut sim = usual(seed);
        sim.last_mile.1 = jitter;
        sim.load(10, USUAL_PER_S);
        let before = sim.history().len();
        for turn in 0..12 / every_s {
            sim.slow = (turn % 2 == 1).then_some((ENDPOINT, 20..=20));
            sim.load(every_s, 8.0 * USUAL_PER_S);
        }
        sim.run_s(12);
        let trips = sim.history();
        trips.values().filter(|trip| trip.refused.is_some()).count() as f64 / (trips.len() - before) as f64
    };
    seeds.flat_map(|seed| [(seed, 1), (seed, 6)]).map(share).fold(0.0, f64::max)
}

#[test]
fn small_shifts_in_delay_get_no_message_refused_of_one_that_has_sped_up() {
    assert_eq!([0, 300].map(Duration::from_micros).map(|jitter| refused_for_shifts(jitter, 490..494)), [0.0; 2]);
}

#[test]
fn small_shifts_in_delay_get_few_messages_refused_on_a_link_with_jitter() {
    assert!(refused_for_shifts(Duration::from_millis(2), 490..550) < 0.05);
}

#[test]
fn behind_a_queue_at_every_hop_she_asks_after_her_message_by_pings_alone() {
    for seed in 500..510 {
        let mut sim = working(seed);
        sim.queue = Duration::from_millis(100);
        let before = sim.packet_count;
        sim.offer();
        sim.run(Duration::from_millis(750));
        let packets = sim.packet_count - before;
        assert!(packets <= 3 * PACKETS_A_CELL, "seed {seed}: {packets}");
        sim.queue = Duration::ZERO;
        sim.run_s(3);
        assert!(sim.try_one().is_proved(), "seed {seed}");
    }
}

#[test]
fn a_queue_longer_than_her_time_out_is_not_taken_for_a_death() {
    for seed in 520..530 {
        let mut sim = usual(seed);
        let active = sim.core.circuits.in_role(crate::routing::circuit::Role::Active);
        sim.queue = Duration::from_millis(150);
        sim.offer();
        sim.run(Duration::from_millis(900));
        assert!(sim.core.traffic.queues.has_met_one(sim.now), "seed {seed}");
        sim.queue = Duration::ZERO;
        sim.run_s(5);
        assert!(sim.core.circuits.chosen().any(|(circuit, _)| Some(circuit.id()) == active), "seed {seed}");
    }
}
