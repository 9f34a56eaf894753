//! Round trips: when payload may leave, and what is claimed of it afterwards.

use std::time::Duration;

use crate::chooser::slack_us;
use alibi_base::{PublicKey, Stamp, codec};
use alibi_onion::SendError;
use alibi_onion::client::{Flaw, Trip};
use alibi_proof::{Reason, Timings, Verdict};
use alibi_protocol::advice::Cause;
use alibi_protocol::service::{Failure, Reply};
use alibi_records::receipts::Claim;

use super::circuit::{Flight, Role};
use super::outbox::Mark;
use super::turn::{Action, Shared, Turn};
use super::{Core, Phase, Status, backlog};
use crate::{Event, Expiry, Offer, Refusal};

/// How long an offer waits for a circuit, a lease or room before it is refused.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// A reply that takes longer could not be Proved, since its lease would have run out.
const TIMEOUT: Duration = Duration::from_secs(30);
const MOST_WAITING: usize = 1024;

fn reason(flaw: Flaw) -> Reason {
    match flaw {
        Flaw::Lost | Flaw::Stopped => Reason::LostCell,
        Flaw::TimedOut | Flaw::Closed => Reason::TimedOut,
        Flaw::NoToken | Flaw::NoAck | Flaw::NoTrailer => Reason::MissingLegTime,
        Flaw::Impossible => Reason::TooFast,
    }
}

impl Core {
    /// Returns whether the offer was taken in, and so calls for a turn.
    pub fn offer(&mut self, offer: Offer, now: Stamp, shared: &mut Shared) -> bool {
        let cause = match &self.status {
            _ if self.phase != Phase::Open => Refusal::Closed,
            _ if self.waiting.len() >= MOST_WAITING => Refusal::Congested,
            Status::Blocked { cause, barred: true } => cause.clone(),
            _ => {
                self.waiting.push_back((offer, now));
                self.backlog.offered();
                return true;
            }
        };
        shared.actions.push(Action::Tell(now, Event::Refused { tag: offer.tag, cause }));
        false
    }

    /// What makes waiting pointless.
    fn bar(&self) -> Option<Refusal> {
        self.watch.expired().map(Refusal::Position).or_else(|| Some(self.with_growth(self.choosing.refusal.clone()?)))
    }

    /// The circuit on which payload may leave now, or what is being waited for.
    fn clearance(&self, turn: &Turn) -> Result<usize, Refusal> {
        let index = self.control().ok_or_else(|| self.dialer.trouble())?;
        let no_lease = || self.leases.trouble(turn.shared.store_failing);
        if !self.leases.allow_payload(turn.now) {
            return Err(no_lease());
        }
        let circuit = &self.circuits[index];
        if circuit.role == Role::Active && circuit.lull.is_on() {
            return Err(Cause::Busy.into());
        }
        let usable = circuit.lane.as_ref().filter(|_| circuit.role == Role::Active && !circuit.is_suspect());
        if usable.ok_or(Refusal::NoCircuit)?.vouched(&self.leases) != Some(true) {
            return Err(no_lease());
        }
        if !self.waiting.is_empty() && !self.session.as_ref().is_some_and(|session| session.is_open(turn.now)) {
            return Err(Refusal::NotOpened(self.outbox.trouble()));
        }
        self.outbox.full().map_or(Ok(index), |why| Err(Refusal::OutboxFull(why)))
    }

    /// Opens the session as soon as an offer waits on a circuit, so that the log has saved that by the end of the
    /// probes. A client that is never asked to send leaves nothing in the log.
    fn open_session(&mut self, now: Stamp) {
        if !self.waiting.is_empty()
            && let Some(session) = &mut self.session
            && let Some(lane) = self.circuits.iter().find_map(|circuit| circuit.lane.as_ref())
            && let Some(run) = session.open(&self.profile.identity, &lane.context, now)
        {
            self.outbox.open_session(lane.context.clone(), run);
        }
    }

