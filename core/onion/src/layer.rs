//! Where the onion layers lie in a cell, and what a relay's layer says.
//!
//! Layers nest in place: each hop's span holds a note and then the next hop's span. The hop at `depth` 0
//! is the entry. A relay blanks everything outside what it passes on, so a mark put there goes no further.
//! Only the places of forward stamps go on, to the endpoint.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::channel::{self, Channel, NUMBER_BYTES, TAG_BYTES};
use crate::hop::Cause;
use crate::link::{CELL_BODY, CREATED_BODY};
use crate::packet::{Cell, get, put};
use crate::question::Question;
use crate::timing::Reading;
use crate::{Direction, noise};

/// The start of a relay's layer. Only `Pass`, `Stamped`, `Asking` and `Turned` have another layer after it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Pass,
    /// A ping, or its answer.
    Ping(u32),
    /// The create has come this far.
    Reached,
    /// This relay refuses the circuit.
    Refused(Cause),
    /// The next hop rejected the circuit.
    Rejected(Cause),
    /// This relay is overloaded, and asks the client to take its payload elsewhere.
    Crowded,
    /// A backward cell passed this landmark then.
    Stamped(Reading),
    /// The exit has been warned that the endpoint may be dead.
    Warned,
    /// For a landmark that is the first anchor.
    Question(Question),
    /// Its [answer](crate::question::Answer) follows.
    Answer,
    /// As `Pass`, and the cell is also the question with this number, which wants an answer.
    Asking([u8; 4]),
    /// When the create reached this landmark, and when its answer passed.
    Turned([Reading; 2]),
}

/// The layers of one kind of cell.
pub struct Nest {
    body: Range<usize>,
    /// What stands before each sealed span.
    prefix_bytes: usize,
    /// The room for a note that has another layer after it. The entry never stamps, so its note has one byte.
    note_bytes: usize,
}

/// The layers of a cell on an open circuit.
pub const CELL: Nest = Nest { body: CELL_BODY, prefix_bytes: 0, note_bytes: 1 + size_of::<Reading>() };
/// The layers of the answer to a create, each after its hop's handshake reply.
pub const CREATED: Nest =
    Nest { body: CREATED_BODY, prefix_bytes: noise::OVERHEAD_BYTES, note_bytes: 1 + size_of::<[Reading; 2]>() };

impl Nest {
    /// A hop's prefix and span, with all that is inside it.
    pub const fn extent(&self, depth: usize) -> Range<usize> {
        let notes_bytes = if depth == 0 { 0 } else { 1 + (depth - 1) * self.note_bytes };
        self.body.start + depth * (self.prefix_bytes + NUMBER_BYTES) + notes_bytes..self.body.end - depth * TAG_BYTES
    }

    /// The length of a hop's plaintext.
    pub const fn room(&self, depth: usize) -> usize {
        let extent = self.extent(depth);
        extent.end - extent.start - self.prefix_bytes - NUMBER_BYTES - TAG_BYTES
    }

    pub fn prefix<'a>(&self, cell: &'a mut Cell, depth: usize) -> &'a mut [u8] {
        &mut cell[self.extent(depth)][..self.prefix_bytes]
    }

    pub fn span<'a>(&self, cell: &'a mut Cell, depth: usize) -> &'a mut [u8] {
        &mut cell[self.extent(depth)][self.prefix_bytes..]
    }

    pub fn plaintext<'a>(&self, cell: &'a mut Cell, depth: usize) -> &'a mut [u8] {
        channel::plaintext(self.span(cell, depth))
    }

    /// The number in front of a hop's span, which is authentic once the span has opened.
    pub fn number(&self, cell: &mut Cell, depth: usize) -> [u8; NUMBER_BYTES] {
        *self.span(cell, depth).first_chunk().expect("spans are fixed parts of a whole cell")
    }

    pub fn tag<'a>(&self, cell: &'a mut Cell, depth: usize) -> &'a mut [u8; TAG_BYTES] {
        self.span(cell, depth).last_chunk_mut().expect("spans are fixed parts of a whole cell")
    }

    /// What the relay at `depth` passes on: the inner layers, and in a forward cell the stamps after them.
    pub const fn carried(&self, depth: usize, direction: Direction) -> Range<usize> {
        match direction {
            Direction::Forward => self.extent(depth + 1).start..self.extent(1).end,
            Direction::Backward => self.extent(depth + 1),
        }
    }

    pub fn blank_outside(&self, cell: &mut Cell, kept: Range<usize>) {
        cell[self.body.start..kept.start].fill(0);
        cell[kept.end..self.body.end].fill(0);
    }

    /// Adds a relay's layer around the next hop's. The note is a [`Note`], or one with what follows it.
    #[must_use]
    pub fn wrap(&self, cell: &mut Cell, depth: usize, layer: &mut Channel, note: impl Serialize) -> Option<()> {
        self.blank_outside(cell, self.extent(depth + 1));
        put(self.plaintext(cell, depth), &note);
        layer.seal(&[], self.span(cell, depth))
    }

    #[must_use]
    pub fn unwrap(&self, cell: &mut Cell, depth: usize, layer: &mut Channel) -> Option<Note> {
        get(layer.open(&[], self.span(cell, depth))?)
    }
}
