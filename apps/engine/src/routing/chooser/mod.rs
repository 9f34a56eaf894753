//! A client's side of planning: when to ask, which relays to draw, and how long to wait.

mod budget;
mod guards;
mod memory;
mod pings;
mod sample;
mod step;
mod stopped;
mod suspects;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_protocol::advice::{Answer, Cause, Feedback, GOOD_US, Goal, Hops, Outcome, Refusal, RelayId, Request, Route};
use alibi_records::snapshot::Entry;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{CryptoRng, Rng, SeedableRng};

use self::budget::Budget;
pub use self::memory::{Destination, Memory};
use self::pings::{MOVED_US, Pings, Recheck};
pub use self::step::{Choice, Ending, Standpoint, Step};
use self::stopped::Stopped;
pub use self::suspects::Suspects;

/// Circuits tried from one plan before a new one is asked for.
const TRIES_PER_PLAN: u32 = 3;
/// The chance that a route is passed over for the next.
const PASS_OVER: f64 = 0.25;
/// A route has enough slack if it has this many times her jitter. Those with less fall into ranks.
const ENOUGH_JITTERS: u32 = 3;
const SLACK_RANKS: u32 = 5;
const AVOID_FULL: Duration = Duration::from_secs(3);
const AVOID_DEAD: Duration = Duration::from_secs(30);
/// Payload is held through a wait this short, and refused during a longer one.
const LONGEST_QUIET_WAIT: Duration = Duration::from_secs(2);
const LEAST_WAIT_FOR_A_TURN: Duration = Duration::from_millis(250);
/// Quicker tries take so much room that relays shed those who had some.
const LEAST_WAIT_IN_A_CROWD: Duration = Duration::from_secs(2);
/// How long a planner's refusal stands: at first, at most, and if only the reporter can mend it.
const FIRST_REFUSAL: Duration = Duration::from_millis(1500);
const LONGEST_REFUSAL: Duration = Duration::from_secs(300);
const LASTING_REFUSAL: Duration = Duration::from_secs(600);
/// A refusal that is to stand this long is no slow spell's, and is not cut short by chance.
const SLOW_SPELL: Duration = Duration::from_secs(90);
/// One who has proved knows that there is a way. So many of her refusals stand no longer than the second.
const DOUBTED_REFUSALS: u8 = 20;
/// After so many in a row, which take some ten seconds, she would still waive what they say.
const BELIEVED_REFUSALS: u32 = 3;
const LONGEST_DOUBTED_REFUSAL: Duration = Duration::from_secs(15);
const LONGEST_AFTER_A_QUEUE: Duration = Duration::from_secs(3);
/// No change of load makes up this much.
const FAR_TOO_SLOW_US: u32 = 5_000;
/// A planner may need three to find her, and stops asking once she has pinged enough.
const SCOUTING_ROUNDS: u32 = 6;
/// Pings taken at a bad moment must not refuse a client for ever, so they are forgotten after this many refusals.
/// The few that came from circuits alone are forgotten after each.
const REFUSALS_PER_SCOUTING: u32 = 6;
/// Proved round trips after which a circuit's entry is forgiven its earlier failures.
const GOOD_SPELL: u32 = 20;
/// A ping's time for each kilometre on an ordinary route, and the least on top of that which is put down to the last mile.
const ORDINARY_US_PER_KM: f64 = 20.0;
const NOTABLE_LAST_MILE_US: u32 = 10_000;
const MOST_FEEDBACK: usize = 8;

type Relays = Hops<RelayId>;

/// Why a relay is avoided.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Found {
    Full,
    /// One failed circuit says so, and a stall or a few lost packets can cause that.
    Dead,
    Unlisted,
}

