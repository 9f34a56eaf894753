//! Where one more landmark or bureau, or a few volunteers, would serve the most of those who were refused.
//!
//! A planner is never told who asks. It counts refused reporters in *groups*, by their area, countries and bureau, and only
//! sums over groups ever leave it. A small group is in no sum, since the sites that help it would show where it is.

use alibi_base::{Hash, PublicKey};
use alibi_proof::{Disc, Point, Policy};
use alibi_protocol::advice::{Answer, Cause, FEWEST_HOPS, Goal, LastMile, Purpose, RelayId, Request};
use alibi_records::snapshot::{Entry, Kind};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::forecast::Forecaster;
use super::setting::Setting;
use super::whereabouts::{Basis, Whereabouts};
use super::{Planning, Settings};
use crate::map::{Area, Map, Spot, Traffic, supposed};

/// A group counts only once it has shown so many lots, and so has at least so many reporters.
const FEWEST_LOTS: u32 = 5;
const MOST_GROUPS: usize = 100_000;
/// A group is counted afresh after this long.
const COUNTED_S: u32 = 7 * 86_400;
const SWEEP_EVERY_S: u32 = 3_600;
const SITE_RADIUS_M: u32 = 1_000;

/// One of 64 numbers, drawn from a reporter's key and policy. Many reporters share each, so it names none.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Lot(u8);

impl Lot {
    pub fn new(client: &PublicKey, policy: &Policy) -> Self {
        Self(Hash::of("alibi demand lot", &(client, &policy.never, policy.never_twice)).0[0] % u64::BITS as u8)
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Group {
    area: Area,
    policy: Policy,
    /// `None` if any will do.
    bureau: Option<String>,
}

/// The lots that a group has shown, by their kind of connection.
#[derive(Clone, Copy)]
struct Lots {
    by_last_mile: [u64; LastMile::ALL.len()],
    since_s: u32,
}

/// Those who were refused for want of a quick way.
#[derive(Default)]
pub struct Demand(Mutex<(HashMap<Group, Lots>, u32)>);

/// What could be put at a site.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Addition {
    Landmark,
    Bureau,
    /// Enough for a whole circuit.
    Volunteers,
}

/// The operator's question, whom an addition at each of these sites would serve.
#[derive(Default, Serialize, Deserialize)]
pub struct Siting {
    pub sites: Vec<Point>,
    /// What is taken to be there already.
    pub made: Vec<(Point, Addition)>,
}

/// Estimated numbers of reporters.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Gains {
    /// Those who were weighed and would still be refused, and those who were left out.
    pub refused: f32,
    pub withheld: f32,
    /// For each site, those whom each of [`Addition::ALL`] would serve.
    pub sites: Vec<[f32; Addition::ALL.len()]>,
}

impl Gains {
    pub const MOST_SITES: usize = 256;
    /// Only so many groups, the largest, are weighed, which bounds the work.
    pub const MOST_WEIGHED: usize = 2_000;
}

impl Lots {
    fn all(&self) -> u64 {
        self.by_last_mile.iter().fold(0, |all, some| all | some)
    }

    fn cases<'a>(&self, group: &'a Group) -> impl Iterator<Item = Case<'a>> {
        let each = reporters(self.all()) / self.by_last_mile.map(reporters).iter().sum::<f32>();
        let shown = LastMile::ALL.into_iter().zip(self.by_last_mile).filter(|it| it.1 != 0);
        shown.map(move |(last_mile, lots)| Case { group, last_mile, reporters: each * reporters(lots) })
    }
}

/// About how many reporters drew these lots.
fn reporters(lots: u64) -> f32 {
    let count = u64::BITS as f32;
    count * (count / (lots.count_zeros() as f32).max(0.5)).ln()
}

