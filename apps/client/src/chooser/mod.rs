//! A client's side of planning: when to ask, which relays to draw, whether to keep them, and how long to wait.

mod guards;
mod memory;
mod patience;
mod step;
mod trial;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_proof::{Terms, Timings};
use alibi_records::snapshot::Entry;
use rand::rngs::StdRng;
use rand::{CryptoRng, Rng, SeedableRng};

pub use self::memory::Memory;
use self::patience::{Patience, Service, Setback};
pub use self::step::{Ending, Losses, Step};
use self::trial::{AMPLE_US, Trial, clamp, tightness};
pub use self::trial::{Probing, is_clear_miss, slack_us};
use alibi_protocol::advice::{Answer, Cause, Feedback, Goal, Outcome, Ping, Refusal, RelayId, Request, Route};

/// Circuits tried from one plan before a new one is asked for. Asking costs more packets than being turned away, so a
/// circuit that finds a relay full counts only every second time.
const TRIES_PER_PLAN: u32 = 3;
/// The chance that a route is passed over for the next.
const PASS_OVER: f64 = 0.25;
const PLAN_LIFE: Duration = Duration::from_secs(900);
const SHUN_FULL: Duration = Duration::from_secs(3);
const SHUN_DEAD: Duration = Duration::from_secs(30);
/// Payload is held through a wait this short, and refused during a longer one.
const LONGEST_QUIET_WAIT: Duration = Duration::from_secs(1);
/// In a crowd the first few waits are longer, and most of them still end in a circuit.
const LONGEST_QUIET_WAIT_IN_A_CROWD: Duration = Duration::from_secs(4);
const SCOUTING_ROUNDS: u32 = 3;
/// Pings taken at a bad moment must not refuse a client for ever, so they are forgotten after this many refusals.
/// The few that came from circuits alone are forgotten after each.
const REFUSALS_PER_SCOUTING: u32 = 4;
/// Proved round trips after which a circuit's entry is forgiven its earlier failures.
const GOOD_SPELL: u32 = 20;
/// With this much slack on top of the queues that its plan expects, a circuit can afford fuller relays.
const TOLERANT_SLACK_US: u32 = 8_000;
const MOST_FEEDBACK: usize = 8;

type Triple = [RelayId; 3];

/// Chooses one session's circuits, one at a time.
#[derive(Debug)]
pub struct Chooser {
    goal: Goal,
    memory: Memory,
    random: StdRng,
    /// A step that has been decided but not yet taken, or a wait that has not yet run out.
    pending: Option<Step>,
    attempt: Option<Attempt>,
    /// Circuits drawn from the present plan.
    tried: Vec<Triple>,
    tries_left: u32,
    refresh_at: Option<Stamp>,
    /// By [`RelayId::of_circuit`], so that no other order of the same relays is drawn either.
    stopped: BTreeSet<RelayId>,
    /// Those of them that plans have offered again, the latest first. The planner is told to leave them out.
    reoffered: Vec<RelayId>,
    shunned: Vec<(RelayId, Stamp)>,
    scouts: Vec<Peer>,
    scouting_rounds: u32,
    pings: Vec<Ping>,
    patience: Patience,
    feedback: Vec<Feedback>,
}

#[derive(Debug)]
struct Attempt {
    relays: Triple,
    route: Route,
    trial: Trial,
    pings_us: [Option<u32>; 3],
    in_use_since: Option<Stamp>,
    proved: u32,
}

impl Chooser {
    pub fn new(goal: Goal, memory: Memory, random: &mut impl CryptoRng) -> Self {
        Self {
            goal,
            memory,
            random: StdRng::from_rng(random),
            pending: None,
            attempt: None,
            tried: Vec::new(),
            tries_left: 1,
            refresh_at: None,
            stopped: BTreeSet::new(),
            reoffered: Vec::new(),
            shunned: Vec::new(),
            scouts: Vec::new(),
            scouting_rounds: 0,
            pings: Vec::new(),
            patience: Patience::default(),
            feedback: Vec::new(),
        }
    }

    pub fn goal(&self) -> &Goal {
        &self.goal
    }

    /// Takes the client's disc after it has grown. The next circuit comes from a plan for that.
    pub fn widen(&mut self, client: alibi_proof::Disc) {
        (self.goal.client, self.tries_left) = (client, 0);
    }

