//! Getting a circuit that can prove: it follows the chooser's steps, and checks every plan before it trusts it.

use std::time::Duration;

use alibi_base::{Hash, Peer, Stamp};
use alibi_onion::client::{Hop, Route};
use alibi_onion::survey::{Answer, Challenge};
use alibi_onion::{LinkId, Outgoing, Purpose};
use alibi_plan::{Cause, Chooser, Ending, Goal, Memory, Probing, Request, Step};
use alibi_proof::{Borders, Terms, Timings};
use alibi_protocol::Up;
use alibi_receipts::{Anchor, Context};
use alibi_records::snapshot::Entry;
use rand::Rng;

use super::Core;
use super::circuit::{Circuit, Lane, Role};
use super::lease::Listing;
use super::outbox::Sealed;
use super::session::Session;
use super::turn::{Action, Turn};
use crate::store::Slot;
use crate::{Expiry, Refusal};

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
/// The goals whose guards and plans are kept on disk.
const GOALS_REMEMBERED: usize = 4;
/// A generous RTT for a circuit through these places: a fixed part, and a part for each kilometre of the way.
const RTT_BASE: Duration = Duration::from_millis(60);
const RTT_PER_KM: Duration = Duration::from_micros(30);

#[derive(Default)]
enum Stage {
    /// The chooser's next step is due.
    #[default]
    Free,
    Until(Stamp),
    Asking {
        request: Box<Request>,
        nonce: u32,
        asks: u8,
        until: Stamp,
    },
    Scouting {
        challenges: Vec<Scouted>,
        until: Stamp,
    },
    /// Waiting for the endpoint's entry.
    Drawn {
        hops: Box<[Entry; 3]>,
        ping: bool,
    },
    /// A circuit is `Trying` or `Active`.
    Built,
}

struct Scouted {
    relay: Peer,
    nonce: u64,
    sent: Option<Stamp>,
    answered: bool,
}

#[derive(Default)]
pub struct Choosing {
    chooser: Option<Box<Chooser>>,
    stage: Stage,
    /// By the hash of each one's goal, the latest first.
    memories: Vec<(Hash, Memory)>,
    /// How often the client has moved on to the bureau's next instance.
    moves: usize,
    /// The nonce of a request made while a circuit works.
    refreshing: Option<u32>,
    /// Holds until a circuit is drawn.
    pub refusal: Option<Refusal>,
    /// Challenges whose answers the driver need no longer pass on.
    spent: Vec<u64>,
}

impl Choosing {
    pub fn new(memories: Vec<(Hash, Memory)>) -> Self {
        Self { memories, ..Self::default() }
    }

    /// Drops the goal. The caller has stopped its circuit.
    pub fn restart(&mut self) {
        self.enter(Stage::Free);
        if let Some(chooser) = self.chooser.take() {
            self.memories.insert(0, (name(chooser.goal()), chooser.memory().clone()));
            self.memories.truncate(GOALS_REMEMBERED);
        }
        (self.refreshing, self.refusal) = (None, None);
    }

    fn enter(&mut self, stage: Stage) {
        if let Stage::Scouting { challenges, .. } = std::mem::replace(&mut self.stage, stage) {
            self.spent.extend(challenges.iter().map(|challenge| challenge.nonce));
        }
    }

    pub fn chooser(&mut self) -> Option<&mut Chooser> {
        self.chooser.as_deref_mut()
    }

    pub fn goal(&self) -> Option<&Goal> {
        self.chooser.as_deref().map(Chooser::goal)
    }

    /// The relays of a circuit that waits to be built.
    pub fn drawn(&self) -> &[Entry] {
        if let Stage::Drawn { hops, .. } = &self.stage { &hops[..] } else { &[] }
    }

    /// Lets a request whose circuit is gone be made again at once.
    pub fn rerouted(&mut self) {
        if let Stage::Asking { asks, until, .. } = &mut self.stage {
            (*asks, *until) = (0, Stamp::default());
        }
    }

