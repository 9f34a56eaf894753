//! What the client and the endpoint say inside the innermost layer: a run of frames, then zeros.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client::Trip;
use crate::message::{Chunk, Chunks};
use crate::packet::Cell;
use crate::stamping::Stamps;
use crate::{CELL_BYTES, RELAYS, layer};

/// The questions that may await their answers at once, some of them for a check of the clocks.
pub const MOST_QUESTIONS: usize = 256;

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
    /// Pairs with each of the request's later cells, in order.
    Holds {
        trip: Trip,
        held: Vec<Held>,
    },
    /// The worst exchange on the exit leg; `None` if a cell came without its token.
    Trailer {
        trip: Trip,
        exit_rtt_us: Option<u32>,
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
    /// Begins each of the endpoint's cells: when it left. On one circuit its dates follow its steady clock.
    Date(Date, Unchecked),
    /// Asks when this cell arrived. It moves no payload, and waits for no token.
    When {
        number: u32,
        /// Has the answer wait until third clocks have checked the endpoint's, up to that arrival.
        checked: bool,
    },
    Then {
        number: u32,
        held: Held,
    },
}

/// Microseconds since 1970, by an endpoint's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Date([u8; 7]);

impl Date {
    pub fn from_us(us: u64) -> Self {
        Self(*us.to_le_bytes().first_chunk().expect("it has eight"))
    }

    pub fn us(self) -> i64 {
        self.0.iter().rev().fold(0, |us, &byte| us << 8 | i64::from(byte))
    }
}

/// At least the time before a cell left for which no third clock has yet checked the endpoint's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unchecked(u8);

impl Unchecked {
    const STEP_US: u32 = 4_000;
    pub const LONGEST: Duration = Duration::from_micros(Self::STEP_US as u64 * u8::MAX as u64);

    pub fn new(us: u64) -> Self {
        Self(us.div_ceil(Self::STEP_US.into()).try_into().unwrap_or(u8::MAX))
    }

    /// `None` if it is too long to tell.
    pub fn us(self) -> Option<u32> {
        (self.0 < u8::MAX).then(|| u32::from(self.0) * Self::STEP_US)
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
    used: usize,
}

impl Draft {
    pub fn new() -> Self {
        Self { cell: [0; CELL_BYTES], used: 0 }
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

    /// Adds a frame to a cell that holds at most a floor or a date, where any frame fits.
    pub fn push(&mut self, frame: &Frame<'_>) {
        assert!(self.try_push(frame), "a frame is longer than a cell");
    }

    fn free(&mut self) -> &mut [u8] {
        &mut layer::CELL.plaintext(&mut self.cell, RELAYS)[self.used..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CHUNK_BYTES;

    #[test]
    fn the_longest_frames_fit() {
        let (trip, chunk) = (Trip::MAX, Chunk { index: 63, count: 64, bytes: &[1; CHUNK_BYTES] });
        let held = Held { hold_us: u32::MAX, stamps: [u32::MAX; _] };
        for frame in [
            Frame::Request { trip, gap_us: u16::MAX, chunk },
            Frame::Reply { trip, held, chunk },
            Frame::Holds { trip, held: vec![held; 63] },
            Frame::Close { reason: vec![1; crate::MAX_GREETING_BYTES] },
        ] {
            let mut draft = Draft::new();
            draft.push(&Frame::Floor(trip));
            draft.push(&frame);
            assert!(!draft.try_push(&Frame::Reply { trip, held, chunk }));
            let text = layer::CELL.plaintext(&mut draft.cell, RELAYS);
            assert_eq!(frames(text).collect::<Vec<_>>(), [Frame::Floor(trip), frame]);
        }
        let (mut draft, date) = (Draft::new(), Date::from_us(1 << 55));
        draft.push(&Frame::Date(date, Unchecked::new(u64::MAX)));
        draft.push(&Frame::Reply { trip, held, chunk });
        assert_eq!(date.us(), 1 << 55);
    }
}
