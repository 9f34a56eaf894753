//! Congestion control for thousands of clients who each send too seldom to learn much by themselves.
//!
//! A client's cell says when it left. So her endpoint sees which cells were held up, and learns within a tenth of a second
//! of a queue that many circuits share. Its own cells then tell each client what *share* of her usual rate to send.
//!
//! Only a queue that threatens proofs begins a limit, or takes the whole rate below what is usually carried. Slighter delays
//! come first as a network fills, so they stop the share's growth short of the next such queue.
//!
//! All of this is advice, and enters no round trip's times. See `journal/the-endpoint-sees-the-crowd.md`.

use std::time::Duration;

use alibi_base::Stamp;
use serde::{Deserialize, Serialize};

/// Two clocks drift apart by less than one part in this many.
const DRIFT_PART: u32 = 2_000;
/// A delay under this that so many votes in a row have had is their route's.
const SHIFT: (u32, u8) = (100_000, 3);
/// A full network goes on delivering. So if no cell at all comes for this long, those that then come late met a stall.
const SILENCE: Duration = Duration::from_millis(200);
/// A poll closes once it is this old and has so many votes. Each circuit has one.
const QUORUMS: [(Duration, u32); 2] = [(Duration::from_millis(100), 12), (Duration::from_millis(700), 4)];
/// A poll that lacks its quorum for this long shows that there is no crowd.
const LONGEST_POLL: Duration = Duration::from_secs(3);
/// The parts of a poll's votes that may be late while the share grows, and that show a queue.
const LATE_PART: f32 = 0.2;
const QUEUED_PART: f32 = 0.3;
/// The times over which the late part, the rate of cells and their usual rate are taken.
const LATELY_S: f32 = 0.3;
const RATE_S: f32 = 0.5;
const USUAL_S: f32 = 8.0;
/// A queue takes the share down to this at once. It then stays for the time that clients take to hear of it.
const FIRST_SHARE: f32 = 1.0;
const SETTLING_S: f32 = 1.5;
/// It stays above the first of these, and the limit ends at the second.
const SHARES: [f32; 2] = [0.4, 3.9];
const SHARE_UNIT: f32 = 1.0 / 64.0;
/// How fast it grows each second while no vote is late, and how much faster for each second that the network has been clear.
const GROWTH: f32 = 0.012;
const HASTE: f32 = 0.002;
/// How fast it falls at most.
const FALL: f32 = 0.06;
/// How fast it grows for each part of the usual rate that is unused, once a queue has been gone for so long.
const RECOVERY: f32 = 2.0;
const DRAINED_S: f32 = 1.0;
/// What is held back from the share while every vote is late, so that the queue drains.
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
    /// Past this it is *late*, which her link's jitter does not explain.
    pub jitter_us: u16,
    /// Past this it is *queued*, and its proof is in danger.
    pub slack_us: u16,
}

/// What an endpoint tells its clients.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// Zero is no limit.
    share: u8,
    /// Whether many circuits are queued just now.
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
    /// The least that her cells' times have been behind their arrivals, as of the latest.
    least: Option<(u32, Stamp)>,
    /// The delay that its latest late votes have had, and how many.
    level: (u32, u8),
    /// The latest poll that it has voted in.
    poll: Option<u32>,
}

impl Voter {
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
    fn is_late(&mut self, delay_us: u32, jitter_us: u32) -> bool {
        let (level_us, count) = self.level;
        self.level = match delay_us > jitter_us {
            true if level_us.abs_diff(delay_us) <= jitter_us / 2 && delay_us < SHIFT.0 => (level_us, count + 1),
            true => (delay_us, 1),
            false => (0, 0),
        };
        if self.level.1 == SHIFT.1 {
            self.least.iter_mut().for_each(|(least_us, _)| *least_us = least_us.wrapping_add(delay_us));
            self.level = (0, 0);
        }
        self.level.1 > 0
    }
}

#[derive(Default)]
struct Poll {
    number: u32,
    opened: Stamp,
    cells: u32,
    votes: u32,
    late: u32,
    queued: u32,
}

/// What all of an endpoint's circuits show.
#[derive(Default)]
pub(crate) struct Crowd {
    /// When the latest cell came, and when the latest silence began and ended.
    heard: Stamp,
    silence: [Stamp; 2],
    poll: Poll,
    /// The part of the votes that were late, lately.
    late: f32,
    /// Whether the latest poll showed a queue, and how long ago one last did.
    is_queued: bool,
    drained_s: f32,
    /// The cells a second, now and usually.
    rate: f32,
    usual_rate: f32,
    limit: Option<Limit>,
}

struct Limit {
    share: f32,
    age_s: f32,
    /// For how long few votes have been late.
    clear_s: f32,
}

/// Moves a mean that remembers about `over_s` toward a value that has held for so many seconds.
fn follow(mean: &mut f32, value: f32, seconds: f32, over_s: f32) {
    *mean += (value - *mean) * (seconds / over_s).min(1.0);
}

