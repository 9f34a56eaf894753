//! One round trip or probe, from the endpoint's side.

use alibi_base::Stamp;
use tinyvec::TinyVec;

use crate::client::Trip;
use crate::frame::{Frame, Held, MOST_HOLDS};
use crate::message::{Assembly, Chunk, Chunks};
use crate::shape::Shape;
use crate::stamping::Stamps;
use crate::timing::hold_us;

/// It lives until the client's floor passes it, and so it refuses a second copy of any request cell.
pub struct Job {
    pub is_probe: bool,
    /// The lab's mark on the request, which the reply's cells carry too.
    tag: u64,
    request: Assembly,
    /// When each request cell first came, and its stamps.
    arrived: TinyVec<[(Stamp, Stamps); 1]>,
    reply: Option<Vec<u8>>,
    unsent: Chunks,
    holds_sent: bool,
    shape: Shape,
}

impl Job {
    pub fn new(is_probe: bool, tag: u64, shape: Shape) -> Self {
        Self {
            is_probe,
            tag,
            request: Assembly::default(),
            arrived: TinyVec::new(),
            reply: None,
            unsent: Chunks::default(),
            holds_sent: false,
            shape,
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.arrived[..])
            + self.request.buffered_bytes()
            + self.reply.as_ref().map_or(0, Vec::capacity)
    }

    /// Takes a request cell, and returns the request the one time that it becomes whole.
    pub fn add(&mut self, arrived: (Stamp, Stamps), chunk: Chunk<'_>) -> Option<Vec<u8>> {
        self.request.add(chunk, self.shape).then_some(())?;
        self.arrived.resize(chunk.count.into(), arrived);
        self.arrived[usize::from(chunk.index)] = arrived;
        self.request.is_whole().then(|| self.request.take())
    }

    /// Whether this was the one reply to a whole request.
    #[must_use]
    pub fn answer(&mut self, reply: Vec<u8>) -> bool {
        let awaited = self.request.is_whole() && self.reply.is_none();
        if awaited {
            (self.unsent, self.reply) = (Chunks::all_of(&reply, self.shape), Some(reply));
        }
        awaited
    }

    /// Queues reply cells again. The client has marked the round trip as flawed before it asks.
    pub fn resend(&mut self, wanted: Chunks) {
        if let Some(reply) = self.reply.as_ref().filter(|_| !self.has_unsent()) {
            self.unsent = Chunks::all_of(reply, self.shape).shared_with(wanted);
        }
    }

    /// Sends no more of its reply, which then counts as lost.
    pub fn stop(&mut self) {
        self.unsent = Chunks::default();
        self.reply.get_or_insert_default();
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The next reply cell's frame and tag. The caller sends it after `now`.
    pub fn next_cell(&mut self, now: Stamp, trip: Trip) -> Option<(Frame<'_>, u64)> {
        let chunk = Chunk::of(self.reply.as_ref()?, self.unsent.pop_first()?, self.shape);
        Some((Frame::Reply { trip, held: held(now, self.arrived[0]), chunk }, self.tag))
    }

    /// The holds of the request's later cells, once. The caller sends them after `now`.
    pub fn holds(&mut self, now: Stamp, trip: Trip) -> Vec<Frame<'static>> {
        let later = if std::mem::replace(&mut self.holds_sent, true) { &[] } else { &self.arrived[1..] };
        let list = |(cells, first): (&[_], usize)| Frame::Holds {
            trip,
            first: first as u8,
            held: cells.iter().map(|cell| held(now, *cell)).collect(),
        };
        later.chunks(MOST_HOLDS).zip((1..).step_by(MOST_HOLDS)).map(list).collect()
    }

    pub fn status(&self, trip: Trip) -> Frame<'static> {
        Frame::Status { trip, received: self.request.received(), replied: self.reply.is_some() && !self.has_unsent() }
    }
}

fn held(now: Stamp, (arrived, stamps): (Stamp, Stamps)) -> Held {
    Held { hold_us: hold_us(now, arrived), stamps }
}
