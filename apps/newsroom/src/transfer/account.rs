//! What became of one upload's bytes, over every attempt at it.
//!
//! The log counts the earlier attempts, in round trips, each of which is taken to have been full.

use alibi_proof::Speed;
use alibi_records::receipts::{Attempts, Content, Doubt};
use alibi_records::word::{Fall, Grounds};
use alibi_stream::{ENVELOPE_BYTES, PIECE_BYTES};
use serde::Serialize;

use crate::transfer::{Count, Tally};

const TRIP_BYTES: u64 = (PIECE_BYTES + ENVELOPE_BYTES) as u64;

/// Bytes sent, with their envelopes and repeats.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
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
    /// The speed that those round trips all rule out.
    #[serde(skip)]
    pub speed: Speed,
    /// Why that is not known, if the log has said.
    #[serde(skip)]
    pub doubt: Option<Doubt>,
    #[serde(skip)]
    pub fall: Option<Fall>,
    /// Those that are known.
    #[serde(skip)]
    pub unproved_trips: u64,
}

/// What the network has said of a stored upload.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Earlier {
    /// All but the one in hand.
    pub attempts: Attempts,
    /// Those of that one too.
    pub grounds: Grounds,
    pub fall: Option<Fall>,
}

/// Why the round trips cannot all be counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Gap {
    #[error("The directory, the witnesses or a shard of the log did not answer; the same command asks again")]
    Unanswered,
    #[error(
        "The log may have lost or pruned receipts of it, or they are too many to count, or some are under an earlier tag"
    )]
    Partial,
    #[error("An earlier attempt was cut off before it gave its count")]
    Unclosed,
}

impl Account {
    /// `tally` is this attempt's, and `is_closed` says whether the log has its count.
    pub(super) fn new(size: u64, tally: &Tally, is_closed: bool, earlier: Option<&Earlier>, never_twice: bool) -> Self {
        let others = earlier.map(|it| it.attempts);
        let gap = match others {
            None => Some(Gap::Unanswered),
            Some(Attempts { is_partial: true, .. }) => Some(Gap::Partial),
            Some(Attempts { unclosed: 1.., .. }) => Some(Gap::Unclosed),
            Some(_) => None,
        };
        let Attempts { unproved, missing, is_exposed, doubt, .. } = others.unwrap_or_default();
        // Keys are no help under never-twice.
        let is_exposed =
            is_exposed || tally.is_overruled || tally.has_sent_anyway || never_twice && tally.unproved.trips > 0;
        let doubt = doubt.or((never_twice && (!is_closed || tally.pending.trips > 0)).then_some(Doubt::Uncounted));
        let most = if tally.is_waived { Content::Waived } else { Content::Proved };
        Self {
            proved: with_envelopes(tally.proved),
            unproved: with_envelopes(tally.unproved).saturating_add(most_bytes(unproved)),
            unknown: (with_envelopes(tally.pending) + gap.map_or(0, |_| size.max(1)))
                .saturating_add(most_bytes(missing)),
            gap,
            content: Content::of(is_exposed, others.is_some() && doubt.is_none()).min(most),
            speed: earlier.map_or(Speed::InFibre, |it| it.grounds.speed.min(tally.speed.unwrap_or(Speed::AtAnySpeed))),
            doubt,
            fall: None,
            unproved_trips: tally.unproved.trips.saturating_add(unproved),
        }
    }

    /// Nothing says which round trips a disowned anchor timed, so all of them then count as Unproved.
    #[must_use]
    pub(super) fn after(self, tally: &Tally, Earlier { attempts, fall, .. }: &Earlier) -> Self {
        match fall.clone() {
            None => self,
            fall @ Some(Fall::Possible(_)) => Self { content: self.content.given(false), fall, ..self },
            fall @ Some(Fall::Certain(_)) => Self {
                proved: 0,
                unproved: self.unproved.saturating_add(self.proved).saturating_add(most_bytes(attempts.proved)),
                unproved_trips: self.unproved_trips.saturating_add(tally.proved.trips + attempts.proved),
                content: Content::NotProved,
                fall,
                ..self
            },
        }
    }

    /// Whether every round trip of every attempt is known to be Proved and saved.
    pub fn is_all_proved(&self) -> bool {
        (self.unproved, self.unknown) == (0, 0) && self.content.is_proved()
    }
}

