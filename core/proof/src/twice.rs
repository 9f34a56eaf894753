//! Never-twice: the pairs of times at which no one country can have carried both the entry leg and the exit leg.

use serde::{Deserialize, Serialize};

use crate::AtLeast;

/// One way to meet never-twice: the first stage, which holds the entry leg, and the last, which holds the exit leg, at or
/// under these times.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LegLimits {
    pub entry_rtt_us: u32,
    pub exit_rtt_us: u32,
}

impl LegLimits {
    pub fn allow(self, entry_rtt_us: u32, exit_rtt_us: u32) -> bool {
        entry_rtt_us <= self.entry_rtt_us && exit_rtt_us <= self.exit_rtt_us
    }
}

/// Every best way to meet never-twice, by rising entry limit and falling exit limit.
///
/// A *watcher* is a country or an alliance, given as two lengths: how far it is from the entry side, and from the exit
/// side. Each side's function turns such a length into the longest time that stays short of it, if any does.
pub(crate) fn frontier(
    mut watchers: Vec<(AtLeast, AtLeast)>,
    entry_limit: impl Fn(AtLeast) -> Option<u32>,
    exit_limit: impl Fn(AtLeast) -> Option<u32>,
) -> Vec<LegLimits> {
    // A last watcher, on the exit side and out of the other's reach, stands for an entry side of any length.
    watchers.push((AtLeast::ENDLESS, AtLeast::ZERO));
    watchers.sort_unstable();

    // An entry side that stays short of one watcher can touch only those before it, so the exit side must miss those.
    let mut nearest = AtLeast::ENDLESS;
    let mut limits = Vec::new();
    for (from_entry, from_exit) in watchers {
        if from_exit < nearest {
            let both = entry_limit(from_entry).zip(exit_limit(nearest));
            limits.extend(both.map(|(entry_rtt_us, exit_rtt_us)| LegLimits { entry_rtt_us, exit_rtt_us }));
            nearest = from_exit;
        }
    }
    limits
}