impl Crowd {
    pub fn hear(&mut self, voter: &mut Voter, Sent { at_us, tolerance }: Sent, now: Stamp) {
        if self.heard + SILENCE < now {
            self.silence = [self.heard, now];
        }
        self.heard = self.heard.max(now);
        let delay_us = voter.delay_us(at_us, now).filter(|&delay_us| !self.was_stalled(delay_us, now));
        let poll = &mut self.poll;
        poll.cells += 1;
        if let Some(delay_us) = delay_us
            && voter.poll.replace(poll.number) != Some(poll.number)
        {
            let is_late = voter.is_late(delay_us, tolerance.jitter_us.into());
            poll.votes += 1;
            poll.late += u32::from(is_late);
            poll.queued += u32::from(is_late && delay_us > tolerance.slack_us.into());
        }
        let age = now.at_least_since(poll.opened);
        let has_quorum = QUORUMS.iter().any(|&(least_age, votes)| age >= least_age && poll.votes >= votes);
        if has_quorum || age >= LONGEST_POLL {
            let next = Poll { number: poll.number.wrapping_add(1), opened: now, ..Poll::default() };
            let Poll { cells, votes, late, queued, .. } = std::mem::replace(poll, next);
            let [late, queued] = [late, queued].map(|count| if has_quorum { count as f32 / votes as f32 } else { 0.0 });
            self.count(cells, late, queued > QUEUED_PART, age.as_secs_f32());
        }
    }

    /// Whether the latest silence covers over half of a delay that ends now.
    fn was_stalled(&self, delay_us: u32, now: Stamp) -> bool {
        let delay = Duration::from_micros(delay_us.into());
        let [began, ended] = self.silence.map(|then| now.at_least_since(then).min(delay));
        began.saturating_sub(ended) > delay / 2
    }

    fn count(&mut self, cells: u32, late: f32, is_queued: bool, seconds: f32) {
        // One poll's queue may have been a stall.
        let stands = std::mem::replace(&mut self.is_queued, is_queued) && is_queued;
        self.drained_s = if is_queued { 0.0 } else { self.drained_s + seconds };
        follow(&mut self.late, late, seconds, LATELY_S);
        follow(&mut self.rate, cells as f32 / seconds, seconds, RATE_S);
        // Slight delays may have nothing to do with the load, so they must not wear the usual rate down.
        if self.late < LATE_PART || is_queued || self.limit.is_none() {
            follow(&mut self.usual_rate, cells as f32 / seconds, seconds, USUAL_S);
        }
        if stands && self.limit.as_ref().is_none_or(|limit| limit.share > FIRST_SHARE) {
            self.limit = Some(Limit { share: FIRST_SHARE, age_s: 0.0, clear_s: 0.0 });
        }
        let Some(limit) = &mut self.limit else { return };
        let excess = self.late / LATE_PART - 1.0;
        (limit.age_s, limit.clear_s) =
            (limit.age_s + seconds, if excess < 0.0 { limit.clear_s + seconds } else { 0.0 });
        let steering = match excess {
            ..0.0 => -excess * (GROWTH + HASTE * limit.clear_s),
            _ if limit.age_s < SETTLING_S => 0.0,
            _ => -FALL * (excess / 2.0).min(1.0),
        };
        // A few clients' rate varies by its root.
        let unused = (0.95 - (self.rate + self.rate.sqrt()) / self.usual_rate).max(0.0);
        let recovery = if self.drained_s > DRAINED_S { RECOVERY * unused } else { 0.0 };
        limit.share = (limit.share * ((steering + recovery) * seconds).exp()).max(SHARES[0]);
        self.limit.take_if(|limit| limit.share > SHARES[1]);
    }

    pub fn advice(&self) -> Advice {
        Advice::new(self.limit.as_ref().map(|limit| limit.share * (1.0 - DRAINING * self.late)), self.is_queued)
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
            let voters = Vec::from_iter((0..circuits).map(|_| Voter::default()));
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
        assert!(scene.run(6.0, |_| 0..100) > Some(0.7) && !scene.crowd.advice().is_queued);
        assert_eq!(scene.run(50.0, |_| 0..100), None);
    }

    #[test]
    fn a_few_circuits_limit_nobody_however_late_they_say_they_are() {
        assert_eq!(Scene::new(300).run(20.0, |circuit| if circuit < 30 { 50_000..900_000 } else { 0..100 }), None);
        assert_eq!(Scene::new(3).run(20.0, |_| 50_000..900_000), None);
    }

    /// The endpoint does not know whose a circuit is.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_one_reporter_with_a_third_of_the_circuits_limits_nobody() {
        let share = Scene::new(300).run(20.0, |circuit| if circuit < 100 { 50_000..900_000 } else { 0..100 });
        assert_eq!(share, None, "a known issue");
    }

    /// As on a host that takes cores from the machine.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_limit_ends_under_delays_that_less_load_does_not_shorten() {
        let mut scene = Scene::new(300);
        assert!(scene.run(1.0, |_| 15_000..90_000).is_some());
        assert_eq!(scene.run(120.0, |_| 0..4_000), None, "a known issue");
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
        assert!(scene.run(120.0, |_| 0..9_000) > Some(0.75));
    }

    #[test]
    fn a_longer_route_for_all_is_soon_taken_for_no_queue() {
        let mut scene = Scene::new(300);
        assert!(scene.run(5.0, |_| 20_000..20_300) > Some(0.9) && !scene.crowd.advice().is_queued);
    }
}
