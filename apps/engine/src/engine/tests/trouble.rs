//! What a client does when its circuit turns late, loses cells or dies.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_proof::{Reason, Timing};
use alibi_protocol::advice::Hops;
use alibi_records::snapshot::Kind;

use super::history::Trip;
use super::sim::{CLIENT, ENDPOINT, RELAYS, Sim, place};
use super::{RTT, ask_twice, working, working_with};
use crate::{Event, Offer, Refusal};

/// A client whose exit has just turned slow.
fn slowed(seed: u64, ms: RangeInclusive<u64>) -> Sim {
    let mut sim = working(seed);
    let exit = sim.history()[&1].sent.unwrap().relays[2];
    sim.slow = Some((exit, ms));
    sim
}

pub(super) fn offer_each_half_second(sim: &mut Sim, count: usize) {
    for _ in 0..count {
        sim.offer();
        sim.run(Duration::from_millis(500));
    }
}

/// How many circuits carried payload, and how many round trips were sent and not Proved.
pub(super) fn cost(sim: &mut Sim) -> (usize, usize) {
    sim.run_s(5);
    let trips = sim.history();
    let circuits: BTreeSet<_> = trips.values().filter_map(Trip::circuit).collect();
    (circuits.len(), trips.values().filter(|trip| trip.sent.is_some() && !trip.is_proved()).count())
}

#[test]
fn a_passing_queue_on_every_circuit_costs_one_round_trip_and_no_change_of_circuit() {
    for seed in 200..300 {
        let mut sim = working(seed);
        sim.slow = Some((ENDPOINT, 30..=150));
        offer_each_half_second(&mut sim, 5);
        sim.slow = None;
        offer_each_half_second(&mut sim, 10);
        assert!(sim.try_one().is_proved());
        assert_eq!(cost(&mut sim), (1, 1), "seed {seed}");
        assert!(sim.history().values().filter_map(|trip| trip.refused.as_ref()).all(|it| *it == Refusal::CircuitLate));
    }
}

fn passing_queue_costs_a_circuit(&seed: &u64) -> bool {
    let mut sim = working(seed);
    sim.slow = Some((ENDPOINT, 30..=150));
    offer_each_half_second(&mut sim, 5);
    sim.slow = None;
    offer_each_half_second(&mut sim, 10);
    cost(&mut sim).0 > 1
}

#[test]
fn of_thousands_of_passing_queues_none_costs_a_circuit() {
    let changed: Vec<_> = (200..3_200).chain([23_469]).filter(passing_queue_costs_a_circuit).collect();
    assert_eq!(changed, [0; 0]);
}

#[test]
fn a_steady_detour_is_left_after_one_round_trip_with_no_offer_refused() {
    for seed in 210..220 {
        let mut sim = slowed(seed, 30..=30);
        offer_each_half_second(&mut sim, 10);
        assert_eq!(cost(&mut sim), (2, 1), "seed {seed}");
        assert!(sim.history().values().all(|trip| trip.refused.is_none()), "seed {seed}");
    }
}

#[test]
fn a_queue_that_lasts_is_left_too_and_is_seldom_probed() {
    for seed in 220..230 {
        // There is no standby yet.
        let mut sim = Sim::new(seed, |_| {});
        sim.run_s(1);
        let exit = sim.core.circuits.iter().next().unwrap().relays[2];
        sim.slow = Some((sim.node(&exit), 30..=150));
        sim.offer();
        while sim.payload_cells.is_empty() {
            sim.run(Duration::from_millis(1));
        }
        let before = sim.packet_count;
        sim.run_s(2);
        (0..100).for_each(|_| _ = sim.offer());
        sim.run(Duration::from_millis(500));
        assert!(sim.packet_count - before <= 8 * 8, "{} packets", sim.packet_count - before);
        offer_each_half_second(&mut sim, 30);
        assert!(sim.try_one().is_proved());
        assert_eq!(cost(&mut sim), (2, 1), "seed {seed}");
    }
}

/// A client that has had time to get a standby, and the relays of the circuit in use.
fn settled(seed: u64) -> (Sim, Hops<usize>) {
    let mut sim = working(seed);
    sim.load(5, 10.0);
    let relays = sim.try_one().sent.unwrap().relays;
    (sim, relays)
}