    /// It changes after [`Self::answered`] and [`Probing::Use`].
    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// Call this whenever the client has no circuit, and is not in the middle of an earlier step.
    pub fn next(&mut self, now: Stamp) -> Step {
        self.attempt = None;
        self.shunned.retain(|&(_, until)| now < until);
        match self.pending.take() {
            Some(step @ (Step::Wait(until) | Step::Pause(until) | Step::Refuse { until, .. })) if now < until => {
                return self.pending.insert(step).clone();
            }
            Some(step @ Step::Scout(_)) => return step,
            _ => {}
        }
        let drawn = if self.tries_left > 0 { self.draw() } else { None };
        drawn.unwrap_or_else(|| Step::Ask(self.request(self.scouting_rounds < SCOUTING_ROUNDS)))
    }

    /// A request to send over a working circuit, when the plan kept for its failure has grown old or been used.
    pub fn refresh(&mut self, now: Stamp) -> Option<Request> {
        self.refresh_at.take_if(|due| *due <= now).map(|_| self.request(false))
    }

    /// Takes the answer to a request, or `None` if none came.
    pub fn answered(&mut self, now: Stamp, answer: Option<Answer>) {
        self.refresh_at = Some(now + self.jittered(PLAN_LIFE));
        let cause = match answer {
            Some(Answer::Plan(plan)) => {
                self.memory.plan = Some(plan);
                if self.note_reoffered() && self.attempt.is_none() && self.usable().is_empty() {
                    return self.tries_left = 0;
                }
                Cause::ProbesFail
            }
            _ if self.attempt.is_some() => return,
            Some(Answer::Scout(scouts)) => {
                self.pending = Some(Step::Scout(scouts.clone()));
                (self.scouts, self.tries_left) = (scouts, 0);
                self.scouting_rounds += 1;
                return;
            }
            Some(Answer::Refused(refusal)) => return self.refuse(now, refusal),
            None if self.usable().is_empty() => Cause::NoPlanner,
            None => return self.tries_left = TRIES_PER_PLAN,
        };
        // With no planner, the old plan's routes get another turn.
        self.tried.clear();
        self.tries_left = TRIES_PER_PLAN;
        if self.attempt.is_none() && self.usable().is_empty() {
            self.refuse(now, cause.into());
        }
    }

    pub fn scouted(&mut self, address: SocketAddr, rtt_us: u32) {
        if let Some(scout) = self.scouts.iter().find(|scout| scout.address == address) {
            self.note_ping(RelayId::from(&scout.key), rtt_us);
        }
    }

    /// Takes the time from the client to one hop of the circuit and back.
    pub fn pinged(&mut self, hop: u8, rtt_us: u32) {
        let Some(attempt) = &mut self.attempt else { return };
        let Some(least_us) = attempt.pings_us.get_mut(usize::from(hop)) else { return };
        *least_us = Some(least_us.map_or(rtt_us, |least_us| least_us.min(rtt_us)));
        if hop == 0 {
            let entry = attempt.relays[0];
            self.note_ping(entry, rtt_us);
        }
    }

    /// Takes a probe's timings, or `None` if it was lost or flawed.
    pub fn probed(&mut self, now: Stamp, terms: &Terms, timings: Option<&Timings>) -> Probing {
        let Some(attempt) = &mut self.attempt else { return Probing::Drop };
        let (probing, entry) = (attempt.trial.probed(terms, timings), attempt.relays[0]);
        match probing {
            Probing::Again => {}
            Probing::Use => {
                attempt.in_use_since = Some(now);
                let crowded = attempt.route.crowded;
                self.memory.guards.adopt(entry);
                self.report(Outcome::Good);
                self.patience.accepted();
                // One failure of a circuit that worked is met from the plan in hand.
                self.tries_left = self.tries_left.max(1);
                if crowded {
                    // A new plan would cost the crowd three cells, and be stale before it was needed.
                    self.tries_left = TRIES_PER_PLAN;
                } else if self.tried.len() >= TRIES_PER_PLAN as usize || self.refresh_at.is_none() {
                    self.refresh_at = Some(now);
                }
            }
            Probing::Drop => {
                let setback = match (attempt.trial.was_late(), attempt.route.crowded) {
                    (true, true) => Setback::Full,
                    (true, false) => Setback::Late,
                    (false, _) => Setback::Unfit,
                };
                self.blame(false);
                self.back_off(now, setback, false);
            }
        }
        probing
    }

