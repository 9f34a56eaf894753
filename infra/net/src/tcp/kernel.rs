//! From a kernel's counts of bytes and resends, to what they show of each datagram. Proofs over TCP rest on this.

use std::collections::VecDeque;

use alibi_base::{Delivery, Span};

/// One connection's counts. The kernel reads them all under one lock, and counts a resend before it makes it.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counts {
    pub is_connecting: bool,
    pub acknowledged_bytes: u64,
    /// Segments, for whatever cause: a time-out, a gap that the peer reported, or a probe for a lost tail.
    pub resends: u32,
    /// Of all packets, both ways.
    pub bytes: u64,
}

/// A kernel does not say what it resent. So a resend is charged to every datagram that it could have been of: those
/// that it has been given, less those that were acknowledged at the reading before.
#[derive(Default)]
pub struct Ledger {
    /// The counts before the first byte was written, which have the SYN in them.
    first: Option<Counts>,
    resends: u32,
    /// Where each datagram that is not acknowledged ends, in the connection's bytes.
    ends: VecDeque<u64>,
    /// How many datagrams the kernel may have had any byte of.
    written: u64,
    pub delivery: Delivery,
}

impl Ledger {
    /// Takes the next datagram, which ends with this many of the connection's bytes.
    pub fn queued(&mut self, end: u64) {
        self.ends.push_back(end);
    }

    pub fn has_had_any(&self) -> bool {
        self.written > 0
    }

    /// Call it before each write, and after a [`Self::read`], so that earlier resends are not charged to what is new.
    pub fn writing(&mut self) {
        self.written = self.delivery.acknowledged + self.ends.len() as u64;
    }

    pub fn read(&mut self, counts: Counts) {
        if std::mem::replace(&mut self.resends, counts.resends) != counts.resends {
            self.delivery.resent.widen(Span { start: self.delivery.acknowledged, end: self.written });
        }
        let bytes = counts.acknowledged_bytes.saturating_sub(self.first.get_or_insert(counts).acknowledged_bytes);
        while self.ends.pop_front_if(|end| *end <= bytes).is_some() {
            self.delivery.acknowledged += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// A kernel that takes any part of what waits, and acknowledges and resends at any time.
    #[test]
    fn no_datagram_that_is_ever_resent_is_called_acknowledged_and_sent_once() {
        const LENGTH: u64 = 10;
        let (mut random, mut ledger) = (StdRng::seed_from_u64(1), Ledger::default());
        let (mut queued, mut written, mut acknowledged, mut resends) = (0, 0, 0, 0);
        let (mut resent, mut doubted) = (vec![false; 100_000], vec![false; 100_000]);
        let mut vouched = Vec::new();
        for _ in 0..100_000 {
            match random.random_range(0..20) {
                0 if acknowledged < written => {
                    resent[(random.random_range(acknowledged..written) / LENGTH) as usize] = true;
                    resends += 1;
                }
                0..6 => {
                    queued += LENGTH;
                    ledger.queued(queued);
                }
                6..12 => acknowledged = random.random_range(acknowledged..=written),
                step => {
                    let counts = Counts { acknowledged_bytes: 1 + acknowledged, resends, ..Counts::default() };
                    ledger.read(counts);
                    assert_eq!(ledger.delivery.acknowledged, acknowledged / LENGTH);
                    if step % 2 == 0 {
                        let Delivery { acknowledged, resent: Span { start, end } } = ledger.delivery.take();
                        doubted[start as usize..end as usize].fill(true);
                        vouched.extend(doubted[vouched.len()..acknowledged as usize].iter().map(|doubted| !doubted));
                    }
                    if step > 14 {
                        ledger.writing();
                        written = random.random_range(written..=queued);
                    }
                }
            }
        }
        let count = |marks: &[bool]| marks.iter().filter(|mark| **mark).count();
        assert!(count(&resent) > 1_000 && count(&vouched) > 1_000);
        assert!(resent.iter().zip(&vouched).all(|(resent, vouched)| !(resent & vouched)));
    }

    #[test]
    fn a_resend_in_an_idle_time_is_not_charged_to_the_next_datagram() {
        let mut ledger = Ledger::default();
        let counts = |acknowledged_bytes, resends| Counts { acknowledged_bytes, resends, ..Counts::default() };
        for (end, before) in [(10, counts(0, 0)), (20, counts(10, 1))] {
            ledger.queued(end);
            ledger.read(before);
            ledger.writing();
        }
        ledger.read(counts(20, 1));
        assert_eq!(ledger.delivery, Delivery { acknowledged: 2, resent: Span { start: 0, end: 1 } });
    }
}
