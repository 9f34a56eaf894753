//! What an endpoint knows of the directory replicas' clocks, and by them, whether its own has stopped.
//!
//! A replica reads its clock after a call has left and before the answer has come, so each answer brackets how far that
//! clock is ahead of this one. Delay only widens a bracket. One that lies wholly above an earlier one is a *gain*: this
//! clock has stopped, or that one has leapt. A gain is taken for a stop unless a majority shows none.
//!
//! That majority may have stopped too, and a circuit ages her position by the leads in its welcome. So those allow each
//! clock some *leeway*, and one that gains more ends the circuits, whatever the others show.

use std::collections::{BTreeMap, BTreeSet};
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
/// The tightest bracket is kept for this long, and a stop must exceed it by this much more than drift.
const KEPT: Duration = Duration::from_secs(2);
const LEAST_STOP_US: i64 = 1_000;
/// Answers wait this long for a majority, in which a broken connection can be made again. Then they leave unchecked, or
/// a lease would be of no use.
const PATIENCE: Duration = Duration::from_secs(2);
/// Rounds of calls are further apart than this only if the process was kept from running.
const STALL: Duration = Duration::from_millis(500);
/// A clock that uses its leeway up gets twice as much, so a fast one ends circuits ever more seldom. It is back at this
/// once it keeps time, so long after the last stop.
const LEEWAY_US: i64 = 10_000_000;
const PROBATION: Duration = Duration::from_secs(60);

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

    fn has_gained_on(&self, earlier: &Self) -> bool {
        self.bracket_us(self.arrived)[0] > earlier.bracket_us(self.arrived)[1] + LEAST_STOP_US
    }
}

fn raw_us(stamp: Stamp) -> i64 {
    (stamp.raw_ns / 1_000) as i64
}

/// Clones share what is known.
#[derive(Debug, Clone)]
pub struct Clocks(Arc<Mutex<Known>>);

#[derive(Debug, Default)]
struct Known {
    own: ClockId,
    /// The operator's word that this clock never stops.
    is_steady: bool,
    replicas: Vec<PublicKey>,
    heard: BTreeMap<PublicKey, Heard>,
    /// Those that had shown no gain when a stop was found, until they answer again.
    set_aside: BTreeMap<PublicKey, Heard>,
    /// When each replica last answered, if only to refuse.
    reached: BTreeMap<PublicKey, Stamp>,
    /// When the latest round of calls began, and the first since a stall.
    rounds: Option<[Stamp; 2]>,
    /// The replicas that the welcome of some open circuit did not name, if it named no majority.
    left_out: BTreeSet<PublicKey>,
    /// When a stop was last found, and the moment before which a majority has shown no later one.
    stopped: Option<Stamp>,
    until: Option<Stamp>,
}

#[derive(Debug)]
struct Heard {
    latest: Comparison,
    /// The one of late that leaves its clock the least lead.
    ceiling: Comparison,
    /// When that clock was first heard.
    since: Stamp,
    /// When it last showed a gain, until a majority has shown none since. Meanwhile it checks nothing.
    gained: Option<Stamp>,
    limit: Limit,
}

impl Heard {
    /// Whether welcomes wait for it, once it is set aside.
    fn is_awaited(&self, now: Stamp) -> bool {
        now < self.latest.arrived + PATIENCE
    }
}

/// The most that a clock may lead by. It rises only by drift until a stop is found, so no open circuit was told less.
#[derive(Debug, Clone, Copy)]
struct Limit {
    lowest: Comparison,
    leeway_us: i64,
}

impl Limit {
    fn lead_us(&self, now: Stamp) -> i64 {
        self.lowest.bracket_us(now)[1] + self.leeway_us
    }

    fn is_passed_by(&self, answer: &Comparison) -> bool {
        answer.bracket_us(answer.arrived)[0] > self.lead_us(answer.arrived)
    }

    fn after(self, answer: Comparison, stopped: Option<Stamp>) -> Self {
        let is_on_probation = stopped.is_some_and(|found| answer.sent < found + PROBATION);
        let lowered = Self { lowest: answer, leeway_us: if is_on_probation { self.leeway_us } else { LEEWAY_US } };
        if answer.bracket_us(answer.arrived)[1] <= self.lowest.bracket_us(answer.arrived)[1] { lowered } else { self }
    }
}

