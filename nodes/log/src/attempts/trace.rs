//! Some sessions' records, reduced to which claims there are and which are Unproved.

use std::collections::{BTreeMap, BTreeSet};

use alibi_proof::{Verdict, Waiver};
use alibi_records::receipts::{Attempts, Body, Day, Doubt, SessionId, UNKNOWN_COUNT};
use alibi_records::word::{Grounds, Word, Worst};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::evidence::Evidence;
use crate::store::{ReadError, View};

/// One shard counts so many sessions and stretches of claims together. Past that it still reads every record, for the verdict.
const MOST_ENTRIES: usize = 100_000;

/// A claim that is saved twice, in one shard or in two, counts once.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Trace {
    sessions: BTreeMap<SessionId, Claimed>,
    ranges: usize,
    /// All but the counts.
    found: Attempts,
    /// Whether a session has its client's word that all of the item has gone to a bureau.
    pub is_delivered: bool,
    /// The day from which losses were looked for.
    pub(super) since: Day,
    /// Whether an endpoint could not be asked about that. It may be the only node that has not gone back.
    pub(super) has_unheard: bool,
    pub(super) evidence: Evidence,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Claimed {
    needs_every_receipt: bool,
    count: Option<u64>,
    saved: RangeInclusiveSet<u64>,
    unproved: RangeInclusiveSet<u64>,
}

impl Trace {
    pub const MOST_BYTES: usize = 32 * MOST_ENTRIES + Evidence::MOST_BYTES;

    /// Before any shard has answered.
    pub fn since(since: Day, has_loss: bool) -> Self {
        let found = Attempts::default();
        Self { since, found: if has_loss { found.doubting(Doubt::Loss) } else { found }, ..Self::default() }
    }

    /// Takes the records of these sessions in the segment that starts at this leaf.
    pub fn follow(&mut self, view: &View, segment: u64, sessions: BTreeSet<SessionId>) -> Result<(), ReadError> {
        let followed = view.follow(segment, sessions.clone(), |session, context, stored| {
            self.found.is_exposed |= stored.verdicts.iter().any(|verdict| context.may_expose_content(*verdict));
            self.is_delivered |= stored.body.says_all_has_gone();
            self.evidence.take(context, stored);
            self.take(session, context.needs_every_receipt(), &stored.body, &stored.verdicts);
        });
        match followed {
            Err(ReadError::Pruned(_)) => {
                sessions.into_iter().for_each(|session| self.take(session, false, &Body::Open { number: 0 }, &[]));
                self.found = self.found.doubting(Doubt::Pruned);
            }
            other => other.map(|(day, rests_on)| self.evidence.take_segment(day, rests_on))?,
        }
        Ok(())
    }

    fn take(&mut self, session: SessionId, needs_every_receipt: bool, body: &Body, verdicts: &[Verdict]) {
        if self.sessions.len() + self.ranges >= MOST_ENTRIES {
            let found = Attempts { is_partial: true, ..self.found };
            return self.found = if needs_every_receipt { found.doubting(Doubt::Uncounted) } else { found };
        }
        let claimed = self.sessions.entry(session).or_default();
        self.ranges -= claimed.ranges();
        claimed.needs_every_receipt |= needs_every_receipt;
        if let Body::Close { count } = *body {
            claimed.count = claimed.count.max((count != UNKNOWN_COUNT).then_some(count));
        }
        for (claim, verdict) in body.claims().iter().zip(verdicts) {
            claimed.saved.insert(claim.seq..=claim.seq);
            claimed.unproved.extend((!verdict.is_proved()).then_some(claim.seq..=claim.seq));
        }
        self.ranges += claimed.ranges();
    }

    /// Takes a shard's own trace.
    pub fn add(&mut self, Self { sessions, found, is_delivered, evidence, .. }: Self) {
        self.is_delivered |= is_delivered;
        self.evidence.add(evidence);
        self.found = found.doubt.into_iter().fold(self.found, Attempts::doubting);
        self.found.is_exposed |= found.is_exposed;
        self.found.is_partial |= found.is_partial;
        for (session, Claimed { needs_every_receipt, count, saved, unproved }) in sessions {
            let claimed = self.sessions.entry(session).or_default();
            claimed.needs_every_receipt |= needs_every_receipt;
            claimed.count = claimed.count.max(count);
            claimed.saved.extend(saved);
            claimed.unproved.extend(unproved);
        }
    }

    /// Leaves the count of a session that is still running to its client.
    pub fn leave_out(&mut self, running: SessionId) {
        self.sessions.remove(&running);
    }

