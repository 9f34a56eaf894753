//! Working out why no circuit was found.

use alibi_proof::Policy;
use alibi_protocol::advice::{Cause, Goal, Request};
use rand::Rng;

use super::Planning;
use super::graph::has_a_way;
use super::scene::Scene;
use super::score::{FAIR_SLACK, LEAST_SLACK};
use super::search::Search;
use super::setting::{First, Setting};
use super::whereabouts::Basis;
use crate::map::{Outlook, TICK_US, Traffic};

/// A last mile shorter than this may be only noise.
const NOTABLE_LAST_MILE_US: f32 = 1_000.0;

impl Planning {
    /// Why a search gave no circuit.
    pub(super) fn cause(&self, search: &Search, random: &mut impl Rng) -> Cause {
        let Setting { map, request, her, bounds, supply, .. } = search.scene.setting;
        if let Some(disc) = her.surely(|disc| bounds.rules_out(disc)) {
            let cause = if her.basis == Basis::Said { Cause::TownInside } else { Cause::ClientInside };
            return cause(request.goal.policy.without(&request.waived).countries_touched(disc));
        }
        if her.surely(|disc| bounds.is_beside_bureau(disc)).is_some() {
            return search.scene.setting.if_surveyed(Cause::SameCountry);
        }
        let mut would_do = |shunned, ipv6_only, least| {
            let works = |search: &Search| search.promise() >= least && !search.routes(least, random).is_empty();
            self.supposing(search, Traffic::Idle, &Request { shunned, ipv6_only, ..(*request).clone() }, works)
                == Some(true)
        };
        let (relays, stopped): (Vec<_>, Vec<_>) = request.shunned.iter().partition(|&&id| map.node(id).is_some());
        // If even idle relays would barely do, waiting for the crowd to go would not help her.
        if (supply.some_crowded() || !relays.is_empty()) && would_do(stopped.clone(), request.ipv6_only, FAIR_SLACK) {
            Cause::Busy
        } else if !stopped.is_empty() && would_do(Vec::new(), request.ipv6_only, LEAST_SLACK) {
            // The relays that she shuns get another turn soon. Her stopped circuits never do.
            let may_pass = !relays.is_empty() && would_do(stopped, request.ipv6_only, LEAST_SLACK);
            if may_pass { Cause::ProbesFail } else { Cause::AllStopped }
        } else if request.ipv6_only && would_do(Vec::new(), false, LEAST_SLACK) {
            Cause::NoIpv6Entry
        } else {
            self.lasting_cause(search)
        }
    }

    /// The cause when load is not to blame.
    fn lasting_cause(&self, search: &Search) -> Cause {
        let (scene, setting) = (search.scene, search.scene.setting);
        if !search.has_entry() || setting.map.operator_count() < 2 || search.promise() >= LEAST_SLACK {
            return Cause::TooFewRelays;
        }
        if setting.her.basis == Basis::Nothing {
            return Cause::Unplaced;
        }
        if !has_a_way(setting) {
            return Cause::NoWayAround;
        }
        let adds_us = setting.evident_last_mile_us();
        let is_slow = adds_us > NOTABLE_LAST_MILE_US && setting.has_slow_last_mile();
        if is_slow && Search::new(&scene.with_first(setting.wired_links())).promise() >= LEAST_SLACK {
            return match setting.her.basis {
                Basis::Fitted { fastest_us } => Cause::FarFromRelays { rtt_us: fastest_us as u32 },
                _ => Cause::SlowLastMile { adds_us: adds_us as u32 },
            };
        }
        let too_slow = |over: Option<i32>| match over {
            Some(over @ 1..) => Some(Cause::TooSlow { by_us: (over * TICK_US) as u32 }),
            _ => None,
        };
        if !setting.is_twice() {
            return too_slow(search.shortfall()).unwrap_or(Cause::TooFewRelays);
        }
        // Each half of the policy is tried by itself, and then both must fit one pair of landmarks.
        let (goal, policy) = (&setting.request.goal, &setting.request.goal.policy);
        let under = |policy, cause: &dyn Fn(&Search) -> Option<Cause>| {
            let request = Request { goal: Goal { policy, ..goal.clone() }, ..setting.request.clone() };
            let cause = |search: &Search| (search.promise() < LEAST_SLACK).then(|| cause(search))?;
            self.supposing(search, setting.traffic, &request, cause).flatten()
        };
        let once = Policy { never_twice: false, alliances: Default::default(), ..policy.clone() };
        let twice = Policy { never: Default::default(), areas: Vec::new(), ..policy.clone() };
        let lacking = |search: &Search| {
            Some(if search.has_first_landmark() { Cause::NoLandmarkNearEndpoint } else { Cause::NoLandmarkNearClient })
        };
        let cause = under(once, &|search| too_slow(search.shortfall())).or_else(|| under(twice, &lacking));
        cause.or_else(|| too_slow(search.shortfall())).unwrap_or(Cause::NoWayAround)
    }

    /// Looks at the search for another request, from the same place and over the same first links.
    fn supposing<T>(
        &self,
        search: &Search,
        traffic: Traffic,
        request: &Request,
        look: impl FnOnce(&Search) -> T,
    ) -> Option<T> {
        let Setting { map, her, endpoint, .. } = *search.scene.setting;
        let setting = Setting::new(self, traffic, map, request, her, endpoint).ok()?.with_ways_of(search.scene.setting);
        Some(look(&Search::new(&Scene::from(&setting, Outlook::Sure, First::new(search.scene.first.to_vec())))))
    }
}
