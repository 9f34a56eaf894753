//! Bulk over links that have a rate, a buffer, a policer or stalls.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_earth::{Bottleneck, Limits};
use alibi_proof::{Policy, Timing};
use alibi_protocol::service::{Exchange, Request, Step, Token, UPLOAD_PORT};

use super::sim::{CLIENT, LANDMARK, Sim};
use super::{RTT, TIMINGS};
use crate::turn::time as time_of;
use crate::{Event, Flow};

/// The share of a link that TCP's payload can have.
const TCP_SHARE: f64 = 1448.0 / 1500.0;

#[derive(Debug, Clone, Copy)]
struct Case {
    limits: Limits,
    /// How far off this is decides the RTT, since delay is added until only the slack is left.
    never: &'static str,
    slack_ms: f64,
    loss: f64,
    jitter_ms: f64,
    timing: Timing,
    is_down: bool,
    seed: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    bytes: usize,
    sent_bytes: usize,
    unproved_bytes: usize,
    longest_rtt: Duration,
    proved_messages: Vec<u64>,
}

struct Bulk {
    sim: Sim,
    case: Case,
    rtt: Duration,
    flow: Flow,
    /// The cells and bytes of each round trip that has not ended.
    flying: BTreeMap<u64, (u32, usize)>,
    cells: u32,
}

fn link(mbit: f64) -> Case {
    let limits = Limits { mbit: Some(mbit), buffer_ms: 200.0, ..Limits::default() };
    Case {
        limits,
        never: "CN",
        slack_ms: 15.0,
        loss: 0.0,
        jitter_ms: 0.1,
        timing: Timing::Own,
        is_down: false,
        seed: 1,
    }
}

impl Bulk {
    fn open(case: Case) -> Self {
        let begin = || {
            let mut sim = Sim::new(case.seed, |profile| {
                (profile.timing, profile.max_unproved) = (case.timing, None);
                profile.policy = Policy::new([case.never.parse().unwrap()], false);
            });
            sim.bureau.listed.iter_mut().chain(&mut sim.bureau.planned).for_each(|node| node.capacity = 100_000);
            sim.bureau.routes.retain(|route| !route.contains(&(LANDMARK as u8)));
            (sim.bureau.answers_streams, sim.bureau.fills_replies) = (true, true);
            sim
        };
        let mut trial = begin();
        trial.run_s(1);
        let limit = trial.events.iter().find_map(|(_, it)| if let Event::Ready(it) = it { it.max_rtt } else { None });
        let rtt = limit.unwrap() - Duration::from_secs_f64(case.slack_ms / 1e3);
        let cells = Duration::from_secs_f64(2.0 * 1228.0 * 8e-6 / case.limits.mbit.unwrap());
        let (mut sim, added) = (begin(), (rtt - RTT - cells) / 2);
        sim.detour = Box::new(move |from, to, _| Some(added * u32::from(from.max(to) == CLIENT)));
        sim.bureau.rtt_us = rtt.as_micros() as u32;
        sim.bottleneck = Some(Bottleneck::new(case.limits, case.seed));
        sim.last_mile.1 = Duration::from_secs_f64(case.jitter_ms / 1e3);
        sim.offer_request(Request::Stream { id: 1, step: Step::Open { host: "inbox".into(), port: UPLOAD_PORT } });
        while !sim.events.iter().any(|(_, event)| matches!(event, Event::Replied { .. } | Event::Refused { .. })) {
            sim.run(RTT);
        }
        sim.last_mile.0 = case.loss;
        Self { sim, case, rtt, flow: Flow::default(), flying: BTreeMap::new(), cells: 0 }
    }

