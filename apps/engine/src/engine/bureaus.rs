//! Moving to another bureau, or to another instance of the same.

use std::time::Duration;

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_onion::LinkId;
use alibi_onion::client::Route;
use alibi_protocol::advice::{Answer, Cause, Refusal};
use alibi_prover::Listing;
use alibi_records::snapshot::Entry;

use super::state::Core;
use crate::Bureaus;
use crate::routing::chooser::Choice;
use crate::routing::circuit::{Circuit, Role};
use crate::routing::dial;
use crate::routing::progress::Activity;
use crate::routing::prospects::Errand;
use crate::slot::Slot;
use crate::turn::Turn;

/// A circuit's relays, as they were drawn.
type Way = (Vec<Entry>, Choice);

/// While she has a circuit no refusal stands, so only this keeps her from asking for plan after plan.
const BETWEEN_PLANS: Duration = Duration::from_millis(500);
/// The longest that a planner takes, with the way from an endpoint and back, unless there is a queue.
const PLANNERS_WAY: Duration = Duration::from_millis(300);
/// How long a refusal is held back while she asks for contacts that may have another bureau.
const CONTACTS_AWAITED: Duration = Duration::from_secs(3);

/// It borrows only what it needs of the core, so that the prospects can change meanwhile.
macro_rules! errand {
    ($core:expr, $now:expr) => {
        Errand {
            now: $now,
            current: $core.progress.goal().map(|goal| goal.endpoint).or($core.streams.at($now)),
            request: $core.offers.waiting.front().map(|attempt| &attempt.offer.request),
            has_streams: $core.streams.at($now).is_some(),
            awaits_reply: $core.circuits.have_flights()
                || $core.offers.waiting.iter().any(|attempt| attempt.earlier.is_some()),
        }
    };
}

pub(super) use errand;

impl Core {
    /// Call it whenever the contacts, her town or her policy have changed.
    pub(super) fn list_bureaus(&mut self) {
        let allowed = self.dialer.bureaus().filter(|bureau| self.profile.bureaus.allows(&bureau.name));
        self.prospects.list(
            allowed,
            &self.profile.identity.public(),
            self.profile.hint.map(|hint| *hint),
            self.profile.bounds(),
        );
    }

    /// The instances to try, the most promising first.
    pub(super) fn ranked_bureaus(&self, now: Stamp) -> Vec<PublicKey> {
        self.prospects.ranked_keys(errand!(self, now))
    }

    /// Turns to the most promising instance, between two tries at a circuit or if the one in hand will not do.
    pub(super) fn steer(&mut self, turn: &mut Turn) {
        let Some(current) = self.progress.goal().map(|goal| goal.endpoint) else { return };
        let is_allowed = self.prospects.name(current).is_some();
        if is_allowed && self.prospects.len() == 1 {
            return;
        }
        let has_business = !self.offers.waiting.is_empty() || self.questions.service.is_some();
        if has_business && self.take_refuge_from(current, turn) {
            return;
        }
        let is_between_tries = matches!(self.progress.activity, Activity::Free | Activity::Until(_))
            && !self.circuits.iter().any(Circuit::is_chosen);
        if is_between_tries || !is_allowed || self.prospects.lacks_service(errand!(self, turn.now)) {
            match self.prospects.best(errand!(self, turn.now)) {
                Some(best) if best != current => _ = self.turn_to(best, turn),
                _ => {}
            }
        }
    }

    /// Leaves an instance that is ailing, and returns whether there was another to go to.
    fn take_refuge_from(&mut self, ailing: PublicKey, turn: &mut Turn) -> bool {
        let is_listed = |key: &_| !matches!(self.leases.listing(key), Listing::Absent);
        let errand = Errand { current: Some(ailing), ..errand!(self, turn.now) };
        let Some(refuge) = self.prospects.refuge(errand, is_listed) else { return false };
        self.turn_to(refuge, turn);
        // Her requests for plans and her receipts would go on taking these.
        self.circuits.iter_mut().filter(|it| it.endpoint == ailing && !it.has_flights()).for_each(Circuit::close);
        self.progress.ask_at = Stamp::default();
        true
    }

    /// Takes word that no planner has answered. The instance that asked may be cut off from them.
    fn seeks_planner_elsewhere(&mut self, turn: &mut Turn) -> bool {
        let standpoint = self.standpoint();
        let has_routes = self.progress.chooser.as_ref().is_some_and(|chooser| chooser.has_routes(standpoint));
        let is_needed = standpoint.holds.is_none() && (!has_routes || self.forecast_step().is_some());
        let Some(asker) = self.control().filter(|_| is_needed).map(|id| self.circuits[id].endpoint) else {
            return false;
        };
        self.prospects.ails(asker, true, turn.now);
        self.take_refuge_from(asker, turn)
    }

