//! Running each message at most once, although its client may send it again by another circuit.
//!
//! What is known of a sender lives as long as any of its circuits, since a relay may hold a cell for that long, and for
//! some time after, since the circuit for a retry may be yet to open. A sender who comes back later still gets a
//! record with a new number, and sends it no repeat of what went to the old one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{PublicKey, Stamp, codec};
use alibi_onion::Binding;
use alibi_protocol::service::{Failure, MessageId, RETRY_WITHIN, Reply};
use parking_lot::Mutex;

use crate::greeted::Greeted;

const LINGER: Duration = RETRY_WITHIN.saturating_mul(2);
/// Past this many bytes of replies, a retry is told only that its message may have arrived.
const MOST_BYTES: usize = 256 << 20;
/// More than a client has waiting and in flight.
const MOST_UNFINISHED: usize = 4096;

/// Every sender that one endpoint process knows. Its threads share it, and look in it only when a circuit opens.
#[derive(Clone, Default)]
pub struct Senders(Arc<Table>);

#[derive(Default)]
struct Table {
    known: Mutex<Known>,
    greeted: Mutex<Greeted>,
    bytes: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Known {
    /// Each with the sweep that first found it without a circuit.
    senders: HashMap<(PublicKey, u64), (Sender, Option<Stamp>)>,
    sweep_at: Stamp,
    last_record: u64,
}

/// One run of one client's program.
#[derive(Clone)]
pub struct Sender {
    pub record: u64,
    messages: Arc<Mutex<Messages>>,
}

struct Messages {
    floor: u64,
    /// In order of their numbers. A reply is `None` while the service has its message.
    replies: VecDeque<(u64, Option<Vec<u8>>)>,
    /// Of all senders' replies.
    bytes: Arc<AtomicUsize>,
}

impl Messages {
    fn place(&self, number: u64) -> Result<usize, usize> {
        self.replies.binary_search_by_key(&number, |(number, _)| *number)
    }

    fn forget(&mut self, is_done: impl Fn(u64) -> bool) {
        while let Some((_, reply)) = self.replies.pop_front_if(|(number, _)| is_done(*number)) {
            self.bytes.fetch_sub(reply.map_or(0, |reply| reply.len()), Relaxed);
        }
    }
}

impl Drop for Messages {
    fn drop(&mut self) {
        self.forget(|_| true);
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    /// Run it, and call [`Sender::finish`].
    New,
    Running,
    /// Send this encoded reply.
    Done(Vec<u8>),
}

fn failed(failure: Failure) -> Vec<u8> {
    codec::encode(&Reply::Failed(failure))
}

impl Senders {
    /// Whether no thread has had the hello with this binding before.
    pub fn is_new_hello(&self, binding: &Binding) -> bool {
        self.0.greeted.lock().note(binding)
    }

    /// For a circuit to hold while it is open.
    pub(crate) fn find(&self, client: PublicKey, sender: u64) -> Sender {
        let known = &mut *self.0.known.lock();
        let new = || {
            known.last_record += 1;
            let messages = Messages { floor: 0, replies: VecDeque::new(), bytes: self.0.bytes.clone() };
            (Sender { record: known.last_record, messages: Arc::new(messages.into()) }, None)
        };
        let (sender, unheld_since) = known.senders.entry((client, sender)).or_insert_with(new);
        *unheld_since = None;
        sender.clone()
    }

    /// Forgets those that have long had no circuit. Call it at any rate.
    pub fn sweep(&self, now: Stamp) {
        let mut known = self.0.known.lock();
        if known.sweep_at <= now {
            known.sweep_at = now + LINGER / 4;
            known.senders.retain(|_, (sender, unheld_since)| {
                Arc::strong_count(&sender.messages) > 1 || now.at_least_since(*unheld_since.get_or_insert(now)) < LINGER
            });
        }
    }
}

impl Sender {
    pub fn begin(&self, id: MessageId) -> Progress {
        let messages = &mut *self.messages.lock();
        let floor = messages.floor.max(id.floor);
        messages.floor = floor;
        messages.forget(|number| number < floor);
        match messages.place(id.number) {
            Ok(place) => messages.replies[place].1.clone().map_or(Progress::Running, Progress::Done),
            Err(_) if id.number < floor || messages.replies.len() >= MOST_UNFINISHED => {
                Progress::Done(failed(Failure::NoReply))
            }
            Err(place) => {
                messages.replies.insert(place, (id.number, None));
                Progress::New
            }
        }
    }

    /// Call it once for each message that was new.
    pub fn finish(&self, number: u64, reply: &[u8]) {
        let messages = &mut *self.messages.lock();
        if let Ok(place) = messages.place(number) {
            let has_room = messages.bytes.load(Relaxed) < MOST_BYTES;
            let reply = if has_room { reply.to_vec() } else { failed(Failure::NoReply) };
            messages.bytes.fetch_add(reply.len(), Relaxed);
            messages.replies[place].1 = Some(reply);
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;

    use super::*;

    #[test]
    fn no_order_of_attempts_runs_a_message_twice_and_nothing_is_kept_for_ever() {
        let (senders, client) = (Senders::default(), Identity::from_seed([1; 32]).public());
        let sweep =
            |from_s, to_s| (from_s..to_s).for_each(|s| senders.sweep(Stamp::default() + Duration::from_secs(s)));
        let (first, second) = (MessageId { number: 7, floor: 7 }, MessageId { number: 8, floor: 8 });
        let circuit = senders.find(client, 1);
        assert_eq!([circuit.begin(first), senders.find(client, 1).begin(first)], [Progress::New, Progress::Running]);
        assert_eq!(senders.find(client, 2).begin(first), Progress::New);
        circuit.finish(7, b"reply");
        sweep(0, 1000);
        drop(circuit);
        sweep(1000, 1000 + RETRY_WITHIN.as_secs());
        let circuit = senders.find(client, 1);
        assert_eq!(circuit.begin(first), Progress::Done(b"reply".to_vec()));
        assert_eq!(circuit.begin(second), Progress::New);
        assert_eq!(circuit.begin(first), Progress::Done(failed(Failure::NoReply)));
        circuit.finish(8, b"last");
        let record = circuit.record;
        assert_eq!(senders.find(client, 1).record, record);
        drop(circuit);
        sweep(2000, 2100);
        assert_eq!((senders.0.known.lock().senders.len(), senders.0.bytes.load(Relaxed)), (0, 0));
        assert_ne!(senders.find(client, 1).record, record);
    }
}
