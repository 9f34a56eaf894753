//! What becomes of a round trip that has left: its reply, its claim, and what it shows of its circuit.

use std::time::Duration;

use alibi_base::{Stamp, wire};
use alibi_onion::LinkId;
use alibi_onion::client::{Flaw, Passage, Trip};
use alibi_proof::Timings;
use alibi_protocol::service::{Failure, Reply};
use alibi_records::receipts::Link;
use alibi_records::word::KeyStart;

use super::outbox::Mark;
use super::state::Core;
use crate::Event;
use crate::attempt::{Flight, Left};
use crate::congestion::slack::slack_us;
use crate::congestion::traffic::Asked;
use crate::routing::chooser::Ending;
use crate::routing::circuit::{Circuit, Role};
use crate::routing::lookout::Doubt;
use crate::routing::standby;
use crate::turn::{Action, Turn, Wiring, time};

impl Core {
    pub(super) fn payload_sent(&mut self, id: LinkId, trip: Trip, at: Stamp, turn: &mut Turn) {
        self.kernel_took_payload(id, turn);
        let circuit = &mut self.circuits[id];
        let proving = circuit.proving.as_mut().expect("payload leaves only on a circuit that can prove");
        let Some(flight) = proving.flights.get_mut(&trip) else { return };
        if let Some(left) = &mut flight.left {
            left.owed.sent_more(&proving.course);
            return left.last_payload = at;
        }
        let session = self.session.as_mut().expect("a clearance has a session");
        let owed = proving.gate.passed(&proving.course, session, flight.attempt.offer.is_piece, &mut self.counts);
        proving.lookout.sent(owed.id().seq);
        if owed.id().seq == 0 {
            tracing::debug!("the first payload of session {} is leaving", owed.id().session);
        }
        self.streams.leaving(&flight.attempt.offer.request, circuit.endpoint, at);
        let sent = Event::Sent {
            tag: flight.attempt.offer.tag,
            id: owed.id(),
            relays: circuit.relays.clone(),
            instance: circuit.endpoint,
            snapshot: owed.snapshot(),
            shard: session.record().shard,
            waived: session.record().waived.clone(),
        };
        flight.left = Some(Left { owed, first_payload: at, last_payload: at });
        turn.act(Action::Tell(at, sent));
    }

    /// Takes a flaw of a round trip that has yet to end, or its times so far, and counts it if they rule out its proof.
    pub(super) fn foresee(&mut self, id: LinkId, trip: Trip, known: Result<Timings, Flaw>, turn: &mut Turn) {
        let Some(proving) = &mut self.circuits[id].proving else { return };
        let Some(Flight { attempt, cells, left: Some(Left { owed, .. }), ticket }) = proving.flights.get_mut(&trip)
        else {
            return;
        };
        let (was_counted, cells) = (owed.is_counted(), *cells + owed.replied().map_or(proving.reply_cells, |_| 0));
        match known {
            Ok(timings) => owed.take_times(&proving.course, &timings, cells, &mut self.counts, turn.now),
            Err(flaw) => {
                if !owed.is_spoiled() {
                    self.traffic.pace.lane(ticket.is_second).into_iter().for_each(|pace| pace.spoiled(ticket, flaw));
                }
                proving.service.lost += u32::from(!owed.is_spoiled());
                owed.spoil(&proving.course, flaw, cells, &mut self.counts, turn.now);
            }
        }
        if owed.is_counted() && !was_counted {
            turn.tell(Event::Counted { tag: attempt.offer.tag });
            self.heed_counts(turn);
        }
    }

    pub(super) fn timed_so_far(&mut self, id: LinkId, trip: Trip, timings: Timings, likely: &Timings, turn: &mut Turn) {
        let Circuit { proving: Some(proving), wire, health, .. } = &mut self.circuits[id] else { return };
        if let Some(Flight { left: Some(left), .. }) = proving.flights.get_mut(&trip) {
            left.owed.take_hint(&proving.course, likely);
        }
        // Only good news can wait.
        if proving.course.too_slow(likely).is_some() || !proving.queue(likely, &health.slack).is_zero() {
            wire.defer_answers(Duration::ZERO);
        }
        // A count that fades must first get the credit of earlier replies. The doubt holds payload back meanwhile, though
        // not what a kernel has.
        if self.counts.is_strict() || self.circuits[id].link() == Link::Tcp {
            self.foresee(id, trip, Ok(timings), turn);
        }
    }

