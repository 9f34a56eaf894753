//! Getting a circuit that can prove, by the chooser's steps, and leaving one that cannot.

use std::time::Duration;

use crate::chooser::{Ending, Standpoint, Step};
use alibi_base::Stamp;
use alibi_onion::LinkId;
use alibi_onion::client::{Hop, Route};
use alibi_proof::{Borders, Reason, Terms, Timings, Verdict};
use alibi_protocol::Up;
use alibi_protocol::advice::{Cause, Goal};
use alibi_records::receipts::{Anchor, Context};
use alibi_records::snapshot::Entry;
use rand::Rng;

use super::Core;
use super::circuit::{Circuit, Prover, Role};
use super::dial;
use super::health::TooLate;
use super::lease::Listing;
use super::outbox::Sealed;
use super::progress::{Activity, Scouted};
use super::prospects::Prospects;
use super::session::Session;
use super::turn::{Action, Turn};
use crate::{Expiry, Refusal};

/// The time that a planner gets at each ask. A busy one has turned the first away before it is repeated, and the
/// second lets an endpoint try more than one.
const PLANNER_WAITS_MS: [u64; 2] = [700, 2_000];
/// A plan, or a circuit's handshakes, cost the network about as much as this many cells.
pub const SET_UP_CELLS: f32 = 4.0;
const SCOUT_WAIT: Duration = Duration::from_millis(500);
const CHALLENGES: usize = 2;
/// Feedback waits this long for a cell to ride on.
const FEEDBACK_WAIT: Duration = Duration::from_secs(5);

impl Core {
    /// Takes steps toward a circuit until one has to be waited for.
    pub(super) fn choose(&mut self, turn: &mut Turn) {
        self.steer(turn);
        while self.wants_circuit(turn) && self.take_step(turn) {
            self.steer(turn);
        }
        self.progress.release_challenges(turn);
    }

    fn wants_circuit(&self, turn: &mut Turn) -> bool {
        let under_way = !matches!(self.progress.activity, Activity::Free);
        self.watch.expired().is_none()
            && (self.phase == super::Phase::Open || !self.waiting.is_empty())
            && self.counts.bar(turn).is_none()
            && (under_way || self.in_role(Role::Active).is_none_or(|active| self.wants_another(active, turn)))
    }

    pub(super) fn standpoint(&self) -> Standpoint {
        let prover = self.in_role(Role::Active).and_then(|active| self.circuits[active].prover.as_ref());
        let cut_off = self.circuits.iter().all(|circuit| !circuit.is_open() || circuit.health.is_silent());
        Standpoint {
            holds: prover.map(|prover| prover.choice.relays),
            cut_off,
            any_bureau: !matches!(&self.profile.bureaus, crate::Bureaus::Named(names) if names.len() == 1),
            jitter_us: self.own_link.slack.deviation_us(),
            ipv6_only: self.link.is_ipv6(),
        }
    }

    /// Returns whether anything changed.
    fn take_step(&mut self, turn: &mut Turn) -> bool {
        let next = match &self.progress.activity {
            Activity::Free => self.next_step(turn),
            Activity::Until(until) => turn.reached(*until).then_some(Activity::Free),
            Activity::Asking { .. } => self.may_set_up(turn).then(|| self.ask_for_plan(turn)).flatten(),
            Activity::Scouting { challenges, until } => (challenges.iter().all(|challenge| challenge.answered)
                || turn.reached(*until))
            .then_some(Activity::Free),
            Activity::Drawn { .. } => self.may_set_up(turn).then(|| self.build(turn)).flatten(),
            Activity::Built => None,
        };
        next.map(|activity| self.progress.enter(activity)).is_some()
    }

    pub(super) fn may_set_up(&mut self, turn: &mut Turn) -> bool {
        turn.reached(self.lateness.queued_until()) && self.allowance.allows(turn)
    }

