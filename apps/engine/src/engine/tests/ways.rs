//! Networks that do not pass her datagrams, or pass nothing for a while.

use std::time::Duration;

use alibi_proof::{Reason, Timing, Verdict};
use alibi_records::receipts::{Basis, Link};

use super::TIMINGS;
use super::history::Trip;
use super::sim::{CLIENT, ENDPOINT, RELAYS, Sim};
use crate::{Event, Refusal};

fn with_tcp(seed: u64, timing: Timing, mtu: usize) -> Sim {
    let mut sim = Sim::new(seed, |profile| profile.timing = timing);
    (sim.shared.has_tcp, sim.mtu) = (true, mtu);
    sim
}

fn each_case() -> impl Iterator<Item = (u64, Timing)> {
    (0..10).flat_map(|seed| TIMINGS.map(|timing| (seed, timing)))
}

impl Sim {
    /// The links that her receipts name.
    fn links(&self) -> [bool; 2] {
        let basis = |link| Basis::Stages { timing: self.profile.timing, link };
        [Link::Udp, Link::Tcp].map(|link| self.bureau.contexts.values().any(|context| context.basis == basis(link)))
    }

    /// Offers round trips for a while. Returns how soon the first that was Proved left.
    fn first_proved_within(&mut self, seconds: u64) -> Duration {
        let start = self.now;
        self.offer();
        self.load(seconds, 5.0);
        self.run_s(5);
        let left = self.history().into_values().filter(Trip::is_proved).map(|trip| trip.sent.unwrap().at);
        left.filter(|&at| at >= start).min().expect("something is Proved").at_most_since(start)
    }
}

#[test]
fn where_udp_is_blocked_or_cells_do_not_fit_she_proves_by_tcp_within_three_seconds() {
    for ((seed, timing), mtu) in each_case().flat_map(|case| [(case, 0), (case, 1_100)]) {
        let mut sim = with_tcp(seed, timing, mtu);
        let wait = sim.first_proved_within(10);
        assert!(wait < Duration::from_secs(3), "seed {seed}: {wait:?}");
        assert!(sim.history().values().all(Trip::is_proved));
        assert_eq!(sim.links(), [false, true]);
    }
}

#[test]
fn in_mid_session_she_turns_to_tcp_within_three_seconds_and_returns_without_losing_a_proof() {
    for (seed, timing) in each_case() {
        let mut sim = with_tcp(seed, timing, usize::MAX);
        sim.first_proved_within(20);
        assert!(sim.tcp.made.is_empty());
        sim.mtu = 0;
        let wait = sim.first_proved_within(20);
        assert!(wait < Duration::from_secs(3), "seed {seed}: {wait:?}");

        (sim.mtu, sim.request_bytes) = (usize::MAX, 30_000);
        let first = sim.offer();
        sim.first_proved_within(40);
        assert!(sim.history().range(first..crate::Offer::TAGS).all(|(_, trip)| trip.is_proved()), "seed {seed}");
        assert!(sim.tcp.open.is_empty(), "seed {seed}");
    }
}

#[test]
fn dead_relays_do_not_make_her_leave_udp() {
    for (seed, timing) in each_case() {
        let mut sim = with_tcp(seed, timing, usize::MAX);
        sim.dead = (RELAYS / 2..RELAYS).collect();
        sim.first_proved_within(30);
        assert_eq!(sim.links(), [true, false], "seed {seed}");
    }
}

#[test]
fn without_udp_she_finds_the_few_volunteers_that_are_left() {
    for (seed, timing) in each_case() {
        let mut sim = with_tcp(seed, timing, 0);
        (sim.dead, sim.bureau.routes) = ((3..RELAYS).collect(), vec![vec![0, 1, 2]]);
        let wait = sim.first_proved_within(10);
        assert!(wait < Duration::from_secs(4), "seed {seed}: {wait:?}");
    }
}

#[test]
fn a_resend_by_either_kernel_is_unproved_however_quick_the_round_trip() {
    for (timing, resends) in TIMINGS.into_iter().flat_map(|it| [(it, [true, false]), (it, [false, true])]) {
        let mut sim = with_tcp(1, timing, 0);
        sim.tcp.resends = resends;
        let trip = sim.try_one();
        assert!(trip.replied.is_some() && trip.verdict() == Some(Verdict::Unproved(Reason::LostCell)));
        sim.tcp.resends = [false; 2];
        let next = sim.try_one();
        assert!(next.is_proved() && next.circuit() == trip.circuit());
    }
}

#[test]
fn an_entry_that_withholds_its_reports_gets_no_proof_and_little_payload() {
    let mut sim = with_tcp(1, Timing::Own, 0);
    let circuit = sim.try_one().circuit();
    sim.tcp.withholds_reports = true;
    sim.load(2, 10.0);
    sim.run_s(30);
    let trips = Vec::from_iter(sim.history().into_values().skip(1));
    assert!(trips.iter().all(|trip| !trip.is_proved() && trip.sent.is_some() == trip.saved.is_some()));
    assert!((4..=6).contains(&trips.iter().filter(|trip| trip.circuit() == circuit).count()));
}

#[test]
fn a_circuit_that_passes_its_count_has_its_connection_reset_in_that_very_turn() {
    let mut sim = with_tcp(1, Timing::Own, 0);
    assert!(sim.try_one().is_proved());
    let [link] = Vec::from_iter(sim.tcp.open.keys().copied())[..] else { panic!("she has one circuit") };
    sim.tcp.resends = [true; 2];
    let counted = |sim: &Sim| sim.events.iter().filter(|(_, event)| matches!(event, Event::Counted { .. })).count();
    (0..20).for_each(|_| _ = sim.offer());
    while counted(&sim) <= 3 {
        assert!(sim.tcp.open.contains_key(&link));
        sim.run(Duration::from_micros(100));
    }
    assert!(!sim.tcp.open.contains_key(&link));
}

