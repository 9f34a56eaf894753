//! When payload may leave.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::{LinkId, SendError};
use alibi_protocol::advice::Cause;
use alibi_protocol::service::{MessageId, Request};
use alibi_prover::Clearance;

use super::rhythm::Overlap;
use super::state::{Core, Phase, Status};
use crate::attempt::{Attempt, Flight, PATIENCE};
use crate::congestion::backlog;
use crate::congestion::pacer::Ticket;
use crate::congestion::traffic::Traffic;
use crate::routing::circuit::{Circuit, Role};
use crate::turn::{Action, DriverState, Turn};
use crate::{Event, Offer, Refusal};

const MOST_WAITING: usize = 1024;
/// How long all but the newest wait, once the client has said that it is blocked. More would only store up a surge for
/// the end of the trouble.
const BLOCKED_PATIENCE: Duration = Duration::from_secs(1);
/// After a queue, a message that has waited this long gives way to fresh ones, which can still be Proved and saved in time.
const STALE: Duration = Duration::from_secs(3);
/// The time that a lease and a circuit may take, once the network answers again.
const COMEBACK: Duration = Duration::from_secs(3);

impl Core {
    /// Returns whether it calls for a turn.
    pub fn offer(&mut self, offer: Offer, now: Stamp, shared: &mut DriverState) -> bool {
        self.rouse(now);
        self.offers.are_awaited = false;
        self.streams.offered(&offer.request, now);
        let is_message = matches!(offer.request, Request::Message { .. });
        let messages = self.offers.waiting.partition_point(|it| !it.is_bulk());
        let is_excess =
            is_message && !self.traffic.door.admits(messages, self.circuits.in_role(Role::Active).is_some(), now);
        let cause = match &self.status {
            _ if self.phase != Phase::Open => Refusal::Closed,
            // Streams keep to their window.
            _ if is_message && messages >= MOST_WAITING => Refusal::Congested,
            Status::Blocked { cause, barred: true } => cause.clone(),
            // Neither this nor one behind another that is held needs a turn. A burst's turns would take much of the machine.
            _ if is_excess => Refusal::Crowded,
            _ => {
                let is_held = (self.traffic.expects_queues(now) || self.traffic.budget.is_unheard())
                    && self.offers.waiting.front().is_some_and(Attempt::is_message);
                shared.offers += 1;
                self.offers.wait_again(Attempt {
                    offer,
                    offered: now,
                    since: now,
                    number: shared.offers,
                    earlier: None,
                });
                let lacks_verdict = self.circuits.iter().any(|circuit| circuit.wire.untimed().next().is_some());
                let overlap = Overlap { lacks_reply: self.circuits.have_flights(), lacks_verdict };
                self.outbox.offered(is_message, overlap, now);
                self.offers.backlog.offered();
                return !is_held;
            }
        };
        shared.actions.push(Action::Tell(now, Event::Refused { tag: offer.tag, cause }));
        false
    }

    /// What makes waiting pointless.
    fn bar(&self, turn: &mut Turn) -> Option<Refusal> {
        let active = self.circuits.in_role(Role::Active).map(|id| self.circuits[id].endpoint);
        let inbox = active.and_then(|endpoint| self.questions.fault_at(endpoint));
        let is_calling = self.circuits.iter().any(|circuit| circuit.role != Role::Gone);
        let forbidden = self.dialer.has_nowhere_to_go(turn).filter(|_| !is_calling);
        self.session_bar(turn).or(inbox).or(forbidden).or_else(|| {
            match self.progress.refusal.clone()? {
                // Circuits that break say less than why none at all will open.
                Refusal::Plan(plan) if plan.cause == Cause::ProbesFail && self.control().is_none() => {
                    self.dialer.trouble(self.is_ipv6_only(), turn.now)
                }
                // Nor does a node's silence say anything of that node while no relay answers her.
                Refusal::Plan(plan) if plan.cause == Cause::NoPlanner && self.is_offline(turn) => {
                    Some(Refusal::NoRelayAnswers)
                }
                refusal => Some(refusal),
            }
        })
    }

