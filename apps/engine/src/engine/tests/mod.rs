//! The client's promises, on virtual time against real relays. Every test replays from its seed.

mod absences;
mod amending;
mod anyway;
mod bureau;
mod causes;
mod clock;
mod clocks;
mod connections;
mod entries;
mod exposure;
mod history;
mod home;
mod instances;
mod keys;
mod known_issues;
mod links;
mod older;
mod places;
mod printing;
mod rebuilt;
mod repair;
mod resting;
mod rests;
mod room;
mod rush;
mod schedule;
mod sim;
mod start;
mod stops;
mod storms;
mod trouble;
mod uploads;
mod ways;

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_proof::{Policy, Reason, Timing, Verdict};
use alibi_protocol::advice::Cause;
use alibi_records::receipts::{Basis, Link};
use alibi_records::snapshot::Kind;
use rand::Rng;
use sim::{KHARKIV, LANDMARK, LINK, RELAYS, Sim, landmark, place};

use crate::{Event, Profile, Refusal};

const RTT: Duration = LINK.saturating_mul(8);
const TIMINGS: [Timing; 2] = [Timing::Own, Timing::Echo];

/// A client that has proved one round trip.
fn working(seed: u64) -> Sim {
    working_with(seed, |_| {})
}

fn working_with(seed: u64, adjust: impl FnOnce(&mut Profile)) -> Sim {
    let mut sim = Sim::new(seed, adjust);
    assert!(sim.try_one().is_proved());
    sim
}

fn ask_twice(profile: &mut Profile, never_twice: bool) {
    if never_twice {
        (profile.policy.never_twice, profile.hint) = (true, Some(place(KHARKIV).into()));
    }
}

#[test]
fn a_lone_message_is_saved_and_its_session_closed_in_the_fewest_exchanges() {
    for (timing, never_twice) in TIMINGS.into_iter().flat_map(|timing| [(timing, false), (timing, true)]) {
        let mut sim = Sim::new(1, |profile| {
            ask_twice(profile, never_twice);
            profile.timing = timing;
        });
        let (start, rtt) = (sim.now, RTT + 2 * sim::LONG_HAUL * u32::from(never_twice));
        sim.offer();
        sim.core.close();
        sim.run_s(2);
        let trip = &sim.history()[&1];
        let (sent, (saved, verdict)) = (trip.sent.unwrap(), trip.saved.unwrap());
        assert_eq!(verdict.reason(), None);
        // Under echo the probe and the message each wait for a cue and an echo.
        let [before, after] = if timing == Timing::Own { [7, 2] } else { [9, 3] };
        assert!(sent.at.at_most_since(start) <= before * rtt, "{timing:?}: {:?}", sent.at.at_most_since(start));
        assert!(saved.at_most_since(sent.at) <= after * rtt + Duration::from_millis(20));
        assert_eq!(sim.bureau.counts[&sent.id.session], 1);
        assert_eq!(sim.events.last().unwrap().1, Event::Closed);
        let basis = Basis::Stages { timing, link: Link::Udp };
        assert!(sim.bureau.contexts.values().all(|context| context.basis == basis));
    }
}

#[test]
fn claims_cost_few_packets_and_are_saved_within_a_bounded_time() {
    let once = [(false, 0.1, 27.0, 1.0), (false, 1.0, 11.5, 2.0), (false, 20.0, 8.5, 20.0)];
    let twice = [(true, 0.1, 45.0, 1.0), (true, 1.0, 11.5, 2.0), (true, 20.0, 20.0, 20.0)];
    for (never_twice, rate, most_packets, least_run) in once.into_iter().chain(twice) {
        let mut sim = working_with(2, |profile| ask_twice(profile, never_twice));
        let before = sim.packet_count;
        sim.load((1000.0 / rate) as u64, rate);
        sim.run_s(5);
        let trips = sim.history();
        assert!(trips.values().all(history::Trip::is_proved));
        let slowest = trips.values().map(|trip| trip.saved.unwrap().0.at_most_since(trip.replied.unwrap())).max();
        assert!(slowest < Some(Duration::from_millis(2_300)), "{slowest:?}");
        let [packets, run] =
            [(sim.packet_count - before) as f64 / trips.len() as f64, trips.len() as f64 / sim.bureau.runs as f64];
        println!("{rate} a second: {packets:.2} packets a round trip, {run:.2} claims a run");
        assert!(packets < most_packets && run >= least_run);
    }
}

#[test]
fn a_later_releases_extras_are_skipped_in_replies_and_answers() {
    let mut sim = Sim::new(1, |_| {});
    sim.bureau.news = Some(bureau::News(7));
    assert!(sim.try_one().is_proved());
}

