//! The packets that one lane holds until they are due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::mpsc::{self, Receiver, Sender};

use alibi_net::seam::Frame;

/// When a packet is due, and its frame and bytes, as they will be delivered.
pub(crate) type Parcel = (u64, Vec<u8>);

/// Buffers travel between lanes with their packets, so one lane may be given more than it uses.
const MOST_SPARE: usize = 256;
/// A buffer that a long train has swollen beyond this is not used again.
const LARGEST_SPARE: usize = 4_096;

pub(crate) struct Held {
    /// By due time, and then by the order of arrival.
    queue: BinaryHeap<Reverse<(u64, u64, Vec<u8>)>>,
    arrivals: u64,
    spare: Vec<Vec<u8>>,
    from_others: Receiver<Parcel>,
}

impl Held {
    /// Also returns the way by which other lanes hand packets to this one. It wakes nobody.
    pub fn new() -> (Self, Sender<Parcel>) {
        let (sender, from_others) = mpsc::channel();
        (Self { queue: BinaryHeap::new(), arrivals: 0, spare: Vec::new(), from_others }, sender)
    }

    /// Keeps a packet, or hands it to the lane that is to deliver it.
    pub fn push(&mut self, due_ns: u64, frame: Frame, bytes: &[u8], other_lane: Option<&Sender<Parcel>>) {
        let mut datagram = self.spare.pop().unwrap_or_default();
        datagram.clear();
        datagram.reserve(Frame::BYTES + bytes.len());
        frame.write(bytes, &mut datagram);
        match other_lane {
            // It is gone only when the wire stops.
            Some(lane) => drop(lane.send((due_ns, datagram))),
            None => self.keep((due_ns, datagram)),
        }
    }

    /// Takes in what other lanes have handed over.
    pub fn collect(&mut self) {
        while let Ok(parcel) = self.from_others.try_recv() {
            self.keep(parcel);
        }
    }

    fn keep(&mut self, (due_ns, datagram): Parcel) {
        self.arrivals += 1;
        self.queue.push(Reverse((due_ns, self.arrivals, datagram)));
    }

    pub fn next_due_ns(&self) -> Option<u64> {
        self.queue.peek().map(|Reverse((due_ns, ..))| *due_ns)
    }

    pub fn pop(&mut self, now_ns: u64) -> Option<Parcel> {
        self.next_due_ns().filter(|&due_ns| due_ns <= now_ns)?;
        self.queue.pop().map(|Reverse((due_ns, _, datagram))| (due_ns, datagram))
    }

    /// Keeps a buffer for the next packet.
    pub fn recycle(&mut self, datagram: Vec<u8>) {
        if datagram.capacity() <= LARGEST_SPARE && self.spare.len() < MOST_SPARE {
            self.spare.push(datagram);
        }
    }
}