    fn is_offline(&self, turn: &Turn) -> bool {
        self.dialer.trouble(self.is_ipv6_only(), turn.now) == Some(Refusal::NoRelayAnswers)
    }

    /// Names what is silent or slow, in place of the broken circuits or the old lease that come of that.
    fn traced(&self, cause: Refusal, now: Stamp) -> Refusal {
        let was_cut_off = self.dialer.is_cut_off || now < self.dialer.back_at + COMEBACK;
        let is_vague = match &cause {
            Refusal::Plan(plan) => plan.cause == Cause::ProbesFail,
            Refusal::NoLease => was_cut_off && self.renewal.leaseless.is_empty(),
            other => *other == Refusal::NoCircuit,
        };
        if !is_vague {
            return cause;
        }
        let heard = || self.circuits.iter().filter(|circuit| circuit.is_open() && !circuit.health.is_silent());
        let reaches = |hers| heard().any(|circuit| self.is_her_bureau(circuit.endpoint) == hers);
        match self.dialer.trouble(self.is_ipv6_only(), now).filter(|_| self.dialer.is_cut_off) {
            Some(trouble) if trouble != Refusal::NoCircuit => trouble,
            // Another bureau may be serving her plans. Only its answers show that the silence is not her own link's.
            _ if self.bureau_was_silent && reaches(false) && !reaches(true) => Refusal::BureauSilent,
            _ if self.traffic.queues.is_crawling => Refusal::RelaysAnswerLate,
            _ if was_cut_off => Refusal::NoCircuit,
            _ => cause,
        }
    }

    /// The circuit on which payload may leave now, or what is being waited for.
    fn ready_circuit(&self, turn: &Turn) -> Result<LinkId, Refusal> {
        if turn.shared.store_failing {
            return Err(turn.shared.unread.clone().map_or(Refusal::Storage, Refusal::HomeUnread));
        }
        self.control()
            .ok_or_else(|| self.dialer.trouble(self.is_ipv6_only(), turn.now).unwrap_or(Refusal::NoCircuit))?;
        let no_lease = || self.renewal.trouble();
        if !self.leases.is_usable(turn.now) {
            return Err(no_lease());
        }
        let no_circuit = || match self.progress.chooser.as_ref().and_then(|chooser| chooser.trouble()) {
            Some(cause) => cause.clone().into(),
            None => Refusal::NoCircuit,
        };
        let id = self.circuits.in_role(Role::Active).ok_or_else(no_circuit)?;
        let circuit = &self.circuits[id];
        if !circuit.health.is_fit() {
            return Err(if circuit.health.is_silent() { Refusal::NoCircuit } else { Refusal::CircuitLate });
        }
        let lease = circuit.proving.as_ref().and_then(|it| self.leases.fresh_for(&it.course, &circuit.wire, turn.now));
        if lease.is_none() || !self.listed.has_all(circuit.relays.iter().copied(), self.leases.snapshot()) {
            return Err(no_lease());
        }
        let now = circuit.moment(turn.now).ok_or(Refusal::NoCircuit)?;
        if !self.offers.waiting.is_empty() && self.session.as_ref().and_then(|session| session.as_open(now)).is_none() {
            return Err(Refusal::NotOpened(self.outbox.trouble()));
        }
        self.questions.trouble(circuit.endpoint).map_or(Ok(()), Err)?;
        let full = self.outbox.full(self.traffic.is_swamped(turn.now), turn.now);
        full.map_or(Ok(id), |why| Err(Refusal::OutboxFull(why)))
    }

    /// The prover's word that payload may leave on a circuit that is fit, and ends at a bureau that she allows.
    pub(super) fn clearance(&self, circuit: &Circuit, now: Stamp) -> Option<Clearance> {
        let proving = circuit.proving.as_ref().filter(|_| circuit.health.is_fit())?;
        let (course, wire) = (&proving.course, &circuit.wire);
        (!self.may_be_stopped_with_another(circuit)).then_some(())?;
        self.profile.bureaus.allows(&course.context().context().endpoint_name).then_some(())?;
        let owed = proving.flights.values().filter_map(|flight| Some(&flight.left.as_ref()?.owed));
        let (lease, session) =
            (self.leases.fresh_for(course, wire, now)?, self.session.as_ref()?.as_open(circuit.moment(now)?)?);
        Clearance::new(course, lease, session, self.counts.carrying(course, wire, owed, now)?)
    }

