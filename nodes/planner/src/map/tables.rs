//! What many requests have in common: the least time from each place onward to an endpoint, and between two anchors by
//! way of a volunteer.
//!
//! These are made when first wanted, and dropped within a few seconds of any change. They ignore operators, so they
//! seldom overestimate.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::links::Link;
use super::{Area, Map, NEVER, Node, Outlook, SiteTable, Spot, Ticks, Traffic, Ways};

/// How many places [`Map::extend`] goes by way of: for one request, and where there is a place for each landmark or the
/// result is shared.
pub(crate) const SOME_PLACES: usize = 24;
pub(crate) const MANY_PLACES: usize = 96;
/// Each takes a few kilobytes.
const MOST_AREAS: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Tables {
    /// By the traffic, and by whether the outlook is sure.
    anchors: [[OnceLock<Anchors>; 2]; Traffic::ALL.len()],
    /// For an area in which clients are, the places to which its link has been measured.
    measured: Mutex<HashMap<Area, Measured>>,
}

#[derive(Debug)]
struct Anchors {
    bridged: SiteTable,
    /// By the endpoint's site.
    onward: Box<[OnceLock<Vec<Ticks>>]>,
}

type Measured = Arc<[(usize, Link)]>;

/// What an entry or an exit adds to a round trip: its outer link, and its delay each way.
pub(crate) fn end_time(link: Ticks, delay: Ticks) -> Ticks {
    link.saturating_add(delay).saturating_add(delay)
}

impl Map {
    fn anchors(&self, traffic: Traffic, outlook: Outlook) -> &Anchors {
        self.tables.anchors[traffic as usize][usize::from(outlook == Outlook::Sure)].get_or_init(|| Anchors {
            bridged: SiteTable::new(&self.sites),
            onward: (0..self.sites.count()).map(|_| OnceLock::new()).collect(),
        })
    }

    /// For a client.
    pub(crate) fn links_from(&self, from: &Spot) -> Ways {
        let kept = self.tables.measured.lock().get(&from.area).cloned();
        let measured = kept.unwrap_or_else(|| {
            let measured = Measured::from_iter(self.places.measured_from(from.area, &self.links));
            let mut kept = self.tables.measured.lock();
            if kept.len() < MOST_AREAS {
                kept.insert(from.area, measured.clone());
            }
            measured
        });
        self.places.links_given(from, measured.iter().copied(), &self.links)
    }

    /// For each place, the least time between two nodes by way of a volunteer there.
    pub(crate) fn between<'a>(
        &'a self,
        ends: [&Node; 2],
        least_delays: &'a [Ticks],
        outlook: Outlook,
    ) -> impl Iterator<Item = Ticks> + Clone + use<'a> {
        let [from, to] = ends.map(|end| self.places.row(end.place, outlook));
        let places = from.iter().zip(to).zip(least_delays);
        places.map(|((from, &to), &delay)| end_time(from.saturating_add(to), delay))
    }

    /// The least of those, for two anchors. Routes are so crooked that it often beats their own link.
    #[inline]
    pub(crate) fn bridged(&self, from: &Node, to: &Node, traffic: Traffic, outlook: Outlook) -> Ticks {
        let least = || self.between([from, to], &self.supply(traffic).least_delays, outlook).fold(NEVER, Ticks::min);
        self.anchors(traffic, outlook).bridged.get_or_insert_with(Some(from.site), to.site, least)
    }

    /// The least time from each place to an endpoint, by way of a volunteer as the exit.
    pub(crate) fn after_middle(&self, endpoint: &Node, traffic: Traffic, outlook: Outlook) -> &[Ticks] {
        self.anchors(traffic, outlook).onward[endpoint.site].get_or_init(|| {
            let exits = self.places.row(endpoint.place, outlook).iter().zip(&self.supply(traffic).least_delays);
            let exits: Vec<Ticks> = exits.map(|(&link, &delay)| end_time(link, delay)).collect();
            self.extend(outlook, &exits, MANY_PLACES)
        })
    }

    /// Takes the time from each place to somewhere, and gives the least from each place by way of one more link.
    ///
    /// That link stays within the place, or leads to one of the `best` few. A long link between two volunteers is never
    /// known to be fast, so the rest of the table would add next to nothing, at fifty times the cost.
    pub(crate) fn extend(&self, outlook: Outlook, times: &[Ticks], best: usize) -> Vec<Ticks> {
        let within = self.places.within(outlook);
        let mut least: Vec<Ticks> = times.iter().zip(within).map(|(time, &link)| time.saturating_add(link)).collect();
        for place in quickest(times, best) {
            let time = times[place];
            for (least, link) in least.iter_mut().zip(self.places.row(place, outlook)) {
                *least = (*least).min(link.saturating_add(time));
            }
        }
        least
    }
}

/// The places of so many of the least times, short of [`NEVER`]. Counting vectorises, so it finds their bound by halves.
fn quickest(times: &[Ticks], count: usize) -> impl Iterator<Item = usize> {
    let (mut under, mut most) = (i32::from(Ticks::MIN) - 1, i32::from(NEVER) - 1);
    while most - under > 1 {
        let middle = ((under + most) >> 1) as Ticks;
        let within = times.iter().fold(0_u16, |within, &time| within.wrapping_add((time <= middle).into()));
        *if usize::from(within) >= count { &mut most } else { &mut under } = middle.into();
    }
    let tied = at_most(times, most as Ticks).filter(move |&place| i32::from(times[place]) == most);
    at_most(times, under.max(Ticks::MIN.into()) as Ticks).chain(tied).take(count)
}

/// The places whose time is at most this. It passes over the others many at once.
pub(crate) fn at_most(times: &[Ticks], most: Ticks) -> impl Iterator<Item = usize> {
    const AT_ONCE: usize = 32;
    let some =
        times.chunks(AT_ONCE).enumerate().filter(move |(_, some)| some.iter().copied().fold(NEVER, Ticks::min) <= most);
    some.flat_map(move |(lot, some)| {
        (0..some.len()).filter(move |&it| some[it] <= most).map(move |it| lot * AT_ONCE + it)
    })
}
