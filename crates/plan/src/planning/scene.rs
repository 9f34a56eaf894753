//! A request under one outlook, and the forecast for any three relays.

use super::setting::Setting;
use crate::RelayId;
use crate::advice::may_share_circuit;
use crate::map::{Node, Outlook, Ticks};
use crate::trial::LEG_WORTH;

/// Times are in ticks.
pub(super) struct Scene<'a> {
    pub setting: &'a Setting<'a>,
    pub outlook: Outlook,
    /// The RTT from the client to each place.
    pub first: Vec<Ticks>,
    /// The RTT from each place to the endpoint.
    pub last: Vec<Ticks>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Forecast<'a> {
    pub hops: [&'a Node; 3],
    pub rtt: i32,
    pub slack: i32,
}

impl<'a> Scene<'a> {
    pub fn new(setting: &'a Setting<'a>, outlook: Outlook) -> Self {
        Self { setting, outlook, first: setting.first_links(outlook), last: setting.links_from(1, outlook, 0.0) }
    }

    pub fn row(&self, place: usize) -> &'a [Ticks] {
        self.setting.map.places.row(place, self.outlook)
    }

    /// The one rule for which circuits are worth offering. Searching and drawing only find them quickly.
    pub fn forecast(&self, hops: [&'a Node; 3]) -> Option<Forecast<'a>> {
        let (setting, [entry, middle, exit]) = (self.setting, hops);
        if !may_share_circuit(&hops.map(|node| &node.entry)) {
            return None;
        }
        let limit = setting.limit_by(hops.iter().filter_map(|node| node.entry.surveyed()));
        let (first, last) = (i32::from(self.first[entry.place]), i32::from(self.last[exit.place]));
        let inner: i32 = [entry, exit].iter().map(|end| i32::from(self.row(middle.place)[end.place])).sum();
        let tolls: i32 = hops.iter().enumerate().map(|(hop, node)| setting.toll(setting.delay(node), hop)).sum();
        let rtt = setting.crossings() * (first + last) + inner + tolls;
        let legs = [first + setting.delay(entry), last + setting.delay(exit)];
        let leg_slack = setting.bounds.ways.iter().map(|way| (way[0] - legs[0]).min(way[1] - legs[1])).max()?;
        Some(Forecast { hops, rtt, slack: (limit - rtt).min(LEG_WORTH * leg_slack) })
    }
}

impl Forecast<'_> {
    pub fn ids(&self) -> [RelayId; 3] {
        self.hops.map(Node::id)
    }
}

pub(super) fn apart(one: &Node, other: &Node) -> bool {
    may_share_circuit(&[&one.entry, &other.entry])
}
