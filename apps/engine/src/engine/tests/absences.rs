//! Programs' connections and services at an instance that falls silent beside one that does not.

use std::time::Duration;

use alibi_protocol::service::{Exchange, Failure, Reply, Request, Step, Token};

use super::sim::{ENDPOINT, LINK, RELAYS, SIBLING, Sim};
use super::{TIMINGS, working_with};
use crate::Event;
use crate::retrying::{PATIENCE, RETRY_WAIT};

fn open(host: &str) -> Step {
    Step::Open { host: host.into(), port: 80 }
}

fn piece() -> Step {
    let (token, bytes) = (Token::default(), vec![0; 100]);
    Step::Exchange(Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room: 100 })
}

/// Offers a step as the proxy does, until it has a reply or the time is up.
fn persist(sim: &mut Sim, id: u64, step: Step, patience: Duration) -> Option<Reply> {
    let until = sim.now + patience;
    while sim.now < until {
        let (seen, ours) = (sim.events.len(), sim.offer_request(Request::Stream { id, step: step.clone() }));
        let is_last = |it: &Event| matches!(it, Event::Replied { tag, .. } | Event::Ended { tag, .. } | Event::Refused { tag, .. } if *tag == ours);
        let last = std::iter::repeat_with(|| {
            sim.run(LINK);
            sim.events[seen..].iter().map(|(_, event)| event).find(|it| is_last(it)).cloned()
        });
        match last.flatten().next() {
            Some(Event::Replied { reply, .. }) => return Some(reply),
            Some(Event::Refused { .. }) => sim.run(RETRY_WAIT),
            _ => {}
        }
    }
    None
}

fn within_s(sim: &mut Sim, id: u64, step: Step, seconds: u64) -> Option<Reply> {
    let until = sim.now + Duration::from_secs(seconds);
    persist(sim, id, step, Duration::from_secs(seconds)).filter(|_| sim.now <= until)
}

fn connect(sim: &mut Sim, id: u64) {
    assert_eq!(within_s(sim, id, open("wiki"), 3), Some(Reply::Opened(Token::default())));
}

/// She has a connection at the first of two instances.
fn connected(seed: u64) -> Sim {
    let mut sim =
        working_with(seed, |profile| (profile.timing, profile.max_unproved) = (TIMINGS[seed as usize % 2], None));
    sim.bureau.answers_streams = true;
    connect(&mut sim, 1);
    let keys = sim.list_sibling();
    sim.run_beside(keys);
    sim
}

/// The first has fallen silent, and she has a second connection at the other.
fn at_both(seed: u64) -> Sim {
    let mut sim = connected(seed);
    sim.dead.insert(ENDPOINT);
    assert_eq!(within_s(&mut sim, 1, piece(), 6), None);
    connect(&mut sim, 2);
    sim
}

#[test]
fn a_connection_waits_for_its_instance_while_new_ones_go_to_another() {
    for seed in 0..16 {
        let (mut sim, is_unlisted, silent_s) = (connected(seed), seed % 4 > 1, if seed < 8 { 8 } else { 110 });
        let listed = sim.bureau.listed.clone();
        sim.dead.insert(ENDPOINT);
        let (_, other) = sim.beside.as_mut().unwrap();
        other.listed.retain(|entry| !is_unlisted || *entry != listed[ENDPOINT]);
        other.snapshot += 1;
        assert_eq!(within_s(&mut sim, 1, piece(), silent_s), None, "seed {seed}");
        connect(&mut sim, 2);

        sim.dead.clear();
        let (_, other) = sim.beside.as_mut().unwrap();
        (other.listed, other.snapshot, sim.bureau.snapshot) = (listed, other.snapshot + 1, other.snapshot + 1);
        for id in [1, 2, 1, 2] {
            assert_eq!(within_s(&mut sim, id, piece(), 8), Some(Reply::Done), "seed {seed}, stream {id}");
        }
        within_s(&mut sim, 2, Step::Close { clean: true }, 1);
        sim.run_s(8);
        for _ in 0..30 {
            assert_eq!(within_s(&mut sim, 1, piece(), 1), Some(Reply::Done), "seed {seed}");
            sim.run_s(1);
        }
    }
}

