//! Congestion control for thousands of clients who each send too seldom to learn much by themselves.
//!
//! A client's cell says when it left. So her endpoint sees which cells were held up, and learns within a tenth of a second
//! of a queue that many reporters share. Its own cells then tell each client what *share* of her usual rate to send.
//!
//! Jitter and a host's stalls hold cells up too, however few there are. So the endpoint keeps a *floor*: the delay that it has
//! had with no limit, or that a deep cut has not shortened. Only what is over the floor is a queue.
//!
//! A queue cuts the share, and without one it grows ever faster until the limit ends.
//!
//! All of this is advice, and enters no round trip's times. See `journal/a-limit-that-ends.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use serde::{Deserialize, Serialize};

/// Two clocks drift apart by less than one part in this many.
const DRIFT_PART: u32 = 2_000;
/// A delay under this that so many votes in a row have had is their route's.
const SHIFT: (u32, u8) = (100_000, 3);
/// A full network goes on delivering. So if no cell at all comes for this long, those that then come late met a stall.
const SILENCE: Duration = Duration::from_millis(200);
/// A poll closes once it is this old and has so many votes. Each reporter has one.
const QUORUMS: [(Duration, usize); 2] = [(Duration::from_millis(100), 12), (Duration::from_millis(700), 4)];
/// A poll that lacks its quorum for this long shows that there is no crowd.
const LONGEST_POLL: Duration = Duration::from_secs(3);
/// A poll shows the delay that over this part of its votes have had.
const LATE_PART: f32 = 0.3;
/// The parts of a whole queue that it aims for, that clients are told of, and that a storm never lets up from.
/// Delays come first as a network fills, so the first stops the share's growth short of a whole one.
const LEVELS: [f32; 3] = [0.13, 0.3, 0.8];
/// The times over which it takes the queue, and the effect of a share.
const LATELY_S: f32 = 0.3;
const TRIAL_S: f32 = 3.0;
/// The times over which it takes the floor with no deep cut, and in a storm.
const FLOOR_S: [f32; 2] = [8.0, 60.0];
/// No higher floor leaves enough proofs to be worth keeping to.
const MOST_FLOOR: f32 = 3.0;
/// The least share, that below which a cut is deep, and that at which the limit ends.
const SHARES: [f32; 3] = [0.4, 0.85, 2.5];
const SHARE_UNIT: f32 = 1.0 / 64.0;
/// The most by which it grows and falls each second, as parts of itself.
const GROWTH: f32 = 0.2;
const FALL: f32 = 0.1;
/// What is held back from the share in a whole queue, so that it drains.
const DRAINING: f32 = 0.4;

/// When a client's cell left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// From any moment that stays the same for its circuit. It wraps.
    pub at_us: u32,
    pub tolerance: Tolerance,
}

/// How much longer than its circuit's quickest a cell may take to reach the endpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tolerance {
    /// Her link's jitter explains this much.
    pub jitter_us: u16,
    /// Past this its proof is in danger. Delays are counted in this unit.
    pub slack_us: u16,
}

/// What an endpoint tells its clients.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// Zero is no limit.
    share: u8,
    /// Whether many reporters are queued just now.
    pub is_queued: bool,
}

impl Advice {
    pub fn new(share: Option<f32>, is_queued: bool) -> Self {
        Self { share: share.map_or(0, |share| ((share / SHARE_UNIT).round() as u8).max(1)), is_queued }
    }

    /// How many times her usual rate each client may send, if there is a limit.
    pub fn share(self) -> Option<f32> {
        (self.share > 0).then(|| (f32::from(self.share) * SHARE_UNIT).max(SHARES[0] * (1.0 - DRAINING)))
    }
}

/// What an endpoint knows of one circuit's way to it.
#[derive(Default)]
pub(crate) struct Voter {
    /// Whose vote it casts. A guest has none.
    reporter: Option<PublicKey>,
    /// The least that her cells' times have been behind their arrivals, as of the latest.
    least: Option<(u32, Stamp)>,
    /// The delay that its latest late votes have had, and how many.
    level: (u32, u8),
}

