//! What an endpoint knows of the directory replicas' clocks.
//!
//! A replica reads its clock after a call has left and before the answer has come, so each answer brackets how far that
//! clock is ahead of this one. Delay only widens a bracket.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_protocol::{ClockId, Lead, Leads};
use parking_lot::Mutex;

/// Two raw clocks drift apart by at most one part in this many.
const DRIFT_PART: i64 = 2_500;
/// A replica's clock is left out once others have been heard for this long without it.
const SILENT: Duration = Duration::from_secs(60);

/// A replica's answer.
#[derive(Debug, Clone, Copy)]
pub struct Comparison {
    pub clock: ClockId,
    /// Its raw clock.
    pub reading: Duration,
    pub sent: Stamp,
    pub arrived: Stamp,
}

impl Comparison {
    /// The least and the most by which that clock is ahead of the raw one here, in microseconds, if both have run since.
    fn bracket_us(&self, now: Stamp) -> [i64; 2] {
        let (reading_us, drift_us) =
            (self.reading.as_micros() as i64, (raw_us(now) - raw_us(self.sent)).abs() / DRIFT_PART + 2);
        [reading_us - raw_us(self.arrived) - drift_us, reading_us - raw_us(self.sent) + drift_us]
    }
}

fn raw_us(stamp: Stamp) -> i64 {
    (stamp.raw_ns / 1_000) as i64
}

/// Clones share what is known.
#[derive(Debug, Clone)]
pub struct Clocks(Arc<Mutex<Known>>);

#[derive(Debug)]
struct Known {
    own: ClockId,
    /// The latest of each replica.
    heard: BTreeMap<PublicKey, Comparison>,
}

impl Clocks {
    pub fn new(own: ClockId) -> Self {
        Self(Arc::new(Known { own, heard: BTreeMap::new() }.into()))
    }

    pub fn hear(&self, replica: PublicKey, answer: Comparison) {
        let mut known = self.0.lock();
        if known.heard.get(&replica).is_none_or(|latest| latest.sent <= answer.sent) {
            known.heard.insert(replica, answer);
        }
        known.heard.retain(|_, it| answer.sent < it.sent + SILENT);
    }

    /// What a welcome says. `None` until a replica has answered, and again after a suspend, which the raw clock misses.
    pub fn leads(&self, now: Stamp) -> Option<Leads> {
        let lead = |clock, [least_us, most_us]: [i64; 2]| Lead {
            clock,
            least_ms: (least_us - (now.asleep_ns / 1_000) as i64).div_euclid(1_000),
            doubt_ms: u32::try_from((most_us - least_us) / 1_000 + 2).unwrap_or(u32::MAX),
        };
        let known = self.0.lock();
        let replicas = known.heard.values().filter(|it| !now.slept_since(it.sent));
        let replicas = replicas.map(|it| lead(it.clock, it.bracket_us(now)));
        Some(Leads::from_iter([lead(known.own, [0, 0])].into_iter().chain(replicas))).filter(|it| it.all().len() > 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLICAS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

    fn at(ms: u64) -> Stamp {
        Stamp::default() + Duration::from_millis(ms)
    }

    /// From a replica whose clock is 7 s ahead, and which is 10 ms away on the way out and 30 ms on the way back.
    fn answer(replica: usize, sent_ms: u64) -> Comparison {
        let (clock, reading) = (ClockId([replica as u8 + 1; 8]), Duration::from_millis(sent_ms + 7_010));
        Comparison { clock, reading, sent: at(sent_ms), arrived: at(sent_ms + 40) }
    }

    #[test]
    fn a_lead_holds_the_true_one_whatever_the_delay_and_the_drift_since() {
        let clocks = Clocks::new(ClockId::default());
        assert_eq!(clocks.leads(at(0)), None);
        clocks.hear(REPLICAS[0], answer(0, 1_000));
        for (later_ms, drift_ms) in [(40, 0), (1_000_000, 400)] {
            let Lead { least_ms, doubt_ms, .. } = clocks.leads(at(1_000 + later_ms)).unwrap().all()[1];
            assert!(least_ms <= 6_970 - drift_ms && 7_010 + drift_ms <= least_ms + i64::from(doubt_ms));
            assert!(i64::from(doubt_ms) < 45 + 2 * drift_ms);
        }
    }

    #[test]
    fn a_replica_that_alone_is_silent_is_left_out_and_so_is_all_from_before_a_suspend() {
        let clocks = Clocks::new(ClockId::default());
        (0..2).for_each(|replica| clocks.hear(REPLICAS[replica], answer(replica, 0)));
        assert_eq!(clocks.leads(at(100_000)).unwrap().all().len(), 3);
        clocks.hear(REPLICAS[1], answer(1, 100_000));
        assert_eq!(clocks.leads(at(100_040)).unwrap().all().len(), 2);
        assert_eq!(clocks.leads(Stamp { asleep_ns: 1, ..at(100_040) }), None);
    }
}
