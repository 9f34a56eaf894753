//! Where workers leave the packets that only one of them may take further.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering, fence};
use std::sync::mpsc::{self, Receiver, Sender};

use alibi_net::udp::Waker;

use crate::held::Parcel;

/// Its worker is woken only for a packet that it would otherwise sleep through.
#[repr(align(128))]
pub(crate) struct Tray {
    slot: Sender<Parcel>,
    /// When the worker's sleep ends, or 0.
    wakes_ns: AtomicU64,
    pub bell: Waker,
}

impl Tray {
    pub fn new() -> io::Result<(Self, Receiver<Parcel>)> {
        let (slot, inside) = mpsc::channel();
        Ok((Self { slot, wakes_ns: AtomicU64::new(0), bell: Waker::new()? }, inside))
    }

    /// The worker will be awake by `wanted_ns`.
    pub fn put(&self, parcel: Parcel, wanted_ns: u64) {
        let _stopping = self.slot.send(parcel);
        fence(Ordering::SeqCst);
        if wanted_ns < self.wakes_ns.load(Ordering::Relaxed) {
            self.bell.wake();
        }
    }

    /// The worker must look inside once more after this call. By the two fences, it then sees the packet, or else
    /// whoever put that in sees this time.
    pub fn close_until(&self, wakes_ns: u64) {
        self.wakes_ns.store(wakes_ns, Ordering::Relaxed);
        fence(Ordering::SeqCst);
    }

    pub fn open(&self) {
        self.wakes_ns.store(0, Ordering::Relaxed);
    }
}
