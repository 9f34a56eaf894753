//! Calling on an instance that she had to leave and still needs: it has a program's connection, or may have a service.
//!
//! Nothing tells a dead instance from one that is cut off for a while. So its connections wait, and new ones go to
//! another. If both then have some, she goes to each in turn.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_onion::LinkId;
use alibi_onion::client::Route;
use alibi_protocol::{Lease, LeaseRequest, Up};
use alibi_records::receipts::Link;
use rand::Rng;

use super::state::{Core, Phase};
use crate::routing::circuit::{Circuit, Role};
use crate::turn::Turn;

/// It is also each instance's turn.
const BETWEEN_CALLS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Calls {
    made: usize,
    next_at: Option<Stamp>,
    /// Whether the instance in hand has had a connection since her last call. Its turn ends once it has none.
    had_connection: bool,
    /// The latest call that was answered, and the nonce of the lease that she has asked for by it.
    pub asked: Option<(LinkId, u32)>,
}

impl Core {
    /// Calls go by the relays of the circuit in use, so nobody new sees her address.
    pub(super) fn call_the_absent(&mut self, turn: &mut Turn) {
        if self.calls.next_at.is_none()
            && !self.streams.has_had_any()
            && self.prospects.sought(turn.now).next().is_none()
        {
            return self.calls.asked = None;
        }
        let active = self.circuits.with_role(Role::Active).filter(|_| self.phase == Phase::Open);
        let needed = self.streams.instances(turn.now).into_iter().chain(self.prospects.sought(turn.now));
        let absent: Vec<Peer> = needed.filter(|it| active.is_some_and(|active| active.endpoint != it.key)).collect();
        let Some((active, proving)) =
            active.filter(|_| !absent.is_empty()).and_then(|it| Some((it, it.proving.as_ref()?)))
        else {
            return self.calls = Calls { made: self.calls.made, ..Calls::default() };
        };
        let due = *self.calls.next_at.get_or_insert_with(|| turn.back_off(BETWEEN_CALLS, 0, BETWEEN_CALLS));
        let is_done_here = self.streams.is_done_at(active.endpoint);
        self.calls.had_connection |= !is_done_here;
        if !(is_done_here && self.calls.had_connection || turn.reached(due)) || !self.traffic.budget.allows(turn) {
            return;
        }
        let (mut hops, made) = (proving.hops.clone(), self.calls.made);
        // Each takes its turn as the exit, since that could feign the silence.
        hops[1..].rotate_left(made / absent.len() % (proving.hops.len() - 1));
        let mut route = self.route_by(&hops, absent[made % absent.len()]);
        route.expected_rtt = route.expected_rtt.max(active.rtt());
        (self.calls.made, self.calls.next_at) = (made + 1, Some(turn.after(BETWEEN_CALLS)));
        self.calls.had_connection = false;
        self.call(&route, active.link(), turn);
    }

    pub(super) fn call(&mut self, route: &Route, link: Link, turn: &mut Turn) {
        self.traffic.budget.spend(1.0);
        let mut circuit = Circuit::bootstrap(route, link, &self.profile.identity, self.credential, turn);
        circuit.iter_mut().for_each(|circuit| circuit.is_call = true);
        self.circuits.add(circuit);
    }

    /// One that answers may still lack the directory, or its listing. Its word on that only saves her a vain visit.
    pub(super) fn call_answered(&mut self, id: LinkId, turn: &mut Turn) {
        let instance = self.circuits[id].endpoint;
        if self.prospects.name(instance).is_none() {
            // Contacts leave out one that is down.
            (self.dialer.stale, self.dialer.contacts_due) = (true, None);
        } else if self.streams.instances(turn.now).iter().any(|it| it.key == instance) {
            let (nonce, landmarks) = (turn.shared.random.random(), vec![instance]);
            let (at_least, proven_under, relays, answer_within_ms) = Default::default();
            let request =
                LeaseRequest { nonce, fresh: true, landmarks, at_least, proven_under, relays, answer_within_ms };
            self.circuits[id].say(&Up::Lease(request), turn.now);
            self.calls.asked = Some((id, nonce));
        }
    }

    pub(super) fn return_if_listed(&mut self, id: LinkId, lease: &Lease, turn: &mut Turn) {
        let instance = self.circuits[id].endpoint;
        self.calls.asked = None;
        if lease.anchors.iter().flatten().any(|it| it.entry.key == instance && it.entry.is_steady()) {
            self.progress.goal().into_iter().for_each(|goal| self.streams.visits_from(goal.endpoint, turn.now));
            // The lease in hand may be from while it was unlisted.
            self.renewal.is_doubted |= self.leases.newest() < lease.head.head.number;
            self.renewal.leaseless.retain(|(key, _)| *key != instance);
            self.prospects.try_again(instance);
            self.leave_all_gently(turn);
            self.turn_to(instance, turn);
        }
    }
}