    /// Takes word that the log has shown a reader so many sessions before.
    pub fn expect(&mut self, sessions: u64) {
        if sessions > self.sessions.len() as u64 {
            self.found.sessions = sessions;
            self.found = if self.found.is_partial { self.found } else { self.found.doubting(Doubt::Loss) };
        }
    }

    /// For a certificate. Unless these sessions have delivered the item, whoever has it got it some other way.
    pub fn expect_delivery(&mut self) {
        if !self.is_delivered {
            self.found = self.found.doubting(Doubt::NoProof);
        }
    }

    pub fn waived(&self) -> &Waiver {
        &self.evidence.waived
    }

    pub fn total(&self) -> Attempts {
        let each = self.sessions.values().map(|claimed| {
            let (saved, unproved) = (members(&claimed.saved), members(&claimed.unproved));
            Attempts::of_session(saved - unproved, unproved, claimed.missing(), claimed.needs_every_receipt)
        });
        let sessions = self.found.sessions.max(self.sessions.len() as u64);
        let total = Attempts { sessions, ..each.fold(self.found, Attempts::and) };
        let doubts = [
            (self.evidence.terms.len() > 1).then_some(Doubt::OtherTerms),
            (!self.evidence.has_proof()).then_some(Doubt::NoProof),
            (self.has_unheard && self.needs_every_attempt()).then_some(Doubt::Unheard),
        ];
        doubts.into_iter().flatten().fold(total, Attempts::doubting)
    }

    /// Whether an attempt that the log has lost may have exposed content. The terms cover a session that is left out.
    fn needs_every_attempt(&self) -> bool {
        self.evidence.terms.iter().any(|(_, policy)| policy.never_twice)
            || self.sessions.values().any(|it| it.needs_every_receipt)
    }

