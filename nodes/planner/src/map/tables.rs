//! What many requests have in common: the least time from each place onward to an endpoint, and between two anchors by
//! way of a volunteer.
//!
//! These are made when first wanted, and dropped within a second of any change. They ignore operators, so they
//! seldom overestimate.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::{Map, NEVER, Node, Outlook, SiteTable, Ticks, Traffic};

/// How many places [`Map::extend`] goes by way of: for one request, and where there is a place for each landmark or the
/// result is shared.
pub(crate) const SOME_PLACES: usize = 24;
pub(crate) const MANY_PLACES: usize = 96;

#[derive(Debug, Default)]
pub(super) struct Tables {
    onward: Mutex<HashMap<Toward, Onward>>,
    /// By the traffic, and by whether the outlook is sure.
    bridged: [[OnceLock<SiteTable>; 2]; Traffic::ALL.len()],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Toward {
    /// Its place, which a bureau's instances share.
    pub endpoint: usize,
    pub traffic: Traffic,
    pub outlook: Outlook,
}

type Onward = Arc<OnceLock<Arc<[Ticks]>>>;

/// What an entry or an exit adds to a round trip: its outer link, and its delay each way.
pub(crate) fn end_time(link: Ticks, delay: Ticks) -> Ticks {
    link.saturating_add(delay).saturating_add(delay)
}

impl Map {
    /// For each place, the least time between two nodes by way of a volunteer there.
    pub(crate) fn between(
        &self,
        ends: [&Node; 2],
        traffic: Traffic,
        outlook: Outlook,
    ) -> impl Iterator<Item = Ticks> + Clone + use<'_> {
        let [from, to] = ends.map(|end| self.places.row(end.place, outlook));
        let places = from.iter().zip(to).zip(&self.supply(traffic).least_delays);
        places.map(|((from, &to), &delay)| end_time(from.saturating_add(to), delay))
    }

    /// The least of those, for two anchors. Routes are so crooked that it often beats their own link.
    pub(crate) fn bridged(&self, from: &Node, to: &Node, traffic: Traffic, outlook: Outlook) -> Ticks {
        let table = &self.tables.bridged[traffic as usize][usize::from(outlook == Outlook::Sure)];
        let least = || self.between([from, to], traffic, outlook).fold(NEVER, Ticks::min);
        table.get_or_init(|| SiteTable::new(&self.sites)).get_or_insert_with(Some(from.site), to.site, least)
    }

    /// The least time from each place to the endpoint, by way of a volunteer as the exit.
    pub(crate) fn after_middle(&self, toward: Toward) -> Arc<[Ticks]> {
        let slot = self.tables.onward.lock().entry(toward).or_default().clone();
        let make = || {
            let last = self.places.row(toward.endpoint, toward.outlook);
            let exits = last.iter().zip(&self.supply(toward.traffic).least_delays);
            let exits: Vec<Ticks> = exits.map(|(&link, &delay)| end_time(link, delay)).collect();
            self.extend(toward.outlook, &exits, MANY_PLACES).into()
        };
        slot.get_or_init(make).clone()
    }

    /// Takes the time from each place to somewhere, and gives the least from each place by way of one more link.
    ///
    /// That link stays within the place, or leads to one of the `best` few. A long link between two volunteers is never
    /// known to be fast, so the rest of the table would add next to nothing, at fifty times the cost.
    pub(crate) fn extend(&self, outlook: Outlook, times: &[Ticks], best: usize) -> Vec<Ticks> {
        let within = self.places.within(outlook);
        let mut least: Vec<Ticks> = times.iter().zip(within).map(|(time, &link)| time.saturating_add(link)).collect();
        let mut sources: Vec<(Ticks, u16)> = times.iter().copied().zip(0..).filter(|it| it.0 < NEVER).collect();
        if sources.len() > best {
            sources.select_nth_unstable(best);
        }
        for &(time, place) in sources.iter().take(best) {
            for (least, link) in least.iter_mut().zip(self.places.row(place.into(), outlook)) {
                *least = (*least).min(link.saturating_add(time));
            }
        }
        least
    }
}
