//! Why no resend can hide in a circuit's TCP connection.
//!
//! A kernel may send a cell's bytes twice, by two ways, and only the copy that comes first is timed. It may do so until
//! they are acknowledged, which can be after the reply has come. So a round trip's times stand only once each kernel has
//! said, of its datagrams from that round trip's first cell to its last, that all are acknowledged and were sent once.

use std::collections::VecDeque;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Delivery, Span, Stamp};

/// Indices for the two directions: what she sends, and what the entry sends.
pub(crate) const OWN: usize = 0;
pub(crate) const ENTRY: usize = 1;
/// Beyond so many spans of resends, the oldest two are kept as one.
const MOST_SPANS: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Connection {
    /// How many datagrams have passed, and how many had before the latest `transmit`.
    pub passed: [u64; 2],
    pub before: [u64; 2],
    acknowledged: [u64; 2],
    /// How many of hers had passed with her latest payload, and how many her kernel has let go of. No proof rests on these.
    pub payload_end: u64,
    pub released: u64,
    resent: [VecDeque<Span>; 2],
    /// How many datagrams those spans have named.
    pub doubted: u64,
    /// The cells of each round trip that has its reply and is not acknowledged, and when that reply came.
    awaited: VecDeque<([Span; 2], Stamp)>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    SentOnce,
    Resent,
    Unacknowledged,
}

impl Connection {
    pub fn replied(&mut self, cells: [Span; 2], now: Stamp) {
        self.awaited.push_back((cells, now));
    }

    pub fn holds_payload(&self) -> bool {
        self.payload_end > self.acknowledged[OWN].max(self.released)
    }

    pub fn report(&mut self, reported: [Delivery; 2]) {
        for (spans, Delivery { resent, .. }) in self.resent.iter_mut().zip(reported) {
            spans.extend(Some(resent).filter(|span| span.count() > 0));
            if spans.len() > MOST_SPANS {
                spans.pop_front().into_iter().for_each(|oldest| spans[0].widen(oldest));
            }
            self.doubted = self.doubted.saturating_add(resent.count());
        }
        self.acknowledged = reported.map(|delivery| delivery.acknowledged);
        self.awaited.retain(|&(cells, _)| !covers(self.acknowledged, cells));
    }

    pub fn awaited(&self) -> impl Iterator<Item = Stamp> {
        self.awaited.iter().map(|&(_, since)| since)
    }

    pub fn finding(&self, cells: [Span; 2]) -> Finding {
        assert!(cells.iter().all(|span| span.count() > 0), "a round trip's datagrams pass its course");
        let is_resent = |end: usize, bug| self.resent[end].iter().any(|span| span.meets(cells[end])) && !planted(bug);
        if is_resent(OWN, Fault::OwnResendIgnored) || is_resent(ENTRY, Fault::EntryResendIgnored) {
            Finding::Resent
        } else if covers(self.acknowledged, cells) || planted(Fault::VerdictBeforeReport) {
            Finding::SentOnce
        } else {
            Finding::Unacknowledged
        }
    }
}

fn covers(acknowledged: [u64; 2], cells: [Span; 2]) -> bool {
    acknowledged[OWN] >= cells[OWN].end && acknowledged[ENTRY] >= cells[ENTRY].end
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resend_counts_against_exactly_the_cells_that_it_meets_however_many_follow_it() {
        let cells = [Span { start: 5, end: 8 }; 2];
        for (end, number) in [OWN, ENTRY].into_iter().flat_map(|end| (4..=8).map(move |number| (end, number))) {
            let mut connection = Connection::default();
            let mut report = |acknowledged, start| {
                let mut reported = [Delivery { acknowledged: 8, resent: Span::default() }; 2];
                reported[end] = Delivery { acknowledged, resent: Span { start, end: start + 1 } };
                connection.report(reported);
                connection.finding(cells)
            };
            assert_eq!(report(7, 0), Finding::Unacknowledged);
            let is_met = (5..8).contains(&number);
            assert_eq!(report(8, number), if is_met { Finding::Resent } else { Finding::SentOnce });
            assert!(!is_met || (9..500).all(|later| report(later, later) == Finding::Resent));
        }
    }
}
