//! The rule for alerts: an Unproved round trip raises one, unless its all-clear comes in time. Silence clears none.

use std::collections::VecDeque;

use alibi_records::receipts::{AllClear, ClaimId};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

/// An all-clear can overtake its receipt, and a receipt can be saved twice. So this many cleared round trips are remembered.
const MOST_CLEARED: usize = 100_000;
const LONGEST_WAIT_MS: u64 = 30_000;

/// The Unproved round trips whose all-clears may yet come, each with a `T`.
#[derive(Serialize, Deserialize)]
pub struct Suspense<T> {
    /// Each with the shard from which its receipt came, and when.
    waiting: Vec<(ClaimId, u16, u64, T)>,
    #[serde(skip)]
    cleared: HashSet<ClaimId>,
    #[serde(skip)]
    oldest_first: VecDeque<ClaimId>,
}

impl<T> Default for Suspense<T> {
    fn default() -> Self {
        Self { waiting: Vec::new(), cleared: HashSet::default(), oldest_first: VecDeque::new() }
    }
}

impl<T> Suspense<T> {
    pub fn unproved(&mut self, shard: u16, id: ClaimId, now_ms: u64, it: T) {
        self.waiting.push((id, shard, now_ms, it));
    }

    pub fn clear(&mut self, ids: impl IntoIterator<Item = ClaimId>) {
        self.oldest_first.extend(ids.into_iter().filter(|id| self.cleared.insert(*id)));
        self.waiting.retain(|(id, ..)| !self.cleared.contains(id));
        for id in self.oldest_first.drain(..self.oldest_first.len().saturating_sub(MOST_CLEARED)) {
            self.cleared.remove(&id);
        }
    }

    /// Those that raise an alert, the oldest first, once this shard has been asked for its all-clears up to `read_ms`.
    ///
    /// Neither a shard that is gone nor a clock that was set back holds one up for long.
    pub fn take_due(&mut self, asked: Option<u16>, read_ms: u64) -> Vec<T> {
        let awaited_ms = AllClear::AWAITED_FOR.as_millis() as u64;
        let due = self.waiting.extract_if(.., |&mut (_, shard, since_ms, _)| {
            asked == Some(shard) && read_ms >= since_ms + awaited_ms || read_ms.abs_diff(since_ms) > LONGEST_WAIT_MS
        });
        due.filter(|(id, ..)| !self.cleared.contains(id)).map(|(.., it)| it).collect()
    }
}

#[cfg(test)]
mod tests {
    use alibi_records::receipts::SessionId;

    use super::*;

    fn id(session: u8, seq: u64) -> ClaimId {
        ClaimId { session: SessionId([session; 16]), seq }
    }

    #[test]
    fn only_its_own_all_clear_keeps_a_round_trip_from_raising_an_alert_whichever_comes_first() {
        let mut suspense = Suspense::default();
        suspense.clear([id(1, 0)]);
        (0..4).for_each(|seq| suspense.unproved(0, id(1, seq), 1_000 * seq, seq));
        suspense.clear([id(1, 1), id(2, 2)]);
        assert!(suspense.take_due(Some(0), 6_999).is_empty() && suspense.take_due(Some(1), 9_000).is_empty());
        assert_eq!([7_000, 7_999, 8_000].map(|now_ms| suspense.take_due(Some(0), now_ms)), [vec![2], vec![], vec![3]]);
    }

    #[test]
    fn a_clock_that_is_set_back_loses_no_alert() {
        let mut suspense = Suspense::default();
        suspense.unproved(0, id(1, 0), 3_600_000, ());
        assert_eq!(suspense.take_due(None, 0).len(), 1);
    }
}
