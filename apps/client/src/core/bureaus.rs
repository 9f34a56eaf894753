//! Moving to another bureau, or to another instance of the same.

use std::time::Duration;

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_onion::RELAYS;
use alibi_onion::client::Route;
use alibi_protocol::advice::{Answer, Cause};
use alibi_protocol::service::{Reply, Request, Step, UPLOAD_PORT};
use alibi_records::snapshot::Entry;
use alibi_stream::EXPIRY;

use super::Core;
use super::circuit::{Circuit, Role};
use super::dial;
use super::flight::Attempt;
use super::progress::Activity;
use super::prospects::Errand;
use super::turn::Turn;
use crate::Bureaus;
use crate::chooser::Choice;

/// A circuit's relays, as they were drawn.
type Way = (Box<[Entry; RELAYS]>, Choice);

/// Once this many instances have declined a lease within this time, the directory is taken to be down for all.
const MOST_LEASELESS: usize = 3;
/// How long each is then left alone: while offers wait, and otherwise.
const LEASELESS_FOR: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

/// While she has a circuit no refusal stands, so only this keeps her from asking for plan after plan.
const BETWEEN_PLANS: Duration = Duration::from_millis(500);

/// The streams that are open or opening.
#[derive(Default)]
pub struct OpenStreams {
    /// The time of each one's latest step.
    steps: foldhash::HashMap<u64, Stamp>,
    endpoint: Option<PublicKey>,
    /// Those that carry a program's connection, which no other instance can take over.
    programs: foldhash::HashSet<u64>,
    /// She has gone back to their instance, and nothing has left for it since.
    has_returned: bool,
}

impl OpenStreams {
    pub fn leaving(&mut self, request: &Request, endpoint: PublicKey, now: Stamp) {
        if let Request::Stream { id, step: Step::Open { .. } | Step::Exchange(_) } = request {
            self.steps.insert(*id, now);
            (self.endpoint, self.has_returned) = (Some(endpoint), false);
        }
    }

    /// A stream that is closing binds her to nothing, even if the word never leaves.
    pub fn offered(&mut self, request: &Request, now: Stamp) {
        if let Request::Stream { id, step: Step::Close { .. } } = request {
            self.steps.retain(|open, at| open != id && now < *at + EXPIRY);
            self.programs.retain(|open| self.steps.contains_key(open));
        }
    }

    pub fn replied(&mut self, request: &Request, reply: &Reply) {
        let Request::Stream { id, step: Step::Open { port, .. } } = request else { return };
        match reply {
            Reply::Failed(_) => _ = self.steps.remove(id),
            _ => self.programs.extend(Some(*id).filter(|_| *port != UPLOAD_PORT)),
        }
    }

    pub fn has_had_any(&self) -> bool {
        self.endpoint.is_some()
    }

    pub fn is_open(&self, id: u64) -> bool {
        self.steps.contains_key(&id)
    }

    /// Where they are, if there are any.
    pub fn at(&self, now: Stamp) -> Option<PublicKey> {
        self.endpoint.filter(|_| self.steps.values().any(|at| now < *at + EXPIRY))
    }
}

/// It borrows only what it needs of the core, so that the prospects can change meanwhile.
macro_rules! errand {
    ($core:expr, $now:expr) => {
        Errand {
            now: $now,
            current: $core.progress.goal().map(|goal| goal.endpoint).or($core.streams.at($now)),
            request: $core.waiting.front().map(|Attempt { offer, .. }| &offer.request),
            has_streams: $core.streams.at($now).is_some(),
            awaits_reply: $core.circuits.iter().any(Circuit::has_flights)
                || $core.waiting.iter().any(|attempt| attempt.earlier.is_some()),
        }
    };
}

impl Core {
    /// From now on, nothing goes to any bureau but this.
    pub fn keep_to(&mut self, bureau: &str) {
        self.profile.bureaus = Bureaus::one(bureau);
        self.list_bureaus();
    }

    /// Call it whenever the contacts, her place or her policy have changed.
    pub(super) fn list_bureaus(&mut self) {
        let allowed = self.dialer.bureaus().filter(|bureau| self.profile.bureaus.allows(&bureau.name));
        self.prospects.list(allowed, &self.key, self.watch.disc(), &self.profile.policy);
    }

