//! Which other bureaus a client should try.

use alibi_base::Hash;
use rand::Rng;

use super::forecast::{Forecaster, spare};
use super::score::{FAIR_SLACK, LEAST_SLACK, SAFE_SLACK};
use super::search::Search;
use super::whereabouts::Whereabouts;
use super::{Planning, REFUSAL_KEPT_S};
use crate::map::{Map, Node};
use alibi_protocol::advice::{APART_KM, Request};

const MOST_NAMED: usize = alibi_protocol::advice::Refusal::MOST_BUREAUS;
/// With so many that would do, safer ones are sought no further.
const ENOUGH: usize = 2 * MOST_NAMED;
/// The RTT of straight fibre over that distance.
const APART_US: f32 = 10.0 * APART_KM;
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
        let Request { goal, waived, pings, jitter_us, ipv6_only, any_bureau, may_scout, echo, .. } = request;
        let key = Hash::of(
            "alibi plan bureaus",
            &(her.point, &goal.policy, waived, pings, jitter_us, ipv6_only, any_bureau, may_scout, echo),
        );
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
        forecaster.promises(&in_order(forecaster.bureaus(), request, her, random), |endpoint, promise| {
            let drawn = |search: &Search| spare(search, random).map(|spare| spare.weighed.min(promise));
            let slack =
                if request.any_bureau { Some(promise) } else { forecaster.toward(endpoint, drawn).ok().flatten() };
            named.extend(slack.filter(|&slack| slack >= LEAST_SLACK).zip(endpoint.entry.endpoint_name()));
            named.len() >= ENOUGH || named.iter().filter(|(slack, _)| *slack >= SAFE_SLACK).count() == MOST_NAMED
        });
        if !request.any_bureau {
            let least = if named.iter().any(|(slack, _)| *slack >= SAFE_SLACK) { SAFE_SLACK } else { CLOSEST_NAMED };
            named.retain(|(slack, _)| *slack >= least);
        }
        named.sort_by_key(|&(slack, _)| -slack.min(SAFE_SLACK));
        named.into_iter().take(MOST_NAMED + 1).map(|(_, name)| name.to_owned()).collect()
    }
}

/// Roughly the nearest first, of those that are likely to be far enough.
pub(super) fn in_order<'a>(
    mut bureaus: Vec<&'a Node>,
    request: &Request,
    her: Whereabouts,
    random: &mut impl Rng,
) -> Vec<&'a Node> {
    let way_us = |node: &Node| match her.spot.floor_us(&node.spot) {
        way_us if request.goal.policy.never_twice && request.any_bureau => way_us.max(2.0 * APART_US - way_us),
        way_us => way_us,
    };
    bureaus.sort_by_cached_key(|node| (way_us(node) * random.random_range(1.0..SHUFFLE)) as u32);
    bureaus
}
