//! Telling the operator of a stage that a client timed faster than light.
//!
//! Anchors time each other too, but their direct way may be slower than one through a volunteer. A client can lie, so her
//! word stops no anchor.

use std::fmt;

use alibi_base::PublicKey;
use alibi_protocol::advice::{Feedback, Outcome};

use super::Map;

/// No reporter can fill the log.
const REPEAT_S: u32 = 60;

/// One of these two anchors is not in its disc. Feedback does not name its bureau, which ends the last stage.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Alarm {
    pub from: PublicKey,
    pub to: Option<PublicKey>,
}

impl Map {
    /// The alarm that this feedback raises, unless its landmark has lately raised one.
    pub(crate) fn alarm(&mut self, feedback: &Feedback) -> Option<Alarm> {
        let Outcome::TooFast { stage } = feedback.outcome else { return None };
        let nodes = feedback.relays.iter().filter_map(|&id| self.node(id));
        let mut ends = nodes.filter(|node| node.entry.is_anchor()).skip(stage.checked_sub(1)?.into());
        let (from, to) = (ends.next()?, ends.next());
        let (id, alarm) = (from.id(), Alarm { from: from.entry.key, to: to.map(|node| node.entry.key) });
        if self.alarmed_s.get(&id).is_some_and(|at_s| self.now_s < at_s + REPEAT_S) {
            return None;
        }
        self.alarmed_s.insert(id, self.now_s);
        Some(alarm)
    }
}

impl fmt::Display for Alarm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to = self.to.map_or("her bureau".into(), |key| format!("landmark {key}"));
        write!(out, "a reporter timed the way from landmark {} to {to} faster than light; check both places", self.from)
    }
}
