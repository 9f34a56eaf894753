//! Bulk over links that have a rate, a buffer, a policer or stalls.

mod slow;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_earth::{Bottleneck, Limits};
use alibi_proof::{Policy, Timing};
use alibi_protocol::service::{Exchange, Request, Step, Token, UPLOAD_PORT};
use rand::Rng;

use super::sim::{CLIENT, ENDPOINT, LANDMARK, LONG_HAUL, RELAYS, Sim, landmark, place};
use super::{RTT, TIMINGS, ask_twice};
use crate::routing::circuit::Role;
use crate::turn::time as time_of;
use crate::{Event, Flow, RestNews};

/// The share of a link that TCP's payload can have.
const TCP_SHARE: f64 = 1448.0 / 1500.0;
/// What the first stage has to spare in Madrid, with no last mile.
const MADRID_SLACK_MS: f64 = 46.0;

#[derive(Debug, Clone, Copy)]
struct Case {
    limits: Limits,
    /// How far off this is decides the RTT, since delay is added until only the slack is left.
    never: &'static str,
    slack_ms: f64,
    loss: f64,
    jitter_ms: f64,
    keeps_order: bool,
    /// How often others' traffic comes in a burst, and so delays her by 2 to 4 ms, for 10 to 30 ms.
    bursts_per_s: f64,
    timing: Timing,
    is_down: bool,
    /// Whether an upload is in keyed pieces, as a file is and a connection is not.
    are_pieces: bool,
    /// How many times as fast her link is downward.
    downlink_times: usize,
    seed: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    bytes: usize,
    sent_bytes: usize,
    unproved_bytes: usize,
    longest_rtt: Duration,
    proved_messages: Vec<u64>,
    rests: u32,
    /// The milliseconds in which her circuit was unfit, and in which it rested or awaited verdicts.
    unfit_ms: u32,
    held_ms: u32,
    /// The sum of the pace, over each millisecond.
    paced: f64,
}

struct Bulk {
    sim: Sim,
    case: Case,
    rtt: Duration,
    flow: Flow,
    /// The cells and bytes of each round trip that has not ended.
    flying: BTreeMap<u64, (u32, usize)>,
    cells: u32,
    /// The milliseconds that are left of others' burst.
    burst_ms: u32,
    /// The relays of each circuit that she has used.
    circuits: BTreeSet<Vec<PublicKey>>,
}

/// `SEED_SHIFT=100` runs every case here on other seeds.
fn shifted(seed: u64) -> u64 {
    seed + std::env::var("SEED_SHIFT").map_or(0, |shift| shift.parse().unwrap())
}

fn link(mbit: f64) -> Case {
    let limits = Limits { mbit: Some(mbit), buffer_ms: 200.0, ..Limits::default() };
    Case {
        limits,
        never: "CN",
        slack_ms: 15.0,
        loss: 0.0,
        jitter_ms: 0.1,
        keeps_order: false,
        bursts_per_s: 0.0,
        timing: Timing::Own,
        is_down: false,
        are_pieces: false,
        downlink_times: 1,
        seed: 1,
    }
}

impl Bulk {
    fn open(case: Case) -> Self {
        Self::open_with(case, 100_000)
    }

