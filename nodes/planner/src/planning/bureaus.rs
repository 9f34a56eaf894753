//! Which other bureaus a client should try.

use alibi_base::Hash;
use rand::Rng;

use super::forecast::{Forecaster, MOST_TRIED, spare};
use super::score::{FAIR_SLACK, LEAST_SLACK, SAFE_SLACK};
use super::whereabouts::Whereabouts;
use super::{Planning, REFUSAL_KEPT_S};
use crate::map::Map;
use alibi_protocol::advice::Request;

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

    /// Those that are safe come first, roughly by nearness, and then the others by their slack. A client who is only told
    /// of them gets none without a route, and no close call, which her next pings may reverse, beside a safe one.
    fn ranked_bureaus(&self, map: &Map, request: &Request, her: Whereabouts, random: &mut impl Rng) -> Vec<String> {
        let (forecaster, mut named) = (Forecaster::new(self, map, request, her), Vec::new());
        let mut bureaus = forecaster.bureaus();
        bureaus.sort_by_cached_key(|node| (her.spot.floor_us(&node.spot) * random.random_range(1.0..SHUFFLE)) as u32);
        for endpoint in bureaus.into_iter().take(MOST_TRIED) {
            let slack = forecaster.toward(endpoint, |search| match search.promise() {
                promise if promise < LEAST_SLACK || request.any_bureau => promise,
                promise => spare(search, random).map_or(i32::MIN, |spare| spare.weighed.min(promise)),
            });
            let Ok(slack) = slack else { continue };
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