    /// Whether a relay of the present circuit is thought to be busy.
    pub fn is_crowded(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.route.crowded)
    }

    /// Whether to tell the present circuit's relays that it can afford longer queues. That hints at the policy, so they
    /// are told only in a crowd, where it may win the circuit a place.
    pub fn is_tolerant(&self) -> bool {
        self.attempt.as_ref().is_some_and(|Attempt { route, .. }| route.crowded && route.slack_us >= TOLERANT_SLACK_US)
    }

    /// Counts a Proved round trip on the present circuit.
    pub fn proved(&mut self) {
        let Some(attempt) = &mut self.attempt else { return };
        attempt.proved = attempt.proved.saturating_add(1);
        if attempt.proved == GOOD_SPELL {
            self.memory.guards.forgive(attempt.relays[0]);
        }
    }

    /// Takes the end of the present circuit. It is not needed after [`Probing::Drop`].
    pub fn ended(&mut self, now: Stamp, ending: Ending, losses: Losses) {
        let Some(&Attempt { relays, route, ref trial, in_use_since, proved, .. }) = self.attempt.as_ref() else {
            return;
        };
        let (lost, foreseen) = (losses.all, if trial.was_tight() { losses.narrow } else { 0 });
        let service = in_use_since.map(|since| Service { time: now.at_least_since(since), proved, lost, foreseen });
        service.into_iter().for_each(|service| self.patience.served(service));
        let mut shun = |hop: u8, time| self.shunned.extend(relays.get(usize::from(hop)).map(|&id| (id, now + time)));
        let setback = match ending {
            Ending::Full { hop } => {
                shun(hop, SHUN_FULL);
                // The entry may be lying about the next hop, to be tried again with another.
                self.memory.guards.strike(relays[0]);
                self.tries_left += self.patience.turnings_away() % 2;
                // Whatever the plan says, there is a crowd now.
                self.memory.plan.iter_mut().flat_map(|plan| &mut plan.routes).for_each(|route| route.crowded = true);
                if service.is_some() { Setback::Shed } else { Setback::Full }
            }
            Ending::Broken { hop } => {
                hop.into_iter().for_each(|hop| shun(hop, SHUN_DEAD));
                self.blame(true);
                Setback::Unfit
            }
            Ending::Outdated => {
                // The relay is alive, so a new plan may name it. After an upgrade, every relay has restarted.
                self.tries_left = 0;
                self.blame(true);
                Setback::Unfit
            }
            Ending::Late => {
                self.blame(false);
                Setback::Late
            }
            Ending::Stopped => {
                self.stopped.insert(RelayId::of_circuit(relays));
                self.blame(false);
                match service.filter(|_| !route.crowded) {
                    Some(service) if service.was_unlucky() => Setback::Unlucky,
                    // It passed its probes, and has slowed down since.
                    Some(_) => Setback::Late,
                    None => Setback::Unfit,
                }
            }
            Ending::Closed => {
                self.tried.retain(|tried| *tried != relays);
                return self.attempt = None;
            }
        };
        self.back_off(now, setback, service.is_some_and(|service| service.is_barren()));
    }

    /// What the planners should hear. It is not urgent, and may be lost.
    pub fn take_feedback(&mut self) -> Vec<Feedback> {
        std::mem::take(&mut self.feedback)
    }

    fn request(&self, may_scout: bool) -> Request {
        let relays = self.shunned.iter().rev().take(Request::MOST_SHUNNED).map(|&(relay, _)| relay);
        Request {
            goal: self.goal.clone(),
            guards: self.memory.guards.ids(),
            shunned: relays.chain(self.reoffered.iter().copied()).collect(),
            pings: self.pings.clone(),
            may_scout,
        }
    }

    fn planned(&self) -> Vec<(Triple, Route)> {
        let Some(plan) = &self.memory.plan else { return Vec::new() };
        let named = |route: &Route| Some((plan.hops(route)?.map(|hop| RelayId::from(&hop.key)), *route));
        plan.routes.iter().filter_map(named).collect()
    }

    /// The plan's routes that may be drawn now.
    fn usable(&self) -> Vec<(Triple, Route)> {
        let allowed = |&(relays, _): &(Triple, Route)| {
            let fresh = !self.tried.contains(&relays) && self.shunned.iter().all(|(id, _)| !relays.contains(id));
            fresh && !self.stopped.contains(&RelayId::of_circuit(relays))
        };
        self.planned().into_iter().filter(allowed).collect()
    }

    /// Returns whether the next request rules out more circuits than the last.
    fn note_reoffered(&mut self) -> bool {
        let known = self.reoffered.len();
        for (relays, _) in self.planned() {
            let circuit = RelayId::of_circuit(relays);
            if self.stopped.contains(&circuit) && !self.reoffered.contains(&circuit) {
                self.reoffered.insert(0, circuit);
            }
        }
        self.reoffered.truncate(Request::MOST_STOPPED);
        self.reoffered.len() > known
    }

    fn draw(&mut self) -> Option<Step> {
        let mut usable = self.usable();
        let plan = self.memory.plan.as_ref()?;
        let (relays, route) = {
            // Whichever relay spoiled the last circuit, one that shares none with it avoids that relay.
            let last = self.tried.last().map_or(&[][..], |relays| &relays[1..]);
            let rank = |(relays, route): &(Triple, Route)| {
                let shared = relays.iter().filter(|id| last.contains(id)).count();
                (tightness(route), self.memory.guards.reluctance(relays[0]), shared)
            };
            let best = usable.iter().map(rank).min()?;
            usable.retain(|route| rank(route) == best);
            // The planner drew its first route by capacity alone, and each later one around those before it.
            let passed = (1..usable.len()).take_while(|_| self.random.random_bool(PASS_OVER)).count();
            usable[passed]
        };
        let hops = Box::new(plan.hops(&route)?.map(Entry::clone));
        let trial = Trial::new(&route, self.patience.failures(), self.patience.was_unlucky());
        self.attempt = Some(Attempt { relays, route, trial, pings_us: [None; 3], in_use_since: None, proved: 0 });
        self.tried.push(relays);
        self.tries_left -= 1;
        let doubtful = clamp(route.slack_us) < AMPLE_US || self.patience.failures() > 0;
        // After good service, one failure is chance. A second means that the planner is wrong about some link.
        let excused = self.patience.has_credit() && self.patience.failures() < 2;
        Some(Step::Build { hops, ping: doubtful && !route.crowded && !excused })
    }

    fn note_ping(&mut self, relay: RelayId, rtt_us: u32) {
        match self.pings.iter_mut().find(|ping| ping.relay == relay) {
            Some(ping) => ping.rtt_us = ping.rtt_us.min(rtt_us),
            None => self.pings.insert(0, Ping { relay, rtt_us }),
        }
        self.pings.truncate(Request::MOST_PINGS);
    }

    fn report(&mut self, outcome: Outcome) {
        let Some(attempt) = self.attempt.as_ref().filter(|_| self.feedback.len() < MOST_FEEDBACK) else { return };
        let pings_us = match attempt.pings_us {
            [Some(entry), Some(middle), Some(exit)] => Some([entry, middle, exit]),
            _ => None,
        };
        self.feedback.push(Feedback { relays: attempt.relays, outcome, pings_us });
    }

    /// Holds the present circuit's failure against its entry, and tells the planners.
    fn blame(&mut self, broke: bool) {
        let Some(attempt) = &self.attempt else { return };
        let spoiled = broke || clamp(attempt.route.slack_us) >= AMPLE_US;
        self.memory.guards.strike(attempt.relays[0]);
        self.report(if spoiled { Outcome::Spoiled } else { Outcome::Tight });
    }

    fn back_off(&mut self, now: Stamp, setback: Setback, barren: bool) {
        let wait = self.patience.set_back(setback, barren);
        let until = now + self.jittered(wait);
        let (cause, longest_quiet) = match self.is_crowded() || matches!(setback, Setback::Full | Setback::Shed) {
            true => (Cause::Busy, LONGEST_QUIET_WAIT_IN_A_CROWD),
            false => (Cause::ProbesFail, LONGEST_QUIET_WAIT),
        };
        self.attempt = None;
        self.pending = Some(match (wait <= longest_quiet, barren) {
            (true, _) => Step::Wait(until),
            (false, true) => Step::Pause(until),
            (false, false) => Step::Refuse { refusal: cause.into(), until },
        });
    }

    fn refuse(&mut self, now: Stamp, refusal: Refusal) {
        let wait = self.patience.refused(&refusal.cause);
        self.pending = Some(Step::Refuse { refusal, until: now + self.jittered(wait) });

        if self.scouting_rounds == 0 || self.patience.refusals().max(1).is_multiple_of(REFUSALS_PER_SCOUTING) {
            (self.pings, self.scouting_rounds) = (Vec::new(), 0);
        }
        self.tries_left = 0;
    }

    /// Clients that failed together must not come back together.
    fn jittered(&mut self, time: Duration) -> Duration {
        time.mul_f32(self.random.random_range(0.5..1.5))
    }
}
