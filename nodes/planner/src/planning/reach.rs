//! What she could prove under never-once to every bureau, by one search forwards from her.
//!
//! A plan needs a search backwards from its bureau. One of those for each bureau would cost a hundred plans, and most
//! clients who are refused by one reach no landmark in time, or only a few that lead nowhere.

use alibi_protocol::advice::{FEWEST_HOPS, MOST_HOPS};

use super::field::Field;
use super::scene::Scene;
use super::score::{LEAST_LONG_SLACK, LEAST_SLACK, SAFE_SLACK};
use crate::map::{Node, TICK_US};

/// How much quicker than light from her town a first link may seem.
const NOISE_US: f32 = 2_000.0;
/// The entry and the first landmark.
const FIRST_RELAYS: usize = 2;

/// The landmarks that she reaches, found only as far out as is needed. It ignores the scene's endpoint.
pub(super) struct Reached<'s, 'a> {
    scene: &'s Scene<'a>,
    field: Field<'s, 'a>,
    /// For each number of relays from the first two on, the landmarks that end them with more weighed slack than they would
    /// end fewer. No slack counts for more than [`SAFE_SLACK`].
    layers: Vec<Vec<(&'a Node, i32)>>,
    /// The most that each landmark has, with enough relays for a circuit.
    known: Vec<i32>,
}

impl<'s, 'a> Reached<'s, 'a> {
    pub fn new(scene: &'s Scene<'a>) -> Self {
        let known = vec![LEAST_SLACK - 1; scene.setting.landmarks.len()];
        Self { scene, field: Field::new(scene), layers: Vec::new(), known }
    }

    /// Whether light from where she may be would make a circuit with no landmark.
    pub fn may_go_straight_to(&self, bureau: &Node) -> bool {
        let setting = self.scene.setting;
        let spare = setting.bounds.stage(None, bureau) - i32::from(setting.her.spot.least_ticks(&bureau.spot));
        (spare * TICK_US) as f32 + setting.her.doubt_us() + NOISE_US >= 0.0
    }

    /// The most weighed slack that the least times promise by way of landmarks, if there is any way.
    pub fn by_landmarks(&mut self, bureau: &'a Node) -> Option<i32> {
        let mut best = LEAST_SLACK - 1;
        for relays in FEWEST_HOPS..=MOST_HOPS {
            let beats = best.max(if relays > FEWEST_HOPS { LEAST_LONG_SLACK - 1 } else { best });
            self.grow_to(relays - 1);
            best = self.widest(relays - 1, 1, bureau, beats).unwrap_or(best);
            let most = self.layers.iter().flatten().map(|&(_, slack)| slack).max();
            if most <= Some(best.max(beats)) && !self.scene.setting.map.is_sparse() {
                break;
            }
            self.grow_to(relays);
            best = self.widest(relays, 0, bureau, best.max(beats)).unwrap_or(best);
        }
        (best >= LEAST_SLACK).then_some(best)
    }

    /// The most slack over `beats` with which an anchor is reached after so many relays, and then so many volunteers.
    fn widest(&self, relays: usize, volunteers: usize, to: &'a Node, beats: i32) -> Option<i32> {
        let mut best = beats;
        for &(from, slack) in self.layers.get(relays.checked_sub(FIRST_RELAYS)?)? {
            if slack > best
                && let Some(stage) = self.scene.graph.edge(from, volunteers, to, best + 1)
            {
                best = stage.weighed_slack().min(slack);
            }
        }
        (best > beats).then_some(best)
    }

    fn grow_to(&mut self, most_relays: usize) {
        let setting = self.scene.setting;
        for relays in self.layers.len() + FIRST_RELAYS..=most_relays {
            let mut layer = Vec::new();
            for (number, &to) in setting.landmarks.iter().enumerate() {
                let (known, mut best) = (self.known[number], self.known[number]);
                if relays == FIRST_RELAYS || relays == FEWEST_HOPS && setting.map.is_sparse() {
                    let first = self.field.retimed(setting.first_stage(relays - 1, to, setting.bounds.stage(None, to)));
                    best = first.map_or(best, |first| first.weighed_slack().clamp(best, SAFE_SLACK));
                }
                for volunteers in 0..2 {
                    best = self.widest(relays - 1 - volunteers, volunteers, to, best).unwrap_or(best);
                }
                layer.extend((best > known).then_some((to, best)));
                self.known[number] = if relays >= FEWEST_HOPS { best } else { known };
            }
            self.layers.push(layer);
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_protocol::advice::Request;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::forecast::Forecaster;
    use super::super::whereabouts::Whereabouts;
    use super::*;
    use crate::tests::{endpoint, goal, landmark, map_of, volunteer};
    use crate::{Planning, Settings};

    #[test]
    fn the_search_forwards_misses_nothing_and_seldom_promises_more_than_a_search_from_the_bureau() {
        let (mut random, planning) = (StdRng::seed_from_u64(1), Planning::new(Settings::default()));
        let mut place = || (random.random_range(20.0..60.0), random.random_range(-20.0..50.0));
        let entries = Vec::from_iter((0..460).map(|number| match number {
            ..400 => volunteer(number, place()),
            400..430 => landmark(number, place()),
            _ => endpoint(number, &number.to_string(), place()),
        }));
        let (map, mut counts, mut hopes) = (map_of(&entries), [0; 3], 0);
        for never in ["CH", "DE", "IT", "TR", "LY"].repeat(8) {
            let request = Request { any_bureau: true, ..Request::new(goal(place(), &[never], false)) };
            let forecaster = Forecaster::new(&planning, &map, &request, Whereabouts::new(&map, &request));
            for bureau in forecaster.bureaus() {
                let backwards = forecaster.toward(bureau, |it| it.promise()).ok().filter(|it| *it >= LEAST_SLACK);
                let mut forwards = None;
                forecaster.promises(&[bureau], |_, slack| forwards.replace(slack).is_none());
                // The other adds no relay to a landmark's straight way, unless that makes just three.
                assert!(forwards >= backwards, "{request:?} {:?}", bureau.entry);
                hopes += usize::from(forwards > backwards);
                counts[forwards.map_or(0, |slack| 1 + usize::from(slack == SAFE_SLACK))] += 1;
            }
        }
        assert!(counts.iter().all(|&count| count > 20) && hopes < 36, "{counts:?} {hopes}");
    }
}