#[test]
fn connections_that_overlap_all_end_up_at_one_instance_after_a_silence() {
    for seed in 0..8 {
        let mut sim = at_both(seed);
        sim.dead.clear();
        for id in 3..50 {
            assert!(within_s(&mut sim, id, open("wiki"), 5).is_some(), "seed {seed}, stream {id}");
            if id > 6 {
                within_s(&mut sim, id - 5, Step::Close { clean: true }, 1);
            }
            sim.run(Duration::from_millis(1_500));
            assert!(id < 20 || within_s(&mut sim, 1, piece(), 1) == Some(Reply::Done), "seed {seed}, stream {id}");
        }
    }
}

#[test]
fn a_connection_waits_for_an_instance_that_has_lost_the_directory() {
    for seed in 0..4 {
        let mut sim = connected(seed);
        sim.bureau.cut_off_since = Some(sim.now);
        sim.run_s(35);
        assert_eq!(within_s(&mut sim, 1, piece(), 60), None, "seed {seed}");
        connect(&mut sim, 2);
        sim.bureau.cut_off_since = None;
        assert_eq!(within_s(&mut sim, 1, piece(), 8), Some(Reply::Done), "seed {seed}");
    }
}

#[test]
fn a_connection_that_has_waited_ends_as_soon_as_its_instance_has_restarted() {
    for seed in 0..4 {
        let mut sim = connected(seed);
        sim.dead.insert(ENDPOINT);
        assert_eq!(within_s(&mut sim, 1, piece(), 10), None, "seed {seed}");
        sim.restart_endpoint();
        sim.bureau.streams.clear();
        sim.dead.clear();
        let (_, other) = sim.beside.as_mut().unwrap();
        (other.listed, other.snapshot) = (sim.bureau.listed.clone(), sim.bureau.snapshot);
        assert_eq!(within_s(&mut sim, 1, piece(), 8), Some(Reply::Failed(Failure::StreamGone)), "seed {seed}");
    }
}

#[test]
fn a_service_that_only_one_instance_has_is_reached_soon_after_that_was_silent() {
    for seed in 0..4 {
        let mut sim = Sim::new(seed, |_| {});
        (sim.bureau.answers_streams, sim.bureau.services) = (true, vec!["wiki".into()]);
        assert!(sim.try_one().is_proved());
        let keys = sim.list_sibling();
        sim.run_beside(keys).services = vec!["git".into()];
        for (id, is_silent) in [(1, true), (2, false)] {
            sim.dead.extend(is_silent.then_some(SIBLING));
            assert!(within_s(&mut sim, id, open("git"), 10).is_some(), "seed {seed}");
            within_s(&mut sim, id, Step::Close { clean: false }, 1);
            assert_eq!(sim.bureau.streams.contains(&id), is_silent, "seed {seed}");
            sim.dead.clear();
            sim.run_s(3);
        }
    }
}

#[test]
fn a_connection_outlasts_two_minutes_without_her_own_link_by_udp_and_by_tcp() {
    for seed in 0..20 {
        let mut sim = Sim::new(seed, |profile| profile.max_unproved = None);
        (sim.shared.has_tcp, sim.bureau.answers_streams) = (true, true);
        sim.mtu = [0, usize::MAX][seed as usize % 2];
        assert!(sim.try_one().is_proved());
        connect(&mut sim, 1);
        let (began, outage) = (sim.now, Duration::from_secs(120));
        sim.dead = (0..RELAYS).collect();
        persist(&mut sim, 1, piece(), outage - Duration::from_secs(11));
        sim.run((began + outage).at_least_since(sim.now));
        sim.dead.clear();
        assert_eq!(persist(&mut sim, 1, piece(), PATIENCE), Some(Reply::Done), "seed {seed}");
        assert!(sim.now < began + PATIENCE, "seed {seed}");
    }
}

