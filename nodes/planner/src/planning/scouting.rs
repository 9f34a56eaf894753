//! Choosing the volunteers that a client should ping, when only an unusually fast first link would do.

use alibi_base::Peer;

use super::bounds::capped;
use super::field::{Field, Shape};
use super::scene::Scene;
use super::search::Search;
use crate::map::{MANY_PLACES, NEVER, Outlook, Spot, TICK_US, Ticks};
use alibi_protocol::advice::GOOD_US;

const MOST_SCOUTS: usize = 16;
/// Areas that are only this share of their distance apart are mostly reached by the same route.
const SAME_ROUTE: f32 = 0.1;
/// The weighed slack that pings must stand to gain.
const WORTH_SCOUTING: i32 = 300 / TICK_US;
/// Even a link that a surveyor has timed may be this far from what the client would find.
const LEAST_DOUBT: i32 = 400 / TICK_US;

/// One volunteer in each of the areas where a fast first link is likeliest to beat the best weighed slack so far.
pub(super) fn scouts(sure: &Scene, best: Option<i32>) -> Vec<Peer> {
    let (setting, map) = (sure.setting, sure.setting.map);
    let mut covered: Vec<Spot> = setting.pings_us().map(|(node, _)| node.spot).collect();
    let scout = |(_, place): (f32, usize)| {
        let spot = map.places.all()[place].spot;
        let near_us = SAME_ROUTE * setting.ends[0].floor_us(&spot);
        covered.iter().all(|other| other.area != spot.area && other.floor_us(&spot) > near_us).then_some(())?;
        let offers = setting.offers(0, place).filter_map(|offer| map.node(offer.relay));
        let node = offers.filter(|node| setting.allows(node)).take(MOST_SCOUTS).max_by_key(|node| node.weight())?;
        covered.push(spot);
        node.entry.as_entry(setting.request.ipv6_only)
    };
    promising(sure, best.unwrap_or(0) + WORTH_SCOUTING).into_iter().filter_map(scout).take(MOST_SCOUTS).collect()
}

/// The places from which a lucky first link would leave this weighed slack, each with the share of its luck that it could
/// do without. The likeliest come first.
fn promising(sure: &Scene, slack: i32) -> Vec<(f32, usize)> {
    let lucky = sure.with_first(sure.setting.first_links(Outlook::Lucky));
    let (search, mut rooms) = (Search::new(&lucky), vec![i32::MIN; lucky.first.len()]);
    for class in sure.setting.likely_classes() {
        search.fitting(class, slack, |shapes| {
            shapes.chunk_by(|a, b| std::ptr::eq(a.0, b.0)).for_each(|shapes| widen(&mut rooms, shapes, slack));
        });
    }
    let margin = (GOOD_US / TICK_US - slack).max(0);
    let odds = |place: usize| {
        let doubt = i32::from(sure.first[place]) - i32::from(lucky.first[place]);
        (rooms[place] - margin) as f32 / doubt.max(LEAST_DOUBT) as f32
    };
    let mut places: Vec<_> = (0..rooms.len()).filter(|&place| rooms[place] >= 0).map(|it| (odds(it), it)).collect();
    places.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
    places
}

/// Raises each place's room to how much slower its first link could be, in one of these shapes of one field.
fn widen(rooms: &mut [i32], shapes: &[(&Field, Shape)], slack: i32) {
    let field = shapes[0].0;
    let scene = field.scene;
    // By the middle's place: what the first stage takes from there on, less all that it may take.
    let mut onward = vec![NEVER; rooms.len()];
    for (_, shape) in shapes {
        let most =
            capped(shape.least[0] + shape.stages.spares(shape.least, slack)[0].min(shape.rooms(field.leg_limits)[0]));
        match shape.landmarks {
            [Some(middle), _] => {
                let time = middle.delay(scene.toward.traffic).saturating_sub(most);
                onward[middle.place] = onward[middle.place].min(time);
            }
            [None, exit] => {
                let fitting =
                    field.after_middles(exit).map(|time| if time > most { NEVER } else { time.saturating_sub(most) });
                onward.iter_mut().zip(fitting).for_each(|(least, time): (&mut Ticks, _)| *least = time.min(*least));
            }
        }
    }
    let after_entry = scene.setting.map.extend(scene.toward.outlook, &onward, MANY_PLACES);
    for (place, room) in rooms.iter_mut().enumerate().filter(|&(place, _)| field.ends[0][place] < NEVER) {
        let in_stage = -(i32::from(field.ends[0][place]) + i32::from(after_entry[place]));
        let in_leg = i32::from(field.leg_limits[0]) - i32::from(scene.first[place]);
        *room = in_stage.div_euclid(scene.toward.crossings.into()).min(in_leg).max(*room);
    }
}
