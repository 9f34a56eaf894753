//! Bulk over links that have a rate, a buffer, a policer or stalls.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_earth::{Bottleneck, Limits};
use alibi_proof::{Policy, Timing};
use alibi_protocol::service::{Exchange, Request, Step, Token, UPLOAD_PORT};

use super::sim::{CLIENT, LANDMARK, Sim};
use super::{RTT, TIMINGS};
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
    circuits: usize,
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
    Case { limits, never: "CN", slack_ms: 15.0, loss: 0.0, jitter_ms: 0.1, timing: Timing::Own, is_down: false, seed: 1 }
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
                    Event::Ready(_) => { if std::env::var("TRACE").is_ok() { eprintln!("{:.3} READY", self.sim.now.raw_ns as f64 / 1e9) } outcome.circuits += 1 }
                    Event::Replied { tag, .. } if self.flying.contains_key(&tag) => {
                        let (cells, bytes) = self.flying.get_mut(&tag).unwrap();
                        (self.cells, outcome.bytes) = (self.cells - std::mem::take(cells), outcome.bytes + *bytes);
                    }
                    Event::Ended { tag, verdict, timings, .. } => {
                        let (cells, bytes) = self.flying.remove(&tag).unwrap_or_default();
                        (self.cells, outcome.sent_bytes) = (self.cells - cells, outcome.sent_bytes + bytes);
                        if !verdict.is_proved() && std::env::var("TRACE").is_ok() { eprintln!("{:.3} UNPROVED {verdict:?} {timings:?}", self.sim.now.raw_ns as f64 / 1e9) }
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

#[test]
#[ignore = "it prints a table"]
fn table() {
    let list = |name, usual: &str| Vec::from_iter(std::env::var(name).unwrap_or(usual.into()).split(',').map(String::from));
    let numbers = |name, usual| Vec::from_iter(list(name, usual).iter().map(|it| it.parse::<f64>().unwrap()));
    let one = |name, usual| numbers(name, usual)[0];
    for timing in numbers("ECHO", "0").into_iter().map(|it| TIMINGS[it as usize]) {
    for loss in numbers("LOSS", "0") {
    for down in numbers("DOWN", "0,1") {
    for never in list("NEVER", "CN,SG,NZ") {
        let never = &*never.leak();
        let row = std::thread::scope(|scope| Vec::from_iter(numbers("MBIT", "0.5,2,10,50,200").into_iter().map(|mbit| scope.spawn(move || {
            if mbit < 1.9 && never == "CN" { return format!("{:>20}", "-") }
            let limits = Limits { mbit: Some(mbit), buffer_ms: one("BUFFER", "200"), policer_mbit: Some(one("POLICER", "0") * mbit).filter(|it| *it > 0.0), stalls_per_s: one("STALLS", "0") };
            let case = Case { limits, never, loss, timing, is_down: down > 0.0, slack_ms: one("SLACK", "15"), jitter_ms: one("JITTER", "0.1"), seed: one("SEED", "1") as u64 };
            let (goodput, unproved) = Bulk::open(case).measure((one("MB", "300") / mbit).clamp(2.0, 30.0) as u64);
            format!("{mbit:>6}: {:>3.0}% {:>6.2}%", goodput * 100.0, unproved * 100.0)
        }))).into_iter().map(|it| it.join().unwrap()).collect::<String>());
        println!("{timing:?} loss {loss} down {down} {never} {row}");
    }}}}
}
