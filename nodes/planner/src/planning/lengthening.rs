//! More circuits for a client whose own link is using up those of a small network.
//!
//! A session never again uses all the relays of a stopped circuit together. A dozen volunteers make about seventy circuits
//! of three relays by her nearest landmark, and over a thousand of six. If her first stage is the tight one, more
//! volunteers after it cost her no slack. Each short circuit that she stops rules out many long ones, so those come first.

use alibi_protocol::advice::{MOST_HOPS, Request};
use rand::Rng;

use super::draw::{Volunteers, WANDER};
use super::scene::{Predicted, Scene, apart};
use super::score::{ROOMY_SLACK, SAFE_SLACK};

/// The volunteers that are tried for one circuit.
const TRIES: usize = 24;

/// Lengthens the routes that allow it, if she is running short of circuits. She names a stopped one only when it was offered
/// again, which seldom happens in a large network.
pub(super) fn lengthen<'a>(scene: &Scene<'a>, routes: Vec<Predicted<'a>>, random: &mut impl Rng) -> Vec<Predicted<'a>> {
    let setting = scene.setting;
    let reoffered = setting.request.shunned.iter().filter(|&&id| setting.map.node(id).is_none()).count();
    if reoffered == 0 || routes.iter().any(|route| route.weighed_slack >= SAFE_SLACK) {
        return routes;
    }
    // Once she has stopped more than she can name, the longest may be used up.
    let hops = MOST_HOPS - usize::from(reoffered >= Request::MOST_STOPPED && random.random());
    let mut long = Vec::from_iter(routes.iter().filter_map(|route| longest(scene, route, hops, random)));
    let most = long.iter().map(|route| route.hops.len()).max();
    long.retain(|route| Some(route.hops.len()) == most);
    let best = |routes: &[Predicted]| routes.iter().map(|route| route.weighed_slack).max();
    if best(&long) < best(&routes) { routes } else { long }
}

/// `None` if no volunteer fits.
fn longest<'a>(
    scene: &Scene<'a>,
    route: &Predicted<'a>,
    most_hops: usize,
    random: &mut impl Rng,
) -> Option<Predicted<'a>> {
    let (first_anchor, mut longest) = (route.hops.iter().position(|hop| hop.entry.is_anchor())?, None);
    let fits = |longer: &Predicted<'a>| {
        longer.weighed_slack >= route.weighed_slack
            && longer.rtt <= route.rtt + WANDER
            && scene.stages(&longer.hops)[1..].iter().all(|stage| stage.weighed_slack() >= ROOMY_SLACK)
    };
    for _ in 0..TRIES {
        let hops = &longest.as_ref().unwrap_or(route).hops;
        if hops.len() >= most_hops {
            break;
        }
        let (before, after) = hops.split_at(random.random_range(first_anchor + 1..=hops.len()));
        let ends = [before[before.len() - 1], after.first().unwrap_or(&scene.setting.endpoint)];
        let mut volunteers = Volunteers::new(scene.setting, before.len(), scene.between(ends), WANDER);
        let added = volunteers.next(&|node| !node.is_nearly_full() && hops.iter().all(|hop| apart(node, hop)), random);
        let longer = added.and_then(|(added, _)| scene.predict([before, &[added], after].concat()));
        longest = longer.filter(fits).or(longest);
    }
    longest
}