    pub fn answered(&mut self, nonce: u32, answer: Option<alibi_plan::Answer>, now: Stamp) {
        let asked = matches!(self.stage, Stage::Asking { nonce: ours, .. } if ours == nonce);
        let refreshed = self.refreshing.take_if(|ours| *ours == nonce).is_some() && matches!(self.stage, Stage::Built);
        if let Some(chooser) = self.chooser().filter(|_| asked || refreshed) {
            chooser.answered(now, answer);
        }
        if asked {
            self.enter(Stage::Free);
        }
    }

    pub fn send_challenges(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        let Stage::Scouting { challenges, .. } = &mut self.stage else { return };
        for Scouted { relay, nonce, sent, .. } in challenges.iter_mut().filter(|challenge| challenge.sent.is_none()) {
            let bytes = Challenge { node: relay.key, nonce: *nonce }.encode();
            out(Outgoing { to: relay.address, bytes: &bytes, tag: 0, purpose: Purpose::Survey });
            *sent = Some(now);
        }
    }

    pub fn scout_answered(&mut self, datagram: &[u8], now: Stamp) {
        if let (Stage::Scouting { challenges, .. }, Some(chooser)) = (&mut self.stage, &mut self.chooser)
            && let Some(answer) = Answer::decode(datagram)
            && let Some(challenge) = challenges.iter_mut().find(|challenge| challenge.nonce == answer.nonce)
            && let Some(sent) = challenge.sent
        {
            challenge.answered = true;
            chooser.scouted(challenge.relay.address, micros(now.at_most_since(sent)));
        }
    }

    fn keep(&self, turn: &mut Turn) {
        let ours = self.chooser.iter().map(|chooser| (name(chooser.goal()), chooser.memory()));
        let all: Vec<_> = ours.chain(self.memories.iter().map(|(goal, memory)| (*goal, memory))).collect();
        turn.keep(Slot::Choices, &all);
    }
}

fn name(goal: &Goal) -> Hash {
    Hash::of("alibi goal 1", goal)
}

pub fn micros(time: Duration) -> u32 {
    time.as_micros().try_into().unwrap_or(u32::MAX)
}

impl Core {
    /// Takes steps toward a circuit until one has to be waited for.
    pub(super) fn choose(&mut self, turn: &mut Turn) {
        while self.wants_circuit(turn) && self.take_step(turn) {}
        std::mem::take(&mut self.choosing.spent).into_iter().for_each(|nonce| turn.act(Action::Forget(LinkId(nonce))));
    }