#[test]
fn no_write_follows_the_reply_that_passes_the_count_though_its_verdict_is_still_to_come() {
    let faults: [fn(&mut Sim); 3] = [
        |sim| sim.diversion = Duration::from_millis(45),
        |sim| sim.diversion_back = Duration::from_millis(45),
        |sim| sim.tcp.resends = [false, true],
    ];
    let cases = TIMINGS.into_iter().flat_map(|timing| [None, Some(0)].map(|most| (timing, most)));
    for ((timing, most), mtu) in cases.flat_map(|case| [(case, 0), (case, usize::MAX)]) {
        for fault in &faults[..if mtu == 0 && most.is_some() { 3 } else { 2 }] {
            let mut sim = Sim::new(1, |profile| (profile.timing, profile.max_unproved) = (timing, most));
            (sim.shared.has_tcp, sim.mtu) = (true, mtu);
            let (circuit, allowed) = (sim.try_one().circuit(), most.unwrap_or(3) as usize + 1);
            fault(&mut sim);
            for _ in 0..=allowed {
                let own = sim.offer();
                let ends = |event: &Event| matches!(event, Event::Replied { tag, .. } | Event::Ended { tag, .. } | Event::Refused { tag, .. } if *tag == own);
                while !sim.events.iter().any(|(_, event)| ends(event)) {
                    sim.run(Duration::from_micros(200));
                }
            }
            sim.run_s(5);
            let trips = Vec::from_iter(sim.history().into_values().skip(1).filter(|trip| trip.circuit() == circuit));
            assert!((1..=allowed).contains(&trips.len()), "{timing:?}, {most:?}, {mtu}: {}", trips.len());
            assert!(!trips.iter().any(Trip::is_proved));
        }
    }
}

#[test]
fn a_late_reply_counts_as_it_comes_and_keeps_its_times_though_its_connection_is_reset() {
    for (timing, mtu) in [(Timing::Own, 0), (Timing::Echo, usize::MAX), (Timing::Echo, 0)] {
        let mut sim = Sim::new(1, |profile| (profile.timing, profile.max_unproved) = (timing, Some(0)));
        (sim.shared.has_tcp, sim.mtu) = (true, mtu);
        assert!(sim.try_one().is_proved());
        sim.detour = Box::new(|_, to, _| Some(Duration::from_millis(45) * u32::from(to == ENDPOINT)));
        let trip = sim.try_one();
        assert_eq!(trip.counted.map(|event| sim.events[event].0), trip.replied);
        // An echo cannot come by a connection that is gone.
        let reason = if (timing, mtu) == (Timing::Echo, 0) { Reason::TimedOut } else { Reason::TooSlow };
        assert_eq!(trip.verdict(), Some(Verdict::Unproved(reason)), "{timing:?} {mtu}");
    }
}

#[test]
fn a_round_trip_that_no_report_covers_is_never_a_narrow_miss() {
    for (late_ms, is_reported, reason) in
        [(4, true, Reason::TooSlow), (4, false, Reason::TimedOut), (6, false, Reason::TooSlow)]
    {
        let mut sim = with_tcp(1, Timing::Own, 0);
        assert!(sim.try_one().is_proved());
        let spare = |(_, it): &(_, crate::Event)| {
            if let crate::Event::Ready(it) = it { Some(it.max_rtt? - it.rtt) } else { None }
        };
        sim.diversion = sim.events.iter().find_map(spare).unwrap() + Duration::from_millis(late_ms);
        sim.tcp.withholds_reports = !is_reported;
        assert_eq!(sim.try_one().verdict(), Some(Verdict::Unproved(reason)), "{late_ms} ms");
    }
}

#[test]
fn after_an_hour_offline_she_has_said_why_tried_new_ports_and_carries_on() {
    for (seed, timing) in each_case().take(4) {
        let mut sim = with_tcp(seed, timing, usize::MAX);
        sim.first_proved_within(5);
        sim.detour = Box::new(|from, to, _| (from != CLIENT && to != CLIENT).then_some(Duration::ZERO));
        sim.load(3_600, 0.05);
        assert_eq!(sim.try_one().refused, Some(Refusal::NoRelayAnswers));
        assert!(sim.tcp.new_ports > 100);
        sim.detour = Box::new(|_, _, _| Some(Duration::ZERO));
        let wait = sim.first_proved_within(10);
        assert!(wait < Duration::from_secs(6), "seed {seed}: {wait:?}");
        assert!(sim.history().values().all(|trip| trip.sent.is_some() == trip.saved.is_some()));
    }
}

#[test]
fn she_gets_in_when_one_of_only_three_relays_has_a_new_address() {
    let proves = |has_moved: bool| {
        let mut sim = Sim::new(1, |_| {});
        let mut known = sim.bureau.listed.clone();
        known[2].address = super::sim::address(if has_moved { 5 } else { 2 });
        sim.profile.contacts = alibi_protocol::Contacts::sample(known[..3].iter().chain([&known[ENDPOINT]]), 0).into();
        (sim.dead, sim.bureau.routes) = ((3..RELAYS).collect(), vec![vec![0, 1, 2]]);
        sim.restart();
        sim.try_one().is_proved()
    };
    assert!(proves(false) && proves(true));
}
