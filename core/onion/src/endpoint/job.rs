//! One round trip or probe, from the endpoint's side.

use alibi_base::Stamp;

use crate::client::Trip;
use crate::frame::{Frame, Held};
use crate::message::{Assembly, Chunk, Chunks, chunk_count};
use crate::stamping::Stamps;
use crate::timing::hold_us;

/// It lives until the client's floor passes it, and so it refuses a second copy of any request cell.
pub struct Job {
    pub is_probe: bool,
    /// The lab's mark on the request, which the reply's cells carry too.
    tag: u64,
    request: Assembly,
    /// When each request cell first came, and its stamps.
    arrived: Vec<(Stamp, Stamps)>,
    reply: Option<Vec<u8>>,
    unsent: Chunks,
    holds_sent: bool,
    /// The worst exchange on the exit leg so far; `None` for good once a cell has come without its token.
    exit_rtt_us: Option<u32>,
    /// The reply's cells that the exit has yet to acknowledge.
    unacked: u8,
}

impl Job {
    pub fn new(is_probe: bool, tag: u64) -> Self {
        Self {
            is_probe,
            tag,
            request: Assembly::default(),
            arrived: Vec::new(),
            reply: None,
            unsent: Chunks::default(),
            holds_sent: false,
            exit_rtt_us: Some(0),
            unacked: 0,
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.arrived[..])
            + self.request.buffered_bytes()
            + self.reply.as_ref().map_or(0, Vec::capacity)
    }

    /// Takes a request cell, and returns the request the one time that it becomes whole.
    pub fn add(&mut self, arrived: (Stamp, Stamps), chunk: Chunk<'_>, leg_us: Option<u32>) -> Option<Vec<u8>> {
        self.request.add(chunk).then_some(())?;
        self.arrived.resize(chunk.count.into(), arrived);
        self.arrived[usize::from(chunk.index)] = arrived;
        self.note_leg(leg_us);
        self.request.is_whole().then(|| self.request.take())
    }

    fn note_leg(&mut self, leg_us: Option<u32>) {
        self.exit_rtt_us = self.exit_rtt_us.zip(leg_us).map(|(worst, leg_us)| worst.max(leg_us));
    }

    /// Whether this was the one reply to a whole request.
    #[must_use]
    pub fn answer(&mut self, reply: Vec<u8>) -> bool {
        let awaited = self.request.is_whole() && self.reply.is_none();
        if awaited {
            (self.unsent, self.unacked, self.reply) = (Chunks::all_of(&reply), chunk_count(&reply), Some(reply));
        }
        awaited
    }

    /// Queues reply cells again. The client has marked the round trip as flawed before it asks.
    pub fn resend(&mut self, wanted: Chunks) {
        if let Some(reply) = self.reply.as_ref().filter(|_| !self.has_unsent()) {
            self.unsent = Chunks::all_of(reply).shared_with(wanted);
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The next reply cell's frame and tag. The caller sends it after `now`.
    pub fn next_cell(&mut self, now: Stamp, trip: Trip) -> Option<(Frame<'_>, u64)> {
        let chunk = Chunk::of(self.reply.as_ref()?, self.unsent.pop_first()?);
        Some((Frame::Reply { trip, held: held(now, self.arrived[0]), chunk }, self.tag))
    }

    /// The holds of the request's later cells, once. The caller sends them after `now`.
    pub fn holds(&mut self, now: Stamp, trip: Trip) -> Option<Frame<'static>> {
        let due = !std::mem::replace(&mut self.holds_sent, true) && self.arrived.len() > 1;
        due.then(|| Frame::Holds { trip, held: self.arrived[1..].iter().map(|cell| held(now, *cell)).collect() })
    }

    /// Returns the trailer's figure once every reply cell has been acknowledged.
    pub fn acked(&mut self, leg_us: u32) -> Option<Option<u32>> {
        self.note_leg(Some(leg_us));
        self.unacked = self.unacked.checked_sub(1)?;
        (self.unacked == 0).then_some(self.exit_rtt_us)
    }

    pub fn status(&self, trip: Trip) -> Frame<'static> {
        Frame::Status { trip, received: self.request.received(), replied: self.reply.is_some() && !self.has_unsent() }
    }
}

pub fn held(now: Stamp, (arrived, stamps): (Stamp, Stamps)) -> Held {
    Held { hold_us: hold_us(now, arrived), stamps }
}
