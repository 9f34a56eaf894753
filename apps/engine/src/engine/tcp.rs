//! Circuits that reach their entries by TCP: turning to them, their connections' news, and the verdicts that wait.

use std::time::Duration;

use alibi_base::Heard;
use alibi_base::Stamp;
use alibi_onion::LinkId;
use alibi_onion::client::{Cause, Ending, Trip};
use alibi_prover::{Outcome, Settled};
use alibi_records::receipts::Link;

use super::state::Core;
use crate::attempt::Attempt;
use crate::routing::circuit::{Circuit, Role};
use crate::turn::Turn;

/// A circuit ends if its entry's report is later than this, which leaves time for a few resends.
const REPORT_PATIENCE: Duration = Duration::from_secs(3);
/// A message waits for the verdicts of those before it no longer than this, and only while fewer than so many others wait.
const VERDICT_WAIT: (Duration, usize) = (Duration::from_secs(1), 8);

impl Core {
    /// Takes what the connection of a [`Wiring::Connect`](crate::Wiring) has brought, all of it and in order.
    pub fn receive_by_tcp(&mut self, id: LinkId, heard: Heard<'_>, now: Stamp) {
        let circuit = self.circuits.get_mut(id);
        match (heard, circuit) {
            (Heard::Datagram(datagram), circuit) => {
                circuit.and_then(|it| it.proving.as_mut()).into_iter().for_each(|it| it.course.received_by_tcp());
                self.take_datagram(id, datagram, now);
            }
            (Heard::Report { own, far }, Some(Circuit { proving: Some(proving), .. })) => {
                proving.course.report(own, far)
            }
            (Heard::Acknowledged(count), Some(Circuit { proving: Some(proving), .. })) => {
                proving.course.acknowledged(count)
            }
            (Heard::Ended, Some(circuit)) => circuit.is_cut = true,
            _ => {}
        }
    }

    pub(super) fn mind_connections(&mut self, turn: &mut Turn) {
        match self.way.mind(&self.circuits, turn) {
            Some(Link::Tcp) => self.turn_to_tcp(),
            Some(Link::Udp) => {
                self.leave_all_gently(turn);
                // What she waived for her connection's sake, she can prove again.
                (!turn.shared.counts_resends).then(|| self.progress.restart());
            }
            None => {}
        }
        for id in Vec::from_iter(self.circuits.iter().filter(|it| it.link() == Link::Tcp).map(Circuit::id)) {
            let circuit = &mut self.circuits[id];
            let awaited = circuit.proving.as_ref().and_then(|proving| proving.course.unreported().next());
            if circuit.role != Role::Gone
                && (circuit.is_cut || awaited.is_some_and(|it| turn.reached(it + REPORT_PATIENCE)))
            {
                circuit.wire.close();
                self.closed(id, &Ending::Hop { hop: 0, cause: Cause::Silent }, turn);
            }
            let unsettled = self.circuits[id].proving.as_mut().map(|proving| std::mem::take(&mut proving.unsettled));
            unsettled.into_iter().flatten().for_each(|(trip, outcome)| self.finished(id, trip, outcome, turn));
        }
    }

    /// Whether a message is to wait, since those before it could yet stop its circuit. One that stops while her kernel holds
    /// payload is reset, and its last round trips then raise an alert. See `journal/all-clear.md`.
    pub(super) fn awaits_earlier(&self, circuit: &Circuit, attempt: &Attempt, turn: &mut Turn) -> bool {
        let flights = circuit.proving.iter().flat_map(|proving| proving.flights.values());
        let undecided = flights.filter(|flight| flight.left.as_ref().is_none_or(|left| !left.owed.is_counted()));
        circuit.link() == Link::Tcp
            && attempt.is_message()
            && self.offers.waiting.len() < VERDICT_WAIT.1
            && !self.counts.has_room_for(&circuit.relays, undecided.filter(|it| !it.attempt.is_bulk()).count())
            && !turn.reached(attempt.since + VERDICT_WAIT.0)
    }

    /// The silence was her network's, so what it has taught her of relays and queues is wrong.
    fn turn_to_tcp(&mut self) {
        self.circuits.iter_mut().filter(|it| it.link() == Link::Udp).for_each(Circuit::close);
        self.progress.restart();
        self.forget_path();
    }

    /// A round trip's outcome, if it is final. Otherwise it is kept for the next turn. One that never left waits again.
    pub(super) fn settle(&mut self, id: LinkId, trip: Trip, outcome: Outcome) -> Option<Settled> {
        let Circuit { wire, proving: Some(proving), .. } = &mut self.circuits[id] else { return None };
        let Some(left) = &proving.flights.get(&trip)?.left else {
            self.offers.wait_again(proving.flights.remove(&trip)?.attempt);
            return None;
        };
        let settled = left.owed.settle(&proving.course, wire, outcome);
        if let Some(settled) = settled.as_ref().filter(|_| outcome.is_ok()) {
            self.traffic.pace.settled(proving.flights[&trip].cells, settled.outcome().is_err());
        }
        proving.unsettled.extend(settled.is_none().then_some((trip, outcome)));
        settled
    }
}