    /// Each relay claims this capacity.
    fn open_with(case: Case, capacity: u32) -> Self {
        let begin = || {
            let mut sim = Sim::new(shifted(case.seed), |profile| {
                (profile.timing, profile.max_unproved) = (case.timing, None);
                profile.policy = Policy::new([case.never.parse().unwrap()], false);
            });
            sim.bureau.listed.iter_mut().chain(&mut sim.bureau.planned).for_each(|node| node.capacity = capacity);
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
        Self::start(sim, case, rtt)
    }

    /// She is in Madrid, where every middle is a landmark, so her link has the first stage nearly to itself.
    fn by_landmarks(case: Case, last_mile: Duration) -> Self {
        const MADRID: &str = "40.42,-3.70";
        let mut sim = Sim::new(shifted(case.seed), |profile| {
            profile.item = Some(alibi_records::receipts::ItemTag([1; 16]));
            (profile.timing, profile.max_unproved, profile.hint) = (case.timing, None, Some(place(MADRID).into()));
        });
        for nodes in [&mut sim.bureau.listed, &mut sim.bureau.planned] {
            nodes.iter_mut().for_each(|node| node.capacity = 100_000);
            nodes[1..RELAYS].iter_mut().step_by(3).for_each(|middle| middle.kind = landmark(MADRID));
        }
        (sim.bureau.answers_streams, sim.bureau.fills_replies) = (true, true);
        sim.detour = Box::new(move |from, to, _| match from.max(to) {
            CLIENT => Some(last_mile / 2),
            node => Some(LONG_HAUL * u32::from(node < RELAYS && from % 3 + to % 3 == 3)),
        });
        let rtt = RTT + last_mile + 2 * LONG_HAUL;
        sim.bureau.rtt_us = rtt.as_micros() as u32;
        Self::start(sim, case, rtt)
    }

    /// The same, with a last mile that leaves the case's slack, before any jitter.
    fn by_landmarks_with(case: Case) -> Self {
        let cells_ms = 2.0 * 1228.0 * 8e-3 / case.limits.mbit.unwrap();
        Self::by_landmarks(case, Duration::from_secs_f64((MADRID_SLACK_MS - case.slack_ms - cells_ms).max(0.0) / 1e3))
    }

    fn start(mut sim: Sim, case: Case, rtt: Duration) -> Self {
        sim.bottleneck = Some(Bottleneck::new(case.limits, shifted(case.seed)));
        sim.downlink_times = case.downlink_times;
        sim.in_order = case.keeps_order.then(Default::default);
        sim.last_mile.1 = Duration::from_secs_f64(case.jitter_ms / 1e3);
        sim.offer_request(Request::Stream { id: 1, step: Step::Open { host: "inbox".into(), port: UPLOAD_PORT } });
        while !sim.events.iter().any(|(_, event)| matches!(event, Event::Replied { .. } | Event::Refused { .. })) {
            sim.run(RTT);
        }
        (sim.last_mile.0, sim.offers_pieces) = (case.loss, case.are_pieces);
        Self {
            sim,
            case,
            rtt,
            flow: Flow::default(),
            flying: BTreeMap::new(),
            cells: 0,
            burst_ms: 0,
            circuits: BTreeSet::new(),
        }
    }

    fn let_others_send(&mut self) {
        let Self { sim, case, burst_ms, .. } = self;
        if *burst_ms > 0 {
            *burst_ms -= 1;
            sim.diversion *= u32::from(*burst_ms > 0);
        } else if case.bursts_per_s > 0.0 && sim.random.random_bool(case.bursts_per_s / 1e3) {
            *burst_ms = sim.random.random_range(10..=30);
            sim.diversion = Duration::from_micros(sim.random.random_range(2_000..=4_000));
        }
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
                    Event::Rest { news: RestNews::Began, .. } => outcome.rests += 1,
                    Event::Ready(outlook) => _ = self.circuits.insert(outlook.relays),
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
            let Sim { core, now, .. } = &self.sim;
            let active = core.circuits.with_role(Role::Active).filter(|it| it.health.is_fit());
            outcome.unfit_ms += u32::from(active.is_none());
            outcome.held_ms += u32::from(active.is_some_and(|it| core.clearance(it, *now).is_none()));
            outcome.paced += f64::from(self.flow.cells_per_s);
            self.let_others_send();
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
        Case { timing: Timing::Echo, never: "SG", slack_ms: 50.0, ..link(mbit) }.gives(10, 0.7, 0.005);
    }
}

#[test]
fn under_echo_cues_take_little_of_a_narrow_downlink() {
    let download = |seed| Bulk::open(Case { timing: Timing::Echo, is_down: true, seed, ..link(6.0) }).measure(12);
    let (goodput, unproved) =
        (0..4).map(download).fold((0.0, 0.0), |sums, it| (sums.0 + it.0 / 4.0, sums.1 + it.1 / 4.0));
    assert!(goodput > 0.62 && unproved < 0.015, "{goodput} {unproved}");
}

#[test]
fn random_loss_does_not_slow_it_and_spoils_little_beside_the_lost_cells() {
    // Three cells are lost three times as often as one, so the first run must be long for chance to keep below 3.3.
    let rows = [(10.0, 0.005, 0.7, 180), (10.0, 0.02, 0.6, 30), (30.0, 0.005, 0.7, 60), (30.0, 0.02, 0.55, 30)];
    for (mbit, loss, least_goodput, seconds) in rows {
        Case { loss, ..link(mbit) }.gives(seconds, least_goodput, 3.3 * loss);
    }
}

#[test]
fn jitter_does_not_pass_for_a_queue() {
    Case { jitter_ms: 3.0, never: "SG", slack_ms: 40.0, ..link(15.0) }.gives(15, 0.7, 0.015);
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..6).map(move |seed| (timing, seed))) {
        Case { timing, seed, jitter_ms: 5.0, never: "NZ", slack_ms: 70.0, ..link(10.0) }.gives(20, 0.4, 0.03);
    }
}