    fn next_step(&mut self, turn: &mut Turn) -> Option<Activity> {
        if self.progress.chooser.is_none() {
            let goal = self.goal(turn.now)?;
            let endpoint = goal.endpoint;
            self.progress.pursue(goal, *self.watch.position().disc, &mut turn.shared.random);
            self.listed.plan = 0;
            // The plan that was kept may be for a bureau to which she turned later.
            let is_for_this_place = self.profile.bureaus.is_one();
            self.progress.chooser()?.turn_to(endpoint, is_for_this_place);
        }
        let endpoint = self.progress.goal()?.endpoint;
        if matches!(self.leases.listing(&endpoint), Listing::Absent) && !self.leases.is_doubted() {
            return Some(self.endpoint_unlisted(turn));
        }
        let standpoint = self.standpoint();
        if standpoint.holds.is_some() {
            self.standby.tried(turn);
        }
        Some(match self.progress.chooser()?.next(turn.now, standpoint) {
            Step::Ask(request) => Activity::Asking {
                request: request.into(),
                nonce: turn.shared.random.random(),
                asks: 0,
                until: self.progress.ask_at,
            },
            Step::Scout(relays) => {
                let challenge = |&relay| {
                    let nonce = turn.shared.random.random();
                    turn.act(Action::Listen(LinkId(nonce)));
                    Scouted { relay, nonce, sent: None, answered: false }
                };
                let challenges = relays.iter().cycle().take(CHALLENGES * relays.len()).map(challenge).collect();
                Activity::Scouting { challenges, until: turn.after(SCOUT_WAIT) }
            }
            Step::Build { hops, choice } => {
                // In a crowd most tries are turned away, so offers are not held, nor the lease renewed, for each.
                self.progress.refusal.take_if(|refusal| !refusal.is_busy());
                self.listed.drawn(hops.iter().map(|hop| hop.key));
                Activity::Drawn { hops, choice }
            }
            Step::Wait(until) => Activity::Until(until),
            Step::Refuse { refusal, until } => {
                self.progress.refusal = standpoint.holds.is_none().then_some(Refusal::Plan(refusal));
                Activity::Until(until)
            }
        })
    }

    /// What to plan for. If there is nothing, it notes why.
    fn goal(&mut self, now: Stamp) -> Option<Goal> {
        let policy = &self.profile.policy;
        if let Err(reason) = policy.check().and_then(|_| Borders::current().regions(policy)) {
            self.progress.refusal = Some(Cause::BadPolicy(reason).into());
            return None;
        }
        let policy = policy.clone();
        self.prospects = Prospects::default();
        self.list_bureaus();
        let known = Vec::from_iter(self.dialer.names.iter().cloned());
        let Some(&endpoint) = self.ranked_bureaus(now).first().filter(|_| self.profile.bureaus.are_among(&known))
        else {
            // A bureau may be newer than our contacts, so it is unknown only if new ones lack it too.
            let is_down = self.profile.bureaus.are_among(&known);
            self.dialer.stale |= !self.dialer.is_current || is_down;
            let refusal = if is_down { Refusal::BureauSilent } else { Refusal::UnknownBureau { known } };
            self.progress.refusal = self.dialer.is_current.then_some(refusal);
            return None;
        };
        Some(Goal { client: self.watch.disc().into(), endpoint, policy })
    }

    fn ask_for_plan(&mut self, turn: &mut Turn) -> Option<Activity> {
        // No plan can be checked under a key that she lacks, and that is not the planners' fault.
        let control = self.control().filter(|_| self.leases.trouble() != Refusal::UnknownSigner)?;
        let standpoint = self.standpoint();
        let Activity::Asking { request, nonce, asks, until } = &mut self.progress.activity else { return None };
        if !turn.reached(*until) {
            return None;
        }
        let circuit = &mut self.circuits[control];
        let passes_probes = circuit.health.is_fit() && self.lateness.get().is_zero();
        if *asks > 0 {
            circuit.answer_overdue(turn);
        }
        let Some(&wait_ms) = PLANNER_WAITS_MS.get(usize::from(*asks)) else {
            // An endpoint says so if it has no planner. So a relay may be dropping plans, and pass all that is shorter.
            if circuit.role == Role::Spare && passes_probes && !circuit.has_flights() {
                circuit.close();
            }
            self.progress.chooser()?.answered(turn.now, None, standpoint);
            return Some(Activity::Free);
        };
        self.allowance.spend(SET_UP_CELLS);
        circuit.say(&Up::Plan { nonce: *nonce, request: (**request).clone() }, turn.now);
        (*asks, *until) = (*asks + 1, turn.after(circuit.wire.timeout() + Duration::from_millis(wait_ms)));
        None
    }

