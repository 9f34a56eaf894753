//! Keeps a world's disk faults within what the promises cover, however slowly replicas catch up.
//!
//! Events run by the clock, so on a busy machine a second disk could go before the first has been refilled. Waiting
//! for it could last for ever, since it may need a peer that a later event brings back. So the event is skipped.
//! That must not hide a replica that never catches up, so a run fails unless all have by its end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use alibi_earth::NodeId;
use alibi_replica::Phase;
use anyhow::ensure;

use crate::stage::Stage;
use crate::stage::cast::Part;
use crate::timeline::Timeline;

/// Before this, an answer might come from the process that another host is about to kill.
const DYING_S: f64 = 1.0;
/// How long a replica may take to catch up once every fault is over.
const CATCHING_UP: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct BadDisks {
    /// The replicas that lost their disk, and when, that have not since been seen to have caught up.
    since_s: BTreeMap<NodeId, f64>,
    pub skipped: usize,
}

impl BadDisks {
    /// Forgets those that have caught up. Call it before each fault, which may put them out of reach.
    pub fn review(&mut self, stage: &Stage, now_s: f64) {
        self.since_s.retain(|&id, &mut since_s| {
            let caught_up = |status: &alibi_replica::Status| matches!(status.phase, Phase::Following | Phase::Leading);
            now_s < since_s + DYING_S || stage.first_replica(&[id], caught_up).is_none()
        });
    }

    /// Waits for this host's replicas to catch up, once every fault is over. Other hosts answer for their own.
    pub fn await_none(&mut self, stage: &Stage, timeline: Timeline) -> anyhow::Result<()> {
        let start = Instant::now();
        self.since_s.retain(|&id, _| stage.is_here(id));
        loop {
            self.review(stage, timeline.now_s());
            let Some(&id) = self.since_s.keys().next() else { return Ok(()) };
            let (name, logs) = (&stage.cast.member(id).name, stage.logs().display());
            ensure!(start.elapsed() < CATCHING_UP, "{name} never caught up after losing its disk; see {logs}");
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// Whether a replica may lose its disk now and leave a majority of its group with good ones. If so, it has.
    pub fn admit(&mut self, stage: &Stage, id: NodeId, now_s: f64) -> bool {
        let shard = |id| match stage.cast.member(id).part {
            Part::Log { shard, .. } => Some(shard),
            _ => None,
        };
        let others = self.since_s.keys().filter(|&&other| other != id && shard(other) == shard(id)).count();
        let admitted = 2 * (others + 1) < stage.world.settings.infrastructure.replicas;
        if admitted {
            self.since_s.insert(id, now_s);
        } else if stage.is_here(id) {
            self.skipped += 1;
        }
        admitted
    }
}
