//! A replicated group, as its callers see it: whether it answers, and how soon.

use std::time::Duration;

use alibi_earth::NodeId;

use crate::host::Host;
use crate::network::Network;
use crate::queue::nanos;

const ELECTION: Duration = Duration::from_secs(1);
/// A synced write, on any disk.
pub const SYNC: Duration = Duration::from_millis(2);

pub struct Group {
    pub replicas: Vec<NodeId>,
    /// With the time that it takes to hear from a majority.
    pub leader: Option<(NodeId, Duration)>,
    elected_ns: u64,
}

impl Group {
    pub fn new(replicas: Vec<NodeId>) -> Self {
        Self { replicas, leader: None, elected_ns: 0 }
    }

    /// Call this after anything has started, stopped, been cut off or healed.
    pub fn review(&mut self, hosts: &[Host], network: &mut Network) {
        let (now_ns, old) = (network.queue.now_ns, self.leader.map(|(leader, _)| leader));
        let running = || self.replicas.iter().copied().filter(|&id| hosts[id as usize].is_running());
        let with_majority = |id| {
            let mut times: Vec<_> = running().filter_map(|other| network.round_trip(id, other)).collect();
            times.sort_unstable();
            Some((id, *times.get(self.replicas.len() / 2)?))
        };
        self.leader = running().filter(|&id| Some(id) == old).chain(running()).find_map(with_majority);
        if self.leader.map(|(leader, _)| leader) != old {
            self.elected_ns = now_ns + nanos(ELECTION);
        }
    }

    /// How long it has had no leader. One that is being elected is about to answer, and counts.
    pub fn leaderless_for(&self, network: &Network) -> Duration {
        let changed_ns = self.elected_ns.saturating_sub(nanos(ELECTION));
        self.leader.map_or(Duration::from_nanos(network.queue.now_ns - changed_ns), |_| Duration::ZERO)
    }

    /// How long a call takes that a majority must confirm. `None` if it would get no answer now.
    pub fn call(&self, caller: NodeId, network: &mut Network) -> Option<Duration> {
        let (leader, confirming) = self.leader.filter(|_| self.elected_ns <= network.queue.now_ns)?;
        Some(network.round_trip(caller, leader)? + confirming)
    }
}
