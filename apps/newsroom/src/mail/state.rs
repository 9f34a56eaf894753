//! How far an item has got: as her home keeps that, and as she is shown it.

use alibi_proof::Speed;
use alibi_records::receipts::{Attempts, Content, Doubt};
use alibi_records::verdict::{Facts, Testimony};
use alibi_records::word::Grounds;
use serde::{Deserialize, Serialize};

use super::Keeping;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "is", rename_all = "snake_case", try_from = "AnyState")]
pub enum State {
    /// With what kept it back at the last attempt.
    Waiting { trouble: Option<String> },
    /// Her `--stop-after` was reached, so it does not go by itself.
    Stopped,
    Stored {
        bureau: String,
        testimony: Testimony,
        /// Otherwise the log is asked again. It or a bureau was down, or an earlier release sent the item.
        is_final: bool,
        /// `None` until an editor is known to have it.
        #[serde(skip_serializing_if = "Option::is_none")]
        keeping: Option<Keeping>,
    },
}

/// The same with a verdict, which holds only until she learns of another disowning.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "is", rename_all = "snake_case")]
pub enum Shown {
    Waiting {
        trouble: Option<String>,
    },
    Stopped,
    Stored {
        bureau: String,
        facts: Facts,
        #[serde(skip_serializing_if = "Option::is_none")]
        keeping: Option<Keeping>,
    },
}

/// Releases up to 0.9.0 stored a verdict in place of the testimony.
#[derive(Deserialize)]
#[serde(tag = "is", rename_all = "snake_case")]
enum AnyState {
    Waiting {
        trouble: Option<String>,
    },
    Stopped,
    Stored {
        bureau: String,
        testimony: Option<Testimony>,
        #[serde(default)]
        is_final: bool,
        keeping: Option<Keeping>,
        facts: Option<ReleasedFacts>,
        support: Option<ReleasedSupport>,
    },
}

#[derive(Deserialize)]
struct ReleasedFacts {
    /// Release 0.7.0 had none, and called content Proved although receipts were lacking.
    content: Option<Content>,
    content_proved: bool,
    #[serde(default)]
    speed: Speed,
    unproved_round_trips: u64,
    is_count_whole: bool,
}

#[derive(Deserialize)]
struct ReleasedSupport {
    proved_round_trips: u64,
    grounds: Grounds,
}

impl TryFrom<AnyState> for State {
    type Error = &'static str;

    fn try_from(stored: AnyState) -> Result<Self, Self::Error> {
        Ok(match stored {
            AnyState::Waiting { trouble } => Self::Waiting { trouble },
            AnyState::Stopped => Self::Stopped,
            AnyState::Stored { bureau, testimony, is_final, keeping, facts, support } => {
                let is_final = is_final || support.is_some();
                let testimony =
                    testimony.or_else(|| Some(facts?.testimony(support))).ok_or("it lacks the log's word")?;
                Self::Stored { bureau, testimony, is_final, keeping }
            }
        })
    }
}

impl ReleasedFacts {
    /// The least that the log must have said.
    fn testimony(self, support: Option<ReleasedSupport>) -> Testimony {
        let (is_exposed, is_in_doubt) = match self.content {
            Some(content) => (content == Content::NotProved, content == Content::NotKnown),
            None => (self.is_count_whole && !self.content_proved, !self.is_count_whole),
        };
        let (proved, grounds) = support.map_or((0, Grounds::UNKNOWN), |it| (it.proved_round_trips, it.grounds));
        let attempts = Attempts {
            is_exposed,
            is_partial: !self.is_count_whole && grounds.anchors.is_none(),
            doubt: is_in_doubt.then_some(Doubt::Uncounted),
            ..Attempts::of_session(proved, self.unproved_round_trips, self.is_count_whole.then_some(0), false)
        };
        Testimony { attempts, grounds: Grounds { speed: self.speed, ..grounds } }
    }
}

#[cfg(test)]
mod tests {
    use alibi_proof::Waiver;

    use super::*;

    fn released(facts: &str, support: &str) -> Facts {
        let stored = format!("is = 'stored'\nbureau = 'paris'\n[facts]\nall_proved = false\n{facts}\n{support}");
        let state: State = toml::from_str(&stored).unwrap();
        assert_eq!(toml::from_str(&toml::to_string(&state).unwrap()).as_ref(), Ok(&state));
        let State::Stored { testimony, .. } = state else { panic!("{state:?}") };
        testimony.facts(&Waiver::default(), None)
    }

    #[test]
    fn released_facts_that_lack_receipts_do_not_show_proved_content() {
        let read = |(proved, whole): (bool, bool)| {
            let facts =
                released(&format!("content_proved = {proved}\nunproved_round_trips = 1\nis_count_whole = {whole}"), "");
            (facts.content, facts.content_proved)
        };
        let shown = [(Content::Proved, true), (Content::NotKnown, false), (Content::NotProved, false)];
        assert_eq!([(true, true), (true, false), (false, true)].map(read), shown);
    }

    #[test]
    fn a_released_verdict_stands_but_for_a_speed_that_forgot_an_earlier_tag() {
        let facts = "content = 'proved'\ncontent_proved = true\nspeed = 'at_any_speed'\nunproved_round_trips = 2\nis_count_whole = false";
        let read = |anchors: &str| {
            let facts = released(
                facts,
                &format!("[support]\nproved_round_trips = 9\n[support.grounds]\nlast_day = '2027-01-01'\n{anchors}"),
            );
            (facts.content, facts.speed, facts.unproved_round_trips, facts.is_count_whole)
        };
        assert_eq!(read("anchors = []"), (Content::Proved, Speed::AtAnySpeed, 2, false));
        assert_eq!(read(""), (Content::Proved, Speed::InFibre, 2, false));
    }
}
