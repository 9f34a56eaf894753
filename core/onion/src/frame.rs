//! What the client and the endpoint say inside the innermost layer: a run of frames, then zeros.
//!
//! Each of the endpoint's cells has [`Left`] before its frames.

use serde::{Deserialize, Serialize};

use crate::crowd::{Advice, Sent};
use crate::message::{Chunk, Chunks};
use crate::packet::Cell;
use crate::question::{Answer, Question};
use crate::shape::{LEFT_BYTES, Shape};
use crate::stamping::Stamps;
use crate::{CELL_BYTES, layer};

/// The longest list of holds in one frame.
pub const MOST_HOLDS: usize = 36;

/// A round trip's or probe's number on its circuit.
pub type Trip = u32;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame<'a> {
    Padding,
    /// The client has finished every round trip before this one. The endpoint forgets them, and never runs them.
    Floor(Trip),
    Request {
        trip: Trip,
        gap_us: u16,
        #[serde(borrow)]
        chunk: Chunk<'a>,
    },
    /// A request with no bytes, which the endpoint answers by itself.
    Probe {
        trip: Trip,
    },
    /// Pairs with the request's first cell.
    Reply {
        trip: Trip,
        held: Held,
        chunk: Chunk<'a>,
    },
    /// Pairs with some of the request's later cells, in order from the `first`.
    Holds {
        trip: Trip,
        first: u8,
        held: Vec<Held>,
    },
    /// Asks for a status, which moves no payload.
    Query {
        trip: Trip,
    },
    Status {
        trip: Trip,
        received: Chunks,
        replied: bool,
    },
    /// The only thing that makes the endpoint send a reply's cell again.
    Resend {
        trip: Trip,
        wanted: Chunks,
    },
    Control(Fragment<'a>),
    Close {
        reason: Vec<u8>,
    },
    /// For an endpoint that is the first anchor.
    Question(Question),
    Answer(Answer),
    /// The circuit has passed its count, so no more of any reply may leave.
    Stop,
    /// The same for the round trips below this number alone, since the circuit only rests.
    StopBelow(Trip),
    /// These two end any cell that has room for them.
    Sent(Sent),
    Advice(Advice),
}

/// The endpoint's raw clock in microseconds, before a cell left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Left([u8; LEFT_BYTES]);

impl Left {
    pub fn from_us(us: u64) -> Self {
        Self(*us.to_le_bytes().first_chunk().expect("it has eight"))
    }

    pub fn us(self) -> u64 {
        self.0.iter().rev().fold(0, |us, &byte| us << 8 | u64::from(byte))
    }
}

/// What the endpoint says of a request's cell, in the cell that pairs with it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub hold_us: u32,
    /// The landmarks' stamps, which it has checked.
    pub stamps: Stamps,
}

/// A part of a control message.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment<'a> {
    pub message: u16,
    pub length: u16,
    pub offset: u16,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// The frames of a plaintext, up to the padding or the first that is malformed.
pub fn frames(mut text: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let (frame, rest) = postcard::take_from_bytes(text).ok()?;
        text = rest;
        (frame != Frame::Padding).then_some(frame)
    })
}

/// A cell that is being filled with frames.
pub struct Draft {
    pub cell: Cell,
    pub depth: usize,
    used: usize,
}

impl Draft {
    /// Begins a cell with the client's floor, or the endpoint's [`Left`].
    pub fn new(shape: Shape, first: &impl Serialize) -> Self {
        let mut draft = Self { cell: [0; CELL_BYTES], depth: shape.relays(), used: 0 };
        draft.used = postcard::to_slice(first, draft.free()).expect("a cell is longer").len();
        draft
    }

    pub fn room(&mut self) -> usize {
        self.free().len()
    }

    /// Adds a frame, if it fits.
    #[must_use]
    pub fn try_push(&mut self, frame: &Frame<'_>) -> bool {
        let written = postcard::to_slice(frame, self.free()).map(|written| written.len());
        match written {
            Ok(length) => self.used += length,
            Err(_) => self.free().fill(0),
        }
        written.is_ok()
    }

    /// Adds a frame that is only worth the room which nothing else wants.
    pub fn offer(&mut self, frame: &Frame<'_>) {
        let _fits = self.try_push(frame);
    }

    /// Adds a frame to a cell that has just been begun, where any frame fits.
    pub fn push(&mut self, frame: &Frame<'_>) {
        assert!(self.try_push(frame), "a frame is longer than a cell");
    }

    fn free(&mut self) -> &mut [u8] {
        &mut layer::CELL.plaintext(&mut self.cell, self.depth)[self.used..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CHUNK_BYTES;
    use crate::question::{Arrived, MOST_ARRIVALS};
    use crate::timing::LONGEST_HOLD_US;

    #[test]
    fn the_longest_frames_fit_every_circuit() {
        for shape in Shape::all() {
            let (trip, left) = (Trip::MAX, Left::from_us(1 << 55));
            let chunk = Chunk { index: 68, count: 69, bytes: &[1; CHUNK_BYTES][..shape.chunk_bytes()] };
            let held = Held { hold_us: LONGEST_HOLD_US, stamps: shape.landmarks().map(|_| [u8::MAX; 4]).collect() };
            let arrivals = vec![Arrived { number: u32::MAX, at_us: u32::MAX }; MOST_ARRIVALS];
            Draft::new(shape, &Frame::Floor(trip)).push(&Frame::Request { trip, gap_us: u16::MAX, chunk });
            for frame in [
                Frame::Reply { trip, held, chunk },
                Frame::Holds { trip, first: u8::MAX, held: vec![held; MOST_HOLDS] },
                Frame::Answer(Answer { left_us: u64::MAX, arrivals }),
                Frame::Close { reason: vec![1; crate::MAX_GREETING_BYTES] },
            ] {
                let mut draft = Draft::new(shape, &left);
                draft.push(&frame);
                assert!(!draft.try_push(&Frame::Reply { trip, held, chunk }));
                let text = layer::CELL.plaintext(&mut draft.cell, shape.relays());
                let (read, rest) = postcard::take_from_bytes::<Left>(text).unwrap();
                assert_eq!((read.us(), frames(rest).collect::<Vec<_>>()), (1 << 55, vec![frame]));
            }
        }
    }

    #[test]
    fn only_long_circuits_carry_less_than_a_whole_chunk() {
        let bytes = |relays, stamping| Shape::new(relays, stamping).unwrap().chunk_bytes();
        assert_eq!([bytes(3, 0b110), bytes(4, 0b1010), bytes(4, 0b1110), bytes(6, 0b11_1110)], [1024, 1024, 1020, 962]);
    }
}