    /// The instances to try, the most promising first.
    pub(super) fn ranked_bureaus(&self, now: Stamp) -> Vec<PublicKey> {
        self.prospects.ranked(errand!(self, now)).iter().map(|bureau| bureau.peer.key).collect()
    }

    /// Turns to the most promising instance, between two tries at a circuit or if the one in hand will not do.
    pub(super) fn steer(&mut self, turn: &mut Turn) {
        let Some(current) = self.progress.goal().map(|goal| goal.endpoint) else { return };
        let is_allowed = self.prospects.name(current).is_some();
        if is_allowed && self.prospects.len() == 1 {
            return;
        }
        let is_between_tries = matches!(self.progress.activity, Activity::Free | Activity::Until(_))
            && !self.circuits.iter().any(Circuit::is_chosen);
        if is_between_tries || !is_allowed || self.prospects.lacks_service(errand!(self, turn.now)) {
            match self.ranked_bureaus(turn.now).first() {
                Some(&best) if best != current => _ = self.turn_to(best, turn),
                _ => {}
            }
        }
    }

    /// Gives the instance that has her programs' connections one more try, once she has a circuit to another. Its
    /// silence may have been the way's, and the first step to reach the other would end them.
    pub(super) fn return_to_streams(&mut self, turn: &mut Turn) {
        let Some(theirs) = self.streams.endpoint.filter(|_| !self.streams.programs.is_empty()) else { return };
        if !self.streams.has_returned
            && self.in_role(Role::Active).is_some_and(|index| self.circuits[index].endpoint != theirs)
            && !self.gives_no_lease(theirs)
            && self.prospects.try_again(theirs)
        {
            self.streams.has_returned = true;
            self.turn_to(theirs, turn);
            turn.after(Duration::ZERO);
        }
    }

    /// Returns whether it is in the same place as the last.
    fn turn_to(&mut self, endpoint: PublicKey, turn: &mut Turn) -> bool {
        self.leave_all(turn);
        let place = |key| self.dialer.bureaus().find(|bureau| bureau.peer.key == key).map(|bureau| bureau.place);
        let same_place = self.progress.goal().is_some_and(|goal| place(goal.endpoint) == place(endpoint));
        self.progress.chooser().into_iter().for_each(|chooser| chooser.turn_to(endpoint, same_place));
        self.progress.enter(Activity::Free);
        same_place
    }

    /// Passes an answer on to the chooser, unless it is a refusal and another bureau is worth trying first.
    pub(super) fn take_answer(&mut self, answer: Option<Answer>, turn: &mut Turn) {
        let (errand, standpoint) = (errand!(self, turn.now), self.standpoint());
        self.progress.enter(Activity::Free);
        if standpoint.holds.is_some() {
            self.progress.ask_at = self.progress.ask_at.max(turn.now + BETWEEN_PLANS);
        }
        let answer = match answer {
            Some(Answer::Refused(refusal)) if standpoint.holds.is_none() => {
                let Some(refusal) = self.prospects.refused(errand, refusal) else { return };
                Some(Answer::Refused(refusal))
            }
            other => other,
        };
        if let (Some(Answer::Plan(plan)), Some(current)) = (&answer, errand.current) {
            self.prospects.planned(current, plan);
        }
        self.progress.chooser().into_iter().for_each(|chooser| chooser.answered(turn.now, answer.clone(), standpoint));
    }

    /// Takes word that the snapshot does not list the instance in hand.
    pub(super) fn endpoint_unlisted(&mut self, turn: &mut Turn) -> Activity {
        self.leave_all(turn);
        self.dialer.stale = true;
        self.take_answer(Some(Answer::Refused(Cause::UnknownEndpoint.into())), turn);
        if self.progress.chooser.as_ref().is_some_and(|chooser| chooser.is_refusing()) {
            self.leases.doubt();
        }
        Activity::Free
    }

    /// Takes word that a circuit's endpoint is silent. Returns whether it is the one in hand, and another can take over.
    pub(super) fn passes_over(&mut self, index: usize, turn: &mut Turn) -> bool {
        let (errand, Circuit { endpoint, health, built, .. }) = (errand!(self, turn.now), &self.circuits[index]);
        let (endpoint, since) = (*endpoint, health.silent_since().unwrap_or(*built));
        // If it was heard by another way meanwhile, the fault is the exit's.
        let was_heard =
            |other: &Circuit| other.endpoint == endpoint && other.health.last_heard > since.max(other.built);
        !self.circuits.iter().any(was_heard)
            && self.prospects.silent(endpoint, errand)
            && errand.current == Some(endpoint)
    }