    /// Returns whether it is in the same place as the last.
    pub(super) fn turn_to(&mut self, endpoint: PublicKey, turn: &mut Turn) -> bool {
        self.leave_all(turn);
        if let Some(current) = self.progress.goal().map(|goal| goal.endpoint).filter(|current| *current != endpoint)
            && let Some(left) = self.prospects.leave(current, turn.now)
        {
            turn.keep(Slot::Left, &left);
        }
        let place = |key| self.dialer.bureaus().find(|bureau| bureau.peer.key == key).map(|bureau| bureau.place);
        let same_place = self.progress.goal().is_some_and(|goal| place(goal.endpoint) == place(endpoint));
        self.progress.chooser().into_iter().for_each(|chooser| chooser.turn_to(endpoint, same_place));
        self.progress.enter(Activity::Free);
        same_place
    }

    /// Whether her next request for a plan leaves the choice of bureau to the planner.
    pub(super) fn lets_planner_pick(&self, now: Stamp) -> bool {
        self.profile.bureaus == Bureaus::Any
            && self.standpoint().holds.is_none()
            && self.forecast_step().is_none()
            && self.prospects.would_go_anywhere(errand!(self, now))
    }

    /// Passes an answer on to the chooser, unless it is a refusal and another bureau is worth trying first.
    pub(super) fn take_answer(&mut self, mut answer: Option<Answer>, turn: &mut Turn) {
        if answer.is_none() && self.seeks_planner_elsewhere(turn) {
            return;
        }
        if let Some(Answer::Later { after_ms }) = answer
            && self.forecast_step().is_some()
        {
            return self.progress.enter(Activity::Until(turn.now + Duration::from_millis(after_ms.into())));
        }
        // An unlisted instance is passed over as usual.
        let is_unlisted = matches!(&answer, Some(Answer::Refused(refusal)) if refusal.cause == Cause::UnknownEndpoint);
        if self.forecast_step().is_some() && !is_unlisted {
            return self.take_forecast(answer, turn);
        }
        let wait = self.wait_in_a_rush(&mut answer, turn);
        let (errand, standpoint) = (errand!(self, turn.now), self.standpoint());
        self.progress.enter(Activity::Free);
        if standpoint.holds.is_some() {
            self.progress.ask_at = self.progress.ask_at.max(turn.now + BETWEEN_PLANS);
        }
        let answer = match answer {
            Some(Answer::PlanTo(picked, plan)) => {
                let Some(key) = self.prospects.picked(picked, &plan, errand) else { return };
                if Some(key) != errand.current {
                    self.turn_to(key, turn);
                }
                Some(Answer::Plan(plan))
            }
            Some(Answer::Plan(plan)) => {
                errand.current.into_iter().for_each(|current| self.prospects.planned(current, &plan));
                Some(Answer::Plan(plan))
            }
            Some(Answer::Refused(refusal))
                if standpoint.holds.is_none()
                    && standpoint.any_bureau
                    && self.may_lack_a_bureau(&refusal)
                    && self.dialer.seek_bureaus(turn.now) =>
            {
                return self.progress.enter(Activity::Until(turn.now + CONTACTS_AWAITED));
            }
            Some(Answer::Refused(refusal)) if standpoint.holds.is_none() => {
                let Some(refusal) = self.prospects.refused(errand, refusal) else { return };
                Some(Answer::Refused(refusal))
            }
            other => other,
        };
        self.progress.chooser().into_iter().for_each(|chooser| chooser.answered(turn.now, answer.clone(), standpoint));
        if !wait.is_zero() {
            self.progress.enter(Activity::Until(turn.now + wait));
        }
    }

    /// How long to put off the pings or the circuit that this answer calls for, which would meet the queue that it has met.
    /// A turn that it gives is spread in place of that.
    fn wait_in_a_rush(&mut self, answer: &mut Option<Answer>, turn: &mut Turn) -> Duration {
        let due = self.progress.asked_at.take().map(|at| at + self.dialer.usual_rtt + PLANNERS_WAY);
        let Some(answer) = answer.as_mut().filter(|_| self.standpoint().holds.is_none()) else { return Duration::ZERO };
        let was_queued = due.is_some_and(|due| self.rush.answered(turn.now.at_least_since(due), turn.now));
        match *answer {
            Answer::Later { after_ms } => {
                self.rush.put_off(Duration::from_millis(after_ms.into()), turn.now);
                *answer = Answer::later(self.rush.wait(self.offers.waiting.len(), turn));
                Duration::ZERO
            }
            Answer::Plan(_) | Answer::PlanTo(..) | Answer::Scout(_) if was_queued => {
                self.rush.wait(self.offers.waiting.len(), turn)
            }
            _ => Duration::ZERO,
        }
    }

    /// Whether a bureau that would do may be newer than her contacts. The planner names none for one that is unlisted.
    fn may_lack_a_bureau(&self, refusal: &Refusal) -> bool {
        let is_new =
            |name: &String| self.profile.bureaus.allows(name) && self.dialer.bureaus().all(|it| it.name != *name);
        refusal.bureaus.iter().any(is_new) || refusal.cause == Cause::UnknownEndpoint && !self.dialer.is_current
    }

