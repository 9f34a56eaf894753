//! Some sessions' records, reduced to which claims there are and which are Unproved.

use std::collections::{BTreeMap, BTreeSet};

use alibi_proof::Verdict;
use alibi_records::receipts::{Attempts, Body, Day, IdStart, Lineage, MOST_ATTEMPTS, SessionId, UNKNOWN_COUNT};
use alibi_records::roster::{Role, Roster};
use alibi_records::word::{KeyStart, Word};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::evidence::Evidence;
use crate::store::{ReadError, View};

const MOST_RANGES: usize = 100_000;

/// A claim that is saved twice, in one shard or in two, counts once.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Trace {
    sessions: BTreeMap<SessionId, Claimed>,
    ranges: usize,
    is_exposed: bool,
    is_partial: bool,
    is_unanswered: bool,
    founded: Option<Day>,
    /// No shard can have a session that was not expected.
    names_all: bool,
    /// The session that is asking, and is left out.
    pub(super) own: Option<SessionId>,
    pub(super) evidence: Evidence,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Claimed {
    /// No shard has told of it yet.
    is_lost: bool,
    lineage: Option<Lineage>,
    count: Option<u64>,
    saved: RangeInclusiveSet<u64>,
    unproved: RangeInclusiveSet<u64>,
}

impl Trace {
    pub const MOST_BYTES: usize = 64 * MOST_ATTEMPTS + 24 * MOST_RANGES + Evidence::MOST_BYTES;

    /// Before any shard has answered. The witnesses that name these sessions were `founded` anew on that day, if ever.
    pub fn expecting(sessions: impl IntoIterator<Item = SessionId>, founded: Option<Day>, are_current: bool) -> Self {
        let mut trace = Self { founded, names_all: are_current && founded.is_none(), ..Self::default() };
        sessions.into_iter().for_each(|session| _ = trace.admits(session));
        trace.sessions.values_mut().for_each(|claimed| claimed.is_lost = true);
        trace
    }

    /// Takes a client's word for the count of an expected session that is still running.
    pub fn expect_count(&mut self, session: SessionId, count: u64) {
        self.sessions.entry(session).or_default().count = Some(count);
    }

    pub fn has_all_of(&self, session: SessionId) -> bool {
        self.sessions.get(&session).is_some_and(|claimed| claimed.missing() == Some(0))
    }

    /// Notes a session, if there is room for it.
    pub fn admits(&mut self, session: SessionId) -> bool {
        let fits = self.sessions.len() < MOST_ATTEMPTS || self.sessions.contains_key(&session);
        self.is_partial |= !fits;
        fits.then(|| self.sessions.entry(session).or_default()).is_some()
    }

