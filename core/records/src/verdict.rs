//! Whether an item's content is Proved. The sender, the desk, an audit and `verify` all ask [`Testimony::facts`].
//!
//! Only testimony is ever stored. So a later disowning, or a stricter rule, bears on every item at once.

use alibi_proof::{Speed, Waiver};
use serde::{Deserialize, Serialize};

use crate::Disowned;
use crate::receipts::{Attempts, Content, Doubt};
use crate::word::{Fall, Grounds};

/// What the log has said of every attempt at one item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    pub attempts: Attempts,
    pub grounds: Grounds,
}

/// Over all attempts at an item. Nothing can read one back, so none is ever stored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Facts {
    /// Every round trip was Proved and saved.
    pub all_proved: bool,
    pub content: Content,
    /// Whether that is Proved.
    pub content_proved: bool,
    /// The speed that its Proved round trips all rule out.
    pub speed: Speed,
    pub unproved_round_trips: u64,
    /// Otherwise more may have been Unproved.
    pub is_count_whole: bool,
}

impl Testimony {
    /// Of a log that has not answered.
    pub fn awaited() -> Self {
        Attempts::default().doubting(Doubt::Unheard).into()
    }

    pub fn fall(&self, disowned: Option<&Disowned>) -> Option<Fall> {
        self.grounds.fall(disowned?)
    }

    /// The verdict on an item of whose policy this was `waived`.
    pub fn facts(&self, waived: &Waiver, disowned: Option<&Disowned>) -> Facts {
        let (Self { attempts, grounds }, fall) = (self, self.fall(disowned));
        let (has_fallen, may_have_fallen) =
            (matches!(fall, Some(Fall::Certain(_))), matches!(fall, Some(Fall::Possible(_))));
        let content = match () {
            () if attempts.is_exposed || has_fallen => Content::NotProved,
            () if attempts.doubt.is_some() || may_have_fallen => Content::NotKnown,
            () if !waived.is_empty() => Content::Waived,
            () => Content::Proved,
        };
        // Nothing says which round trips a disowned anchor timed.
        let unproved_round_trips = attempts.unproved.saturating_add(if has_fallen { attempts.proved } else { 0 });
        let is_count_whole = attempts.is_counted() && !may_have_fallen;
        Facts {
            all_proved: content.is_proved() && is_count_whole && unproved_round_trips == 0,
            content,
            content_proved: content.is_proved(),
            // Round trips that the log has not shown, as under an earlier tag, may hold only in fibre.
            speed: if attempts.is_partial { Speed::InFibre } else { grounds.speed },
            unproved_round_trips,
            is_count_whole,
        }
    }
}

impl From<Attempts> for Testimony {
    fn from(attempts: Attempts) -> Self {
        Self { attempts, grounds: Grounds::UNKNOWN }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::item::Past;
    use crate::receipts::Day;

    fn clean() -> Testimony {
        let grounds = Grounds { anchors: Some([].into()), last_day: Day(1), speed: Speed::AtAnySpeed };
        Testimony { attempts: Attempts { sessions: 1, proved: 5, ..Attempts::default() }, grounds }
    }

    #[test]
    fn an_attempt_under_an_earlier_tag_limits_every_claim() {
        let after = |past: Past| {
            let mut testimony = clean();
            past.limit(&mut testimony.attempts, &mut testimony.grounds.anchors);
            let Facts { content, speed, is_count_whole, all_proved, .. } = testimony.facts(&Waiver::default(), None);
            (content, speed, is_count_whole, all_proved)
        };
        assert_eq!(after(Past::Nothing), (Content::Proved, Speed::AtAnySpeed, true, true));
        assert_eq!(after(Past::Proved), (Content::Proved, Speed::InFibre, false, false));
        assert_eq!(after(Past::NotKnown), (Content::NotKnown, Speed::InFibre, false, false));
    }

    #[test]
    fn with_no_testimony_nothing_is_claimed() {
        assert_eq!(Testimony::awaited().facts(&Waiver::default(), None), Facts::default());
        assert_eq!((Facts::default().content, Facts::default().speed), (Content::NotKnown, Speed::InFibre));
    }
}
