//! Answering a client who would go to any bureau: the planner picks it, so one request does for them all.

use std::cell::{LazyCell, RefCell};

use alibi_protocol::advice::{Answer, FEWEST_HOPS, MOST_HOPS};
use rand::Rng;

use super::bureaus::in_order;
use super::reach::Reached;
use super::scene::Scene;
use super::score::{GOOD_SLACK, LEAST_SLACK, SAFE_SLACK, Stage};
use super::search::Search;
use super::setting::Setting;
use super::{plan, scouting};
use crate::map::Node;

/// So many may promise a circuit that cannot be drawn, where relays are many and that is rare.
const MOST_TRIED: usize = 4;

/// A plan for the best bureau, or the scouts that could find a better circuit to any. `None` if there is neither.
pub(super) fn advise<'a>(sure: &Scene<'a>, random: &mut impl Rng) -> Option<Answer> {
    let (setting, shuffling) = (sure.setting, RefCell::new(random));
    let (asked, mut reached) = (setting.endpoint, Reached::new(sure));
    let is_safe = asked.missed_by.is_empty() && reached.promise(asked, FEWEST_HOPS, SAFE_SLACK - 1).is_some();
    let bureaus = LazyCell::new(|| candidates(setting, &mut *shuffling.borrow_mut()));
    let mut choice = if is_safe { Some((asked, SAFE_SLACK)) } else { best(&mut reached, &bureaus, LEAST_SLACK - 1) };
    if setting.request.may_scout {
        let scouts = scouting::scouts(sure, choice.map(|(_, slack)| slack), |lucky: &Scene<'a>, slack| {
            firsts(lucky, &bureaus, slack)
        });
        if !scouts.is_empty() {
            return Some(Answer::Scout(scouts));
        }
    }
    let mut tried = Vec::new();
    while let Some((bureau, _)) = choice.filter(|_| tried.len() < MOST_TRIED || setting.map.is_sparse()) {
        let there = setting.toward(bureau);
        let scene = Scene::from(&there, sure.outlook, sure.first.clone());
        let routes = Search::new(&scene).routes(LEAST_SLACK, &mut *shuffling.borrow_mut());
        if !routes.is_empty() {
            let plan = plan(&scene, routes, &mut *shuffling.borrow_mut());
            return Some(Answer::PlanTo(bureau.entry.key, plan));
        }
        tried.push(bureau.site);
        let left = Vec::from_iter(bureaus.iter().copied().filter(|it| !tried.contains(&it.site)));
        choice = best(&mut reached, &left, LEAST_SLACK - 1);
    }
    None
}

/// An instance in service at each site: hers, and then roughly the nearest first.
fn candidates<'a>(setting: &Setting<'a>, random: &mut impl Rng) -> Vec<&'a Node> {
    let Setting { map, request, her, endpoint, .. } = *setting;
    let mut bureaus = in_order(map.endpoints().collect(), request, her, random);
    bureaus.insert(0, endpoint);
    let mut is_new = vec![true; map.sites.count()];
    bureaus.retain(|it| it.entry.is_steady() && it.missed_by.is_empty() && std::mem::take(&mut is_new[it.site]));
    bureaus
}

/// The first that is safe, or else the one with the most weighed slack over `beats`. A longer circuit is sought only if none
/// of three relays is good.
fn best<'a>(reached: &mut Reached<'_, 'a>, bureaus: &[&'a Node], mut beats: i32) -> Option<(&'a Node, i32)> {
    let mut best = None;
    for (most_relays, enough) in [(FEWEST_HOPS, GOOD_SLACK), (MOST_HOPS, LEAST_SLACK)] {
        for &bureau in bureaus {
            if beats < SAFE_SLACK
                && let Some(slack) = reached.promise(bureau, most_relays, beats)
            {
                (best, beats) = (Some((bureau, slack)), slack);
            }
        }
        if beats >= enough {
            break;
        }
    }
    best
}

/// Her first stages that lead to any of these. Under never-twice their limits depend on the bureau, so it takes the best.
fn firsts<'a>(lucky: &Scene<'a>, bureaus: &[&'a Node], slack: i32) -> Vec<Stage<'a>> {
    let mut reached = Reached::new(lucky);
    if !lucky.setting.is_twice() {
        return reached.firsts_to(bureaus, slack);
    }
    let Some((bureau, _)) = best(&mut reached, bureaus, slack.min(SAFE_SLACK) - 1) else { return Vec::new() };
    let there = lucky.setting.toward(bureau);
    let firsts = Search::new(&Scene::from(&there, lucky.outlook, lucky.first.clone())).firsts(slack);
    let for_her = |Stage { to, volunteers, time, limit, jitter }| {
        Some(Stage { to: lucky.setting.map.node(Node::id(to))?, volunteers, time, limit, jitter })
    };
    firsts.into_iter().filter_map(for_her).collect()
}