    /// Takes word that an instance cannot read the directory. Her circuits stay, since the directory may be down for all.
    pub(super) fn lease_declined(&mut self, endpoint: PublicKey, turn: &mut Turn) {
        match errand!(self, turn.now).current {
            Some(current) if current == endpoint && !self.leases.is_from(endpoint) => self.leases.want_read(),
            // The one that had the directory in its stead has lost it too.
            Some(current) if current != endpoint && self.leases.is_from(endpoint) => self.prospects.excuse(current),
            _ => {}
        }
        let left_alone = LEASELESS_FOR[usize::from(self.waiting.is_empty())];
        self.leaseless.retain(|(key, at)| *key != endpoint && turn.now < *at + left_alone);
        self.leaseless.push((endpoint, turn.now));
    }

    pub(super) fn gives_no_lease(&self, endpoint: PublicKey) -> bool {
        self.leaseless.iter().any(|(key, _)| *key == endpoint)
    }

    /// The instances that are worth asking for a lease which others have declined.
    pub(super) fn others_to_ask(&self, now: Stamp) -> Vec<PublicKey> {
        let mut others = self.ranked_bureaus(now);
        others.retain(|key| !self.gives_no_lease(*key) && self.leaseless.len() < MOST_LEASELESS);
        others
    }

    /// Takes word that an instance can read the directory. If the one in hand could not, it is cut off, and is left.
    ///
    /// Any instance may be the last to notice that the directory is back, so one that has her streams is asked again first.
    pub(super) fn lease_given(&mut self, endpoint: PublicKey, turn: &mut Turn) {
        let errand = errand!(self, turn.now);
        self.prospects.excuse(endpoint);
        let Some(current) = errand.current.filter(|key| *key != endpoint && self.gives_no_lease(*key)) else {
            return self.leaseless.clear();
        };
        self.leaseless.retain(|(key, _)| *key != endpoint);
        if self.leases.wants_read() {
            return;
        }
        let passed: Vec<_> = self.leaseless.iter().filter(|(key, _)| self.prospects.silent(*key, errand)).collect();
        if passed.iter().any(|(key, _)| *key == current) {
            let way = self.way_that_served(turn.now);
            self.leave_instance(current, way, turn);
        } else if errand.has_streams {
            self.leaseless.retain(|(key, _)| *key != current);
        }
    }

    /// The relays of a circuit that has passed its probes. An exit that feigns silence can keep her so only once.
    pub(super) fn way_that_served(&mut self, now: Stamp) -> Option<Way> {
        let held = self.in_role(Role::Active).or(self.in_role(Role::Standby))?;
        let prover = self.circuits[held].prover.as_ref().filter(|_| self.prospects.is_first_move(now))?;
        Some((prover.hops.clone().into(), prover.choice))
    }

    /// Spends no more time on a silent instance. She goes to the next by the `way` that led to this one, since the
    /// relays of her contacts and of her plan may have died unseen, and a new route may not prove.
    pub(super) fn leave_instance(&mut self, endpoint: PublicKey, way: Option<Way>, turn: &mut Turn) {
        self.leave_all(turn);
        // One that is only cut off from the directory still answers what it was sent.
        let is_done = |it: &Circuit| it.endpoint == endpoint && (it.health.is_silent() || !it.has_flights());
        self.circuits.iter_mut().filter(|circuit| is_done(circuit)).for_each(Circuit::close);
        self.progress.enter(Activity::Free);
        let next = self.prospects.ranked(errand!(self, turn.now)).first().map(|bureau| bureau.peer);
        let Some(((hops, choice), next)) = way.zip(next) else { return };
        let relays = hops.each_ref().map(|hop| Peer { key: hop.key, address: hop.address });
        let entry = hops[0].as_entry(self.link.is_ipv6()).unwrap_or(relays[0]);
        let mut route = Route::new([entry, relays[1], relays[2], next].map(Into::into));
        if self.turn_to(next.key, turn) {
            route.expected_rtt = choice.predicted_rtt() + self.lateness.get();
            self.progress.enter(Activity::Drawn { hops, choice });
        }
        self.dialer.defer(turn.now + 2 * route.expected_rtt + dial::STAGGER);
        self.circuits.extend(Circuit::build(&route, None, &self.profile.identity, turn));
    }
}