    /// Keeps the window full, as a line does.
    fn run(&mut self, time: Duration) -> Outcome {
        let (end, mut outcome) = (self.sim.now + time, Outcome::default());
        while self.sim.now < end {
            for (_, event) in self.sim.events.drain(..) {
                match event {
                    Event::Flow(flow) => self.flow = flow,
                    Event::Replied { tag, .. } if self.flying.contains_key(&tag) => {
                        let (cells, bytes) = self.flying.get_mut(&tag).unwrap();
                        (self.cells, outcome.bytes) = (self.cells - std::mem::take(cells), outcome.bytes + *bytes);
                    }
                    Event::Ended { tag, verdict, timings, .. } => {
                        outcome.longest_rtt = outcome.longest_rtt.max(time_of(timings.map_or(0, |it| it.rtt_us)));
                        outcome
                            .proved_messages
                            .extend((verdict.is_proved() && !self.flying.contains_key(&tag)).then_some(tag));
                        let (cells, bytes) = self.flying.remove(&tag).unwrap_or_default();
                        (self.cells, outcome.sent_bytes) = (self.cells - cells, outcome.sent_bytes + bytes);
                        outcome.unproved_bytes += bytes * usize::from(!verdict.is_proved());
                    }
                    Event::Refused { tag, .. } => self.cells -= self.flying.remove(&tag).unwrap_or_default().0,
                    _ => {}
                }
            }
            while self.cells < self.flow.window_cells {
                let size = self.flow.piece_bytes();
                let (bytes, room) = if self.case.is_down { (Vec::new(), size as u16) } else { (vec![0; size], 0) };
                let token = Token::default();
                let piece = Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room };
                let tag = self.sim.offer_request(Request::Stream { id: 1, step: Step::Exchange(piece) });
                self.flying.insert(tag, (self.flow.piece_cells, size));
                self.cells += self.flow.piece_cells;
            }
            self.sim.run(Duration::from_millis(1));
        }
        outcome
    }

    /// The goodput after the first ten RTTs, as a share of the most that TCP could have, and the share of all bytes
    /// that went Unproved.
    fn measure(&mut self, seconds: u64) -> (f64, f64) {
        let (start, rest) = (self.run(10 * self.rtt), self.run(Duration::from_secs(seconds)));
        let mbit = self.case.limits.policer_mbit.or(self.case.limits.mbit).unwrap();
        let goodput = rest.bytes as f64 * 8e-6 / seconds as f64 / (TCP_SHARE * mbit);
        (goodput, (start.unproved_bytes + rest.unproved_bytes) as f64 / (start.sent_bytes + rest.sent_bytes) as f64)
    }
}

impl Case {
    fn within(self, limits: impl FnOnce(&mut Limits)) -> Self {
        let mut changed = self;
        limits(&mut changed.limits);
        changed
    }

    /// Checks an upload and a download.
    #[track_caller]
    fn gives(self, seconds: u64, least_goodput: f64, most_unproved: f64) {
        for is_down in [false, true] {
            let case = Self { is_down, ..self };
            let (goodput, unproved) = Bulk::open(case).measure(seconds);
            println!("{goodput:.3}, {unproved:.4}: {case:?}");
            assert!(goodput >= least_goodput && unproved <= most_unproved);
        }
    }
}

#[test]
fn bulk_fills_a_clean_link_of_any_rate_and_its_own_queue_spoils_next_to_nothing() {
    for (mbit, never, seconds) in
        [(0.5, "SG", 30), (2.0, "CN", 20), (25.0, "NZ", 10), (60.0, "CN", 5), (120.0, "SG", 5)]
    {
        Case { never, ..link(mbit) }.gives(seconds, 0.75, 0.005);
    }
}

#[test]
fn under_echo_bulk_fills_most_of_a_link() {
    for mbit in [10.0, 40.0] {
        Case { timing: Timing::Echo, never: "SG", slack_ms: 50.0, ..link(mbit) }.gives(10, 0.65, 0.005);
    }
}

#[test]
fn random_loss_does_not_slow_it_and_spoils_little_beside_the_lost_cells() {
    for (loss, least_goodput) in [(0.005, 0.7), (0.02, 0.55)] {
        Case { loss, ..link(30.0) }.gives(30, least_goodput, 3.3 * loss);
    }
}

#[test]
fn jitter_does_not_pass_for_a_queue() {
    Case { jitter_ms: 3.0, never: "SG", slack_ms: 40.0, ..link(15.0) }.gives(15, 0.7, 0.015);
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..6).map(move |seed| (timing, seed))) {
        Case { timing, seed, jitter_ms: 5.0, never: "NZ", slack_ms: 70.0, ..link(10.0) }.gives(20, 0.4, 0.1);
    }
}

#[test]
fn a_policer_and_a_short_buffer_are_found_by_their_losses() {
    link(100.0).within(|limits| limits.policer_mbit = Some(2.0)).gives(30, 0.5, 0.1);
    Case { timing: Timing::Echo, ..link(100.0) }.within(|limits| limits.policer_mbit = Some(2.0)).gives(60, 0.2, 0.12);
    link(10.0).within(|limits| limits.buffer_ms = 5.0).gives(20, 0.55, 0.02);
}

