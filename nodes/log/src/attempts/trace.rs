//! Some sessions' records, reduced to which claims there are and which are Unproved.

use std::collections::{BTreeMap, BTreeSet};

use alibi_proof::Verdict;
use alibi_records::receipts::{Attempts, Body, Day, SessionId, UNKNOWN_COUNT};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::store::{ReadError, View};

const MOST_SESSIONS: usize = 1_000;
const MOST_RANGES: usize = 100_000;

/// A claim that is saved twice, in one shard or in two, counts once.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Trace {
    sessions: BTreeMap<SessionId, Claimed>,
    ranges: usize,
    is_partial: bool,
    lost_until: Option<Day>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Claimed {
    count: Option<u64>,
    saved: RangeInclusiveSet<u64>,
    unproved: RangeInclusiveSet<u64>,
}

impl Trace {
    pub const MOST_BYTES: usize = 64 * MOST_SESSIONS + 24 * MOST_RANGES;

    pub fn new(lost_until: Option<Day>) -> Self {
        Self { lost_until, ..Self::default() }
    }

    /// Notes a session, if there is room for it.
    pub fn admits(&mut self, session: SessionId) -> bool {
        let fits = self.sessions.len() < MOST_SESSIONS || self.sessions.contains_key(&session);
        self.is_partial |= !fits;
        fits.then(|| self.sessions.entry(session).or_default()).is_some()
    }

    /// Takes the records of these sessions in the segment that starts at this leaf.
    pub fn follow(&mut self, view: &View, segment: u64, sessions: BTreeSet<SessionId>) -> Result<(), ReadError> {
        match view.follow(segment, sessions, |session, stored| self.take(session, &stored.body, &stored.verdicts)) {
            Err(ReadError::Pruned(_)) => self.is_partial = true,
            other => other?,
        }
        Ok(())
    }

    fn take(&mut self, session: SessionId, body: &Body, verdicts: &[Verdict]) {
        if self.ranges >= MOST_RANGES {
            return self.is_partial = true;
        }
        let claimed = self.sessions.entry(session).or_default();
        self.ranges -= claimed.ranges();
        if let Body::Close { count } = *body {
            claimed.count = claimed.count.max((count != UNKNOWN_COUNT).then_some(count));
        }
        for (claim, verdict) in body.claims().iter().zip(verdicts) {
            claimed.saved.insert(claim.seq..=claim.seq);
            claimed.unproved.extend((!verdict.is_proved()).then_some(claim.seq..=claim.seq));
        }
        self.ranges += claimed.ranges();
    }

    /// Adds up the traces of all the shards.
    pub fn total(traces: impl IntoIterator<Item = Self>) -> Attempts {
        let (mut total, mut sessions) = (Attempts::default(), BTreeMap::<SessionId, Claimed>::new());
        for trace in traces {
            total.is_partial |= trace.is_partial;
            total.lost_until = total.lost_until.max(trace.lost_until);
            for (session, Claimed { count, saved, unproved }) in trace.sessions {
                let claimed = sessions.entry(session).or_default();
                claimed.count = claimed.count.max(count);
                claimed.saved.extend(saved);
                claimed.unproved.extend(unproved);
            }
        }
        for Claimed { count, saved, unproved } in sessions.into_values() {
            // A count that a saved claim belies is none.
            let count = count.filter(|count| saved.last().is_none_or(|last| last.end() < count));
            total.sessions += 1;
            total.unclosed += u64::from(count.is_none());
            total.proved += members(&saved) - members(&unproved);
            total.unproved += members(&unproved);
            total.missing = total.missing.saturating_add(count.map_or(0, |count| count - members(&saved)));
        }
        total
    }
}

impl Claimed {
    fn ranges(&self) -> usize {
        self.saved.len() + self.unproved.len()
    }
}

fn members(set: &RangeInclusiveSet<u64>) -> u64 {
    set.iter().map(|range| range.end() - range.start() + 1).sum()
}

#[cfg(test)]
mod tests {
    use alibi_base::codec;
    use alibi_proof::Reason;
    use alibi_records::receipts::Claim;
    use alibi_records::snapshot::SnapshotId;

    use super::*;

    const SESSION: SessionId = SessionId([1; 16]);

    /// One shard's, with claims that are Proved or not, and perhaps a count.
    fn trace(claims: impl IntoIterator<Item = (u64, bool)>, count: Option<u64>) -> Trace {
        let mut trace = Trace::default();
        assert!(trace.admits(SESSION));
        for (seq, is_proved) in claims {
            let snapshot = SnapshotId { number: 1, hash: None };
            let claim = Claim { seq, snapshot, lease_age_ms: 0, measured: Err(Reason::TooSlow) };
            let verdict = if is_proved { Verdict::FORGED } else { Verdict::Unproved(Reason::TooSlow) };
            trace.take(SESSION, &Body::Claims(vec![claim].into()), &[verdict]);
        }
        count.into_iter().for_each(|count| trace.take(SESSION, &Body::Close { count }, &[]));
        trace
    }

    #[test]
    fn a_session_that_is_split_between_shards_counts_each_claim_once_and_by_its_worse_verdict() {
        let shards =
            [trace([(0, true), (1, true), (2, true)], None), trace([(1, true), (2, false), (4, true)], Some(6))];
        let expected = Attempts { sessions: 1, proved: 3, unproved: 1, missing: 2, ..Attempts::default() };
        assert_eq!(Trace::total(shards), expected);
    }

    #[test]
    fn a_session_is_closed_only_by_a_count_that_covers_its_claims() {
        let unclosed = |seq, count| Trace::total([trace([(seq, true)], count)]).unclosed;
        assert_eq!([None, Some(UNKNOWN_COUNT), Some(0), Some(1)].map(|count| unclosed(0, count)), [1, 1, 1, 0]);
        assert_eq!(unclosed(u64::MAX, Some(1)), 1);
    }

    #[test]
    fn no_reporter_can_make_a_trace_outgrow_its_reply_or_pass_for_whole_when_it_is_cut() {
        let mut trace = trace((0..MOST_RANGES as u64).map(|number| (u64::MAX - 2 * number, false)), None);
        assert!(trace.is_partial);
        let admitted = (0..2_000_u128).filter(|number| trace.admits(SessionId(number.to_le_bytes()))).count();
        assert!(admitted < MOST_SESSIONS && codec::encode(&trace).len() < Trace::MOST_BYTES);
    }
}
