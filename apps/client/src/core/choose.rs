//! Getting a circuit that can prove: it follows the chooser's steps, and checks every plan before it trusts it.

use std::time::Duration;

use crate::chooser::{Ending, Losses, Probing, Step, slack_us};
use alibi_onion::LinkId;
use alibi_onion::client::{Hop, Route};
use alibi_proof::{Borders, Terms, Timings};
use alibi_protocol::Up;
use alibi_protocol::advice::{Cause, Goal};
use alibi_records::receipts::{Anchor, Context};
use alibi_records::snapshot::Entry;
use rand::Rng;

use super::Core;
use super::choosing::{Scouted, Stage};
use super::circuit::{Circuit, Lane, Role};
use super::lease::Listing;
use super::lull::Finding;
use super::outbox::Sealed;
use super::session::Session;
use super::turn::{Action, Turn};
use crate::{Expiry, Refusal, bureau_names};

/// The time that an endpoint may need to try more than one planner.
const PLANNER_WAIT: Duration = Duration::from_millis(1_500);
const ASKS: u8 = 2;
const SCOUT_WAIT: Duration = Duration::from_millis(500);
const CHALLENGES: usize = 2;
/// The wait before a bureau that is not listed is looked for again.
const UNLISTED_WAIT: Duration = Duration::from_secs(1);
const LONGEST_UNLISTED_WAIT: Duration = Duration::from_secs(15);
/// Feedback waits this long for a cell to ride on.
const FEEDBACK_WAIT: Duration = Duration::from_secs(5);
/// A generous RTT for a circuit through these places: a fixed part, and a part for each kilometre of the way.
const RTT_BASE: Duration = Duration::from_millis(60);
const RTT_PER_KM: Duration = Duration::from_micros(30);

impl Core {
    /// Takes steps toward a circuit until one has to be waited for.
    pub(super) fn choose(&mut self, turn: &mut Turn) {
        while self.wants_circuit() && self.take_step(turn) {}
        self.choosing.release_challenges(turn);
    }

    fn wants_circuit(&self) -> bool {
        self.watch.expired().is_none() && (self.phase == super::Phase::Open || !self.waiting.is_empty())
    }

    /// Returns whether anything changed.
    fn take_step(&mut self, turn: &mut Turn) -> bool {
        let next = match &mut self.choosing.stage {
            Stage::Free => self.next_step(turn),
            Stage::Until(until) => turn.reached(*until).then_some(Stage::Free),
            Stage::Asking { .. } => self.ask_for_plan(turn),
            Stage::Scouting { challenges, until } => {
                (challenges.iter().all(|challenge| challenge.answered) || turn.reached(*until)).then_some(Stage::Free)
            }
            Stage::Drawn { .. } => self.build(turn),
            Stage::Built => {
                self.refresh_plan(turn);
                None
            }
        };
        next.map(|stage| self.choosing.enter(stage)).is_some()
    }

    fn next_step(&mut self, turn: &mut Turn) -> Option<Stage> {
        if self.choosing.chooser.is_none() {
            let goal = self.goal()?;
            self.choosing.pursue(goal, self.watch.position().disc, &mut turn.shared.random);
        }
        let endpoint = self.choosing.goal()?.endpoint;
        if matches!(self.leases.listing(&endpoint), Listing::Absent) && !self.leases.is_doubted() {
            return Some(self.endpoint_unlisted(turn));
        }
        Some(match self.choosing.chooser()?.next(turn.now) {
            Step::Ask(request) => {
                Stage::Asking { request: request.into(), nonce: turn.shared.random.random(), asks: 0, until: turn.now }
            }
            Step::Scout(relays) => {
                let challenge = |&relay| {
                    let nonce = turn.shared.random.random();
                    turn.act(Action::Listen(LinkId(nonce)));
                    Scouted { relay, nonce, sent: None, answered: false }
                };
                let challenges = relays.iter().cycle().take(CHALLENGES * relays.len()).map(challenge).collect();
                Stage::Scouting { challenges, until: turn.after(SCOUT_WAIT) }
            }
            Step::Build { hops, ping } => {
                // In a crowd most tries are turned away, so offers are not held, nor the lease renewed, for each.
                self.choosing.refusal.take_if(|refusal| !refusal.is_busy());
                Stage::Drawn { hops, ping }
            }
            Step::Wait(until) => Stage::Until(until),
            Step::Pause(until) => {
                self.choosing.refusal = self.session.as_ref().map(|session| Refusal::Paused(session.last_reason));
                Stage::Until(until)
            }
            Step::Refuse { refusal, until } => {
                self.choosing.refusal = Some(Refusal::Plan(refusal));
                Stage::Until(until)
            }
        })
    }

