//! The one gate that every payload cell passes, resends included.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::client::Trip;
use alibi_onion::{ClientCircuit, SendError};

use crate::counts::{Carrying, Counts};
use crate::course::Course;
use crate::flight::InFlight;
use crate::lease::FreshLease;
use crate::session::{OpenSession, Session};

/// A reply that takes longer could not be Proved, since its lease would have run out.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Payload may leave on one circuit, in the turn in which this was made.
#[derive(Debug)]
pub struct Clearance(FreshLease);

impl Clearance {
    /// All three must be of this circuit.
    pub fn new(course: &Course, lease: FreshLease, session: OpenSession, carrying: Carrying) -> Option<Self> {
        (lease.link == course.link && carrying.0 == course.link && session.0 == course.session).then_some(Self(lease))
    }
}

/// A circuit's latest clearance.
#[derive(Debug, Default)]
pub struct Gate(Option<FreshLease>);

impl Gate {
    /// Holds a circuit's payload unless it is cleared. Call it before each `transmit` of a circuit that has any.
    pub fn set(&mut self, wire: &mut ClientCircuit, clearance: Option<Clearance>) {
        self.0 = clearance.map(|Clearance(lease)| lease).filter(|lease| lease.link == wire.id());
        wire.hold_payload(self.0.is_none());
    }

    /// Starts a round trip. Until its first cell has left, it can still go by another circuit.
    pub fn send(
        &mut self,
        wire: &mut ClientCircuit,
        clearance: Clearance,
        request: Vec<u8>,
        tag: u64,
        now: Stamp,
    ) -> Result<Trip, SendError> {
        self.set(wire, Some(clearance));
        wire.send(now, request, tag, TIMEOUT)
    }

    /// Takes word that a round trip's first cell has left, which gives it its number and its snapshot.
    ///
    /// It `is_piece` only if all of its content is under a key that is destroyed unless it is Proved.
    pub fn passed(&self, course: &Course, session: &mut Session, is_piece: bool, counts: &mut Counts) -> InFlight {
        let lease = self.0.filter(|lease| lease.link == course.link).expect("payload leaves only under a clearance");
        let is_piece = is_piece && !course.is_anyway();
        InFlight::new(session.number(course), lease, course, counts.sent(course.context().relays(), is_piece))
    }
}
