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
pub(super) const MOST_TRIED: usize = 4;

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

#[cfg(test)]
mod tests {
    use alibi_protocol::advice::{Answer, Goal, Request};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use crate::tests::{endpoint, goal, key, landmark, map_of, volunteer};
    use crate::{Map, Planning, Settings};

    const BUREAUS: std::ops::Range<u32> = 1_000..1_020;

    fn place(random: &mut StdRng) -> (f64, f64) {
        (random.random_range(20.0..60.0), random.random_range(-20.0..50.0))
    }

    fn map(volunteers: u32, random: &mut StdRng) -> Map {
        let entries = (0..volunteers).chain(970..BUREAUS.end).map(|number| match number {
            ..970 => volunteer(number, place(random)),
            970..1_000 => landmark(number, place(random)),
            _ => endpoint(number, &number.to_string(), place(random)),
        });
        map_of(&Vec::from_iter(entries))
    }

    #[test]
    fn one_request_finds_a_plan_wherever_asking_for_each_bureau_in_turn_would() {
        for volunteers in [100, 400] {
            let random = &mut StdRng::seed_from_u64(1);
            let (map, planning) = (map(volunteers, random), Planning::new(Settings::default()));
            let (mut moved, mut refused) = (0, 0);
            for never in ["CH", "DE", "IT", "TR", "LY"].repeat(8) {
                let goal = goal(place(random), &[never], false);
                let to = |endpoint| Request { any_bureau: true, ..Request::new(Goal { endpoint, ..goal.clone() }) };
                let mut has_plan = |bureau: &_| matches!(planning.answer(&map, &to(*bureau), random), Answer::Plan(_));
                let working = Vec::from_iter(BUREAUS.map(key).filter(&mut has_plan));
                for asked in BUREAUS.map(key) {
                    match planning.answer(&map, &Request { may_redirect: true, ..to(asked) }, random) {
                        Answer::PlanTo(picked, _) => {
                            assert!(working.contains(&picked), "{goal:?}");
                            moved += usize::from(!working.contains(&asked));
                        }
                        Answer::Plan(_) => assert!(working.contains(&asked), "{goal:?}"),
                        // Among few relays a gamble may still work, and is named.
                        Answer::Refused(refusal) => {
                            assert!(working.is_empty() || !refusal.bureaus.is_empty(), "{goal:?}");
                            refused += 1;
                        }
                        other => panic!("{other:?}"),
                    }
                }
            }
            assert!(moved > 3 && refused > 3 * BUREAUS.len(), "{moved} {refused}");
        }
    }

    #[test]
    fn under_echo_her_second_relay_is_a_landmark_although_none_is_needed() {
        let random = &mut StdRng::seed_from_u64(1);
        let (map, planning) = (map(400, random), Planning::new(Settings::default()));
        for echo in [false, true] {
            let goal = Goal { endpoint: key(BUREAUS.start), ..goal(place(random), &["AU"], false) };
            let answer = planning.answer(&map, &Request { echo, ..Request::new(goal) }, random);
            let Answer::Plan(plan) = answer else { panic!("{answer:?}") };
            assert_eq!(plan.hops(&plan.routes[0]).unwrap()[1].is_anchor(), echo);
        }
    }
}
