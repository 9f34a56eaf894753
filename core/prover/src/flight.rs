//! A round trip whose payload has left, and which therefore owes the log exactly one claim.

use alibi_base::{Span, Stamp};
use alibi_onion::ClientCircuit;
use alibi_onion::client::Flaw;
use alibi_proof::{NARROW_US, Reason, Timing, Timings, Verdict};
use alibi_records::receipts::{Claim, ClaimId};

use crate::claim::Timed;
use crate::counts::{Counted, Counts};
use crate::course::Course;
use crate::lease::{FreshLease, Leases};
use crate::rests::Place;
use crate::tcp::{ENTRY, Finding, OWN};

/// A round trip's times, and the endpoint's clock as its reply left.
pub type Outcome = Result<(Timings, u64), Flaw>;

#[derive(Debug)]
#[must_use]
pub struct InFlight {
    id: ClaimId,
    under: FreshLease,
    place: Option<Place>,
    /// The flaw that it has been told of, and its count, if it was known to be Unproved before it ended.
    spoiled: Option<Reason>,
    counted: Option<Counted>,
    /// Whether her own clock, on which no verdict may rest, says that it is too slow.
    looks_late: bool,
    /// When its reply was whole.
    replied: Option<Stamp>,
    /// Over TCP: the datagrams among which its cells are, each way.
    cells: [Span; 2],
}

/// One round trip's outcome, which no resend can change any more.
#[derive(Debug)]
pub struct Settled {
    id: ClaimId,
    outcome: Outcome,
}

impl Settled {
    pub fn outcome(&self) -> Outcome {
        self.outcome
    }
}

fn reason(flaw: Flaw, timing: Timing) -> Reason {
    match flaw {
        Flaw::Lost | Flaw::Stopped => Reason::LostCell,
        Flaw::TimedOut | Flaw::Closed | Flaw::NoEcho | Flaw::Overlong => Reason::TimedOut,
        Flaw::Slept => Reason::Suspended,
        // A hold is longer than the time around it only if a clock has stopped, and hers is the likeliest.
        Flaw::Impossible if timing == Timing::Own => Reason::Suspended,
        Flaw::Impossible => Reason::TooFast,
    }
}

fn is_long_miss(course: &Course, mut timings: Timings) -> bool {
    timings.stages.iter_mut().for_each(|time_us| *time_us = time_us.saturating_sub(NARROW_US as u32));
    course.too_slow(&timings).is_some()
}

impl InFlight {
    pub(crate) fn new(id: ClaimId, under: FreshLease, course: &Course, place: Option<Place>) -> Self {
        let cells = course
            .connection
            .as_ref()
            .map(|it| [OWN, ENTRY].map(|end| Span { start: it.before[end], end: it.passed[end] }));
        Self {
            id,
            under,
            place,
            spoiled: None,
            counted: None,
            looks_late: false,
            replied: None,
            cells: cells.unwrap_or_default(),
        }
    }

    pub fn id(&self) -> ClaimId {
        self.id
    }

    pub(crate) fn place(&self) -> Option<Place> {
        self.place
    }

    pub fn snapshot(&self) -> u64 {
        self.under.snapshot.number
    }

    pub fn is_counted(&self) -> bool {
        self.counted.is_some()
    }

    pub fn is_spoiled(&self) -> bool {
        self.spoiled.is_some()
    }

    pub fn replied(&self) -> Option<Stamp> {
        self.replied
    }

    /// Takes word that the latest `transmit` has sent a further cell of it.
    pub fn sent_more(&mut self, course: &Course) {
        course.connection.iter().for_each(|connection| self.cells[OWN].end = connection.passed[OWN]);
    }

    /// Takes word that the first cell of its reply has come since the latest `transmit`.
    pub fn reply_began(&mut self, course: &Course) {
        course.connection.iter().for_each(|connection| self.cells[ENTRY].start = connection.before[ENTRY]);
    }

    /// Over TCP, the caller must now ask for a [report](Course::report).
    pub fn take_reply(&mut self, course: &mut Course, now: Stamp) {
        self.replied = Some(now);
        if let Some(connection) = &mut course.connection {
            self.cells[ENTRY].end = connection.passed[ENTRY];
            connection.replied(self.cells, now);
        }
    }

