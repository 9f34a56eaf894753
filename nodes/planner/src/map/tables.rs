//! What many requests have in common: the least time from each place onward to an endpoint.
//!
//! These are made when first wanted, and dropped when the map changes. They ignore operators and limits on the outer
//! legs, so they never overestimate.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::{Map, NEVER, Node, Outlook, Ticks, Traffic, ticks};
use alibi_protocol::advice::RelayId;

#[derive(Debug, Default)]
pub(super) struct Tables {
    onward: Mutex<HashMap<Toward, Arc<OnceLock<Arc<Onward>>>>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Toward {
    pub endpoint: RelayId,
    pub traffic: Traffic,
    pub outlook: Outlook,
    /// How many times a round trip crosses each outer leg.
    pub crossings: Ticks,
}

/// By place.
#[derive(Debug)]
pub(crate) struct Onward {
    /// The RTT of the link to the endpoint.
    pub last: Vec<Ticks>,
    /// The least time from there, by way of a volunteer as the exit.
    pub after_middle: Vec<Ticks>,
    /// The same, by way of one more as the middle.
    pub after_entry: Vec<Ticks>,
}

impl Toward {
    /// What an entry or an exit adds to a round trip: its outer link, and its delay for each packet that it sends.
    pub fn end_time(&self, link: Ticks, delay: Ticks) -> Ticks {
        link.saturating_add(delay).saturating_mul(self.crossings).saturating_add(delay)
    }
}

impl Map {
    pub(crate) fn onward(&self, toward: Toward) -> Arc<Onward> {
        let slot = self.tables.onward.lock().entry(toward).or_default().clone();
        let make = || {
            let endpoint: &Node = &self.nodes[&toward.endpoint];
            let link = |rtts_us: [f32; 3]| ticks(rtts_us[toward.outlook as usize]);
            let last: Vec<Ticks> = self.links_from(&endpoint.spot).into_iter().map(link).collect();
            let exits = last.iter().zip(&self.supply(toward.traffic).least_delays);
            let after_middle = self.extend(toward.outlook, exits.map(|(&link, &delay)| toward.end_time(link, delay)));
            let middles = after_middle.iter().zip(&self.supply(toward.traffic).least_delays);
            let middles = middles.map(|(after, &delay)| after.saturating_add(delay).saturating_add(delay));
            Arc::new(Onward { after_entry: self.extend(toward.outlook, middles), last, after_middle })
        };
        slot.get_or_init(make).clone()
    }

    /// Takes the time from each place to somewhere, and gives the least from each place by way of one more link.
    pub(crate) fn extend(&self, outlook: Outlook, times: impl Iterator<Item = Ticks>) -> Vec<Ticks> {
        let mut least = vec![NEVER; self.places.all().len()];
        for (place, time) in times.enumerate().filter(|&(_, time)| time < NEVER) {
            for (least, link) in least.iter_mut().zip(self.places.row(place, outlook)) {
                *least = (*least).min(link.saturating_add(time));
            }
        }
        least
    }

    /// The predicted RTT from a spot to each place, under each outlook.
    pub(crate) fn links_from(&self, from: &super::Spot) -> Vec<[f32; 3]> {
        let places = self.places.all();
        let mut links: Vec<[f32; 3]> = places.iter().map(|place| self.links.usual_us(from, &place.spot)).collect();
        for &place in self.links.measured_from(from.area).flat_map(|area| self.places.in_area(area)) {
            links[place] = self.links.rtts_us(from, &places[place].spot);
        }
        links
    }
}
