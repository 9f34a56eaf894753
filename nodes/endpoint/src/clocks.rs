//! What an endpoint knows of the directory replicas' clocks, and by them, whether its own has stopped.
//!
//! A replica reads its clock after a call has left and before the answer has come, so each answer brackets how far that
//! clock is ahead of this one. Delay only widens a bracket. One that lies wholly above an earlier one shows a stop.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::View;
use alibi_protocol::{ClockId, Lead, Leads};
use parking_lot::Mutex;

use crate::Directory;

/// Two raw clocks drift apart by at most one part in this many.
const DRIFT_PART: i64 = 2_500;
/// A replica's clock is forgotten once others have been heard for this long without it.
const SILENT: Duration = Duration::from_secs(60);
/// The tightest bracket is kept for this long, and a stop must exceed it by this much more than drift.
const KEPT: Duration = Duration::from_secs(2);
const LEAST_STOP_US: i64 = 1_000;
/// Answers wait this long for a majority, in which a broken connection can be made again. Then they leave unchecked, or
/// a lease would be of no use.
const PATIENCE: Duration = Duration::from_secs(2);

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
    replicas: Vec<PublicKey>,
    heard: BTreeMap<PublicKey, Heard>,
    /// When a stop was last found.
    stopped: Option<Stamp>,
}

#[derive(Debug)]
struct Heard {
    latest: Comparison,
    /// The one of late that leaves its clock the least lead.
    ceiling: Comparison,
}

/// What is known of stops.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Check {
    /// When the last was found. Nothing that was timed across it, or before it, can be relied on.
    pub stopped: Option<Stamp>,
    /// A majority has shown no later one before this moment. `None` while none is in reach.
    pub until: Option<Stamp>,
}

/// A copy of the directory whose reads count only if they began after a stop was found, since nothing tells an earlier one's age.
pub(crate) struct SinceStop<'a, D>(pub &'a D, pub Option<Stamp>);

impl<D: Directory> Directory for SinceStop<'_, D> {
    fn read_begun(&self) -> Option<Stamp> {
        self.0.read_begun().filter(|begun| Some(*begun) >= self.1)
    }

    fn view(&self) -> impl Deref<Target = View> {
        self.0.view()
    }
}

impl Clocks {
    pub fn new(own: ClockId) -> Self {
        Self(Arc::new(Known { own, replicas: Vec::new(), heard: BTreeMap::new(), stopped: None }.into()))
    }

    /// Says whose majority counts.
    pub fn follow(&self, replicas: Vec<PublicKey>) {
        self.0.lock().replicas = replicas;
    }

    pub fn hear(&self, replica: PublicKey, answer: Comparison) {
        let mut known = self.0.lock();
        // A call that spans a stop may show any part of it.
        if known.stopped.is_some_and(|found| answer.sent < found) {
            return;
        }
        let [least_us, most_us] = answer.bracket_us(answer.arrived);
        let mut heard = Heard { latest: answer, ceiling: answer };
        match known.heard.get(&replica) {
            Some(earlier) if answer.sent < earlier.latest.sent => return,
            Some(&Heard { ceiling, .. }) if ceiling.clock == answer.clock => {
                let [_, ceiling_us] = ceiling.bracket_us(answer.arrived);
                if least_us > ceiling_us + LEAST_STOP_US {
                    let lost_ms = (least_us - ceiling_us) / 1_000;
                    tracing::warn!(lost_ms, "this machine's clocks were stopped, so its circuits are ended");
                    (known.own, known.stopped) = (known.own.after_stop(), Some(answer.arrived));
                    known.heard.clear();
                } else if ceiling_us < most_us && answer.sent < ceiling.sent + KEPT {
                    heard.ceiling = ceiling;
                }
            }
            _ => {}
        }
        known.heard.insert(replica, heard);
        known.heard.retain(|_, it| answer.sent < it.latest.sent + SILENT);
    }

    /// Whether any replica has answered a call that left after this moment.
    pub fn has_heard_since(&self, moment: Stamp) -> bool {
        self.0.lock().heard.values().any(|it| it.latest.sent > moment)
    }

    pub fn check(&self, now: Stamp) -> Check {
        let known = self.0.lock();
        let begun = || known.replicas.iter().filter_map(|replica| Some(known.heard.get(replica)?.latest.sent));
        let has_majority = |sent: &Stamp| 2 * begun().filter(|other| other >= sent).count() > known.replicas.len();
        let until = begun().filter(has_majority).max().max(known.stopped.filter(|_| !known.replicas.is_empty()));
        Check { stopped: known.stopped, until: until.filter(|until| now < *until + PATIENCE) }
    }