#[test]
fn new_connections_go_to_the_instance_that_has_the_only_lasting_one() {
    let mut sim = at_both(0);
    sim.dead.clear();
    for id in 3..50 {
        assert!(within_s(&mut sim, id, open("wiki"), 5).is_some(), "stream {id}");
        if id > 6 {
            within_s(&mut sim, if id == 7 { 1 } else { id - 5 }, Step::Close { clean: true }, 1);
        }
        sim.run(Duration::from_millis(1_500));
    }
    assert!([2, 49, 2, 49].into_iter().all(|id| within_s(&mut sim, id, piece(), 1).is_some()));
}

#[test]
fn connections_that_all_last_alike_end_up_at_one_instance() {
    for (seed, at_once) in (0..4).flat_map(|seed| [2, 3, 8].map(|at_once| (seed, at_once))) {
        let mut sim = at_both(seed);
        sim.dead.clear();
        for id in 3..50 {
            assert!(within_s(&mut sim, id, open("wiki"), 5).is_some(), "seed {seed}, stream {id}");
            if id > at_once {
                assert_eq!(within_s(&mut sim, id - at_once, Step::Close { clean: true }, 5), Some(Reply::Done));
            }
            sim.run(Duration::from_millis(1_500));
        }
        assert!((50 - at_once..50).all(|id| within_s(&mut sim, id, piece(), 1).is_some()), "{seed}, {at_once}");
    }
}

/// She has one lease and one circuit for payload at a time.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_lasting_connections_at_two_instances_do_not_wait_for_their_turns() {
    let mut sim = at_both(0);
    sim.dead.clear();
    sim.run_s(30);
    assert!([1, 2, 1, 2].into_iter().all(|id| within_s(&mut sim, id, piece(), 1).is_some()), "a known issue");
}

#[test]
fn the_close_of_a_connection_waits_for_its_absent_instance() {
    let (mut sim, close) = (at_both(0), Step::Close { clean: false });
    let early = within_s(&mut sim, 1, close.clone(), 2);
    sim.dead.clear();
    let reply = early.or_else(|| within_s(&mut sim, 1, close, 8)).unwrap();
    assert_eq!(reply, Reply::Done);
}

#[test]
fn she_goes_back_to_an_instance_only_to_close_a_connection_and_is_soon_done_there() {
    for seed in 0..16 {
        let (mut sim, close, has_another) = (at_both(seed), Step::Close { clean: false }, seed < 8);
        assert_eq!(within_s(&mut sim, 1, close.clone(), 40), None, "seed {seed}");
        assert!(has_another || within_s(&mut sim, 2, close.clone(), 1).is_some(), "seed {seed}");
        sim.dead.clear();
        assert_eq!(within_s(&mut sim, 1, close, 8), Some(Reply::Done), "seed {seed}");
        for limit_s in [2, 1, 1, 1, 1, 1, 1, 1].into_iter().filter(|_| has_another) {
            assert_eq!(within_s(&mut sim, 2, piece(), limit_s), Some(Reply::Done), "seed {seed}");
            sim.run_s(1);
        }
    }
}

/// It waits for 2 s.
#[test]
fn a_proxy_that_stops_closes_its_connections_at_both_instances_in_time() {
    for seed in 0..16 {
        let (mut sim, close) = (at_both(seed), Step::Close { clean: false });
        sim.dead.clear();
        assert_eq!(within_s(&mut sim, 1, piece(), 8), Some(Reply::Done), "seed {seed}");
        for id in [1, 2] {
            assert_eq!(within_s(&mut sim, id, close.clone(), 1), Some(Reply::Done), "seed {seed}, stream {id}");
        }
    }
}
