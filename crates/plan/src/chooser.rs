//! A client's side of planning: when to ask, which relays to draw, whether to keep them, and how long to wait.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_proof::{Terms, Timings};
use alibi_records::snapshot::Entry;
use rand::rngs::SmallRng;

use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::allowance::{Allowance, Expense};
use crate::guards::Guards;
use crate::patience::Patience;
use crate::trial::{AMPLE_US, Trial, clamp, tightness};
use crate::{Answer, Cause, Feedback, Goal, Herding, Outcome, Ping, Plan, Probing, Refusal, RelayId, Request, Route};

/// Circuits tried from one plan before a new one is asked for.
const TRIES_PER_PLAN: u32 = 3;
/// The chance that a route is passed over for the next.
const PASS_OVER: f64 = 0.25;
const PLAN_LIFE: Duration = Duration::from_secs(900);
const SHUN_FULL: Duration = Duration::from_secs(3);
const SHUN_DEAD: Duration = Duration::from_secs(30);
/// Payload is held through a wait this short, and refused during a longer one.
const LONGEST_QUIET_WAIT: Duration = Duration::from_secs(1);
const SCOUTING_ROUNDS: u32 = 3;
/// Pings taken at a bad moment must not refuse a client for ever, so they are forgotten after this many refusals.
/// The few that came from circuits alone are forgotten after each.
const REFUSALS_PER_SCOUTING: u32 = 4;
/// Proved round trips after which a circuit's entry is forgiven its earlier failures.
const GOOD_SPELL: u32 = 20;
const MOST_FEEDBACK: usize = 8;

type Triple = [RelayId; 3];

/// What a client without a circuit should do next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Send this to the endpoint, over any circuit, and call [`Chooser::answered`].
    Ask(Request),
    /// Send each relay two survey challenges, give the times to [`Chooser::scouted`], and when all have answered
    /// or 500 ms have passed call [`Chooser::next`].
    Scout(Vec<Peer>),
    /// Build through entry, middle and exit, then probe and call [`Chooser::probed`]. If `ping` is set, ping each hop
    /// beside each probe and call [`Chooser::pinged`]. Call [`Chooser::ended`] if it fails at any time.
    Build { hops: Box<[Entry; 3]>, ping: bool },
    /// Hold payload, and call [`Chooser::next`] then.
    Wait(Stamp),
    /// Refuse payload, and call [`Chooser::next`] at `until`.
    Refuse { refusal: Refusal, until: Stamp },
}

/// Why a circuit ended. Hops count from 0 at the entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// A relay refused it, or shed it.
    Full { hop: u8 },
    /// It could not be built or fell silent, at this hop if that is known.
    Broken { hop: Option<u8> },
    /// It passed its count of Unproved round trips. These three relays are never drawn together again.
    Stopped,
    /// The client closed it for reasons of its own.
    Closed,
}

/// What is worth keeping across restarts, for one [`Goal`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    guards: Guards,
    plan: Option<Plan>,
}

/// Chooses one session's circuits, one at a time.
#[derive(Debug)]
pub struct Chooser {
    goal: Goal,
    memory: Memory,
    random: SmallRng,
    /// A step that has been decided but not yet taken, or a wait that has not yet run out.
    pending: Option<Step>,
    attempt: Option<Attempt>,
    /// Circuits drawn from the present plan.
    tried: Vec<Triple>,
    tries_left: u32,
    refresh_at: Option<Stamp>,
    /// Each in order of id, so that no other order of the same relays is drawn either.
    stopped: BTreeSet<Triple>,
    shunned: Vec<(RelayId, Stamp)>,
    scouts: Vec<Peer>,
    scouting_rounds: u32,
    pings: Vec<Ping>,
    patience: Patience,
    allowance: Allowance,
    feedback: Vec<Feedback>,
}

#[derive(Debug)]
struct Attempt {
    relays: Triple,
    route: Route,
    trial: Trial,
    pings_us: [Option<u32>; 3],
    in_use: bool,
    proved: u32,
}

impl Chooser {
    /// `seed` must be secret and random: whoever knows it knows the draws.
    pub fn new(goal: Goal, memory: Memory, seed: u64) -> Self {
        Self {
            goal,
            memory,
            random: SmallRng::seed_from_u64(seed),
            pending: None,
            attempt: None,
            tried: Vec::new(),
            tries_left: 1,
            refresh_at: None,
            stopped: BTreeSet::new(),
            shunned: Vec::new(),
            scouts: Vec::new(),
            scouting_rounds: 0,
            pings: Vec::new(),
            patience: Patience::default(),
            allowance: Allowance::default(),
            feedback: Vec::new(),
        }
    }