/// Chooses one session's circuits, one at a time.
#[derive(Debug)]
pub struct Chooser {
    goal: Goal,
    memory: Memory,
    random: StdRng,
    /// A step that has been decided but not yet taken, or a wait that has not yet run out.
    pending: Option<Step>,
    /// Circuits drawn from the present plan.
    tried: Vec<Relays>,
    tries_left: u32,
    /// The entry of the circuit that failed last.
    failed_entry: Option<RelayId>,
    stopped: Stopped,
    /// Relays that are not drawn, and until when.
    avoided: Vec<(RelayId, Stamp, Found)>,
    pub suspects: Suspects,
    scouts: Vec<Peer>,
    scouting_rounds: u32,
    pings: Pings,
    budget: Budget,
    /// Since a circuit last passed its probes: the planner's refusals, and why the latest circuit failed.
    refusals: u32,
    trouble: Option<Cause>,
    /// The refusals that she will still doubt.
    doubts: u8,
    /// Whether she has sat out a refusal that a stall could explain, since a circuit last passed its probes.
    has_sat_out: bool,
    feedback: Vec<Feedback>,
}

impl Chooser {
    pub fn new(goal: Goal, memory: Memory, random: &mut impl CryptoRng) -> Self {
        Self {
            goal,
            memory,
            random: StdRng::from_rng(random),
            pending: None,
            tried: Vec::new(),
            tries_left: 1,
            failed_entry: None,
            stopped: Stopped::default(),
            avoided: Vec::new(),
            suspects: Suspects::default(),
            scouts: Vec::new(),
            scouting_rounds: 0,
            pings: Pings::default(),
            budget: Budget::default(),
            refusals: 0,
            doubts: 0,
            has_sat_out: false,
            trouble: None,
            feedback: Vec::new(),
        }
    }

    pub fn goal(&self) -> &Goal {
        &self.goal
    }

    /// Takes word that she may be somewhere else. Her pings are checked before the next try, which is not put off.
    pub fn moved(&mut self) {
        self.pings.are_doubted = true;
        self.pending.take_if(|step| matches!(step, Step::Refuse { refusal, .. } if refusal.cause != Cause::Busy));
    }

    /// Plans for another endpoint from now on. Her guards, her pings and any wait stay as they are.
    pub fn turn_to(&mut self, endpoint: alibi_base::PublicKey, same_place: bool) {
        self.goal.endpoint = endpoint;
        self.tried.clear();
        self.pending.take_if(|step| matches!(step, Step::Scout(_)));
        self.memory.destination.take_if(|it| it.endpoint.key != endpoint);
        self.memory.plan.take_if(|_| !same_place && self.memory.destination.is_none());
        self.tries_left = self.tries_left.max(1);
    }

    /// Where her latest circuit led, in this run or an earlier one.
    pub fn destination(&self) -> Option<&Destination> {
        self.memory.destination.as_deref()
    }

    /// Returns whether that is news.
    pub fn reached(&mut self, destination: Option<Destination>) -> bool {
        std::mem::replace(&mut self.memory.destination, destination.map(Box::new)) != self.memory.destination
    }

    /// Whether it could build a circuit with no new plan.
    pub fn has_routes(&self, standpoint: Standpoint) -> bool {
        !self.usable(standpoint).is_empty()
    }

    pub fn is_refusing(&self) -> bool {
        matches!(self.pending, Some(Step::Refuse { .. }))
    }

    /// One who has proved knows that there is a way, and that an overload misleads the planners for a while.
    pub fn believes_refusals(&self) -> bool {
        self.doubts == 0 || self.refusals >= BELIEVED_REFUSALS
    }

    /// Takes word that circuits now have less to prove. Her pings and guards stay, and no earlier failure holds her back.
    pub fn ask_for_less(&mut self) {
        (self.pending, self.memory.plan, self.trouble, self.tried) = Default::default();
        (self.tries_left, self.scouting_rounds, self.refusals, self.budget) = Default::default();
    }

    /// It changes after [`Self::answered`] and [`Self::accepted`].
    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// Why the latest circuit failed, unless one has passed its probes since.
    pub fn trouble(&self) -> Option<&Cause> {
        self.trouble.as_ref()
    }

    /// Whether the budget has room for a circuit that is not needed yet.
    pub fn affords_standby(&self, now: Stamp) -> bool {
        self.budget.has_spare(now)
    }

