//! What became of one file's bytes, over every attempt to send it.
//!
//! The log counts the earlier attempts, since her home may have been put back. It counts round trips, each of which is
//! taken to have been full.

use std::fs::File;
use std::time::{Duration, SystemTime};

use alibi_records::receipts::{Attempts, Day};
use alibi_stream::{ENVELOPE_BYTES, PIECE_BYTES};
use serde::Serialize;

use crate::app::transfer::record::Untagged;
use crate::app::transfer::{Count, Tally};

const TRIP_BYTES: u64 = (PIECE_BYTES + ENVELOPE_BYTES) as u64;
/// A file that is newer than this may be a copy, put back with her home.
const RECENT: Duration = Duration::from_secs(7 * 24 * 3600);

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
}

/// Why the attempts cannot all be counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Gap {
    #[error("The log did not say whether there were earlier attempts; the same command asks again")]
    Unanswered,
    #[error("The log no longer has all the receipts of an earlier attempt, or they are too many to count")]
    Partial,
    #[error("An earlier attempt was cut off before it gave its count")]
    Unclosed,
    #[error("The log was restored, and may have lost an attempt from {0} or before")]
    Restored(Day),
    #[error("The record of an earlier attempt is lost")]
    Unrecorded,
}

impl Account {
    /// `tally` is this attempt's, and `since` the first day on which there may have been another.
    pub(super) fn new(size: u64, tally: &Tally, earlier: Option<Attempts>, untagged: Untagged, since: Day) -> Self {
        let gap = match earlier {
            None => Some(Gap::Unanswered),
            Some(Attempts { is_partial: true, .. }) => Some(Gap::Partial),
            Some(Attempts { unclosed: 1.., .. }) => Some(Gap::Unclosed),
            _ if untagged.record_lost => Some(Gap::Unrecorded),
            Some(Attempts { lost_until, .. }) => lost_until.filter(|day| since <= *day).map(Gap::Restored),
        };
        let (Attempts { unproved, missing, .. }, bytes) = (earlier.unwrap_or_default(), untagged.bytes);
        let sum = |own, untagged: u64, trips| (with_envelopes(own) + untagged).saturating_add(most_bytes(trips));
        Self {
            proved: sum(tally.proved, bytes.proved, 0),
            unproved: sum(tally.unproved, bytes.unproved, unproved),
            unknown: sum(tally.pending, bytes.unknown + gap.map_or(0, |_| size.max(1)), missing),
            gap,
        }
    }

    /// Whether every round trip of every attempt is known to be Proved and saved.
    pub fn is_all_proved(&self) -> bool {
        (self.unproved, self.unknown) == (0, 0)
    }
}

/// The first day on which she is taken to have had the file. A restore before that lost no attempt at it.
pub(super) fn had_since(file: &File, now: SystemTime) -> Day {
    let made = file.metadata().and_then(|it| it.created().or_else(|_| it.modified()));
    Day::of(made.unwrap_or(SystemTime::UNIX_EPOCH).min(now.checked_sub(RECENT).unwrap_or(now)))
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

    const CLEAN: Attempts =
        Attempts { sessions: 1, unclosed: 0, proved: 5, unproved: 0, missing: 0, is_partial: false, lost_until: None };

    fn is_all_proved(earlier: Option<Attempts>) -> bool {
        Account::new(0, &Tally::default(), earlier, Untagged::default(), Day(100)).is_all_proved()
    }

    #[test]
    fn even_an_empty_file_is_all_proved_only_if_the_log_says_so_of_every_attempt() {
        for earlier in [Attempts::default(), CLEAN, Attempts { lost_until: Some(Day(99)), ..CLEAN }] {
            assert!(is_all_proved(Some(earlier)), "{earlier:?}");
        }
        let flawed = [
            Attempts { unproved: 1, ..CLEAN },
            Attempts { missing: u64::MAX, ..CLEAN },
            Attempts { unclosed: 1, ..CLEAN },
            Attempts { is_partial: true, ..CLEAN },
            Attempts { lost_until: Some(Day(100)), ..Attempts::default() },
        ];
        assert!(!is_all_proved(None) && !flawed.into_iter().map(Some).any(is_all_proved));
    }

    #[test]
    fn a_restore_casts_doubt_on_a_file_that_she_then_had_and_for_a_week_on_any() {
        let (file, now) = (tempfile::tempfile().unwrap(), SystemTime::now());
        assert_eq!(had_since(&file, now), Day::of(now - RECENT));
        assert!(had_since(&file, now + 50 * RECENT) <= Day::of(now + Duration::from_secs(60)));
    }
}