    /// Has the attempts wait again that a circuit holds for its pace or a cue, if they should no longer leave by it.
    pub(super) fn take_back(&mut self, now: Stamp) {
        if !self.circuits.iter().any(|circuit| circuit.has_flights() && circuit.wire.has_unsent()) {
            return;
        }
        for id in self.circuits.ids() {
            let circuit = &self.circuits[id];
            let flights = circuit.proving.iter().flat_map(|proving| &proving.flights);
            let mut unsent = Vec::from_iter(flights.filter(|(_, flight)| flight.left.is_none()));
            let is_in_use =
                |flight: &Flight| circuit.role == if flight.ticket.is_second { Role::Standby } else { Role::Active };
            if !unsent.is_empty() && self.clearance(circuit, now).is_some() {
                unsent.retain(|(_, it)| !is_in_use(it) || !self.offers.is_wanted(&it.attempt, &self.streams));
            }
            for trip in BTreeSet::from_iter(unsent.into_iter().map(|(trip, _)| *trip)) {
                self.circuits[id].take_back(trip).into_iter().for_each(|attempt| self.offers.wait_again(attempt));
            }
        }
    }

    /// Resends, the rest of a request and one that waits for its cue need a clearance, as a new one does. Where there is
    /// none, it may be verdicts that are lacking, so those wait no longer.
    pub(super) fn set_gates(&mut self, turn: &Turn) {
        for id in self.circuits.ids() {
            let circuit = Some(&self.circuits[id]).filter(|it| it.has_flights() && !turn.shared.store_failing);
            let clearance = circuit.and_then(|circuit| self.clearance(circuit, turn.now));
            let Circuit { wire, proving, role, .. } = &mut self.circuits[id];
            let is_unhurried = clearance.is_some()
                && *role == Role::Active
                && self.phase == Phase::Open
                && !self.offers.are_awaited
                && proving.as_ref().is_some_and(|proving| proving.has_served_well());
            wire.defer_answers(if is_unhurried { self.outbox.rhythm.verdict_wait() } else { Duration::ZERO });
            proving.iter_mut().zip([clearance]).for_each(|(proving, clearance)| proving.gate.set(wire, clearance));
        }
    }

    /// Opens the session as soon as an offer waits on a circuit, so that the log has saved that by the time that
    /// it is timed. A client that is never asked to send leaves nothing in the log, and nor does one whose home could not keep
    /// the closing count.
    fn open_session(&mut self, turn: &Turn) -> Option<()> {
        (!self.offers.waiting.is_empty() && !turn.shared.store_failing).then_some(())?;
        let (open, early) = (self.circuits.in_role(Role::Active).or_else(|| self.control()), self.early());
        let (session, (_, proving)) = (self.session.as_mut()?, self.circuits.chosen().next()?);
        let (identity, course) = (&self.profile.identity, &proving.course);
        self.outbox.open_session(match open {
            Some(id) => session.open(identity, course, self.circuits[id].moment(turn.now)?)?,
            None => early.and_then(|_| session.open_early(identity, course, turn.now))?,
        });
        Some(())
    }

