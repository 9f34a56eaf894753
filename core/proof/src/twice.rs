//! Never-twice: the pairs of leg times at which no one country can have carried both legs.

use serde::{Deserialize, Serialize};

use crate::{Alliance, AtLeast, Borders, Disc, Margin, Reason};

/// One way to meet never-twice: both legs at or under these round-trip times.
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
pub(crate) fn frontier(
    borders: &Borders,
    alliances: &[Alliance],
    margin: Margin,
    ends: [Disc; 2],
) -> Result<Vec<LegLimits>, Reason> {
    let [client, endpoint] = ends.map(|end| end.centre);
    let mut watchers = borders.watchers(client, endpoint).to_vec();
    for alliance in alliances {
        let region = borders.union(&alliance.members, &[])?;
        watchers.push((region.gap(client), region.gap(endpoint)));
    }
    // A last watcher, beside the endpoint and out of the client's reach, stands for an entry leg of any length.
    watchers.push((AtLeast::ENDLESS, AtLeast::ZERO));
    watchers.sort_unstable();

    // To touch a watcher, a timed exchange must go there and come back.
    let limit = |gap: AtLeast, end: Disc| margin.longest_short_of((gap - end.radius()) + (gap - end.radius()));
    // An entry leg that stays short of one watcher can touch only those before it, so the exit leg must miss those.
    let mut exit_gap = AtLeast::ENDLESS;
    let mut limits = Vec::new();
    for (from_client, from_endpoint) in watchers {
        if from_endpoint < exit_gap {
            let both = limit(from_client, ends[0]).zip(limit(exit_gap, ends[1]));
            limits.extend(both.map(|(entry_rtt_us, exit_rtt_us)| LegLimits { entry_rtt_us, exit_rtt_us }));
            exit_gap = from_endpoint;
        }
    }
    Ok(limits)
}
