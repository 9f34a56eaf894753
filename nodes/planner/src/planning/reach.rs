//! What she could prove to every bureau, by one search forwards from her.
//!
//! A plan needs a search backwards from its bureau. One of those for each bureau would cost a hundred plans, and most
//! clients who are refused by one reach no landmark in time, or only a few that lead nowhere.

use alibi_protocol::advice::{FEWEST_HOPS, MOST_HOPS};

use super::field::Field;
use super::scene::Scene;
use super::score::{Class, LEAST_LONG_SLACK, LEAST_SLACK, SAFE_SLACK, Stage};
use super::search::{Search, most_up_to_safe};
use crate::map::Node;

/// The entry and the first landmark.
const FIRST_RELAYS: usize = 2;
/// Never-twice is estimated from so many of her quickest first stages, and of a bureau's quickest last ones.
const ESTIMATED_TWICE: (usize, usize) = (3, 2);

/// The landmarks that she reaches, found only as far out as is needed. It ignores the scene's endpoint.
pub(super) struct Reached<'s, 'a> {
    field: Field<'s, 'a>,
    /// Her first stages by way of one volunteer that are in time under never-once, the quickest first.
    firsts: Vec<Stage<'a>>,
    layers: Layers<'s, 'a>,
}

/// The paths that begin with some first stages, under never-once.
struct Layers<'s, 'a> {
    scene: &'s Scene<'a>,
    /// For each number of relays from the first two on, the landmarks that end them with more weighed slack than they would
    /// end fewer. No slack counts for more than [`SAFE_SLACK`].
    layers: Vec<Vec<(&'a Node, i32)>>,
    /// The most that each landmark has, with enough relays for a circuit.
    known: Vec<i32>,
    /// The most that any has.
    most: i32,
}

impl<'s, 'a> Reached<'s, 'a> {
    pub fn new(scene: &'s Scene<'a>) -> Self {
        let field = Field::new(scene);
        let mut firsts = Vec::from_iter(scene.setting.landmarks.iter().filter_map(|to| first_stage(&field, 1, to)));
        firsts.sort_by_key(|first| first.time);
        Self { layers: Layers::new(scene, &firsts), field, firsts }
    }

    /// The most weighed slack that the least times promise with no more than so many relays, if that is over `beats`. None
    /// counts for more than [`SAFE_SLACK`]. It draws no relays, so no circuit may keep the promise.
    pub fn promise(&mut self, bureau: &'a Node, most_relays: usize, beats: i32) -> Option<i32> {
        let scene = self.field.scene;
        let promise = if scene.setting.map.is_sparse() {
            // The search forwards knows nothing of the rarer kinds of circuit, and among few relays the other is cheap.
            let setting = scene.setting.toward(bureau);
            Some(Search::new(&Scene::from(&setting, scene.outlook, scene.first.clone())).promise())
        } else if scene.setting.is_twice() {
            self.layers.widest_to(bureau, most_relays, beats).and_then(|once| Some(self.twice(bureau)?.min(once)))
        } else {
            let by_landmarks = self.layers.widest_to(bureau, most_relays, beats);
            let direct = || first_stage(&self.field, Class::DIRECT.head, bureau).map(|it| it.weighed_slack());
            by_landmarks.filter(|&slack| slack == SAFE_SLACK).or_else(|| direct().max(by_landmarks))
        };
        promise.map(|slack| slack.min(SAFE_SLACK)).filter(|&slack| slack > beats && scene.setting.is_open(bureau))
    }

