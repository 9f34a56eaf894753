//! What was concluded of a round trip.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// No other crate can write this, but in a pattern: it comes from [`Terms::judge`](crate::Terms::judge), or is decoded.
    #[non_exhaustive]
    Proved,
    Unproved(Reason),
}

impl Verdict {
    /// For tests and benchmarks that play the log. The product is built without it.
    #[cfg(feature = "forged")]
    pub const FORGED: Self = Self::Proved;

    pub fn is_proved(self) -> bool {
        self == Self::Proved
    }

    pub fn reason(self) -> Option<Reason> {
        match self {
            Self::Proved => None,
            Self::Unproved(reason) => Some(reason),
        }
    }
}

impl Reason {
    /// Whether a client always finds this out by itself, and so never took such a round trip for Proved.
    pub fn is_seen_by_the_client(self) -> bool {
        use Reason::{LegTooSlow, LostCell, SentAnyway, StaleLease, Suspended, TimedOut, TooFast, TooSlow};
        matches!(self, TooSlow | LegTooSlow | TooFast | StaleLease | LostCell | TimedOut | Suspended | SentAnyway)
    }
}

macro_rules! reasons {
    ($($variant:ident $name:literal $text:literal,)*) => {
        /// Why a round trip is Unproved. Receipts store its position in this list, so new ones go last.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error)]
        #[repr(u8)]
        pub enum Reason {
            $(#[error($text)] #[serde(rename = $name)] $variant,)*
        }

        impl Reason {
            /// Every reason, indexed by `reason as usize`.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// The name used in exported receipts and metrics. `Display` gives a sentence.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

reasons! {
    TooSlow "too_slow" "the round trip took long enough to have touched a forbidden region",
    LegTooSlow "leg_too_slow" "the entry and exit legs could both have touched one country",
    TooFast "too_fast" "the round trip was too fast for the positions that it rests on, so one of them is wrong",
    StaleLease "stale_lease" "the directory lease had run out",
    LostCell "lost_cell" "a cell was lost or sent again, so its path was not timed",
    TimedOut "timed_out" "its reply or its timing did not come in time",
    MissingLegTime "missing_leg_time" "the time of the entry or exit leg never came",
    PositionExpired "position_expired" "the client's position had expired",
    AnchorsNotInSnapshot "anchors_not_in_snapshot" "the snapshot does not list the endpoint or a landmark as claimed",
    UnknownBorders "unknown_borders" "the border set is not known",
    UnknownCountry "unknown_country" "the policy names a country that the border set does not have",
    BadMargin "bad_margin" "the margin is not between 2% and 100%",
    EmptyPolicy "empty_policy" "the policy asks for nothing",
    PastLimits "past_limits" "there are more areas, alliances or landmarks than a proof may have",
    Suspended "suspended" "the client was suspended, or its clocks stopped, around the time that it was on its way",
    WrongStages "wrong_stages" "the stage times do not match the circuit's steady landmarks",
    OldBorders "old_borders" "it names a superseded border set, and the newest would not prove it",
    SnapshotLost "snapshot_lost" "the directory no longer has the snapshot, having gone back to an older copy",
    NotSteady "not_steady" "the endpoint or a landmark is not stated steady, so its times prove nothing",
    SentAnyway "sent_anyway" "no circuit could prove the policy, and the reporter chose to send anyway",
}
