//! The proof's limits on stages. They depend only on a policy and on anchors, so they serve every client, and no churn
//! of volunteers can make them stale.

use std::collections::BTreeSet;
use std::sync::Arc;

use alibi_base::{Hash, InUse};
use alibi_proof::{Borders, Country, Disc, LegLimits, Margin, Policy, Reason, Regions, Stage, Terms};

use crate::map::{NEVER, TICK_US, Ticks};

/// The limit of a time that the policy does not limit.
const UNLIMITED: i32 = 1 << 20;
/// A search this long follows an edge that is about equally far all along, so what it has by then is nearly exact.
const MOST_STEPS: usize = 4096;
/// Each takes a few hundred bytes at most, however long its policy is.
const KEPT_BUREAUS: usize = 10_000;
const KEPT_WAYS: usize = 100_000;
const KEPT_STAGES: usize = 1_000_000;
/// What no request needs for one to two times this long is forgotten.
const IDLE_S: u32 = 180;

/// Limits on the first stage and on the last, any one pair of which meets never-twice. The first limit falls.
pub(super) type Ways = Arc<[[i32; 2]]>;

/// Remembers the geometry that is most in use. Each hash is of all in a policy that the result depends on.
pub(super) struct Geometry {
    /// By a stage's ends, of which the first stage has only one.
    stages: InUse<(Hash, Option<Disc>, Disc), i32>,
    /// By the first landmark, the last, and the endpoint.
    ways: InUse<(Hash, [Disc; 3]), Ways>,
    /// The countries that hold an endpoint.
    countries: InUse<Disc, Arc<[Country]>>,
}

impl Geometry {
    pub fn new() -> Self {
        Self { stages: InUse::new(KEPT_STAGES), ways: InUse::new(KEPT_WAYS), countries: InUse::new(KEPT_BUREAUS) }
    }

    pub fn forget_idle(&self, now_s: u32) {
        self.stages.enter_period(now_s / IDLE_S);
        self.ways.enter_period(now_s / IDLE_S);
        self.countries.enter_period(now_s / IDLE_S);
    }
}

/// One policy and one endpoint. Limits are in ticks.
pub(super) struct Bounds<'a> {
    geometry: &'a Geometry,
    endpoint: Disc,
    margin: Margin,
    once: Option<Excluded>,
    twice: Option<Twice>,
}

/// Regions that a stage must exclude.
struct Excluded {
    regions: Regions<'static>,
    hash: Hash,
}

struct Twice {
    /// The policy, less what it forbids outright.
    policy: Policy,
    hash: Hash,
    /// The endpoint's country and its allies. No last stage excludes them, so the first must.
    bureau_side: Excluded,
}

impl Excluded {
    fn new(policy: &Policy) -> Result<Self, Reason> {
        let hash = Hash::of("alibi plan regions", &(&policy.never, &policy.areas, policy.margin_ppm));
        Ok(Self { regions: Borders::current().regions(policy)?, hash })
    }
}

impl<'a> Bounds<'a> {
    pub fn new(geometry: &'a Geometry, policy: &Policy, endpoint: Disc) -> Result<Self, Reason> {
        let margin = policy.check()?;
        let once = policy.never_once().then(|| Excluded::new(policy)).transpose()?;
        let twice = policy.never_twice.then(|| Twice::new(geometry, policy, endpoint)).transpose()?;
        Ok(Self { geometry, endpoint, margin, once, twice })
    }

    pub fn forbids(&self, disc: Disc) -> bool {
        self.once.as_ref().is_some_and(|once| once.regions.touches(disc))
    }

    /// Whether never-twice takes this for one side with the endpoint.
    pub fn is_beside_bureau(&self, disc: Disc) -> bool {
        self.twice.as_ref().is_some_and(|twice| twice.bureau_side.regions.touches(disc))
    }

    /// The never-once limit on the stage from an anchor, or from the client, to the next.
    pub fn stage(&self, from: Option<Disc>, to: Disc) -> i32 {
        self.once.as_ref().map_or(UNLIMITED, |once| self.excluding(once, from, to))
    }

    /// No first stage that ends here is allowed more, whatever follows it.
    pub fn most_first(&self, anchor: Disc) -> i32 {
        let twice = self.twice.as_ref().map_or(UNLIMITED, |twice| self.excluding(&twice.bureau_side, None, anchor));
        self.stage(None, anchor).min(twice)
    }

    /// The ways to meet never-twice with these as the first landmark and the last.
    pub fn ways(&self, first: Disc, last: Disc) -> Option<Ways> {
        let (twice, anchors) = (self.twice.as_ref()?, [first, last, self.endpoint]);
        let ways = self.geometry.ways.get_or_insert_with(&(twice.hash, anchors), || {
            let terms = Terms::new(Borders::current(), &twice.policy, &anchors)?;
            let limits = |way: &LegLimits| [way.entry_rtt_us, way.exit_rtt_us].map(limit);
            Ok::<Ways, Reason>(terms.leg_limits().unwrap_or_default().iter().rev().map(limits).collect())
        });
        Some(ways.unwrap_or_default())
    }

    fn excluding(&self, Excluded { regions, hash }: &Excluded, from: Option<Disc>, to: Disc) -> i32 {
        let (from, to) = from.map_or((None, to), |from| (Some(from.min(to)), from.max(to)));
        self.geometry.stages.get(&(*hash, from, to)).unwrap_or_else(|| {
            let stage = match from {
                None => Stage::first(to, Some(regions.gap(to.centre)), self.margin),
                Some(from) => {
                    let direct = Borders::current().distance(from.centre, to.centre);
                    let detour = regions.rough_detour(from.centre, to.centre, MOST_STEPS);
                    Stage::between([from, to], direct, Some(detour), self.margin)
                }
            };
            let limit = stage.max_rtt_us().map_or(UNLIMITED, limit);
            self.geometry.stages.insert((*hash, from, to), limit);
            limit
        })
    }
}

impl Twice {
    fn new(geometry: &Geometry, policy: &Policy, endpoint: Disc) -> Result<Self, Reason> {
        let (alliances, margin_ppm) = (policy.alliances.clone(), policy.margin_ppm);
        let policy = Policy { alliances, margin_ppm, ..Policy::new([], true) };
        let holding = || Ok::<_, Reason>(Borders::current().countries_at(endpoint.centre).into());
        let holding = geometry.countries.get_or_insert_with(&endpoint, holding)?;
        let mut side = BTreeSet::from_iter(holding.iter().copied());
        for alliance in &policy.alliances {
            Borders::current().regions(&Policy::new(alliance.members.iter().copied(), false))?;
            if holding.iter().any(|country| alliance.members.contains(country)) {
                side.extend(&alliance.members);
            }
        }
        let bureau_side = Excluded::new(&Policy { margin_ppm, ..Policy::new(side, false) })?;
        Ok(Self { hash: Hash::of("alibi plan alliances", &policy), policy, bureau_side })
    }
}

/// A limit as the tables hold it: short of [`NEVER`], which must exceed every limit.
pub(super) fn capped(limit: i32) -> Ticks {
    limit.clamp(-1, i32::from(NEVER) - 1) as Ticks
}

fn limit(time_us: u32) -> i32 {
    (time_us / TICK_US as u32).min(UNLIMITED as u32) as i32
}

/// The forbidden countries that a disc touches.
pub(super) fn countries_touched(policy: &Policy, disc: Disc) -> Vec<Country> {
    let touches = |country: &Country| {
        Borders::current().regions(&Policy::new([*country], false)).is_ok_and(|regions| regions.touches(disc))
    };
    policy.never.iter().copied().filter(touches).collect()
}
