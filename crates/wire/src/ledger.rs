//! Where each round trip's payload cells have been, until somebody asks.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::node::Site;
use crate::{NodeId, Place};

/// A round trip's tag must fit in this many bits. The wire uses the rest.
pub const TAG_BITS: u32 = 47;
/// Marks a hostile relay's extra copy of a cell, for as long as relays pass it on. Over a link that its round trip has
/// crossed already, it is not written down, and takes at least as long as the original did. Anywhere else it has
/// outlived or overtaken the original, so it is the payload and its way counts; an original that follows it there is
/// then the extra one.
pub const EXTRA_COPY: u64 = 1 << TAG_BITS;
const SITE_SHIFT: u32 = TAG_BITS + 1;
const SHARDS: usize = 256;
/// A round trip of one cell each way crosses eight links.
const USUAL_HOPS: usize = 8;

/// What a tag says. A relay copies the tag of a cell that came in to the cell that goes out, payload or not,
/// which tells the wire where that cell entered, and so what it owes for the way through the relay.
pub(crate) struct Mark {
    pub trip: u64,
    pub entered: Option<Site>,
}

impl Mark {
    pub fn read(tag: u64) -> Self {
        Self { trip: tag & ((1 << TAG_BITS) - 1), entered: ((tag >> SITE_SHIFT) as Site).checked_sub(1) }
    }

    pub fn tag(&self) -> u64 {
        self.trip | self.entered.map_or(0, |site| u64::from(site) + 1) << SITE_SHIFT
    }
}

/// One way over one link.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Hop {
    pub from: (NodeId, Site),
    pub to: (NodeId, Site),
    /// Where the cell had entered the sender, if that is not where it left.
    pub entered: Option<Site>,
    pub via: Option<Place>,
    /// What the first cell to take this way was delayed by.
    pub delay_us: u32,
    /// The link's delay with no jitter or queue.
    pub floor_us: u32,
    /// An extra copy got here first, and its original has not come since.
    pub stand_in: bool,
}

impl Hop {
    fn same_way(&self, other: &Self) -> bool {
        (self.from, self.to, self.entered, self.via) == (other.from, other.to, other.entered, other.via)
    }
}

pub(crate) struct Ledger {
    shards: Vec<Mutex<foldhash::HashMap<u64, Page>>>,
}

struct Page {
    opened_ns: u64,
    hops: Vec<Hop>,
}

impl Default for Ledger {
    fn default() -> Self {
        Self { shards: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }
}

impl Ledger {
    fn shard(&self, trip: u64) -> &Mutex<foldhash::HashMap<u64, Page>> {
        &self.shards[trip as usize % SHARDS]
    }

    pub fn record(&self, trip: u64, now_ns: u64, hops: &[Hop]) {
        let mut shard = self.shard(trip).lock();
        let page =
            shard.entry(trip).or_insert_with(|| Page { opened_ns: now_ns, hops: Vec::with_capacity(USUAL_HOPS) });
        for hop in hops {
            if !page.hops.iter().any(|known| known.same_way(hop)) {
                page.hops.push(*hop);
            }
        }
    }

    /// Whether a copy has stood in on this link for a cell that is only now crossing it. It says so once.
    pub fn overtaken(&self, trip: u64, link: (NodeId, NodeId)) -> bool {
        let mut shard = self.shard(trip).lock();
        let mut hops = shard.get_mut(&trip).into_iter().flat_map(|page| &mut page.hops);
        hops.any(|hop| (hop.from.0, hop.to.0) == link && std::mem::take(&mut hop.stand_in))
    }

    pub fn copy(&self, trip: u64) -> Vec<Hop> {
        self.shard(trip).lock().get(&trip).map(|page| page.hops.clone()).unwrap_or_default()
    }

    pub fn take(&self, trip: u64) -> Vec<Hop> {
        self.shard(trip).lock().remove(&trip).map(|page| page.hops).unwrap_or_default()
    }

    pub fn sweep(&self, before_ns: u64, wanted: impl Fn(u64) -> bool) {
        for shard in &self.shards {
            shard.lock().retain(|&trip, page| page.opened_ns >= before_ns || wanted(trip));
        }
    }
}
