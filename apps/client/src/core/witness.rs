//! Having the endpoint's clock bear out a round trip before it is judged, since either end's may have stopped.
//!
//! That takes a cell that came shortly before the request left, and one that leaves after the reply has come. Each adds
//! the clocks' drift for as long as it is apart from the payload, so the less time a circuit has to spare, the nearer
//! they must be.
//!
//! Both may have stopped together, so a proof also waits until the endpoint has had third clocks check its own.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::client::{Crossing, Crossings, LATER_CELLS};
use alibi_proof::{Reason, Timings};
use alibi_protocol::advice::Cause;

use super::circuit::{Circuit, Role};
use super::flight::Flight;
use super::turn::{Turn, time};
use super::{Core, Phase};
use crate::Refusal;

/// Two clocks drift apart by at most one part in this many.
pub const DRIFT_PART: u32 = 2_500;
/// The least and the most time for which the last cell that came serves a request.
const SERVES: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(20)];
/// How long a round trip may wait for the next request to be its later cell. It is Unproved if the circuit dies meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// Unanswered questions are repeated at times that double this often, and for this long.
const MOST_DOUBLINGS: u8 = 3;
const PATIENCE: Duration = Duration::from_secs(6);
/// What a check may take beyond twice as long as the endpoint last said.
const CHECK_WAIT: Duration = Duration::from_millis(100);

/// A circuit's round trips that her own clock would prove, oldest first.
#[derive(Default)]
pub struct Witness {
    pending: Vec<Pending>,
    /// The latest forward cell whose arrival has been taken into account.
    edition: Option<Stamp>,
    /// When a question that holds up a request is overdue.
    comparing: Option<Stamp>,
}

struct Pending {
    flight: Flight,
    own: Timings,
    crossings: Box<Crossings>,
    ended: Stamp,
    /// When its latest question was put, and when the answer is overdue.
    asked: Stamp,
    overdue: Stamp,
    repeats: u8,
    answers: u8,
    /// What the latest answer bore out.
    borne_out: Option<Timings>,
    /// Once that proves: the cell up to whose arrival the endpoint's clock must be checked.
    rests_on: Option<Crossing>,
    /// How long its questions may wait for a request to serve in their place.
    wait: Duration,
}

impl Witness {
    pub fn is_waiting(&self) -> bool {
        !self.pending.is_empty()
    }
}

impl Pending {
    fn ask(&mut self, circuit: &mut alibi_onion::ClientCircuit, wait: Duration, turn: &mut Turn) {
        circuit.check_clocks(turn.now + wait);
        let check = circuit.dates().check_time();
        let check = if check.is_zero() { check } else { CHECK_WAIT + 2 * check };
        let timeout = circuit.timeout() * (1 << self.repeats.min(MOST_DOUBLINGS));
        (self.asked, self.overdue) = (turn.now, turn.after(wait + check + timeout));
    }
}

/// The time in which the clocks can drift apart by a circuit's slack.
fn drifts_in(circuit: &Circuit) -> Duration {
    time(circuit.health.slack.mean_us()) * DRIFT_PART
}

impl Core {
    /// Takes a round trip that is Proved if the endpoint's clock agrees.
    pub(super) fn await_witness(
        &mut self,
        index: usize,
        flight: Flight,
        own: Timings,
        crossings: Box<Crossings>,
        turn: &mut Turn,
    ) {
        let circuit = &mut self.circuits[index];
        let more_will_leave = self.outbox.is_gathering() && self.phase == Phase::Open && circuit.role == Role::Active;
        let wait = if more_will_leave { LONGEST_WAIT.min(drifts_in(circuit) / 8) } else { Duration::ZERO };
        let (ended, asked, overdue) = (turn.now, turn.now, turn.now);
        let (repeats, answers, borne_out, rests_on) = Default::default();
        let mut pending =
            Pending { flight, own, crossings, ended, asked, overdue, repeats, answers, borne_out, rests_on, wait };
        pending.ask(&mut circuit.wire, wait, turn);
        circuit.witness.pending.push(pending);
    }