#[test]
fn nothing_lingers_once_she_closes() {
    for seed in 0..10 {
        let mut sim = working_with(seed, |_| {});
        sim.load(20, 1.0);
        sim.core.close();
        sim.run(3 * RTT + Duration::from_millis(20));
        assert!(sim.history().values().all(|trip| trip.saved.is_some()));
        assert_eq!(sim.events.last().unwrap().1, Event::Closed);
    }
}

#[test]
fn offers_that_waited_for_a_circuit_leave_one_by_one() {
    let mut sim = Sim::new(1, |_| {});
    (0..20).for_each(|_| _ = sim.offer());
    sim.run_s(5);
    let trips = sim.history();
    assert!(trips.len() == 20 && trips.values().all(history::Trip::is_proved));
    let sent: Vec<_> = trips.values().map(|trip| trip.sent.unwrap().at).collect();
    assert!(sent.windows(2).all(|pair| pair[1].at_most_since(pair[0]) >= Duration::from_millis(5)));
}

#[test]
fn an_older_snapshot_is_never_used_even_after_a_restart() {
    let mut sim = working(3);
    sim.bureau.snapshot = 9;
    sim.load(40, 1.0);
    let rewound = Some(Refusal::Rewound { used: 10, offered: 9 });
    assert_eq!(sim.try_one().refused, rewound);
    sim.restart();
    assert_eq!(sim.try_one().refused, rewound);
    sim.bureau.snapshot = 11;
    assert_eq!(sim.try_one().sent.unwrap().snapshot, 11);
}

#[test]
fn a_client_on_an_old_disk_starts_from_a_new_read() {
    let mut sim = working(4);
    let old_disk = sim.disk.clone();
    sim.bureau.snapshot = 12;
    sim.load(30, 1.0);
    (sim.disk, sim.bureau.lags_at) = (old_disk, Some(11));
    sim.restart();
    assert_eq!(sim.try_one().sent.unwrap().snapshot, 12);
}

#[test]
fn a_snapshot_is_not_used_unless_it_is_signed_and_its_number_is_on_disk() {
    let mut sim = Sim::new(5, |_| {});
    sim.bureau.forges_heads = true;
    assert_eq!(sim.try_one().refused, Some(Refusal::UnknownSigner));
    (sim.bureau.forges_heads, sim.disk_works) = (false, false);
    assert_eq!(sim.try_one().refused, Some(Refusal::Storage));
}

#[test]
fn nothing_is_proved_thirty_seconds_after_the_last_read_of_the_directory() {
    for (timing, (seed, lease_delay_ms)) in TIMINGS.into_iter().flat_map(|it| [(it, (6, 0)), (it, (7, 1500))]) {
        let mut sim = working_with(seed, |profile| profile.timing = timing);
        let cut = sim.now;
        (sim.bureau.cut_off_since, sim.bureau.lease_delay) = (Some(cut), Duration::from_millis(lease_delay_ms));
        sim.load(50, 5.0);
        assert_eq!(sim.try_one().refused, Some(Refusal::NoLease));
        let proved = sim.history().into_values().filter(history::Trip::is_proved);
        let last = proved.map(|trip| trip.replied.unwrap().at_most_since(cut)).max().unwrap();
        assert!((20..30).contains(&last.as_secs()), "{last:?}");
        sim.bureau.cut_off_since = None;
        assert!(sim.try_one().is_proved());
    }
}

#[test]
fn a_landmark_counts_only_where_the_snapshot_puts_it() {
    let mut sim = Sim::new(8, |_| {});
    sim.bureau.routes = vec![vec![0, LANDMARK as u8, 2]];
    sim.bureau.planned[LANDMARK].kind = landmark("50.0,8.0");
    assert!(sim.try_one().refused.is_some());
    sim.bureau.planned[LANDMARK] = sim.bureau.listed[LANDMARK].clone();
    sim.run_s(60);
    assert!(sim.try_one().is_proved());

    sim.bureau.listed.remove(LANDMARK);
    sim.bureau.snapshot += 1;
    sim.load(60, 1.0);
    assert!(sim.history().values().filter_map(|trip| trip.sent).all(|sent| sent.snapshot == 10));
}