    /// Call this whenever the client wants a circuit, and is not in the middle of an earlier step.
    pub fn next(&mut self, now: Stamp, standpoint: Standpoint) -> Step {
        self.avoided.retain(|&(_, until, _)| now < until);
        self.suspects.forget_old(now);
        match self.pending.take() {
            Some(step @ (Step::Wait(until) | Step::Refuse { until, .. })) if now < until => {
                return self.pending.insert(step).clone();
            }
            Some(step @ Step::Scout(_)) => return step,
            _ => {}
        }
        match self.pings.recheck(now, self.jitter_us(standpoint)) {
            // The plan, and every failure since, were for another place.
            Some(Recheck::Moved) => {
                (self.tries_left, self.scouting_rounds, self.refusals, self.budget) = Default::default()
            }
            Some(Recheck::Ping(nearest)) => {
                self.scouts = nearest.clone();
                return Step::Scout(nearest);
            }
            None => {}
        }
        let drawn = if self.tries_left > 0 || standpoint.cut_off { self.draw(standpoint) } else { None };
        // Scouting shows her address to more relays, which a standby is not worth.
        let may_scout = self.scouting_rounds < SCOUTING_ROUNDS && standpoint.holds.is_none();
        drawn.unwrap_or_else(|| Step::Ask(self.request(may_scout, standpoint)))
    }

    /// Takes the answer to a request, or `None` if none came.
    pub fn answered(&mut self, now: Stamp, answer: Option<Answer>, standpoint: Standpoint) {
        // That refusal is no planner's, and says nothing against the plan in hand.
        let (answer, silence) = match answer {
            Some(Answer::Refused(Refusal { cause: cause @ Cause::OverShare, .. })) => (None, cause),
            Some(Answer::Later { after_ms })
                if standpoint.holds.is_none() && (self.doubts == 0 || !self.has_routes(standpoint)) =>
            {
                return self.await_turn(now, Duration::from_millis(after_ms.into()));
            }
            answer => (answer, Cause::NoPlanner),
        };
        let cause = match answer {
            Some(Answer::Plan(plan)) => {
                (self.memory.plan, self.pings.has_news) = (Some(plan), false);
                let planned = self.planned();
                if self.stopped.note_reoffered(planned.iter().map(|(relays, _)| *relays))
                    && self.usable(standpoint).is_empty()
                {
                    return self.tries_left = 0;
                }
                let is_stopped = |(relays, _): &(Relays, Route)| self.stopped.among(relays).is_some();
                if !planned.is_empty() && planned.iter().all(is_stopped) {
                    Cause::AllStopped
                } else {
                    self.trouble.clone().unwrap_or(Cause::ProbesFail)
                }
            }
            Some(Answer::Scout(scouts)) => {
                // Silent relays are named again, and each such round takes its whole wait.
                self.scouting_rounds += if scouts.iter().all(|scout| self.scouts.contains(scout)) { 3 } else { 1 };
                scouts.iter().for_each(|scout| self.memory.sample.show((&scout.key).into()));
                self.pending = Some(Step::Scout(scouts.clone()));
                (self.scouts, self.tries_left) = (scouts, 0);
                return;
            }
            // The plan in hand has given one circuit that works, so it is kept.
            Some(Answer::Refused(refusal)) if standpoint.holds.is_none() => {
                return if self.relents(&refusal) { self.tries_left = 0 } else { self.refuse(now, refusal) };
            }
            _ if self.usable(standpoint).is_empty() => silence,
            _ => return self.tries_left = TRIES_PER_PLAN,
        };
        // With no planner, the old plan's routes get another turn.
        self.tried.clear();
        self.tries_left = TRIES_PER_PLAN;
        if standpoint.holds.is_none() && self.usable(standpoint).is_empty() {
            self.refuse(now, cause.into());
        }
    }

    /// Waits for the turn that a busy planner has given her. A refusal that stood goes on standing.
    fn await_turn(&mut self, now: Stamp, wait: Duration) {
        let until = now + wait.max(LEAST_WAIT_FOR_A_TURN).mul_f32(self.random.random_range(0.75..1.25));
        self.pending = Some(match wait {
            _ if wait <= LONGEST_QUIET_WAIT || self.refusals > 0 => Step::Wait(until),
            _ => Step::Refuse { refusal: Cause::PlannersBusy.into(), until },
        });
    }

