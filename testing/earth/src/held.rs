//! The packets that the Earth holds until they are due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use alibi_net::seam::{Frame, Kind};

/// Buffers travel between workers with their packets, so one worker may be given more than it uses.
const MOST_SPARE: usize = 256;
/// A buffer that a long train has swollen beyond this is not used again.
const LARGEST_SPARE: usize = 4_096;

/// A packet whose way is known.
pub(crate) struct Parcel {
    pub due_ns: u64,
    /// The receiver's host.
    pub host: usize,
    pub kind: Kind,
    /// Its frame and bytes, as they will be delivered.
    pub datagram: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Held {
    /// By due time, and then by the order of arrival.
    queue: BinaryHeap<Reverse<(u64, u64, Vec<u8>)>>,
    arrivals: u64,
}

/// One worker's spare buffers.
#[derive(Default)]
pub(crate) struct Buffers(Vec<Vec<u8>>);

impl Held {
    pub fn push(&mut self, due_ns: u64, datagram: Vec<u8>) {
        self.arrivals += 1;
        self.queue.push(Reverse((due_ns, self.arrivals, datagram)));
    }

    pub fn next_due_ns(&self) -> Option<u64> {
        self.queue.peek().map(|Reverse((due_ns, ..))| *due_ns)
    }

    pub fn pop(&mut self, now_ns: u64) -> Option<(u64, Vec<u8>)> {
        self.next_due_ns().filter(|&due_ns| due_ns <= now_ns)?;
        self.queue.pop().map(|Reverse((due_ns, _, datagram))| (due_ns, datagram))
    }
}

impl Buffers {
    /// A frame and its bytes, in a spare buffer if there is one.
    pub fn wrap(&mut self, frame: Frame, bytes: &[u8]) -> Vec<u8> {
        let mut datagram = self.0.pop().unwrap_or_default();
        datagram.clear();
        datagram.reserve(Frame::BYTES + bytes.len());
        frame.write(bytes, &mut datagram);
        datagram
    }

    /// Keeps a buffer for the next packet.
    pub fn recycle(&mut self, datagram: Vec<u8>) {
        if datagram.capacity() <= LARGEST_SPARE && self.0.len() < MOST_SPARE {
            self.0.push(datagram);
        }
    }
}
