//! How many messages a client lets out in a crowd, and which she refuses at once.
//!
//! She joins a *crowd* when her endpoint [advises a share](alibi_onion::crowd) and she has lately met a queue herself, and
//! leaves it when that advice ends. So a queue that is only hers limits nothing, and nor does one that is only others'.
//!
//! In a crowd she sends that share of her usual rate, and a little more. Her usual rate then rises with what she sends, but
//! does not fall, lest a cut feed itself. So light senders gain on the heaviest, as the share falls to make room for them.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::crowd::Advice;
use rand::Rng;

use super::queues::REMEMBERED;
use crate::turn::Turn;

/// The time over which her usual rate is taken, and the little more.
const USUAL_S: f32 = 16.0;
const MORE_PER_S: f32 = 0.3;
/// The messages that may leave together, beside a quarter of a second's.
const AT_ONCE: f32 = 2.0;
const MOST_DEBT: f32 = 0.7;
/// How long a message waits in a crowd, unless it is her newest.
const PATIENCE: Duration = Duration::from_millis(500);
/// She *overflows* while her messages are refused at least this often. Each then leaves or is refused at once, since another
/// will be in time for the next turn.
const STEADY_GAP: Duration = Duration::from_millis(200);
/// Once a crowd is over, clients build the standbys that they have put off over this time. All at once would queue again.
const STANDBYS_OVER: Duration = Duration::from_secs(30);
/// After her program was stopped, she keeps to this share for so many times as long, up to this.
const AFTER_A_STALL: (f32, u32, Duration) = (1.5, 4, Duration::from_secs(4));

#[derive(Debug, Default)]
pub struct Door {
    updated: Stamp,
    /// The messages that she has taken in her usual time, and how much of that time has passed since the first.
    taken: f32,
    seconds: f32,
    /// Those that she had taken when she joined the crowd.
    least_taken: f32,
    /// Those that may leave now, if there is a limit. Below zero it is a debt.
    cells: f32,
    advice: Advice,
    is_advice_new: bool,
    heeds_until: Stamp,
    stalled_until: Stamp,
    refused_at: Option<Stamp>,
    /// When she last heard that she is in a crowd, and for how long after that she builds no standby.
    crowded_at: Option<Stamp>,
    standby_wait: Duration,
}

impl Door {
    fn share_in_a_crowd(&self, now: Stamp) -> Option<f32> {
        self.advice.share().filter(|_| now < self.heeds_until)
    }

    pub fn is_in_a_crowd(&self, now: Stamp) -> bool {
        self.share_in_a_crowd(now).is_some()
    }

    pub fn affords_standby(&self, now: Stamp) -> bool {
        !self.is_in_a_crowd(now) && self.crowded_at.is_none_or(|then| then + self.standby_wait <= now)
    }

    /// Whether her endpoint's latest word was of a queue that many share.
    pub fn is_queue_shared(&self) -> bool {
        self.advice.is_queued
    }

    /// Whether that word has come since this was last asked, with a limit.
    pub fn take_news_of_a_queue(&mut self) -> bool {
        std::mem::take(&mut self.is_advice_new) && self.advice.is_queued && self.advice.share().is_some()
    }

    /// The messages a second to which she keeps, if there is a limit.
    fn limit(&self, now: Stamp) -> Option<f32> {
        let share = self.share_in_a_crowd(now).or((now < self.stalled_until).then_some(AFTER_A_STALL.0))?;
        Some(share * (self.taken / self.seconds.max(1.0) + MORE_PER_S))
    }

    fn update(&mut self, now: Stamp) {
        let seconds = now.at_least_since(self.updated).as_secs_f32();
        if seconds == 0.0 {
            return;
        }
        self.cells = self.limit(now).map_or(AT_ONCE, |per_s| (self.cells + seconds * per_s).min(AT_ONCE + per_s / 4.0));
        let kept = (-seconds / USUAL_S).exp();
        self.seconds = if self.taken > 0.0 { self.seconds * kept + USUAL_S * (1.0 - kept) } else { 0.0 };
        if !self.is_in_a_crowd(now) {
            self.least_taken = self.taken * kept;
        }
        (self.taken, self.updated) = ((self.taken * kept).max(self.least_taken), now);
    }