fn most_bytes(trips: u64) -> u64 {
    trips.saturating_mul(TRIP_BYTES)
}

/// So a round trip that only asks for news counts too.
fn with_envelopes(count: Count) -> u64 {
    count.sent_bytes + count.trips * ENVELOPE_BYTES as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: Attempts = Attempts {
        sessions: 1,
        unclosed: 0,
        proved: 5,
        unproved: 0,
        missing: 0,
        is_exposed: false,
        is_partial: false,
        doubt: None,
    };

    fn earlier(attempts: Attempts) -> Earlier {
        Earlier { attempts, grounds: Grounds::UNKNOWN, fall: None }
    }

    fn account(tally: Tally, others: Option<Attempts>, never_twice: bool) -> Account {
        Account::new(0, &tally, true, others.map(earlier).as_ref(), never_twice)
    }

    #[test]
    fn round_trips_that_are_unproved_or_lack_receipts_leave_the_content_proved_except_under_never_twice() {
        let two = Count { trips: 2, ..Count::default() };
        let (unproved, pending) =
            (Tally { unproved: two, ..Tally::default() }, Tally { pending: two, ..Tally::default() });
        let killed = Attempts { unclosed: 1, unproved: 3, ..CLEAN };
        let resumed = account(unproved, Some(killed), false);
        assert!(resumed.content.is_proved() && resumed.unproved_trips == 5 && resumed.gap == Some(Gap::Unclosed));
        let contents = |tally| [false, true].map(|never_twice| account(tally, Some(CLEAN), never_twice).content);
        assert_eq!(contents(Tally::default()), [Content::Proved; 2]);
        assert_eq!(contents(unproved), [Content::Proved, Content::NotProved]);
        assert_eq!(contents(pending), [Content::Proved, Content::NotKnown]);
        assert_eq!(contents(Tally { is_overruled: true, ..unproved }), [Content::NotProved; 2]);
        assert_eq!(Account::new(0, &Tally::default(), false, Some(&earlier(CLEAN)), true).content, Content::NotKnown);
    }

    #[test]
    fn nothing_that_went_under_a_waiver_is_called_proved() {
        let waived = Tally { is_waived: true, ..Tally::default() };
        let [some, all] = [waived, Tally { has_sent_anyway: true, ..waived }].map(|it| account(it, Some(CLEAN), false));
        assert_eq!((some.content, some.is_all_proved(), all.content), (Content::Waived, false, Content::NotProved));
    }

    #[test]
    fn the_logs_doubt_its_silence_and_a_disowning_each_spoil_the_verdict() {
        let content = |others| account(Tally::default(), others, false).content;
        assert_eq!([None, Some(CLEAN.doubting(Doubt::OtherTerms))].map(content), [Content::NotKnown; 2]);
        assert_eq!(content(Some(Attempts { is_exposed: true, ..CLEAN.doubting(Doubt::Loss) })), Content::NotProved);
        let after = |fall| {
            let fallen = Earlier { fall: Some(fall), ..earlier(CLEAN) };
            let account = account(Tally::default(), Some(CLEAN), false).after(&Tally::default(), &fallen);
            (account.content, account.unproved_trips, account.is_all_proved())
        };
        assert_eq!(after(Fall::Certain(String::new())), (Content::NotProved, 5, false));
        assert_eq!(after(Fall::Possible(String::new())), (Content::NotKnown, 0, false));
    }

    #[test]
    fn even_an_empty_file_is_all_proved_only_if_the_log_says_so_of_every_attempt() {
        let is_all_proved = |others| account(Tally::default(), others, false).is_all_proved();
        assert!(is_all_proved(Some(Attempts::default())) && is_all_proved(Some(CLEAN)));
        let flawed = [
            Attempts { unproved: 1, ..CLEAN },
            Attempts { missing: u64::MAX, ..CLEAN },
            Attempts { unclosed: 1, ..CLEAN },
            Attempts { is_partial: true, ..CLEAN },
            CLEAN.doubting(Doubt::OtherTerms),
        ];
        assert!(!is_all_proved(None) && !flawed.into_iter().map(Some).any(is_all_proved));
    }
}
