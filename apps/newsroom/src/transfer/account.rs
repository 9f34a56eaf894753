//! What became of one upload's bytes, over every attempt at it.
//!
//! The log counts the earlier attempts, in round trips, each of which is taken to have been full.

use alibi_proof::Waiver;
use alibi_records::Disowned;
use alibi_records::receipts::{Attempts, Doubt};
use alibi_records::verdict::{Facts, Testimony};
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
    #[serde(skip)]
    pub facts: Facts,
    /// Why its content is not known to be Proved, if the log has said.
    #[serde(skip)]
    pub doubt: Option<Doubt>,
    #[serde(skip)]
    pub fall: Option<Fall>,
}

/// One attempt, as the log has answered its round trips one by one.
#[derive(Clone, Copy)]
pub(super) struct Own {
    pub tally: Tally,
    /// Whether the log has its count.
    pub is_closed: bool,
    pub never_twice: bool,
}

/// What the network has said of a stored upload.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Earlier {
    /// All but the one in hand.
    pub attempts: Attempts,
    /// Those of that one too.
    pub grounds: Grounds,
    pub disowned: Option<Disowned>,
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

impl Earlier {
    pub fn fall(&self) -> Option<Fall> {
        self.grounds.fall(self.disowned.as_ref()?)
    }
}

impl Own {
    /// With what the log has said of the others.
    pub fn testimony(self, earlier: Option<&Earlier>) -> Testimony {
        let Self { tally, is_closed, never_twice } = self;
        let missing = is_closed.then_some(tally.pending.trips);
        let own = Attempts {
            is_exposed: tally.may_expose(never_twice),
            ..Attempts::of_session(tally.proved.trips, tally.unproved.trips, missing, never_twice)
        };
        let Testimony { attempts, mut grounds } = earlier
            .map_or_else(Testimony::awaited, |it| Testimony { attempts: it.attempts, grounds: it.grounds.clone() });
        grounds.speed = tally.speed.into_iter().fold(grounds.speed, Ord::min);
        Testimony { attempts: attempts.and(own), grounds }
    }
}

impl Account {
    pub(super) fn new(size: u64, own: Own, earlier: Option<&Earlier>, waived: &Waiver) -> Self {
        let (tally, others, testimony) = (own.tally, earlier.map(|it| it.attempts), own.testimony(earlier));
        let gap = match others {
            None => Some(Gap::Unanswered),
            Some(Attempts { is_partial: true, .. }) => Some(Gap::Partial),
            Some(Attempts { unclosed: 1.., .. }) => Some(Gap::Unclosed),
            Some(_) => None,
        };
        let (others, fall) = (others.unwrap_or_default(), earlier.and_then(Earlier::fall));
        let (proved, unproved) =
            (with_envelopes(tally.proved), with_envelopes(tally.unproved).saturating_add(most_bytes(others.unproved)));
        let (proved, unproved) = match fall {
            Some(Fall::Certain(_)) => (0, unproved.saturating_add(proved).saturating_add(most_bytes(others.proved))),
            _ => (proved, unproved),
        };
        Self {
            proved,
            unproved,
            unknown: (with_envelopes(tally.pending) + gap.map_or(0, |_| size.max(1)))
                .saturating_add(most_bytes(others.missing)),
            gap,
            facts: testimony.facts(waived, earlier.and_then(|it| it.disowned.as_ref())),
            doubt: earlier.and(testimony.attempts.doubt),
            fall,
        }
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
    use alibi_base::{Identity, PublicKey};
    use alibi_records::receipts::{Content, Day};
    use alibi_records::word::KeyStart;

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
        Earlier { attempts, grounds: Grounds::UNKNOWN, disowned: None }
    }

    fn account(tally: Tally, others: Option<Attempts>, never_twice: bool) -> Account {
        Account::new(0, Own { tally, is_closed: true, never_twice }, others.map(earlier).as_ref(), &Waiver::default())
    }

    #[test]
    fn round_trips_that_are_unproved_or_lack_receipts_leave_the_content_proved_except_under_never_twice() {
        let two = Count { trips: 2, ..Count::default() };
        let (unproved, pending) =
            (Tally { unproved: two, ..Tally::default() }, Tally { pending: two, ..Tally::default() });
        let killed = Attempts { unclosed: 1, unproved: 3, ..CLEAN };
        let resumed = account(unproved, Some(killed), false);
        assert!(
            resumed.facts.content_proved
                && resumed.facts.unproved_round_trips == 5
                && resumed.gap == Some(Gap::Unclosed)
        );
        let contents = |tally| [false, true].map(|never_twice| account(tally, Some(CLEAN), never_twice).facts.content);
        assert_eq!(contents(Tally::default()), [Content::Proved; 2]);
        assert_eq!(contents(unproved), [Content::Proved, Content::NotProved]);
        assert_eq!(contents(pending), [Content::Proved, Content::NotKnown]);
        assert_eq!(contents(Tally { is_overruled: true, ..unproved }), [Content::NotProved; 2]);
        let unclosed = Own { tally: Tally::default(), is_closed: false, never_twice: true };
        assert_eq!(
            Account::new(0, unclosed, Some(&earlier(CLEAN)), &Waiver::default()).facts.content,
            Content::NotKnown
        );
    }

    #[test]
    fn nothing_that_went_under_a_waiver_is_called_proved() {
        let [some, all] = [false, true].map(|has_sent_anyway| {
            let own = Own { tally: Tally { has_sent_anyway, ..Tally::default() }, is_closed: true, never_twice: false };
            Account::new(0, own, Some(&earlier(CLEAN)), &Waiver { areas: true, ..Waiver::default() }).facts
        });
        assert_eq!((some.content, some.all_proved, all.content), (Content::Waived, false, Content::NotProved));
    }

    #[test]
    fn the_logs_doubt_its_silence_and_a_disowning_each_spoil_the_verdict() {
        let content = |others| account(Tally::default(), others, false).facts.content;
        assert_eq!([None, Some(CLEAN.doubting(Doubt::OtherTerms))].map(content), [Content::NotKnown; 2]);
        assert_eq!(content(Some(Attempts { is_exposed: true, ..CLEAN.doubting(Doubt::Loss) })), Content::NotProved);
        let key = PublicKey([7; 32]);
        let mut list =
            toml::Table::try_from(Disowned::sign(&Identity::generate(), std::time::UNIX_EPOCH, 1, &Default::default()));
        let anchor = toml::toml! { key = (key.to_string()) name = "tower" from = "1970-01-01" };
        list.as_mut().unwrap().insert("anchors".into(), vec![anchor].into());
        let disowned: Disowned = list.unwrap().try_into().unwrap();
        let after = |anchors| {
            let grounds = Grounds { anchors, last_day: Day(1), ..Grounds::UNKNOWN };
            let fallen = Earlier { attempts: CLEAN, grounds, disowned: Some(disowned.clone()) };
            let own = Own { tally: Tally::default(), is_closed: true, never_twice: false };
            let facts = Account::new(0, own, Some(&fallen), &Waiver::default()).facts;
            (facts.content, facts.unproved_round_trips, facts.all_proved)
        };
        assert_eq!(after(Some([KeyStart::of(&key)].into())), (Content::NotProved, 5, false));
        assert_eq!(after(None), (Content::NotKnown, 0, false));
    }

    #[test]
    fn even_an_empty_file_is_all_proved_only_if_the_log_says_so_of_every_attempt() {
        let is_all_proved = |others| account(Tally::default(), others, false).facts.all_proved;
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
