//! One surveyor, with no I/O: entries, answers and the time go in; challenges, timings and findings come out.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::{Fault, Finding, View};
use alibi_onion::survey::{Answer, Challenge};
use alibi_protocol::advice::{Heard, RelayId, Timing};
use alibi_records::snapshot::Entry;
use foldhash::HashMap;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{CryptoRng, Rng, SeedableRng};

use crate::places::{Conflicts, rtt_us};
use crate::repeats::{FOR_A_MISS, Repeats};
use crate::schedule::{Schedule, Task};
use crate::targets::{Target, Targets};

/// Longer than any real link's RTT.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Among many relays, leaving a live one out of plans for a moment costs nothing. So there an answer is missed once it is
/// this much later than twice its usual time.
const OVERDUE: Duration = Duration::from_millis(250);
/// The period for a node that is busy or late, and the shortest for anything.
const CLOSELY: Duration = Duration::from_secs(1);
/// The period for one that is silent, while it could still be spared from being dropped.
const SILENT_PERIOD: Duration = Duration::from_millis(1800);
/// Each node lengthens the period of watching by this much, which holds all surveyors to 1,600 challenges a second.
const WATCH_PER_NODE: Duration = Duration::from_micros(1250);
/// A relay that goes unchallenged for much longer registers again.
const LONGEST_WATCH: Duration = Duration::from_secs(10);
/// The period for far anchors, and what each anchor takes of it once they are many. So the cost is not their square.
const ANCHOR_PERIOD: Duration = Duration::from_secs(30);
const PERIOD_PER_ANCHOR: Duration = Duration::from_millis(400);
const LONGEST_ANCHOR_PERIOD: Duration = Duration::from_secs(120);
/// A time cannot be trusted until it is the least of a few, so the first visits come sooner.
const EAGER_VISITS: u32 = 3;
const EAGER_ANCHOR_PERIOD: Duration = Duration::from_secs(4);
/// The time that a sweep spends on each area, eagerly and later. Every circuit ends on an endpoint's link, and few
/// pass a landmark.
const ENDPOINT_SWEEP: [Duration; 2] = [Duration::from_millis(12), Duration::from_millis(150)];
const LANDMARK_SWEEP: [Duration; 2] = [Duration::from_millis(40), Duration::from_millis(300)];
const MISSES_FOR_SILENCE: u32 = 2;
/// A relay is watched closely above this share of its capacity, until its load moves by less than the second share. So is
/// one that answers this much later than it can.
const BUSY_SHARE: f32 = 0.4;
const STEADY_SHARE: f32 = 0.03;
const LATE_US: u32 = 3_000;
/// The part of its lateness that each answer adds to a node's least time.
const CREEP: u32 = 32;
/// After a pause, overdue challenges are spread out, since a burst would queue and spoil its own timings.
const MOST_AT_ONCE: usize = 16;
/// Challenges leave in passes up to this far apart, each in the nearest, since a wake-up costs more than a challenge.
const PASS: Duration = Duration::from_millis(250);
/// How long a timing may wait to share a call: one that may change a plan, and one that only bears out the last.
const NEWS_WAIT: Duration = Duration::from_millis(500);
const ROUTINE_WAIT: Duration = Duration::from_secs(2);

/// Decides whom to challenge, and what the answers show.
#[derive(Debug)]
pub struct Surveyor {
    own: PublicKey,
    sweep: [Duration; 2],
    targets: Targets,
    schedule: Schedule,
    random: StdRng,
    conflicts: Conflicts,
    /// When its own place was last confirmed, unless that is in doubt.
    confirmed: Option<Stamp>,
    /// By nonce.
    waiting: HashMap<u64, Sent>,
    expiries: BTreeSet<(Stamp, u64)>,
    last_answer: Stamp,
    repeats: Repeats,
    timings: Vec<Timing>,
    report_by: Stamp,
    /// Until then it is making first visits, which the planners are waiting for.
    eager_until: Stamp,
    next_pass: Stamp,
}

#[derive(Debug, Clone, Copy)]
struct Sent {
    node: PublicKey,
    at: Stamp,
    /// Whether it has counted as a miss. Its answer is still taken.
    is_missed: bool,
}

