//! Telling the operator of a stage that a client timed faster than light.
//!
//! Anchors time each other too, but their direct way may be slower than one through a volunteer. A client can lie, so her
//! word stops no anchor.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use alibi_base::PublicKey;
use alibi_proof::Disc;
use alibi_protocol::advice::{Feedback, Outcome};
use serde::{Deserialize, Serialize};

use super::{Map, Node, Report};

/// No reporter can fill the log.
const REPEAT_S: u32 = 60;
/// An alarm stands this long after it was last raised, unless one of its discs changes.
const STANDS_S: u32 = 3600;

/// One of these two anchors is not in its disc. Feedback does not name its bureau, which ends the last stage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Alarm {
    pub from: PublicKey,
    pub to: Option<PublicKey>,
    /// Reporters of two circles say so, which no one reporter can feign.
    pub is_seconded: bool,
}

/// What reporters have said of the stages from one landmark.
#[derive(Debug, Clone, Default)]
pub(super) struct Raised {
    logged_s: Option<u32>,
    /// By the stage's other end, and then by the reporter's circle.
    said: BTreeMap<Option<PublicKey>, BTreeMap<u8, Said>>,
}

#[derive(Debug, Clone)]
struct Said {
    at_s: u32,
    /// The landmark's is first.
    discs: Vec<(PublicKey, Option<Disc>)>,
}

impl Map {
    fn too_fast(&self, feedback: &Feedback) -> Option<(&Node, Option<&Node>)> {
        let Outcome::TooFast { stage } = feedback.outcome else { return None };
        let nodes = feedback.relays.iter().filter_map(|&id| self.node(id));
        let mut ends = nodes.filter(|node| node.entry.is_anchor()).skip(stage.checked_sub(1)?.into());
        Some((ends.next()?, ends.next()))
    }

    pub(super) fn note_if_too_fast(&mut self, Report { feedback, circle }: &Report) {
        let Some((from, to)) = self.too_fast(feedback) else { return };
        let suspects = [from].into_iter().chain(to).chain(self.endpoints().filter(|_| to.is_none()));
        let said =
            Said { at_s: self.now_s, discs: suspects.map(|node| (node.entry.key, node.entry.surveyed())).collect() };
        let (from, to) = (from.id(), to.map(|node| node.entry.key));
        self.alarms.entry(from).or_default().said.entry(to).or_default().insert(*circle, said);
    }

    /// What to log for this feedback, unless its landmark has lately been logged.
    pub(crate) fn alarm(&mut self, feedback: &Feedback) -> Option<Alarm> {
        let (from, to) = self.too_fast(feedback)?;
        let alarm = Alarm { from: from.entry.key, to: to.map(|node| node.entry.key), is_seconded: false };
        let logged_s = &mut self.alarms.entry(from.id()).or_default().logged_s;
        logged_s.is_none_or(|at_s| self.now_s >= at_s + REPEAT_S).then(|| {
            *logged_s = Some(self.now_s);
            alarm
        })
    }

    /// Those that stand. An anchor that is not listed just now may return with the same disc.
    pub(crate) fn alarms(&self) -> BTreeSet<Alarm> {
        let is_as_it_was =
            |(key, disc): &(PublicKey, _)| self.find(key).is_none_or(|node| node.entry.surveyed() == *disc);
        let stands = |it: &&Said| self.now_s < it.at_s + STANDS_S && it.discs.iter().all(is_as_it_was);
        let alarm = |(&to, circles): (_, &BTreeMap<u8, Said>)| {
            let mut standing = circles.values().filter(stands);
            Some(Alarm { from: standing.next()?.discs[0].0, to, is_seconded: standing.next().is_some() })
        };
        self.alarms.values().flat_map(|raised| &raised.said).filter_map(alarm).collect()
    }
}

impl fmt::Display for Alarm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to = self.to.map_or("her bureau".into(), |key| format!("landmark {key}"));
        write!(out, "a reporter timed the way from landmark {} to {to} faster than light; check both places", self.from)
    }
}

#[cfg(test)]
mod tests {
    use alibi_protocol::advice::Hops;

    use super::*;
    use crate::tests::{id, key, landmark};

    #[test]
    fn one_reporter_can_neither_second_her_own_alarm_nor_displace_anothers() {
        let mut map = Map::default();
        (200..203).for_each(|number| map.list(&landmark(number, (40.4, -3.7))));
        let mut after = |reporter, to| {
            let (relays, outcome) = (Hops::from_iter([0, 200, to].map(id)), Outcome::TooFast { stage: 1 });
            map.now_s += REPEAT_S;
            map.heard(&Report::new(
                &key(reporter),
                Feedback { relays, outcome, pings_us: Hops::new(), late_stage: None },
            ));
            BTreeMap::from_iter(map.alarms().into_iter().map(|alarm| (alarm.to.unwrap(), alarm.is_seconded)))
        };
        (0..5).for_each(|_| assert_eq!(after(0, 201), [(key(201), false)].into()));
        (1..9).for_each(|reporter| drop(after(reporter, 202)));
        assert_eq!(after(0, 201), [(key(201), false), (key(202), true)].into());
    }

    /// A seconded alarm fails `alibi status`.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_two_reporters_cannot_second_an_alarm_about_a_circuit_that_nobody_built() {
        let mut map = Map::default();
        (200..202).for_each(|number| map.list(&landmark(number, (40.4, -3.7))));
        let lie = |reporter| {
            let (relays, outcome) = (Hops::from_iter([0, 200, 201].map(id)), Outcome::TooFast { stage: 1 });
            Report::new(&key(reporter), Feedback { relays, outcome, pings_us: Hops::new(), late_stage: None })
        };
        map.heard(&lie(0));
        map.heard(&(1..99).map(lie).find(|other| other.circle != lie(0).circle).unwrap());
        assert!(map.alarms().iter().all(|alarm| !alarm.is_seconded), "a known issue");
    }
}
