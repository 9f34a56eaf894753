//! Keeping a lease from the endpoint that her payload goes to.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_onion::LinkId;
use alibi_protocol::{Lease, Up};
use alibi_records::snapshot::SignedHead;
use alibi_records::succession::Succession;

use super::state::Core;
use crate::Refusal;
use crate::routing::chooser::Ending;
use crate::routing::circuit::{Circuit, Proving};
use crate::routing::progress::Activity;
use crate::routing::renewal::{Needs, Usage};
use crate::turn::Turn;

/// An instance whose newest read of the directory is this old will soon give no lease that is of use.
const FAILING_READ: Duration = Duration::from_secs(20);
/// Once a lease is older by its endpoint's clock than by hers by this much, hers has stopped, and another is asked for.
const DISAGREEMENT: Duration = Duration::from_secs(1);

impl Core {
    /// A circuit that may carry payload, and that the lease in hand will not serve.
    pub(super) fn lacks_lease(&self, now: Stamp) -> Option<&Circuit> {
        // Renewals go by the age of the latest lease, which may be another instance's.
        let serves = |[own, far]: [Duration; 2], from| {
            far < own + DISAGREEMENT && (own < FAILING_READ || self.leases.is_from(from))
        };
        let is_served = |(it, proving): &(&Circuit, &Proving)| {
            self.leases.ages_on(&proving.course, &it.wire, now).is_some_and(|ages| serves(ages, it.endpoint))
        };
        self.circuits.chosen().find(|chosen| chosen.0.is_open() && !is_served(chosen)).map(|(it, _)| it)
    }

    /// The relays that payload takes, or is about to.
    fn relays_in_use(&self) -> impl Iterator<Item = PublicKey> {
        let chosen = self.circuits.chosen().flat_map(|(circuit, _)| &circuit.relays);
        chosen.chain(self.progress.drawn().iter().map(|relay| &relay.key)).copied()
    }

    pub(super) fn renew_lease(&mut self, turn: &mut Turn) {
        if self.circuits.iter().any(|it| it.health.is_silent() && self.renewal.last_asked_by(it.id())) {
            self.renewal.ask_again();
        }
        let lacking = self.lacks_lease(turn.now);
        // Only its own endpoint's lease serves a circuit. Another's shows whether that endpoint is cut off.
        let own = lacking.filter(|it| !it.health.is_silent() && !self.renewal.gives_none(it.endpoint));
        let Some(via) = own.map(Circuit::id).or(self.control()).or_else(|| self.early()) else { return };
        // It can ride on the first probe of the next circuit.
        if self.circuits[via].health.is_silent() {
            return;
        }
        let courses = || self.circuits.chosen().map(|(_, proving)| &proving.course);
        let usage = match self.progress.goal().is_some() && self.progress.refusal.is_none() {
            // A stream's cells are full, so waiting for the next would save nothing.
            true if self.circuits.have_flights() && self.streams.has_had_any() => Usage::Streaming,
            true if self.circuits.have_flights() => Usage::AwaitingReply,
            true => Usage::Ready,
            false => Usage::Refused,
        };
        let (window, ride) = (usage.window(&self.leases, turn.now), self.circuits[via].ride(turn.now));
        // A client that waits for room can prove nothing meanwhile, and its circuit may pass through the full relays.
        let is_busy = self.progress.refusal.as_ref().is_some_and(Refusal::is_busy);
        let (due, riding) = (self.renewal.is_doubted || !is_busy && window.is_due(ride, turn), ride.is_leaving());
        let all_asked = courses().map(|course| self.leases.vouch_for(course).is_some()).min() == Some(true);
        let unchecked = !self.listed.has_all(self.relays_in_use(), self.leases.snapshot())
            || self.leases.is_behind() && self.has_round_trips()
            || lacking.is_some();
        if !due && all_asked && !unchecked && self.progress.drawn().is_empty() {
            return self.renewal.suffices();
        }
        let entries = courses().flat_map(|course| course.anchors()).chain(self.progress.drawn());
        let landmarks = entries.filter(|entry| entry.is_anchor() && entry.endpoint_name().is_none());
        let endpoint = self.progress.goal().map(|goal| goal.endpoint);
        let is_routine = due && !unchecked && !self.renewal.is_doubted;
        let ride_wait = if is_routine { window.wait(ride, turn.now) } else { Duration::ZERO };
        let needs = Needs {
            anchors: &Vec::from_iter(BTreeSet::from_iter(landmarks.map(|entry| entry.key).chain(endpoint))),
            relays: &Vec::from_iter(self.relays_in_use()),
            unchecked,
            due,
            riding,
            via,
            endpoint: self.circuits[via].endpoint,
            timeout: self.circuits[via].wire.timeout() + ride_wait + self.traffic.queues.lateness(),
        };
        let overdue = self.renewal.is_overdue(via, turn.now);
        if (riding || self.traffic.budget.allows(turn))
            && let Some(request) = self.renewal.request(&mut self.leases, &needs, turn)
        {
            self.traffic.budget.spend(f32::from(!riding));
            let awaits_read = request.fresh && self.traffic.queues.queued_until() <= turn.now;
            self.listed.asked(&request);
            self.circuits[via].say(&Up::Lease(request), turn.now + ride_wait);
            if overdue {
                self.circuits[via].answer_overdue(turn);
                // An endpoint that is heard is waiting for the directory, which another may reach.
                if awaits_read && !self.circuits[via].health.is_silent() {
                    self.lease_declined(needs.endpoint, turn);
                }
            }
        }
    }

    /// For an answer that may be signed with a key which has succeeded hers.
    pub(super) fn ask_for_keys(&mut self, via: LinkId, turn: &mut Turn) {
        if let Some(known) = turn.shared.keys().operator() {
            self.circuits[via].say(&Up::Successions(known), turn.now);
        }
    }

    pub(super) fn follow_keys(&mut self, later: &[Succession], head: &SignedHead, turn: &mut Turn) {
        let known = turn.shared.keys().operator();
        turn.shared.heads.follow(later, head);
        if turn.shared.keys().operator() != known {
            self.renewal.ask_again();
            self.progress.rerouted();
        }
    }

    pub(super) fn take_lease(&mut self, via: LinkId, lease: &Lease, turn: &mut Turn) {
        if !self.renewal.answered(&mut self.leases, lease, turn) {
            if self.renewal.trouble() == Refusal::UnknownSigner {
                self.ask_for_keys(via, turn);
            }
            return;
        }
        match Duration::from_millis(lease.read_age_ms.into()) < FAILING_READ {
            true => self.lease_given(self.circuits[via].endpoint, turn),
            false => self.lease_declined(self.circuits[via].endpoint, turn),
        }
        self.listed.answered(lease);
        for relay in &lease.unlisted {
            self.progress.chooser().into_iter().for_each(|chooser| chooser.unlisted(turn.now, relay));
            if self.progress.drawn().iter().any(|drawn| drawn.key == *relay) {
                self.progress.enter(Activity::Free);
            }
        }
        // The active one comes last, lest a standby that is about to go take its place.
        let mut ids = self.circuits.ids();
        ids.sort_by_key(|&id| std::cmp::Reverse(self.circuits[id].role));
        for id in ids {
            if let Some(hop) = self.circuits[id].relays.iter().position(|relay| lease.unlisted.contains(relay)) {
                self.leave(id, Ending::Broken { hop: Some(hop as u8) }, turn);
            }
        }
    }
}
