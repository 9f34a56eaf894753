//! The proof's limits on stages. They depend only on a policy and on anchors, so they serve every client, and no churn
//! of volunteers can make them stale.
//!
//! Each region set has a table of its limits. The way to a set is the shortest to any of its countries, so the borders are
//! searched for each country, and a new set of known countries needs no search. Nor does anything but a new anchor's own
//! stages, when one comes or moves.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, InUse};
use alibi_proof::{AtLeast, Borders, Country, Disc, LegLimits, Margin, Point, Policy, Reason, Regions, Stage, Waiver};

use crate::map::{NEVER, Node, SiteTable, Sites, TICK_US, Ticks};

/// The limit of a time that the policy does not limit.
const UNLIMITED: i32 = 1 << 20;
/// A search this long follows an edge that is about equally far all along, so what it has by then is nearly exact.
const MOST_STEPS: usize = 4096;
/// Each takes a few hundred bytes at most, however long its policy is.
const KEPT_BUREAUS: usize = 10_000;
const KEPT_WAYS: usize = 100_000;
const KEPT_LENGTHS: usize = 1_000_000;
/// Each takes two bytes for every two sites: 20 KB for 140 of them.
const KEPT_SETS: usize = 4096;
/// More than the first stage's allowance for her travel and a cell of the border set, by which two limits may disagree.
const DISAGREEMENT: i32 = 400 / TICK_US;
/// What no request needs for one to two times this long is forgotten.
const IDLE_S: u32 = 180;
/// A length is next needed only when a new set or a new anchor comes.
const LENGTHS_IDLE_S: u32 = 7 * 86_400;

/// Limits on the first stage and on the last, any one pair of which meets never-twice. The first limit falls.
pub(super) type Ways = Arc<[[i32; 2]]>;

/// Remembers the geometry that is most in use. Each hash is of all in a policy that the result depends on.
pub(super) struct Geometry {
    /// A region set's limits, with the numbering of the sites that they are for.
    limits: InUse<Hash, (Hash, Arc<SiteTable>)>,
    /// The shortest way that touches a part, between a stage's ends. The first stage has only one.
    lengths: InUse<(Part, Option<Point>, Point), AtLeast>,
    /// How many of those it has worked out.
    pub searches: AtomicU64,
    /// By the first landmark, the last, and the endpoint.
    ways: InUse<(Hash, [Disc; 3]), Ways>,
    /// The countries that hold an endpoint.
    countries: InUse<Disc, Arc<[Country]>>,
}

impl Geometry {
    pub fn new() -> Self {
        Self {
            limits: InUse::new(KEPT_SETS),
            lengths: InUse::new(KEPT_LENGTHS),
            searches: AtomicU64::new(0),
            ways: InUse::new(KEPT_WAYS),
            countries: InUse::new(KEPT_BUREAUS),
        }
    }

    pub fn forget_idle(&self, now_s: u32) {
        self.limits.enter_period(now_s / IDLE_S);
        self.lengths.enter_period(now_s / LENGTHS_IDLE_S);
        self.ways.enter_period(now_s / IDLE_S);
        self.countries.enter_period(now_s / IDLE_S);
    }

    /// The shortest way that touches a part. `areas` are those of the policy that it is of.
    fn length(&self, part: Part, areas: &[Disc], from: Option<Point>, to: Point) -> AtLeast {
        let length = self.lengths.get_or_insert_with(&(part, from, to), || {
            self.searches.fetch_add(1, Relaxed);
            let regions = Borders::current().regions(&match part {
                Part::Country(country) => Policy::new([country], false),
                Part::Areas(_) => Policy { areas: areas.into(), ..Policy::new([], false) },
            })?;
            Ok::<_, Reason>(from.map_or_else(|| regions.gap(to), |from| regions.rough_detour(from, to, MOST_STEPS)))
        });
        length.expect("the policy's regions are known")
    }

    /// The countries and alliances that matter for never-twice, each as its gap from the first landmark and the last stage's
    /// detour through it. No detour is under the gaps of its two ends, which rules out most countries with no search. The rest
    /// are searched once for each last stage, whatever the first.
    fn watchers(&self, policy: &Policy, first: Point, [from, to]: [Point; 2]) -> Vec<(AtLeast, AtLeast)> {
        let (countries, [gaps, from_gaps, to_gaps]) =
            (Borders::current().countries(), [first, from, to].map(|end| Borders::current().gaps(end)));
        let detour = |country| self.length(Part::Country(country), &[], Some(from), to);
        let mut nearest_first = Vec::from_iter(gaps.iter().copied().zip(0..));
        nearest_first.sort_unstable();
        let (mut watchers, mut least) = (Vec::new(), AtLeast::ENDLESS);
        for (gap, index) in nearest_first {
            if from_gaps[index] + to_gaps[index] < least {
                least = least.min(detour(countries[index]));
                watchers.push((gap, least));
            }
        }
        let gap = |country| self.length(Part::Country(country), &[], None, first);
        let members = policy.alliances.iter().map(|alliance| alliance.members.iter().copied());
        watchers.extend(members.filter_map(|all| all.clone().map(gap).min().zip(all.map(detour).min())));
        watchers
    }
}

