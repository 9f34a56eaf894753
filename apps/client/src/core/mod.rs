//! Everything that one client decides, with no I/O: time, packets and randomness come in, and actions go out.
//!
//! Drive it so: feed it datagrams and orders; [`Core::advance`]; [`Core::transmit`] on a fresh reading of the clock;
//! carry out its actions; sleep until the time that `transmit` returned.

mod allowance;
mod backlog;
mod build;
mod bureaus;
mod circuit;
mod clocks;
mod comeback;
mod control;
mod counts;
mod dial;
mod flight;
mod growth;
mod health;
mod home;
mod hushing;
mod knock;
mod lateness;
mod lease;
mod listed;
mod outbox;
mod outcome;
mod payload;
mod progress;
mod prospects;
mod roll_call;
mod room;
mod service;
mod session;
mod slack;
mod slowness;
mod standby;
#[cfg(test)]
mod tests;
mod trial;
mod turn;
mod witness;

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp, codec, prefetch};
use alibi_onion::{LinkId, Outgoing};
use alibi_proof::Policy;
use alibi_protocol::{Contacts, MixedContacts};
use circuit::{Circuit, Role};
use dial::Dialer;
pub use knock::Knock;
use lease::Leases;
use outbox::Outbox;
use progress::Progress;
use serde::de::DeserializeOwned;
use session::Session;
use turn::Turn;
pub use turn::{Action, DriverState};

use crate::position::Watch;
use crate::store::{Kept, Slot};
use crate::{Expiry, Link, Position, Profile, Refusal};

pub struct Core {
    profile: Profile,
    key: PublicKey,
    watch: Watch,
    clocks: clocks::Clocks,
    /// The network that the machine was last seen on.
    link: Link,
    leases: Leases,
    listed: listed::Listed,
    outbox: Outbox,
    /// It starts with the first payload circuit, since it names a log shard.
    session: Option<Session>,
    trial: Option<trial::Trial>,
    counts: counts::Counts,
    own_link: service::OwnLink,
    /// When any circuit last took a datagram.
    last_heard: Stamp,
    /// Whether no circuit answered at the last turn.
    is_cut_off: bool,
    lateness: lateness::Lateness,
    standby: standby::Search,
    dialer: Dialer,
    prospects: prospects::Prospects,
    streams: bureaus::OpenStreams,
    progress: Progress,
    circuits: Vec<Circuit>,
    /// Oldest first.
    waiting: VecDeque<flight::Attempt>,
    backlog: backlog::Backlog,
    allowance: allowance::Allowance,
    pace: Option<Duration>,
    status: Status,
    contacts_due: Stamp,
    /// The instances that have lately said that they cannot read the directory, and when they said so.
    leaseless: Vec<(PublicKey, Stamp)>,
    phase: Phase,
    /// Whether offers have stopped waiting.
    abandoned: bool,
    is_hushed: bool,
    /// When it last gave back the room that it was not using.
    tidied: Stamp,
    wake: Stamp,
}

/// What the client last said of itself.
#[derive(PartialEq)]
enum Status {
    Ready(LinkId),
    /// It will say that it is blocked at this time.
    Waiting(Stamp),
    /// `barred` if offers are refused without a wait.
    Blocked {
        cause: Refusal,
        barred: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// It takes no more offers, and finishes those that it has.
    Closing,
    Closed,
}

fn recall<T: DeserializeOwned>(kept: &Kept, slot: Slot) -> Option<T> {
    codec::decode(kept.get(&slot)?).ok()
}

impl Core {
    pub fn new(profile: Profile, kept: &Kept, link: Link, now: Stamp, shared: &mut DriverState) -> Self {
        let only_bureaus = |MixedContacts { bureaus, .. }| Contacts { bureaus, ..Contacts::default() };
        let mixed = || recall(kept, Slot::MixedContacts).map(only_bureaus);
        let cached = recall(kept, Slot::Contacts).or_else(mixed);
        let mut dialer = Dialer::new(profile.contacts.clone(), cached, dial::STAGGER);
        dialer.stale = true;
        dialer.names.extend(recall::<Vec<String>>(kept, Slot::BureauNames).unwrap_or_default());
        if dialer.names.len() > crate::bureau_names(&profile.contacts.bureaus).len() {
            Turn::new(now, shared).keep(Slot::BureauNames, &dialer.names);
        }
        let mut core = Self {
            key: profile.identity.public(),
            watch: Watch::new(profile.position.clone(), now),
            clocks: clocks::Clocks::default(),
            link: link.clone(),
            leases: Leases::new(recall(kept, Slot::Snapshot).unwrap_or(0)),
            listed: listed::Listed::default(),
            outbox: Outbox::new(kept),
            session: None,
            trial: None,
            counts: counts::Counts::new(&profile),
            own_link: service::OwnLink::default(),
            last_heard: now,
            is_cut_off: false,
            lateness: lateness::Lateness::default(),
            standby: standby::Search::default(),
            dialer,
            prospects: prospects::Prospects::default(),
            streams: bureaus::OpenStreams::default(),
            progress: Progress::new(recall(kept, Slot::Choices).unwrap_or_default()),
            circuits: Vec::new(),
            waiting: VecDeque::new(),
            backlog: backlog::Backlog::default(),
            allowance: allowance::Allowance::new(&profile.identity.public()),
            pace: None,
            status: Status::Waiting(now + payload::PATIENCE),
            contacts_due: now,
            leaseless: Vec::new(),
            phase: Phase::Open,
            abandoned: false,
            is_hushed: false,
            tidied: now,
            wake: now,
            profile,
        };
        let ours = Slot::Expiry(core.profile.position.serial);
        let earlier = kept.keys().filter(|&&slot| matches!(slot, Slot::Expiry(_)) && slot != ours);
        shared.actions.extend(earlier.map(|&slot| Action::Write(slot, None)));
        if let Some(cause) = recall(kept, ours).or(core.profile.position.expired) {
            core.expire_position(cause, &mut Turn::new(now, shared));
        }
        core.see_link(link, now, shared);
        core
    }

