//! When payload may leave.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::SendError;
use alibi_protocol::advice::Cause;
use alibi_protocol::service::{MessageId, Request};

use super::circuit::Role;
use super::flight::{Attempt, Flight, cells};
use super::session::Moment;
use super::turn::{Action, DriverState, Turn};
use super::{Core, Phase, Status, backlog};
use crate::{Event, Offer, Refusal};

/// How long an offer waits for a circuit, a lease or room before it is refused.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// The same for all but the newest, once the client has said that it is blocked, or is offered far more than her
/// allowance. More would only store up a surge for the end of the trouble.
const BLOCKED_PATIENCE: Duration = Duration::from_secs(1);
/// A reply that takes longer could not be Proved, since its lease would have run out.
const TIMEOUT: Duration = Duration::from_secs(30);
const MOST_WAITING: usize = 1024;

impl Core {
    /// Returns whether it calls for a turn.
    pub fn offer(&mut self, offer: Offer, now: Stamp, shared: &mut DriverState) -> bool {
        self.streams.offered(&offer.request, now);
        self.allowance.offered(matches!(offer.request, Request::Message { .. }), now);
        let cause = match &self.status {
            _ if self.phase != Phase::Open => Refusal::Closed,
            _ if self.waiting.len() >= MOST_WAITING => Refusal::Congested,
            Status::Blocked { cause, barred: true } => cause.clone(),
            _ => {
                // Behind one that is held it needs no turn, and a burst's turns would take much of the machine.
                let is_held = self.allowance.holds_messages() && self.waiting.front().is_some_and(Attempt::is_message);
                shared.offers += 1;
                self.waiting.push_back(Attempt {
                    offer,
                    offered: now,
                    since: now,
                    number: shared.offers,
                    earlier: None,
                });
                self.outbox.offered(self.circuits.iter().any(|circuit| circuit.witness.is_waiting()));
                self.backlog.offered();
                self.refuse_excess(&mut Turn::new(now, shared));
                return !is_held;
            }
        };
        shared.actions.push(Action::Tell(now, Event::Refused { tag: offer.tag, cause }));
        false
    }

    /// Closes, and refuses the offers that have not left.
    pub fn withdraw(&mut self, now: Stamp, shared: &mut DriverState) {
        self.close();
        self.abandoned = true;
        for attempt in self.waiting.drain(..) {
            self.backlog.left();
            shared.actions.push(Action::Tell(now, Event::Refused { tag: attempt.offer.tag, cause: Refusal::Closed }));
        }
    }

    /// Refuses the messages that have waited too long for an allowance that is exceeded. It sets no timer for each.
    fn refuse_excess(&mut self, turn: &mut Turn) {
        let now = turn.now;
        let is_stale = |it: &mut Attempt| it.is_message() && it.earlier.is_none() && it.since + BLOCKED_PATIENCE <= now;
        while self.waiting.len() > 1
            && self.allowance.is_exceeded(now)
            && let Some(oldest) = self.waiting.pop_front_if(is_stale)
        {
            self.backlog.left();
            turn.tell(Event::Refused { tag: oldest.offer.tag, cause: Cause::Busy.into() });
        }
    }

    /// What makes waiting pointless.
    fn bar(&self, turn: &mut Turn) -> Option<Refusal> {
        self.watch.expired().map(Refusal::Position).or_else(|| self.counts.bar(turn)).or_else(|| {
            match self.progress.refusal.clone()? {
                // Circuits that break say less than why none at all will open.
                Refusal::Plan(plan) if plan.cause == Cause::ProbesFail && self.control().is_none() => {
                    self.dialer.trouble(self.link.is_ipv6(), turn.now)
                }
                refusal => Some(self.with_growth(refusal)),
            }
        })
    }

    /// The circuit on which payload may leave now, or what is being waited for.
    fn clearance(&self, turn: &Turn) -> Result<usize, Refusal> {
        if turn.shared.store_failing {
            return Err(Refusal::Storage);
        }
        self.control()
            .ok_or_else(|| self.dialer.trouble(self.link.is_ipv6(), turn.now).unwrap_or(Refusal::NoCircuit))?;
        let no_lease = || self.leases.trouble();
        if !self.leases.allow_payload(turn.now) {
            return Err(no_lease());
        }
        let no_circuit = || match self.progress.chooser.as_ref().and_then(|chooser| chooser.trouble()) {
            Some(cause) => self.with_growth(cause.clone().into()),
            None => Refusal::NoCircuit,
        };
        let index = self.in_role(Role::Active).ok_or_else(no_circuit)?;
        let circuit = &self.circuits[index];
        if !circuit.health.is_fit() {
            return Err(if circuit.health.is_silent() { Refusal::NoCircuit } else { Cause::Busy.into() });
        }
        if circuit.prover.as_ref().and_then(|prover| prover.vouched(&self.leases)) != Some(true)
            || !circuit.relays.iter().all(|&relay| self.is_listed(relay))
        {
            return Err(no_lease());
        }
        if !self.leases.allow_payload_on(circuit, turn.now) {
            return Err(no_lease());
        }
        let now = Moment { own: turn.now, date: circuit.date(turn.now).ok_or(Refusal::NoCircuit)? };
        if !self.waiting.is_empty() && !self.session.as_ref().is_some_and(|session| session.is_open(now)) {
            return Err(Refusal::NotOpened(self.outbox.trouble()));
        }
        if let Some(trial) = &self.trial {
            return Err(Refusal::NotOpened(trial.trouble));
        }
        let full = self.outbox.full(self.allowance.is_swamped(turn.now), turn.now);
        full.map_or(Ok(index), |why| Err(Refusal::OutboxFull(why)))
    }

