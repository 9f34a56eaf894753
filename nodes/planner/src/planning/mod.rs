//! Answering a request from the map.
//!
//! The costly part, geometry, depends only on the policy and the anchors, and is kept. The part that
//! depends on volunteers is a few passes over the places, cheap enough to do afresh for every request. So no
//! plan is ever stale, and each client gets a draw of its own.

mod anywhere;
mod bounds;
mod bureaus;
mod diagnosis;
mod draw;
mod field;
mod forecast;
mod graph;
mod lengthening;
mod outage;
mod reach;
mod scene;
mod score;
mod scouting;
mod search;
mod setting;
mod siting;
mod whereabouts;

use alibi_base::{Hash, InUse, Peer};
use alibi_proof::{Reason, Waiver};
use foldhash::HashSet;
use parking_lot::Mutex;
use rand::{CryptoRng, Rng};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use self::bounds::Geometry;
use self::forecast::Forecaster;
use self::scene::{Predicted, Scene};
use self::score::{FAIR_SLACK, LEAST_SLACK, ROOMY_SLACK};
use self::search::Search;
use self::setting::Setting;
pub use self::siting::{Addition, Demand, Expected, Gains, Lot, Siting};
use self::whereabouts::{Basis, Whereabouts};
use crate::map::{Map, Node, Outlook, TICK_US, Traffic};
use alibi_protocol::advice::{Answer, Cause, Plan, Purpose, Refusal, Request, Route};

/// These two keep a plan under 3 KB.
const MOST_RELAYS: usize = 18;
const MOST_ROUTES: usize = 32;
/// A large network changes too slowly to mend a refusal that load had no part in, so the same request gets it again.
const KEPT_REFUSALS: usize = 100_000;
const REFUSAL_KEPT_S: u32 = 15;
/// Naming other bureaus or a waiver costs more than the refusal itself. A client who would not act on that by herself is
/// told only while the planner makes fewer than this many such refusals a second.
const ADVISED_PER_S: u32 = 10;

/// A planner's settings.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A key that releases up to 0.3.0 wrote.
    #[serde(rename = "herding", skip_serializing)]
    pub retired: IgnoredAny,
    /// Whether circuits may pass through landmarks. They time the relays either way.
    pub landmarks: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self { retired: IgnoredAny, landmarks: true }
    }
}

/// Makes plans, on any number of threads, and remembers the geometry of the goals most in use.
pub struct Planning {
    pub settings: Settings,
    geometry: Geometry,
    /// By the request, each with when it came.
    refusals: InUse<Hash, (u32, Cause, Whereabouts)>,
    bureaus: InUse<(Hash, u32), Vec<String>>,
    /// The present second, and the refusals in it that named other bureaus only as advice.
    advised: Mutex<(u32, u32)>,
    all_up: Mutex<Option<std::sync::Arc<outage::AllUp>>>,
}

