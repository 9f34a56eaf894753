//! The pairs of one round trip, and each stage's worst.
//!
//! Under `echo` nothing here that reaches a result reads her clock. It rests only on the order of her own steps: a cue came
//! before the cell that it released was made, and a reply cell came before any question with a later number was.

use alibi_base::Stamp;
use alibi_proof::{MOST_RELAYS, StageTimes, Timing, Timings};

use super::{Flaw, planted};
use crate::frame::Held;
use crate::question::Answer;
use crate::shape::Shape;
use crate::stamping::Stamps;
use crate::timing::{Turn, echo_us, elapsed_us, later_stage_us, own_stage_us};

/// A first stage that took longer excludes no place on Earth. If the cell's own question was lost, such a time says only when
/// she next asked, and would pass for a queue.
const UNPROVABLE_US: u32 = 200_000;

/// A cell from the endpoint, whose every layer has opened.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub now: Stamp,
    pub stamps: Stamps,
    /// The endpoint's raw clock before it left.
    pub left_us: u64,
}

impl Arrival {
    /// The first anchor's clock before the cell left it.
    pub fn left_first_anchor_us(&self) -> u32 {
        self.stamps.first().map_or(self.left_us as u32, |stamp| u32::from_be_bytes(*stamp))
    }
}

/// A request cell as it first left.
#[derive(Clone, Copy)]
pub struct Departure {
    pub at: Stamp,
    /// Under `echo`: the first anchor's clock before its cue left.
    pub cue_us: Option<u64>,
}

/// A backward cell that is the first of a pair whose second is not known yet.
struct Unechoed {
    /// This question and the later ones were made after the cell came.
    question: u32,
    /// The first anchor's clock before it left.
    left_us: u32,
}

#[derive(Default)]
pub struct Pairs {
    pub sent: Vec<Departure>,
    unechoed: Vec<Unechoed>,
    rtt_us: u32,
    stages_us: [u32; MOST_RELAYS],
    /// The first stage by her own clock, under either timing. No result takes it from here.
    hint_us: u32,
}

impl Pairs {
    /// Times a request cell in every stage. `cell` could not be made before it arrived, and says how long it was `held`.
    pub fn request(&mut self, index: usize, cell: Arrival, held: Held) -> Result<(), Flaw> {
        let Departure { at: sent, cue_us } = self.sent[index];
        if held.stamps.len() != cell.stamps.len() {
            return Err(Flaw::Impossible);
        }
        let landmarks = || held.stamps.iter().zip(cell.stamps).map(|(out, back)| Turn::stamped(*out, back));
        let turns = || landmarks().chain([Turn::held(held.hold_us)]);
        let (mut stages_us, mut rtt_us) = ([0; MOST_RELAYS], 0);
        for (stage_us, (near, far)) in stages_us[1..].iter_mut().zip(landmarks().zip(turns().skip(1))) {
            *stage_us = later_stage_us(near, far).ok_or(Flaw::Impossible)?;
        }
        let came = planted::arrival(cell.now, sent);
        let up_to = |turn: Option<Turn>| own_stage_us(came, sent, turn?);
        self.hint_us = self.hint_us.max(up_to(turns().next()).unwrap_or(0));
        if let Some(cue_us) = cue_us {
            let at_endpoint_us = (cell.left_us as u32).wrapping_sub(held.hold_us);
            let arrived_us = held.stamps.first().map_or(at_endpoint_us, |stamp| u32::from_be_bytes(*stamp));
            let echo_us = echo_us(cue_us as u32, arrived_us).ok_or(Flaw::Impossible)?;
            stages_us[0] = planted::request_echo(echo_us, || up_to(turns().next()));
        } else {
            if came.slept_since(sent) {
                return Err(Flaw::Slept);
            }
            if elapsed_us(came, sent) > planted::longest_pair_us() {
                return Err(Flaw::Overlong);
            }
            (stages_us[0], rtt_us) = up_to(turns().next()).zip(up_to(turns().last())).ok_or(Flaw::Impossible)?;
        }
        let stages_us = planted::weaken(stages_us, &mut self.stages_us, held.hold_us);
        self.rtt_us = self.rtt_us.max(rtt_us);
        self.stages_us = std::array::from_fn(|stage| self.stages_us[stage].max(stages_us[stage]));
        Ok(())
    }

    /// Under `echo`, begins the first stage's pair of a cell that has just come. No `question` of that number is made yet.
    pub fn await_echo(&mut self, cell: Arrival, question: u32) {
        let left_us = cell.left_first_anchor_us();
        self.unechoed.push(Unechoed { question: planted::first_question(question), left_us });
    }

    /// The first question whose arrival would end a pair.
    pub fn needed_question(&self) -> Option<u32> {
        self.unechoed.first().map(|cell| cell.question)
    }

    /// Ends the pairs that an answer can. Each is timed from its own cell's leaving.
    pub fn echo(&mut self, answer: &Answer) -> Result<(), Flaw> {
        let mut ended = 0;
        for cell in &self.unechoed {
            let Some(arrived) = answer.arrivals.iter().find(|arrived| arrived.number >= cell.question) else { break };
            let echo_us = planted::reply_echo(echo_us(cell.left_us, arrived.at_us)).ok_or(Flaw::Impossible)?;
            if arrived.number != cell.question && echo_us > UNPROVABLE_US {
                return Err(Flaw::NoEcho);
            }
            self.stages_us[0] = self.stages_us[0].max(echo_us);
            ended += 1;
        }
        if self.unechoed.drain(..ended).count() == 0 {
            return Ok(());
        }
        // Every stamp of the round trip so far was made between these two whole readings, so none can have wrapped.
        let first_cue_us = self.sent.iter().filter_map(|cell| cell.cue_us).min().ok_or(Flaw::Impossible)?;
        let span_us = answer.left_us.checked_sub(first_cue_us).ok_or(Flaw::Impossible)?;
        let span_us = u32::try_from(span_us).ok().and_then(|span_us| echo_us(0, span_us));
        if span_us.is_some_and(|span_us| span_us <= planted::longest_pair_us()) { Ok(()) } else { Err(Flaw::Overlong) }
    }

    /// A flawed round trip asks no more questions.
    pub fn abandon(&mut self) {
        self.unechoed.clear();
    }

    /// It changes whenever a time does.
    pub fn sum_us(&self) -> u64 {
        self.stages_us.into_iter().chain([self.hint_us]).map(u64::from).sum()
    }

    pub fn likely(&self, shape: Shape) -> Timings {
        let mut stages_us = self.stages_us;
        stages_us[0] = stages_us[0].max(self.hint_us);
        Timings::summed(&stages_us[..shape.stages()])
    }

    /// They are the round trip's only once every cell has been counted in.
    pub fn timings(&self, shape: Shape, timing: Timing) -> Timings {
        let stages_us = &self.stages_us[..shape.stages()];
        match timing {
            Timing::Own => Timings { rtt_us: self.rtt_us, stages: StageTimes::new(stages_us) },
            Timing::Echo => Timings::summed(stages_us),
        }
    }
}