    /// Has the processor fetch what a turn will need, since a client has nearly always slept since its last.
    pub fn prefetch(&self) {
        prefetch(self);
        prefetch(&self.circuits[..]);
        if let Some(circuit) = self.in_role(Role::Active).map(|active| &self.circuits[active]) {
            circuit.wire.prefetch();
            circuit.prover.as_deref().into_iter().for_each(prefetch);
        }
    }

    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// Whether this look at the network missed the router that the position was confirmed behind.
    pub fn misses_router(&self, link: &Link) -> bool {
        self.watch.position().link.is_missed_in(link)
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    /// Whether every offer so far was refused or has its receipt saved.
    pub fn is_idle(&self) -> bool {
        !self.has_round_trips() && self.outbox.is_empty()
    }

    fn has_round_trips(&self) -> bool {
        !self.waiting.is_empty() || self.circuits.iter().any(Circuit::has_flights)
    }

    /// Takes no more offers; then, once those in hand are done, signs the session's count.
    pub fn close(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::Closing;
        }
    }

    /// Gives up on whatever is in flight, and signs all that is owed, so that the next start can have it saved.
    pub fn abandon(&mut self) {
        self.close();
        self.circuits.iter_mut().for_each(Circuit::close);
        self.abandoned = true;
        self.progress.restart();
    }

    /// Round trips that have left finish under the old policy; the rest take the new one.
    pub fn set_policy(&mut self, policy: Policy, now: Stamp, shared: &mut DriverState) {
        if policy != self.profile.policy {
            self.profile.policy = policy;
            let turn = &mut Turn::new(now, shared);
            self.start_over(turn);
            // No count of a never-twice session may ever have faded.
            if self.profile.policy.never_twice && self.counts.has_faded() {
                self.close_session(turn);
                self.session = None;
                self.counts.new_session();
            }
        }
    }

    pub fn set_pace(&mut self, gap: Duration) {
        self.pace = Some(gap);
        self.circuits.iter_mut().for_each(|circuit| circuit.wire.set_pace(gap));
    }

    pub fn confirm_position(&mut self, position: Position, now: Stamp, shared: &mut DriverState) {
        // Round trips in flight name the old disc, and must not finish under the new confirmation.
        let turn = &mut Turn::new(now, shared);
        self.circuits.iter_mut().filter(|circuit| circuit.has_flights()).for_each(Circuit::close);
        self.start_over(turn);
        if position.disc != self.watch.position().disc {
            self.outbox.disown_position();
        }
        let expired = position.expired;
        (self.watch, self.clocks.confirmed) = (Watch::new(position, now), now);
        expired.into_iter().for_each(|cause| self.expire_position(cause, turn));
        self.see_link(self.link.clone(), now, shared);
    }

    /// Takes the network that the machine is on. Call it between receiving replies and [`Self::advance`].
    pub fn see_link(&mut self, link: Link, now: Stamp, shared: &mut DriverState) {
        if !self.link.agrees_with(&link) {
            // Entry relays still answer to the old address.
            self.circuits.iter_mut().for_each(Circuit::close);
            self.progress.restart();
        }
        if link.source.is_some() {
            self.link.clone_from(&link);
        }
        if self.watch.see_link(&link, self.last_heard, now) {
            self.expire_position(Expiry::NetworkChanged, &mut Turn::new(now, shared));
        }
    }