impl Known {
    /// The latest moment that a majority has reached.
    fn by_majority(&self, moment: impl Fn(&PublicKey) -> Option<Stamp>) -> Option<Stamp> {
        let moments = || self.replicas.iter().filter_map(&moment);
        moments().filter(|it| 2 * moments().filter(|other| other >= it).count() > self.replicas.len()).max()
    }

    /// Whether answers wait. A majority that refuses this endpoint its clocks is in reach, and so may one be
    /// that it has not been asking.
    fn awaits_majority(&self, now: Stamp) -> bool {
        let reached = self.by_majority(|replica| self.reached.get(replica).copied());
        reached.is_some_and(|at| now < at + PATIENCE)
            || self.rounds.is_some_and(|[latest, first]| latest + STALL < now || now < first + PATIENCE)
    }

    /// Whether circuits can outlive a gain that may be a stop.
    fn gives_leeway(&self) -> bool {
        !self.is_steady && self.replicas.len() > 2
    }

    /// Takes the gains for a stop once no majority can speak against them, or none has in time.
    fn settle(&mut self, now: Stamp) {
        let Some(gained) = self.heard.values().filter_map(|it| it.gained).min() else { return };
        let others = self.replicas.len().saturating_sub(self.heard.values().filter(|it| it.gained.is_some()).count());
        let is_overdue = self.until.unwrap_or(gained) + PATIENCE <= now || !self.awaits_majority(now);
        if 2 * others <= self.replicas.len() || is_overdue {
            tracing::warn!("this machine's clocks were stopped, so its circuits are ended");
            self.stop(now);
        }
    }