/// One policy and one endpoint. Limits are in ticks.
pub(super) struct Bounds<'a> {
    geometry: &'a Geometry,
    sites: &'a Sites,
    policy: &'a Policy,
    endpoint: Disc,
    margin: Margin,
    /// Where no relay or bureau may be.
    forbidden: Option<Rc<Regions<'static>>>,
    /// The same but for what is waived.
    once: Option<Rc<Excluded>>,
    /// Of all in the policy that never-twice depends on, if that limits stages.
    twice: Option<Hash>,
    /// The endpoint's country and its allies. No last stage excludes them, so under never-twice the first must.
    bureau_side: OnceCell<Excluded>,
}

/// Regions that a stage must exclude.
struct Excluded {
    regions: Rc<Regions<'static>>,
    parts: Vec<Part>,
    areas: Vec<Disc>,
    limits: Arc<SiteTable>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Country(Country),
    /// All of a policy's own.
    Areas(Hash),
}

impl Excluded {
    fn new(geometry: &Geometry, sites: &Sites, policy: &Policy) -> Result<Self, Reason> {
        let (regions, areas) = (Borders::current().regions(policy)?.into(), policy.areas.clone());
        let own = (!areas.is_empty()).then(|| Part::Areas(Hash::of("alibi plan areas", &areas)));
        let parts = policy.never.iter().copied().map(Part::Country).chain(own).collect();
        let hash = Hash::of("alibi plan regions", &(&policy.never, &areas, policy.margin_ppm));
        let kept = geometry.limits.get(&hash).filter(|(numbering, _)| *numbering == sites.numbering);
        let (_, limits) = kept.unwrap_or_else(|| {
            let empty = (sites.numbering, Arc::new(SiteTable::new(sites)));
            geometry.limits.insert(hash, empty.clone());
            empty
        });
        Ok(Self { regions, parts, areas, limits })
    }

    fn gap(&self, geometry: &Geometry, anchor: Point) -> Option<AtLeast> {
        self.parts.iter().map(|&part| self.length(geometry, part, None, anchor)).min()
    }

    fn detour(&self, geometry: &Geometry, from: Point, to: Point) -> Option<AtLeast> {
        let gaps = |part| self.length(geometry, part, None, from) + self.length(geometry, part, None, to);
        let mut parts = Vec::from_iter(self.parts.iter().map(|&part| (gaps(part), part)));
        parts.sort_by_key(|&(gaps, _)| gaps);
        parts.into_iter().fold(None, |least, (gaps, part)| match least {
            Some(least) if least <= gaps => Some(least),
            _ => least.into_iter().chain([self.length(geometry, part, Some(from), to)]).min(),
        })
    }

    fn length(&self, geometry: &Geometry, part: Part, from: Option<Point>, to: Point) -> AtLeast {
        geometry.length(part, &self.areas, from, to)
    }
}

impl<'a> Bounds<'a> {
    pub fn new(
        geometry: &'a Geometry,
        sites: &'a Sites,
        policy: &'a Policy,
        waived: &Waiver,
        endpoint: Disc,
    ) -> Result<Self, Reason> {
        let (margin, rest) = (policy.check()?, waived.if_any().map(|waived| policy.without(waived)));
        let rest = rest.as_ref().unwrap_or(policy);
        let once = rest.never_once().then(|| Excluded::new(geometry, sites, rest)).transpose()?.map(Rc::new);
        let forbidden = match waived.is_empty() || !policy.never_once() {
            true => once.as_ref().map(|once| once.regions.clone()),
            false => Some(Borders::current().regions(policy)?.into()),
        };
        for alliance in policy.alliances.iter().filter(|_| policy.never_twice) {
            Borders::current().regions(&Policy::new(alliance.members.iter().copied(), false))?;
        }
        let twice = rest.never_twice.then(|| Hash::of("alibi plan alliances", &(&policy.alliances, policy.margin_ppm)));
        let bureau_side = OnceCell::new();
        Ok(Self { geometry, sites, policy, endpoint, margin, forbidden, once, twice, bureau_side })
    }

    pub fn toward(&self, endpoint: Disc) -> Self {
        Self {
            endpoint,
            forbidden: self.forbidden.clone(),
            once: self.once.clone(),
            bureau_side: OnceCell::new(),
            ..*self
        }
    }

    fn bureau_side(&self) -> Option<&Excluded> {
        let work_out = || {
            let holding = || Ok::<_, Reason>(Borders::current().countries_at(self.endpoint.centre).into());
            let holding = self.geometry.countries.get_or_insert_with(&self.endpoint, holding)?;
            let allies = self.policy.alliances.iter().map(|alliance| &alliance.members);
            let allies = allies.filter(|members| holding.iter().any(|country| members.contains(country))).flatten();
            let side = BTreeSet::from_iter(holding.iter().chain(allies).copied());
            Excluded::new(
                self.geometry,
                self.sites,
                &Policy { margin_ppm: self.policy.margin_ppm, ..Policy::new(side, false) },
            )
        };
        self.twice.map(|_| self.bureau_side.get_or_init(|| work_out().expect("the policy's countries are known")))
    }

