//! What a client could prove to bureaus that she has not tried, and which of her countries are in the way. A forecast, a
//! refusal's advice and the operator's all come from here.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use alibi_proof::{Country, Policy, Waiver};
use alibi_protocol::advice::{Cause, Chance, Forecast, Goal, MOST_HOPS, Purpose, Request, least_waiver, put_back};
use rand::Rng;

use super::Planning;
use super::anywhere::MOST_TRIED;
use super::reach::Reached;
use super::scene::{Predicted, Scene};
use super::score::{FAIR_SLACK, LEAST_SLACK, SAFE_SLACK};
use super::search::Search;
use super::setting::{First, OwnDelays, Setting};
use super::whereabouts::Whereabouts;
use crate::map::{Map, Node, Outlook, TICK_US, Ticks, Traffic};

/// One request, whatever its endpoint.
pub(super) struct Forecaster<'a> {
    planning: &'a Planning,
    map: &'a Map,
    request: &'a Request,
    her: Whereabouts,
    first: OnceCell<First>,
    own_delays: OwnDelays,
    /// How her first links are taken, if not as they should turn out.
    outlook: Option<Outlook>,
}

/// What a circuit has to spare, in ticks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Spare {
    pub weighed: i32,
    plain: i32,
}

impl<'a> Forecaster<'a> {
    pub fn new(planning: &'a Planning, map: &'a Map, request: &'a Request, her: Whereabouts) -> Self {
        Self { planning, map, request, her, first: OnceCell::new(), own_delays: OwnDelays::default(), outlook: None }
    }

