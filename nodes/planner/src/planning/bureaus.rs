//! Which other bureaus a client should try.

use rand::Rng;

use super::Planning;
use super::scene::Scene;
use super::score::{LEAST_SLACK, SAFE_SLACK};
use super::search::Search;
use super::setting::Setting;
use crate::map::{Map, Node, Outlook, Spot, Traffic};
use alibi_protocol::advice::Request;

const MOST_TRIED: usize = 16;
const MOST_NAMED: usize = alibi_protocol::advice::Refusal::MOST_BUREAUS;
/// A bureau may come before one that is up to this many times nearer, so that a city's clients spread over several.
const SHUFFLE: f32 = 2.0;

impl Planning {
    /// Those that are safe come first, roughly by nearness, and then the others by their slack. It counts on the
    /// client finding a first link that is faster than most, as a few pings usually do.
    pub(super) fn other_bureaus(&self, map: &Map, request: &Request, random: &mut impl Rng) -> Vec<String> {
        let (client, asked) = (Spot::from(request.goal.client.centre), map.find(&request.goal.endpoint));
        let is_other = |node: &&Node| asked.is_none_or(|it| it.entry.endpoint_name() != node.entry.endpoint_name());
        let mut others: Vec<&Node> = map.endpoints().filter(is_other).filter(|it| it.missed_by.is_empty()).collect();
        others.sort_by_key(|node| node.entry.endpoint_name());
        others.dedup_by_key(|node| node.entry.endpoint_name());
        others.sort_by_cached_key(|node| (client.floor_us(&node.spot) * random.random_range(1.0..SHUFFLE)) as u32);

        let (mut first, mut named) = (None, Vec::new());
        for endpoint in others.into_iter().take(MOST_TRIED) {
            let Ok(setting) = Setting::new(self, Traffic::Present, map, request, endpoint) else { continue };
            let first = first.get_or_insert_with(|| setting.first_links(Outlook::Hopeful));
            let slack = Search::new(&Scene::from(&setting, Outlook::Sure, first.clone())).promise();
            named.extend(endpoint.entry.endpoint_name().filter(|_| slack >= LEAST_SLACK).map(|name| (slack, name)));
            if named.iter().filter(|(slack, _)| *slack >= SAFE_SLACK).count() == MOST_NAMED {
                break;
            }
        }
        named.sort_by_key(|&(slack, _)| -slack.min(SAFE_SLACK));
        named.into_iter().take(MOST_NAMED).map(|(_, name)| name.to_owned()).collect()
    }
}