    /// Whether all of her policy is waived.
    pub fn limits_nothing(&self) -> bool {
        self.once.is_none() && self.twice.is_none()
    }

    /// Whether it is in a region that is not waived, so that nothing can be proved from there.
    pub fn rules_out(&self, disc: Disc) -> bool {
        self.once.as_ref().is_some_and(|once| once.regions.touches(disc))
    }

    /// Whether it is in any of her regions.
    pub fn forbids(&self, disc: Disc) -> bool {
        self.forbidden.as_ref().is_some_and(|regions| regions.touches(disc))
    }

    /// The same for any place at which a relay may be.
    pub fn forbids_relay(&self, relay: &Node) -> bool {
        match self.policy.areas[..] {
            _ if planted(Fault::WaivedRelays) => self.rules_out(relay.entry.disc()),
            [] => self.policy.never.iter().any(|&country| relay.is_in(country)),
            _ => self.forbids(relay.entry.disc()),
        }
    }

    /// Whether never-twice takes this for one side with the endpoint.
    pub fn is_beside_bureau(&self, disc: Disc) -> bool {
        self.bureau_side().is_some_and(|side| side.regions.touches(disc))
    }

    /// The never-once limit on the stage from an anchor, or from the client, to the next.
    pub fn stage(&self, from: Option<&Node>, to: &Node) -> i32 {
        self.once.as_deref().map_or(UNLIMITED, |once| self.excluding(once, from, to))
    }

    /// The never-once limit on the stage between two anchors, if it allows this time.
    #[inline]
    pub fn allowing(&self, from: &Node, to: &Node, time: i32) -> Option<i32> {
        let Some(once) = self.once.as_deref() else { return Some(UNLIMITED) };
        let limit = once.limits.get(Some(from.site), to.site).map(i32::from);
        limit.or_else(|| self.unless_too_near(from, to, time)).filter(|&limit| time <= limit)
    }

    /// A detour need only go from either end to the region and back, which spares most searches of the borders.
    fn unless_too_near(&self, from: &Node, to: &Node, time: i32) -> Option<i32> {
        let excursion = self.stage(None, from).min(self.stage(None, to));
        let most = i32::from(self.sites.least_ticks(from.site, to.site)) + excursion + DISAGREEMENT;
        (time <= most).then(|| self.stage(Some(from), to))
    }

    /// No first stage that ends here is allowed more, whatever follows it.
    pub fn most_first(&self, anchor: &Node) -> i32 {
        let twice = self.bureau_side().map_or(UNLIMITED, |side| self.excluding(side, None, anchor));
        self.stage(None, anchor).min(twice)
    }

    /// The ways to meet never-twice with these as the first landmark, the last, and the endpoint.
    pub fn ways(&self, anchors @ [first, last, endpoint]: [Disc; 3]) -> Option<Ways> {
        let ways = self.geometry.ways.get_or_insert_with(&(self.twice?, anchors), || {
            let ends = [last.min(endpoint), last.max(endpoint)];
            let watchers = self.geometry.watchers(self.policy, first.centre, ends.map(|end| end.centre));
            let ways = LegLimits::against(watchers, Borders::current(), self.margin, first, ends);
            Ok::<Ways, Reason>(ways.iter().rev().map(|way| [way.entry_rtt_us, way.exit_rtt_us].map(limit)).collect())
        });
        ways.ok()
    }

    fn excluding(&self, excluded: &Excluded, from: Option<&Node>, to: &Node) -> i32 {
        let work_out = || {
            let stage = match (from.map(disc), disc(to)) {
                (None, to) => Stage::first(to, excluded.gap(self.geometry, to.centre), self.margin),
                (Some(one), other) => {
                    let ends @ [from, to] = [one.min(other), one.max(other)];
                    let direct = Borders::current().distance(from.centre, to.centre);
                    Stage::between(ends, direct, excluded.detour(self.geometry, from.centre, to.centre), self.margin)
                }
            };
            capped(stage.max_rtt_us().map_or(UNLIMITED, limit))
        };
        excluded.limits.get_or_insert_with(from.map(|from| from.site), to.site, work_out).into()
    }
}

/// A limit as the tables hold it: short of [`NEVER`], which must exceed every limit.
pub(super) fn capped(limit: i32) -> Ticks {
    limit.clamp(-1, i32::from(NEVER) - 1) as Ticks
}

fn limit(time_us: u32) -> i32 {
    (time_us / TICK_US as u32).min(UNLIMITED as u32) as i32
}

pub(super) fn disc(anchor: &Node) -> Disc {
    anchor.entry.surveyed().expect("an anchor is surveyed")
}
