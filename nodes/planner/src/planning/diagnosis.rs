//! Working out why no circuit was found.

use rand::Rng;

use super::Planning;
use super::scene::{First, Scene};
use super::score::{FAIR_SLACK, LEAST_SLACK};
use super::search::Search;
use super::setting::Setting;
use crate::map::{Outlook, TICK_US, Traffic};
use alibi_protocol::advice::{Cause, Request};

/// A last mile shorter than this may be only noise.
const NOTABLE_LAST_MILE_US: f32 = 1_000.0;

impl Planning {
    /// Why a search gave no circuit.
    pub(super) fn cause(&self, search: &Search, random: &mut impl Rng) -> Cause {
        let (setting, ipv6_only) = (search.scene.setting, search.scene.setting.request.ipv6_only);
        let mut would_do = |shunned, ipv6_only, raises_legs, least| {
            let request = Request { shunned, ipv6_only, ..setting.request.clone() };
            Setting::new(self, Traffic::Idle, setting.map, &request, setting.endpoint).is_ok_and(|mut setting| {
                setting.raises_legs &= raises_legs;
                let scene = Scene::from(&setting, Outlook::Sure, First::new(search.scene.first.to_vec()));
                let search = Search::new(&scene);
                search.promise() >= least && !search.routes(least, random).is_empty()
            })
        };
        let (relays, stopped): (Vec<_>, Vec<_>) =
            setting.request.shunned.iter().partition(|&&id| setting.map.node(id).is_some());
        // If even idle relays would barely do, waiting for the crowd to go would not help her.
        if (setting.supply.some_crowded() || !relays.is_empty())
            && would_do(stopped.clone(), ipv6_only, true, FAIR_SLACK)
        {
            Cause::Busy
        } else if !stopped.is_empty() && would_do(Vec::new(), ipv6_only, true, LEAST_SLACK) {
            Cause::ProbesFail
        } else if ipv6_only && would_do(Vec::new(), false, true, LEAST_SLACK) {
            Cause::NoIpv6Entry
        } else {
            match lasting_cause(search) {
                Cause::NoNearRelay if would_do(Vec::new(), ipv6_only, false, LEAST_SLACK) => Cause::NoSteadyAnchor,
                cause => cause,
            }
        }
    }
}

/// The cause when load is not to blame.
fn lasting_cause(search: &Search) -> Cause {
    let (scene, setting) = (search.scene, search.scene.setting);
    if setting.map.operator_count() < 2 {
        return Cause::TooFewRelays;
    }
    if !setting.has_a_way() {
        return Cause::NoWayAround;
    }
    if search.promise() >= LEAST_SLACK && !setting.request.goal.policy.never_twice {
        return Cause::TooFewRelays;
    }
    let adds_us = setting.evident_last_mile_us();
    let is_slow = adds_us > NOTABLE_LAST_MILE_US && setting.has_slow_last_mile();
    if is_slow && Search::new(&scene.with_first(setting.wired_links())).promise() >= LEAST_SLACK {
        return Cause::SlowLastMile { adds_us: adds_us as u32 };
    }
    match search.shortfall() {
        Some(over @ 1..) => Cause::TooSlow { by_us: (over * TICK_US) as u32 },
        _ if setting.request.goal.policy.never_twice => Cause::NoNearRelay,
        _ => Cause::TooFewRelays,
    }
}
