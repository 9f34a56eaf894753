//! A round trip whose payload has left, and which therefore owes the log exactly one claim.

use alibi_base::{Span, Stamp};
use alibi_onion::ClientCircuit;
use alibi_onion::client::Flaw;
use alibi_proof::{Reason, Timing, Timings, Verdict};
use alibi_records::receipts::{Claim, ClaimId};

use crate::claim::Timed;
use crate::counts::{Counted, Counts};
use crate::course::Course;
use crate::lease::{FreshLease, Leases};
use crate::tcp::{ENTRY, Finding, OWN};

/// A round trip's times, and the endpoint's clock as its reply left.
pub type Outcome = Result<(Timings, u64), Flaw>;

#[derive(Debug)]
#[must_use]
pub struct InFlight {
    id: ClaimId,
    under: FreshLease,
    /// Why it can no longer be Proved, once it has been counted for that.
    spoiled: Option<(Reason, Counted)>,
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

impl InFlight {
    pub(crate) fn new(id: ClaimId, under: FreshLease, course: &Course) -> Self {
        let cells = course
            .connection
            .as_ref()
            .map(|it| [OWN, ENTRY].map(|end| Span { start: it.before[end], end: it.passed[end] }));
        Self { id, under, spoiled: None, replied: None, cells: cells.unwrap_or_default() }
    }

    pub fn id(&self) -> ClaimId {
        self.id
    }

    pub fn snapshot(&self) -> u64 {
        self.under.snapshot.number
    }

    pub fn is_counted(&self) -> bool {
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
        let connection = course.connection.as_ref().filter(|_| outcome.is_ok());
        let outcome = match connection.map(|connection| connection.finding(self.cells)) {
            None | Some(Finding::SentOnce) => outcome,
            Some(Finding::Resent) => Err(Flaw::Lost),
            Some(Finding::Unacknowledged) if wire.is_open() => return None,
            Some(Finding::Unacknowledged) => Err(Flaw::Closed),
        };
        Some(Settled { id: self.id, outcome })
    }

    /// Counts it at once, so that its circuit can stop before a resend. `cells` is a guess at all that it will have.
    pub fn spoil(&mut self, course: &Course, flaw: Flaw, cells: u32, counts: &mut Counts, now: Stamp) {
        let reason = reason(flaw, course.timing());
        self.spoiled.get_or_insert_with(|| (reason, counts.unproved(course.context().relays(), reason, cells, now)));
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
        let outcome = outcome.and_then(|timed| self.spoiled.map_or(Ok(timed), |(reason, _)| Err(reason)));
        let outcome = if course.is_anyway() { Err(Reason::SentAnyway) } else { outcome };
        let timed = outcome.as_ref().ok().map(|(timings, left_us)| (timings, *left_us));
        let lease_age_ms = leases.age_ms(&self.under, course, timed, now);
        let verdict =
            outcome.map_or_else(Verdict::Unproved, |(timings, _)| course.terms().judge(&timings, lease_age_ms));

        let relays = course.context().relays();
        if let Verdict::Unproved(reason) = verdict {
            let counted =
                self.spoiled.map_or_else(|| counts.unproved(relays, reason, cells, now), |(_, counted)| counted);
            counts.ended(relays, counted, cells, now);
        } else {
            counts.proved(relays, cells, self.replied.unwrap_or(now));
        }
        let measured = outcome.map(|(timings, _)| timings.into());
        let claim = Claim { seq: self.id.seq, snapshot: self.under.snapshot, lease_age_ms, measured };
        Timed { context: course.context().clone(), claim, verdict }
    }
}