    /// What to plan for. If there is nothing, it notes why.
    fn goal(&mut self) -> Option<Goal> {
        let policy = &self.profile.policy;
        if let Err(reason) = policy.check().and_then(|_| Borders::current().regions(policy)) {
            self.choosing.refusal = Some(Cause::BadPolicy(reason).into());
            return None;
        }
        let instances = self.dialer.instances(&self.profile.endpoint, &self.key);
        let Some(instance) = self.choosing.moves.checked_rem(instances.len()).map(|index| instances[index]) else {
            // The bureau may be newer than our contacts, so it is unknown only if new ones lack it too.
            let known = bureau_names(self.dialer.bureaus());
            self.dialer.stale |= !self.dialer.is_current;
            self.choosing.refusal = self.dialer.is_current.then_some(Refusal::UnknownBureau { known });
            return None;
        };
        Some(Goal { client: self.watch.disc(), endpoint: instance.peer.key, policy: policy.clone() })
    }

    /// Moves on to the bureau's next instance, and waits once all have been tried.
    fn endpoint_unlisted(&mut self, turn: &mut Turn) -> Stage {
        let instances = self.dialer.instances(&self.profile.endpoint, &self.key).len().max(1);
        self.choosing.restart();
        self.choosing.moves += 1;
        self.dialer.stale = true;
        if !self.choosing.moves.is_multiple_of(instances) {
            return Stage::Free;
        }
        self.choosing.refusal = Some(Cause::UnknownEndpoint.into());
        self.leases.doubt();
        let rounds = (self.choosing.moves / instances - 1) as u32;
        Stage::Until(turn.back_off(UNLISTED_WAIT, rounds, LONGEST_UNLISTED_WAIT))
    }

    fn ask_for_plan(&mut self, turn: &mut Turn) -> Option<Stage> {
        // No plan can be checked under a key that she lacks, and that is not the planners' fault.
        let control = self.control().filter(|_| self.leases.trouble(false) != Refusal::UnknownSigner)?;
        let Stage::Asking { request, nonce, asks, until } = &mut self.choosing.stage else { return None };
        if !turn.reached(*until) {
            return None;
        }
        let circuit = &mut self.circuits[control];
        if *asks > 0 {
            circuit.answer_overdue(turn);
        }
        if *asks == ASKS {
            self.choosing.chooser()?.answered(turn.now, None);
            return Some(Stage::Free);
        }
        circuit.say(&Up::Plan { nonce: *nonce, request: (**request).clone() }, turn.now);
        (*asks, *until) = (*asks + 1, turn.after(2 * circuit.rtt() + PLANNER_WAIT));
        None
    }

    fn refresh_plan(&mut self, turn: &mut Turn) {
        if let Some(control) = self.control().filter(|&control| self.circuits[control].role == Role::Active)
            && let Some(request) = self.choosing.chooser().and_then(|chooser| chooser.refresh(turn.now))
        {
            let nonce = *self.choosing.refreshing.insert(turn.shared.random.random());
            self.circuits[control].say(&Up::Plan { nonce, request }, turn.now + FEEDBACK_WAIT);
        }
    }

