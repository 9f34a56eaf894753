//! Choosing the entry relays that a client should ping, when only an unusually fast first link would do.

use alibi_base::Peer;
use foldhash::{HashMap, HashSet};

use super::field::Shape;
use super::ladder::{Ladder, fits};
use super::scene::Scene;
use super::search;
use super::shapes::Class;
use crate::map::{Area, Outlook, TICK_US};
use alibi_protocol::advice::GOOD_US;

const MOST_SCOUTS: usize = 24;
/// Of those with a volunteer as the entry, the most promising few already name more places than a client will ping.
const MOST_SHAPES: usize = 16;
/// The slack that pings must stand to gain.
const WORTH_SCOUTING: i32 = 300 / TICK_US;
/// Even a link that a surveyor has timed may be this far from what the client would find.
const LEAST_DOUBT: i32 = 400 / TICK_US;

/// One relay in each of the areas where a fast first link is likeliest to beat the best slack so far.
pub(super) fn scouts(sure: &Scene, best: Option<i32>) -> Vec<Peer> {
    let (setting, map, slack) = (sure.setting, sure.setting.map, best.unwrap_or(0) + WORTH_SCOUTING);
    let lucky = sure.with_first(setting.first_links(Outlook::Lucky));
    let ladder = Ladder::new(&lucky);
    let mut shapes: Vec<Shape> = ladder.all_shapes(&Class::ALL).filter(|shape| fits(shape, slack)).collect();
    shapes.sort_by_key(|shape| shape.least - shape.limit);

    // For each place, the most slack that luck could give.
    let mut promise: HashMap<usize, i32> = HashMap::default();
    for shape in shapes.iter().take(MOST_SHAPES) {
        for (least, place) in shape.lane().next_places(&[], shape.budget(slack)) {
            // With no limit on the whole round trip, only the first link itself matters.
            let never_once = setting.request.goal.policy.never_once();
            let room = if never_once { shape.limit - least } else { -i32::from(lucky.first[place]) };
            promise.entry(place).and_modify(|known| *known = room.max(*known)).or_insert(room);
        }
    }

    // A long link promises more, but less surely. So places rank by how little of their luck they would need.
    let wanted = slack.max(GOOD_US / TICK_US);
    let odds = |place: usize, room: i32| {
        let doubt = i32::from(sure.first[place]) - i32::from(lucky.first[place]);
        if room < wanted { (room - wanted) as f32 } else { (room - wanted) as f32 / doubt.max(LEAST_DOUBT) as f32 }
    };
    let mut places: Vec<_> = promise.into_iter().map(|(place, room)| (odds(place, room), place)).collect();
    places.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));

    let mut covered: HashSet<Area> = setting.pings_us().map(|(node, _)| node.spot.area).collect();
    let scout = |(_, place): (f32, usize)| {
        let area = Some(map.places.all()[place].spot.area).filter(|area| !covered.contains(area))?;
        let near = [place].into_iter().chain(map.places.in_area(area).iter().copied());
        let quickest = near.filter_map(|place| search::shortlist(setting, place).first().copied());
        let node = quickest.min_by_key(|node| node.delay(setting.traffic))?;
        covered.insert(area).then(|| node.entry.peer())
    };
    places.into_iter().filter_map(scout).take(MOST_SCOUTS).collect()
}