    /// One instance of each bureau that is in service, the nearest first.
    pub fn bureaus(&self) -> Vec<&'a Node> {
        let mut bureaus =
            Vec::from_iter(self.map.endpoints().filter(|it| it.entry.is_steady() && it.missed_by.is_empty()));
        bureaus.sort_by_key(|node| self.her.spot.nearness(&node.spot));
        let mut named = BTreeSet::new();
        bureaus.retain(|node| named.insert(node.entry.endpoint_name()));
        bureaus
    }

    fn setting(&self, endpoint: &'a Node) -> Result<Setting<'a>, Cause> {
        // Today's crowd says nothing of the day when she arrives.
        let traffic =
            if matches!(self.request.purpose, Purpose::Forecast(_)) { Traffic::Idle } else { Traffic::Present };
        Setting::new(self.planning, traffic, self.map, self.request, self.her, endpoint)
            .map(|setting| setting.with_delays(self.own_delays.clone()))
    }

    fn scene<'s>(&self, setting: &'s Setting<'s>) -> Scene<'s> {
        let links = || self.outlook.map_or_else(|| likely_links(setting), |outlook| setting.first_links(outlook));
        Scene::from(setting, Outlook::Sure, self.first.get_or_init(links).clone())
    }

    /// Looks at the search for one bureau.
    pub fn toward<T>(&self, endpoint: &'a Node, look: impl FnOnce(&Search) -> T) -> Result<T, Cause> {
        let setting = self.setting(endpoint)?;
        setting.hopeless().map_or(Ok(()), Err)?;
        Ok(look(&Search::new(&self.scene(&setting))))
    }

    /// Tells of each of these to which the least times promise a circuit, in order and with its weighed slack, until it
    /// hears that that is enough. Returns whether it did.
    pub fn promises(&self, bureaus: &[&'a Node], mut is_enough: impl FnMut(&'a Node, i32) -> bool) -> bool {
        let Some(Ok(setting)) = bureaus.first().map(|first| self.setting(first)) else { return false };
        let scene = self.scene(&setting);
        let mut reached = Reached::new(&scene);
        bureaus
            .iter()
            .any(|&it| reached.promise(it, MOST_HOPS, LEAST_SLACK - 1).is_some_and(|slack| is_enough(it, slack)))
    }

    /// Whether the least times promise a circuit to any of these.
    pub fn reaches(&self, bureaus: &[&'a Node]) -> bool {
        self.promises(bureaus, |_, _| true)
    }

    pub fn forecast(&self, random: &mut impl Rng) -> Forecast {
        let bureaus = self.bureaus();
        let chance = |endpoint: &&'a Node| {
            let spare = |search: &Search| spare(search, random).ok_or_else(|| self.planning.cause(search, random));
            let spare_us = self.toward(endpoint, spare).flatten().map(|spare| (spare.plain * TICK_US) as u32);
            Some(Chance { bureau: endpoint.entry.endpoint_name()?.to_owned(), spare_us })
        };
        let mut chances = Vec::from_iter(bureaus.iter().take(Forecast::MOST_BUREAUS).filter_map(chance));
        chances.sort_by_key(|chance| match chance.spare_us {
            Ok(spare_us) => -i64::from(spare_us),
            Err(Cause::SlowLastMile { .. }) => 1,
            Err(Cause::TooSlow { by_us }) => by_us.into(),
            Err(_) => i64::MAX,
        });
        let is_blocked = chances.iter().all(|chance| chance.spare_us.is_err());
        let in_the_way = if is_blocked { self.in_the_way(&bureaus) } else { Vec::new() };
        Forecast { bureaus: chances, in_the_way, waiver: is_blocked.then(|| self.waiver(&bureaus, random)).flatten() }
    }

    /// The least that she must waive to get a circuit to one of these. She has been refused, so that is more than she has.
    pub fn waiver(&self, bureaus: &[&'a Node], random: &mut impl Rng) -> Option<Waiver> {
        // What she has waived would seem to do, were the estimate more hopeful than her refusal was.
        let Self { planning, map, request, her, .. } = *self;
        let (waived, sure) = (&request.waived, Some(Outlook::Sure));
        let estimates = [(None, LEAST_SLACK), (sure, LEAST_SLACK), (sure, SAFE_SLACK)];
        let (outlook, least) = estimates.into_iter().find(|&(outlook, least)| {
            !Self { outlook, ..Self::new(planning, map, request, her) }.has_circuit(bureaus, least, random)
        })?;
        let (first, own_delays) = (OnceCell::new(), OwnDelays::default());
        least_waiver(&request.goal.policy, waived, her.point, |waiver| {
            let request = &Request { waived: waiver.clone(), ..request.clone() };
            let trial = Forecaster { request, first: first.clone(), own_delays: own_delays.clone(), outlook, ..*self };
            let works = waiver != waived && trial.has_circuit(bureaus, least, random);
            trial.first.into_inner().map(|its| first.set(its));
            works
        })
    }

    /// Whether a circuit with this weighed slack can be drawn to any of these.
    pub fn has_circuit(&self, bureaus: &[&'a Node], least: i32, random: &mut impl Rng) -> bool {
        let mut is_drawn = |bureau| {
            let drawn = self.toward(bureau, |search| spare(search, random));
            drawn.ok().flatten().is_some_and(|spare| spare.weighed >= least)
        };
        if self.map.is_sparse() {
            return bureaus.iter().copied().any(is_drawn);
        }
        let (mut tried, mut is_found) = (0, false);
        self.promises(bureaus, |bureau, slack| {
            tried += usize::from(slack >= least);
            is_found = slack >= least && is_drawn(bureau);
            is_found || tried >= MOST_TRIED
        });
        is_found
    }

    /// Some of her countries without which she would reach one of these, and with any one of which she would not.
    fn in_the_way(&self, bureaus: &[&'a Node]) -> Vec<Country> {
        let goal = &self.request.goal;
        let mut reaches = |never: &[Country]| {
            let policy = Policy { never: never.iter().copied().collect(), ..goal.policy.clone() };
            let asks_nothing = policy.asks_nothing();
            let request = &Request { goal: Goal { policy, ..goal.clone() }, ..self.request.clone() };
            asks_nothing
                || Forecaster { request, first: self.first.clone(), own_delays: self.own_delays.clone(), ..*self }
                    .reaches(bureaus)
        };
        let all = Vec::from_iter(goal.policy.never.iter().copied());
        let kept = if reaches(&[]) { put_back(Vec::new(), &all, &mut reaches) } else { all.clone() };
        all.into_iter().filter(|country| !kept.contains(country)).collect()
    }
}

/// Her first links, as they should turn out. A client who tries bureaus by herself and will still ping, or has pinged nothing, is expected to
/// find one that is faster than most, as a few pings usually do. One who may travel on a forecast is promised less.
fn likely_links(setting: &Setting) -> First {
    let (request, hopeful) = (setting.request, || setting.first_links(Outlook::Hopeful));
    match request.purpose {
        Purpose::Forecast(_) => {
            let between = |(&fast, &slow): (&Ticks, &Ticks)| fast + (slow - fast) / 2;
            First::new(hopeful().iter().zip(&*setting.first_links(Outlook::Sure)).map(between).collect())
        }
        _ if request.any_bureau && request.may_scout || request.pings.is_empty() => hopeful(),
        _ => setting.first_links(Outlook::Sure),
    }
}

/// What the best circuit of a plan would have. Among few relays a hope is tried too, but only if it has more slack.
pub(super) fn spare(search: &Search, random: &mut impl Rng) -> Option<Spare> {
    let best =
        |routes: Vec<Predicted>| routes.iter().map(|it| Spare { weighed: it.weighed_slack, plain: it.slack }).max();
    let Scene { setting, first, .. } = search.scene;
    best(search.routes(LEAST_SLACK, random)).or_else(|| {
        let hopeful = setting.map.is_sparse().then(|| Scene::from(setting, Outlook::Hopeful, first.clone()))?;
        let hoped = best(Search::new(&hopeful).routes(FAIR_SLACK, random))?;
        Some(Spare { weighed: hoped.weighed - FAIR_SLACK + LEAST_SLACK, ..hoped })
    })
}