    /// Her first stages from which circuits with this weighed slack go on to any of these, under never-once.
    pub fn firsts_to(&self, bureaus: &[&'a Node], slack: i32) -> Vec<Stage<'a>> {
        let leads_on = |first: &Stage<'a>| {
            let mut layers = Layers::new(self.field.scene, &[*first]);
            let is_reached =
                |&bureau: &&'a Node| layers.widest_to(bureau, MOST_HOPS, slack.min(SAFE_SLACK) - 1).is_some();
            bureaus.iter().any(is_reached)
        };
        let has_slack = |first: &Stage| first.weighed_slack() >= slack;
        let direct = bureaus.iter().filter_map(|bureau| first_stage(&self.field, Class::DIRECT.head, bureau));
        self.firsts.iter().copied().filter(has_slack).filter(leads_on).chain(direct.filter(has_slack)).collect()
    }

    /// The weighed slack under never-twice alone. It takes the way between the first stage and the last for granted.
    fn twice(&self, bureau: &'a Node) -> Option<i32> {
        let Scene { setting, graph, .. } = self.field.scene;
        // The first stage must exclude the bureau's own country.
        let is_far = |first: &&Stage| first.time < setting.map.sites.least_ticks(first.to.site, bureau.site).into();
        let mut firsts = self.firsts.iter().take(ESTIMATED_TWICE.0).filter(is_far).peekable();
        let lasts = firsts.peek().map(|_| graph.last_stages(bureau, ESTIMATED_TWICE.1))?;
        let ways =
            firsts.flat_map(|&first| lasts.iter().flat_map(move |&(from, last)| setting.ways(first, from, last)));
        Some(most_up_to_safe(ways.map(|[first, last]| first.weighed_slack().min(last.weighed_slack()))))
    }
}

/// Her quickest first stage to an anchor, if it is in time under never-once.
fn first_stage<'a>(field: &Field<'_, 'a>, volunteers: usize, to: &'a Node) -> Option<Stage<'a>> {
    field
        .first(volunteers, to, field.scene.setting.bounds.stage(None, to))
        .filter(|it| it.weighed_slack() >= LEAST_SLACK)
}

impl<'s, 'a> Layers<'s, 'a> {
    fn new(scene: &'s Scene<'a>, firsts: &[Stage<'a>]) -> Self {
        let first = Vec::from_iter(firsts.iter().map(|first| (first.to, first.weighed_slack().min(SAFE_SLACK))));
        let most = first.iter().map(|&(_, slack)| slack).fold(LEAST_SLACK - 1, i32::max);
        Self { scene, layers: vec![first], known: vec![LEAST_SLACK - 1; scene.setting.landmarks.len()], most }
    }

    /// The most weighed slack over `beats` with which a bureau is reached after no more than so many relays.
    fn widest_to(&mut self, bureau: &'a Node, most_relays: usize, beats: i32) -> Option<i32> {
        let mut best = None;
        for (relays, volunteers) in (FEWEST_HOPS..=most_relays).flat_map(|relays| [(relays, 1), (relays, 0)]) {
            let beats = best.unwrap_or(beats).max(if relays > FEWEST_HOPS { LEAST_LONG_SLACK - 1 } else { beats });
            if self.most <= beats {
                break;
            }
            self.grow_to(relays - volunteers);
            best = self.widest(relays - volunteers, volunteers, bureau, beats).or(best);
        }
        best
    }

    /// The most slack over `beats` with which an anchor is reached after so many relays, and then so many volunteers.
    fn widest(&self, relays: usize, volunteers: usize, to: &'a Node, beats: i32) -> Option<i32> {
        let mut best = beats;
        for &(from, slack) in self.layers.get(relays.checked_sub(FIRST_RELAYS)?)? {
            if best >= self.most {
                break;
            }
            if slack > best
                && let Some(stage) = self.scene.graph.edge(from, volunteers, to, best + 1)
            {
                best = stage.weighed_slack().min(slack);
            }
        }
        (best > beats).then_some(best)
    }

    fn grow_to(&mut self, most_relays: usize) {
        for relays in self.layers.len() + FIRST_RELAYS..=most_relays {
            let mut layer = Vec::new();
            for (number, &to) in self.scene.setting.landmarks.iter().enumerate() {
                let widest =
                    |best, volunteers| self.widest(relays - 1 - volunteers, volunteers, to, best).unwrap_or(best);
                let best = (0..2).fold(self.known[number], widest);
                layer.extend((best > self.known[number]).then_some((to, best)));
                self.known[number] = best;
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