    pub fn scouted(&mut self, address: SocketAddr, rtt_us: u32) {
        if let Some(scout) = self.scouts.iter().find(|scout| scout.address == address) {
            self.pings.note_scout(*scout, rtt_us);
        }
    }

    /// Takes the time from the client to one hop of a circuit and back.
    pub fn pinged(&mut self, choice: &mut Choice, hop: usize, rtt_us: u32) {
        let Some(least_us) = choice.pings_us.get_mut(hop) else { return };
        *least_us = Some(least_us.map_or(rtt_us, |least_us| least_us.min(rtt_us)));
        if hop == 0 {
            self.pings.note(choice.entry, rtt_us);
        }
    }

    pub fn least_ping(&self, relay: &alibi_base::PublicKey) -> Option<Duration> {
        self.pings.least_us_to(relay.into()).map(crate::turn::time)
    }

    /// A few relays that have answered her before, and so have seen her address.
    pub fn witnesses(&mut self) -> Vec<Peer> {
        let known = self.pings.peers().filter(|peer| self.avoided.iter().all(|(id, ..)| *id != (&peer.key).into()));
        known.choose_multiple(&mut self.random, Request::MOST_GUARDS)
    }

    /// Takes word that a circuit has passed its probes.
    pub fn accepted(&mut self, choice: &Choice) {
        self.memory.guards.adopt(choice.relays[0]);
        self.report(choice, Outcome::Good);
        (self.refusals, self.trouble, self.has_sat_out) = (0, None, false);
    }

    /// Counts a Proved round trip of so many cells, which is the `nth` of its circuit.
    pub fn proved(&mut self, choice: &Choice, nth: u32, cells: u32) {
        self.budget.earn(cells);
        self.doubts = DOUBTED_REFUSALS;
        if nth == GOOD_SPELL {
            self.memory.guards.forgive(choice.relays[0]);
            self.memory.sample.forgive();
        }
    }

    /// Takes word that a drawn circuit was stopped before this chooser began. Nothing was tried, so it costs no wait.
    pub fn was_stopped(&mut self, choice: &Choice) {
        self.stopped.add(&choice.relays);
        self.tries_left += 1;
    }

    /// Takes word that a drawn circuit is not needed after all.
    pub fn not_tried(&mut self, choice: &Choice) {
        self.tried.retain(|tried| *tried != choice.relays);
        self.tries_left += 1;
    }