#[test]
fn a_policer_and_a_short_buffer_are_found_by_their_losses() {
    link(100.0).within(|limits| limits.policer_mbit = Some(2.0)).gives(30, 0.5, 0.1);
    Case { timing: Timing::Echo, ..link(100.0) }.within(|limits| limits.policer_mbit = Some(2.0)).gives(60, 0.2, 0.12);
    link(10.0).within(|limits| limits.buffer_ms = 5.0).gives(20, 0.65, 0.02);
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
fn stalls_do_not_use_up_a_small_networks_relays() {
    let mut bulk = Bulk::open(link(20.0).within(|limits| limits.stalls_per_s = 1.0));
    bulk.sim.bureau.routes.truncate(4);
    bulk.run(Duration::from_secs(40));
    assert!(bulk.run(Duration::from_secs(10)).bytes > 0);
}

#[test]
fn others_bursts_do_not_drag_the_pace_down() {
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..3).map(move |seed| (timing, seed))) {
        let (goodput, unproved) =
            under_way(Case { timing, seed, loss: 0.005, slack_ms: 11.0, bursts_per_s: 15.0, ..link(50.0) }).measure(6);
        assert!(goodput > 0.55 && unproved < 0.03, "{timing:?}, seed {seed}: {goodput} {unproved}");
    }
}

/// Two are stopped before any count fades.
#[test]
fn verdicts_that_echo_makes_late_do_not_use_up_circuits_on_a_lossy_link() {
    for seed in 0..3 {
        let mut bulk = Bulk::open(Case { timing: Timing::Echo, loss: 0.005, keeps_order: true, seed, ..link(50.0) });
        let (goodput, _) = bulk.measure(10);
        assert!(goodput > 0.5 && bulk.circuits.len() <= 10, "seed {seed}: {goodput} {}", bulk.circuits.len());
    }
}

#[test]
fn a_file_crosses_a_mobile_link_whose_jitter_fits_the_slack() {
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..2).map(move |seed| (timing, seed))) {
        let mobile = Case { loss: 0.01, jitter_ms: 4.0, keeps_order: true, ..link(15.0) };
        let case = Case { timing, seed, never: "SG", slack_ms: 40.0, ..mobile }.within(|it| it.stalls_per_s = 0.5);
        let Outcome { bytes, unproved_bytes, .. } = Bulk::open(case).run(Duration::from_secs(90));
        assert!(
            bytes - unproved_bytes > 30_000_000 && unproved_bytes < bytes / 5,
            "{bytes} {unproved_bytes}: {case:?}"
        );
    }
}

/// Her link takes 25 ms, and leaves about five of its jitters to spare.
#[test]
fn jitter_that_nearly_fills_the_slack_spoils_a_small_share_of_a_file() {
    for loss in [0.0, 0.01] {
        let mobile = Case { timing: Timing::Echo, loss, jitter_ms: 4.0, keeps_order: true, ..link(15.0) };
        let mut bulk = Bulk::by_landmarks(mobile.within(|it| it.stalls_per_s = 0.5), Duration::from_millis(18));
        let Outcome { sent_bytes, unproved_bytes, .. } = bulk.run(Duration::from_secs(90));
        assert!(sent_bytes > 12_000_000 && unproved_bytes < sent_bytes / 6, "{loss}: {sent_bytes} {unproved_bytes}");
    }
}

