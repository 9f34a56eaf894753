//! A shard that is down costs her seconds, and every session is whole once it is back.

use std::collections::BTreeMap;
use std::time::Duration;

use super::history::Trip;
use super::sim::Sim;
use crate::Event;

/// A client of a log with three shards, and the one that it starts on.
fn sharded(seed: u64) -> (Sim, u16) {
    let mut sim = Sim::new(seed, |_| {});
    sim.bureau.more_shards = 2;
    let shard = alibi_records::receipts::Session::start(sim.core.key(), [0; 16], &[0, 1, 2], None).shard;
    (sim, shard)
}

/// Checks that each session that the log has heard of ends with the count of its receipts.
fn sessions_are_whole(sim: &Sim) -> usize {
    let mut held: BTreeMap<_, u64> = sim.bureau.counts.keys().map(|session| (*session, 0)).collect();
    sim.bureau.receipts.keys().for_each(|id| *held.entry(id.session).or_default() += 1);
    assert_eq!(held, sim.bureau.counts);
    assert!(sim.bureau.openings.keys().all(|session| held.contains_key(session)));
    held.len()
}

#[test]
fn she_goes_on_in_a_new_session_within_five_seconds() {
    for seed in 0..8 {
        let (mut sim, shard) = sharded(seed);
        sim.load(5, 20.0);
        sim.bureau.shards_down = vec![shard];
        let failed = sim.now;
        sim.load(30, 20.0);
        sim.run_s(2);
        let trips = sim.history();
        let mut later = trips.values().filter(|trip| trip.sent.unwrap().at > failed + Duration::from_secs(4));
        assert!(later.clone().count() > 400 && later.all(Trip::is_proved));

        assert!(trips.values().all(|trip| trip.sent.unwrap().relays == trips[&1].sent.unwrap().relays));

        sim.bureau.shards_down.clear();
        sim.core.close();
        sim.run_s(60);
        assert!(sim.history().values().all(Trip::is_proved) && sim.core.is_closed());
        assert_eq!(sessions_are_whole(&sim), 2);
    }
}

#[test]
fn a_lone_message_does_not_wait_for_the_shard_that_is_down() {
    let (mut sim, shard) = sharded(1);
    sim.bureau.shards_down = vec![shard];
    sim.offer();
    sim.core.close();
    sim.run_s(5);
    assert!(sim.history()[&1].is_proved() && sim.events.last().unwrap().1 == Event::Closed);

    sim.bureau.shards_down.clear();
    sim.restart();
    sim.run_s(5);
    assert_eq!(sessions_are_whole(&sim), 2);
}

#[test]
fn while_every_shard_is_down_payload_goes_on_and_each_is_tried_once() {
    let (mut sim, _) = sharded(2);
    sim.load(5, 5.0);
    sim.bureau.shards_down = vec![0, 1, 2];
    sim.load(120, 5.0);
    sim.bureau.shards_down.clear();
    sim.run_s(60);
    sim.core.close();
    sim.run_s(10);
    assert!(sim.history().values().all(Trip::is_proved));
    assert_eq!(sessions_are_whole(&sim), 3);
}

#[test]
fn she_leaves_a_shard_that_is_full_and_does_not_come_back() {
    let (mut sim, shard) = sharded(3);
    sim.load(5, 5.0);
    sim.bureau.full_shard = Some(shard);
    sim.load(30, 5.0);
    // It would save nothing more, and is not asked to.
    sim.bureau.shards_down = vec![shard];
    sim.load(1, 5.0);
    sim.core.close();
    sim.run_s(2);
    assert!(sim.history().values().all(Trip::is_proved) && sim.core.is_closed());
    assert_eq!(sessions_are_whole(&sim), 2);
}
