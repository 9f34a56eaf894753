//! Choosing the volunteers that a client should ping: to find where she is, or a first link that is fast enough.
//!
//! Each ping shows her address to a relay, so she is asked for few, and only when no circuit is safe without them.

use alibi_base::Peer;
use alibi_protocol::advice::{GOOD_US, Request};

use super::bounds::capped;
use super::field::Field;
use super::scene::Scene;
use super::score::{SAFE_SLACK, Stage};
use super::setting::{First, Setting};
use super::whereabouts::{Basis, fixes};
use crate::map::{MANY_PLACES, NEVER, Node, Outlook, Spot, TICK_US, Ticks};

const MOST_SCOUTS: usize = 16;
const FIRST_SORTED: usize = 32;
/// She pings for a fast link until she has pinged so many in all.
const MOST_PINGED: usize = 48;
/// About so many go to finding her without her town, and do not count.
const SPENT_FINDING: usize = 20;
/// A long shot is tried on so many relays at once, until she has pinged so many in all.
const LONG_SHOTS: (usize, usize) = (4, 12);
/// Pings that her town leaves this far from explained suggest a journey, and a circuit from there would be a long way round.
const LONGEST_USUAL_LAST_MILE_US: f32 = 35_000.0;
/// Her place is checked by this many of the relays that are nearest to it.
const NEAREST: usize = 3;
/// She is sought in places this far apart: at most, as a share of her fastest ping, and at least.
const WIDEST_MESH_US: f32 = 35_000.0;
const MESH_SHARE: f32 = 0.5;
const FINEST_MESH_US: f32 = 2_000.0;
/// Areas that are only this share of their distance apart are mostly reached by the same route.
const SAME_ROUTE: f32 = 0.1;
/// The weighed slack that pings must stand to gain.
const WORTH_SCOUTING: i32 = 300 / TICK_US;
/// Even a link that a surveyor has timed may be this far from what the client would find.
const LEAST_DOUBT: i32 = 400 / TICK_US;

/// Her first stages in a scene from which circuits with some weighed slack go on.
pub(super) trait Firsts<'a>: Fn(&Scene<'a>, i32) -> Vec<Stage<'a>> {}

impl<'a, F: Fn(&Scene<'a>, i32) -> Vec<Stage<'a>>> Firsts<'a> for F {}

/// Whom she should ping before she makes do with the best weighed slack so far, or is refused.
pub(super) fn scouts<'a>(sure: &Scene<'a>, best: Option<i32>, firsts: impl Firsts<'a>) -> Vec<Peer> {
    let (setting, slack) = (sure.setting, best.unwrap_or(0) + WORTH_SCOUTING);
    let by_town = setting.her.is_her_town();
    let pinged = setting.request.pings.len().saturating_sub(if by_town { 0 } else { SPENT_FINDING });
    let mut scouts = Scouts::new(setting);
    let has_travelled = by_town && setting.evident_last_mile_us() > LONGEST_USUAL_LAST_MILE_US;
    if has_travelled
        || !by_town && best.is_none_or(|best| ((best - SAFE_SLACK) * TICK_US) as f32 <= setting.her.doubt_us())
    {
        scouts.find_her();
    }
    if best >= Some(SAFE_SLACK) {
        return scouts.chosen;
    }
    if scouts.chosen.is_empty() && pinged < MOST_PINGED {
        scouts.try_luck(promising(sure, setting.first_links(Outlook::Lucky), slack, &firsts), MOST_SCOUTS);
    }
    // Her routes may be faster than any that a surveyor has, and her town may be wrong. No refusal rests on either guess.
    if scouts.chosen.is_empty() && best.is_none() {
        if pinged < LONG_SHOTS.1 {
            scouts.try_luck(promising(sure, setting.straight_links(), 0, &firsts), LONG_SHOTS.0);
        }
        scouts.find_her();
    }
    scouts.chosen
}

/// Those that would show where she is, unless her pings have.
pub(super) fn finders(setting: &Setting) -> Vec<Peer> {
    let mut scouts = Scouts::new(setting);
    scouts.find_her();
    scouts.chosen
}

struct Scouts<'a> {
    setting: &'a Setting<'a>,
    /// Where she has pinged, or is about to.
    covered: Vec<Spot>,
    chosen: Vec<Peer>,
    /// Those who have seen her address, and could be her entry.
    sample: Vec<&'a Node>,
}

impl<'a> Scouts<'a> {
    fn new(setting: &'a Setting<'a>) -> Self {
        let sample = setting.request.sample.iter().filter_map(|&id| setting.map.node(id));
        let sample = sample.filter(|node| setting.may_enter(node) && setting.allows(node)).collect();
        Self { setting, covered: setting.pings_us().map(|(node, _)| node.spot).collect(), chosen: Vec::new(), sample }
    }

    /// Takes a volunteer for a place, unless its area is covered or another is this near. One of that area who has seen
    /// her address comes before the place's best.
    fn take(&mut self, place: usize, nearness: u32) {
        let (setting, spot) = (self.setting, self.setting.map.places.all()[place].spot);
        let is_apart = |other: &Spot| other.area != spot.area && other.nearness(&spot) > nearness;
        if self.chosen.len() >= MOST_SCOUTS || !self.covered.iter().rev().all(is_apart) {
            return;
        }
        let offers = setting.offers(0, place).filter_map(|offer| setting.map.node(offer.relay));
        let known = self.sample.iter().copied().filter(|node| node.spot.area == spot.area);
        let best = known
            .min_by_key(|node| node.place != place)
            .or_else(|| offers.filter(|node| setting.allows(node)).take(MOST_SCOUTS).max_by_key(|node| node.weight()));
        if let Some(peer) = best.and_then(|node| node.entry.as_entry(setting.request.ipv6_only)) {
            self.covered.push(spot);
            self.chosen.push(peer);
        }
    }

