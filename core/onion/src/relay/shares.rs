//! Which circuit gives way when a relay's table is full. Until then nothing is counted, and nobody is turned away.
//!
//! A create's address can be forged, but a circuit's first cell shows it to be true. So circuits that have carried a
//! cell are counted apart, and a source keeps its share of them whatever comes in its name.

use std::cmp::Reverse;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use alibi_base::Stamp;
use foldhash::HashMap;

use crate::LinkId;

/// A source's share is this fraction of the table, so it takes as many sources to keep a newcomer out.
const SHARES: usize = 1250;
/// A client has had several tries by then.
const BUILT_WITHIN: Duration = Duration::from_secs(5);
/// Going through the table holds up every cell, so it is done no more often than this, for so many circuits at once.
const CENSUS_EVERY: Duration = Duration::from_millis(250);
const MOST_SPARE: usize = 512;

/// An IPv4 address, or the /48 of an IPv6 site.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Source(IpAddr);

impl From<SocketAddr> for Source {
    fn from(address: SocketAddr) -> Self {
        Self(match address.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
            ip => ip,
        })
    }
}

/// A circuit, as far as it matters here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Tenant {
    pub id: LinkId,
    pub source: Source,
    /// Whether it has carried a cell.
    pub is_live: bool,
    pub heard: Stamp,
}

pub struct Shares {
    share: usize,
    counted: Option<Stamp>,
    /// By source and by whether they are live, at the last census, less those that have ended since.
    held: HashMap<(Source, bool), usize>,
    /// Those that may give way, in their order.
    spare: Vec<Tenant>,
}

impl Shares {
    pub fn new(circuits: usize) -> Self {
        Self { share: circuits.div_ceil(SHARES), counted: None, held: HashMap::default(), spare: Vec::new() }
    }

    /// Lines up the circuits that never carried a cell, and then the others. Among either, many from one source and a
    /// long silence both count, so that neither a hoard nor a spread of idle circuits pushes out one that is in use.
    pub fn count(&mut self, now: Stamp, tenants: impl Iterator<Item = Tenant>) {
        if self.counted.is_some_and(|counted| now < counted + CENSUS_EVERY) {
            return;
        }
        let mut tenants = Vec::from_iter(tenants);
        (self.counted, self.held) = (Some(now), HashMap::default());
        tenants.iter().for_each(|it| *self.held.entry((it.source, it.is_live)).or_default() += 1);
        tenants.retain(|it| is_abandoned(it, now) || self.held(it.source, it.is_live) > self.share);
        tenants.sort_by_cached_key(|it| {
            let silent_ms = now.at_least_since(it.heard).as_millis() as usize;
            (it.is_live, Reverse(self.held(it.source, it.is_live).saturating_mul(silent_ms + 1)))
        });
        self.spare = tenants.iter().take(MOST_SPARE).copied().collect();
    }

    /// The circuit that must go for one from `newcomer`, if any. `current` looks one up, since it may have spoken or ended.
    pub fn yielding(&self, now: Stamp, newcomer: Source, current: impl Fn(LinkId) -> Option<Tenant>) -> Option<LinkId> {
        let all = |source| self.held(source, true) + self.held(source, false);
        let own = all(newcomer);
        let yields = |it: &&Tenant| {
            is_abandoned(it, now) || self.held(it.source, it.is_live) > self.share && all(it.source) > own + 1
        };
        self.spare.iter().filter(yields).find(|it| current(it.id) == Some(**it)).map(|it| it.id)
    }

    pub fn ended(&mut self, tenant: Tenant) {
        if let Some(held) = self.held.get_mut(&(tenant.source, tenant.is_live)) {
            *held = held.saturating_sub(1);
        }
    }

    fn held(&self, source: Source, is_live: bool) -> usize {
        self.held.get(&(source, is_live)).copied().unwrap_or_default()
    }
}

fn is_abandoned(tenant: &Tenant, now: Stamp) -> bool {
    !tenant.is_live && now >= tenant.heard + BUILT_WITHIN
}

#[cfg(test)]
mod tests;