#[test]
fn pieces_take_two_circuits_where_one_relay_is_the_limit() {
    for timing in TIMINGS {
        let [one, two] = [false, true].map(|are_pieces| {
            let mut bulk =
                Bulk::open_with(Case { timing, are_pieces, never: "SG", slack_ms: 50.0, ..link(60.0) }, 2_000);
            bulk.run(Duration::from_secs(4));
            bulk.run(Duration::from_secs(4))
        });
        assert!(two.bytes > one.bytes * 8 / 5 && two.unproved_bytes == 0, "{timing:?}: {one:?} {two:?}");
    }
}

/// Sends through a middle relay that claims far more than it can send, and checks the queue from `from_s` on.
fn through_an_over_claiming_relay(from_s: u64) {
    for (capacity, slack_ms) in [(2_500.0, 12.0), (2_500.0, 40.0), (6_000.0, 12.0), (6_000.0, 40.0), (12_000.0, 100.0)]
    {
        let never = if slack_ms < 20.0 {
            "CN"
        } else if slack_ms < 50.0 {
            "SG"
        } else {
            "NZ"
        };
        let mut bulk = Bulk::open(Case { never, slack_ms, ..link(1_000.0) });
        let Case { limits, .. } = link(capacity * 1228.0 * 8e-6);
        bulk.sim.narrow_relays.extend((1..RELAYS).step_by(3).map(|middle| (middle, Bottleneck::new(limits, 1))));
        let (start, rest) = (bulk.run(Duration::from_secs(from_s)), bulk.run(Duration::from_secs(15 - from_s)));
        let used = (start.bytes + rest.bytes) as f64 / f64::from(bulk.flow.cell_bytes) / capacity / 15.0;
        let queue_ms = (rest.longest_rtt - bulk.rtt).as_secs_f64() * 1e3;
        assert!(used > 0.7, "{capacity} {slack_ms}: {used}");
        assert!(queue_ms < slack_ms, "a queue of {queue_ms} ms passed the slack: {capacity} {slack_ms}");
    }
}

#[test]
fn it_keeps_to_the_real_capacity_of_a_relay_that_claims_far_more() {
    through_an_over_claiming_relay(2);
}

/// Trains miss the replies that the relay also sends, and a cut that is undone lets the search double again.
#[test]
#[should_panic(expected = "passed the slack")]
fn known_issue_the_first_search_stays_within_the_slack_at_a_relay_that_claims_far_more() {
    through_an_over_claiming_relay(0);
}