impl Demand {
    /// Counts a request, if its answer is a refusal that another site might mend.
    pub fn note(&self, planning: &Planning, map: &Map, request: &Request, lot: Lot, answer: &Answer) -> Option<()> {
        let (Answer::Refused(refusal), Purpose::Send | Purpose::SendAnyway) = (answer, request.purpose) else {
            return None;
        };
        request.waived.is_empty().then_some(())?;
        let is_mendable = refusal.cause.wants_a_quicker_way()
            || matches!(refusal.cause, Cause::EndpointInside(_) | Cause::SameCountry);
        (is_mendable && (refusal.bureaus.is_empty() || !request.any_bureau)).then_some(())?;
        let (asked, endpoint) = (&request.goal.policy, map.find(&request.goal.endpoint)?);
        // Areas of her own would set her apart.
        let policy = Some(Policy::new(asked.never.iter().copied(), asked.never_twice)).filter(|it| it == asked)?;
        let her = Some(planning.whereabouts(map, request)).filter(|her| her.basis != Basis::Nothing)?;
        let last_mile = Setting::new(planning, Traffic::Idle, map, request, her, endpoint).ok()?.likely_last_mile();
        let bureau = endpoint.entry.endpoint_name().filter(|_| !request.any_bureau).map(str::to_owned);
        let (group, now_s) = (Group { area: her.spot.area, policy, bureau }, map.now_s());

        let (groups, swept_s) = &mut *self.0.lock();
        if now_s >= *swept_s + SWEEP_EVERY_S {
            *swept_s = now_s;
            groups.retain(|_, lots| now_s < lots.since_s + COUNTED_S);
        }
        (groups.len() < MOST_GROUPS || groups.contains_key(&group)).then(|| {
            let lots = groups.entry(group).or_insert(Lots { by_last_mile: Default::default(), since_s: now_s });
            lots.by_last_mile[last_mile as usize] |= 1_u64.rotate_left(lot.0.into());
        })
    }

    /// What each addition would gain by itself, beside those that are taken as made. It takes seconds, so `map` is a
    /// [`Map::sketch`], and `planning` is no other's.
    pub fn gains(&self, planning: &Planning, map: Map, siting: &Siting) -> Gains {
        let mut groups = Vec::from_iter(self.0.lock().0.clone());
        groups.sort_by_key(|(_, lots)| lots.all().count_zeros());
        let large = groups.partition_point(|(_, lots)| lots.all().count_ones() >= FEWEST_LOTS);
        let withheld = groups.drain(large.min(Gains::MOST_WEIGHED)..).map(|(_, lots)| reporters(lots.all())).sum();
        let cases = groups.iter().flat_map(|(group, lots)| lots.cases(group)).collect();
        Gains { withheld, ..siting.weigh(planning, map, cases) }
    }
}

/// Reporters whom the operator expects, before there is a network to refuse them. Any bureau will do.
pub struct Expected {
    pub town: Point,
    pub policy: Policy,
    pub last_mile: LastMile,
    pub reporters: u32,
}

impl Siting {
    /// The gains where there is no network yet, but each site has volunteers. Links are as slow as a planner first supposes.
    pub fn gains_for(&self, expected: &[Expected]) -> Gains {
        let (planning, mut map) = (Planning::new(Settings::default()), Map::default());
        let volunteers = self.sites.iter().zip(2 * Gains::MOST_SITES..);
        volunteers.flat_map(|(&site, number)| Addition::Volunteers.at(site, number)).for_each(|entry| map.list(&entry));
        let group = |it: &Expected| Group { area: Spot::from(it.town).area, policy: it.policy.clone(), bureau: None };
        let groups = Vec::from_iter(expected.iter().map(group));
        let case =
            |(group, it): (_, &Expected)| Case { group, last_mile: it.last_mile, reporters: it.reporters as f32 };
        self.weigh(&planning, map, groups.iter().zip(expected).map(case).collect())
    }

    fn weigh(&self, planning: &Planning, mut map: Map, mut cases: Vec<Case>) -> Gains {
        let made = self.made.iter().take(Gains::MOST_SITES).zip(Gains::MOST_SITES..);
        made.flat_map(|(&(site, addition), number)| addition.at(site, number)).for_each(|entry| map.list(&entry));
        cases.retain(|case| !case.is_served(planning, &map, &[], None));

        let sites = &self.sites[..self.sites.len().min(Gains::MOST_SITES)];
        let all = |addition: Addition| Vec::from_iter((0..).zip(sites).map(|(number, &it)| addition.at(it, number)));
        let by_addition = Addition::ALL.map(|addition| match addition {
            Addition::Volunteers => by_volunteers(planning, &mut map, &cases, &all(addition)),
            _ => by_anchors(planning, &mut map, &cases, &all(addition).concat()),
        });
        let sites = (0..sites.len()).map(|site| by_addition.each_ref().map(|gains| gains[site])).collect();
        Gains { refused: count(cases.iter()), withheld: 0.0, sites }
    }
}

