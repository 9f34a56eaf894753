//! A request under one outlook, and the forecast for any three relays.

use std::sync::Arc;

use super::setting::Setting;
use crate::map::{Node, Onward, Outlook, Ticks, Toward};
use alibi_protocol::advice::LEG_WORTH;
use alibi_protocol::advice::RelayId;
use alibi_protocol::advice::may_share_circuit;

/// Times are in ticks.
pub(super) struct Scene<'a> {
    pub setting: &'a Setting<'a>,
    pub toward: Toward,
    /// The RTT from the client to each place.
    pub first: Vec<Ticks>,
    pub onward: Arc<Onward>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Forecast<'a> {
    pub hops: [&'a Node; 3],
    pub rtt: i32,
    pub slack: i32,
}

impl<'a> Scene<'a> {
    pub fn new(setting: &'a Setting<'a>, outlook: Outlook) -> Self {
        let goal = &setting.request.goal;
        // Never-twice adds a doorbell and its token to each outer leg.
        let crossings = 1 + Ticks::from(goal.policy.never_twice);
        let toward = Toward { endpoint: (&goal.endpoint).into(), traffic: setting.traffic, outlook, crossings };
        Self { setting, toward, first: setting.first_links(outlook), onward: setting.map.onward(toward) }
    }

    /// The same scene, were the client's links these.
    pub fn with_first(&self, first: Vec<Ticks>) -> Self {
        Self { first, onward: self.onward.clone(), ..*self }
    }

    pub fn row(&self, place: usize) -> &'a [Ticks] {
        self.setting.map.places.row(place, self.toward.outlook)
    }

    /// The one rule for which circuits are worth offering. Searching and drawing only find them quickly.
    pub fn forecast(&self, hops: [&'a Node; 3]) -> Option<Forecast<'a>> {
        let (setting, [entry, middle, exit]) = (self.setting, hops);
        let stopped = setting.request.shunned.contains(&RelayId::of_circuit(hops.map(Node::id)));
        if stopped || entry.entry.is_anchor() || !may_share_circuit(&hops.map(|node| &node.entry)) {
            return None;
        }
        let limit = setting.limit_by(hops.iter().filter_map(|node| node.entry.surveyed()));
        let (first, last) = (i32::from(self.first[entry.place]), i32::from(self.onward.last[exit.place]));
        let inner: i32 = [entry, exit].iter().map(|end| i32::from(self.row(middle.place)[end.place])).sum();
        let delays = hops.map(|node| node.delay(self.toward.traffic));
        let tolls: i32 = (0..3).map(|hop| i32::from(self.toward.toll(delays[hop], hop))).sum();
        let rtt = i32::from(self.toward.crossings) * (first + last) + inner + tolls;
        let legs = [first + i32::from(delays[0]), last + i32::from(delays[2])];
        let leg_slack = setting.bounds.ways.iter().map(|way| (way[0] - legs[0]).min(way[1] - legs[1])).max()?;
        Some(Forecast { hops, rtt, slack: (limit - rtt).min(LEG_WORTH * leg_slack) })
    }
}

impl Forecast<'_> {
    pub fn ids(&self) -> [RelayId; 3] {
        self.hops.map(Node::id)
    }

    /// In any order, as a session counts them.
    pub fn has_relays_of(&self, other: &Self) -> bool {
        self.ids().iter().all(|id| other.ids().contains(id))
    }
}

pub(super) fn apart(one: &Node, other: &Node) -> bool {
    may_share_circuit(&[&one.entry, &other.entry])
}