#[test]
fn an_anchor_that_is_not_stated_steady_carries_no_payload() {
    for (timing, node) in TIMINGS.into_iter().flat_map(|timing| [(timing, LANDMARK), (timing, sim::ENDPOINT)]) {
        let mut sim = Sim::new(16, |profile| profile.timing = timing);
        let (Kind::Landmark { steady, .. } | Kind::Endpoint { steady, .. }) = &mut sim.bureau.listed[node].kind else {
            unreachable!()
        };
        *steady = false;
        (sim.bureau.planned, sim.bureau.routes) =
            (sim.bureau.listed[..RELAYS].to_vec(), vec![vec![0, LANDMARK as u8, 2]]);
        let refused = sim.try_one().refused.unwrap();
        assert!(
            sim.payload_cells.is_empty() && (node == LANDMARK || refused == Cause::UnsteadyEndpoint.into()),
            "{refused}"
        );
    }
}

#[test]
fn a_circuit_of_three_to_six_relays_proves_and_is_left_when_any_of_them_dies() {
    for (timing, relays) in TIMINGS.into_iter().flat_map(|timing| (3..=6).map(move |relays| (timing, relays))) {
        for hop in 0..relays {
            let mut sim = Sim::new(17, |profile| profile.timing = timing);
            sim.bureau.routes = [0, 6].map(|first| Vec::from_iter(first..first + relays as u8)).into();
            sim.request_bytes = 5_000;
            let first = sim.try_one();
            assert!(first.is_proved() && first.sent.unwrap().relays.len() == relays, "{timing:?}, {relays}");
            sim.dead.insert(first.sent.unwrap().relays[hop]);
            sim.try_one();
            assert!(sim.try_one().is_proved(), "{timing:?}: hop {hop} of {relays}");
        }
    }
}

#[test]
fn diverted_payload_stops_each_circuit_and_then_pauses_the_session() {
    for (timing, max_unproved) in TIMINGS.into_iter().flat_map(|timing| [(timing, 0), (timing, 3)]) {
        let mut sim = Sim::new(9, |profile| (profile.timing, profile.max_unproved) = (timing, Some(max_unproved)));
        sim.diversion = Duration::from_millis(100);
        for _ in 0..60 {
            sim.offer();
            sim.run_s(1);
        }
        let trips = sim.history();
        assert!(!trips.values().any(history::Trip::is_proved));
        let circuits: BTreeSet<_> = trips.values().filter_map(history::Trip::circuit).collect();
        assert!((3..=7).contains(&circuits.len()), "{} circuits", circuits.len());
        assert!(trips.values().any(|trip| trip.refused == Some(Refusal::Paused(Reason::TooSlow))));
        sim.diversion = Duration::ZERO;
        sim.run_s(100);
        assert!(sim.try_one().is_proved());
    }
}

