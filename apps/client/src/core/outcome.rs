//! What becomes of a round trip that has left: its reply, its claim, and what it counts for.

use alibi_base::planted::{Fault, planted};
use alibi_base::{PublicKey, Stamp, codec};
use alibi_onion::client::{Crossings, Flaw, Trip};
use alibi_proof::{Reason, Timings, Verdict};
use alibi_protocol::service::{Failure, Reply};
use alibi_records::receipts::Claim;

use super::Core;
use super::circuit::{Circuit, Role};
use super::flight::{Attempt, Flight, Left, cells};
use super::outbox::Mark;
use super::slack::slack_us;
use super::turn::{Action, Turn};
use crate::{Event, Expiry};

fn reason(flaw: Flaw) -> Reason {
    match flaw {
        Flaw::Lost | Flaw::Stopped => Reason::LostCell,
        Flaw::TimedOut | Flaw::Closed => Reason::TimedOut,
        Flaw::NoToken | Flaw::NoAck | Flaw::NoTrailer => Reason::MissingLegTime,
        // No position makes a hold longer than the time around it, but a clock that stops does.
        Flaw::Impossible => Reason::Suspended,
    }
}

impl Core {
    pub(super) fn payload_sent(&mut self, index: usize, trip: Trip, at: Stamp, turn: &mut Turn) {
        let circuit = &mut self.circuits[index];
        let prover = circuit.prover.as_mut().expect("payload leaves only where there is a prover");
        let Some(flight) = prover.flights.get_mut(&trip) else { return };
        if let Some(left) = &mut flight.left {
            return left.last_payload = at;
        }
        let (tag, relays) = (flight.attempt.offer.tag, prover.context.relays());
        let id = self.session.as_mut().expect("a prover has a session").number(&prover.context);
        let under = self.leases.footing(circuit.leads.own(), &circuit.wire).expect("payload was cleared under a lease");
        flight.left = Some(Left { id, under, first_payload: at, last_payload: at, replied: None, counted: None });
        turn.act(Action::Tell(
            at,
            Event::Sent {
                tag,
                id,
                relays,
                instance: prover.context.context.endpoint.key,
                snapshot: under.freshness.snapshot.number,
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

    /// Takes what her own clock made of a round trip. That can make it Unproved, and never Proved.
    pub(super) fn finished(
        &mut self,
        index: usize,
        trip: Trip,
        outcome: Result<Timings, Flaw>,
        crossings: Box<Crossings>,
        turn: &mut Turn,
    ) {
        let circuit = &mut self.circuits[index];
        let Some(prover) = &mut circuit.prover else { return };
        let Some(flight) = prover.flights.remove(&trip) else { return };
        let Some(Left { first_payload, counted, .. }) = flight.left else { return self.wait_again(flight.attempt) };
        let own = if turn.now.slept_since(first_payload) { Err(Reason::Suspended) } else { outcome.map_err(reason) };
        let queue = own.ok().map(|timings| prover.queue(&timings, &circuit.health.slack));
        let too_fast = own.ok().filter(|timings| prover.is_too_fast(timings));
        let contradicts = too_fast.is_some_and(|timings| prover.is_too_fast_by_both(timings, &crossings));
        let believed =
            own.ok().filter(|_| too_fast.is_none()).map(|own| circuit.wire.dates().forecast(own, &prover.terms));
        let slack_us = believed.and_then(|timings| prover.timed(timings, &mut circuit.health.slack));
        let is_held = matches!(circuit.role, Role::Active | Role::Standby);
        let surprise = slack_us.filter(|_| is_held).is_some_and(|slack_us| circuit.health.timed(slack_us, turn));
        if is_held {
            self.own_link.slack = circuit.health.slack;
        }
        if is_held && too_fast.is_some() {
            circuit.health.doubt(turn);
        }
        prover.service.cells += flight.cells;

        let proves = |timings: &Timings| prover.terms.judge(timings, 0).is_proved();
        match own.ok().filter(proves).map(|own| (own, crossings.way_out(own))) {
            Some((own, Some(way_out))) if proves(&way_out) => self.await_witness(index, flight, own, crossings, turn),
            // No later cell could mend the way out.
            Some((_, way_out)) => self.witnessed(index, flight, way_out.ok_or(Reason::TimedOut), turn),
            None => {
                *match outcome {
                    Ok(_) if slack_us.is_some_and(i32::is_negative) && !surprise => &mut prover.service.narrow,
                    Ok(_) | Err(Flaw::TimedOut | Flaw::Closed) => &mut prover.service.unexplained,
                    Err(_) => &mut prover.service.lost,
                } += u32::from(counted.is_none());
                // Too fast by her clock alone is a stop of that clock.
                self.claim(
                    index,
                    flight,
                    if too_fast.is_some() && !contradicts { Err(Reason::Suspended) } else { own },
                    turn,
                );
            }
        }
        queue.into_iter().for_each(|queue| self.queued(queue, turn.now));
        if contradicts {
            self.expire_position(Expiry::Contradicted, turn);
        }
        self.mind_slowness(turn);
    }

    /// Takes what both ends' clocks make of a round trip that her own would prove.
    pub(super) fn witnessed(
        &mut self,
        index: usize,
        flight: Flight,
        measured: Result<Timings, Reason>,
        turn: &mut Turn,
    ) {
        let circuit = &mut self.circuits[index];
        let Some(prover) = &mut circuit.prover else { return };
        match measured.map(|timings| slack_us(&prover.terms, &timings)) {
            Ok(Some(0..)) => {}
            Ok(Some(slack_us)) if !circuit.health.slack.is_surprise(slack_us) => prover.service.narrow += 1,
            _ => {
                prover.service.unexplained += 1;
                // The planted bug sends on through a detour, which probes would stop as well as the count does.
                if matches!(circuit.role, Role::Active | Role::Standby) && !planted(Fault::PayloadAfterCount) {
                    circuit.health.doubt(turn);
                }
            }
        }
        self.claim(index, flight, measured, turn);
    }

    /// Gives a round trip its one claim, and counts it.
    fn claim(&mut self, index: usize, flight: Flight, measured: Result<Timings, Reason>, turn: &mut Turn) {
        let Circuit { wire, prover: Some(prover), relays, endpoint, leads, .. } = &mut self.circuits[index] else {
            return;
        };
        let Flight { attempt, cells, left: Some(left) } = flight else { return };
        let Left { id, under, first_payload, last_payload, replied, counted } = left;
        let (tag, relays) = (attempt.offer.tag, *relays);
        let lease_age_ms = self.leases.age_ms(under, leads.own(), wire, turn.now);
        let judge = |measured: Result<Timings, Reason>| {
            measured.map_or_else(Verdict::Unproved, |timings| prover.terms.judge(&timings, lease_age_ms))
        };
        let stopped = turn.now.slept_since(first_payload) || wire.dates().stopped_since(first_payload);
        // This turn began by looking at the position, after the reply had arrived.
        let measured = match self.watch.expired() {
            Some(_) => Err(Reason::PositionExpired),
            None if stopped && !judge(measured).is_proved() => Err(Reason::Suspended),
            None => measured,
        };
        let verdict = judge(measured);
        let claim = Claim { seq: id.seq, snapshot: under.freshness.snapshot, lease_age_ms, measured };
        let mark = Mark { id, tag, cells, counted: !verdict.is_proved() };
        let held = first_payload.at_least_since(attempt.offered);
        self.outbox.push(&prover.context, claim, mark, replied.unwrap_or(turn.now), held);

        if let Verdict::Unproved(reason) = verdict {
            let counted = counted.unwrap_or_else(|| {
                turn.tell(Event::Counted { tag });
                self.counts.unproved(relays, reason, cells, turn.now)
            });
            self.counts.ended(relays, counted, cells, turn.now);
        } else {
            prover.service.proved += 1;
            self.lateness.in_time();
            self.prospects.proved(*endpoint);
            self.counts.proved(relays, cells, replied.unwrap_or(turn.now));
            self.progress.chooser().into_iter().for_each(|it| it.proved(&prover.choice, prover.service.proved, cells));
        }

        let wanted = replied.is_none() && !self.abandoned;
        let again = attempt.again(first_payload, prover.memory, turn.now).filter(|_| wanted);
        let retry = again.as_ref().map(|attempt| attempt.offer.tag);
        turn.tell(Event::Ended { tag, id, verdict, timings: measured.ok(), last_payload, cells, retry });
        again.into_iter().for_each(|attempt| self.wait_again(attempt));
        if !verdict.is_proved() {
            self.heed_counts(turn);
        }
    }

    /// Counts the claims that she has withdrawn, before any more payload leaves.
    pub(super) fn count_withdrawn(&mut self, turn: &mut Turn) {
        while let Some((relays, mark)) = self.outbox.next_withdrawn() {
            self.overruled(relays, mark, Reason::PositionExpired, turn);
        }
    }

    /// Counts a round trip that she had taken for Proved.
    pub(super) fn overruled(&mut self, relays: [PublicKey; 3], mark: Mark, reason: Reason, turn: &mut Turn) {
        turn.tell(Event::Counted { tag: mark.tag });
        self.counts.overruled(relays, reason, mark.cells, turn.now);
        self.heed_counts(turn);
    }

    fn wait_again(&mut self, attempt: Attempt) {
        let place = self.waiting.partition_point(|earlier| earlier.since <= attempt.since);
        self.waiting.insert(place, attempt);
    }
}
