//! Packets that wait for one worker, where the others can reach them.
//!
//! A worker that is busy with a relay, or whose core the machine has taken away, would make all that fall due meanwhile
//! late, while other workers have nothing to do.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};

use parking_lot::Mutex;

use crate::held::{Held, Parcel};

/// No worker ever waits for another here, since that other may have been stopped. Idle workers read `due_ns` at every
/// turn, so each rack has its cache lines to itself.
#[repr(align(128))]
pub(crate) struct Rack {
    /// When the first packet is due. It is too late only while a worker holds the lock, or is putting one in.
    due_ns: AtomicU64,
    slot: Sender<Parcel>,
    inside: Mutex<(Receiver<Parcel>, Held)>,
}

impl Default for Rack {
    fn default() -> Self {
        let (slot, unsorted) = mpsc::channel();
        Self { due_ns: AtomicU64::new(u64::MAX), slot, inside: Mutex::new((unsorted, Held::default())) }
    }
}

impl Rack {
    pub fn put(&self, parcel: Parcel) {
        let due_ns = parcel.due_ns;
        self.slot.send(parcel).expect("the rack has both ends");
        self.due_ns.fetch_min(due_ns, Ordering::SeqCst);
    }

    pub fn next_due_ns(&self) -> Option<u64> {
        Some(self.due_ns.load(Ordering::Relaxed)).filter(|&due_ns| due_ns != u64::MAX)
    }

    /// The first packet, if it was due by `by_ns` and no other worker is taking one.
    pub fn take(&self, by_ns: u64) -> Option<(u64, Vec<u8>)> {
        self.next_due_ns().filter(|&due_ns| due_ns <= by_ns)?;
        let (unsorted, held) = &mut *self.inside.try_lock()?;
        // What is put in from here on lowers it again, and what was put in before is sorted below.
        self.due_ns.swap(u64::MAX, Ordering::SeqCst);
        unsorted.try_iter().for_each(|parcel| held.push(parcel.due_ns, parcel.datagram));
        let first = held.pop(by_ns);
        self.due_ns.fetch_min(held.next_due_ns().unwrap_or(u64::MAX), Ordering::SeqCst);
        first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parcel(due_ns: u64) -> Parcel {
        Parcel { due_ns, host: 0, kind: alibi_net::seam::Kind::Packet, datagram: due_ns.to_be_bytes().into() }
    }

    #[test]
    fn packets_leave_in_order_and_none_before_it_is_due() {
        let rack = Rack::default();
        [30, 10, 20].into_iter().for_each(|due_ns| rack.put(parcel(due_ns)));
        let taken = [9, 25, 25, 25, 30].map(|by_ns| rack.take(by_ns).map(|(due_ns, _)| due_ns));
        assert_eq!(taken, [None, Some(10), Some(20), None, Some(30)]);
        assert_eq!(rack.next_due_ns(), None);
    }

    #[test]
    fn workers_that_race_take_every_packet_once() {
        const PACKETS: u64 = 20_000;
        let (rack, now_ns) = (Rack::default(), AtomicU64::new(0));
        let take = || {
            let by_ns = now_ns.load(Ordering::SeqCst);
            rack.take(by_ns).map(|(due_ns, _)| due_ns).inspect(|&due_ns| assert!(due_ns <= by_ns))
        };
        let help = || {
            let turns = std::iter::repeat_with(take)
                .take_while(|taken| taken.is_some() || now_ns.load(Ordering::SeqCst) < PACKETS);
            turns.flatten().collect::<Vec<_>>()
        };
        let mut taken: Vec<_> = std::thread::scope(|scope| {
            let workers = [scope.spawn(help), scope.spawn(help)];
            for due_ns in 1..=PACKETS {
                rack.put(parcel(due_ns));
                now_ns.store(due_ns - due_ns % 4, Ordering::SeqCst);
            }
            workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
        });
        taken.extend(std::iter::from_fn(take));
        taken.sort_unstable();
        assert!(taken.into_iter().eq(1..=PACKETS));
    }
}
