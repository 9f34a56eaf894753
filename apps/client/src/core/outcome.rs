//! What becomes of a round trip that has left: its reply, its claim, and what it counts for.

use alibi_base::{Stamp, codec};
use alibi_onion::client::{Flaw, Trip};
use alibi_proof::{Reason, Timings, Verdict};
use alibi_protocol::service::{Failure, Reply};
use alibi_records::receipts::Claim;

use super::Core;
use super::circuit::Role;
use super::flight::{Attempt, Flight, Left, cells};
use super::outbox::Mark;
use super::turn::{Action, Turn};
use crate::{Event, Expiry};

fn reason(flaw: Flaw) -> Reason {
    match flaw {
        Flaw::Lost | Flaw::Stopped => Reason::LostCell,
        Flaw::TimedOut | Flaw::Closed => Reason::TimedOut,
        Flaw::NoToken | Flaw::NoAck | Flaw::NoTrailer => Reason::MissingLegTime,
        Flaw::Impossible => Reason::TooFast,
    }
}

impl Core {
    pub(super) fn payload_sent(&mut self, index: usize, trip: Trip, at: Stamp, turn: &mut Turn) {
        let prover = self.circuits[index].prover.as_mut().expect("payload leaves only where there is a prover");
        let Some(flight) = prover.flights.get_mut(&trip) else { return };
        if let Some(left) = &mut flight.left {
            return left.last_payload = at;
        }
        let (tag, relays) = (flight.attempt.offer.tag, prover.context.relays());
        let id = self.session.as_mut().expect("a prover has a session").number(&prover.context);
        let under = self.leases.current().expect("payload was cleared under a lease").freshness;
        flight.left = Some(Left { id, under, first_payload: at, last_payload: at, replied: None, counted: None });
        turn.act(Action::Tell(
            at,
            Event::Sent {
                tag,
                id,
                relays,
                instance: prover.context.context.endpoint.key,
                snapshot: under.snapshot.number,
                shard: prover.context.context.session.shard,
            },
        ));
    }

    pub(super) fn spoiled(&mut self, index: usize, trip: Trip, flaw: Flaw, turn: &mut Turn) {
        let Some(prover) = &mut self.circuits[index].prover else { return };
        if let Some(Flight { attempt, cells, left: Some(left @ Left { counted: None, .. }) }) =
            prover.flights.get_mut(&trip)
        {
            let cells = *cells + if left.replied.is_some() { 0 } else { prover.reply_cells };
            left.counted = Some(self.counts.unproved(prover.context.relays(), reason(flaw), cells, turn.now));
            prover.service.lost += 1;
            turn.tell(Event::Counted { tag: attempt.offer.tag });
            self.heed_counts(turn);
        }
    }

    pub(super) fn replied(&mut self, index: usize, trip: Trip, reply: &[u8], turn: &mut Turn) {
        let Some(prover) = &mut self.circuits[index].prover else { return };
        if let Some(Flight { attempt, cells: all, left: Some(left) }) = prover.flights.get_mut(&trip) {
            (left.replied, prover.reply_cells) = (Some(turn.now), cells(reply));
            *all += prover.reply_cells;
            let reply = codec::decode(reply).unwrap_or(Reply::Failed(Failure::Malformed));
            self.streams.replied(&attempt.offer.request, &reply);
            turn.tell(Event::Replied { tag: attempt.offer.tag, reply });
        }
    }

    pub(super) fn finished(&mut self, index: usize, trip: Trip, outcome: Result<Timings, Flaw>, turn: &mut Turn) {
        let circuit = &mut self.circuits[index];
        let Some(prover) = &mut circuit.prover else { return };
        let Some(Flight { attempt, cells, left }) = prover.flights.remove(&trip) else { return };
        let Some(Left { id, under, first_payload, last_payload, replied, counted }) = left else {
            return self.wait_again(attempt);
        };
        // This turn began by looking at the position, after the reply had arrived.
        let measured = match self.watch.expired() {
            Some(_) => Err(Reason::PositionExpired),
            None if turn.now.slept_since(first_payload) || self.clocks.may_have_stopped_since(first_payload) => {
                Err(Reason::Suspended)
            }
            None => outcome.map_err(reason),
        };
        let (tag, relays, lease_age_ms) = (attempt.offer.tag, circuit.relays, self.leases.age_ms(under, turn.now));
        let verdict = measured.map_or_else(Verdict::Unproved, |timings| prover.terms.judge(&timings, lease_age_ms));
        let claim = Claim { seq: id.seq, snapshot: under.snapshot, lease_age_ms, measured };
        let mark = Mark { id, tag, cells, counted: !verdict.is_proved() };
        let held = first_payload.at_least_since(attempt.offered);
        self.outbox.push(&prover.context, claim, mark, replied.unwrap_or(turn.now), held);

        let queue = measured.ok().map(|timings| prover.queue(&timings, &circuit.health.slack));
        let slack_us = measured.ok().and_then(|timings| prover.timed(timings, &mut circuit.health.slack));
        let is_held = matches!(circuit.role, Role::Active | Role::Standby);
        let surprise = slack_us.filter(|_| is_held).is_some_and(|slack_us| circuit.health.timed(slack_us, turn));
        if is_held {
            self.own_link.slack = circuit.health.slack;
        }
        prover.service.cells += cells;
        if let Verdict::Unproved(reason) = verdict {
            let counted = counted.unwrap_or_else(|| {
                *match outcome {
                    Ok(_) if slack_us.is_some_and(i32::is_negative) && !surprise => &mut prover.service.narrow,
                    Ok(_) | Err(Flaw::TimedOut | Flaw::Closed) => &mut prover.service.unexplained,
                    Err(_) => &mut prover.service.lost,
                } += 1;
                turn.tell(Event::Counted { tag });
                self.counts.unproved(relays, reason, cells, turn.now)
            });
            self.counts.ended(relays, counted, cells, turn.now);
        } else {
            prover.service.proved += 1;
            self.lateness.in_time();
            self.prospects.proved(circuit.endpoint);
            self.counts.proved(relays, cells, replied.unwrap_or(turn.now));
            self.progress.chooser().into_iter().for_each(|it| it.proved(&prover.choice, prover.service.proved, cells));
        }

        let wanted = replied.is_none() && !self.abandoned;
        let again = attempt.again(first_payload, prover.process, turn.now).filter(|_| wanted);
        let retry = again.as_ref().map(|attempt| attempt.offer.tag);
        turn.tell(Event::Ended { tag, id, verdict, timings: measured.ok(), last_payload, cells, retry });
        queue.into_iter().for_each(|queue| self.queued(queue, turn.now));
        again.into_iter().for_each(|attempt| self.wait_again(attempt));
        if measured.is_ok() && verdict == Verdict::Unproved(Reason::TooFast) {
            self.expire_position(Expiry::Contradicted, turn);
        }
        if !verdict.is_proved() {
            self.heed_counts(turn);
        }
        self.mind_slowness(turn);
    }

    fn wait_again(&mut self, attempt: Attempt) {
        let place = self.waiting.partition_point(|earlier| earlier.since <= attempt.since);
        self.waiting.insert(place, attempt);
    }
}
