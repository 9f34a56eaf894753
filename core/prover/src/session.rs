//! A session's opening, its numbering and its closing count, by which an editor can tell what is missing.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, Stamp};
use alibi_onion::{ClientCircuit, LinkId};
use alibi_records::receipts::{self, ClaimId, OPENING_LASTS, Run, RunId, SessionId, Shift};

use crate::claim::{Sealed, SignedClaim};
use crate::course::Course;

pub struct Session {
    record: receipts::Session,
    id: SessionId,
    sent: u64,
    /// The context of the latest opening or round trip, under which the closing count is signed.
    last_context: Option<Arc<Sealed>>,
    openings: u32,
    /// The opening that the log has yet to save, and when it was signed.
    opening: Option<(RunId, Moment)>,
    /// When the latest opening that the log has saved was signed.
    opened: Option<Moment>,
    /// The circuit whose welcome will date the latest opening.
    undated: Option<LinkId>,
    is_closed: bool,
}

/// The log has lately saved this session's opening, and its count is not signed yet.
#[derive(Debug, Clone, Copy)]
pub struct OpenSession(pub(crate) SessionId);

/// A moment by her clocks, which a host can stop, and by an endpoint's date.
#[derive(Clone, Copy)]
pub struct Moment {
    own: Stamp,
    date: Duration,
}

/// An endpoint's date and its clock's reading, as it welcomed a circuit.
#[derive(Clone, Copy)]
pub struct Calendar {
    date_s: u64,
    far_us: u64,
}

impl Calendar {
    pub fn new(date_s: u64, wire: &ClientCircuit) -> Option<Self> {
        Some(Self { date_s, far_us: wire.far_reading()?.0 })
    }

    /// A circuit outlives no silence of over a few minutes, so a stop of her clocks can hide no more than that.
    pub fn moment(self, wire: &ClientCircuit, now: Stamp) -> Option<Moment> {
        let (far_us, heard) = wire.far_reading()?;
        let passed = Duration::from_micros(far_us.saturating_sub(self.far_us)) + now.at_least_since(heard);
        Some(Moment { own: now, date: Duration::from_secs(self.date_s).saturating_add(passed) })
    }
}

impl Moment {
    /// A date that has gone back leaves the time unknown, and so counts too.
    fn since(self, earlier: Self) -> Duration {
        self.own.at_most_since(earlier.own).max(self.date.abs_diff(earlier.date))
    }
}

impl Session {
    pub fn new(record: receipts::Session) -> Self {
        let id = record.id();
        Self {
            record,
            id,
            sent: 0,
            last_context: None,
            openings: 0,
            opening: None,
            opened: None,
            undated: None,
            is_closed: false,
        }
    }

    pub fn record(&self) -> &receipts::Session {
        &self.record
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// Names the round trip whose payload is leaving.
    pub(crate) fn number(&mut self, course: &Course) -> ClaimId {
        assert!(course.session == self.id && !self.is_closed, "payload leaves only in an open session");
        self.last_context = Some(course.context().clone());
        self.sent += 1;
        ClaimId { session: self.id, seq: self.sent - 1 }
    }

    /// Signs an opening, if one is due. The next is due long before the last runs out, so payload waits only once.
    pub fn open(&mut self, identity: &Identity, course: &Course, now: Moment) -> Option<SignedClaim> {
        let is_recent = self.opened.is_some_and(|at| now.since(at) < OPENING_LASTS / 2);
        if self.opening.is_some() || is_recent || self.is_closed || course.session != self.id {
            return None;
        }
        let context = course.context();
        let signed = SignedClaim::new(context.clone(), Run::open(identity, context.hash(), self.openings));
        (self.openings, self.undated) = (self.openings + 1, None);
        (self.opening, self.last_context) = (Some((signed.id(), now)), Some(context.clone()));
        Some(signed)
    }

    /// Signs the first opening, to follow a circuit's create while she knows no date. It serves only if that very circuit
    /// is [welcomed](Self::welcomed), since its endpoint read the date before it had the opening.
    pub fn open_early(&mut self, identity: &Identity, course: &Course, now: Stamp) -> Option<SignedClaim> {
        (self.openings == 0).then_some(())?;
        let signed = self.open(identity, course, Moment { own: now, date: Duration::MAX })?;
        self.undated = Some(course.link);
        Some(signed)
    }

    /// Takes any circuit's welcome. If another's comes first, a new opening is due.
    pub fn welcomed(&mut self, link: LinkId, date_s: u64) {
        if let Some(awaited) = self.undated.take() {
            let dated = |(run, at)| (run, Moment { date: Duration::from_secs(date_s), ..at });
            self.opening = self.opening.filter(|_| awaited == link).map(dated);
        }
    }

    /// Takes word that the log has saved a run.
    pub fn saved(&mut self, run: RunId) {
        self.opened = self.opening.take_if(|(id, _)| *id == run).map(|(_, at)| at).or(self.opened);
    }

    /// Payload may leave only once the log knows of the session, since its client may never be heard from again.
    pub fn as_open(&self, now: Moment) -> Option<OpenSession> {
        self.opened.filter(|at| now.since(*at) < OPENING_LASTS && !self.is_closed).map(|_| OpenSession(self.id))
    }

    /// Signs that the bureau of its latest round trip has stored its item.
    pub fn delivery(&self, identity: &Identity) -> Option<SignedClaim> {
        let context = self.last_context.clone()?;
        let run = Run::delivery(identity, context.hash());
        Some(SignedClaim::new(context, run))
    }

    /// Signs that the same bureau has taken every piece of it.
    pub fn handover(&self, identity: &Identity) -> Option<SignedClaim> {
        let context = self.last_context.clone()?;
        let run = Run::handover(identity, context.hash());
        Some(SignedClaim::new(context, run))
    }

    /// Signs that one of its circuits has stayed too slow.
    pub fn shift(&self, identity: &Identity, course: &Course, shift: Shift) -> Option<SignedClaim> {
        let context = Some(course.context()).filter(|_| course.session == self.id && !self.is_closed)?;
        Some(SignedClaim::new(context.clone(), Run::shift(identity, context.hash(), shift)))
    }

    /// Signs the count once, and not at all if no opening was signed. One whose opening is unsaved needs a count too,
    /// since the log may yet save that.
    pub fn close(&mut self, identity: &Identity) -> Option<SignedClaim> {
        self.is_closed = true;
        self.count(identity).inspect(|_| self.last_context = None)
    }

    /// The name of its next round trip, from the signing of its opening until it is closed.
    pub fn next(&self) -> Option<ClaimId> {
        self.last_context.as_ref().map(|_| ClaimId { session: self.id, seq: self.sent })
    }

    /// Signs the count so far. Unless the session is closed, that must be destroyed before more payload leaves.
    pub fn count(&self, identity: &Identity) -> Option<SignedClaim> {
        let context = self.last_context.clone()?;
        let run = Run::close(identity, context.hash(), self.sent);
        Some(SignedClaim::new(context, run))
    }
}