    /// Sends or refuses the offers that wait.
    pub(super) fn dispatch(&mut self, turn: &mut Turn) {
        self.open_session(turn);
        let bar = self.bar(turn);
        let ready =
            bar.clone().map_or_else(|| self.ready_circuit(turn), Err).map_err(|cause| self.traced(cause, turn.now));
        self.report(&ready, bar.is_some(), turn);
        if let (Err(Refusal::OutboxFull(_)), Some(active)) = (&ready, self.circuits.in_role(Role::Active))
            && self.traffic.queues.is_trace_due(turn)
        {
            self.circuits[active].wire.ping(0);
        }
        match ready.as_ref().ok().and_then(|&id| self.circuits[id].path()) {
            Some(path) => self.traffic.pace.follow(path),
            None => self.offers.backlog.hold(),
        }
        let second =
            (ready.is_ok() && self.traffic.pace.wants_second()).then(|| self.second_circuit(turn.now)).flatten();
        self.traffic.pace.lane(true).zip(second).into_iter().for_each(|(pace, (_, path))| pace.follow(path));
        while let Some(attempt) = self.offers.waiting.pop_front() {
            let (attempt, cause) = match &ready {
                Ok(id) => match self.send(*id, attempt, turn).and_then(|refused| match (refused, second) {
                    ((attempt, Refusal::Congested), Some((second, _))) if attempt.offer.is_piece => {
                        self.send(second, attempt, turn)
                    }
                    (refused, _) => Some(refused),
                }) {
                    None => {
                        self.offers.backlog.left();
                        continue;
                    }
                    Some(refused) => refused,
                },
                Err(cause) => (attempt, cause.clone()),
            };
            // A retry sits out a back-off or a pause, since its refusal would leave her not knowing if it arrived.
            let is_retry = attempt.earlier.is_some();
            let hopeless = bar.as_ref().is_some_and(|bar| {
                !is_retry
                    || !matches!(
                        bar,
                        Refusal::Plan(_) | Refusal::AnchorDown | Refusal::WaivesNoMore(_) | Refusal::Paused(_)
                    )
            }) || self.offers.are_abandoned
                || matches!(cause, Refusal::TooLarge | Refusal::BureauChanged);
            if !hopeless && !turn.reached(attempt.since + self.patience(&attempt, &cause, turn.now)) {
                self.offers.waiting.push_front(attempt);
                break;
            }
            self.traffic.door.refused(turn.now);
            self.offers.refuse(&attempt, cause, turn);
        }
        if ready.is_ok() && self.streams.has_had_any() {
            let flow = self.traffic.pace.flow();
            if std::mem::replace(&mut self.traffic.flow, flow) != flow {
                turn.tell(Event::Flow(flow));
            }
        }
    }

    /// How long the foremost attempt may wait for that cause, with the others behind it.
    fn patience(&self, attempt: &Attempt, cause: &Refusal, now: Stamp) -> Duration {
        let Traffic { door, queues, .. } = &self.traffic;
        let newer = self.offers.newest_message().filter(|_| attempt.is_message());
        // Messages that came together are late together, and refusing the first would bring the last in no sooner.
        let is_fresher =
            |newest: &Attempt| attempt.offered + STALE / 3 < newest.offered && now < newest.offered + STALE;
        match newer {
            _ if attempt.earlier.is_some() => PATIENCE,
            _ if attempt.is_message() && door.overflows(attempt.offered) && *cause != Refusal::Congested => {
                Duration::ZERO
            }
            Some(_) if let Some(patience) = door.patience(now) => patience,
            _ if matches!(self.status, Status::Blocked { .. }) && !self.offers.waiting.is_empty() => BLOCKED_PATIENCE,
            Some(newest) if queues.has_met_one(now) && is_fresher(newest) => STALE,
            _ => PATIENCE,
        }
    }