    /// Opens the session as soon as an offer waits on a circuit, so that the log has saved that by the end of the
    /// probes. A client that is never asked to send leaves nothing in the log, and nor does one whose home could not keep
    /// the closing count.
    fn open_session(&mut self, turn: &Turn) {
        let now = turn.now;
        if !self.waiting.is_empty()
            && !turn.shared.store_failing
            && let Some(index) = self.in_role(Role::Active).or_else(|| self.control())
            && let Some(date) = self.circuits[index].date(now)
            && let Some(session) = &mut self.session
            && let Some(prover) = self.circuits.iter().filter(|it| it.is_chosen()).find_map(|it| it.prover.as_ref())
            && let Some(run) = session.open(&self.profile.identity, &prover.context, Moment { own: now, date })
        {
            self.outbox.open_session(prover.context.clone(), run);
        }
    }

    /// Sends or refuses the offers that wait. Returns whether any was sent.
    pub(super) fn dispatch(&mut self, turn: &mut Turn) -> bool {
        self.open_session(turn);
        self.return_to_streams(turn);
        let bar = self.bar(turn);
        let clearance = bar.clone().map_or_else(|| self.clearance(turn), Err);
        self.report(&clearance, bar.is_some(), turn);
        if clearance.is_err() {
            self.backlog.hold();
        }
        self.refuse_excess(turn);
        let blocked = matches!(self.status, Status::Blocked { .. });
        let mut sent = false;
        while let Some(attempt) = self.waiting.pop_front() {
            let (attempt, cause) = match &clearance {
                Ok(index) => match self.send(*index, attempt, turn) {
                    None => {
                        self.backlog.left();
                        sent = true;
                        continue;
                    }
                    Some(refused) => refused,
                },
                Err(cause) => (attempt, cause.clone()),
            };
            // A retry sits out a back-off or a pause, since its refusal would leave her not knowing if it arrived.
            let is_retry = attempt.earlier.is_some();
            let hopeless =
                bar.as_ref().is_some_and(|bar| !is_retry || !matches!(bar, Refusal::Plan(_) | Refusal::Paused(_)))
                    || self.abandoned
                    || matches!(cause, Refusal::TooLarge | Refusal::BureauChanged);
            let patience = if blocked && !is_retry && !self.waiting.is_empty() { BLOCKED_PATIENCE } else { PATIENCE };
            if !hopeless && !turn.reached(attempt.since + patience) {
                self.waiting.push_front(attempt);
                break;
            }
            self.backlog.left();
            turn.tell(Event::Refused { tag: attempt.offer.tag, cause });
        }
        sent
    }

    /// Hands an attempt to a circuit, or gives it back with the reason.
    fn send(&mut self, index: usize, attempt: Attempt, turn: &mut Turn) -> Option<(Attempt, Refusal)> {
        if let Some(cause) = self.hold_for_witness(index, turn) {
            return Some((attempt, cause));
        }
        let id = attempt.is_message().then(|| {
            let provers = self.circuits.iter().filter_map(|circuit| circuit.prover.as_ref());
            let unfinished =
                provers.flat_map(|prover| prover.flights.values()).map(|flight| &flight.attempt).chain(&self.waiting);
            MessageId { number: attempt.number, floor: unfinished.map(|it| it.number).fold(attempt.number, u64::min) }
        });
        let circuit = &mut self.circuits[index];
        let prover = circuit.prover.as_mut().expect("payload is cleared only where there is a prover");
        if !attempt.may_leave(prover.memory, turn.now) {
            return Some((attempt, Refusal::BureauChanged));
        }
        if attempt.is_message() && !self.allowance.allows_message(turn) {
            return Some((attempt, Cause::Busy.into()));
        }
        let with_others = prover.choice.is_crowded() || circuit.built < attempt.since;
        let gap = backlog::gap(prover.cells_per_s, with_others, &attempt, &self.waiting, turn.now);
        if !self.backlog.may_send(gap, turn) {
            return Some((attempt, Refusal::Congested));
        }
        self.allowance.spend(f32::from(attempt.is_message()));
        self.streams.leaving(&attempt.offer.request, circuit.endpoint, turn.now);
        let request = attempt.offer.request.encode(id);
        let cells = cells(&request);
        match circuit.wire.send(turn.now, request, attempt.offer.tag, TIMEOUT) {
            Ok(trip) => prover.flights.insert(trip, Flight { attempt, cells, left: None }).and(None),
            Err(SendError::TooLong { .. }) => Some((attempt, Refusal::TooLarge)),
            Err(_) => Some((attempt, Refusal::Congested)),
        }
    }

    fn report(&mut self, clearance: &Result<usize, Refusal>, barred: bool, turn: &mut Turn) {
        let status = match (clearance, &self.status) {
            (Ok(index), _) => Status::Ready(self.circuits[*index].id()),
            (Err(_), Status::Ready(_)) if !barred => Status::Waiting(turn.after(PATIENCE)),
            (Err(_), Status::Waiting(until)) if !barred && !turn.reached(*until) => return,
            // A bar that has just been lifted, as by a confirmed position, earns the usual time.
            (Err(_), Status::Blocked { barred: true, .. }) if !barred => Status::Waiting(turn.after(PATIENCE)),
            (Err(cause), _) => Status::Blocked { cause: cause.clone(), barred },
        };
        if status != self.status {
            match (&status, clearance.as_ref().ok().and_then(|index| self.circuits[*index].prover.as_ref())) {
                (Status::Ready(_), Some(prover)) => turn.tell(Event::Ready(prover.outlook())),
                (Status::Blocked { cause, .. }, _) => turn.tell(Event::Blocked(cause.clone())),
                _ => {}
            }
            self.status = status;
        }
    }
}