    /// Takes word that the snapshot does not list the instance in hand.
    pub(super) fn endpoint_unlisted(&mut self, turn: &mut Turn) -> Activity {
        self.leave_all(turn);
        self.dialer.stale = true;
        self.take_answer(Some(Answer::Refused(Cause::UnknownEndpoint.into())), turn);
        if self.progress.chooser.as_ref().is_some_and(|chooser| chooser.is_refusing()) {
            self.renewal.is_doubted = true;
        }
        Activity::Free
    }

    /// Takes word that a circuit's endpoint is silent. Returns whether it is the one in hand, and another can take over.
    pub(super) fn passes_over(&mut self, id: LinkId, turn: &mut Turn) -> bool {
        let (errand, Circuit { endpoint, health, built, .. }) = (errand!(self, turn.now), &self.circuits[id]);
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
            Some(current) if current == endpoint && !self.leases.is_from(endpoint) => self.renewal.wants_read = true,
            // The one that had the directory in its stead has lost it too.
            Some(current) if current != endpoint && self.leases.is_from(endpoint) => self.prospects.excuse(current),
            _ => {}
        }
        self.renewal.declined_by(endpoint, !self.offers.waiting.is_empty(), turn.now);
    }

    /// The instances that are worth asking for a lease which others have declined.
    pub(super) fn others_to_ask(&self, now: Stamp) -> Vec<PublicKey> {
        let mut others = self.ranked_bureaus(now);
        others.retain(|key| self.renewal.is_worth_asking(*key));
        others
    }

    /// Takes word that an instance can read the directory. If the one in hand could not, it is cut off, and is left.
    ///
    /// Any instance may be the last to notice that the directory is back, so one that has her streams is asked again first.
    pub(super) fn lease_given(&mut self, endpoint: PublicKey, turn: &mut Turn) {
        let errand = errand!(self, turn.now);
        self.prospects.excuse(endpoint);
        let Some(current) = errand.current.filter(|key| *key != endpoint && self.renewal.gives_none(*key)) else {
            return self.renewal.leaseless.clear();
        };
        self.renewal.leaseless.retain(|(key, _)| *key != endpoint);
        if self.renewal.wants_read {
            return;
        }
        let passed: Vec<_> =
            self.renewal.leaseless.iter().filter(|(key, _)| self.prospects.silent(*key, errand)).collect();
        if passed.iter().any(|(key, _)| *key == current) {
            // It was the one that is cut off that asked her to wait.
            self.progress.ask_at = Stamp::default();
            let way = self.way_that_served(turn.now);
            self.leave_instance(current, way, turn);
        } else if errand.has_streams {
            self.renewal.leaseless.retain(|(key, _)| *key != current);
        }
    }

    /// The relays of a circuit that has passed its probes. An exit that feigns silence can keep her so only once.
    pub(super) fn way_that_served(&mut self, now: Stamp) -> Option<Way> {
        let held = self.circuits.in_role(Role::Active).or(self.circuits.in_role(Role::Standby))?;
        let proving = self.circuits[held].proving.as_ref().filter(|_| self.prospects.is_first_move(now))?;
        Some((proving.hops.clone(), proving.choice))
    }

    pub(super) fn route_by(&self, hops: &[Entry], endpoint: Peer) -> Route {
        let entry = hops[0].as_entry(self.is_ipv6_only()).unwrap_or(hops[0].peer());
        let peers = [entry].into_iter().chain(hops[1..].iter().map(Entry::peer)).chain([endpoint]);
        Route::new(Vec::from_iter(peers.map(Into::into)))
    }

    /// Spends no more time on a silent instance. She goes to the next by the `way` that led to this one, since the
    /// relays of her contacts and of her plan may have died unseen, and a new route may not prove.
    pub(super) fn leave_instance(&mut self, endpoint: PublicKey, way: Option<Way>, turn: &mut Turn) {
        self.leave_all(turn);
        // One that is only cut off from the directory still answers what it was sent.
        let is_done = |it: &Circuit| it.endpoint == endpoint && (it.health.is_silent() || !it.has_flights());
        self.circuits.iter_mut().filter(|circuit| is_done(circuit)).for_each(Circuit::close);
        self.progress.enter(Activity::Free);
        let mut ranked = self.prospects.ranked(errand!(self, turn.now)).into_iter();
        let next = ranked.find(|bureau| !dial::is_forbidden(bureau, self.profile.bounds())).map(|bureau| bureau.peer);
        let Some(((hops, choice), next)) = way.zip(next) else { return };
        let mut route = self.route_by(&hops, next);
        if self.turn_to(next.key, turn) {
            route.expected_rtt = choice.predicted_rtt() + self.traffic.queues.lateness();
            self.progress.enter(Activity::Drawn { hops, choice });
        }
        self.dialer.defer(turn.now + 2 * route.expected_rtt + dial::STAGGER);
        self.circuits.add(Circuit::bootstrap(&route, self.way.link(), &self.profile.identity, self.credential, turn));
    }
}
