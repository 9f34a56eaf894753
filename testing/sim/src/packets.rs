//! Counts of packets, by what they are for.

use std::collections::BTreeMap;

use alibi_earth::TAG_BITS;
use alibi_onion::{Outgoing, Purpose};

const KINDS: [&str; 4] = ["payload", "control_or_probe", "setup", "survey"];

/// A cell counts once for each link that it crosses.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Packets([u64; KINDS.len()]);

impl Packets {
    pub(crate) fn count(&mut self, packet: &Outgoing<'_>) {
        self.0[match packet.purpose {
            Purpose::Forward | Purpose::Backward if packet.tag.trailing_zeros() < TAG_BITS => 0,
            Purpose::Forward | Purpose::Backward => 1,
            Purpose::Setup => 2,
            Purpose::Survey => 3,
        }] += 1;
    }

    pub(crate) fn add(&mut self, more: Self) {
        self.0.iter_mut().zip(more.0).for_each(|(count, more)| *count += more);
    }

    /// By kind, how many there were for each of so many round trips.
    pub fn for_each_of(&self, round_trips: u64) -> BTreeMap<&'static str, f64> {
        KINDS.into_iter().zip(self.0.map(|count| count as f64 / round_trips.max(1) as f64)).collect()
    }
}