#[test]
fn a_queue_at_one_relay_costs_one_round_trip_and_holds_no_offer_for_long() {
    for seed in 230..240 {
        let (mut sim, relays) = settled(seed);
        sim.slow = Some((relays[2], 30..=150));
        sim.offer();
        sim.run(Duration::from_millis(400));
        let offered = sim.now;
        assert_eq!(sim.try_one().sent.unwrap().at, offered);
        assert_eq!(cost(&mut sim), (2, 1), "seed {seed}");
    }
}

#[test]
fn a_message_whose_relay_dies_is_finished_on_the_standby_within_a_second() {
    for (seed, hop) in (240..249).zip((0..3).cycle()) {
        let (mut sim, relays) = settled(seed);
        sim.dead.insert(relays[hop]);
        let (offered, first) = (sim.now, sim.try_one());
        let second = &sim.history()[&first.retry.unwrap()];
        assert_eq!(first.retry.map(|tag| tag / Offer::TAGS), Some(1));
        assert!(first.replied.is_none() && first.saved.is_some() && !first.is_proved() && second.is_proved());
        assert!(second.replied.unwrap().at_most_since(offered) < Duration::from_secs(1), "seed {seed}");
    }
}

#[test]
fn under_echo_a_message_that_got_no_cue_goes_whole_by_the_standby_and_is_proved() {
    for seed in 240..249 {
        let mut sim = working_with(seed, |profile| profile.timing = Timing::Echo);
        sim.load(5, 10.0);
        let entry = sim.try_one().sent.unwrap().relays[0];
        sim.dead.insert(entry);
        let (offered, trip) = (sim.now, sim.try_one());
        assert!(
            trip.is_proved() && trip.replied.unwrap().at_most_since(offered) < Duration::from_secs(1),
            "seed {seed}"
        );
    }
}

#[test]
fn a_retry_never_goes_to_another_process_than_its_first_attempt() {
    let (mut sim, _) = settled(250);
    let tag = sim.offer();
    sim.restart_endpoint();
    assert!(sim.try_one().refused.is_none());
    let retry = sim.history()[&tag].retry.unwrap();
    assert_eq!(sim.history()[&retry].refused, Some(Refusal::BureauChanged));
}

#[test]
fn a_retry_never_goes_to_an_endpoint_that_has_forgotten_her_while_her_clocks_stood_still() {
    let (mut sim, _) = settled(251);
    sim.detour = Box::new(|_, to, _| (to != CLIENT).then_some(Duration::ZERO));
    let tag = sim.offer();
    sim.run(Duration::from_millis(5));
    sim.stop_clocks(Duration::from_secs(260));
    (sim.bureau.record, sim.detour) = (1, Box::new(|_, _, _| Some(Duration::ZERO)));
    sim.run_s(40);
    let retry = sim.history()[&tag].retry.unwrap();
    assert_eq!(sim.history()[&retry].refused, Some(Refusal::BureauChanged));
    assert!(sim.try_one().is_proved());
}

#[test]
fn two_seconds_without_her_own_link_cost_neither_a_reply_nor_the_circuit_in_use() {
    for seed in 260..270 {
        let (mut sim, _) = settled(seed);
        let in_use = sim.core.circuits.iter().next().unwrap().id();
        sim.last_mile.0 = 1.0;
        offer_each_half_second(&mut sim, 4);
        sim.last_mile.0 = 0.0;
        assert!(sim.try_one().is_proved());
        assert!(sim.core.circuits.iter().any(|circuit| circuit.id() == in_use && circuit.is_chosen()));
        assert!(sim.history().values().all(|trip| trip.replied.is_some()));
    }
}

#[test]
fn a_lost_request_is_sent_again_after_two_round_trips_and_a_little() {
    let (mut sim, _) = settled(270);
    sim.last_mile.0 = 1.0;
    let (offered, tag) = (sim.now, sim.offer());
    sim.run(Duration::ZERO);
    sim.last_mile.0 = 0.0;
    sim.run_s(2);
    let trip = &sim.history()[&tag];
    assert_eq!(trip.verdict().unwrap().reason(), Some(Reason::LostCell));
    assert!(trip.replied.unwrap().at_most_since(offered) < 4 * RTT + RTT / 4);
}