#[test]
fn the_forecast_under_never_twice_covers_the_pace_of_a_machine_that_is_always_late() {
    let mut sim = Sim::new(1, |profile| ask_twice(profile, true));
    (sim.bureau.answers_streams, sim.bureau.fills_replies) = (true, true);
    let mut bulk = Bulk::start(sim, link(1_000.0), RTT + 2 * LONG_HAUL);
    let ready = |(_, it): &(_, Event)| if let Event::Ready(outlook) = it { Some(outlook.bytes_per_s) } else { None };
    let [least_per_s, _] = bulk.sim.events.iter().find_map(ready).unwrap();
    let mut bytes = 0;
    for step in 0..100 {
        // It falls further behind with each RTT, and catches up only before that would spoil her proofs.
        let late = Duration::from_millis(2 * (step % 5));
        let is_long_haul = |from: usize, to: usize| from.max(to) < RELAYS && (from % 3, to % 3) == (1, 2);
        bulk.sim.detour = Box::new(move |from, to, _| Some(late * u32::from(is_long_haul(from, to))));
        bytes += bulk.run(bulk.rtt).bytes;
    }
    let share = bytes as f64 / (least_per_s as f64 * 100.0 * bulk.rtt.as_secs_f64());
    assert!(share >= 1.0, "{share}");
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

/// Bulk whose endpoint has just stalled 40 times, with so many milliseconds in between.
fn after_stalls(case: Case, between_ms: u64) -> Bulk {
    let mut bulk = Bulk::open(case);
    for _ in 0..40 {
        // Each packet that comes meanwhile waits for the end of the stall.
        for left_ms in (0..400).rev() {
            bulk.sim.slow = Some((ENDPOINT, left_ms..=left_ms));
            bulk.run(Duration::from_millis(1));
        }
        bulk.run(Duration::from_millis(between_ms));
    }
    bulk
}

#[test]
fn it_recovers_from_an_endpoint_that_has_stalled_again_and_again() {
    let mut waited = Vec::new();
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..3).map(move |seed| (timing, seed))) {
        let mut bulk = after_stalls(Case { timing, seed, ..link(20.0) }, [50, 200, 600][seed as usize]);
        // If no circuit has served for long, her back-off or her pause may outlast this. The pace gets 2 s from its end.
        bulk.run(Duration::from_secs(7));
        if bulk.run(Duration::from_secs(1)).bytes == 0 {
            assert!((0..40).any(|_| bulk.run(Duration::from_secs(1)).bytes > 0), "{timing:?}, seed {seed}");
            waited.push((timing, seed));
        }
        bulk.run(Duration::from_secs(2));
        let (goodput, _) = bulk.measure(3);
        assert!(goodput > 0.7, "{timing:?}, seed {seed}: {goodput}");
    }
    assert!(waited.len() <= 2, "only a few may outlast ten seconds: {waited:?}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_bulk_goes_on_within_ten_seconds_of_stalls_that_let_no_circuit_serve() {
    for seed in 0..100 {
        let mut bulk = after_stalls(Case { seed, ..link(20.0) }, 50);
        assert!((0..10).any(|_| bulk.run(Duration::from_secs(1)).bytes > 0), "a known issue");
    }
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

/// `cargo test -p alibi-engine --lib links::table -- --ignored --nocapture`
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

/// Uploads with their start: the Proved share of the most that TCP could have, the share Unproved, rests and circuits. Then
/// the share of the time for which no payload could leave, and the pace as a share of the link's.
///
/// `cargo test -p alibi-engine --lib links::field -- --ignored --nocapture`, with `ROWS=4g,wifi` for only those, and `SEEDS=8`
#[test]
#[ignore = "it is a benchmark"]
fn field() {
    let radio = |mbit, jitter_ms, loss, stalls_per_s| {
        Case { jitter_ms, loss, keeps_order: true, ..link(mbit) }.within(|it| it.stalls_per_s = stalls_per_s)
    };
    let rows = [
        ("4g-tight", radio(15.0, 4.0, 0.01, 0.5), 19.0, 30),
        ("4g", radio(15.0, 4.0, 0.01, 0.5), 24.0, 30),
        ("4g-ample", radio(15.0, 4.0, 0.01, 0.5), 35.0, 30),
        ("wifi-tight", radio(50.0, 1.0, 0.001, 0.1), 8.0, 15),
        ("wifi", radio(50.0, 1.0, 0.001, 0.1), 20.0, 15),
        ("lossy", radio(50.0, 0.05, 0.005, 0.0), 38.0, 6),
        ("bursts", Case { bursts_per_s: 15.0, ..radio(50.0, 0.05, 0.005, 0.0) }, 11.0, 6),
        ("policed", radio(300.0, 0.05, 0.0, 0.0).within(|it| it.policer_mbit = Some(2.0)), 38.0, 20),
        ("slow", radio(0.5, 0.05, 0.0, 0.0), 38.0, 40),
        ("slow-tight", radio(0.6, 0.05, 0.0, 0.0), 9.0, 60),
        ("dsl-tight", radio(2.0, 0.05, 0.0, 0.0), 6.0, 20),
        ("dsl", radio(2.0, 0.05, 0.0, 0.0), 20.0, 20),
        ("fast", radio(200.0, 0.05, 0.0, 0.0), 20.0, 4),
    ];
    for (name, case, slack_ms, seconds) in
        rows.into_iter().filter(|row| std::env::var("ROWS").map_or(true, |it| it.split(',').any(|it| it == row.0)))
    {
        for timing in TIMINGS {
            let seeds = 20..20 + std::env::var("SEEDS").map_or(4, |it| it.parse().unwrap());
            let run = |seed| {
                let mut bulk = Bulk::by_landmarks_with(Case { timing, seed, slack_ms, are_pieces: true, ..case });
                bulk.sim.downlink_times = 3;
                let it = bulk.run(Duration::from_secs(seconds));
                let proved = (it.sent_bytes - it.unproved_bytes) as f64 * 8e-6 / seconds as f64;
                let mbit = case.limits.policer_mbit.or(case.limits.mbit).unwrap();
                let (share, unproved) = (proved / (TCP_SHARE * mbit), it.unproved_bytes as f64 / it.sent_bytes as f64);
                let [unfit, held, pace] = [it.unfit_ms.into(), it.held_ms.into(), it.paced * 1228.0 * 8e-6 / mbit]
                    .map(|ms| ms / seconds as f64 / 10.0);
                [100.0 * share, 100.0 * unproved, it.rests.into(), bulk.circuits.len() as f64, unfit, held, pace]
            };
            let runs = std::thread::scope(|scope| {
                let threads = Vec::from_iter(seeds.map(|seed| scope.spawn(move || run(seed))));
                Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
            });
            let [share, unproved, rests, circuits, unfit, held, pace] =
                std::array::from_fn(|at| runs.iter().map(|run| run[at]).sum::<f64>() / runs.len() as f64);
            println!(
                "{name:10} {:4} {share:4.1}% (least {:2.0}%), {unproved:4.1}% Unproved; {rests:.0} rests, {circuits:.1} circuits; \
                 unfit {unfit:.1}%, held {held:.1}%, pace {pace:.0}%",
                format!("{timing:?}"),
                runs.iter().map(|run| run[0]).fold(f64::MAX, f64::min)
            );
        }
    }
}

#[test]
#[should_panic(expected = "goodput >= least_goodput")]
fn known_issue_frequent_stalls_spoil_at_most_seven_bytes_in_a_hundred() {
    for seed in 0..200 {
        Case { seed, ..link(20.0) }.within(|limits| limits.stalls_per_s = 1.0).gives(15, 0.6, 0.07);
    }
}

/// Its long pieces make its trains gentle.
#[test]
fn under_echo_it_soon_fills_a_link_that_has_widened() {
    for is_down in [false, true] {
        let mut bulk = under_way(Case { timing: Timing::Echo, is_down, ..link(8.0) });
        bulk.case = link(40.0);
        bulk.sim.bottleneck = Some(Bottleneck::new(bulk.case.limits, 1));
        bulk.run(Duration::from_secs(4));
        let (goodput, _) = bulk.measure(2);
        assert!(goodput > 0.65, "{is_down}: {goodput}");
    }
}

#[test]
fn a_files_pace_follows_a_link_that_narrows_and_widens() {
    let mut bulk = under_way(Case { are_pieces: true, ..link(20.0) });
    for mbit in [4.0, 40.0] {
        bulk.case = link(mbit);
        bulk.sim.bottleneck = Some(Bottleneck::new(bulk.case.limits, 1));
        bulk.run(Duration::from_secs(6));
        let (goodput, unproved) = bulk.measure(3);
        assert!(goodput > 0.7 && unproved < 0.005, "{mbit}: {goodput} {unproved}");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_many_stalls_do_not_use_up_a_small_networks_relays() {
    let mut bulk = Bulk::open(link(20.0).within(|limits| limits.stalls_per_s = 4.0));
    bulk.sim.bureau.routes.truncate(4);
    bulk.run(Duration::from_secs(240));
    assert!(bulk.run(Duration::from_secs(60)).bytes > 0, "a known issue");
}

#[test]
fn a_file_takes_a_quarter_of_a_mobile_link_under_echo_and_nearly_half_under_own() {
    for (timing, least_share) in [(Timing::Own, 0.45), (Timing::Echo, 0.25)] {
        let mobile = Case { timing, loss: 0.01, jitter_ms: 4.0, keeps_order: true, are_pieces: true, ..link(15.0) };
        let mut bulk = Bulk::by_landmarks_with(Case { slack_ms: 26.0, ..mobile }.within(|it| it.stalls_per_s = 0.5));
        bulk.sim.downlink_times = 3;
        let Outcome { sent_bytes, unproved_bytes, .. } = bulk.run(Duration::from_secs(30));
        let share = (sent_bytes - unproved_bytes) as f64 * 8e-6 / 30.0 / (TCP_SHARE * 15.0);
        assert!(share > least_share && unproved_bytes < sent_bytes / 5, "{timing:?}: {share} {unproved_bytes}");
    }
}

/// Its claims, and under `echo` its questions, would take half of such a link if they had cells of their own.
#[test]
fn a_file_fills_a_slow_link_and_a_policed_one() {
    let policed = link(300.0).within(|it| it.policer_mbit = Some(2.0));
    let cases = [(link(0.5), Timing::Own, 0.7), (link(2.0), Timing::Echo, 0.7), (policed, Timing::Echo, 0.55)];
    for (case, timing, least_goodput) in cases {
        let mut bulk = Bulk::by_landmarks_with(Case { timing, slack_ms: 30.0, are_pieces: true, ..case });
        bulk.sim.downlink_times = 3;
        let (goodput, unproved) = bulk.measure(30);
        assert!(goodput > least_goodput && unproved < 0.1, "{goodput} {unproved}: {case:?}");
    }
}

/// The share of the most that TCP could have which goes Proved, and the share of her bytes that does not.
fn upload_for(seconds: u64, case: Case) -> (f64, f64) {
    let mut bulk = Bulk::by_landmarks_with(Case { are_pieces: true, ..case });
    bulk.sim.downlink_times = 3;
    let Outcome { sent_bytes, unproved_bytes, .. } = bulk.run(Duration::from_secs(seconds));
    let mbit = (sent_bytes - unproved_bytes) as f64 * 8e-6 / seconds as f64;
    (mbit / (TCP_SHARE * case.limits.mbit.unwrap()), unproved_bytes as f64 / sent_bytes as f64)
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_file_takes_half_of_a_mobile_link_under_echo() {
    let mobile = Case { timing: Timing::Echo, loss: 0.01, jitter_ms: 4.0, keeps_order: true, ..link(15.0) };
    let (share, _) = upload_for(15, Case { slack_ms: 24.0, ..mobile }.within(|it| it.stalls_per_s = 0.5));
    assert!(share >= 0.5, "a known issue: {share}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_mobile_link_with_five_jitters_to_spare_spoils_under_a_sixth_of_a_file() {
    let mobile = Case { timing: Timing::Echo, loss: 0.01, jitter_ms: 4.0, keeps_order: true, ..link(15.0) };
    let (_, unproved) = upload_for(15, Case { slack_ms: 20.0, ..mobile }.within(|it| it.stalls_per_s = 0.5));
    assert!(unproved < 1.0 / 6.0, "a known issue: {unproved}");
}

#[test]
fn a_policer_with_a_deep_bucket_spoils_under_a_ninth_of_a_photo() {
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..2).map(move |seed| (timing, seed))) {
        let case = Case { timing, seed, slack_ms: 25.0, are_pieces: true, ..link(300.0) };
        let (mut bulk, mut sent, mut unproved) = (Bulk::by_landmarks_with(case), 0, 0);
        let mut policer = Some(Bottleneck::new(case.within(|it| it.policer_mbit = Some(2.0)).limits, 1));
        while sent - unproved < 4_000_000 {
            let outcome = bulk.run(Duration::from_millis(5));
            (sent, unproved) = (sent + outcome.sent_bytes, unproved + outcome.unproved_bytes);
            // As much again is on its way by then.
            if sent > 200_000 && policer.is_some() {
                bulk.sim.bottleneck = policer.take();
            }
        }
        assert!(unproved < 4_000_000 / 9, "{timing:?}, seed {seed}: {unproved}");
    }
}