impl Planning {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            geometry: Geometry::new(),
            refusals: InUse::new(KEPT_REFUSALS),
            bureaus: InUse::new(KEPT_REFUSALS),
            advised: Mutex::default(),
            all_up: Mutex::default(),
        }
    }

    pub fn answer(&self, map: &Map, request: &Request, random: &mut impl CryptoRng) -> Answer {
        let period = map.now_s() / REFUSAL_KEPT_S;
        self.refusals.enter_period(period);
        self.bureaus.enter_period(period);
        self.geometry.forget_idle(map.now_s());
        if !request.is_within_limits() {
            return Answer::Refused(Cause::BadPolicy(Reason::PastLimits).into());
        }
        let key = refusal_key(request);
        let (refused, her) = self.refused(map, &key).unzip();
        let her = her.unwrap_or_else(|| Whereabouts::new(map, request));
        if let Purpose::Forecast(_) = request.purpose {
            return Answer::Forecast(Forecaster::new(self, map, request, her).forecast(random));
        }
        let is_new = refused.is_none();
        let cause = match refused.map_or_else(|| self.advise(map, request, her, random), Err) {
            Ok(answer) => return answer,
            Err(cause) => cause,
        };
        let is_slow = matches!(
            cause,
            Cause::TooSlow { .. } | Cause::NoWayAround | Cause::NoLandmarkNearClient | Cause::NoLandmarkNearEndpoint
        );
        if is_new && is_slow && !map.is_sparse() {
            self.refusals.insert(key, (map.now_s(), cause.clone(), her));
        }
        let elsewhere = !matches!(cause, Cause::BadPolicy(_) | Cause::ClientInside(_) | Cause::TownInside(_))
            && her.basis != Basis::Nothing;
        let is_examined = request.purpose == Purpose::Examine;
        let advises = elsewhere && (is_examined || !request.any_bureau && self.has_time_to_advise(map.now_s()));
        let mut refusal = Refusal::from(cause);
        // Among few relays a gamble may still work elsewhere. Otherwise every bureau has been weighed for her.
        let is_weighed = request.may_redirect && !map.is_sparse();
        if !is_weighed && (advises || elsewhere && request.any_bureau) {
            refusal.bureaus = self.other_bureaus(map, request, her, random);
        }
        let would_waive = request.purpose == Purpose::SendAnyway;
        let may_help = refusal.cause.rules_out_proof()
            || refusal.cause == Cause::TooFewRelays && would_waive
            || matches!(refusal.cause, Cause::EndpointInside(_)) && request.may_redirect;
        let (all, is_new_to_her) = (Waiver::of_all(&request.goal.policy), !request.can_wait);
        let is_weighed = may_help
            && (would_waive || advises || is_examined || is_new_to_her && self.has_time_to_advise(map.now_s()));
        if let Some(least) = is_weighed.then(|| self.waiver_but_for_outage(map, request, her, random)).flatten() {
            refusal =
                if least == request.waived { refusal.for_outage() } else { Refusal { waiver: Some(least), ..refusal } };
        } else if refusal.cause.rules_out_proof() && all.parts() == request.waived.parts() + 1 {
            refusal.waiver = Some(all);
        } else if is_weighed {
            refusal.waiver = self.waiver(map, request, her, random);
        }
        Answer::Refused(refusal)
    }

    /// The least that she must waive, for the bureau that she has asked about or for any that she would go to.
    fn waiver(&self, map: &Map, request: &Request, her: Whereabouts, random: &mut impl Rng) -> Option<Waiver> {
        let forecaster = Forecaster::new(self, map, request, her);
        let bureaus = match request.may_redirect {
            true => forecaster.bureaus(),
            false => Vec::from_iter(map.find(&request.goal.endpoint)),
        };
        forecaster.waiver(&bureaus, random)
    }

    /// Where a client is whom it has just refused.
    fn whereabouts(&self, map: &Map, request: &Request) -> Whereabouts {
        self.refused(map, &refusal_key(request)).map_or_else(|| Whereabouts::new(map, request), |(_, her)| her)
    }

    fn refused(&self, map: &Map, key: &Hash) -> Option<(Cause, Whereabouts)> {
        let (at_s, cause, her) = self.refusals.get(key)?;
        (at_s..at_s + REFUSAL_KEPT_S).contains(&map.now_s()).then_some((cause, her))
    }

    /// How often it has searched the borders for a stage's limit, which is the costly part of planning.
    pub fn border_searches(&self) -> u64 {
        self.geometry.searches.load(std::sync::atomic::Ordering::Relaxed)
    }

    fn has_time_to_advise(&self, now_s: u32) -> bool {
        let mut advised = self.advised.lock();
        *advised = (now_s, if advised.0 == now_s { advised.1.saturating_add(1) } else { 0 });
        advised.1 < ADVISED_PER_S
    }

    /// Tries what is sure, then what a few pings could make sure, then, among few relays, what might work if the links
    /// between volunteers are fast.
    fn advise(
        &self,
        map: &Map,
        request: &Request,
        her: Whereabouts,
        random: &mut impl CryptoRng,
    ) -> Result<Answer, Cause> {
        let endpoint = map.find(&request.goal.endpoint).filter(|node| node.entry.endpoint_name().is_some());
        let setting =
            &Setting::new(self, Traffic::Present, map, request, her, endpoint.ok_or(Cause::UnknownEndpoint)?)?;
        let ask_for = |scouts: Vec<Peer>| (!scouts.is_empty()).then_some(Answer::Scout(scouts));
        let sure = Scene::new(setting, Outlook::Sure);
        if let Some(answer) = request.may_redirect.then(|| anywhere::advise(&sure, random)).flatten() {
            return Ok(answer);
        }
        let may_scout = request.may_scout && !request.may_redirect;
        if let Some(cause) = setting.hopeless() {
            // Which other bureau would do depends on where she is.
            return (may_scout && request.any_bureau)
                .then(|| scouting::finders(setting))
                .and_then(ask_for)
                .ok_or(cause);
        }
        let search = Search::new(&sure);
        if request.may_redirect && !map.is_sparse() {
            return Err(self.cause(&search, random));
        }
        let routes = search.routes(LEAST_SLACK, random);
        let best = routes.iter().map(|route| route.weighed_slack).max();
        let scouts = || scouting::scouts(&sure, best, |lucky, slack| Search::new(lucky).firsts(slack));
        if let Some(answer) = may_scout.then(scouts).and_then(ask_for) {
            return Ok(answer);
        }
        if !routes.is_empty() {
            return Ok(Answer::Plan(plan(&sure, routes, random)));
        }
        if !map.is_sparse() {
            return Err(self.cause(&search, random));
        }
        let hopeful = Scene::from(setting, Outlook::Hopeful, setting.first_links(Outlook::Sure));
        let routes = Search::new(&hopeful).routes(FAIR_SLACK, random);
        if routes.is_empty() { Err(self.cause(&search, random)) } else { Ok(Answer::Plan(assemble(&hopeful, &routes))) }
    }
}

