//! Virtual time, and what is due in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

/// Items that are due at the same time come out in the order in which they went in.
pub struct Queue<T> {
    pub now_ns: u64,
    /// When each is due, its number, and its slot.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    count: u64,
}

impl<T> Queue<T> {
    pub fn new(now_ns: u64) -> Self {
        Self { now_ns, heap: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), count: 0 }
    }

    pub fn at(&mut self, due_ns: u64, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(item);
        self.count += 1;
        self.heap.push(Reverse((due_ns.max(self.now_ns), self.count, slot)));
    }

    pub fn after(&mut self, wait: Duration, item: T) {
        self.at(self.now_ns + nanos(wait), item);
    }

    /// Moves time on to the next item, or to `limit_ns` if none is due by then.
    pub fn pop(&mut self, limit_ns: u64) -> Option<T> {
        let Some(&Reverse((due_ns, _, slot))) = self.heap.peek().filter(|Reverse(next)| next.0 <= limit_ns) else {
            self.now_ns = self.now_ns.max(limit_ns);
            return None;
        };
        self.heap.pop();
        self.now_ns = due_ns;
        self.free.push(slot);
        self.slots[slot].take()
    }
}