    /// Takes the end of a circuit.
    pub fn ended(&mut self, now: Stamp, choice: &Choice, ending: Ending) {
        let Choice { relays, route, ample, .. } = *choice;
        let entry_excess_us =
            choice.pings_us[0].zip(self.pings.least_us()).map_or(0, |(us, least)| us.saturating_sub(least));
        let mut avoid = |hop: u8, found| {
            let time = if found == Found::Full { AVOID_FULL } else { AVOID_DEAD };
            self.avoided.extend(relays.get(usize::from(hop)).map(|&id| (id, now + time, found)));
        };
        let blame = |spoiled| Some(if spoiled { Outcome::Spoiled } else { Outcome::Tight });
        // A sign of congestion counts as several tries, since each takes a little more from those who have room.
        let (tries, outcome, cause) = match ending {
            Ending::Full { hop } => {
                avoid(hop, Found::Full);
                // Whatever the plan says, there is a crowd now.
                self.memory.plan.iter_mut().flat_map(|plan| &mut plan.routes).for_each(|route| route.crowded = true);
                (2.0, None, Cause::Busy)
            }
            Ending::Broken { hop } => {
                hop.into_iter().for_each(|hop| avoid(hop, Found::Dead));
                (1.5, hop.and(blame(true)), Cause::ProbesFail)
            }
            Ending::Outdated => {
                // The relay is alive, so a new plan may name it. After an upgrade, every relay has restarted.
                self.tries_left = 0;
                (1.0, blame(true), Cause::ProbesFail)
            }
            // Probes that gave no time say nothing of how near a region is.
            Ending::Late { by_us, .. } if by_us == 0 || choice.fast_stage.is_some() => {
                (1.0, blame(false), Cause::ProbesFail)
            }
            // The plan guessed her first link, so its other routes are as likely to be wrong.
            Ending::Late { by_us, .. } if self.pings.has_news && choice.pings_us[0] >= Some(by_us / 2) => {
                self.tries_left = 0;
                (1.0, blame(false), self.why_late(by_us))
            }
            Ending::Slow => (1.0, blame(true), Cause::ProbesFail),
            Ending::Queued => (4.0, blame(false), Cause::Busy),
            // No later hop can make the entry's own answer slow, so this leads to no fresh entry at their will.
            Ending::Late { by_us, far: true } if entry_excess_us >= by_us => {
                avoid(0, Found::Dead);
                (1.0, blame(false), Cause::ProbesFail)
            }
            Ending::Late { far: true, .. } if route.crowded => (3.0, blame(ample), Cause::Busy),
            Ending::Late { by_us, far } => {
                (if far && ample { 2.5 } else { 1.0 }, blame(ample && far), self.why_late(by_us))
            }
            Ending::Stopped { explained } => {
                self.stopped.add(&relays);
                (1.0 + f32::from(!explained), blame(ample && !explained), Cause::ProbesFail)
            }
            Ending::Closed => return self.tried.retain(|tried| *tried != relays),
        };
        self.pings.are_doubted |= matches!(ending, Ending::Late { far: true, .. }) && entry_excess_us > MOVED_US;
        // Even a full next hop may be the entry's lie, to be tried again with another.
        self.memory.guards.strike(relays[0]);
        self.memory.sample.failed();
        self.failed_entry = Some(relays[0]);
        outcome.into_iter().for_each(|outcome| self.report(choice, outcome));
        let in_a_crowd = cause == Cause::Busy && (route.crowded || self.trouble == Some(Cause::Busy));
        let wait = self.budget.spend(tries, now).max(if in_a_crowd { LEAST_WAIT_IN_A_CROWD } else { Duration::ZERO });
        // Her quiet and her savings already answer a queue, and one who has proved must be back soon after a spell of stalls.
        let is_doubted = ending == Ending::Queued && self.doubts > 0 && wait > LONGEST_AFTER_A_QUEUE;
        self.doubts -= self.doubts.min(u8::from(is_doubted) * tries as u8);
        let wait = if is_doubted { LONGEST_AFTER_A_QUEUE } else { wait };
        let (until, refusal) = (now + self.jittered(wait), cause.clone().into());
        self.pending =
            Some(if wait <= LONGEST_QUIET_WAIT { Step::Wait(until) } else { Step::Refuse { refusal, until } });
        self.trouble = Some(cause);
    }

    /// Takes word that the network answers after a spell in which nothing did. The circuits that broke meanwhile say
    /// nothing against their relays, or against the next try. Returns whether that ends a wait.
    pub fn reconnected(&mut self, now: Stamp) -> bool {
        let ends = self.trouble == Some(Cause::ProbesFail) && !self.budget.has_spare(now) && self.budget.forgive();
        if ends {
            self.avoided.clear();
            self.pending.take_if(|step| matches!(step, Step::Wait(_) | Step::Refuse { .. }));
            self.tries_left = 0;
        }
        ends
    }

    /// Takes word that the snapshot has dropped a relay, which shows that the plan is out of date.
    pub fn unlisted(&mut self, now: Stamp, relay: &alibi_base::PublicKey) {
        self.avoided.push((RelayId::from(relay), now + AVOID_DEAD, Found::Unlisted));
        if let Some(plan) = &mut self.memory.plan
            && let Some(index) = plan.relays.iter().position(|entry| entry.key == *relay)
        {
            plan.routes.retain(|route| !route.hops.contains(&(index as u8)));
            self.tries_left = 0;
        }
    }

    /// What the planners should hear. It is not urgent, and may be lost.
    pub fn take_feedback(&mut self) -> Vec<Feedback> {
        std::mem::take(&mut self.feedback)
    }