impl Addition {
    pub const ALL: [Self; 3] = [Self::Landmark, Self::Bureau, Self::Volunteers];

    /// Its nodes, which are unlike those of any other number.
    fn at(self, site: Point, number: usize) -> Vec<Entry> {
        let (surveyed, steady) = (Disc::new(site, SITE_RADIUS_M), true);
        let kinds = match self {
            Self::Landmark => vec![Kind::Landmark { surveyed, steady, root: None }],
            // No real bureau's name has a line break.
            Self::Bureau => vec![Kind::Endpoint { name: format!("\n{number}"), surveyed, steady, root: None }],
            Self::Volunteers => vec![Kind::Volunteer { claimed: site, ipv6: None }; FEWEST_HOPS],
        };
        let entry =
            |(kind, copy): (Kind, u8)| supposed(PublicKey(Hash::of("alibi site", &(number, &kind, copy)).0), kind);
        kinds.into_iter().zip(0..).map(entry).collect()
    }
}

/// Those of a group who have one kind of connection.
struct Case<'a> {
    group: &'a Group,
    last_mile: LastMile,
    reporters: f32,
}

impl Case<'_> {
    /// Whether they could prove without the `shunned` relays: to that one bureau, or else to any that they would send to.
    fn is_served(&self, planning: &Planning, map: &Map, shunned: &[RelayId], only: Option<&Entry>) -> bool {
        let Group { area, policy, bureau: named } = self.group;
        let goal = Goal { town: Some(area.middle()).into(), endpoint: PublicKey([0; 32]), policy: policy.clone() };
        let request = Request { shunned: shunned.to_vec(), ..Request::forecast(goal, self.last_mile) };
        let forecaster = Forecaster::new(planning, map, &request, Whereabouts::new(map, &request));
        let mut bureaus = only.map_or_else(|| forecaster.bureaus(), |it| Vec::from_iter(map.find(&it.key)));
        bureaus.retain(|bureau| named.as_ref().is_none_or(|name| bureau.entry.endpoint_name() == Some(name)));
        forecaster.reaches(&bureaus)
    }
}

fn count<'a>(cases: impl Iterator<Item = &'a Case<'a>>) -> f32 {
    cases.fold(0.0, |sum, case| sum + case.reporters)
}

/// Does some work on a map that has these nodes too.
fn beside<T>(map: &mut Map, entries: &[Entry], work: impl FnOnce(&Map) -> T) -> T {
    entries.iter().for_each(|entry| map.list(entry));
    let done = work(map);
    entries.iter().for_each(|entry| map.unlist(&entry.key));
    done
}

/// Those whom all these nodes together would serve, who are the only ones that some of them could.
fn hopeful<'a>(planning: &Planning, map: &Map, cases: &'a [Case<'a>]) -> Vec<&'a Case<'a>> {
    cases.iter().filter(|case| case.is_served(planning, map, &[], None)).collect()
}

/// Each anchor that comes or goes outdates every policy's limits, so all are listed at once, and the others are left out.
fn by_anchors(planning: &Planning, map: &mut Map, cases: &[Case], anchors: &[Entry]) -> Vec<f32> {
    beside(map, anchors, |map| {
        let hopeful = hopeful(planning, map, cases);
        let gain = |anchor: &Entry| {
            let bureau = anchor.endpoint_name().map(|_| anchor);
            let others = anchors.iter().filter(|other| other.key != anchor.key && bureau.is_none());
            let shunned = Vec::from_iter(others.map(|other| RelayId::from(&other.key)));
            count(hopeful.iter().copied().filter(|case| case.is_served(planning, map, &shunned, bureau)))
        };
        anchors.iter().map(gain).collect()
    })
}

/// A place's least times take no heed of who is shunned, so each site's volunteers are listed in turn.
fn by_volunteers(planning: &Planning, map: &mut Map, cases: &[Case], sites: &[Vec<Entry>]) -> Vec<f32> {
    let hopeful = beside(map, &sites.concat(), |map| hopeful(planning, map, cases));
    let gain = |map: &Map| count(hopeful.iter().copied().filter(|case| case.is_served(planning, map, &[], None)));
    sites.iter().map(|volunteers| beside(map, volunteers, gain)).collect()
}
