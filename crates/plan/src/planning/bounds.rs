//! The geometry of one client, endpoint and policy. No volunteer enters it, so no churn can make it stale.

use alibi_proof::{Borders, Disc, Policy, Reason, Terms};
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::Cause;
use crate::map::{NEVER, TICK_US, Ticks};

/// The limit of a time that the policy does not limit.
pub(super) const UNLIMITED: i32 = 1 << 20;

/// Limits are in ticks.
#[derive(Debug)]
pub(super) struct Bounds {
    /// Why no relays at all could help.
    pub hopeless: Option<Cause>,
    /// On the RTT of a circuit with no landmark, unless it is too short even for light.
    pub direct: Option<i32>,
    /// The ways to meet never-twice, each a limit on the entry leg and on the exit leg.
    pub ways: Vec<[i32; 2]>,
    by_landmark: Mutex<HashMap<Disc, Option<i32>>>,
}

impl Bounds {
    pub fn new(policy: &Policy, client: Disc, endpoint: Disc) -> Result<Self, Reason> {
        let terms = Terms::new(Borders::current(), policy, client, &[], endpoint)?;
        let ways: Vec<[i32; 2]> = match terms.leg_limits() {
            Some(ways) => ways.iter().map(|way| [way.entry_rtt_us, way.exit_rtt_us].map(limit)).collect(),
            None => vec![[UNLIMITED; 2]],
        };
        let hopeless = (inside(policy, client)?.map(Cause::ClientInside))
            .or(inside(policy, endpoint)?.map(Cause::EndpointInside))
            .or(ways.is_empty().then_some(Cause::SameCountry));
        Ok(Self { hopeless, direct: rtt_limit(&terms), ways, by_landmark: Mutex::default() })
    }

    /// The limit on a circuit through one landmark. It is worked out when first wanted, as most clients need none.
    pub fn through(&self, landmark: Disc, policy: &Policy, client: Disc, endpoint: Disc) -> Option<i32> {
        if !policy.never_once() {
            return Some(UNLIMITED);
        }
        *self.by_landmark.lock().entry(landmark).or_insert_with(|| {
            let never_once = Policy { never_twice: false, ..policy.clone() };
            rtt_limit(&Terms::new(Borders::current(), &never_once, client, &[landmark], endpoint).ok()?)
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

fn rtt_limit(terms: &Terms) -> Option<i32> {
    terms.max_rtt_us().map_or(Some(UNLIMITED), |most_us| (most_us > terms.least_rtt_us()).then(|| limit(most_us)))
}

/// The forbidden countries that an end touches, if it touches anything forbidden.
fn inside(policy: &Policy, end: Disc) -> Result<Option<Vec<alibi_proof::Country>>, Reason> {
    let touches = |policy: &Policy| Borders::current().regions(policy).map(|regions| regions.touches(end));
    let countries = policy.never.iter().copied().filter(|&country| touches(&Policy::new([country], false)) == Ok(true));
    Ok(touches(policy)?.then(|| countries.collect()))
}
