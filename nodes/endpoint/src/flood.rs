//! Noticing a flood of set-ups, for `alibi status` and the porch.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_net::clock;
use alibi_onion::relay::Source;

use crate::backend::Backend;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const WINDOW: Duration = Duration::from_secs(5);
/// More than the reporters of a busy instance bring about when it restarts. The alert for Prometheus has the same limit.
const FLOOD_PER_S: u64 = 500;

/// The set-ups that have lately come to no circuit.
#[derive(Default)]
pub struct FailedSetups {
    counts: VecDeque<(Stamp, u64)>,
    /// The listed relays, while those make a flood.
    pub relays: Option<Arc<HashSet<Source>>>,
}

/// Keeps [`FailedSetups::relays`], off the threads whose delays are timed.
pub async fn watch(backend: Arc<Backend>) {
    loop {
        alibi_rpc::next_beat(LOOK_EVERY).await;
        let is_flooded = backend.failed_setups.lock().flood_per_s(clock::now()).is_some();
        let relays =
            is_flooded.then(|| Vec::from_iter(backend.directory.view().entries.values().map(|it| it.peer().address)));
        let relays = relays.map(|addresses| Arc::new(addresses.into_iter().map(Source::from).collect()));
        backend.failed_setups.lock().relays = relays;
    }
}

impl FailedSetups {
    pub fn add(&mut self, now: Stamp, count: u64) {
        while self.counts.pop_front_if(|(at, _)| *at + WINDOW <= now).is_some() {}
        self.counts.extend((count > 0).then_some((now, count)));
    }

    /// How many fail a second, if that makes a flood.
    pub fn flood_per_s(&mut self, now: Stamp) -> Option<u64> {
        self.add(now, 0);
        Some(self.counts.iter().map(|(_, count)| count).sum::<u64>() / WINDOW.as_secs())
            .filter(|&rate| rate > FLOOD_PER_S)
    }
}