    /// Takes its circuit's word on it. Over TCP, times are `None` until a report covers them, or the circuit has closed.
    pub fn settle(&self, course: &Course, wire: &ClientCircuit, outcome: Outcome) -> Option<Settled> {
        assert_eq!(self.under.link, course.link, "a round trip ends on the circuit that it left by");
        let connection = course.connection.as_ref().filter(|_| outcome.is_ok() && !course.is_anyway());
        let outcome = match connection.map(|connection| connection.finding(self.cells)) {
            None | Some(Finding::SentOnce) => outcome,
            Some(Finding::Resent) => Err(Flaw::Lost),
            Some(Finding::Unacknowledged) if wire.is_open() => return None,
            // These may show a diversion. A narrow miss's would also bound a resend, which nobody has timed.
            Some(_) if outcome.is_ok_and(|(timings, _)| is_long_miss(course, timings)) => outcome,
            Some(Finding::Unacknowledged) => Err(Flaw::Closed),
        };
        Some(Settled { id: self.id, outcome })
    }

    /// Counts it at once, so that its circuit can stop before a resend. `cells` is a guess at all that it will have.
    pub fn spoil(&mut self, course: &Course, flaw: Flaw, cells: u32, counts: &mut Counts, now: Stamp) {
        let reason = *self.spoiled.get_or_insert(reason(flaw, course.timing()));
        self.count(course, reason, cells, counts, now);
    }

    /// The same, if the times that it has so far are already too long. It goes on being timed, for its receipt.
    pub fn take_times(&mut self, course: &Course, timings: &Timings, cells: u32, counts: &mut Counts, now: Stamp) {
        if let Some(reason) = course.too_slow(timings) {
            self.count(course, reason, cells, counts, now);
        }
    }

    pub fn take_hint(&mut self, course: &Course, likely: &Timings) {
        self.looks_late = course.too_slow(likely).is_some();
    }

    /// Whether to take it for Unproved until its verdict comes, when deciding if more payload may leave.
    ///
    /// Under a strict count any reply is enough. Otherwise it takes a sign, since bulk always has several replies whose
    /// verdicts are on their way. Overdue times are one, for a relay that withholds them must gain nothing.
    pub(crate) fn is_in_doubt(&self, is_strict: bool, wire: &ClientCircuit, now: Stamp) -> bool {
        let awaits_verdict = self.replied.is_some_and(|replied| is_strict || replied + wire.timeout() <= now);
        !self.is_counted() && (self.looks_late || awaits_verdict)
    }

    fn count(&mut self, course: &Course, reason: Reason, cells: u32, counts: &mut Counts, now: Stamp) {
        let reason = if course.is_anyway() { Reason::SentAnyway } else { reason };
        self.counted
            .get_or_insert_with(|| counts.trip_unproved(course.context().relays(), self.place, reason, cells, now));
    }

    /// Judges and counts it.
    pub fn finish(
        self,
        course: &Course,
        Settled { id, outcome }: Settled,
        cells: u32,
        leases: &Leases,
        counts: &mut Counts,
        now: Stamp,
    ) -> Timed {
        assert_eq!((self.id, self.under.link), (id, course.link), "a round trip ends as it was settled");
        let outcome = outcome.map_err(|flaw| reason(flaw, course.timing()));
        let outcome = outcome.and_then(|timed| self.spoiled.map_or(Ok(timed), Err));
        let outcome = if course.is_anyway() { Err(Reason::SentAnyway) } else { outcome };
        let timed = outcome.as_ref().ok().map(|(timings, left_us)| (timings, *left_us));
        let lease_age_ms = leases.age_ms(&self.under, course, timed, now);
        let verdict =
            outcome.map_or_else(Verdict::Unproved, |(timings, _)| course.terms().judge(&timings, lease_age_ms));

        let relays = course.context().relays();
        if let Verdict::Unproved(reason) = verdict {
            let counted = self.counted.unwrap_or_else(|| counts.trip_unproved(relays, self.place, reason, cells, now));
            counts.trip_ended(relays, self.place, counted, cells, now);
        } else {
            counts.trip_proved(relays, self.place, cells, self.replied.unwrap_or(now));
        }
        let measured = outcome.map(|(timings, _)| timings.into());
        let claim = Claim { seq: self.id.seq, snapshot: self.under.snapshot, lease_age_ms, measured };
        Timed { context: course.context().clone(), claim, verdict }
    }
}
