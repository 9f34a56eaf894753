//! Working out why no circuit was found, and which other bureaus would do.

use rand::Rng;

use super::Planning;
use super::ladder::{LEAST_SLACK, Ladder, SAFE_SLACK, fits};
use super::scene::Scene;
use super::setting::Setting;
use super::shapes::Class;
use crate::map::{Map, Node, Outlook, Spot, TICK_US, Traffic, ticks};
use alibi_protocol::advice::LEG_WORTH;
use alibi_protocol::advice::{Cause, Goal, Request};

/// A last mile shorter than this may be only noise.
const NOTABLE_LAST_MILE_US: f32 = 1_000.0;
/// A cause need only be about right, and these take no pass over the table of places.
const CHEAP_CLASSES: &[Class] = &[Class::Direct, Class::Middle];
const BUREAUS_TRIED: usize = 5;
const BUREAUS_NAMED: usize = 3;

/// The cause when load is not to blame.
fn lasting_cause(ladder: &Ladder) -> Cause {
    let (scene, setting) = (ladder.scene, ladder.scene.setting);
    if setting.map.operator_count() < 2 {
        return Cause::TooFewRelays;
    }
    if !ladder.has_a_way() {
        return Cause::NoWayAround;
    }
    let adds_us = setting.last_mile_us(Outlook::Hopeful);
    if adds_us > NOTABLE_LAST_MILE_US {
        let wired = scene.with_first(setting.unpinged_links(scene.toward.outlook, 0.0));
        if Ladder::new(&wired).all_shapes(CHEAP_CLASSES).any(|shape| fits(&shape, LEAST_SLACK)) {
            return Cause::SlowLastMile { adds_us: adds_us as u32 };
        }
    }
    match ladder.all_shapes(CHEAP_CLASSES).map(|shape| shape.least - shape.budget(LEAST_SLACK)).min() {
        Some(over @ 1..) => Cause::TooSlow { by_us: (over * TICK_US) as u32 },
        None if setting.request.goal.policy.never_twice => Cause::NoNearRelay,
        None => Cause::NoWayAround,
        Some(_) => Cause::TooFewRelays,
    }
}

impl Planning {
    /// Why a ladder gave no circuit.
    pub(super) fn cause(&self, ladder: &Ladder, random: &mut impl Rng) -> Cause {
        let setting = ladder.scene.setting;
        let mut would_do = |shunned| {
            let request = Request { shunned, ..setting.request.clone() };
            Setting::new(&self.geometry, self.settings, Traffic::Idle, setting.map, &request).is_ok_and(|setting| {
                !Ladder::new(&Scene::new(&setting, ladder.scene.toward.outlook)).descend(LEAST_SLACK, random).is_empty()
            })
        };
        let (relays, stopped): (Vec<_>, Vec<_>) =
            setting.request.shunned.iter().partition(|&&id| setting.map.node(id).is_some());
        if (setting.supply.some_crowded() || !relays.is_empty()) && would_do(stopped.clone()) {
            Cause::Busy
        } else if !stopped.is_empty() && would_do(Vec::new()) {
            Cause::ProbesFail
        } else {
            lasting_cause(ladder)
        }
    }

    /// The nearest other endpoints that should prove with room to spare. It is a quick, cautious estimate: no landmark,
    /// one long link, and the other relays beside the ends.
    pub(super) fn other_bureaus(&self, map: &Map, goal: &Goal) -> Vec<String> {
        let client = Spot::from(goal.client.centre);
        let asked = map.find(&goal.endpoint).and_then(|node| node.entry.endpoint_name());
        let mut others: Vec<&Node> = map.endpoints().filter(|node| node.entry.endpoint_name() != asked).collect();
        others.sort_by_key(|node| (client.nearness(&node.spot), node.entry.endpoint_name()));
        others.dedup_by_key(|node| node.entry.endpoint_name());

        let link = |from: &Spot, to: &Spot| i32::from(ticks(map.links.rtts_us(from, to)[Outlook::Sure as usize]));
        let nearest_relay = |end: &Spot| {
            let places = map.places.all().iter().filter(|place| !place.volunteers.is_empty());
            places.min_by_key(|place| end.nearness(&place.spot)).map(|place| link(end, &place.spot))
        };
        let entry = if goal.policy.never_twice { nearest_relay(&client) } else { Some(0) };
        let works = |endpoint: &Node| -> Option<bool> {
            let bounds = self.geometry.bounds(goal, endpoint.entry.surveyed()?).ok()?;
            let (limit, direct) = (bounds.hopeless.is_none().then_some(bounds.direct)?, link(&client, &endpoint.spot));
            (direct < limit).then_some(())?;
            let (entry, exit) = (entry?, nearest_relay(&endpoint.spot)?);
            let legs_fit = |way: &[i32; 2]| LEG_WORTH * (way[0] - entry).min(way[1] - exit) >= SAFE_SLACK;
            Some(direct + 3 * (entry + exit) + SAFE_SLACK <= limit && bounds.ways.iter().any(legs_fit))
        };
        let working = others.into_iter().take(BUREAUS_TRIED).filter(|endpoint| works(endpoint) == Some(true));
        working.filter_map(|node| node.entry.endpoint_name()).map(str::to_owned).take(BUREAUS_NAMED).collect()
    }
}