impl Voter {
    pub fn new(reporter: Option<PublicKey>) -> Self {
        Self { reporter, ..Self::default() }
    }

    /// A circuit's first cell shows none.
    fn delay_us(&mut self, sent_us: u32, now: Stamp) -> Option<u32> {
        let behind_us = ((now.raw_ns / 1_000) as u32).wrapping_sub(sent_us);
        let (least_us, then) = self.least.replace((behind_us, now))?;
        let least_us = least_us.wrapping_add((now.at_least_since(then) / DRIFT_PART).as_micros() as u32);
        let delay_us = behind_us.wrapping_sub(least_us).cast_signed().max(0).cast_unsigned();
        self.least = Some((behind_us.wrapping_sub(delay_us), now));
        Some(delay_us)
    }

    /// A queue grows or drains, so a delay that stays the same is taken for the least from then on.
    fn unless_shift(&mut self, delay_us: u32, jitter_us: u32) -> u32 {
        let (level_us, count) = self.level;
        self.level = match delay_us > jitter_us {
            true if level_us.abs_diff(delay_us) <= jitter_us / 2 && delay_us < SHIFT.0 => (level_us, count + 1),
            true => (delay_us, 1),
            false => (0, 0),
        };
        if self.level.1 == SHIFT.1 {
            self.least.iter_mut().for_each(|(least_us, _)| *least_us = least_us.wrapping_add(delay_us));
            self.level = (0, 0);
            return 0;
        }
        delay_us
    }
}

#[derive(Default)]
struct Poll {
    opened: Stamp,
    /// The delay of each reporter's first cell.
    votes: BTreeMap<PublicKey, f32>,
}

/// What all of an endpoint's circuits show.
#[derive(Default)]
pub(crate) struct Crowd {
    /// When the latest cell came, and when the latest silence began and ended.
    heard: Stamp,
    silence: [Stamp; 2],
    poll: Poll,
    /// The delay that load does not cause.
    floor: f32,
    /// How much of a queue the latest poll showed, and the polls lately. The floor is 0, and a whole one is 1.
    latest: f32,
    queue: f32,
    /// How clear of a queue it has been for a while, from 0 to 1.
    calm: f32,
    share: Option<f32>,
}

/// Moves a mean that remembers about `over_s` toward a value that has held for so many seconds.
fn follow(mean: &mut f32, value: f32, seconds: f32, over_s: f32) {
    *mean += (value - *mean) * (seconds / over_s).min(1.0);
}

impl Crowd {
    pub fn hear(&mut self, voter: &mut Voter, Sent { at_us, tolerance }: Sent, now: Stamp) {
        let Some(reporter) = voter.reporter else { return };
        if self.heard + SILENCE < now {
            self.silence = [self.heard, now];
        }
        self.heard = self.heard.max(now);
        let delay_us = voter.delay_us(at_us, now).filter(|&delay_us| !self.was_stalled(delay_us, now));
        let poll = &mut self.poll;
        if let Some(delay_us) = delay_us {
            poll.votes.entry(reporter).or_insert_with(|| {
                voter.unless_shift(delay_us, tolerance.jitter_us.into()) as f32 / f32::from(tolerance.slack_us.max(1))
            });
        }
        let age = now.at_least_since(poll.opened);
        let has_quorum = QUORUMS.iter().any(|&(least_age, votes)| age >= least_age && poll.votes.len() >= votes);
        if has_quorum || age >= LONGEST_POLL {
            let Poll { votes, .. } = std::mem::replace(poll, Poll { opened: now, ..Poll::default() });
            let mut delays = Vec::from_iter(votes.into_values());
            let rank = (delays.len() as f32 * LATE_PART) as usize;
            let delay = if has_quorum { *delays.select_nth_unstable_by(rank, |a, b| b.total_cmp(a)).1 } else { 0.0 };
            self.count(delay, age.as_secs_f32());
        }
    }

