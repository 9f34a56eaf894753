//! Telling the operator of a stage that a client timed faster than light.
//!
//! Anchors time each other too, but their direct way may be slower than one through a volunteer. A client can lie, so her
//! word stops no anchor.

use std::collections::BTreeSet;
use std::fmt;

use alibi_base::PublicKey;
use alibi_proof::Disc;
use alibi_protocol::advice::{Feedback, Outcome};
use serde::{Deserialize, Serialize};

use super::Map;

/// No reporter can fill the log.
const REPEAT_S: u32 = 60;
/// An alarm stands this long after it was last raised, unless one of its discs changes.
const STANDS_S: u32 = 3600;

/// One of these two anchors is not in its disc. Feedback does not name its bureau, which ends the last stage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Alarm {
    pub from: PublicKey,
    pub to: Option<PublicKey>,
}

#[derive(Debug, Clone)]
pub(super) struct Raised {
    alarm: Alarm,
    at_s: u32,
    discs: Vec<(PublicKey, Option<Disc>)>,
}

impl Map {
    /// The alarm that this feedback raises, unless its landmark has lately raised one.
    pub(crate) fn alarm(&mut self, feedback: &Feedback) -> Option<Alarm> {
        let Outcome::TooFast { stage } = feedback.outcome else { return None };
        let nodes = feedback.relays.iter().filter_map(|&id| self.node(id));
        let mut ends = nodes.filter(|node| node.entry.is_anchor()).skip(stage.checked_sub(1)?.into());
        let (from, to) = (ends.next()?, ends.next());
        let (id, alarm) = (from.id(), Alarm { from: from.entry.key, to: to.map(|node| node.entry.key) });
        if self.alarms.get(&id).is_some_and(|last| self.now_s < last.at_s + REPEAT_S) {
            return None;
        }
        let suspects = [from].into_iter().chain(to).chain(self.endpoints().filter(|_| to.is_none()));
        let discs = suspects.map(|node| (node.entry.key, node.entry.surveyed())).collect();
        self.alarms.insert(id, Raised { alarm, at_s: self.now_s, discs });
        Some(alarm)
    }

    /// Those that stand. An anchor that is not listed just now may return with the same disc.
    pub(crate) fn alarms(&self) -> BTreeSet<Alarm> {
        let is_as_it_was =
            |(key, disc): &(PublicKey, _)| self.find(key).is_none_or(|node| node.entry.surveyed() == *disc);
        let stands = |it: &&Raised| self.now_s < it.at_s + STANDS_S && it.discs.iter().all(is_as_it_was);
        self.alarms.values().filter(stands).map(|it| it.alarm).collect()
    }
}

impl fmt::Display for Alarm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to = self.to.map_or("her bureau".into(), |key| format!("landmark {key}"));
        write!(out, "a reporter timed the way from landmark {} to {to} faster than light; check both places", self.from)
    }
}