    fn wants_circuit(&mut self, turn: &mut Turn) -> bool {
        let paused = self.session.as_mut().and_then(|session| session.paused(turn)).is_some();
        !paused && self.watch.expired().is_none() && (self.phase == super::Phase::Open || !self.waiting.is_empty())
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
            self.choosing.chooser = Some(Box::new(self.new_chooser(turn)?));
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
                self.choosing.refusal = None;
                Stage::Drawn { hops, ping }
            }
            Step::Wait(until) => Stage::Until(until),
            Step::Refuse { refusal, until } => {
                self.choosing.refusal = Some(Refusal::Plan(refusal));
                Stage::Until(until)
            }
        })
    }

    fn new_chooser(&mut self, turn: &mut Turn) -> Option<Chooser> {
        let policy = &self.profile.policy;
        if let Err(reason) = policy.check().and_then(|_| Borders::current().regions(policy)) {
            self.choosing.refusal = Some(Cause::BadPolicy(reason).into());
            return None;
        }
        let instances = self.dialer.instances(&self.profile.endpoint, &self.key);
        let Some(instance) = self.choosing.moves.checked_rem(instances.len()).map(|index| instances[index]) else {
            // The bureau may be newer than our contacts, so it is unknown only if new ones lack it too.
            let mut known: Vec<_> = self.dialer.bureaus().map(|bureau| bureau.name.clone()).collect();
            known.sort();
            known.dedup();
            self.dialer.stale |= !self.dialer.is_current;
            self.choosing.refusal = self.dialer.is_current.then_some(Refusal::UnknownBureau { known });
            return None;
        };
        let goal = Goal { client: self.watch.position().disc, endpoint: instance.peer.key, policy: policy.clone() };
        let (memories, goal_name) = (&mut self.choosing.memories, name(&goal));
        let known = memories.iter().position(|(name, _)| *name == goal_name).map(|index| memories.remove(index).1);
        Some(Chooser::new(goal, known.unwrap_or_default(), turn.shared.random.random()))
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
        let control = self.control()?;
        let Stage::Asking { request, nonce, asks, until } = &mut self.choosing.stage else { return None };
        if !turn.reached(*until) {
            return None;
        }
        let circuit = &mut self.circuits[control];
        if *asks > 0 {
            circuit.suspect(turn.after(Duration::ZERO));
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
            Session::new(alibi_receipts::Session::start(self.key, nonce, log_shards, story), profile.max_unproved)
        });
        let borders = Borders::current();
        let context = Sealed::new(Context {
            session: session.record.clone(),
            policy: profile.policy.clone(),
            borders: borders.hash(),
            client: self.watch.position().disc,
            endpoint_name: profile.endpoint.clone(),
            endpoint: Anchor::of(&endpoint)?,
            hops: hops.each_ref().map(alibi_receipts::Hop::of),
        });
        let stopped = session.has_stopped(context.relays());
        let Context { policy, client, endpoint: Anchor { disc, .. }, .. } = &context.context;
        let landmarks: Vec<_> = context.context.landmarks().map(|landmark| landmark.disc).collect();
        let terms = Terms::new(borders, policy, *client, &landmarks, *disc).ok().filter(Terms::attainable);

        let nodes = [&hops[0], &hops[1], &hops[2], &endpoint];
        let places = [client.centre, nodes[0].place(), nodes[1].place(), nodes[2].place(), disc.centre];
        let way_m: f64 = places.windows(2).map(|leg| leg[0].approx_distance_m(leg[1])).sum();
        let hop = |node: &Entry| Hop { key: node.key, address: node.address, circuit_key: Some(node.circuit_key.0) };
        let mut route = Route::new(nodes.map(hop));
        (route.time_legs, route.expected_rtt) = (policy.never_twice, RTT_BASE + RTT_PER_KM.mul_f64(way_m / 1000.0));

        let lane = terms.filter(|_| !stopped).map(|terms| Lane::new(context.clone(), terms, nodes, *ping));
        let Some(mut circuit) = lane.and_then(|lane| Circuit::build(&route, Some(lane), &profile.identity, turn))
        else {
            let ending = if stopped { Ending::Stopped } else { Ending::Broken { hop: None } };
            self.choosing.chooser()?.ended(turn.now, ending);
            return Some(Stage::Free);
        };
        self.pace.into_iter().for_each(|gap| circuit.wire.set_pace(gap));
        self.dialer.defer(turn.now + 2 * route.expected_rtt);
        self.circuits.push(circuit);
        Some(Stage::Built)
    }

    /// Takes a probe's timings, or `None` if it had a flaw.
    pub(super) fn probed(&mut self, index: usize, timings: Option<Timings>, turn: &mut Turn) {
        let circuit = &mut self.circuits[index];
        let (Some(lane), Some(chooser)) = (&mut circuit.lane, &mut self.choosing.chooser) else { return };
        if circuit.role != Role::Trying {
            return;
        }
        if let Some(timings) = timings {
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
        if let (Some(session), Some(lane)) = (&mut self.session, &circuit.lane)
            && ending != Ending::Closed
        {
            session.circuit_failed(lane, turn);
        }
        circuit.retire();
        self.choosing.enter(Stage::Free);
        self.choosing.chooser().into_iter().for_each(|chooser| chooser.ended(turn.now, ending));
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
