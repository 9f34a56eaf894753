//! What became of one file's bytes, over every attempt to send it.
//!
//! The witnesses name the earlier attempts and the log counts them, by the rule in its module `attempts`. It counts round
//! trips, each of which is taken to have been full.

use alibi_records::receipts::{Attempts, Content};
use alibi_stream::{ENVELOPE_BYTES, PIECE_BYTES};
use serde::Serialize;

use crate::transfer::untagged::Counts;
use crate::transfer::{Count, Tally};

const TRIP_BYTES: u64 = (PIECE_BYTES + ENVELOPE_BYTES) as u64;

/// Bytes sent, with their envelopes and repeats.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Account {
    /// At least this many.
    pub proved: u64,
    /// At most this many.
    pub unproved: u64,
    /// At most this many left without a saved verdict, unless there is a gap.
    pub unknown: u64,
    /// `unknown` then has the whole file, any of which may have left more than once.
    #[serde(skip)]
    pub gap: Option<Gap>,
    /// Whether every byte that anyone could read went by a Proved round trip.
    #[serde(skip)]
    pub content: Content,
    /// Those that are known. An earlier release counted only bytes.
    #[serde(skip)]
    pub unproved_trips: u64,
}

/// Why the attempts cannot all be counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Gap {
    #[error(
        "The directory, the witnesses, a shard of the log or the inbox did not say what became of earlier attempts; the same command asks again"
    )]
    Unanswered,
    #[error("The log no longer has all the receipts of an earlier attempt, or they are too many to count")]
    Partial,
    #[error("An earlier attempt was cut off before it gave its count, or the log has lost that")]
    Unclosed,
    #[error("The log has lost an earlier attempt")]
    Lost,
    #[error("The record of an earlier attempt is lost")]
    Unrecorded,
}

impl Account {
    /// `tally` is this attempt's.
    pub(super) fn new(
        size: u64,
        tally: &Tally,
        earlier: Option<Attempts>,
        untagged: &Counts,
        never_twice: bool,
    ) -> Self {
        let gap = match earlier {
            _ if untagged.record_lost => Some(Gap::Unrecorded),
            Some(Attempts { is_partial: true, .. }) => Some(Gap::Partial),
            None | Some(Attempts { is_unanswered: true, .. }) => Some(Gap::Unanswered),
            Some(Attempts { lost: 1.., .. }) => Some(Gap::Lost),
            Some(Attempts { unclosed: 1.., .. }) => Some(Gap::Unclosed),
            Some(_) => None,
        };
        let (Attempts { unproved, missing, .. }, bytes) = (earlier.unwrap_or_default(), untagged.bytes);
        let sum = |own, untagged: u64, trips| (with_envelopes(own) + untagged).saturating_add(most_bytes(trips));
        let mut account = Self {
            proved: sum(tally.proved, bytes.proved, 0),
            unproved: sum(tally.unproved, bytes.unproved, unproved),
            unknown: sum(tally.pending, bytes.unknown + gap.map_or(0, |_| size.max(1)), missing),
            gap,
            content: Content::NotKnown,
            unproved_trips: tally.unproved.trips.saturating_add(unproved),
        };
        // So the log tells of a disowned anchor, which may have timed this attempt too.
        if matches!(earlier, Some(Attempts { is_exposed: true, proved: 0, .. })) {
            account.proved = 0;
        }
        // A release up to 0.6.0 gave its pieces no keys, and keys are no help under never-twice.
        let is_exposed = earlier.is_some_and(|it| it.is_exposed)
            || tally.is_overruled
            || bytes.unproved > 0
            || never_twice && account.unproved > 0;
        account.content = Content::of(is_exposed, account.unknown == 0);
        account
    }

    /// Whether every round trip of every attempt is known to be Proved and saved.
    pub fn is_all_proved(&self) -> bool {
        (self.unproved, self.unknown) == (0, 0)
    }
}

pub(super) fn most_bytes(trips: u64) -> u64 {
    trips.saturating_mul(TRIP_BYTES)
}

/// So a round trip that only asks for news counts too.
fn with_envelopes(count: Count) -> u64 {
    count.sent_bytes + count.trips * ENVELOPE_BYTES as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_all_proved(earlier: Option<Attempts>) -> bool {
        Account::new(0, &Tally::default(), earlier, &Counts::default(), false).is_all_proved()
    }

    #[test]
    fn unproved_round_trips_leave_the_content_proved_only_if_their_keys_are_known_to_have_stayed_here() {
        let tally = Tally { unproved: Count { trips: 2, ..Count::default() }, ..Tally::default() };
        let (closed, none) = (Attempts { sessions: 1, unproved: 3, ..Attempts::default() }, Counts::default());
        let account = Account::new(9, &tally, Some(closed), &none, false);
        assert!(account.content.is_proved() && account.unproved_trips == 5 && !account.is_all_proved());
        assert!(Account::new(9, &Tally::default(), Some(Attempts::default()), &none, true).content.is_proved());

        let (mut keyless, mut unheard) = (Counts::default(), Counts::default());
        (keyless.bytes.unproved, unheard.bytes.unknown) = (1, 1);
        for account in [
            Account::new(9, &tally, Some(closed), &none, true),
            Account::new(9, &Tally { is_overruled: true, ..tally }, Some(closed), &none, false),
            Account::new(9, &tally, Some(Attempts { is_exposed: true, unclosed: 1, ..closed }), &none, false),
            Account::new(9, &tally, Some(closed), &keyless, false),
        ] {
            assert_eq!(account.content, Content::NotProved, "{account:?}");
        }
        for account in [
            Account::new(9, &tally, Some(Attempts { unclosed: 1, ..closed }), &none, false),
            Account::new(9, &tally, Some(Attempts { missing: 1, ..closed }), &none, false),
            Account::new(9, &tally, Some(Attempts { lost: 1, ..closed }), &none, false),
            Account::new(9, &Tally { pending: tally.unproved, ..tally }, Some(closed), &none, false),
            Account::new(9, &tally, None, &none, false),
            Account::new(9, &tally, Some(closed), &unheard, false),
        ] {
            assert_eq!(account.content, Content::NotKnown, "{account:?}");
        }
    }

    #[test]
    fn even_an_empty_file_is_all_proved_only_if_the_log_says_so_of_every_attempt() {
        let clean = Attempts { sessions: 1, proved: 5, ..Attempts::default() };
        assert!(is_all_proved(Some(Attempts::default())) && is_all_proved(Some(clean)));
        let flawed = [
            Attempts { unproved: 1, ..clean },
            Attempts { missing: u64::MAX, ..clean },
            Attempts { unclosed: 1, ..clean },
            Attempts { lost: 1, ..clean },
            Attempts { is_partial: true, ..clean },
            Attempts { is_unanswered: true, ..Attempts::default() },
        ];
        assert!(!is_all_proved(None) && !flawed.into_iter().map(Some).any(is_all_proved));
    }
}