    fn expire_position(&mut self, cause: Expiry, turn: &mut Turn) {
        if self.watch.expire(cause) {
            turn.keep(Slot::Expiry(self.watch.position().serial), &cause);
            self.outbox.disown_position();
            self.start_over(turn);
        }
    }

    /// Stops all payload, and plans anew.
    fn start_over(&mut self, turn: &mut Turn) {
        self.leave_all(turn);
        self.progress.restart();
        self.status = Status::Waiting(turn.now + payload::PATIENCE);
    }

    /// Takes word that the program has just been kept from running for so long.
    pub fn stalled(&mut self, time: Duration, now: Stamp, shared: &mut DriverState) {
        self.allowance.stalled(time, &mut Turn::new(now, shared));
    }

    /// When anything last answered, unless that was through a queue. There the nearer hops answer first, which says
    /// nothing of the rest.
    fn any_heard(&self, now: Stamp) -> Option<Stamp> {
        (self.lateness.queued_until() <= now).then_some(self.last_heard)
    }

    /// Takes the time that an answer spent in queues.
    fn queued(&mut self, queue: Duration, now: Stamp) {
        self.lateness.answered(queue, now);
        self.allowance.answered(queue, now);
    }

    pub fn snapshot_stored(&mut self, number: u64) {
        self.leases.stored(number);
    }

    /// `now` must be no earlier than the datagram's arrival. Returns whether a circuit took it.
    pub fn receive(&mut self, id: LinkId, datagram: &mut [u8], now: Stamp) -> bool {
        let Some(circuit) = self.circuits.iter_mut().find(|circuit| circuit.id() == id) else {
            self.progress.scout_answered(datagram, now);
            self.dialer.receive(datagram, now);
            return false;
        };
        let (taken, prompt) = (circuit.wire.receive(now, datagram), circuit.wire.take_prompt());
        if prompt {
            self.lateness.prompt(now);
        }
        if taken || prompt {
            self.last_heard = now;
            self.allowance.heard();
        }
        taken
    }

    /// Decides all that there is to decide. No packet leaves.
    pub fn advance(&mut self, now: Stamp, shared: &mut DriverState) {
        let turn = &mut Turn::new(now, shared);
        self.look_at_position(turn);
        self.circuits.iter_mut().for_each(|circuit| circuit.wire.tick(now));
        self.drain(turn);
        self.circuits.iter_mut().for_each(|circuit| circuit.mind_queries(&mut self.allowance, turn));
        let mut riding = false;
        while self.phase != Phase::Closed {
            self.hear_witnesses(turn);
            self.count_withdrawn(turn);
            self.check_circuits(turn);
            self.mind_comeback(now);
            self.choose(turn);
            self.refuse_hushed(turn);
            riding |= self.dispatch(turn);
            riding |= self.settle_claims(riding, turn);
            self.renew_lease(riding, turn);
            self.ask_for_trial(turn);
            self.keep_control(turn);
            if !self.drain(turn) {
                break;
            }
        }
        // Resends and the rest of a request wait for a fit circuit and a lease, as a new one does.
        let has_lease = self.leases.allow_payload(now);
        self.circuits.iter_mut().for_each(|it| it.wire.hold_payload(!has_lease || !it.health.is_fit()));
        self.wake = turn.wake;
    }

    /// Hands out the packets to send, and returns when the next turn is due. They must leave after `now` was read.
    pub fn transmit(&mut self, now: Stamp, shared: &mut DriverState, out: &mut impl FnMut(Outgoing<'_>)) -> Stamp {
        let turn = &mut Turn::new(now, shared);
        self.circuits.iter_mut().for_each(|circuit| circuit.wire.transmit(now, out));
        self.progress.send_challenges(now, out);
        self.dialer.roll_call.transmit(now, out);
        let again = self.drain(turn);
        for gone in self.circuits.extract_if(.., |circuit| circuit.role == Role::Gone && !circuit.has_flights()) {
            turn.act(Action::Forget(gone.id()));
        }
        self.give_back_room(now);
        let deadlines = self.circuits.iter().filter_map(|circuit| circuit.wire.deadline());
        deadlines.fold(if again { now } else { self.wake }, Stamp::min)
    }

    fn in_role(&self, role: Role) -> Option<usize> {
        self.circuits.iter().position(|circuit| circuit.role == role)
    }
}