fn refusal_key(request: &Request) -> Hash {
    Hash::of("alibi plan request", &Request { can_wait: false, sample: Vec::new(), ..request.clone() })
}

fn plan<'a>(scene: &Scene<'a>, routes: Vec<Predicted<'a>>, random: &mut impl Rng) -> Plan {
    assemble(scene, &lengthening::lengthen(scene, routes, random))
}

/// The routes that were drawn, and then others through the same relays, so that one dead relay spoils few of them.
fn assemble<'a>(scene: &Scene<'a>, drawn: &[Predicted<'a>]) -> Plan {
    let mut named = HashSet::default();
    let has_room = |route: &&Predicted| {
        named.extend(route.ids());
        named.len() <= MOST_RELAYS
    };
    let drawn = &drawn[..drawn.iter().take_while(has_room).count()];
    let least_slack = drawn.iter().map(|route| route.weighed_slack).fold(ROOMY_SLACK, i32::min);
    let mut routes = drawn.to_vec();
    let drawn = &drawn[..drawn.len().min(MOST_RELAYS / 3)];
    for shift in 1..drawn.len().pow(2) {
        if routes.len() >= MOST_ROUTES {
            break;
        }
        for first in 0..drawn.len() {
            let from = [first, first + shift, first + shift + shift / drawn.len()];
            let [entry, second, rest] = from.map(|from| &drawn[from % drawn.len()].hops);
            let mixed = scene.predict([&entry[..1], &second[1..2], &rest[2..]].concat());
            let useful =
                |mixed: &Predicted| routes.iter().all(|route| route.id != mixed.id || route.ids() != mixed.ids());
            routes.extend(mixed.filter(|mixed| mixed.weighed_slack >= least_slack).filter(useful));
        }
    }
    let mut relays: Vec<&Node> = Vec::new();
    let mut index_of = |node: &'a Node| {
        let known = relays.iter().position(|other| other.id() == node.id());
        known.unwrap_or_else(|| {
            relays.push(node);
            relays.len() - 1
        }) as u8
    };
    let micros = |ticks: i32| (ticks * TICK_US) as u32;
    let route = |route: &Predicted<'a>| Route {
        hops: route.hops.iter().copied().map(&mut index_of).collect(),
        rtt_us: micros(route.rtt),
        slack_us: micros(scene.setting.plain_slack(route.weighed_slack)),
        crowded: route.hops.iter().any(|node| node.is_nearly_full()),
    };
    let routes = routes.iter().take(MOST_ROUTES).map(route).collect();
    let relays = relays.into_iter().map(|node| node.entry.clone()).collect();
    Plan { relays, routes }
}

#[cfg(test)]
mod tests;