    /// What a welcome says. `None` until a replica has answered, and again after a suspend, which the raw clock misses.
    pub fn leads(&self, now: Stamp) -> Option<Leads> {
        let lead = |clock, [least_us, most_us]: [i64; 2]| Lead {
            clock,
            least_ms: (least_us - (now.asleep_ns / 1_000) as i64).div_euclid(1_000),
            doubt_ms: u32::try_from((most_us - least_us) / 1_000 + 2).unwrap_or(u32::MAX),
        };
        let known = self.0.lock();
        let latest = || known.heard.values().map(|it| it.latest).filter(|it| !now.slept_since(it.sent));
        let newest = latest().map(|it| it.sent).max()?;
        // A clock may have stood still since it was read. One that alone is silent would only make her position older.
        let replicas = latest().filter(|it| newest < it.sent + PATIENCE);
        let replicas =
            replicas.map(|it| lead(it.clock, [it.reading.as_micros() as i64 - raw_us(now), it.bracket_us(now)[1]]));
        Some(Leads::from_iter([lead(known.own, [0, 0])].into_iter().chain(replicas)))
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
    fn a_lead_holds_the_true_one_whatever_the_delay_and_any_drift_or_stop_of_the_replica_since() {
        let clocks = Clocks::new(ClockId::default());
        assert_eq!(clocks.leads(at(0)), None);
        clocks.hear(REPLICAS[0], answer(0, 1_000));
        for (later_ms, drift_ms) in [(40, 0), (1_000_000, 400)] {
            let Lead { least_ms, doubt_ms, .. } = clocks.leads(at(1_000 + later_ms)).unwrap().all()[1];
            assert!(least_ms <= 7_010 - later_ms as i64 && 7_010 + drift_ms <= least_ms + i64::from(doubt_ms));
            assert!(i64::from(doubt_ms) < 5 + later_ms as i64 + drift_ms);
        }
    }

    /// The same, after this clock has stood still for so long.
    fn after_a_stop(replica: usize, sent_ms: u64, stop_ms: u64) -> Comparison {
        Comparison { reading: answer(replica, sent_ms + stop_ms).reading, ..answer(replica, sent_ms) }
    }

    #[test]
    fn a_stop_longer_than_a_call_is_found_once_and_renames_the_clock() {
        for (stop_ms, is_found) in [(0, false), (40, false), (42, true), (3_600_000, true)] {
            let clocks = Clocks::new(ClockId::default());
            (0..2).for_each(|replica| clocks.hear(REPLICAS[replica], answer(replica, 0)));
            // A slow answer must not widen what is known.
            clocks.hear(REPLICAS[0], Comparison { sent: at(1), ..answer(0, 50) });
            clocks.hear(REPLICAS[0], after_a_stop(0, 100, stop_ms));
            clocks.hear(REPLICAS[1], answer(1, 10));
            (0..2).for_each(|replica| clocks.hear(REPLICAS[replica], after_a_stop(replica, 200, stop_ms)));
            assert_eq!(clocks.check(at(300)).stopped, is_found.then_some(at(140)), "{stop_ms}");
            assert_eq!(clocks.leads(at(300)).unwrap().own() != ClockId::default(), is_found);
        }
    }

    struct ReadAt(Stamp);

    impl Directory for ReadAt {
        fn read_begun(&self) -> Option<Stamp> {
            Some(self.0)
        }

        fn view(&self) -> impl Deref<Target = View> {
            Box::<View>::default()
        }
    }

    #[test]
    fn one_replica_in_reach_keeps_a_paused_endpoint_from_serving_by_its_old_roster() {
        let clocks = Clocks::new(ClockId::default());
        let serves = |read_ms| {
            crate::leases::knows_roster(&SinceStop(&ReadAt(at(read_ms)), clocks.check(at(900)).stopped), at(900))
        };
        clocks.hear(REPLICAS[0], answer(0, 100));
        assert!(serves(0));
        clocks.hear(REPLICAS[0], after_a_stop(0, 200, 3_600_000));
        assert!(!serves(0) && serves(300));
    }

    #[test]
    fn no_delay_drift_restart_or_stop_of_a_replica_looks_like_one() {
        use rand::{Rng, SeedableRng};
        let (clocks, mut random) = (Clocks::new(ClockId::default()), rand::rngs::StdRng::seed_from_u64(1));
        for sent_ms in (0..1_000_000).step_by(100) {
            let [out_ms, back_ms] = [(); 2].map(|()| random.random_range(0..3u64) * random.random_range(0..500u64));
            let (boot, read_ms) = (sent_ms / 300_000, sent_ms + out_ms);
            let reading =
                Duration::from_millis(boot * 1_000_000 + read_ms - read_ms.saturating_sub(500_000).min(9_000));
            let (clock, reading) = (ClockId([boot as u8; 8]), reading + reading / 2_500);
            clocks.hear(REPLICAS[0], Comparison { clock, reading, sent: at(sent_ms), arrived: at(read_ms + back_ms) });
        }
        assert_eq!(clocks.check(at(0)).stopped, None);
    }

    #[test]
    fn a_check_reaches_as_far_as_a_majority_has_answered_and_is_waited_for_only_so_long() {
        let clocks = Clocks::new(ClockId::default());
        clocks.follow(vec![REPLICAS[0], REPLICAS[1], PublicKey([3; 32])]);
        clocks.hear(REPLICAS[0], answer(0, 500));
        assert_eq!(clocks.check(at(600)).until, None);
        clocks.hear(REPLICAS[1], answer(1, 100));
        assert_eq!([600, 2_099, 2_100].map(|ms| clocks.check(at(ms)).until), [Some(at(100)), Some(at(100)), None]);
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