    /// It is her own connection if every relay that she has pinged is later than its distance explains, by more than
    /// the circuit missed. With no town she knows no distances, and leaves that to the planner.
    fn why_late(&self, by_us: u32) -> Cause {
        let excess_us = |relay: &Entry| {
            let ping_us = self.pings.least_us_to(RelayId::from(&relay.key))?;
            let way_us = self.goal.town.0?.approx_distance_m(relay.place()) / 1000.0 * ORDINARY_US_PER_KM;
            Some(ping_us.saturating_sub(way_us as u32))
        };
        let relays = self.memory.plan.iter().flat_map(|plan| &plan.relays);
        match relays.filter_map(excess_us).min().min(self.pings.least_us()) {
            Some(adds_us) if adds_us >= by_us.max(NOTABLE_LAST_MILE_US) => Cause::SlowLastMile { adds_us },
            _ => Cause::TooSlow { by_us },
        }
    }

    fn request(&self, may_scout: bool, standpoint: Standpoint) -> Request {
        // Those of the circuit that she still holds are not avoided yet.
        let silent = self.suspects.later_hops().filter(|hop| standpoint.holds.is_some_and(|held| held.contains(hop)));
        let relays = silent.chain(self.avoided.iter().rev().map(|&(relay, ..)| relay)).take(Request::MOST_SHUNNED);
        Request {
            goal: self.goal.clone(),
            waived: Default::default(),
            guards: self.memory.guards.ids(),
            sample: if may_scout { self.memory.sample.ids() } else { Vec::new() },
            shunned: relays.chain(self.stopped.reoffered.iter().copied()).collect(),
            pings: self.pings.for_planner(self.jitter_us(standpoint)),
            may_scout,
            any_bureau: standpoint.any_bureau,
            may_redirect: false,
            jitter_us: self.jitter_us(standpoint),
            ipv6_only: standpoint.ipv6_only,
            echo: standpoint.echo,
            can_wait: standpoint.holds.is_some() || self.refusals > 0 && self.doubts == 0,
            purpose: standpoint.purpose,
        }
    }

    /// The standard deviation of her own link's RTT, or zero if nothing has shown it.
    fn jitter_us(&self, standpoint: Standpoint) -> u32 {
        // Her last circuit's jitter may have been a relay's, and while she is refused no other will correct it.
        let by_circuit = standpoint.jitter_us.filter(|_| self.refusals < 2 || !self.pings.tell_jitter());
        by_circuit.or(self.pings.jitter_us()).unwrap_or(0)
    }

    fn planned(&self) -> Vec<(Relays, Route)> {
        let Some(plan) = &self.memory.plan else { return Vec::new() };
        let named =
            |route: &Route| Some((plan.hops(route)?.iter().map(|hop| RelayId::from(&hop.key)).collect(), *route));
        plan.routes.iter().filter_map(named).collect()
    }

    /// The plan's routes that may be drawn now.
    fn usable(&self, standpoint: Standpoint) -> Vec<(Relays, Route)> {
        let allowed = |&(relays, _): &(Relays, Route)| {
            let fresh = !self.tried.contains(&relays) && self.avoided.iter().all(|(id, ..)| !relays.contains(id));
            // A standby with all the relays of the circuit in use would die or be stopped with it.
            let is_apart = standpoint.holds.is_none_or(|held| held.iter().any(|id| !relays.contains(id)));
            fresh && is_apart && self.stopped.among(&relays).is_none()
        };
        // The plan may have been made on another network.
        let in_reach = |(_, route): &(Relays, Route)| {
            let hops = self.memory.plan.as_ref().and_then(|plan| plan.hops(route));
            hops.is_some_and(|hops| hops[0].as_entry(standpoint.ipv6_only).is_some())
        };
        self.planned().into_iter().filter(allowed).filter(in_reach).collect()
    }

    /// How many circuits she has stopped, and how many others her plan has.
    pub fn stock(&self) -> (usize, usize) {
        let left = self.planned().into_iter().filter(|(relays, _)| self.stopped.among(relays).is_none());
        (self.stopped.count(), BTreeSet::from_iter(left.map(|(relays, _)| RelayId::of_circuit(&relays))).len())
    }