    /// How long until so many more may have left.
    pub fn wait_for(&self, cells: f32, now: Stamp) -> Duration {
        self.limit(now).map_or(Duration::ZERO, |per_s| Duration::from_secs_f32((cells - self.cells).max(0.0) / per_s))
    }

    pub fn advised(&mut self, advice: Advice, now: Stamp) {
        self.is_advice_new = true;
        if self.is_in_a_crowd(now) {
            (self.crowded_at, self.heeds_until) = (Some(now), now + REMEMBERED);
        }
        if advice != self.advice {
            self.update(now);
            self.advice = advice;
        }
    }

    pub fn met_queue(&mut self, turn: &mut Turn) {
        self.update(turn.now);
        self.heeds_until = turn.now + REMEMBERED;
        if self.standby_wait.is_zero() && self.advice.share().is_some() {
            self.standby_wait = turn.shared.random.random_range(Duration::ZERO..STANDBYS_OVER);
        }
        // What all have saved up would leave together, and fill the queue again.
        if self.is_queue_shared() {
            self.cells = self.cells.min(turn.shared.random.random_range(0.0..1.0));
        }
    }

    /// Takes word that the program was kept from running. All that fell due meanwhile would leave at once.
    pub fn stalled(&mut self, time: Duration, now: Stamp) {
        self.update(now);
        self.stalled_until = now + (AFTER_A_STALL.1 * time).min(AFTER_A_STALL.2);
        self.cells = self.cells.min(1.0);
    }

    /// Takes word that the queue is her own link's, or a full relay's, which does its own shedding.
    pub fn lift(&mut self) {
        (self.heeds_until, self.stalled_until) = Default::default();
    }

    /// Takes a message, behind so many that wait. Returns whether it is to wait too. A lone one does, unless she overflows.
    /// One that is refused counts toward her usual rate too, while she has no circuit or the rate is still being learnt.
    pub fn admits(&mut self, waiting: usize, has_circuit: bool, now: Stamp) -> bool {
        self.update(now);
        let wait = self.wait_for(1.0 + waiting as f32, now);
        let is_soon =
            if self.overflows(now) { waiting == 0 && wait.is_zero() } else { waiting == 0 || wait <= PATIENCE };
        let admits = is_soon || !self.is_in_a_crowd(now);
        if !admits {
            self.refused(now);
        }
        self.taken += f32::from(admits || !has_circuit || self.seconds < USUAL_S / 2.0);
        admits
    }

    pub fn refused(&mut self, now: Stamp) {
        self.refused_at = Some(now);
    }

    /// Whether she was overflowing when she offered a message.
    pub fn overflows(&self, offered: Stamp) -> bool {
        self.is_in_a_crowd(offered) && self.refused_at.is_some_and(|then| then < offered && offered < then + STEADY_GAP)
    }

    /// How long a message may wait while a newer one does, if she is in a crowd.
    pub fn patience(&self, now: Stamp) -> Option<Duration> {
        self.is_in_a_crowd(now).then_some(PATIENCE)
    }

    /// Whether a message may leave. If not, there will be a turn when one may.
    pub fn allows(&mut self, turn: &mut Turn) -> bool {
        self.update(turn.now);
        let wait = self.wait_for(1.0, turn.now);
        let ends = if self.is_in_a_crowd(turn.now) { self.heeds_until } else { self.stalled_until };
        wait < Duration::from_millis(1) || turn.reached(ends.min(turn.now + wait))
    }