    /// Builds the drawn circuit, once a snapshot has given the endpoint's entry.
    fn build(&mut self, turn: &mut Turn) -> Option<Stage> {
        let endpoint = match self.leases.listing(&self.choosing.goal()?.endpoint) {
            _ if self.leases.is_doubted() => return None,
            Listing::NotAsked => return None,
            Listing::Listed(entry) if entry.endpoint_name() == Some(&self.profile.endpoint) => entry.clone(),
            _ => return Some(self.endpoint_unlisted(turn)),
        };
        let log_shards = self.leases.current()?.log_shards;
        let Stage::Drawn { hops, ping } = &self.choosing.stage else { return None };
        let profile = &self.profile;
        let session = self.session.get_or_insert_with(|| {
            let (nonce, story) = (turn.shared.random.random(), profile.story.clone());
            Session::new(
                alibi_records::receipts::Session::start(self.key, nonce, log_shards, story),
                profile.max_unproved.unwrap_or(crate::DEFAULT_MAX_UNPROVED),
            )
        });
        let borders = Borders::current();
        let context = Sealed::new(Context {
            session: session.record.clone(),
            policy: profile.policy.clone(),
            borders: borders.hash(),
            client: self.watch.disc(),
            endpoint_name: profile.endpoint.clone(),
            endpoint: Anchor::of(&endpoint)?,
            hops: hops.each_ref().map(alibi_records::receipts::Hop::of),
        });
        let stopped = session.has_stopped(context.relays());
        let Context { policy, client, endpoint: Anchor { disc, .. }, .. } = &context.context;
        let terms = context.context.terms(borders, policy).ok().filter(Terms::attainable);

        let nodes = [&hops[0], &hops[1], &hops[2], &endpoint];
        let places = [client.centre, nodes[0].place(), nodes[1].place(), nodes[2].place(), disc.centre];
        let way_m: f64 = places.windows(2).map(|leg| leg[0].approx_distance_m(leg[1])).sum();
        let hop = |node: &Entry| Hop { key: node.key, address: node.address, circuit_key: Some(node.circuit_key.0) };
        let mut route = Route::new(nodes.map(hop));
        (route.time_legs, route.expected_rtt) = (policy.never_twice, RTT_BASE + RTT_PER_KM.mul_f64(way_m / 1000.0));

        route.stamping = [hops[1].is_steady(), hops[2].is_steady()];
        route.tolerant = self.choosing.chooser.as_ref().is_some_and(|chooser| chooser.is_tolerant());

        let lane = terms.filter(|_| !stopped).map(|terms| Lane::new(context.clone(), terms, nodes, *ping));
        let Some(mut circuit) = lane.and_then(|lane| Circuit::build(&route, Some(lane), &profile.identity, turn))
        else {
            let ending = if stopped { Ending::Stopped } else { Ending::Broken { hop: None } };
            self.choosing.chooser()?.ended(turn.now, ending, Losses::default());
            return Some(Stage::Free);
        };
        self.pace.into_iter().for_each(|gap| circuit.wire.set_pace(gap));
        self.dialer.defer(turn.now + 2 * route.expected_rtt);
        self.circuits.push(circuit);
        Some(Stage::Built)
    }

    /// Takes a probe's timings, or `None` if it had a flaw.
    pub(super) fn probed(&mut self, index: usize, timings: Option<Timings>, turn: &mut Turn) {
        let Some(circuit) = Some(&mut self.circuits[index]).filter(|circuit| circuit.is_chosen()) else { return };
        let (Some(lane), Some(chooser)) = (&mut circuit.lane, &mut self.choosing.chooser) else { return };
        let slack_us = timings.and_then(|timings| slack_us(&lane.terms, &timings));
        if circuit.lull.is_on() {
            if circuit.lull.probed(slack_us, turn) == Finding::Lasting {
                return self.leave(Ending::Late, turn);
            }
        } else if circuit.role == Role::Trying && !chooser.is_crowded() {
            slack_us.into_iter().for_each(|slack_us| circuit.lull.tried(slack_us, turn));
        }
        if circuit.role != Role::Trying || circuit.lull.is_on() {
            return;
        }
        if let Some(timings) = timings {
            lane.probes.last = Some(timings);
            lane.probes.least_rtt_us = lane.probes.least_rtt_us.min(timings.rtt_us);
            // Until the snapshot vouches for the landmarks, the fault may be the plan's and not the position's.
            if timings.rtt_us < lane.terms.least_rtt_us() && lane.vouched(&self.leases) == Some(true) {
                return self.expire_position(Expiry::Contradicted, turn);
            }
        }
        match chooser.probed(turn.now, &lane.terms, timings.as_ref()) {
            Probing::Again => return,
            Probing::Use => {
                circuit.role = Role::Active;
                self.choosing.refusal = None;
                self.choosing.keep(turn);
            }
            Probing::Drop => {
                circuit.retire();
                self.choosing.enter(Stage::Free);
            }
        }
        self.send_feedback(turn);
    }

    /// Ends the payload of the circuit that is on trial or in use, if there is one.
    pub(super) fn leave(&mut self, ending: Ending, turn: &mut Turn) {
        let Some(circuit) = self.circuits.iter_mut().find(|circuit| circuit.is_chosen()) else {
            return;
        };
        let all = self.session.as_ref().zip(circuit.lane.as_ref()).map_or(0, |(session, lane)| session.lost_on(lane));
        let losses = Losses { all, narrow: circuit.lull.narrow_misses };
        circuit.retire();
        self.choosing.enter(Stage::Free);
        self.choosing.chooser().into_iter().for_each(|chooser| chooser.ended(turn.now, ending, losses));
    }

    pub(super) fn send_feedback(&mut self, turn: &mut Turn) {
        let active = self.control().filter(|&control| self.circuits[control].role == Role::Active);
        let asking = self.control().filter(|_| matches!(self.choosing.stage, Stage::Asking { .. } | Stage::Until(_)));
        if let Some(control) = active.or(asking)
            && let Some(chooser) = self.choosing.chooser()
        {
            for feedback in chooser.take_feedback() {
                self.circuits[control].say(&Up::Feedback(feedback), turn.now + FEEDBACK_WAIT);
            }
        }
    }
}