    fn draw(&mut self, standpoint: Standpoint) -> Option<Step> {
        let (mut usable, enough_us) =
            (self.usable(standpoint), self.jitter_us(standpoint).saturating_mul(ENOUGH_JITTERS).max(GOOD_US as u32));
        // Whichever relay spoiled the last circuit or will spoil the one in use, a route that shares none avoids it.
        let held = standpoint.holds.as_ref().map_or(&[][..], |relays| &relays[..]);
        let last = self.tried.last().map_or(&[][..], |relays| &relays[1..]);
        let plan = self.memory.plan.as_ref()?;
        let held_relays = plan.relays.iter().filter(|relay| held.contains(&RelayId::from(&relay.key)));
        let held_places = Vec::from_iter(held_relays.map(Entry::place));
        let rank = |(relays, route): &(Relays, Route)| {
            let tightness = enough_us.saturating_sub(route.slack_us).div_ceil(enough_us / SLACK_RANKS);
            let shared = |others: &[RelayId]| relays.iter().filter(|id| others.contains(id)).count();
            let reluctance = self.memory.guards.reluctance(relays[0], held.contains(&relays[0]));
            let doubt = plan.hops(route).map(|hops| self.suspects.doubt(&hops, &held_places)).unwrap_or_default();
            let relatedness = (doubt.any_hop, shared(held), doubt.shared_sites, shared(last));
            let is_last_resort = self.memory.sample.is_last_resort(relays[0]);
            // An entry that is no guard gets no strikes, and must not be drawn again and again.
            let has_just_failed = self.failed_entry == Some(relays[0]);
            let reluctance = reluctance + u8::from(has_just_failed);
            (doubt.is_likely_dead, tightness, doubt.entry, is_last_resort, reluctance, has_just_failed, relatedness)
        };
        let best = usable.iter().map(rank).min()?;
        // A new plan is quicker than a try at a route that is likely to be dead, and has new routes by her guards.
        let (is_likely_dead, _, _, is_last_resort, ..) = best;
        usable.retain(|route| rank(route) == best);
        // An entry that answers before a silent hop shows that a bootstrap circuit would open.
        let is_cut_off = standpoint.cut_off
            && !usable.iter().all(|(relays, _)| self.suspects.later_hops().any(|hop| relays.contains(&hop)));
        if (is_likely_dead || is_last_resort) && !is_cut_off && self.tries_left < TRIES_PER_PLAN {
            return None;
        }
        // The planner drew its first route by capacity alone, and each later one around those before it.
        let passed = (1..usable.len()).take_while(|_| self.random.random_bool(PASS_OVER)).count();
        let (relays, route) = usable[passed];
        let hops = Vec::from_iter(plan.hops(&route)?.into_iter().cloned());
        let (entry, pings_us) = (hops[0].as_entry(standpoint.ipv6_only)?, hops.iter().map(|_| None).collect());
        self.tried.push(relays);
        self.memory.sample.enter(relays[0]);
        self.tries_left = self.tries_left.saturating_sub(1);
        let ample = route.slack_us >= enough_us.saturating_add(GOOD_US as u32);
        // Pings show the planner which link it is wrong about. In a crowd, or after a death, they only add to the load.
        // A new entry is always pinged, since nobody else can time that link.
        let ping = self.trouble.as_ref().map_or(!ample && !route.crowded, |cause| *cause != Cause::Busy)
            && !self.suspects.any();
        let pinged_hops = if ping { relays.len() } else { self.pings.least_us_to(relays[0]).is_none().into() };
        Some(Step::Build {
            hops,
            choice: Choice { relays, route, pinged_hops, late_stage: None, fast_stage: None, entry, pings_us, ample },
        })
    }

    fn report(&mut self, choice: &Choice, outcome: Outcome) {
        let pings_us = choice.pings_us.into_iter().collect::<Option<_>>().unwrap_or_default();
        if self.feedback.len() < MOST_FEEDBACK {
            let late_stage = choice.late_stage.filter(|_| outcome != Outcome::Good);
            let outcome = choice.fast_stage.map_or(outcome, |stage| Outcome::TooFast { stage });
            self.feedback.push(Feedback { relays: choice.relays, outcome, pings_us, late_stage });
        }
    }