    /// Takes the records of these sessions in the segment that starts at this leaf.
    pub fn follow(&mut self, view: &View, segment: u64, sessions: BTreeSet<SessionId>) -> Result<(), ReadError> {
        let followed = view.follow(segment, sessions, |session, context, stored| {
            self.is_exposed |= stored.verdicts.iter().any(|verdict| context.may_expose_content(*verdict));
            self.evidence.take(context, stored);
            self.sessions.entry(session).or_default().lineage = context.session.lineage();
            self.take(session, &stored.body, &stored.verdicts);
        });
        match followed {
            Err(ReadError::Pruned(_)) => self.is_partial = true,
            other => other.map(|(day, rests_on)| self.evidence.take_segment(day, rests_on))?,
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

    /// Takes a shard's own trace, or `None` if it gave none.
    pub fn add(&mut self, shards: Option<Self>) {
        let Some(shards) = shards else { return self.is_unanswered = true };
        self.evidence.add(shards.evidence);
        self.is_exposed |= shards.is_exposed;
        self.is_partial |= shards.is_partial;
        for (session, Claimed { lineage, count, saved, unproved, .. }) in shards.sessions {
            let claimed = self.sessions.entry(session).or_default();
            (claimed.is_lost, claimed.count) = (false, claimed.count.max(count));
            claimed.lineage = claimed.lineage.or(lineage);
            claimed.saved.extend(saved);
            claimed.unproved.extend(unproved);
        }
    }

    /// Whether no other shard can have a round trip to add.
    pub fn is_whole(&self) -> bool {
        self.names_all && self.sessions.values().all(|claimed| claimed.missing() == Some(0)) && self.forgotten() == 0
    }

    /// How many attempts nothing names but a later attempt.
    fn forgotten(&self) -> u64 {
        let named = BTreeSet::from_iter(self.sessions.values().filter_map(|claimed| claimed.lineage?.previous()));
        named.difference(&self.sessions.keys().chain(&self.own).map(IdStart::of).collect()).count() as u64
    }

    /// Whether an attempt may have come before these that neither they nor the witnesses would name.
    pub fn may_lack_its_start(&self) -> bool {
        self.founded.is_some() && self.sessions.values().any(|claimed| !claimed.is_lost && claimed.lineage.is_none())
    }

    /// Whether a silent shard seems to have claims of a session that is still running.
    pub fn awaits_claims_of(&self, session: SessionId) -> bool {
        let has_no_gap = |it: &Claimed| it.saved.last().is_some_and(|last| *last.end() < members(&it.saved));
        self.is_unanswered
            && !self.sessions.get(&session).is_some_and(|it| !it.is_lost && (it.saved.is_empty() || has_no_gap(it)))
    }

    /// If any proof rests on an anchor that is disowned, none counts as one: a trace does not say which.
    pub fn total_if_disowned(&self, roster: &Roster) -> Option<Attempts> {
        let (Evidence { rests_on, days, .. }, total) = (&self.evidence, self.total());
        let (_, last_day) = (*days)?;
        let is_used = |key| rests_on.len() > Word::MOST_ANCHORS || rests_on.contains(&KeyStart::of(key));
        roster
            .members()
            .find(|it| matches!(it.role, Role::Disowned { from } if from <= last_day) && is_used(&it.key))?;
        Some(Attempts { proved: 0, unproved: total.proved + total.unproved, is_exposed: true, ..total })
    }

    pub fn total(&self) -> Attempts {
        let Self { is_exposed, is_partial, founded, .. } = *self;
        let is_unanswered = self.is_unanswered && !self.is_whole();
        let mut total = Attempts { is_exposed, is_partial, is_unanswered, founded, ..Attempts::default() };
        [total.sessions, total.unclosed, total.lost] = [self.forgotten(); 3];
        for claimed in self.sessions.values() {
            total.sessions += 1;
            total.unclosed += u64::from(claimed.missing().is_none());
            total.lost += u64::from(claimed.is_lost);
            total.proved += members(&claimed.saved) - members(&claimed.unproved);
            total.unproved += members(&claimed.unproved);
            total.missing = total.missing.saturating_add(claimed.missing().unwrap_or(0));
        }
        total
    }
}

impl Claimed {
    /// `None` if it has no count. One that a saved claim belies is none.
    fn missing(&self) -> Option<u64> {
        let count = self.count.filter(|count| self.saved.last().is_none_or(|last| last.end() < count))?;
        Some(count - members(&self.saved))
    }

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

    fn total(shards: impl IntoIterator<Item = Trace>) -> Attempts {
        let mut all = Trace::default();
        shards.into_iter().for_each(|shard| all.add(Some(shard)));
        all.total()
    }

    #[test]
    fn a_silent_shard_matters_only_if_an_attempt_is_not_whole_or_the_witnesses_may_have_forgotten_one() {
        let outcome = |named: &[SessionId], founded, shard| {
            let mut all = Trace::expecting(named.iter().copied(), founded, true);
            [None, Some(shard)].into_iter().for_each(|shard| all.add(shard));
            (all.total().is_unanswered, all.total().lost)
        };
        assert_eq!(outcome(&[], None, Trace::default()), (false, 0));
        assert_eq!(outcome(&[SESSION], None, trace([(0, true)], Some(1))), (false, 0));
        assert_eq!(outcome(&[SESSION], None, trace([(0, true)], Some(2))), (true, 0));
        assert_eq!(outcome(&[SESSION], None, Trace::default()), (true, 1));
        assert_eq!(outcome(&[], Some(Day(1)), Trace::default()), (true, 0));
        assert!(!Trace::expecting([], None, false).is_whole());
    }

    #[test]
    fn an_attempt_that_only_a_later_one_names_is_lost_until_a_shard_has_it() {
        let (first, mut resumed) = (SessionId([2; 16]), trace([(0, true)], Some(1)));
        let with = |founded, shard: &Trace| {
            let mut all = Trace::expecting([SESSION], founded, true);
            all.add(Some(shard.clone()));
            all
        };
        assert_eq!([None, Some(Day(1))].map(|founded| with(founded, &resumed).may_lack_its_start()), [false, true]);
        resumed.sessions.get_mut(&SESSION).unwrap().lineage = Some(Lineage::After(IdStart::of(&first)));
        assert!(!with(Some(Day(1)), &resumed).may_lack_its_start());
        let (mut all, mut other) = (with(None, &resumed), Trace::default());
        assert!(!all.is_whole() && all.total().lost == 1 && !all.total().content().is_proved());
        assert!(Trace { own: Some(first), ..all.clone() }.is_whole());
        other.take(first, &Body::Close { count: 0 }, &[]);
        all.add(Some(other));
        assert!(all.is_whole() && all.total().sessions == 2 && all.total().content().is_proved());
    }

    #[test]
    fn a_session_that_is_split_between_shards_counts_each_claim_once_and_by_its_worse_verdict() {
        let shards =
            [trace([(0, true), (1, true), (2, true)], None), trace([(1, true), (2, false), (4, true)], Some(6))];
        let expected = Attempts { sessions: 1, proved: 3, unproved: 1, missing: 2, ..Attempts::default() };
        assert_eq!(total(shards), expected);
    }

    #[test]
    fn a_session_is_closed_only_by_a_count_that_covers_its_claims() {
        let unclosed = |seq, count| total([trace([(seq, true)], count)]).unclosed;
        assert_eq!([None, Some(UNKNOWN_COUNT), Some(0), Some(1)].map(|count| unclosed(0, count)), [1, 1, 1, 0]);
        assert_eq!(unclosed(u64::MAX, Some(1)), 1);
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_an_item_with_over_a_thousand_sound_attempts_is_proved() {
        let mut all = Trace::default();
        for session in (0..=MOST_ATTEMPTS as u128).map(|number| SessionId(number.to_le_bytes())) {
            if all.admits(session) {
                all.take(session, &Body::Close { count: 0 }, &[]);
            }
        }
        assert!(all.total().content().is_proved(), "a known issue");
    }

    #[test]
    fn no_reporter_can_make_a_trace_outgrow_its_reply_or_pass_for_whole_when_it_is_cut() {
        let mut trace = trace((0..MOST_RANGES as u64).map(|number| (u64::MAX - 2 * number, false)), None);
        assert!(trace.is_partial);
        let admitted = (0..2_000_u128).filter(|number| trace.admits(SessionId(number.to_le_bytes()))).count();
        assert!(admitted < MOST_ATTEMPTS && codec::encode(&trace).len() < Trace::MOST_BYTES);
    }
}