/// Whether each circuit's count has ever passed three, worked out from her events in tenths of a round trip.
fn passed_by_the_rule(sim: &Sim, may_fade: bool) -> Vec<(Vec<PublicKey>, bool)> {
    let (mut circuits, mut counts, mut passed) = (BTreeMap::new(), BTreeMap::<_, u32>::new(), BTreeSet::new());
    for (_, event) in &sim.events {
        match event {
            Event::Sent { tag, relays, .. } => _ = circuits.insert(tag, relays),
            Event::Counted { tag } => {
                let count = counts.entry(circuits[tag]).and_modify(|count| *count += 10).or_insert(10);
                passed.extend((*count > 30).then_some(circuits[tag]));
            }
            Event::Ended { tag, verdict, .. } if verdict.is_proved() && may_fade && passed.len() >= 2 => {
                counts.entry(circuits[tag]).and_modify(|count| *count = count.saturating_sub(1));
            }
            _ => {}
        }
    }
    counts.into_keys().map(|relays| (relays.clone(), passed.contains(relays))).collect()
}

#[test]
fn on_a_lossy_link_the_count_fades_after_two_stops_unless_she_gave_it_or_asks_never_twice() {
    for (max_unproved, never_twice, fades) in [(None, false, true), (Some(3), false, false), (None, true, false)] {
        let mut circuits = Vec::from_iter((280..311).map(|seed| {
            let mut sim = working_with(seed, |profile| {
                profile.max_unproved = max_unproved;
                ask_twice(profile, never_twice);
            });
            sim.last_mile = (0.01, Duration::from_micros(200));
            sim.load(300, 10.0);
            sim.run_s(5);
            let (trips, mut unproved) = (sim.history(), BTreeMap::<_, u32>::new());
            for trip in trips.values().filter(|trip| trip.counted.is_some()) {
                *unproved.entry(trip.circuit()).or_default() += 1;
            }
            assert!(trips.values().all(|trip| trip.refused.is_none()), "seed {seed}");
            assert_eq!(unproved.values().any(|count| *count > 6), fades, "seed {seed}: {unproved:?}");
            for (relays, has_passed) in passed_by_the_rule(&sim, fades) {
                assert_eq!(sim.core.counts.has_stopped(&relays), has_passed, "seed {seed}");
            }
            assert!(fades || unproved.len() > 3, "seed {seed}: {unproved:?}");
            unproved.len()
        }));
        // Losses can fall so close together that they pass a count which fades, or make a circuit seem silent.
        circuits.sort();
        println!("{circuits:?}");
        assert_eq!(circuits[circuits.len() / 2] <= 3, fades);
        assert_eq!(circuits.iter().sum::<usize>() as f64 / circuits.len() as f64 <= 3.5, fades);
    }
}

#[test]
fn stops_that_her_own_links_loss_explains_pause_nothing() {
    let mut sim = working_with(290, |profile| profile.max_unproved = None);
    (sim.last_mile.0, sim.request_bytes) = (0.02, 16_000);
    sim.load(30, 3.0);
    let (circuits, unproved) = cost(&mut sim);
    assert!(circuits >= 6 && unproved >= 30, "{circuits} {unproved}");
    assert!(sim.history().values().all(|trip| trip.refused.is_none()));
}

#[test]
fn a_session_sends_nothing_after_the_unproved_round_trips_that_she_allows_it() {
    let mut sim = working_with(300, |profile| profile.stop_after = Some(2));
    sim.diversion = Duration::from_millis(30);
    offer_each_half_second(&mut sim, 10);
    sim.diversion = Duration::ZERO;
    sim.run_s(600);
    assert_eq!(sim.try_one().refused, Some(Refusal::Stopped { unproved: 2, last: Reason::TooSlow }));
    assert_eq!(sim.payload_cells.len(), 3);
}

#[test]
fn a_session_whose_count_has_faded_ends_when_she_asks_for_never_twice() {
    let mut sim = working_with(310, |profile| {
        ask_twice(profile, true);
        (profile.max_unproved, profile.policy.never_twice) = (None, false);
    });
    sim.last_mile.0 = 0.02;
    sim.load(60, 10.0);
    sim.last_mile.0 = 0.0;
    let policy = alibi_proof::Policy { never_twice: true, ..sim.profile.policy.clone() };
    sim.core.set_policy(policy, sim.now, &mut sim.shared);
    let (last, first) = (sim.try_one(), sim.history()[&1].sent.unwrap().id.session);
    assert!(last.is_proved() && last.sent.unwrap().id.session != first);
    let receipts = sim.bureau.receipts.keys().filter(|id| id.session == first).count();
    assert_eq!(sim.bureau.counts[&first], receipts as u64);
}