    /// Takes word that so many cells have left. No debt holds her up for long.
    pub fn spend(&mut self, cells: f32, now: Stamp) {
        if cells > 0.0 {
            self.update(now);
            self.cells = (self.cells - cells).max(-MOST_DEBT);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::DriverState;

    /// Offers so many messages a second for some seconds. Returns how many left, and the longest that one waited.
    fn offer(door: &mut Door, per_s: u64, seconds: std::ops::Range<u64>) -> (u64, Duration) {
        let shared = &mut DriverState::new(Vec::new(), StdRng::seed_from_u64(1));
        let (mut waiting, mut left, mut longest) = (std::collections::VecDeque::new(), 0, Duration::ZERO);
        for ms in 1_000 * seconds.start..1_000 * seconds.end {
            let turn = &mut Turn::new(at(0) + Duration::from_millis(ms), shared);
            if ms % (1_000 / per_s) == 0 && door.admits(waiting.len(), true, turn.now) {
                waiting.push_back(turn.now);
            }
            // Each reply has the advice.
            door.advised(door.advice, turn.now);
            while let Some(since) = waiting.pop_front_if(|_| door.allows(turn)) {
                door.spend(1.0, turn.now);
                (left, longest) = (left + 1, longest.max(turn.now.at_least_since(since)));
            }
        }
        (left, longest)
    }

    fn at(seconds: u64) -> Stamp {
        Stamp::default() + Duration::from_secs(seconds)
    }

    /// One who has sent so many a second for 30 s.
    fn door(per_s: u64, share: Option<f32>, has_met_a_queue: bool) -> Door {
        let (mut door, shared) = (Door::default(), &mut DriverState::new(Vec::new(), StdRng::seed_from_u64(1)));
        offer(&mut door, per_s, 0..30);
        door.advised(Advice::new(share, false), at(30));
        if has_met_a_queue {
            door.met_queue(&mut Turn::new(at(30), shared));
        }
        door
    }

    #[test]
    fn only_advice_and_a_queue_of_her_own_together_limit_her() {
        let sent = |share, has_met| offer(&mut door(5, share, has_met), 40, 30..35).0;
        assert_eq!([sent(None, true), sent(Some(1.0), false)], [200; 2]);
        assert!((25..32).contains(&sent(Some(1.0), true)));
    }

    #[test]
    fn in_a_crowd_her_excess_is_refused_at_once_and_the_rest_soon_leave() {
        let (left, longest) = offer(&mut door(5, Some(1.0), true), 40, 30..40);
        assert!(left > 50 && longest <= PATIENCE + Duration::from_millis(10), "{left}, {longest:?}");
    }

    #[test]
    fn a_lone_message_waits_for_its_turn_under_any_advice() {
        let mut door = door(1, Some(0.01), true);
        assert!(offer(&mut door, 1, 30..70).0 > 4 && door.admits(0, true, at(70)) && !door.admits(3, true, at(70)));
    }

    #[test]
    fn once_a_crowd_is_over_it_builds_its_standbys_a_few_at_a_time() {
        let shared = &mut DriverState::new(Vec::new(), StdRng::seed_from_u64(1));
        let waits_s = Vec::from_iter((0..600).map(|_| {
            let mut door = Door::default();
            door.advised(Advice::new(Some(1.0), true), at(0));
            door.met_queue(&mut Turn::new(at(0), shared));
            (1..40).for_each(|second| door.advised(Advice::new(Some(1.2), false), at(second)));
            assert!(!door.affords_standby(at(40)));
            door.advised(Advice::default(), at(40));
            assert!(!door.is_in_a_crowd(at(40)));
            (0..=30).find(|seconds| door.affords_standby(at(40 + seconds))).unwrap()
        }));
        assert!((0..=30).all(|second| waits_s.iter().filter(|&&it| it == second).count() < 60));
    }

    #[test]
    fn light_senders_gain_on_heavy_ones() {
        let [light, heavy] = [1, 20].map(|per_s| offer(&mut door(per_s, Some(0.85), true), 40, 30..80).0);
        assert!(light > 50 && heavy < 20 * 50 * 9 / 10, "{light}, {heavy}");
    }

    #[test]
    fn a_cut_does_not_feed_itself() {
        let mut door = door(20, Some(0.5), true);
        offer(&mut door, 20, 30..90);
        assert!(offer(&mut door, 20, 90..100).0 >= 80);
        door.advised(Advice::new(Some(1.0), false), at(100));
        assert!(offer(&mut door, 20, 100..105).0 >= 80);
    }

    #[test]
    fn she_heeds_a_limit_for_as_long_as_she_hears_of_it_and_the_next_only_after_another_queue() {
        let mut door = door(5, Some(1.0), true);
        offer(&mut door, 5, 30..130);
        assert!(door.is_in_a_crowd(at(130)) && !door.is_in_a_crowd(at(141)));
        door.advised(Advice::default(), at(130));
        door.advised(Advice::new(Some(1.0), true), at(141));
        assert!(!door.is_in_a_crowd(at(141)));
    }
}