    /// Takes the dates that endpoints have told, and judges the round trips that need wait no longer.
    pub(super) fn hear_witnesses(&mut self, turn: &mut Turn) {
        for index in 0..self.circuits.len() {
            let Circuit { wire, witness, .. } = &mut self.circuits[index];
            let is_news = std::mem::replace(&mut witness.edition, wire.dates().edition()) != witness.edition;
            if let Some(date) = wire.dates().latest(turn.now).filter(|_| is_news) {
                // A reply is judged by a disc that held her when it had arrived, by this clock too.
                self.see_endpoint_date(index, date, turn);
            }
            let mut place = 0;
            while place < self.circuits[index].witness.pending.len() {
                match self.hear_witness(index, place, is_news, turn) {
                    Some(measured) => {
                        let Pending { flight, .. } = self.circuits[index].witness.pending.remove(place);
                        self.witnessed(index, flight, measured, turn);
                    }
                    None => place += 1,
                }
            }
        }
    }

    /// What to claim, once that is settled.
    fn hear_witness(
        &mut self,
        index: usize,
        place: usize,
        is_news: bool,
        turn: &mut Turn,
    ) -> Option<Result<Timings, Reason>> {
        let Circuit { wire, witness, prover, health, .. } = &mut self.circuits[index];
        let (pending, terms) = (&mut witness.pending[place], &prover.as_ref()?.terms);
        if is_news
            && pending.rests_on.is_none()
            && let Some(timings) = wire.dates().bear_out(pending.own, &pending.crossings, terms)
        {
            pending.borne_out = Some(timings);
            if terms.judge(&timings, 0).is_proved() {
                pending.rests_on = wire.dates().last_arrival();
                if pending.rests_on.is_some_and(|cell| !wire.dates().is_checked(cell)) {
                    pending.ask(wire, pending.wait, turn);
                }
            } else if witness.edition >= Some(pending.asked) {
                pending.answers += 1;
                if usize::from(pending.answers) >= LATER_CELLS {
                    return Some(Ok(timings));
                }
                pending.ask(wire, Duration::ZERO, turn);
            }
        }
        if pending.rests_on.is_some_and(|cell| wire.dates().is_checked(cell)) {
            return pending.borne_out.map(Ok);
        }
        if !wire.is_open() || self.watch.expired().is_some() || turn.reached(pending.ended + PATIENCE) {
            return Some(pending.borne_out.filter(|_| pending.rests_on.is_none()).ok_or(Reason::TimedOut));
        }
        if turn.reached(pending.overdue) {
            if pending.repeats > 0 {
                health.unanswered(turn);
            }
            pending.repeats = pending.repeats.saturating_add(1);
            pending.ask(wire, Duration::ZERO, turn);
        }
        None
    }

    /// Why a request must wait, on a circuit that is cleared for payload.
    pub(super) fn hold_for_witness(&mut self, index: usize, turn: &mut Turn) -> Option<Refusal> {
        let circuit = &mut self.circuits[index];
        let (timeout, now) = (circuit.wire.timeout(), turn.now);
        // Round trips whose evidence is overdue are likely to be counted, and a relay that withholds it must gain nothing.
        let untimed = circuit.wire.untimed().filter(|&since| turn.reached(since + timeout)).count();
        let unheard = circuit.witness.pending.iter().filter(|pending| pending.repeats > 0 || pending.answers > 0);
        if !self.counts.has_room_for(circuit.relays, untimed + unheard.count()) {
            return Some(Cause::Busy.into());
        }
        let serves = (drifts_in(circuit) / 2).clamp(SERVES[0], SERVES[1]) + timeout;
        let is_recent = |at: Stamp| at >= self.clocks.leapt && !now.slept_since(at) && now.at_most_since(at) <= serves;
        if circuit.wire.dates().compared().is_some_and(is_recent) {
            circuit.witness.comparing = None;
            return None;
        }
        if circuit.witness.comparing.is_none_or(|overdue| turn.reached(overdue)) {
            if circuit.witness.comparing.replace(turn.after(timeout)).is_some() {
                circuit.health.unanswered(turn);
            }
            circuit.wire.compare_clocks(now);
        }
        Some(Refusal::NoCircuit)
    }
}