    fn stop(&mut self, now: Stamp) {
        (self.own, self.stopped, self.until) = (self.own.renamed(0), Some(now), Some(now));
        self.left_out.clear();
        self.set_aside.extend(self.heard.extract_if(.., |_, it| it.gained.take().is_none()));
        self.heard.values_mut().for_each(|it| it.limit.lowest = it.latest);
    }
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
        Self(Arc::new(Known { own, ..Known::default() }.into()))
    }

    /// For a new process, which cannot know whether this clock has stopped since an earlier one named it.
    pub fn starting(own: ClockId) -> Self {
        Self::new(own.renamed(rand::random()))
    }

    /// Takes word that these replicas are being called, and whether this endpoint is listed as steady.
    pub fn begin_round(&self, replicas: Vec<PublicKey>, is_steady: bool, now: Stamp) {
        let mut known = self.0.lock();
        let first = known.rounds.filter(|[latest, _]| now <= *latest + STALL).map_or(now, |[_, first]| first);
        known.rounds = Some([now, first]);
        (known.replicas, known.is_steady) = (replicas, is_steady);
    }

    /// Takes a replica's refusal, which is what a revoked endpoint gets.
    pub fn refused(&self, replica: PublicKey, now: Stamp) {
        self.0.lock().reached.insert(replica, now);
    }

    pub fn hear(&self, replica: PublicKey, answer: Comparison) {
        let known = &mut *self.0.lock();
        known.reached.insert(replica, answer.arrived);
        // A call that spans a stop may show any part of it.
        if known.stopped.is_some_and(|found| answer.sent < found) {
            return;
        }
        // Those that the welcome named may have stopped with her, and this one may have run.
        if known.left_out.contains(&replica) {
            tracing::warn!(%replica, "circuits opened before that replica had answered, so they are ended");
            known.stopped = Some(answer.arrived);
            known.left_out.clear();
        }
        // A clock that shows none across that stop can speak against the next gain at once. One that shows it starts anew,
        // unless circuits may have opened without it.
        let has_kept_time = |it: &Heard| it.ceiling.clock == answer.clock && !answer.has_gained_on(&it.ceiling);
        let aside = known.set_aside.remove_entry(&replica);
        known.heard.extend(aside.filter(|(_, it)| has_kept_time(it) || !it.is_awaited(answer.arrived)));
        let limit = Limit { lowest: answer, leeway_us: LEEWAY_US };
        let mut heard = Heard { latest: answer, ceiling: answer, since: answer.arrived, gained: None, limit };
        if let Some(&Heard { latest, ceiling, since, gained, limit }) = known.heard.get(&replica) {
            if answer.sent < latest.sent {
                return;
            }
            let is_same = ceiling.clock == answer.clock;
            // A new boot's clock was at zero no sooner than the old one was last read.
            let earlier = if is_same { ceiling } else { Comparison { reading: Duration::ZERO, ..latest } };
            let [ceiling_us, most_us] = [earlier, answer].map(|it| it.bracket_us(answer.arrived)[1]);
            (heard.since, heard.gained) = (if is_same { since } else { heard.since }, gained);
            if answer.has_gained_on(&earlier) {
                heard.gained = (!known.is_steady).then_some(answer.arrived);
            } else if is_same && ceiling_us < most_us && answer.sent < ceiling.sent + KEPT {
                heard.ceiling = ceiling;
            }
            if is_same && known.gives_leeway() {
                heard.limit = limit.after(answer, known.stopped);
            }
        }
        if heard.limit.is_passed_by(&answer) {
            tracing::warn!(%replica, "this machine's clocks were stopped or that replica's is fast, so circuits are ended");
            (heard.gained, heard.limit.leeway_us) = (Some(answer.arrived), 2 * heard.limit.leeway_us);
            known.heard.insert(replica, heard);
            return known.stop(answer.arrived);
        }
        known.heard.insert(replica, heard);
        // A clock that was first heard after the last check cannot speak against a gain.
        let is_in_doubt = known.heard.values().any(|it| it.gained.is_some());
        let is_clean = |it: &&Heard| it.gained.is_none() && (!is_in_doubt || Some(it.since) <= known.until);
        let clean = |replica: &PublicKey| known.heard.get(replica).filter(is_clean).map(|it| it.latest.sent);
        known.until = known.until.max(known.by_majority(clean));
        known.heard.values_mut().for_each(|it| _ = it.gained.take_if(|at| Some(*at) < known.until));
        known.settle(answer.arrived);
    }

    /// Whether any replica has answered a call that left after this moment, and no gain from before that is in doubt.
    pub fn has_heard_since(&self, moment: Stamp) -> bool {
        let known = self.0.lock();
        let is_settled = known.until > Some(moment) || known.heard.values().all(|it| it.gained.is_none());
        is_settled && known.heard.values().any(|it| it.latest.sent > moment)
    }

    pub fn check(&self, now: Stamp) -> Check {
        let mut known = self.0.lock();
        known.settle(now);
        Check { stopped: known.stopped, until: known.awaits_majority(now).then(|| known.until.unwrap_or_default()) }
    }

    /// What a welcome says. `None` until a replica has answered, or a majority while one is in reach, since a minority may
    /// have stopped. So it is after a suspend, which the raw clock misses. After a stop it waits for all that it heard of late.
    /// It names every replica that has been heard since, so one that ran ages her position though it is out of reach.
    pub fn leads(&self, now: Stamp) -> Option<Leads> {
        let lead = |clock, [least_us, most_us]: [i64; 2]| Lead {
            clock,
            least_ms: (least_us - (now.asleep_ns / 1_000) as i64).div_euclid(1_000),
            doubt_ms: u32::try_from((most_us - least_us) / 1_000 + 2).unwrap_or(u32::MAX),
        };
        let mut known = self.0.lock();
        let is_awake = |it: &&Heard| !now.slept_since(it.latest.sent);
        let newest = known.heard.values().filter(is_awake).map(|it| it.latest.sent).max()?;
        // A clock may have stood still since it was read, so a floor from a silent one would only make her position older.
        let is_in_reach = |it: &&Heard| newest < it.latest.sent + PATIENCE;
        let in_reach = || known.heard.values().filter(is_awake).filter(is_in_reach);
        let silent =
            known.replicas.iter().filter_map(|it| known.heard.get(it)).filter(|it| is_awake(it) && !is_in_reach(it));
        let lacks_majority = 2 * in_reach().count() <= known.replicas.len() && known.awaits_majority(now);
        if lacks_majority || known.set_aside.values().any(|it| it.is_awaited(now)) {
            return None;
        }
        let of_replica = |Heard { latest, limit, .. }: &Heard| {
            let most_us = latest.bracket_us(now)[1];
            let most_us = if known.gives_leeway() { most_us.max(limit.lead_us(now)) } else { most_us };
            lead(latest.clock, [latest.reading.as_micros() as i64 - raw_us(now), most_us])
        };
        let leads = Leads::from_iter([lead(known.own, [0, 0])].into_iter().chain(in_reach().map(of_replica)));
        let leads = leads.with_silent(silent.map(of_replica));
        let Known { replicas, heard, left_out, .. } = &mut *known;
        let unnamed = Vec::from_iter(replicas.iter().filter(|it| !heard.contains_key(it)));
        if 2 * unnamed.len() >= replicas.len() {
            left_out.extend(unnamed);
        }
        Some(leads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLICAS: [PublicKey; 3] = [PublicKey([1; 32]), PublicKey([2; 32]), PublicKey([3; 32])];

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
            let reading = Duration::from_millis(
                read_ms - boot * 300_000 - read_ms.saturating_sub(500_000).min(9_000) * u64::from(boot == 1),
            );
            let (clock, reading) = (ClockId([boot as u8; 8]), reading + reading / 2_500);
            clocks.hear(REPLICAS[0], Comparison { clock, reading, sent: at(sent_ms), arrived: at(read_ms + back_ms) });
        }
        assert_eq!(clocks.check(at(0)).stopped, None);
    }

    #[test]
    fn a_check_reaches_as_far_as_a_majority_has_answered_and_is_waited_for_only_so_long() {
        let clocks = Clocks::new(ClockId::default());
        let until = |ms| {
            clocks.begin_round(REPLICAS.into(), false, at(ms));
            clocks.check(at(ms)).until
        };
        until(0);
        clocks.hear(REPLICAS[0], answer(0, 300));
        assert_eq!(until(400), Some(at(0)));
        clocks.hear(REPLICAS[1], answer(1, 100));
        assert!([800, 1_200, 1_700, 2_139].into_iter().all(|ms| until(ms) == Some(at(100))));
        assert_eq!(until(2_140), None);
    }

    #[test]
    fn time_in_which_the_process_was_kept_from_asking_is_no_silence_of_the_replicas() {
        let clocks = following(false);
        assert_eq!(clocks.check(at(5_000)).until, Some(at(900)));
        for ms in (5_000..=7_000).step_by(100) {
            clocks.begin_round(REPLICAS.into(), false, at(ms));
            assert_eq!(clocks.check(at(ms)).until.is_some(), ms < 7_000);
        }
    }

    /// Has those replicas answer ten times a second from then on, each with its clock so much further ahead.
    fn run(
        clocks: &Clocks,
        ms: std::ops::Range<u64>,
        replicas: &[usize],
        gain_ms: impl Fn(usize, u64) -> u64,
    ) -> Check {
        for (sent_ms, &replica) in ms.clone().step_by(100).flat_map(|ms| replicas.iter().map(move |it| (ms, it))) {
            clocks.hear(REPLICAS[replica], after_a_stop(replica, sent_ms, gain_ms(replica, sent_ms)));
        }
        clocks.check(at(ms.end))
    }

    fn following(is_steady: bool) -> Clocks {
        let clocks = Clocks::new(ClockId::default());
        clocks.begin_round(REPLICAS.into(), is_steady, at(0));
        run(&clocks, 0..1_000, &[0, 1, 2], |_, _| 0);
        clocks
    }

    #[test]
    fn one_replicas_fast_clock_costs_nothing_and_nor_do_all_at_a_steady_endpoint() {
        for (is_steady, fast) in [(false, 0..1), (false, 2..3), (true, 0..3)] {
            let check =
                run(&following(is_steady), 1_000..9_000, &[0, 1, 2], |it, ms| ms * u64::from(fast.contains(&it)));
            assert_eq!(check, Check { stopped: None, until: Some(at(8_900)) });
        }
    }

    /// The first is fast and beside it, so it gains again before the others have answered twice.
    #[test]
    fn a_fast_clock_that_answers_first_ends_circuits_once_after_a_start_and_once_as_it_passes_its_leeway() {
        let (clocks, mut stops) = (Clocks::new(ClockId::default()), Vec::new());
        for ms in (0..300_000).step_by(100) {
            clocks.begin_round(REPLICAS.into(), false, at(ms));
            clocks.hear(REPLICAS[0], Comparison { arrived: at(ms + 1), ..after_a_stop(0, ms, ms / 20) });
            (1..3).for_each(|replica| clocks.hear(REPLICAS[replica], answer(replica, ms)));
            stops.extend(clocks.check(at(ms + 50)).stopped.map(|found| found.raw_ns / 1_000_000_000));
        }
        stops.dedup();
        assert_eq!((stops, clocks.check(at(300_000)).until), (vec![2, 203], Some(at(299_900))));
    }

    #[test]
    fn after_a_stop_welcomes_wait_for_every_replica_and_no_circuit_outlasts_the_return_of_one_that_they_left_out() {
        for (replicas, named) in [(&[0, 1, 2][..], [3, 3]), (&[0, 1], [0, 2]), (&[0], [0, 1])] {
            let clocks = following(false);
            let named_by = |ms: std::ops::Range<u64>| {
                ms.clone().step_by(100).for_each(|ms| clocks.begin_round(REPLICAS.into(), false, at(ms)));
                run(&clocks, ms.clone(), replicas, |_, _| 70_000);
                clocks.leads(at(ms.end)).map_or(0, |leads| leads.all().len() - 1)
            };
            assert_eq!([named_by(1_000..1_200), named_by(1_200..3_200)], named);
            let stopped = run(&clocks, 3_200..9_000, &[0, 1, 2], |_, _| 70_000).stopped;
            assert_eq!(stopped.is_some_and(|found| at(3_200) < found && found < at(3_500)), replicas.len() < 3);
            assert_eq!(clocks.leads(at(9_000)).unwrap().all().len(), 4);
        }
    }

    #[test]
    fn a_first_welcome_waits_for_a_majority_unless_none_is_in_reach() {
        for (replicas, first_ms) in [(&[0, 1][..], 0), (&[0], 2_000)] {
            let clocks = Clocks::new(ClockId::default());
            let welcomes = |&ms: &u64| {
                clocks.begin_round(REPLICAS.into(), false, at(ms));
                run(&clocks, ms..ms + 1, replicas, |_, _| 0);
                clocks.leads(at(ms + 40)).is_some()
            };
            assert_eq!((0..9_000).step_by(100).find(welcomes), Some(first_ms));
        }
    }

    #[test]
    fn a_welcome_in_a_cut_still_gives_the_most_that_the_silent_replicas_read() {
        let clocks = following(false);
        run(&clocks, 1_000..4_000, &[0, 1, 2], |it, _| 70_000 * u64::from(it != 0));
        for ms in (4_000..9_000).step_by(100) {
            clocks.begin_round(REPLICAS.into(), false, at(ms));
            run(&clocks, ms..ms + 1, &[0], |_, _| 0);
        }
        let leads = clocks.leads(at(9_000)).unwrap();
        assert_eq!((leads.in_reach().len(), leads.all().len()), (2, 4));
        assert!(leads.all()[2..].iter().all(|it| it.least_ms + i64::from(it.doubt_ms) >= 77_010));
        // Their return costs nothing.
        let stopped = clocks.check(at(9_000)).stopped;
        assert_eq!(run(&clocks, 9_000..12_000, &[0, 1, 2], |it, _| 70_000 * u64::from(it != 0)).stopped, stopped);
    }

    #[test]
    fn a_circuit_whose_welcome_named_no_majority_ends_as_another_replica_answers() {
        for (first, opens, ends) in
            [(&[0][..], true, true), (&[0], false, false), (&[0, 1], true, false), (&[0, 1, 2], true, false)]
        {
            let clocks = Clocks::new(ClockId::default());
            (0..3_000).step_by(100).for_each(|ms| clocks.begin_round(REPLICAS.into(), false, at(ms)));
            run(&clocks, 0..3_000, first, |_, _| 0);
            assert!(!opens || clocks.leads(at(3_000)).is_some());
            let check = run(&clocks, 3_000..4_000, &[0, 1, 2], |_, _| 0);
            assert_eq!(check.stopped, ends.then_some(at(3_040)));
            let leads = clocks.leads(at(4_000)).unwrap();
            assert_eq!((leads.own(), leads.in_reach().len()), (ClockId::default(), 4));
        }
    }

    #[test]
    fn so_it_does_if_that_replica_was_set_aside_for_a_gain_that_it_does_not_show() {
        let clocks = following(false);
        (1_000..6_000).step_by(100).for_each(|ms| clocks.begin_round(REPLICAS.into(), false, at(ms)));
        let gain = |replica, _| 500 * u64::from(replica == 0);
        assert!(run(&clocks, 1_000..6_000, &[0], gain).stopped.is_some());
        assert_eq!(clocks.leads(at(6_000)).unwrap().all().len(), 2);
        assert_eq!(run(&clocks, 6_000..7_000, &[0, 1, 2], gain).stopped, Some(at(6_040)));
    }

    #[test]
    fn each_start_gives_the_same_clock_a_new_name() {
        let [one, other] = [(); 2].map(|()| Clocks::starting(ClockId([1; 8])).0.lock().own);
        assert!(one != other && one.is_same_clock(other));
    }

    #[test]
    fn a_replica_that_stopped_with_it_hides_no_stop_whether_or_not_the_third_answers() {
        let stop = |replica, _| 500 * u64::from(replica != 0);
        assert_eq!(run(&following(false), 1_000..1_100, &[0, 1, 2], stop).stopped, Some(at(1_040)));
        let clocks = following(false);
        assert!(run(&clocks, 1_000..2_500, &[0, 1], stop).until.is_some_and(|until| until <= at(1_000)));
        assert!(!clocks.has_heard_since(at(1_100)));
        assert!(run(&clocks, 2_500..3_100, &[0, 1], stop).stopped.is_some());
    }

    #[test]
    fn no_circuit_outlives_its_welcomes_leads_though_a_majority_stopped_with_it() {
        for (pause_ms, every_ms) in [(100_000, 50_000), (9_000, 20_000), (300, 1_000), (5, 100)] {
            let (clocks, mut told) = (following(false), (None, i64::MAX));
            for ms in (1_000..400_000).step_by(100) {
                let lost_ms = ms / every_ms * pause_ms;
                let stopped = run(&clocks, ms..ms + 1, &[0, 1, 2], |it, _| lost_ms * u64::from(it == 2)).stopped;
                let Some(leads) = clocks.leads(at(ms + 40)) else {
                    assert_eq!(stopped, Some(at(ms + 40)), "no circuit opens until the next round");
                    continue;
                };
                let Lead { least_ms, doubt_ms, .. } = *leads.all().last().unwrap();
                // She allows for drift, and no call shows less than its own length.
                let (most_ms, drift_ms) = (least_ms + i64::from(doubt_ms), ms as i64 / DRIFT_PART);
                told = (stopped, (most_ms - drift_ms).min(if stopped == told.0 { told.1 } else { i64::MAX }));
                assert!(7_000 + lost_ms as i64 <= told.1 + drift_ms + 40, "{pause_ms} at {ms}");
            }
        }
    }

    #[test]
    fn a_clock_that_stays_fast_ends_circuits_ever_more_seldom_and_one_leap_costs_nothing_lasting() {
        let clocks = following(false);
        let minute =
            |n: u64| run(&clocks, n * 60_000 + 1_000..n * 60_000 + 61_000, &[0, 1, 2], |it, ms| [0, 0, ms / 20][it]);
        let mut stops = Vec::from_iter((0..60).filter_map(|n| minute(n).stopped));
        stops.dedup();
        assert_eq!(Vec::from_iter(stops.iter().map(|it| it.raw_ns / 60_000_000_000)), [3, 10, 23, 50]);

        let clocks = following(false);
        let check = run(&clocks, 1_000..62_000, &[0, 1, 2], |it, _| [0, 0, 100_000][it]);
        assert_eq!(check.stopped, Some(at(1_040)));
        assert!(clocks.leads(at(62_000)).unwrap().all().iter().all(|it| it.doubt_ms < 10_200));
    }

    /// The first answer of a machine that has been up for so long.
    fn rebooted(sent_ms: u64, up_ms: u64) -> Comparison {
        Comparison { clock: ClockId([9; 8]), reading: Duration::from_millis(up_ms), ..answer(0, sent_ms) }
    }

    #[test]
    fn replicas_that_were_rebooted_meanwhile_hide_no_stop() {
        for (sent_ms, up_ms, is_found) in [(1_000, 20_000, true), (21_000, 20_000, false)] {
            let clocks = following(false);
            REPLICAS.into_iter().for_each(|replica| clocks.hear(replica, rebooted(sent_ms, up_ms)));
            assert_eq!(clocks.check(at(sent_ms + 50)).stopped.is_some(), is_found);
        }
        // One stopped with it, and one has only just come up.
        let clocks = following(false);
        for ms in (1_000..3_100).step_by(100) {
            run(&clocks, ms..ms + 1, &[0, 1], |replica, _| 500 * replica as u64);
            clocks.hear(REPLICAS[2], rebooted(ms, ms - 1_000));
        }
        assert!(clocks.check(at(3_100)).stopped.is_some());
    }

    #[test]
    fn an_endpoint_that_the_replicas_refuse_never_answers_unchecked() {
        let clocks = following(false);
        for ms in (1_000..40_000).step_by(100) {
            REPLICAS.into_iter().for_each(|replica| clocks.refused(replica, at(ms)));
            assert_eq!(clocks.check(at(ms)).until, Some(at(900)));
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