    fn try_luck(&mut self, places: Vec<usize>, most: usize) {
        for place in places {
            if self.chosen.len() >= most {
                break;
            }
            self.take(place, Spot::nearness_at(SAME_ROUTE * self.setting.floors_us()[place]));
        }
    }

    /// The first few of these places that have a volunteer for her, each in an area of its own.
    fn nearest(&self, places: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut afresh = Self { setting: self.setting, covered: Vec::new(), chosen: Vec::new(), sample: Vec::new() };
        let is_taken = |&place: &usize| {
            let before = afresh.chosen.len();
            afresh.take(place, 0);
            afresh.chosen.len() > before
        };
        places.filter(is_taken).take(NEAREST).collect()
    }

    /// Checks her town by the relays nearest to it. Failing that, it lays a mesh over all the places that her pings allow,
    /// which grows finer as her fastest ping falls.
    fn find_her(&mut self) {
        let setting @ &Setting { map, request, her, .. } = self.setting;
        if her.basis == Basis::Shown || request.pings.len() >= Request::MOST_PINGS {
            return;
        }
        let (all, fixes) = (map.places.all(), fixes(map, request));
        let places =
            setting.least_delays(0).iter().zip(setting.floors_us()).zip(0..).filter(|((delay, _), _)| **delay < NEVER);
        let places = places.map(|((_, floor_us), place)| (floor_us.to_bits(), place));
        let mesh_us =
            fixes.first().map_or(WIDEST_MESH_US, |fix| MESH_SHARE * fix.rtt_us).clamp(FINEST_MESH_US, WIDEST_MESH_US);
        if her.basis != Basis::Nothing {
            let apart_us = if her.is_her_town() { 0.0 } else { SAME_ROUTE * mesh_us };
            self.nearest(in_order(places.clone()))
                .into_iter()
                .for_each(|place| self.take(place, Spot::nearness_at(apart_us)));
        }
        if her.is_her_town() && !self.chosen.is_empty() && request.pings.len() < NEAREST {
            return;
        }
        let mesh = Spot::nearness_at(mesh_us);
        let allowed = places.filter(|&(_, place)| fixes.iter().all(|fix| fix.allows(&all[place as usize].spot)));
        for place in in_order(allowed) {
            if self.chosen.len() == MOST_SCOUTS {
                break;
            }
            self.take(place, mesh);
        }
    }
}

/// The nearest first. Few are taken, so they are not all sorted.
fn in_order(places: impl Iterator<Item = (u32, u32)>) -> impl Iterator<Item = usize> {
    let mut places =
        Vec::from_iter(places.map(|(nearness, place)| u64::from(nearness) << u32::BITS | u64::from(place)));
    let mut sorted = 0;
    (0..places.len()).map(move |next| {
        if next == sorted {
            sorted = places.len().min(FIRST_SORTED.max(4 * sorted));
            places[next..].select_nth_unstable(sorted - 1 - next);
            places[next..sorted].sort_unstable();
        }
        places[next] as u32 as usize
    })
}

/// The places from which these lucky first links would leave this weighed slack. Those that could do without the greater
/// share of their luck come first.
fn promising<'a>(sure: &Scene<'a>, lucky: First, slack: i32, firsts: &impl Firsts<'a>) -> Vec<usize> {
    let lucky = sure.with_first(lucky);
    let firsts = firsts(&lucky, slack);
    if firsts.is_empty() {
        return Vec::new();
    }
    let (rooms, margin) = (rooms(&Field::new(&lucky), &firsts, slack), (GOOD_US / TICK_US - slack).max(0));
    let odds = |place: usize| {
        let doubt = i32::from(sure.first[place]) - i32::from(lucky.first[place]);
        (rooms[place] - margin) as f32 / doubt.max(LEAST_DOUBT) as f32
    };
    let mut places: Vec<_> = (0..rooms.len()).filter(|&place| rooms[place] >= 0).map(|it| (odds(it), it)).collect();
    places.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
    places.into_iter().map(|(_, place)| place).collect()
}

/// How much slower the first link to each place could be, in one of these first stages.
fn rooms(field: &Field, firsts: &[Stage], slack: i32) -> Vec<i32> {
    let scene = field.scene;
    // By the second relay's place: what the first stage takes from there on, less all that it may take.
    let mut onward = vec![NEVER; scene.first.len()];
    for first in firsts {
        let most = capped(first.time + first.spare(slack) - scene.setting.delay(first.to));
        if first.volunteers == 1 {
            onward[first.to.place] = onward[first.to.place].min(-most);
        } else {
            let fitting =
                field.after_middles(first).map(|time| if time > most { NEVER } else { time.saturating_sub(most) });
            onward.iter_mut().zip(fitting).for_each(|(least, time): (&mut Ticks, _)| *least = time.min(*least));
        }
    }
    let after_entry = scene.setting.map.extend(scene.outlook, &onward, MANY_PLACES);
    let room = |(&entry, after): (&Ticks, Ticks)| if entry < NEVER { -i32::from(entry) - i32::from(after) } else { -1 };
    field.entries.iter().zip(after_entry).map(room).collect()
}