    pub fn goal(&self) -> &Goal {
        &self.goal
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
            Some(step @ (Step::Wait(until) | Step::Refuse { until, .. })) if now < until => {
                return self.pending.insert(step).clone();
            }
            Some(step @ Step::Scout(_)) => {
                self.allowance.spend(now, Expense::Scouting);
                return step;
            }
            _ => {}
        }
        let drawn = if self.tries_left > 0 { self.draw(now) } else { None };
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
                attempt.in_use = true;
                self.memory.guards.adopt(entry);
                self.report(Outcome::Good);
                self.patience.accepted();
                // One failure of a circuit that worked is met from the plan in hand.
                self.tries_left = self.tries_left.max(1);
                if self.tried.len() >= TRIES_PER_PLAN as usize || self.refresh_at.is_none() {
                    self.refresh_at = Some(now);
                }
            }
            Probing::Drop => self.fail(now, false),
        }
        probing
    }

    /// Counts a Proved round trip on the present circuit.
    pub fn proved(&mut self) {
        let Some(attempt) = &mut self.attempt else { return };
        attempt.proved = attempt.proved.saturating_add(1);
        self.allowance.earn();
        if attempt.proved == GOOD_SPELL {
            self.memory.guards.forgive(attempt.relays[0]);
            self.patience.did_well();
        }
    }

    /// Takes the end of the present circuit. It is not needed after [`Probing::Drop`].
    pub fn ended(&mut self, now: Stamp, ending: Ending) {
        let Some(mut relays) = self.attempt.as_ref().map(|attempt| attempt.relays) else { return };
        let mut shun = |hop: u8, time| self.shunned.extend(relays.get(usize::from(hop)).map(|&id| (id, now + time)));
        match ending {
            Ending::Full { hop } => {
                shun(hop, SHUN_FULL);
                self.allowance.refund();
                // Whatever the plan says, there is a crowd now.
                self.memory.plan.iter_mut().flat_map(|plan| &mut plan.routes).for_each(|route| route.crowded = true);

                self.back_off(now, Cause::Busy);
            }
            Ending::Broken { hop } => {
                hop.into_iter().for_each(|hop| shun(hop, SHUN_DEAD));
                self.fail(now, true);
            }
            Ending::Stopped => {
                relays.sort_unstable();
                self.stopped.insert(relays);
                self.fail(now, false);
            }
            Ending::Closed => self.tried.retain(|tried| *tried != relays),
        }
        self.attempt = None;
    }

    /// What the planners should hear. It is not urgent, and may be lost.
    pub fn take_feedback(&mut self) -> Vec<Feedback> {
        std::mem::take(&mut self.feedback)
    }

    fn request(&self, may_scout: bool) -> Request {
        Request {
            goal: self.goal.clone(),
            guards: self.memory.guards.ids(),
            shunned: self.shunned.iter().rev().take(Request::MOST_SHUNNED).map(|&(relay, _)| relay).collect(),
            pings: self.pings.clone(),
            may_scout,
        }
    }

    /// The plan's routes that may be drawn now.
    fn usable(&self) -> Vec<(Triple, Route)> {
        let Some(plan) = &self.memory.plan else { return Vec::new() };
        let named = |route: &Route| Some((plan.hops(route)?.map(|hop| RelayId::from(&hop.key)), *route));
        let allowed = |&(mut relays, _): &(Triple, Route)| {
            let fresh = !self.tried.contains(&relays) && self.shunned.iter().all(|(id, _)| !relays.contains(id));
            relays.sort_unstable();
            fresh && !self.stopped.contains(&relays)
        };
        plan.routes.iter().filter_map(named).filter(allowed).collect()
    }

    fn draw(&mut self, now: Stamp) -> Option<Step> {
        let mut usable = self.usable();
        let plan = self.memory.plan.as_ref()?;
        let (relays, route) = if plan.herding == Herding::Fastest {
            usable.into_iter().min_by_key(|(_, route)| route.rtt_us)?
        } else {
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
        let trial = Trial::new(&route, self.patience.failures());
        self.attempt = Some(Attempt { relays, route, trial, pings_us: [None; 3], in_use: false, proved: 0 });
        self.allowance.spend(now, if route.crowded { Expense::CrowdedCircuit } else { Expense::Circuit });
        self.tried.push(relays);
        self.tries_left -= 1;
        let doubtful = clamp(route.slack_us) < AMPLE_US || self.patience.failures() > 0;
        Some(Step::Build { hops, ping: doubtful && !route.crowded && !self.patience.is_hopeful() })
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

    fn fail(&mut self, now: Stamp, broke: bool) {
        let Some(attempt) = &self.attempt else { return };
        let blamed = broke || clamp(attempt.route.slack_us) >= AMPLE_US;
        // One that passed its probes and was then stopped has slowed down since.
        if !broke && (attempt.trial.was_late() || attempt.in_use && !attempt.route.crowded) {
            self.allowance.spend(now, Expense::Lateness);
        }
        self.memory.guards.strike(attempt.relays[0]);
        self.report(if blamed { Outcome::Spoiled } else { Outcome::Tight });
        self.attempt = None;
        self.back_off(now, Cause::ProbesFail);
    }

    fn back_off(&mut self, now: Stamp, cause: Cause) {
        let (wait, refuses) = self.patience.failed().unwrap_or_default();
        let owed = self.allowance.wait(now);
        let (wait, refuses) = (wait.max(owed), refuses || owed > LONGEST_QUIET_WAIT);
        if !wait.is_zero() {
            let until = now + self.jittered(wait);
            self.pending =
                Some(if refuses { Step::Refuse { refusal: cause.into(), until } } else { Step::Wait(until) });
        }
    }

    fn refuse(&mut self, now: Stamp, refusal: Refusal) {
        let wait = self.patience.refused(&refusal.cause).max(self.allowance.wait(now));
        self.pending = Some(Step::Refuse { refusal, until: now + self.jittered(wait) });

        if self.scouting_rounds == 0 || self.patience.refusals().is_multiple_of(REFUSALS_PER_SCOUTING) {
            (self.pings, self.scouting_rounds) = (Vec::new(), 0);
        }
        self.tries_left = 0;
    }

    /// Clients that failed together must not come back together.
    fn jittered(&mut self, time: Duration) -> Duration {
        time.mul_f32(self.random.random_range(0.5..1.5))
    }
}