    /// Wherever the verdict is in doubt, so is which anchors timed the item.
    pub fn grounds(&self) -> Grounds {
        let Evidence { rests_on, days, terms, circuits, left_out, .. } = &self.evidence;
        let speed = terms.first().map(|(_, policy)| Worst::speed(circuits, *left_out, policy)).unwrap_or_default();
        match days.filter(|_| self.total().doubt.is_none() && rests_on.len() <= Word::MOST_ANCHORS) {
            Some((_, last_day)) => Grounds { anchors: Some(rests_on.clone()), last_day, speed },
            None => Grounds::UNKNOWN,
        }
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
    use alibi_base::{Hash, codec};
    use alibi_proof::{Reason, Timing, Timings};
    use alibi_records::receipts::{Claim, Content, Link};
    use alibi_records::snapshot::SnapshotId;
    use alibi_records::word::Way;

    use super::*;

    /// One shard's, which has a proof.
    fn shard() -> Trace {
        let way = Way {
            bureau: "paris".into(),
            anchors: Vec::new(),
            borders: Hash::ZERO,
            timing: Timing::Own,
            link: Link::Udp,
        };
        let circuits = vec![Worst::of_one(way, Timings::summed(&[1]), 0)];
        Trace {
            evidence: Evidence { circuits, days: Some((Day(1), Day(1))), ..Evidence::default() },
            ..Trace::default()
        }
    }

    /// Adds a session's claims, which are Proved or not, and perhaps its count.
    fn add(trace: &mut Trace, session: u128, needs_all: bool, claims: &[(u64, bool)], count: Option<u64>) {
        let session = SessionId(session.to_le_bytes());
        for &(seq, is_proved) in claims {
            let snapshot = SnapshotId { number: 1, hash: None };
            let claim = Claim { seq, snapshot, lease_age_ms: 0, measured: Err(Reason::TooSlow) };
            let verdict = if is_proved { Verdict::FORGED } else { Verdict::Unproved(Reason::TooSlow) };
            trace.take(session, needs_all, &Body::Claims(vec![claim].into()), &[verdict]);
        }
        count.into_iter().for_each(|count| trace.take(session, needs_all, &Body::Close { count }, &[]));
    }

    fn one(needs_all: bool, claims: &[(u64, bool)], count: Option<u64>) -> Trace {
        let mut trace = shard();
        add(&mut trace, 1, needs_all, claims, count);
        trace
    }

    fn all(has_loss: bool, shards: impl IntoIterator<Item = Trace>) -> Trace {
        let mut all = Trace::since(Day(1), has_loss);
        shards.into_iter().for_each(|shard| all.add(shard));
        all
    }

    #[test]
    fn a_session_that_was_cut_short_spoils_the_count_but_the_verdict_only_if_it_needs_every_receipt() {
        for count in [None, Some(UNKNOWN_COUNT), Some(0), Some(2)] {
            let [kept, needing] = [false, true].map(|needs_all| all(false, [one(needs_all, &[(0, true)], count)]));
            assert!(
                kept.total().content().is_proved() && !kept.total().is_counted() && kept.grounds().anchors.is_some()
            );
            assert_eq!((needing.total().doubt, needing.grounds()), (Some(Doubt::Uncounted), Grounds::UNKNOWN));
        }
        let mut mixed = one(true, &[(0, true)], Some(1));
        add(&mut mixed, 2, false, &[(3, true)], None);
        assert!(mixed.total().content().is_proved());
        assert_eq!(one(false, &[(u64::MAX, true)], Some(1)).total().unclosed, 1);
    }

    #[test]
    fn a_silent_bureau_leaves_in_doubt_only_an_item_whose_lost_attempt_could_have_exposed_it() {
        let doubt = |trace| Trace { has_unheard: true, ..trace }.total().doubt;
        let whole = |needs_all| one(needs_all, &[(0, true)], Some(1));
        assert_eq!([false, true].map(whole).map(doubt), [None, Some(Doubt::Unheard)]);
        let mut running = whole(true);
        running.evidence.terms.push((None, alibi_proof::Policy::new([], true)));
        running.leave_out(SessionId(1u128.to_le_bytes()));
        assert_eq!(doubt(running), Some(Doubt::Unheard));
    }

    #[test]
    fn the_verdict_is_the_first_that_applies() {
        let whole = || one(false, &[(0, true)], Some(1));
        let doubt = |trace: Trace| (trace.total().content(), trace.total().doubt);
        assert_eq!(doubt(all(false, [whole(), Trace::default()])), (Content::Proved, None));
        assert_eq!(doubt(all(true, [whole()])), (Content::NotKnown, Some(Doubt::Loss)));
        assert_eq!(doubt(all(false, [Trace::default()])), (Content::NotKnown, Some(Doubt::NoProof)));
        let under = |story: &str| {
            let mut trace = whole();
            trace.evidence.terms.push((Some(story.into()), Default::default()));
            trace
        };
        assert_eq!(doubt(all(false, ["one", "other"].map(under))), (Content::NotKnown, Some(Doubt::OtherTerms)));
        assert_eq!(doubt(all(false, ["caf\u{e9}", "cafe\u{301}"].map(under))), (Content::Proved, None));
        let exposed = Trace { found: Attempts { is_exposed: true, ..Attempts::default() }, ..whole() };
        assert_eq!(doubt(all(true, [exposed, whole()])).0, Content::NotProved);
        let mut seen_before = whole();
        seen_before.expect(2);
        assert_eq!((seen_before.total().sessions, seen_before.total().doubt), (2, Some(Doubt::Loss)));
    }

    #[test]
    fn proved_round_trips_certify_no_item_that_they_did_not_deliver() {
        let certified = |is_delivered| {
            let mut trace = all(false, [Trace { is_delivered, ..one(false, &[(0, true)], Some(1)) }]);
            trace.expect_delivery();
            trace.total().content()
        };
        assert_eq!([true, false].map(certified), [Content::Proved, Content::NotKnown]);
    }

    #[test]
    fn a_session_that_is_split_between_shards_counts_each_claim_once_and_by_its_worse_verdict() {
        let shards = [
            one(false, &[(0, true), (1, true), (2, true)], None),
            one(false, &[(1, true), (2, false), (4, true)], Some(6)),
        ];
        let expected = Attempts { sessions: 1, proved: 3, unproved: 1, missing: 2, ..Attempts::default() };
        assert_eq!(all(false, shards).total(), expected);
    }

    #[test]
    fn an_item_with_over_a_thousand_sound_attempts_is_proved() {
        for needs_all in [false, true] {
            let mut trace = shard();
            (0..1_001).for_each(|session| add(&mut trace, session, needs_all, &[(0, true)], Some(1)));
            assert_eq!(trace.total(), Attempts { sessions: 1_001, proved: 1_001, ..Attempts::default() });
        }
    }

    #[test]
    fn no_reporter_can_make_a_trace_outgrow_its_reply_or_pass_for_counted_when_it_is_cut() {
        let (mut gapped, mut many) = (shard(), shard());
        for number in 0..MOST_ENTRIES as u64 + 1 {
            add(&mut gapped, 1, false, &[(u64::MAX - 2 * number, false)], None);
            add(&mut many, number.into(), false, &[], Some(u64::MAX - 1));
        }
        for mut trace in [gapped, many] {
            assert!(codec::encode(&trace).len() < Trace::MOST_BYTES);
            assert!(trace.total().is_partial && trace.total().content().is_proved());
            add(&mut trace, u128::MAX, true, &[], Some(0));
            assert_eq!(trace.total().doubt, Some(Doubt::Uncounted));
        }
    }
}