#[test]
fn stalls_do_not_drag_the_pace_down() {
    for (stalls_per_s, least_goodput, most_unproved) in [(0.1, 0.75, 0.015), (1.0, 0.6, 0.09)] {
        for seed in 0..3 {
            let case = Case { seed, ..link(20.0) }.within(|limits| limits.stalls_per_s = stalls_per_s);
            case.gives(15, least_goodput, most_unproved);
        }
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_stalls_do_not_use_up_a_small_networks_relays() {
    let mut bulk = Bulk::open(link(20.0).within(|limits| limits.stalls_per_s = 1.0));
    bulk.sim.bureau.routes.truncate(4);
    bulk.run(Duration::from_secs(40));
    assert!(bulk.run(Duration::from_secs(10)).bytes > 0, "a known issue: each stall stops a circuit for good");
}

/// Bulk that has found the rate of its link.
fn under_way(case: Case) -> Bulk {
    let mut bulk = Bulk::open(case);
    bulk.run(Duration::from_secs(3));
    bulk
}

#[test]
fn it_follows_a_link_that_narrows_and_widens() {
    let mut bulk = under_way(link(20.0));
    for mbit in [4.0, 40.0] {
        bulk.case = link(mbit);
        bulk.sim.bottleneck = Some(Bottleneck::new(bulk.case.limits, 1));
        bulk.run(Duration::from_secs(3));
        let (goodput, unproved) = bulk.measure(3);
        assert!(goodput > 0.7 && unproved < 0.005, "{mbit}: {goodput} {unproved}");
    }
}

#[test]
fn it_recovers_from_a_long_stall_and_from_a_path_that_has_lengthened() {
    let mut bulk = under_way(link(20.0));
    bulk.sim.queue = Duration::from_millis(100);
    bulk.run(RTT);
    bulk.sim.queue = Duration::from_micros(500);
    bulk.run(Duration::from_secs(4));
    let (goodput, unproved) = bulk.measure(3);
    assert!(goodput > 0.7 && unproved < 0.005, "{goodput} {unproved}");
}

#[test]
fn her_messages_prove_and_wait_little_beside_bulk() {
    for (timing, is_down) in TIMINGS.into_iter().flat_map(|timing| [(timing, false), (timing, true)]) {
        let slack_ms = if timing == Timing::Own { 15.0 } else { 50.0 };
        let mut bulk = under_way(Case { timing, is_down, never: "SG", slack_ms, ..link(8.0) });
        let patience = bulk.rtt * if timing == Timing::Own { 2 } else { 5 };
        for _ in 0..30 {
            let tag = bulk.sim.offer();
            assert!(bulk.run(patience).proved_messages.contains(&tag), "{timing:?} {is_down}");
        }
    }
}

/// However much slack she has, whoever shares her bottleneck may have little.
#[test]
fn her_queue_stays_short_although_she_has_ample_slack() {
    let mut bulk = Bulk::open(Case { never: "NZ", slack_ms: 100.0, ..link(30.0) });
    let longest = bulk.run(Duration::from_secs(10)).longest_rtt;
    assert!(longest < bulk.rtt + Duration::from_millis(15), "{longest:?}");
}

/// `cargo test -p alibi-client --lib links::table -- --ignored --nocapture`
#[test]
#[ignore = "it is a benchmark"]
fn table() {
    for (timing, loss) in TIMINGS.into_iter().flat_map(|timing| [0.0, 0.005, 0.02].map(|loss| (timing, loss))) {
        for (never, is_down) in ["BD", "ID", "AU"].into_iter().flat_map(|never| [(never, false), (never, true)]) {
            let mut rtt = Duration::ZERO;
            let row = [0.7, 3.0, 17.0, 80.0, 160.0].map(|mbit| {
                let case = Case { timing, loss, never, is_down, seed: 77, ..link(mbit) };
                let mut bulk = Bulk::open(case.within(|limits| limits.buffer_ms = 80.0));
                let (goodput, unproved) = bulk.measure((1_000.0 / mbit).min(30.0) as u64);
                rtt = bulk.rtt;
                format!("{mbit} Mbit/s {:.0}%, {:.1}%", goodput * 100.0, unproved * 100.0)
            });
            println!(
                "{timing:?}, loss {loss}, {rtt:.0?}, {}: {}",
                if is_down { "down" } else { "up" },
                row.join(" | ")
            );
        }
    }
}
