//! Choosing the entry relays that a client should ping, when only an unusually fast first link would do.

use alibi_base::Peer;
use foldhash::{HashMap, HashSet};

use super::field::Shape;
use super::ladder::{Ladder, fits};
use super::scene::Scene;
use super::search;
use super::shapes::Class;
use crate::map::{Area, Outlook};

const MOST_SCOUTS: usize = 24;
/// The most promising few landmarks already name more places than a client will ping.
const MOST_SHAPES: usize = 12;

/// One relay in each of the most promising areas where a fast first link would give this much slack.
pub(super) fn scouts(sure: &Scene, slack: i32) -> Vec<Peer> {
    let (setting, map) = (sure.setting, sure.setting.map);
    let lucky = sure.with_first(setting.first_links(Outlook::Lucky));
    let ladder = Ladder::new(&lucky);
    let mut shapes: Vec<Shape> =
        ladder.all_shapes(&[Class::Direct, Class::Middle]).filter(|shape| fits(shape, slack)).collect();
    shapes.sort_by_key(|shape| shape.least - shape.limit);

    let mut promise: HashMap<usize, i32> = HashMap::default();
    for lane in shapes.into_iter().take(MOST_SHAPES).map(Shape::lane) {
        for (least, place) in lane.next_places(&[], lane.shape.budget(slack)) {
            // With no limit on the whole round trip, only the first link itself matters.
            let once = setting.request.goal.policy.never_once();
            let room = if once { lane.shape.limit - least } else { -i32::from(lucky.first[place]) };
            promise.entry(place).and_modify(|most| *most = room.max(*most)).or_insert(room);
        }
    }
    let mut places: Vec<(i32, usize)> = promise.into_iter().map(|(place, room)| (-room, place)).collect();
    places.sort_unstable();

    let mut covered: HashSet<Area> = setting.pings_us().map(|(node, _)| node.spot.area).collect();
    let scout = |(_, place): (i32, usize)| {
        let spot = map.places.all()[place].spot;
        let unknown = !map.links.is_measured(&setting.ends[0], &spot) && covered.insert(spot.area);
        unknown.then(|| search::shortlist(setting, place).first().map(|node| node.entry.peer()))?
    };
    places.into_iter().filter_map(scout).take(MOST_SCOUTS).collect()
}
