//! Where one more landmark or bureau would serve the most of those who were refused.
//!
//! A planner is never told who asks. It counts refused reporters in *groups*, by their area, countries and bureau, and only
//! sums over groups ever leave it. A small group is in no sum, since the sites that help it would show where it is.

use std::net::SocketAddr;

use alibi_base::{Hash, PublicKey};
use alibi_proof::{Disc, Point, Policy};
use alibi_protocol::advice::{Answer, Cause, Goal, LastMile, Purpose, RelayId, Request};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Planning;
use super::forecast::Forecaster;
use super::setting::Setting;
use super::whereabouts::{Basis, Whereabouts};
use crate::map::{Area, Map, Node, Traffic};

/// A group counts only once it has shown so many lots, and so has at least so many reporters.
const FEWEST_LOTS: u32 = 5;
const MOST_GROUPS: usize = 100_000;
/// Only the largest are weighed, which bounds the work.
const MOST_WEIGHED: usize = 2_000;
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

/// Estimated numbers of reporters.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Gains {
    /// Those who were weighed and would still be refused, and those who were left out.
    pub refused: f32,
    pub withheld: f32,
    /// For each site, those whom a landmark there would serve, and those whom a bureau would.
    pub sites: Vec<[f32; 2]>,
}

impl Gains {
    pub const MOST_SITES: usize = 256;
}

impl Lots {
    fn all(&self) -> u64 {
        self.by_last_mile.iter().fold(0, |all, some| all | some)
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

    /// What each site would gain by itself. It takes seconds, so `map` is a [`Map::sketch`], and `planning` is no other's.
    pub fn gains(&self, planning: &Planning, mut map: Map, sites: &[Point]) -> Gains {
        let mut groups = Vec::from_iter(self.0.lock().0.clone());
        groups.sort_by_key(|(_, lots)| lots.all().count_zeros());
        let large = groups.partition_point(|(_, lots)| lots.all().count_ones() >= FEWEST_LOTS);
        let withheld = groups.drain(large.min(MOST_WEIGHED)..).map(|(_, lots)| reporters(lots.all())).sum();

        let sites = Vec::from_iter(sites.iter().take(Gains::MOST_SITES).enumerate().map(supposed));
        sites.iter().flatten().for_each(|entry| map.list(entry));
        let listed = |entry: &Entry| map.find(&entry.key).expect("it has just been listed");
        let sites = Vec::from_iter(sites.iter().map(|site| site.each_ref().map(listed)));
        let mut gains = Gains { refused: 0.0, withheld, sites: vec![[0.0; 2]; sites.len()] };
        for (group, lots) in &groups {
            let each = reporters(lots.all()) / lots.by_last_mile.map(reporters).iter().sum::<f32>();
            for (last_mile, lots) in LastMile::ALL.into_iter().zip(lots.by_last_mile).filter(|it| it.1 != 0) {
                let Some(helps) = helps(planning, &map, group, last_mile, &sites) else { continue };
                let count = each * reporters(lots);
                gains.refused += count;
                let helped = gains.sites.iter_mut().flatten().zip(helps.into_iter().flatten()).filter(|it| it.1);
                helped.for_each(|(gain, _)| *gain += count);
            }
        }
        gains
    }
}

/// A landmark and a bureau at a site.
fn supposed((number, &site): (usize, &Point)) -> [Entry; 2] {
    let (surveyed, steady) = (Disc::new(site, SITE_RADIUS_M), true);
    // No real bureau's name has a line break.
    let name = format!("\n{number}");
    [Kind::Landmark { surveyed, steady, root: None }, Kind::Endpoint { name, surveyed, steady, root: None }].map(
        |kind| {
            let (key, address) = (PublicKey(Hash::of("alibi site", &(number, &kind)).0), SocketAddr::from(([0; 4], 0)));
            Entry { key, address, circuit_key: CircuitKey([0; 32]), operator: key, capacity: u32::MAX, kind }
        },
    )
}

/// Whether each site's landmark, and its bureau, would serve a group. `None` if the group needs neither.
fn helps(
    planning: &Planning,
    map: &Map,
    group: &Group,
    last_mile: LastMile,
    sites: &[[&Node; 2]],
) -> Option<Vec<[bool; 2]>> {
    let goal =
        Goal { town: Some(group.area.middle()).into(), endpoint: PublicKey([0; 32]), policy: group.policy.clone() };
    let without = |shunned: Vec<RelayId>| Request { shunned, ..Request::forecast(goal.clone(), last_mile) };
    let others = |kept: Option<RelayId>| sites.iter().map(|site| site[0].id()).filter(|&id| Some(id) != kept).collect();
    let as_it_is = without(others(None));
    let her = Whereabouts::new(map, &as_it_is);
    let present = Forecaster::new(planning, map, &as_it_is, her);
    let mut bureaus = present.bureaus();
    bureaus.retain(|bureau| match &group.bureau {
        Some(name) => bureau.entry.endpoint_name() == Some(name),
        None => sites.iter().all(|site| site[1].id() != bureau.id()),
    });
    let reaches = |shunned| Forecaster::new(planning, map, &without(shunned), her).reaches(&bureaus);
    (!present.reaches(&bureaus)).then(|| {
        let has_hope = reaches(Vec::new());
        let helps = |[landmark, bureau]: &[&Node; 2]| {
            [has_hope && reaches(others(Some(landmark.id()))), group.bureau.is_none() && present.reaches(&[bureau])]
        };
        sites.iter().map(helps).collect()
    })
}