    /// Builds the drawn circuit, once a snapshot has given the endpoint's entry.
    fn build(&mut self, turn: &mut Turn) -> Option<Activity> {
        let endpoint = match self.leases.listing(&self.progress.goal()?.endpoint) {
            _ if self.leases.is_doubted() => return None,
            Listing::NotAsked => return None,
            Listing::Listed(entry) if entry.endpoint_name().is_some_and(|name| self.profile.bureaus.allows(name)) => {
                entry.clone()
            }
            _ => return Some(self.endpoint_unlisted(turn)),
        };
        let open_shards = &self.leases.current()?.open_shards;
        let Activity::Drawn { hops, choice } = &self.progress.activity else { return None };
        let profile = &self.profile;
        let session = self.session.get_or_insert_with(|| {
            let (nonce, story) = (turn.shared.random.random(), profile.story.clone());
            Session::new(alibi_records::receipts::Session::start(self.key, nonce, open_shards, story))
        });
        let borders = Borders::current();
        let context = Sealed::new(Context {
            session: session.record.clone(),
            policy: profile.policy.clone(),
            borders: borders.hash(),
            client: self.watch.disc().into(),
            endpoint_name: endpoint.endpoint_name()?.to_owned(),
            endpoint: Anchor::of(&endpoint)?,
            hops: hops.each_ref().map(alibi_records::receipts::Hop::of),
        });
        let stopped = self.counts.has_stopped(context.relays());
        if profile.policy.never_twice {
            self.counts.ask_never_twice();
        }
        let policy = &profile.policy;
        let terms = context.context.terms(borders, policy).ok().filter(Terms::attainable);

        let nodes = [&hops[0], &hops[1], &hops[2], &endpoint];
        let hop = |node: &Entry| Hop { key: node.key, address: node.address, circuit_key: Some(node.circuit_key.0) };
        let mut route = Route::new(nodes.map(hop));
        route.hops[0].address = hops[0].as_entry(self.link.is_ipv6()).map_or(hops[0].address, |entry| entry.address);
        (route.time_legs, route.expected_rtt) = (policy.never_twice, choice.predicted_rtt() + self.lateness.get());
        (route.stamping, route.steady_endpoint) = ([hops[1].is_steady(), hops[2].is_steady()], endpoint.is_steady());
        (route.tolerant, route.brisk) = (choice.is_tolerant(), self.expects_deaths(turn.now));

        let prover = terms
            .filter(|_| !stopped)
            .map(|terms| (Prover::new(context.clone(), terms, nodes, *choice), self.own_link.slack.inherit()));
        let Some(mut circuit) = prover.and_then(|prover| Circuit::build(&route, Some(prover), &profile.identity, turn))
        else {
            let ending = if stopped { Ending::Stopped { explained: true } } else { Ending::Broken { hop: None } };
            let choice = *choice;
            self.progress.chooser()?.ended(turn.now, &choice, ending);
            return Some(Activity::Free);
        };
        self.pace.into_iter().for_each(|gap| circuit.wire.set_pace(gap));
        self.dialer.defer(turn.now + 4 * route.expected_rtt + dial::STAGGER);
        self.allowance.spend(SET_UP_CELLS);
        self.circuits.push(circuit);
        Some(Activity::Built)
    }

