//! The geometry behind plans. No volunteer enters it, so no churn can make it stale.

use std::sync::Arc;

use alibi_base::{Hash, InUse};
use alibi_proof::{Borders, Country, Disc, Policy, Reason, Regions, Terms};

use crate::map::{NEVER, TICK_US, Ticks};
use alibi_protocol::advice::{Cause, Goal};

/// The limit of a time that the policy does not limit.
pub(super) const UNLIMITED: i32 = 1 << 20;
/// More than a cell of the border set is wide, by which a gap and a detour may disagree.
const CELL_M: f32 = 20_000.0;
/// The proof's lengths are about this share of the true ones.
const PROOFS_SHARE: f32 = 0.997;
/// A search this long follows an edge that is about equally far all along, so what it has by then is nearly exact.
const MOST_STEPS: usize = 4096;
/// Each takes a few hundred bytes at most, however long its policy is.
const KEPT_GOALS: usize = 100_000;
const KEPT_LEGS: usize = 1_000_000;
/// What no request needs for one to two times this long is forgotten.
const IDLE_S: u32 = 180;

/// Remembers the geometry that is most in use.
pub(super) struct Geometry {
    goals: InUse<(Hash, Disc, Disc), Arc<Bounds>>,
    /// Most start or end at an anchor, so that many goals share them.
    legs: InUse<(Hash, Disc, Disc), Leg>,
}

/// One client, endpoint and policy. Limits are in ticks.
#[derive(Debug)]
pub(super) struct Bounds {
    /// Why no relays at all could help.
    pub hopeless: Option<Cause>,
    /// On the RTT of a circuit with no landmark.
    pub direct: i32,
    /// For the client and the endpoint, what going to the nearest forbidden region and back adds. No leg from there has
    /// more room.
    pub most_extras: [i32; 2],
    /// The ways to meet never-twice, each a limit on the entry leg and on the exit leg.
    pub ways: Vec<[i32; 2]>,
    /// Of all in its policy that a leg depends on.
    forbidden: Hash,
    metres_per_tick: f32,
}

/// The way from one waypoint to the next, as the time that the proof allows for it, in ticks.
///
/// A stage's never-once limit is the sum of its legs' `straight` and the least of their `extra`. That is how
/// [`Terms`] works it out too, but legs can be shared among the thousands of circuits that a planner weighs.
#[derive(Debug, Clone, Copy)]
pub(super) struct Leg {
    /// There and back.
    pub straight: f32,
    /// What touching a forbidden region would add.
    pub extra: f32,
}

impl Leg {
    /// It adds nothing to another, and by itself limits nothing.
    pub const NONE: Self = Self { straight: 0.0, extra: UNLIMITED as f32 };

    pub fn then(self, next: Self) -> Self {
        Self { straight: self.straight + next.straight, extra: self.extra.min(next.extra) }
    }

    pub fn limit(self) -> i32 {
        ((self.straight + self.extra) as i32).min(UNLIMITED)
    }
}

impl Bounds {
    /// About the least that the proof allows for a way between two waypoints, there and back.
    pub fn straight(&self, from: Disc, to: Disc) -> i32 {
        let way_m = PROOFS_SHARE * from.centre.approx_distance_m(to.centre) as f32;
        (2.0 * (way_m - from.radius_m as f32 - to.radius_m as f32) / self.metres_per_tick) as i32
    }
}

impl Geometry {
    pub fn new() -> Self {
        Self { goals: InUse::new(KEPT_GOALS), legs: InUse::new(KEPT_LEGS) }
    }

    pub fn forget_idle(&self, now_s: u32) {
        self.goals.enter_period(now_s / IDLE_S);
        self.legs.enter_period(now_s / IDLE_S);
    }

    pub fn bounds(&self, goal: &Goal, endpoint: Disc) -> Result<Arc<Bounds>, Reason> {
        let Goal { client, policy, .. } = goal;
        let key = (Hash::of("alibi plan policy", policy), **client, endpoint);
        self.goals.get_or_insert_with(&key, || {
            let terms = Terms::new(Borders::current(), policy, **client, &[], endpoint)?;
            let ways: Vec<[i32; 2]> = match terms.leg_limits() {
                Some(ways) => ways.iter().map(|way| [way.entry_rtt_us, way.exit_rtt_us].map(limit)).collect(),
                None => vec![[UNLIMITED; 2]],
            };
            let hopeless = (inside(policy, **client)?.map(Cause::ClientInside))
                .or(inside(policy, endpoint)?.map(Cause::EndpointInside))
                .or(ways.is_empty().then_some(Cause::SameCountry));
            let metres_per_tick = policy.check()?.reach(1_000_000).metres() as f32 / 1e6 * TICK_US as f32;
            let direct = terms.max_rtt_us().map_or(UNLIMITED, limit);
            let regions = Borders::current().regions(policy)?;
            let most_extra = |end: Disc| 2.0 * (regions.gap(end.centre).metres() as f32 + CELL_M) / metres_per_tick;
            let most_extras = [**client, endpoint].map(|end| (most_extra(end) as i32).min(UNLIMITED));
            let forbidden = Hash::of("alibi plan regions", &(&policy.never, &policy.areas, policy.margin_ppm));
            Ok(Arc::new(Bounds { hopeless, direct, most_extras, ways, forbidden, metres_per_tick }))
        })
    }

    pub fn leg(&self, bounds: &Bounds, forbidden: &Regions, from: Disc, to: Disc) -> Leg {
        let key = (bounds.forbidden, from.min(to), from.max(to));
        self.legs.get(&key).unwrap_or_else(|| {
            let detour_m = forbidden.rough_detour(key.1.centre, key.2.centre, MOST_STEPS).metres();
            let direct_m = Borders::current().distance(from.centre, to.centre).metres();
            let extra_m = detour_m.saturating_sub(direct_m);
            let straight_m = 2.0 * (direct_m as f32 - from.radius_m as f32 - to.radius_m as f32);
            let leg =
                Leg { straight: straight_m / bounds.metres_per_tick, extra: extra_m as f32 / bounds.metres_per_tick };
            self.legs.insert(key, leg);
            leg
        })
    }
}

/// A limit as the tables hold it: short of [`NEVER`], which must exceed every limit.
pub(super) fn capped(limit: i32) -> Ticks {
    limit.clamp(-1, i32::from(NEVER) - 1) as Ticks
}

fn limit(time_us: u32) -> i32 {
    (time_us / TICK_US as u32).min(UNLIMITED as u32) as i32
}

/// The forbidden countries that an end touches, if it touches anything forbidden.
fn inside(policy: &Policy, end: Disc) -> Result<Option<Vec<Country>>, Reason> {
    let touches = |policy: &Policy| Borders::current().regions(policy).map(|regions| regions.touches(end));
    let countries = policy.never.iter().copied().filter(|&country| touches(&Policy::new([country], false)) == Ok(true));
    Ok(touches(policy)?.then(|| countries.collect()))
}