    /// A planner takes the relays that she shuns for full ones. So if she has met no crowd, its word that the relays
    /// are full may only mean that no way is left without those that she took for dead. They then get another try, at
    /// the budget's pace. Returns whether there were any.
    fn relents(&mut self, refusal: &Refusal) -> bool {
        refusal.cause == Cause::Busy
            && self.trouble != Some(Cause::Busy)
            && self.avoided.extract_if(.., |(.., found)| *found == Found::Dead).count() > 0
    }

    /// A refusal stands for as long as its cause is likely to last.
    fn refuse(&mut self, now: Stamp, refusal: Refusal) {
        // A moment in which her link or the relays stall gives these too, so the first is checked with new pings.
        let may_pass = matches!(
            refusal.cause,
            Cause::SlowLastMile { .. } | Cause::FarFromRelays { .. } | Cause::Unplaced | Cause::TooFewRelays
        );
        if may_pass && !std::mem::replace(&mut self.has_sat_out, true) {
            (self.pings, self.scouting_rounds, self.tries_left) = Default::default();
            return self.pending = Some(Step::Wait(now + self.jittered(FIRST_REFUSAL)));
        }
        let doubled = |times: u32| (FIRST_REFUSAL * (1 << times.min(16))).min(LONGEST_REFUSAL);
        // A slow spell gives these too, so after one leap their waits only double, and end soon after it does.
        let leaping = |times: u32| doubled(if self.refusals > 0 { self.refusals + times } else { 0 });
        // A refusal that rests on such pings stands no longer than a crowd.
        let pings_met_queues = self.pings.met_queues();
        let wait = match &refusal.cause {
            cause if cause.is_lasting() => LASTING_REFUSAL,
            cause if *cause == Cause::Busy || pings_met_queues => self.budget.spend(3.0, now).max(FIRST_REFUSAL),
            Cause::UnknownEndpoint => doubled(self.refusals.min(1)),
            Cause::NoPlanner => doubled(self.refusals.min(4)),
            // Only a new landmark or relay could help.
            Cause::NoWayAround => doubled(self.refusals + 4),
            Cause::TooSlow { by_us: FAR_TOO_SLOW_US.. }
            | Cause::NoLandmarkNearClient
            | Cause::NoLandmarkNearEndpoint => leaping(2),
            Cause::TooSlow { .. } | Cause::SlowLastMile { .. } | Cause::FarFromRelays { .. } => leaping(1),
            _ => doubled(self.refusals.min(6)),
        };
        let wait = match wait {
            // An overload misleads the planners too, and she must be back soon after it.
            _ if self.doubts > 0 && !refusal.cause.is_lasting() => {
                self.doubts -= 1;
                self.jittered(wait.min(LONGEST_DOUBTED_REFUSAL))
            }
            wait if wait > 2 * SLOW_SPELL => self.jittered(wait.max(LONGEST_REFUSAL)).max(LONGEST_REFUSAL),
            wait if wait > SLOW_SPELL => self.jittered(wait).max(wait),
            wait => self.jittered(wait),
        };
        self.refusals += u32::from(refusal.cause != Cause::Busy && !pings_met_queues);
        let blames_her_link =
            matches!(refusal.cause, Cause::SlowLastMile { .. } | Cause::FarFromRelays { .. }) && self.refusals > 1;
        self.pending = Some(Step::Refuse { refusal, until: now + wait });
        if pings_met_queues || self.scouting_rounds == 0 || self.refusals.max(1).is_multiple_of(REFUSALS_PER_SCOUTING) {
            (self.pings, self.scouting_rounds) = Default::default();
        }
        // She may travel while the refusal stands, or her link may recover.
        self.pings.are_doubted = blames_her_link || wait > LONGEST_DOUBTED_REFUSAL;
        self.tries_left = 0;
    }

    /// Clients that failed together must not come back together.
    fn jittered(&mut self, time: Duration) -> Duration {
        time.mul_f32(self.random.random_range(0.5..1.5))
    }
}