    /// Sends or refuses the offers that wait. Returns whether any was sent.
    pub(super) fn dispatch(&mut self, turn: &mut Turn) -> bool {
        self.open_session(turn.now);
        let bar = self.bar();
        let clearance = bar.clone().map_or_else(|| self.clearance(turn), Err);
        self.report(&clearance, bar.is_some(), turn);
        if clearance.is_err() {
            self.backlog.hold();
        }
        let mut sent = false;
        while let Some((offer, offered)) = self.waiting.pop_front() {
            let cause = match &clearance.clone().map(|index| (index, self.catch_up_gap(index, turn.now))) {
                Ok((_, gap)) if !self.backlog.may_send(*gap, turn) => Refusal::Congested,
                Ok((index, _)) => {
                    let circuit = &mut self.circuits[*index];
                    match (
                        circuit.wire.send(turn.now, codec::encode(&offer.request), offer.tag, TIMEOUT),
                        &mut circuit.lane,
                    ) {
                        (Ok(trip), Some(lane)) => {
                            lane.flights.insert(trip, Flight::Queued(offer, offered));
                            self.backlog.left();
                            sent = true;
                            continue;
                        }
                        (Err(SendError::TooLong { .. }), _) => Refusal::TooLarge,
                        _ => Refusal::Congested,
                    }
                }
                Err(cause) => cause.clone(),
            };
            let may_wait = bar.is_none() && !self.abandoned && cause != Refusal::TooLarge;
            if may_wait && !turn.reached(self.holds_until(offered)) {
                self.waiting.push_front((offer, offered));
                break;
            }
            self.backlog.left();
            turn.tell(Event::Refused { tag: offer.tag, cause });
        }
        sent
    }

    /// When to refuse an offer that was made at this time.
    fn holds_until(&self, offered: Stamp) -> Stamp {
        let in_use = self.chosen().filter(|circuit| circuit.role == Role::Active);
        in_use.and_then(|circuit| circuit.lull.holds_until(offered)).into_iter().fold(offered + PATIENCE, Stamp::min)
    }

