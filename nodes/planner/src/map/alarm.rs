//! Telling the operator of a stage that a client timed faster than light.
//!
//! Anchors time each other too, but their direct way may be slower than one through a volunteer. A client can lie, so her
//! word stops no anchor, and fails no `status`. It has the landmark time that way itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use alibi_base::{Peer, PublicKey};
use alibi_proof::Disc;
use alibi_protocol::advice::{Feedback, Outcome};
use serde::{Deserialize, Serialize};

use super::{Map, Node, Report, Way};

/// No reporter can fill the log.
const REPEAT_S: u32 = 60;
/// An alarm stands this long after it was last raised, unless one of its discs changes.
const STANDS_S: u32 = 3600;
/// A landmark is asked to time a way for this long after it was last reported.
const TIMED_FOR_S: u32 = 120;

/// A reporter's word that one of these two anchors is not in its disc. Feedback does not name its bureau, which ends the last stage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Alarm {
    pub from: PublicKey,
    pub to: Option<PublicKey>,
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
    /// The volunteers between its ends.
    through: Vec<Peer>,
}

impl Map {
    /// The stage's landmark, its volunteers, and the landmark at its end.
    fn too_fast(&self, feedback: &Feedback) -> Option<(&Node, Vec<Peer>, Option<&Node>)> {
        let Outcome::TooFast { stage } = feedback.outcome else { return None };
        let mut nodes = feedback.relays.iter().filter_map(|&id| self.node(id)).peekable();
        let from = nodes.by_ref().filter(|node| node.entry.is_anchor()).nth(stage.checked_sub(1)?.into())?;
        let through = std::iter::from_fn(|| nodes.next_if(|node| !node.entry.is_anchor()));
        Some((from, through.map(|node| node.entry.peer()).collect(), nodes.next()))
    }

    pub(super) fn note_if_too_fast(&mut self, Report { feedback, circle }: &Report) {
        let Some((from, through, to)) = self.too_fast(feedback) else { return };
        let suspects = [from].into_iter().chain(to).chain(self.endpoints().filter(|_| to.is_none()));
        let discs = suspects.map(|node| (node.entry.key, node.entry.surveyed())).collect();
        let (from, to, said) = (from.id(), to.map(|node| node.entry.key), Said { at_s: self.now_s, discs, through });
        self.alarms.entry(from).or_default().said.entry(to).or_default().insert(*circle, said);
    }

    /// Anchors time the direct ways unasked.
    pub(super) fn ways_to_time(&self) -> BTreeMap<PublicKey, Vec<Way>> {
        let mut ways = BTreeMap::<_, Vec<_>>::new();
        for (end, circles) in self.alarms.values().flat_map(|raised| &raised.said) {
            for said in circles.values().filter(|it| self.now_s < it.at_s + TIMED_FOR_S && !it.through.is_empty()) {
                let to = said.discs[1..].iter().map(|(key, _)| *key).collect();
                let way = Way { through: said.through.clone(), to, is_last: end.is_none() };
                ways.entry(said.discs[0].0).or_default().push(way);
            }
        }
        ways
    }

    /// What to log for this feedback, unless its landmark has lately been logged.
    pub(crate) fn alarm(&mut self, feedback: &Feedback) -> Option<Alarm> {
        let (from, _, to) = self.too_fast(feedback)?;
        let alarm = Alarm { from: from.entry.key, to: to.map(|node| node.entry.key) };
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
            Some(Alarm { from: circles.values().find(stands)?.discs[0].0, to })
        };
        self.alarms.values().flat_map(|raised| &raised.said).filter_map(alarm).collect()
    }
}

impl fmt::Display for Alarm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to = self.to.map_or("her bureau".into(), |key| format!("landmark {key}"));
        write!(
            out,
            "a reporter says that she timed the way from landmark {} to {to} faster than light; check both places",
            self.from
        )
    }
}

#[cfg(test)]
mod tests {
    use alibi_protocol::advice::Hops;

    use super::*;
    use crate::tests::{ENDPOINT, endpoint, id, key, landmark, map_of, volunteer};

    #[test]
    fn no_reporter_displaces_an_alarm_and_each_has_its_landmark_time_the_way() {
        let (place, between) = ((40.4, -3.7), volunteer(1, (40.4, -3.7)));
        let mut map = map_of([&between, &endpoint(ENDPOINT, "madrid", place)]);
        (200..203).for_each(|number| map.list(&landmark(number, place)));
        for (reporter, relays) in [(0, &[0, 200, 1, 201][..]), (0, &[0, 200, 202]), (1, &[0, 200, 1])] {
            let (relays, outcome) = (relays.iter().copied().map(id).collect(), Outcome::TooFast { stage: 1 });
            map.heard(&Report::new(
                &key(reporter),
                Feedback { relays, outcome, pings_us: Hops::new(), late_stage: None },
            ));
        }
        let way = |to| Way { through: vec![between.peer()], to: vec![key(to)], is_last: to == ENDPOINT };
        assert_eq!(map.briefing().part_for(key(200)).ways, [(key(200), vec![way(ENDPOINT), way(201)])].into());
        assert!(map.briefing().part_for(key(201)).ways.is_empty());
        map.now_s += TIMED_FOR_S;
        assert!(map.briefing().ways.is_empty());
        assert_eq!(map.alarms(), [None, Some(key(201)), Some(key(202))].map(|to| Alarm { from: key(200), to }).into());
    }
}
