//! The client's promises, on virtual time against real relays. Every test replays from its seed.

mod bureau;
mod clocks;
mod entries;
mod growth;
mod history;
mod home;
mod instances;
mod printing;
mod room;
mod sim;
mod storms;
mod trouble;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use alibi_proof::{Disc, Policy, Reason, Verdict};
use alibi_records::snapshot::Kind;
use rand::Rng;
use sim::{LANDMARK, LINK, RELAYS, Sim, berlin, place};

use crate::position::{LIFETIME, LONG_SUSPEND};
use crate::{Event, Expiry, Position, Profile, Refusal};

const RTT: Duration = LINK.saturating_mul(8);

/// A client that has proved one round trip.
fn working(seed: u64) -> Sim {
    working_with(seed, |_| {})
}

fn working_with(seed: u64, adjust: impl FnOnce(&mut Profile)) -> Sim {
    let mut sim = Sim::new(seed, adjust);
    assert!(sim.try_one().is_proved());
    sim
}

/// Berlin is too near Paris for never-twice, and the rig's links are too slow for it. From near Kharkiv they are nearly straight.
fn ask_twice(profile: &mut Profile, never_twice: bool) {
    if never_twice {
        (profile.policy.never_twice, profile.position.disc) = (true, Disc::coarse(place("49.46,36.84")).into());
    }
}

#[test]
fn a_lone_message_is_saved_and_its_session_closed_in_the_fewest_exchanges() {
    for never_twice in [false, true] {
        let mut sim = Sim::new(1, |profile| ask_twice(profile, never_twice));
        let start = sim.now;
        sim.offer();
        sim.core.close();
        sim.run_s(2);
        let trip = &sim.history()[&1];
        let (sent, (saved, verdict)) = (trip.sent.unwrap(), trip.saved.unwrap());
        assert_eq!(verdict.reason(), None);
        assert!(sent.at.at_most_since(start) <= 8 * RTT, "{:?}", sent.at.at_most_since(start));
        assert!(saved.at_most_since(sent.at) <= 4 * RTT + Duration::from_millis(20));
        assert_eq!(sim.bureau.counts[&sent.id.session], 1);
        assert_eq!(sim.events.last().unwrap().1, Event::Closed);
    }
}

#[test]
fn claims_cost_few_packets_and_are_saved_within_a_bounded_time() {
    let once = [(false, 0.1, 27.0, 1.0), (false, 1.0, 18.0, 2.0), (false, 20.0, 8.5, 20.0)];
    let twice = [(true, 0.1, 45.0, 1.0), (true, 1.0, 29.0, 2.0), (true, 20.0, 20.0, 20.0)];
    for (never_twice, rate, most_packets, least_run) in once.into_iter().chain(twice) {
        let mut sim = working_with(2, |profile| ask_twice(profile, never_twice));
        let before = sim.packet_count;
        sim.load((1000.0 / rate) as u64, rate);
        sim.run_s(3);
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
    for (seed, lease_delay_ms) in [(6, 0), (7, 1500)] {
        let mut sim = working(seed);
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
    sim.bureau.routes = vec![[0, LANDMARK as u8, 2]];
    sim.bureau.planned[LANDMARK].kind =
        Kind::Landmark { surveyed: Disc::new(place("50.0,8.0"), 1000), steady: false, root: None };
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
fn diverted_payload_stops_each_circuit_and_then_pauses_the_session() {
    for max_unproved in [0, 3] {
        let mut sim = Sim::new(9, |profile| profile.max_unproved = Some(max_unproved));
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
    (sim.bureau.routes, sim.bureau.log_rejects) = (vec![[0, 4, 2], [2, 4, 0]], true);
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
        sim.dead.extend(sim.bureau.listed.iter().position(|entry| entry.key == relay));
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
    let mut sim = working_with(13, |profile| profile.position.fixed = true);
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
    let old_runs: Vec<_> = sim.disk.keys().filter(|slot| matches!(slot, crate::store::Slot::Run(_))).copied().collect();
    sim.load(20, 1.0);
    sim.run_s(3);
    assert!(old_runs.len() > 1 && old_runs.iter().all(|slot| sim.disk.contains_key(slot)));
    let kept = sim.disk.iter().filter(|(slot, _)| matches!(slot, crate::store::Slot::Run(_)));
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
    assert!(sim.core.is_idle() && !sim.disk.keys().any(|slot| matches!(slot, crate::store::Slot::Run(_))));
}

#[test]
fn a_position_expires_while_a_reply_is_on_its_way_and_stays_expired_until_confirmed() {
    for cause in [Expiry::NetworkChanged, Expiry::Suspended] {
        let mut sim = working(13);
        let caught = sim.offer();
        sim.run(RTT - LINK / 2);
        match cause {
            Expiry::Suspended => sim.now.boot_ns += LONG_SUSPEND.as_nanos() as u64,
            _ => sim.core.see_link(IpAddr::from([10, 9, 9, 9]).into(), sim.now, &mut sim.shared),
        }
        assert_eq!(sim.try_one().refused, Some(Refusal::Position(cause)));
        assert_eq!(sim.history()[&caught].verdict(), Some(Verdict::Unproved(Reason::PositionExpired)));
        sim.restart();
        assert_eq!(sim.try_one().refused, Some(Refusal::Position(cause)));
        sim.core.confirm_position(berlin(1), sim.now, &mut sim.shared);
        assert!(sim.try_one().is_proved());
    }
}

#[test]
fn a_position_lasts_a_day_unless_it_is_fixed() {
    for fixed in [false, true] {
        let age = LIFETIME - Duration::from_secs(10);
        let mut sim = Sim::new(14, |profile| profile.position = Position { fixed, age, ..berlin(0) });
        assert_eq!(sim.try_one().is_proved(), fixed);
        assert_eq!(sim.try_one().refused, (!fixed).then_some(Refusal::Position(Expiry::TooOld)));
    }
}

#[test]
fn a_position_that_the_probes_contradict_carries_no_payload() {
    let mut sim = Sim::new(15, |profile| profile.position.disc = Disc::coarse(place("40.71,-74.01")).into());
    assert_eq!(sim.try_one().refused, Some(Refusal::Position(Expiry::Contradicted)));
}

#[test]
fn any_mix_of_faults_keeps_the_promises_and_ends_in_a_whole_session() {
    for seed in 100..130 {
        let mut sim = Sim::new(seed, |profile| profile.max_unproved = Some(seed as u32 % 4));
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