    fn catch_up_gap(&self, circuit: usize, now: Stamp) -> Duration {
        let cells_per_s = self.circuits[circuit].lane.as_ref().map_or(0, |lane| lane.cells_per_s);
        let crowded = self.choosing.chooser.as_ref().is_some_and(|chooser| chooser.is_crowded());
        backlog::gap(cells_per_s, crowded || self.circuits[circuit].lull.is_wary(now), self.waiting.len())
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
            match (&status, self.chosen().and_then(|circuit| circuit.lane.as_ref())) {
                (Status::Ready(_), Some(lane)) => turn.tell(Event::Ready(lane.outlook())),
                (Status::Blocked { cause, .. }, _) => turn.tell(Event::Blocked(cause.clone())),
                _ => {}
            }
            self.status = status;
        }
    }

    pub(super) fn payload_sent(&mut self, index: usize, trip: Trip, at: Stamp, turn: &mut Turn) {
        let lane = self.circuits[index].lane.as_mut().expect("payload leaves on a lane");
        match lane.flights.get_mut(&trip) {
            Some(Flight::Sent { last_payload, .. }) => *last_payload = at,
            Some(flight @ Flight::Queued(..)) => {
                let (tag, relays) = (flight.tag(), lane.context.relays());
                let id = self.session.as_mut().expect("a lane has a session").number(&lane.context);
                let under = self.leases.current().expect("payload was cleared under a lease").freshness;
                *flight = Flight::Sent {
                    mark: Mark { id, tag, counted: false },
                    under,
                    first_payload: at,
                    last_payload: at,
                    replied: None,
                };
                turn.act(Action::Tell(at, Event::Sent { tag, id, relays, snapshot: under.snapshot }));
            }
            None => {}
        }
    }

    fn flight(&mut self, index: usize, trip: Trip) -> Option<&mut Flight> {
        self.circuits[index].lane.as_mut()?.flights.get_mut(&trip)
    }

    pub(super) fn spoiled(&mut self, index: usize, trip: Trip, flaw: Flaw, turn: &mut Turn) {
        if let Some(Flight::Sent { mark: Mark { tag, counted: counted @ false, .. }, .. }) = self.flight(index, trip) {
            *counted = true;
            let tag = *tag;
            self.count_unproved(tag, self.circuits[index].relays, reason(flaw), turn);
        }
    }

    pub(super) fn replied(&mut self, index: usize, trip: Trip, reply: &[u8], turn: &mut Turn) {
        if let Some(Flight::Sent { mark, replied, .. }) = self.flight(index, trip) {
            *replied = Some(turn.now);
            let reply = codec::decode(reply).unwrap_or(Reply::Failed(Failure::Malformed));
            turn.tell(Event::Replied { tag: mark.tag, reply });
        }
    }

    pub(super) fn finished(&mut self, index: usize, trip: Trip, outcome: Result<Timings, Flaw>, turn: &mut Turn) {
        let circuit = &mut self.circuits[index];
        let Some(lane) = &mut circuit.lane else { return };
        let (mark, under, first_payload, last_payload, replied) = match lane.flights.remove(&trip) {
            Some(Flight::Sent { mark, under, first_payload, last_payload, replied }) => {
                (mark, under, first_payload, last_payload, replied)
            }
            Some(Flight::Queued(offer, offered)) => {
                let place = self.waiting.partition_point(|(_, earlier)| *earlier <= offered);
                return self.waiting.insert(place, (offer, offered));
            }
            None => return,
        };
        // This turn began by looking at the position, after the reply had arrived.
        let measured = match self.watch.expired() {
            Some(_) => Err(Reason::PositionExpired),
            None if turn.now.slept_since(first_payload) => Err(Reason::Suspended),
            None => outcome.map_err(reason),
        };
        let lease_age_ms = self.leases.age_ms(under, turn.now);
        let verdict = measured.map_or_else(Verdict::Unproved, |timings| lane.terms.judge(&timings, lease_age_ms));
        let claim = Claim { seq: mark.id.seq, snapshot: under.snapshot, lease_age_ms, measured };
        self.outbox.push(
            &lane.context,
            claim,
            Mark { counted: mark.counted || !verdict.is_proved(), ..mark },
            replied.unwrap_or(turn.now),
        );
        if let Some(slack_us) = measured.ok().and_then(|timings| slack_us(&lane.terms, &timings)) {
            circuit.lull.timed(slack_us, turn);
        }
        match verdict {
            Verdict::Proved => {
                self.choosing
                    .chooser()
                    .filter(|_| circuit.role == Role::Active)
                    .into_iter()
                    .for_each(|chooser| chooser.proved());
            }
            Verdict::Unproved(_) if mark.counted => {}
            Verdict::Unproved(reason) => {
                let relays = circuit.relays;
                self.count_unproved(mark.tag, relays, reason, turn);
            }
        }
        turn.tell(Event::Ended { tag: mark.tag, id: mark.id, verdict, timings: measured.ok(), last_payload });
        if measured.is_ok() && verdict == Verdict::Unproved(Reason::TooFast) {
            self.expire_position(Expiry::Contradicted, turn);
        }
    }

    /// Counts one Unproved round trip, and stops the circuit through these relays if that passes the limit.
    pub(super) fn count_unproved(&mut self, tag: u64, relays: [PublicKey; 3], reason: Reason, turn: &mut Turn) {
        turn.tell(Event::Counted { tag });
        let Some(session) = &mut self.session else { return };
        session.count_unproved(relays, reason);
        // Only the chosen circuit can still send payload, since every other was retired.
        if self.circuits.iter().any(|circuit| circuit.is_chosen() && session.has_stopped(circuit.relays)) {
            self.leave(crate::chooser::Ending::Stopped, turn);
        }
    }
}