    /// Whether the latest silence covers over half of a delay that ends now.
    fn was_stalled(&self, delay_us: u32, now: Stamp) -> bool {
        let delay = Duration::from_micros(delay_us.into());
        let [began, ended] = self.silence.map(|then| now.at_least_since(then).min(delay));
        began.saturating_sub(ended) > delay / 2
    }

    fn count(&mut self, delay: f32, seconds: f32) {
        let [aim, _, storm] = LEVELS;
        // A higher floor varies by more.
        let whole = 1.0 + 1.5 * self.floor;
        let earlier = std::mem::replace(&mut self.latest, ((delay - self.floor) / whole).min(1.0));
        follow(&mut self.queue, self.latest, seconds, LATELY_S);
        let clear = (1.0 - self.queue / aim).clamp(-1.0, 1.0);
        follow(&mut self.calm, clear.max(0.0), seconds, TRIAL_S);

        let over_s = match self.share {
            // What clients send to repair a storm's damage keeps it up for long after a cut.
            _ if self.queue > storm => FLOOR_S[1],
            Some(share) if share < SHARES[1] => TRIAL_S,
            // The share is steering by this delay, so the floor must not creep up to it.
            Some(_) if self.queue > 0.0 => f32::INFINITY,
            _ => FLOOR_S[0],
        };
        let delay = delay.min(self.floor + whole).min(MOST_FLOOR);
        follow(&mut self.floor, delay, seconds, over_s);

        // One poll's queue may have been a stall.
        if earlier.min(self.latest) >= 1.0 {
            (self.share, self.calm) = (Some(self.share.unwrap_or(1.0).min(1.0)), 0.0);
        }
        let steering = clear * if clear > 0.0 { GROWTH * self.calm } else { FALL };
        let share = self.share.map(|share| (share * (steering * seconds).exp()).max(SHARES[0]));
        self.share = share.filter(|&share| share < SHARES[2]);
    }