#[test]
fn the_logs_verdicts_count_and_stopped_relays_are_never_rebuilt() {
    let mut sim = Sim::new(10, |_| {});
    (sim.bureau.routes, sim.bureau.log_rejects) = (vec![vec![0, 4, 2], vec![2, 4, 0]], true);
    sim.load(20, 1.0);
    sim.bureau.log_rejects = false;
    sim.core.set_policy(Policy::new(["US".parse().unwrap()], false), sim.now, &mut sim.shared);
    sim.run_s(60);
    assert!(sim.try_one().refused.is_some());
    assert_eq!(sim.history().values().filter_map(history::Trip::circuit).collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn a_dead_relay_is_left_within_two_seconds_with_no_planner() {
    for hop in 0..3 {
        let mut sim = working(11);
        let relay = sim.history()[&1].sent.unwrap().relays[hop];
        sim.dead.insert(relay);
        sim.bureau.planner_down = true;
        let lost = sim.offer();
        sim.run_s(2);
        let (offered, next) = (sim.now, sim.try_one());
        assert!(next.is_proved() && next.sent.unwrap().at == offered);
        assert_eq!(sim.history()[&lost].verdict(), Some(Verdict::Unproved(Reason::TimedOut)));
    }
}

#[test]
fn no_payload_leaves_until_the_log_has_saved_the_sessions_opening() {
    let mut sim = Sim::new(13, |_| {});
    sim.run_s(5);
    assert!(sim.bureau.openings.is_empty());
    sim.bureau.log_down = true;
    assert!(matches!(sim.try_one().refused, Some(Refusal::NotOpened(_))));
    sim.bureau.log_down = false;
    sim.run_s(5);
    sim.core.close();
    sim.run_s(5);
    assert!(sim.payload_cells.is_empty() && sim.bureau.openings.len() == 1 && sim.bureau.counts.values().eq([&0]));
}

#[test]
fn a_session_opens_again_before_it_sends_on_a_later_day() {
    let mut sim = working(13);
    sim.now = sim.now + alibi_records::receipts::OPENING_LASTS;
    sim.run_s(60);
    sim.bureau.log_down = true;
    assert!(matches!(sim.try_one().refused, Some(Refusal::NotOpened(_))));
    sim.bureau.log_down = false;
    assert!(sim.try_one().is_proved() && sim.bureau.openings.values().eq([&1]));
}

#[test]
fn each_claim_of_an_outage_is_on_disk_in_one_run_that_an_old_disk_would_only_repeat() {
    let mut sim = working(14);
    let receipts = sim.bureau.receipts.len();
    sim.bureau.log_down = true;
    sim.load(20, 1.0);
    let old_runs: Vec<_> = sim.disk.keys().filter(|slot| matches!(slot, crate::slot::Slot::Run(_))).copied().collect();
    sim.load(20, 1.0);
    sim.run_s(3);
    assert!(old_runs.len() > 1 && old_runs.iter().all(|slot| sim.disk.contains_key(slot)));
    let kept = sim.disk.iter().filter(|(slot, _)| matches!(slot, crate::slot::Slot::Run(_)));
    let decode = alibi_base::codec::decode::<(alibi_records::receipts::Context, alibi_records::receipts::Run)>;
    let on_disk: usize = kept.map(|(_, bytes)| decode(bytes).unwrap().1.claims().len()).sum();
    assert!(on_disk > 30 && on_disk == sim.history().len() - receipts, "{on_disk}");
    sim.bureau.log_down = false;
    sim.run_s(10);
    assert!(sim.history().values().all(|trip| trip.is_proved()) && sim.core.is_idle());
}

#[test]
fn a_full_outbox_holds_payload_back_and_survives_a_restart() {
    let mut sim = working(12);
    sim.bureau.log_down = true;
    sim.load(25, 200.0);
    assert!(matches!(sim.try_one().refused, Some(Refusal::OutboxFull(_))));
    let sent = sim.payload_cells.len();
    assert!((super::outbox::CAPACITY..super::outbox::CAPACITY + 30).contains(&sent));
    sim.restart();
    sim.bureau.log_down = false;
    sim.run_s(5);
    assert_eq!(sim.bureau.receipts.len(), sent);
    assert!(sim.core.is_idle() && !sim.disk.keys().any(|slot| matches!(slot, crate::slot::Slot::Run(_))));
}

#[test]
fn any_mix_of_faults_keeps_the_promises_and_ends_in_a_whole_session() {
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (100..130).map(move |seed| (timing, seed))) {
        let mut sim =
            Sim::new(seed, |profile| (profile.timing, profile.max_unproved) = (timing, Some(seed as u32 % 4)));
        for _ in 0..25 {
            let chance: [bool; 6] = std::array::from_fn(|_| sim.random.random_bool(0.15));
            sim.loss = if chance[0] { 0.05 } else { 0.0 };
            sim.diversion = if chance[1] { Duration::from_millis(80) } else { Duration::ZERO };
            (sim.bureau.log_down, sim.bureau.planner_down) = (chance[2], chance[3]);
            sim.bureau.cut_off_since = chance[4].then_some(sim.now);
            sim.dead = (0..RELAYS).filter(|_| chance[5] && sim.random.random_bool(0.3)).collect();
            sim.bureau.snapshot += 1;
            sim.load(4, 3.0);
        }
        (sim.loss, sim.diversion, sim.dead) = Default::default();
        (sim.bureau.log_down, sim.bureau.planner_down, sim.bureau.cut_off_since) = Default::default();
        sim.run_s(400);
        assert!(sim.try_one().is_proved(), "seed {seed}");
        sim.core.close();
        sim.run_s(5);
        let trips = sim.history();
        assert!(trips.values().all(|trip| trip.refused.is_some() != trip.saved.is_some()), "seed {seed}");
        let sent = trips.values().filter(|trip| trip.sent.is_some()).count();
        println!(
            "seed {seed}: {} offered, {sent} sent, {} proved",
            trips.len(),
            trips.values().filter(|trip| trip.is_proved()).count()
        );
        assert!(sim.bureau.receipts.keys().map(|id| id.seq).eq(0..sent as u64), "seed {seed}");
        assert!(sim.bureau.counts.values().eq([&(sent as u64)]), "seed {seed}");
    }
}

#[test]
fn an_abandoned_client_refuses_what_waits_at_once_even_just_after_boot() {
    let mut sim = Sim::new(360, |_| {});
    sim.now = alibi_base::Stamp::default() + Duration::from_secs(1);
    sim.restart();
    let tag = sim.offer();
    sim.core.abandon();
    sim.run(Duration::ZERO);
    assert!(sim.history()[&tag].refused.is_some());
}
