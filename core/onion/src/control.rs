//! Unreliable control messages, which ride in the spare room of other cells until a deadline forces them out.

use std::collections::VecDeque;

use alibi_base::Stamp;

use crate::frame::{Draft, Fragment, Frame};
use crate::pace::Pacer;
use crate::{MAX_CONTROL_BYTES, SendError};

const MAX_QUEUED_BYTES: usize = 4 * MAX_CONTROL_BYTES;
const MAX_QUEUED_MESSAGES: usize = 512;
/// The most messages that may be partly received. Another pushes out the oldest.
const MAX_PARTIAL: usize = 4;
/// The most that a fragment's frame adds to its bytes.
const FRAGMENT_OVERHEAD: usize = 12;

struct Queued {
    bytes: Vec<u8>,
    due: Stamp,
}

/// The messages that wait to leave, in order.
pub struct Outbound {
    queue: VecDeque<Queued>,
    queued_bytes: usize,
    /// The first message's number, and how much of it has left.
    number: u16,
    offset: usize,
    /// Spaces out a long message's cells, so that they build no queue in front of payload.
    pacer: Pacer,
}

impl Outbound {
    pub fn new() -> Self {
        Self { queue: VecDeque::new(), queued_bytes: 0, number: 0, offset: 0, pacer: Pacer::for_cells() }
    }

    pub fn push(&mut self, message: Vec<u8>, deadline: Stamp) -> Result<(), SendError> {
        SendError::check_length(&message, MAX_CONTROL_BYTES)?;
        if self.queue.len() == MAX_QUEUED_MESSAGES || self.queued_bytes + message.len() > MAX_QUEUED_BYTES {
            return Err(SendError::Full);
        }
        // The messages ahead must leave first, so deadlines never fall along the queue.
        for ahead in self.queue.iter_mut().rev().take_while(|ahead| ahead.due > deadline) {
            ahead.due = deadline;
        }
        self.queued_bytes += message.len();
        self.queue.push_back(Queued { bytes: message, due: deadline });
        Ok(())
    }

    pub fn buffered_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// At most how many cells with this much room the messages take.
    pub fn cells(&self, room: usize) -> usize {
        (self.queued_bytes + self.queue.len() * FRAGMENT_OVERHEAD).div_ceil(room - FRAGMENT_OVERHEAD)
    }

    /// When a cell must leave for the messages' own sake.
    pub fn deadline(&self) -> Option<Stamp> {
        self.queue.front().map(|first| self.pacer.ready_at().max(first.due))
    }

    pub fn is_due(&self, now: Stamp) -> bool {
        self.queue.front().is_some_and(|first| first.due <= now)
    }

    /// Whether such a cell is to leave now.
    pub fn claim_cell(&mut self, now: Stamp) -> bool {
        self.is_due(now) && self.pacer.take(now)
    }

    /// Fills the rest of a cell.
    pub fn fill(&mut self, draft: &mut Draft) {
        while let Some(Queued { bytes: message, .. }) = self.queue.front() {
            if draft.room() <= FRAGMENT_OVERHEAD {
                break;
            }
            let end = message.len().min(self.offset + draft.room() - FRAGMENT_OVERHEAD);
            let (length, offset, bytes) = (message.len() as u16, self.offset as u16, &message[self.offset..end]);
            draft.push(&Frame::Control(Fragment { message: self.number, length, offset, bytes }));
            if end < message.len() {
                self.offset = end;
                break;
            }
            self.queued_bytes -= message.len();
            (self.number, self.offset) = (self.number.wrapping_add(1), 0);
            self.queue.pop_front();
        }
    }
}

/// The messages that have partly arrived.
#[derive(Default)]
pub struct Inbound {
    partial: VecDeque<Partial>,
    newest: u16,
}

struct Partial {
    number: u16,
    bytes: Vec<u8>,
    missing: usize,
}

impl Inbound {
    /// Returns the message that this fragment completes. No fragment is sent twice, and no cell opens twice, so
    /// counting bytes is enough.
    pub fn add(&mut self, Fragment { message, length, offset, bytes }: Fragment<'_>) -> Option<Vec<u8>> {
        let (length, place) = (usize::from(length), usize::from(offset)..usize::from(offset) + bytes.len());
        if length > MAX_CONTROL_BYTES || place.end > length {
            return None;
        }
        self.forget_overtaken(message);
        if bytes.len() == length {
            return Some(bytes.to_vec());
        }
        let known = self.partial.iter().position(|partial| (partial.number, partial.bytes.len()) == (message, length));
        let at = known.unwrap_or_else(|| {
            self.partial.truncate(MAX_PARTIAL - 1);
            self.partial.push_front(Partial { number: message, bytes: vec![0; length], missing: length });
            0
        });
        let partial = &mut self.partial[at];
        partial.bytes[place].copy_from_slice(bytes);
        partial.missing = partial.missing.saturating_sub(bytes.len());
        (partial.missing == 0).then(|| self.partial.remove(at))?.map(|whole| whole.bytes)
    }

    /// Drops what is left of messages long past, before their numbers come round again.
    fn forget_overtaken(&mut self, message: u16) {
        if message.wrapping_sub(self.newest).cast_signed() > 0 {
            self.newest = message;
            self.partial.retain(|partial| usize::from(message.wrapping_sub(partial.number)) < MAX_QUEUED_MESSAGES);
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        self.partial.iter().map(|partial| partial.bytes.len()).sum()
    }
}