    pub fn advice(&self) -> Advice {
        let share = self.share.map(|share| share * (1.0 - DRAINING * self.queue.max(0.0)));
        // Clients spare a queue their probes, which only a crowd's is worth.
        Advice::new(share, share.is_some() && self.latest > LEVELS[1])
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Circuits that take turns to send, a cell each millisecond between them at a share of 1.
    struct Scene {
        crowd: Crowd,
        voters: Vec<Voter>,
        now: Stamp,
        random: StdRng,
    }

    impl Scene {
        fn new(circuits: usize) -> Self {
            Self::of(circuits, Some)
        }

        fn of(circuits: usize, reporter: fn(usize) -> Option<usize>) -> Self {
            let key = |number| PublicKey(StdRng::seed_from_u64(number as u64).random());
            let voters = Vec::from_iter((0..circuits).map(|circuit| Voter::new(reporter(circuit).map(key))));
            let mut scene =
                Self { crowd: Crowd::default(), voters, now: Stamp::default(), random: StdRng::seed_from_u64(1) };
            scene.run(30.0, |_| 0..100);
            scene
        }

        /// Returns the share at the end. Each circuit's clock is somewhere else, and half of them run slow.
        fn run(&mut self, seconds: f32, delay_us: impl Fn(usize) -> std::ops::Range<u32>) -> Option<f32> {
            let until = self.now + Duration::from_secs_f32(seconds);
            while self.now < until {
                let share = self.crowd.advice().share().unwrap_or(1.0).min(1.0);
                self.now = self.now + Duration::from_millis(1).div_f32(share);
                let (circuit, now_us) = (self.random.random_range(0..self.voters.len()), self.now.raw_ns / 1_000);
                let clock_us = (now_us - now_us / 3_000 * (circuit as u64 % 2) + 0x9e37_79b9 * circuit as u64) as u32;
                let at_us = clock_us.wrapping_sub(self.random.random_range(delay_us(circuit)));
                let tolerance = Tolerance { jitter_us: 2_000, slack_us: 10_000 };
                self.crowd.hear(&mut self.voters[circuit], Sent { at_us, tolerance }, self.now);
            }
            self.crowd.advice().share()
        }
    }

    #[test]
    fn a_shared_queue_is_told_of_at_once_and_cuts_the_share_until_it_is_gone() {
        let mut scene = Scene::new(300);
        let first = scene.run(0.35, |_| 15_000..90_000).unwrap();
        assert!(scene.crowd.advice().is_queued && (0.6..1.0).contains(&first), "{first}");
        assert!(scene.run(8.0, |_| 15_000..90_000) < Some(0.5));
        assert!(scene.run(6.0, |_| 0..100).is_none_or(|share| share > 0.7) && !scene.crowd.advice().is_queued);
        assert_eq!(scene.run(20.0, |_| 0..100), None);
    }

    #[test]
    fn a_few_circuits_limit_nobody_however_late_they_say_they_are() {
        assert_eq!(Scene::new(300).run(20.0, |circuit| if circuit < 30 { 50_000..900_000 } else { 0..100 }), None);
        assert_eq!(Scene::new(3).run(20.0, |_| 50_000..900_000), None);
    }

    #[test]
    fn one_reporter_or_guests_with_most_of_the_circuits_limit_nobody() {
        let share = |reporter| Scene::of(300, reporter).run(20.0, |it| if it < 250 { 50_000..900_000 } else { 0..100 });
        assert_eq!([share(|it| Some(it.max(249))), share(|it| (it >= 250).then_some(it))], [None; 2]);
        assert!(share(Some).is_some());
    }

    /// As on a host that takes cores from the machine.
    #[test]
    fn a_limit_ends_under_delays_that_less_load_does_not_shorten() {
        for (most_us, seconds) in [(4_000, 60.0), (12_000, 60.0), (40_000, 120.0)] {
            let mut scene = Scene::new(300);
            assert!(scene.run(1.0, |_| 15_000..90_000).is_some());
            assert_eq!(scene.run(seconds, |_| 0..most_us), None, "{most_us}");
            // A real queue on top of them begins the next.
            assert!(scene.run(0.5, |_| 150_000..400_000).is_some(), "{most_us}");
        }
    }

    #[test]
    fn a_storm_never_passes_for_the_floor() {
        assert!(Scene::new(300).run(120.0, |_| 100_000..900_000).is_some_and(|share| share < 0.3));
    }

    #[test]
    fn a_stall_and_delays_that_endanger_no_proof_begin_no_limit() {
        let mut scene = Scene::new(300);
        assert_eq!([scene.run(0.04, |_| 15_000..90_000), scene.run(20.0, |_| 0..9_000)], [None; 2]);
    }

    #[test]
    fn cells_that_a_silence_held_up_show_no_queue() {
        let mut scene = Scene::new(300);
        scene.now = scene.now + Duration::from_millis(1_500);
        assert_eq!(scene.run(0.35, |_| 1_000_000..1_500_000), None);
        assert!(!scene.crowd.advice().is_queued && scene.run(2.0, |_| 15_000..90_000).is_some());
    }

    #[test]
    fn slight_delays_do_not_wear_the_rate_down_after_a_queue() {
        let mut scene = Scene::new(300);
        scene.run(1.0, |_| 15_000..90_000);
        assert!(scene.run(120.0, |_| 0..9_000).is_none_or(|share| share > 0.75));
    }

    #[test]
    fn a_longer_route_for_all_is_soon_taken_for_no_queue() {
        let mut scene = Scene::new(300);
        assert!(scene.run(5.0, |_| 20_000..20_300).is_none_or(|share| share > 0.9) && !scene.crowd.advice().is_queued);
    }
}