    pub(super) fn reply_began(&mut self, id: LinkId, trip: Trip) {
        let Some(proving) = &mut self.circuits[id].proving else { return };
        proving.last_replied = proving.last_replied.max(trip);
        if let Some(Flight { left: Some(left), .. }) = proving.flights.get_mut(&trip) {
            left.owed.reply_began(&proving.course);
        }
    }

    pub(super) fn replied(&mut self, id: LinkId, trip: Trip, reply: &[u8], turn: &mut Turn) {
        let endpoint = self.circuits[id].endpoint;
        let Some(proving) = &mut self.circuits[id].proving else { return };
        if let Some(Flight { attempt, cells, left: Some(left), .. }) = proving.flights.get_mut(&trip) {
            left.owed.take_reply(&mut proving.course, turn.now);
            turn.wire(Wiring::Ask(id));
            proving.reply_cells = proving.course.cells(reply);
            *cells += proving.reply_cells;
            let reply = wire::read(reply).unwrap_or(Reply::Failed(Failure::Malformed));
            self.streams.replied(&attempt.offer.request, &reply, proving.instance, turn.now);
            let reply = self.prospects.qualified(endpoint, &attempt.offer.request, reply);
            turn.tell(Event::Replied { tag: attempt.offer.tag, reply });
        }
    }

    /// Takes what a round trip that has ended shows of the path's rate.
    pub(super) fn pace_by(
        &mut self,
        id: LinkId,
        trip: Trip,
        outcome: Result<Timings, Flaw>,
        passage: Passage,
        now: Stamp,
    ) {
        let Circuit { proving: Some(proving), health, relays, .. } = &mut self.circuits[id] else { return };
        let Some(Flight { attempt, ticket, left: Some(_), .. }) = proving.flights.get(&trip) else { return };
        let outcome = outcome.map(|timings| slack_us(&proving.course, &timings));
        if let (true, Ok(Some(spare_us))) = (attempt.offer.is_piece, outcome) {
            health.slack.expect_piece(now);
            health.piece_timed(trip, spare_us);
        }
        let Some(pace) = self.traffic.pace.lane(ticket.is_second) else { return };
        // Replies leave in order, so it is a download's last ones that her own stop keeps back.
        let is_last_fetch = trip >= proving.last_replied && attempt.offer.request.cargo().is_empty();
        match outcome {
            Ok(Some(spare_us)) => pace.answered(*ticket, passage, spare_us, now),
            Err(Flaw::Lost) if is_last_fetch && self.counts.has_stopped(relays) => {}
            Err(Flaw::Lost) => pace.lost(*ticket, passage, now),
            _ => {}
        }
    }

