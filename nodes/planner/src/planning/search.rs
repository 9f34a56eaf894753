//! Finding the fastest circuits by branch and bound. Unlike a draw, this misses none.

use foldhash::HashMap;

use super::field::{Lane, Shape};
use super::scene::{Forecast, apart};
use super::setting::Setting;
use crate::map::Node;

/// Three operators at a place are enough for any circuit; a fourth gives the next fastest.
const SHORTLIST: usize = 4;
/// Bounds the work when the tables promise circuits that the operators rule out.
const MOST_STEPS: usize = 500;

struct Search<'a> {
    slack: i32,
    wanted: usize,
    /// Fastest first.
    found: Vec<Forecast<'a>>,
    shortlists: HashMap<usize, Vec<&'a Node>>,
    steps: usize,
}

/// The fastest circuit that has this much slack, and up to `wanted - 1` that are nearly as fast.
pub(super) fn fastest<'a>(shapes: &[Shape<'_, 'a>], slack: i32, wanted: usize) -> Vec<Forecast<'a>> {
    let mut search = Search { slack, wanted, found: Vec::new(), shortlists: HashMap::default(), steps: 0 };
    let mut shapes = shapes.to_vec();
    shapes.sort_by_key(|shape| shape.least);
    for shape in shapes {
        if shape.least <= search.budget(&shape) {
            search.extend(&shape.lane(), &mut Vec::new());
        }
    }
    search.found
}

/// A place's quickest usable volunteers, of different operators.
pub(super) fn shortlist<'a>(setting: &Setting<'a>, place: usize) -> Vec<&'a Node> {
    let mut volunteers: Vec<&Node> = setting.map.volunteers(place).collect();
    volunteers.sort_by_key(|node| node.delay(setting.traffic));
    let mut shortlist: Vec<&Node> = Vec::new();
    for node in volunteers {
        if shortlist.len() < SHORTLIST && shortlist.iter().all(|other| apart(node, other)) && setting.allows(node) {
            shortlist.push(node);
        }
    }
    shortlist
}

impl<'a> Search<'a> {
    fn budget(&self, shape: &Shape) -> i32 {
        let to_beat = self.found.get(self.wanted - 1).map_or(i32::MAX, |slowest| slowest.rtt - 1);
        shape.budget(self.slack).min(to_beat)
    }

    fn extend(&mut self, lane: &Lane<'_, 'a>, chosen: &mut Vec<&'a Node>) {
        if let Ok(hops) = chosen.as_slice().try_into() {
            return self.consider(lane.scene().forecast(hops));
        }
        self.steps += 1;
        let setting = lane.scene().setting;
        let mut places = lane.next_places(chosen, self.budget(&lane.shape));
        places.sort_unstable();
        for (least, place) in places {
            if least > self.budget(&lane.shape) || self.steps > MOST_STEPS {
                break;
            }
            let nodes = match lane.shape.landmark_at(chosen.len()) {
                Some(landmark) => vec![landmark],
                None => self.shortlists.entry(place).or_insert_with(|| shortlist(setting, place)).clone(),
            };
            for node in nodes {
                if lane.admits(chosen, node, self.budget(&lane.shape) - least) {
                    chosen.push(node);
                    self.extend(lane, chosen);
                    chosen.pop();
                }
            }
        }
    }

    fn consider(&mut self, forecast: Option<Forecast<'a>>) {
        let Some(forecast) = forecast.filter(|forecast| forecast.slack >= self.slack) else { return };
        if self.found.iter().all(|other| other.ids() != forecast.ids()) {
            self.found.insert(self.found.partition_point(|other| other.rtt <= forecast.rtt), forecast);
            self.found.truncate(self.wanted);
        }
    }
}