    /// Hands an attempt to a circuit, or gives it back with the reason.
    fn send(&mut self, id: LinkId, attempt: Attempt, turn: &mut Turn) -> Option<(Attempt, Refusal)> {
        // All else was found in order, so only awaited verdicts can be why there is none.
        let Some(clearance) = self.clearance(&self.circuits[id], turn.now) else {
            return Some((attempt, Refusal::AwaitsVerdicts));
        };
        if self.awaits_earlier(&self.circuits[id], &attempt, turn) {
            return Some((attempt, Refusal::AwaitsVerdicts));
        }
        if self.asks_for_service(id, &attempt.offer.request, turn) {
            return Some((attempt, Refusal::InboxDown));
        }
        let message = attempt.is_message().then(|| {
            let provings = self.circuits.iter().filter_map(|circuit| circuit.proving.as_ref());
            let unfinished = provings
                .flat_map(|proving| proving.flights.values())
                .map(|flight| &flight.attempt)
                .chain(&self.offers.waiting);
            MessageId { number: attempt.number, floor: unfinished.map(|it| it.number).fold(attempt.number, u64::min) }
        });
        let circuit = &mut self.circuits[id];
        let proving = circuit.proving.as_mut().expect("payload is cleared only where there is a proving");
        if !attempt.may_leave(proving.memory, turn.now)
            || self.streams.is_elsewhere(&attempt.offer.request, circuit.endpoint, turn.now)
        {
            return Some((attempt, Refusal::BureauChanged));
        }
        // More payload would only be spoiled, or lost, with that which is overdue.
        if attempt.is_message() && circuit.wire.has_query() && self.traffic.budget.is_unheard() {
            return Some((attempt, Refusal::ReplyOverdue));
        }
        if attempt.is_message() && !self.traffic.allows_message(turn) {
            return Some((attempt, Refusal::Crowded));
        }
        let with_others =
            proving.choice.is_crowded() || circuit.built < attempt.since && !self.traffic.door.is_in_a_crowd(turn.now);
        let gap = backlog::gap(proving.cells_per_s, with_others, &attempt, &self.offers.waiting, turn.now);
        let paced = proving.paced_cells(&attempt);
        let is_second = circuit.role == Role::Standby;
        if !self.traffic.pace.lane(is_second).is_some_and(|pace| pace.allows(paced, &mut circuit.wire, turn))
            || attempt.is_message() && !self.offers.backlog.may_send(gap, turn)
        {
            return Some((attempt, Refusal::Congested));
        }
        self.traffic.door.spend(f32::from(attempt.is_message()), turn.now);
        let request = attempt.offer.request.encode(message);
        let cells = proving.course.cells(&request);
        match proving.gate.send(&mut circuit.wire, clearance, request, attempt.offer.tag, turn.now) {
            Ok(trip) => {
                let pace = self.traffic.pace.lane(is_second).expect("it has just allowed this");
                let ticket = Ticket { is_second, ..pace.take(paced.max(cells), &attempt, &mut circuit.wire, turn.now) };
                if ticket.is_bulk && ticket.was_held {
                    circuit.wire.keep_cueing(pace.cueing(&ticket, cells, turn.now), turn.now);
                }
                proving.flights.insert(trip, Flight { attempt, cells, left: None, ticket }).and(None)
            }
            Err(SendError::TooLong { .. }) => Some((attempt, Refusal::TooLarge)),
            Err(_) => Some((attempt, Refusal::Congested)),
        }
    }

    fn report(&mut self, ready: &Result<LinkId, Refusal>, barred: bool, turn: &mut Turn) {
        let status = match (ready, &self.status) {
            (Ok(id), _) => Status::Ready(*id),
            (Err(_), Status::Ready(_)) if !barred => Status::Waiting(turn.after(PATIENCE)),
            (Err(_), Status::Waiting(until)) if !barred && !turn.reached(*until) => return,
            // A bar that has just been lifted earns the usual time.
            (Err(_), Status::Blocked { barred: true, .. }) if !barred => Status::Waiting(turn.after(PATIENCE)),
            (Err(cause), _) => Status::Blocked { cause: cause.clone(), barred },
        };
        if status != self.status {
            match (&status, ready.as_ref().ok().and_then(|id| self.circuits[*id].proving.as_ref())) {
                (Status::Ready(id), Some(proving)) => {
                    let circuit = &self.circuits[*id];
                    turn.tell(Event::Ready(proving.outlook(
                        &circuit.path().unwrap_or_default(),
                        circuit.wire.cue_time(),
                        circuit.link(),
                    )))
                }
                (Status::Blocked { cause, .. }, _) => turn.tell(Event::Blocked(cause.clone())),
                _ => {}
            }
            self.status = status;
        }
    }
}