impl Surveyor {
    pub fn new(own: PublicKey, random: &mut impl CryptoRng) -> Self {
        let (targets, conflicts, waiting, expiries, last_answer, repeats, timings) = Default::default();
        Self {
            own,
            sweep: LANDMARK_SWEEP,
            targets,
            schedule: Schedule::new(StdRng::from_rng(random)),
            random: StdRng::from_rng(random),
            conflicts,
            confirmed: None,
            waiting,
            expiries,
            last_answer,
            repeats,
            timings,
            report_by: Stamp::default(),
            eager_until: Stamp::default(),
            next_pass: Stamp::default(),
        }
    }

    /// Follows the whole directory afresh.
    pub fn reset(&mut self, now: Stamp, view: &View) {
        let gone: Vec<_> = self.keys().into_iter().filter(|key| !view.entries.contains_key(key)).collect();
        self.update(now, &gone, view.entries.values());
    }

    /// In order, so that the same seed gives the same schedule.
    fn keys(&self) -> Vec<PublicKey> {
        let mut keys: Vec<_> = self.targets.nodes.keys().copied().collect();
        keys.sort_unstable();
        keys
    }

    /// Follows a change in the directory. A surveyor that is not itself listed as an anchor challenges nobody.
    pub fn update<'a>(&mut self, now: Stamp, dropped: &[PublicKey], listed: impl Iterator<Item = &'a Entry>) {
        let surveyors = self.targets.surveyors.clone();
        dropped.iter().for_each(|key| self.targets.unlist(key));
        let mut changed = Vec::new();
        for entry in listed.filter(|entry| self.targets.list(entry)) {
            changed.push(entry.key);
            if entry.key == self.own {
                self.sweep = if entry.endpoint_name().is_some() { ENDPOINT_SWEEP } else { LANDMARK_SWEEP };
            }
        }
        for key in dropped.iter().chain(&changed) {
            self.conflicts.forget(key);
            if *key == self.own {
                self.conflicts = Conflicts::default();
            }
        }
        if self.targets.surveyors != surveyors {
            changed = self.keys();
        }
        changed.into_iter().for_each(|key| self.plan_first_visit(now, key));
    }

    /// Takes a planner's word on whose timings it does not get.
    pub fn stand_in_for(&mut self, now: Stamp, mute: BTreeSet<PublicKey>) {
        if self.targets.mute != mute {
            self.targets.mute = mute;
            self.keys().into_iter().for_each(|key| self.plan_first_visit(now, key));
        }
    }

    /// Measures everything again, as after a start.
    pub fn start_over(&mut self, now: Stamp) {
        self.targets.nodes.values_mut().for_each(|target| target.visits = 0);
        self.targets.areas.values_mut().for_each(|neighbourhood| neighbourhood.visits = 0);
        self.keys().into_iter().for_each(|key| self.plan_first_visit(now, key));
    }

    /// When to call [`Self::poll`].
    pub fn deadline(&self) -> Option<Stamp> {
        self.schedule.next().map(|due| due.max(self.next_pass))
    }

    /// The challenges that are due. They must leave no earlier than `now`.
    pub fn poll(&mut self, now: Stamp) -> Vec<(SocketAddr, Challenge)> {
        while let Some(&(expiry, nonce)) = self.expiries.first().filter(|(expiry, _)| *expiry <= now) {
            self.expiries.remove(&(expiry, nonce));
            self.expire(now, nonce);
        }
        if now < self.next_pass {
            return Vec::new();
        }
        // First visits are too many to bunch, and surveyors that started together must not stay in step.
        let gap =
            if now < self.eager_until { Duration::ZERO } else { PASS.mul_f32(self.random.random_range(0.5..1.0)) };
        let mut challenges = Vec::new();
        while challenges.len() < MOST_AT_ONCE
            && let Some(task) = self.schedule.take(now + gap / 2)
        {
            let Some(node) = self.visit(now, task) else { continue };
            let nonce = self.random.random();
            let target = &self.targets.nodes[&node];
            self.waiting.insert(nonce, Sent { node, at: now, is_missed: false });
            self.expiries.insert((now + self.patience(target), nonce));
            self.repeats.challenged();
            challenges.push((target.peer.address, Challenge { node, nonce }));
        }
        self.next_pass = if challenges.len() < MOST_AT_ONCE { now + gap } else { Stamp::default() };
        challenges
    }

    /// Says when its own place was last confirmed, or `None` if that is in doubt. It then accuses nobody.
    pub fn stand(&mut self, confirmed: Option<Stamp>) {
        self.confirmed = confirmed;
        if confirmed.is_none() {
            self.conflicts = Conflicts::default();
        }
    }

    /// Takes an answer that arrived no later than `now`.
    pub fn answered(&mut self, now: Stamp, answer: &Answer) -> Option<()> {
        let &Sent { node: key, at: sent, .. } = self.waiting.get(&answer.nonce)?;
        if self.targets.is_outside(&self.own, &key) {
            self.last_answer = now;
        }
        let [Some(own), Some(target)] = self.targets.nodes.get_disjoint_mut([&self.own, &key]) else { return None };
        // Another key means that the run that is listed has ended.
        if answer.circuit_key != target.circuit_key.0 {
            return None;
        }
        self.waiting.remove(&answer.nonce);
        let rtt_us = rtt_us(sent, now);
        let load = answer.load.packets_per_s;
        let is_new = std::mem::take(&mut target.misses) > 0 || sent < self.eager_until;
        let late_us = rtt_us.saturating_sub(target.least_rtt_us);
        (target.least_rtt_us, target.repeats) = (rtt_us - late_us + late_us / CREEP, 0);
        let moved = std::mem::replace(&mut target.load, load).abs_diff(load);
        let is_busy = load as f32 > BUSY_SHARE * target.capacity as f32;
        let has_moved = moved as f32 > STEADY_SHARE * target.capacity as f32;
        let is_doubted = target.watched && {
            self.repeats.answered(late_us > LATE_US);
            is_busy && has_moved || late_us > LATE_US && !self.repeats.meet_a_queue()
        };
        let heard = if target.watched { Heard::Near { rtt_us, load } } else { Heard::Far { rtt_us } };
        if is_doubted && !self.schedule.is_within(sent, CLOSELY, Task::Node(key)) && self.repeats.pay_for_a_doubt() {
            self.schedule.after(sent, CLOSELY, Task::Node(key));
        }
        if !target.is_anchor && self.conflicts.timed(now, rtt_us, own, target, self.confirmed) {
            self.schedule.after(sent, CLOSELY, Task::Node(key));
        }
        self.note(&key, heard, now + if is_new || is_doubted { NEWS_WAIT } else { ROUTINE_WAIT });
        Some(())
    }

    fn note(&mut self, key: &PublicKey, heard: Heard, report_by: Stamp) {
        self.report_by = if self.timings.is_empty() { report_by } else { self.report_by.min(report_by) };
        self.timings.push(Timing { node: RelayId::from(key), heard });
    }

    /// All timings, if one of them cannot wait for the next pass. Call it after each [`Self::poll`].
    pub fn take_timings(&mut self, now: Stamp) -> Vec<Timing> {
        if self.report_by <= now + PASS { std::mem::take(&mut self.timings) } else { Vec::new() }
    }

    /// The volunteers whose places are contradicted. They stay in the list until the directory drops them.
    pub fn findings(&self) -> Vec<Finding> {
        let finding = |key| {
            Some(Finding { key, circuit_key: self.targets.nodes.get(&key)?.circuit_key, fault: Fault::Contradicted })
        };
        self.conflicts.misplaced().filter_map(finding).collect()
    }

    fn plan_first_visit(&mut self, now: Stamp, key: PublicKey) {
        let Some(target) = self.targets.assign(&self.own, &key).cloned() else { return };
        if let Some(period) = self.node_period(&target) {
            self.schedule.once_within(now, period, Task::Node(key));
        }
        let area = target.place.centre.into();
        // Each area is planned once, by its first volunteer.
        if let Some(neighbourhood) = self.targets.areas.get(&area).filter(|it| it.volunteers[0] == key) {
            self.schedule.once_within(now, self.area_period(neighbourhood.visits), Task::Area(area));
        }
    }

    /// Plans a task's next turn, and returns the node to challenge now.
    fn visit(&mut self, now: Stamp, task: Task) -> Option<PublicKey> {
        self.targets.surveyors.get(&self.own)?;
        let (key, visits, period) = match task {
            Task::Node(key) => {
                self.targets.nodes.get_mut(&key)?.visits += 1;
                let target = &self.targets.nodes[&key];
                (key, target.visits, self.node_period(target)?)
            }
            Task::Area(area) => {
                let neighbourhood = self.targets.areas.get_mut(&area)?;
                neighbourhood.visits += 1;
                let (key, visits) = (*neighbourhood.volunteers.choose(&mut self.random)?, neighbourhood.visits);
                (key, visits, self.area_period(visits))
            }
        };
        if visits <= EAGER_VISITS {
            self.eager_until = now + PASS;
        }
        self.schedule.after(now, period, task);
        Some(key)
    }

    /// `None` for a node that only the sweep reaches.
    fn node_period(&self, target: &Target) -> Option<Duration> {
        let eager = target.visits < EAGER_VISITS;
        if target.watched {
            Some((self.watch_period() / if eager { 2 } else { 1 }).max(CLOSELY))
        } else if self.conflicts.is_with(&target.peer.key) {
            Some(CLOSELY)
        } else {
            let all = PERIOD_PER_ANCHOR * self.targets.surveyors.len() as u32;
            let period = if eager { EAGER_ANCHOR_PERIOD } else { ANCHOR_PERIOD };
            let shared = || period * self.targets.sharers(&self.own) * self.targets.sharers(&target.peer.key);
            let least = if eager { Duration::ZERO } else { all.min(LONGEST_ANCHOR_PERIOD) };
            (target.is_anchor && target.peer.key != self.own).then(|| shared().max(least))
        }
    }

    fn watch_period(&self) -> Duration {
        (WATCH_PER_NODE * self.targets.nodes.len() as u32).min(LONGEST_WATCH)
    }

    /// Times that are taken through a queue say little of the links, so then it sweeps at half the pace.
    fn area_period(&self, visits: u32) -> Duration {
        let alone = (self.sweep[usize::from(visits >= EAGER_VISITS)] * self.targets.areas.len() as u32).max(CLOSELY);
        alone * self.targets.sharers(&self.own) * (1 + u32::from(self.repeats.meet_a_queue()))
    }

    /// How long it waits before it takes an answer for missing.
    fn patience(&self, target: &Target) -> Duration {
        let is_quick = target.watched && self.watch_period() > CLOSELY && !self.repeats.meet_a_queue();
        if is_quick { TIMEOUT.min(OVERDUE + 2 * Duration::from_micros(target.least_rtt_us.into())) } else { TIMEOUT }
    }

    fn expire(&mut self, now: Stamp, nonce: u64) {
        let Some(sent) = self.waiting.remove(&nonce) else { return };
        // If nobody outside answered meanwhile, it is this surveyor or its site that was cut off or paused.
        let is_at_fault = self.last_answer > sent.at && now < sent.at + 3 * TIMEOUT;
        if now < sent.at + TIMEOUT {
            self.waiting.insert(nonce, Sent { is_missed: is_at_fault, ..sent });
            self.expiries.insert((sent.at + TIMEOUT, nonce));
        }
        if is_at_fault && !sent.is_missed {
            self.missed(now, sent);
        }
    }

    fn missed(&mut self, now: Stamp, Sent { node: key, at: sent, .. }: Sent) {
        let Some(target) = self.targets.nodes.get_mut(&key).filter(|target| target.watched) else { return };
        target.misses += 1;
        let is_silent = target.misses >= MISSES_FOR_SILENCE;
        if !is_silent && self.repeats.pay_for_a_miss(self.targets.watched) {
            (target.repeats, self.next_pass) = (FOR_A_MISS, now);
        }
        if let Some(left) = target.repeats.checked_sub(1) {
            target.repeats = left;
            self.schedule.by(if is_silent { sent + SILENT_PERIOD } else { now }, Task::Node(key));
        }
        if is_silent {
            let is_news = target.misses == MISSES_FOR_SILENCE;
            self.note(&key, Heard::Nothing, if is_news { now } else { now + ROUTINE_WAIT });
        }
    }
}