#[test]
fn a_client_of_an_overloaded_network_soon_sends_little() {
    // The endpoint's delay, her link's, and whether the planners and the directory answer.
    for (endpoint_ms, jitter_ms, answered) in [
        (20..=80, 0, true),
        (300..=900, 0, true),
        (2_000..=6_000, 0, true),
        (0..=0, 400, true),
        (0..=0, 1_500, true),
        (0..=0, 0, false),
        (300..=900, 0, false),
    ] {
        let mut packets = [0; 3];
        for seed in 320..330 {
            let mut sim = Sim::new(seed, |_| {});
            (sim.slow, sim.last_mile.1) = (Some((ENDPOINT, endpoint_ms.clone())), Duration::from_millis(jitter_ms));
            (sim.bureau.planner_down, sim.bureau.cut_off_since) = (!answered, (!answered).then_some(sim.now));
            for packets in &mut packets {
                let before = sim.packet_count;
                sim.load(20, 1.0);
                *packets += sim.packet_count - before;
            }
        }
        // One that is served makes 14 a second.
        let rates = packets.map(|packets| packets / 200);
        assert!(rates[0] < 25 && rates[1].max(rates[2]) < 8, "{endpoint_ms:?} {jitter_ms}: {rates:?} a second");
    }
}

#[test]
fn while_counts_fade_a_lasting_detour_still_stops_a_circuit_at_the_fourth() {
    let mut sim = working_with(330, |profile| profile.max_unproved = None);
    sim.last_mile.0 = 0.02;
    sim.load(60, 10.0);
    sim.last_mile.0 = 0.0;
    sim.load(10, 10.0);
    let before = sim.try_one();
    assert!(sim.core.counts.has_faded());
    sim.diversion = Duration::from_millis(30);
    offer_each_half_second(&mut sim, 12);
    let diverted = |trip: &&Trip| trip.sent.is_some_and(|sent| sent.at > before.sent.unwrap().at);
    let trips = sim.history();
    assert_eq!(trips.values().filter(diverted).filter(|trip| trip.circuit() == before.circuit()).count(), 4);
}

#[test]
fn payload_that_is_all_diverted_or_dropped_brings_long_pauses_however_seldom_she_sends() {
    for (drops, gap_s) in [(false, 1), (true, 1), (false, 100), (true, 100)] {
        let mut sim = working_with(340, |profile| profile.max_unproved = None);
        (sim.drops_payload, sim.diversion) = (drops, Duration::from_millis(30));
        let is_paused = |event: &crate::Event| matches!(event, crate::Event::Blocked(Refusal::Paused(_)));
        for _ in 0..(600 / gap_s).max(60) {
            sim.offer();
            sim.run_s(gap_s);
        }
        let (circuits, _) = cost(&mut sim);
        assert!(sim.events.iter().any(|(_, event)| is_paused(event)), "{drops} {gap_s}");
        let paused = sim.history().values().filter(|trip| matches!(trip.refused, Some(Refusal::Paused(_)))).count();
        assert!(
            if gap_s == 1 { paused > 500 && circuits <= 14 } else { paused > 0 },
            "{drops} {gap_s}: {paused} {circuits}"
        );
    }
}

#[test]
fn a_first_circuit_that_loses_every_plan_is_left_for_another() {
    let mut sim = Sim::new(1, |_| {});
    sim.bureau.loses_plans = true;
    sim.run_s(10);
    assert!(sim.bureau.first_asker.is_some() && sim.try_one().is_proved());
}

#[test]
fn a_circuit_that_proves_slowly_is_left_unless_the_standby_is_as_slow() {
    for (is_everywhere, circuits) in [(false, 2), (true, 1)] {
        let mut sim = working(1);
        sim.load(30, 3.0);
        let exit = sim.history()[&1].sent.unwrap().relays[2];
        sim.slow = Some(if is_everywhere { (ENDPOINT, 18..=24) } else { (exit, 9..=12) });
        sim.load(10, 3.0);
        assert_eq!(cost(&mut sim), (circuits, 0));
    }
}

/// Puts these volunteers at one site, and each of the rest at its own.
fn share_a_site(sim: &mut Sim, together: &[usize]) {
    for (node, entry) in sim.bureau.listed.iter_mut().enumerate() {
        if let Kind::Volunteer { claimed, .. } = &mut entry.kind {
            *claimed = place(&format!("50.9,{}", if together.contains(&node) { 6.0 } else { 7.0 + node as f32 / 4.0 }));
        }
    }
    sim.bureau.planned = sim.bureau.listed[..RELAYS].to_vec();
}

