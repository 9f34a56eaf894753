//! Which other bureaus a client should try.

use alibi_base::Hash;
use rand::Rng;

use super::scene::Scene;
use super::score::{FAIR_SLACK, LEAST_SLACK, SAFE_SLACK};
use super::search::Search;
use super::setting::Setting;
use super::whereabouts::Whereabouts;
use super::{Planning, REFUSAL_KEPT_S};
use crate::map::{Map, Node, Outlook, Traffic};
use alibi_protocol::advice::Request;

const MOST_TRIED: usize = 16;
const MOST_NAMED: usize = alibi_protocol::advice::Refusal::MOST_BUREAUS;
/// A bureau may come before one that is up to this many times nearer, so that a city's clients spread over several.
const SHUFFLE: f32 = 2.0;
/// With less slack, pings that differ by a millisecond would reverse the advice.
const CLOSEST_NAMED: i32 = LEAST_SLACK + FAIR_SLACK;

impl Planning {
    /// A client who is refused by one bureau after another gets the same ranking each time.
    pub(super) fn other_bureaus(
        &self,
        map: &Map,
        request: &Request,
        her: Whereabouts,
        random: &mut impl Rng,
    ) -> Vec<String> {
        let Request { goal, pings, jitter_us, ipv6_only, any_bureau, echo, .. } = request;
        let key =
            Hash::of("alibi plan bureaus", &(her.point, &goal.policy, pings, jitter_us, ipv6_only, any_bureau, echo));
        let key = (key, map.now_s() / REFUSAL_KEPT_S);
        let ranked = self.bureaus.get(&key).unwrap_or_else(|| self.ranked_bureaus(map, request, her, random));
        if !map.is_sparse() {
            self.bureaus.insert(key, ranked.clone());
        }
        let asked = map.find(&goal.endpoint).and_then(|node| node.entry.endpoint_name());
        ranked.into_iter().filter(|name| Some(name.as_str()) != asked).take(MOST_NAMED).collect()
    }

    /// Those that are safe come first, roughly by nearness, and then the others by their slack. A client who tries them by herself,
    /// or has pinged nothing, is expected to find a first link that is faster than most, as a few pings usually do. One who
    /// is only told of them gets none without a route, no close call, and only safe ones if there are any.
    fn ranked_bureaus(&self, map: &Map, request: &Request, her: Whereabouts, random: &mut impl Rng) -> Vec<String> {
        let mut bureaus: Vec<&Node> =
            map.endpoints().filter(|node| node.entry.is_steady() && node.missed_by.is_empty()).collect();
        bureaus.sort_by_key(|node| node.entry.endpoint_name());
        bureaus.dedup_by_key(|node| node.entry.endpoint_name());
        bureaus.sort_by_cached_key(|node| (her.spot.floor_us(&node.spot) * random.random_range(1.0..SHUFFLE)) as u32);

        let outlook = if request.any_bureau || request.pings.is_empty() { Outlook::Hopeful } else { Outlook::Sure };
        let (mut first, mut named) = (None, Vec::new());
        for endpoint in bureaus.into_iter().take(MOST_TRIED) {
            let setting = Setting::new(self, Traffic::Present, map, request, her, endpoint);
            let Some(setting) = setting.ok().filter(|setting| setting.hopeless().is_none()) else { continue };
            let first = first.get_or_insert_with(|| setting.first_links(outlook));
            let scene = Scene::from(&setting, Outlook::Sure, first.clone());
            let search = Search::new(&scene);
            let mut slack = search.promise();
            if slack >= LEAST_SLACK && !request.any_bureau {
                let best = search.routes(LEAST_SLACK, random).iter().map(|route| route.weighed_slack).max();
                let hoped = || {
                    let hopeful = Scene::from(&setting, Outlook::Hopeful, first.clone());
                    Search::new(&hopeful).routes(FAIR_SLACK, random).iter().map(|route| route.weighed_slack).max()
                };
                // Among few relays a hope is tried too, but only if it has that much more slack.
                let best = best.or_else(|| Some(map.is_sparse().then(hoped)?? - FAIR_SLACK + LEAST_SLACK));
                slack = best.map_or(i32::MIN, |best| best.min(slack));
            }
            named.extend(endpoint.entry.endpoint_name().filter(|_| slack >= LEAST_SLACK).map(|name| (slack, name)));
            if named.iter().filter(|(slack, _)| *slack >= SAFE_SLACK).count() == MOST_NAMED {
                break;
            }
        }
        if !request.any_bureau {
            let least = if named.iter().any(|(slack, _)| *slack >= SAFE_SLACK) { SAFE_SLACK } else { CLOSEST_NAMED };
            named.retain(|(slack, _)| *slack >= least);
        }
        named.sort_by_key(|&(slack, _)| -slack.min(SAFE_SLACK));
        named.into_iter().take(MOST_NAMED + 1).map(|(_, name)| name.to_owned()).collect()
    }
}