    /// Takes a probe's timings, or `None` if it came back without.
    pub(super) fn probed(&mut self, index: usize, timings: Option<Timings>, turn: &mut Turn) {
        let Some(circuit) = Some(&mut self.circuits[index]).filter(|circuit| circuit.is_chosen()) else { return };
        let Some(prover) = &mut circuit.prover else { return };
        // Until the snapshot vouches for the landmarks, the fault may be the plan's and not the position's.
        if timings.is_some_and(|timings| prover.terms.judge(&timings, 0) == Verdict::Unproved(Reason::TooFast))
            && prover.vouched(&self.leases) == Some(true)
        {
            return self.expire_position(Expiry::Contradicted, turn);
        }
        let slack_us = timings.and_then(|timings| prover.timed(timings, &mut circuit.health.slack));
        if let Err(TooLate { by_us, far, queued }) = circuit.health.probed(slack_us, turn) {
            // One queue that holds up both of her circuits is one failure, and the last of them pays for it.
            let is_doubted = |role| self.in_role(role).is_some_and(|held| !self.circuits[held].health.is_fit());
            let ending = match queued {
                true if is_doubted(Role::Active) && is_doubted(Role::Standby) => Ending::Closed,
                true => Ending::Queued,
                false => Ending::Late { by_us, far },
            };
            self.leave(index, ending, turn);
        } else if circuit.role == Role::Trying && circuit.health.is_fit() {
            self.progress.chooser().into_iter().for_each(|chooser| chooser.accepted(&prover.choice));
            self.progress.refusal = None;
            self.progress.enter(Activity::Free);
            self.progress.keep(turn);
            self.take_on(index, turn);
        }
    }

    /// Ends a circuit's payload, if it was chosen for any.
    pub(super) fn leave(&mut self, index: usize, ending: Ending, turn: &mut Turn) {
        let Some(circuit) = Some(&mut self.circuits[index]).filter(|circuit| circuit.is_chosen()) else { return };
        let Some(&Prover { choice, mut service, .. }) = circuit.prover.as_deref() else { return };
        if circuit.role == Role::Trying || matches!(self.progress.activity, Activity::Until(_)) {
            self.progress.enter(Activity::Free);
        }
        // Round trips in flight count as one, lest a relay swallow them unnoticed.
        service.unexplained = service.unexplained.max(u32::from(service.proved == 0 && circuit.has_flights()));
        self.own_link.add(circuit.wire.link_loss());
        let was_shed = matches!(ending, Ending::Full { .. }) && circuit.role != Role::Trying;
        circuit.retire();
        if matches!(ending, Ending::Full { .. }) {
            self.allowance.lift();
        }
        if was_shed {
            self.allowance.shed(turn);
            // Its relays admitted the standby while it was idle, and a crowd that turned to theirs would overrun them.
            self.in_role(Role::Standby).into_iter().for_each(|standby| self.leave(standby, Ending::Closed, turn));
        }
        let ending = match ending {
            Ending::Stopped { .. } => Ending::Stopped { explained: self.own_link.explains(&service) },
            other => other,
        };
        self.progress.chooser().into_iter().for_each(|chooser| chooser.ended(turn.now, &choice, ending));
        if ending != Ending::Closed {
            self.prospects.failed(self.circuits[index].endpoint);
        }
        if ending != Ending::Closed && self.own_link.has_failed(&service) {
            self.counts.circuit_failed(turn);
        }
        if let (Ending::Broken { .. } | Ending::Outdated, Some(standby)) = (ending, self.in_role(Role::Standby)) {
            // It may share the hop that broke.
            self.circuits[standby].doubt_unless_just_heard(turn);
        }
        self.heed_counts(turn);
        self.mind_standby(turn);
    }

    pub(super) fn leave_all(&mut self, turn: &mut Turn) {
        (0..self.circuits.len()).for_each(|index| self.leave(index, Ending::Closed, turn));
    }

    /// Leaves every circuit on which the counts allow no more payload.
    pub(super) fn heed_counts(&mut self, turn: &mut Turn) {
        let barred = self.counts.bar(turn).is_some();
        for index in 0..self.circuits.len() {
            if self.counts.has_stopped(self.circuits[index].relays) {
                self.leave(index, Ending::Stopped { explained: false }, turn);
            } else if barred {
                self.leave(index, Ending::Closed, turn);
            }
        }
    }

    pub(super) fn send_feedback(&mut self, turn: &mut Turn) {
        let active = self.control().filter(|&control| self.circuits[control].role == Role::Active);
        let asking =
            self.control().filter(|_| matches!(self.progress.activity, Activity::Asking { .. } | Activity::Until(_)));
        if let Some(control) = active.or(asking)
            && let Some(chooser) = self.progress.chooser()
        {
            for feedback in chooser.take_feedback() {
                self.circuits[control].say(&Up::Feedback(feedback), turn.now + FEEDBACK_WAIT);
            }
        }
    }
}