    /// Gives a round trip its one claim. `outcome` has its times, and the endpoint's clock as its reply left.
    pub(super) fn finished(&mut self, id: LinkId, trip: Trip, outcome: Result<(Timings, u64), Flaw>, turn: &mut Turn) {
        let Some(settled) = self.settle(id, trip, outcome) else {
            return self.foresee(id, trip, outcome.map(|(timings, _)| timings), turn);
        };
        let (circuit, outcome) = (&mut self.circuits[id], settled.outcome());
        let Some(Flight { attempt, cells, left, .. }) =
            circuit.proving.as_mut().and_then(|it| it.flights.remove(&trip))
        else {
            return;
        };
        let Left { owed, first_payload, last_payload } = left.expect("only what has left is settled");
        let (tag, claim, replied, was_counted) = (attempt.offer.tag, owed.id(), owed.replied(), owed.is_counted());
        self.learn_from(
            id,
            outcome.map(|(timings, _)| timings),
            (cells, attempt.is_bulk(), first_payload),
            owed.is_spoiled(),
            turn,
        );

        let Circuit { proving: Some(proving), endpoint, wire, .. } = &mut self.circuits[id] else { return };
        let timed = owed.finish(&proving.course, settled, cells, &self.leases, &mut self.counts, turn.now);
        let (verdict, timings) = (timed.verdict(), timed.timings());
        let mark = Mark { id: claim, tag, cells, counted: !verdict.is_proved() };
        self.outbox.rhythm.judged(turn.now);
        self.outbox.push(timed, mark, replied.unwrap_or(turn.now), first_payload.at_least_since(attempt.offered));
        let is_bulk = attempt.is_bulk();
        if !verdict.is_proved() && !proving.course.is_anyway() {
            let late = time(timings.map_or(0, |timings| timings.rtt_us.saturating_sub(proving.least_rtt_us)));
            let doubt = Doubt::new(claim.seq, wire.next_trip(), if is_bulk { cells } else { 1 }, late, turn.now);
            proving.lookout.unproved(doubt, turn.now);
        }
        if verdict.is_proved() {
            if self.profile.item.is_some() {
                self.questions.anchors.extend(proving.course.anchors().iter().flat_map(KeyStart::behind));
            }
            self.waiving.most.get_or_insert_with(|| proving.course.context().context().session.waived.clone());
            proving.lookout.proved(claim.seq);
            proving.lookout.in_time(trip, cells, turn.now);
        } else if !was_counted {
            turn.tell(Event::Counted { tag });
        }
        // One that was to prove nothing has served as well if it came back whole.
        if verdict.is_proved() || proving.course.is_anyway() && outcome.is_ok() {
            proving.service.proved += 1;
            self.traffic.budget.earn(cells);
            self.pause.proved();
            self.traffic.queues.in_time();
            self.prospects.proved(*endpoint);
            self.progress
                .chooser()
                .into_iter()
                .for_each(|it| it.proved(&proving.choice, proving.service.proved, cells));
        }

        let wanted = replied.is_none() && !self.offers.are_abandoned;
        let again = attempt.again(first_payload, proving.memory, turn.now).filter(|_| wanted);
        let retry = again.as_ref().map(|attempt| attempt.offer.tag);
        turn.tell(Event::Ended { tag, id: claim, verdict, timings, last_payload, cells, retry });
        again.into_iter().for_each(|attempt| self.offers.wait_again(attempt));
        if !verdict.is_proved() || self.counts.has_stopped(&self.circuits[id].relays) {
            self.heed_counts(turn);
        }
        // Bulk is slow through her own queue, and would be on any circuit.
        if !is_bulk && let Some(slow) = standby::too_slow(&mut self.circuits, self.traffic.own_link.slow_circuits, turn)
        {
            self.traffic.own_link.slow_circuits += 1;
            self.leave(slow, Ending::Slow, turn);
        }
    }

    /// Takes what a round trip shows of its circuit's health, and of the network's queues.
    fn learn_from(
        &mut self,
        id: LinkId,
        outcome: Result<Timings, Flaw>,
        (cells, is_bulk, left): (u32, bool, Stamp),
        was_spoiled: bool,
        turn: &mut Turn,
    ) {
        let Circuit { proving: Some(proving), health, role, .. } = &mut self.circuits[id] else { return };
        let queue = outcome.ok().map(|timings| proving.queue(&timings, &health.slack));
        let slack_us = outcome.ok().and_then(|timings| proving.timed(timings, &mut health.slack));
        let is_held = matches!(role, Role::Active | Role::Standby);
        // A probe from each of a crowd would only keep its queue standing.
        let left_in_a_queue = self.traffic.door.is_queue_shared().then_some(left);
        let surprise = slack_us.filter(|_| is_held).is_some_and(|us| health.timed_in(left_in_a_queue, us, turn));
        if is_held {
            self.traffic.own_link.slack = health.slack;
        }
        if is_held && outcome.is_ok() && slack_us.is_none() {
            health.doubt(turn);
        }
        let (service, counts) = (&mut proving.service, u32::from(!was_spoiled));
        service.cells += cells;
        match (outcome, slack_us) {
            (_, Some(0..)) => {}
            (_, Some(_)) if !surprise => service.narrow += counts,
            (Ok(_) | Err(Flaw::TimedOut | Flaw::Closed), _) => service.unexplained += counts,
            (Err(_), _) => service.lost += counts,
        }
        if let Some(queue) = queue {
            let asked = if slack_us >= Some(0) { Asked::Proved } else { Asked::InDoubt };
            self.traffic.answered(if is_bulk { Asked::Bulk } else { asked }, queue, turn);
        }
    }
}
