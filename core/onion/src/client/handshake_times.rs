//! The stages' times by the create and its answer, which spare a new circuit its first probe.
//!
//! They include the hops' work on the handshakes, so they are a little longer than a cell's. No receipt holds them.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{Timing, Timings};

use super::pairs::{Arrival, Departure, Pairs};
use crate::frame::Held;
use crate::question::Answer;
use crate::shape::Shape;
use crate::stamping::Stamps;
use crate::timing::echo_us;

pub struct HandshakeTimes {
    timings: Timings,
    /// Under `echo`, until the first anchor has timed the first stage: its clock before the answer to the create left it.
    unechoed_us: Option<u32>,
}

impl HandshakeTimes {
    /// `outward` are the landmarks' stamps of the create. `None` if one is missing, or a time is impossible.
    pub fn new(sent: Stamp, outward: Stamps, answer: Arrival, shape: Shape, timing: Timing) -> Option<Self> {
        (outward.len() + 1 == shape.stages()).then_some(())?;
        let mut pairs = Pairs::default();
        pairs.sent.push(Departure { at: sent, cue_us: None });
        pairs.request(0, answer, Held { hold_us: 0, stamps: outward }).ok()?;
        let unechoed_us = (timing == Timing::Echo).then(|| answer.left_first_anchor_us());
        Some(Self { timings: pairs.timings(shape, timing), unechoed_us })
    }

    /// She made every question after the circuit had opened, so the first to arrive ends a loop through her.
    ///
    /// This answer will be her request's cue, and may have queued behind her lease. So the time that it `took` counts too.
    pub fn echo(&mut self, answer: &Answer, took: Duration) -> Option<()> {
        let mut stages_us = self.timings.stages.to_vec();
        stages_us[0] =
            echo_us(self.unechoed_us?, answer.arrivals.first()?.at_us)?.max(took.as_micros().try_into().ok()?);
        *self = Self { timings: Timings::summed(&stages_us), unechoed_us: None };
        Some(())
    }

    pub fn timings(&self) -> Option<Timings> {
        self.unechoed_us.is_none().then_some(self.timings)
    }
}