#[test]
fn with_half_of_her_plans_relays_dead_at_one_site_she_sends_again_within_two_seconds() {
    let mut hit = 0;
    for seed in 400..440 {
        let (mut sim, site) = (Sim::new(seed, |_| {}), [0, 2, 3, 4, 5, 7, 8]);
        share_a_site(&mut sim, &site);
        let relays = sim.try_one().sent.unwrap().relays;
        sim.run_s(4);
        sim.dead.extend(site);
        hit += usize::from(relays.iter().any(|relay| site.contains(relay)));
        sim.offer();
        sim.run(Duration::from_millis(2_000));
        let offered = sim.now;
        assert_eq!(sim.try_one().sent.map(|sent| sent.at), Some(offered), "seed {seed}");
    }
    assert!(hit > 30, "{hit}");
}

#[test]
fn a_detour_whose_time_wavers_by_a_millisecond_is_not_sat_out_like_a_queue() {
    let (mut held, mut unsent) = (Duration::ZERO, 0);
    // Now and then one is sat out for seconds, so the mean needs many. An offer that never left counts as held for all 10 s.
    for seed in 440..640 {
        let mut sim = slowed(seed, 30..=31);
        sim.offer();
        sim.run(Duration::from_millis(200));
        let (offered, tag) = (sim.now, sim.offer());
        sim.run_s(10);
        held += sim.history()[&tag].sent.map_or(sim.now, |sent| sent.at).at_most_since(offered) / 200;
        unsent += u32::from(sim.history()[&tag].sent.is_none());
    }
    assert!(held < Duration::from_secs(2) && unsent <= 2, "{held:?} on average, and {unsent} never left");
}

#[test]
fn while_her_only_entry_is_silent_she_does_not_ask_for_plan_after_plan() {
    let mut sim = Sim::new(450, |_| {});
    sim.bureau.routes = vec![vec![0, 4, 2], vec![0, 7, 5]];
    assert!(sim.try_one().is_proved());
    sim.run_s(2);
    sim.dead.insert(0);
    sim.offer();
    sim.run_s(8);
    assert!(sim.bureau.plans_asked < 8, "{}", sim.bureau.plans_asked);
}

#[test]
fn endless_false_warnings_cost_a_probe_now_and_then() {
    let packets = [false, true].map(|false_warnings| {
        let mut sim = working(460);
        sim.false_warnings = false_warnings;
        offer_each_half_second(&mut sim, 20);
        assert_eq!(cost(&mut sim), (1, 0));
        assert!(sim.history().values().all(Trip::is_proved));
        sim.packet_count
    });
    assert!(packets[0] < packets[1] && packets[1] < 2 * packets[0], "{packets:?}");
}

#[test]
fn a_message_whose_reply_was_withheld_is_sent_again_after_a_pause() {
    let mut sim = working(470);
    sim.drops_payload = true;
    let is_paused =
        |sim: &Sim| sim.events.iter().any(|(_, it)| matches!(it, crate::Event::Blocked(Refusal::Paused(_))));
    for _ in 0..600 {
        if is_paused(&sim) {
            break;
        }
        sim.offer();
        sim.run(Duration::from_millis(100));
    }
    assert!(is_paused(&sim));
    sim.drops_payload = false;
    sim.run_s(15);
    let trips = sim.history();
    let retries = || trips.range(Offer::TAGS..).map(|(_, trip)| trip);
    assert!(retries().all(|trip| trip.refused.is_none()) && retries().any(|trip| trip.replied.is_some()));
}

#[test]
fn under_the_default_count_too_no_reply_leaves_once_word_of_the_stop_could_have_come() {
    let mut sim = working_with(1, |profile| profile.max_unproved = None);
    sim.bureau.service_time = Duration::from_millis(200);
    let slow = sim.offer();
    sim.run(RTT);
    sim.bureau.service_time = Duration::ZERO;
    sim.detour = Box::new(|from, _, _| Some(Duration::from_millis(42) * u32::from(from == ENDPOINT)));
    (0..4).for_each(|_| _ = sim.offer());
    sim.run(Duration::from_millis(150));
    assert_eq!(sim.history().values().filter(|trip| trip.counted.is_some()).count(), 4);
    sim.run_s(5);
    assert!(!sim.detoured.contains(&slow));
}
