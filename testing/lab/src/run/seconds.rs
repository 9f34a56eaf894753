//! What each second of a run cost. An upset lasts a few of them, and so hardly shows in the run's totals.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::stage::Stage;
use crate::stage::meters::Unused;
use crate::timeline::Timeline;

/// What an untagged datagram is for, by the low half of its first byte. The onion's packets give their kind there.
const CAUSES: [&str; 16] = [
    "setup", "setup", "control", "control", "setup", "pings", "pings", "watch", "watch", "setup", "ways", "ways",
    "other", "other", "other", "other",
];

/// How much each meter grew in each second of the scored time. Those of several hosts add up.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Seconds(BTreeMap<String, Vec<f64>>);

impl Seconds {
    /// Returns when the scored time's last whole second is over.
    pub fn watch(stage: &Stage, timeline: Timeline) -> Self {
        let count = stage.world.settings.duration_s as usize;
        timeline.sleep_until(0.0);
        let (mut seconds, mut before) = (Self::default(), read(stage));
        for second in 0..count {
            timeline.sleep_until((second + 1) as f64);
            let now = read(stage);
            for (meter, total) in &now {
                // A process that has ended takes its waits with it.
                let grown = (total - before.get(meter).unwrap_or(&0.0)).max(0.0);
                seconds.0.entry(meter.clone()).or_insert_with(|| vec![0.0; count])[second] = grown;
            }
            before = now;
        }
        seconds
    }

    pub fn merge(&mut self, other: Self) {
        for (meter, more) in other.0 {
            let own = self.0.entry(meter).or_insert_with(|| vec![0.0; more.len()]);
            own.iter_mut().zip(more).for_each(|(own, more)| *own += more);
        }
    }
}

/// Only meters that are cheap to read, even with thousands of relays.
fn read(stage: &Stage) -> BTreeMap<String, f64> {
    let (traffic, unused, mut meters) = (stage.earth.traffic(), Unused::so_far(), BTreeMap::new());
    let causes = [("payload", traffic.payload), ("calls", traffic.calls), ("dropped", traffic.dropped)];
    for (cause, count) in CAUSES.into_iter().zip(traffic.untagged).chain(causes) {
        *meters.entry(format!("packets.{cause}")).or_default() += count as f64;
    }
    meters.extend(stage.processes.cpu().into_iter().map(|(role, cpu)| (format!("cpu_s.{role}"), cpu.as_secs_f64())));
    let times = [
        ("clients_queued_s", stage.processes.spent_by("client").queued_s),
        ("earth_late_s", traffic.late_ns as f64 / 1e9),
        ("earth_spare_s", traffic.spare_ns as f64 / 1e9),
        ("idle_s", unused.idle_s),
        ("stolen_s", unused.stolen_s),
    ];
    meters.extend(times.map(|(meter, seconds)| (meter.to_owned(), seconds)));
    meters
}
