//! One deadline for each client, in a heap.
//!
//! Most deadlines are time-outs that a reply puts off. Those must cost neither a wake-up nor a look at the client.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Distant deadlines are rounded up to this grid, so that many share a wake-up.
const GRID_NS: u64 = 4_000_000;
const DISTANT_NS: u64 = 25 * GRID_NS;
const NEVER: u64 = u64::MAX;

/// A client's number in its driver, counting from 0 in the order of [`Driver::add`](crate::Driver::add).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u32);

#[derive(Default)]
pub struct Timers {
    heap: BinaryHeap<Reverse<(u64, ClientId)>>,
    clients: Vec<Timer>,
}

#[derive(Clone, Copy)]
struct Timer {
    due_ns: u64,
    /// The time of the client's one live entry in the heap, which is never after `due_ns`.
    queued_ns: u64,
}

impl Timers {
    /// Replaces a client's deadline.
    pub fn set(&mut self, client: ClientId, due_ns: u64, now_ns: u64) {
        let index = client.0 as usize;
        self.clients.resize(self.clients.len().max(index + 1), Timer { due_ns: NEVER, queued_ns: NEVER });
        let timer = &mut self.clients[index];
        timer.due_ns = if due_ns > now_ns + DISTANT_NS { due_ns.next_multiple_of(GRID_NS) } else { due_ns };
        if timer.due_ns < timer.queued_ns {
            timer.queued_ns = timer.due_ns;
            self.heap.push(Reverse((timer.due_ns, client)));
        }
    }

    /// The earliest deadline.
    pub fn next_ns(&mut self) -> u64 {
        while let Some(&Reverse((queued_ns, client))) = self.heap.peek() {
            let timer = &mut self.clients[client.0 as usize];
            if timer.queued_ns == queued_ns && timer.due_ns == queued_ns {
                return queued_ns;
            }
            self.heap.pop();
            if timer.queued_ns == queued_ns {
                timer.queued_ns = timer.due_ns;
                self.heap.push(Reverse((timer.due_ns, client)));
            }
        }
        NEVER
    }

    /// Takes a client whose deadline has come.
    pub fn pop_due(&mut self, now_ns: u64) -> Option<ClientId> {
        if self.next_ns() > now_ns {
            return None;
        }
        let Reverse((_, client)) = self.heap.pop()?;
        self.clients[client.0 as usize] = Timer { due_ns: NEVER, queued_ns: NEVER };
        Some(client)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_client_is_due_once_at_its_latest_deadline() {
        let (mut random, mut timers, mut model) = (StdRng::seed_from_u64(1), Timers::default(), BTreeMap::new());
        for now_ns in 0..20_000 {
            let (client, due_ns) = (ClientId(random.random_range(0..20)), now_ns + random.random_range(0..40));
            timers.set(client, due_ns, now_ns);
            model.insert(client, due_ns);
            while let Some(client) = timers.pop_due(now_ns) {
                assert_eq!(model.remove(&client), Some(now_ns));
            }
            assert_eq!(timers.next_ns(), model.values().copied().min().unwrap_or(NEVER));
            assert!(timers.next_ns() > now_ns);
        }
    }
}
