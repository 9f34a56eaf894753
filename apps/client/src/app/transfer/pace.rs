//! How fast bulk may flow on a circuit; no I/O.
//!
//! A queue at a relay spoils proofs long before it drops a cell, so the pace follows delay, and the delay that it
//! tolerates is a part of the proof's margin.

use std::time::Duration;

use crate::Outlook;
use tokio::time::Instant;

pub const CELL_BYTES: usize = 1024;
/// Rates are in cells a second.
const FIRST_RATE: f64 = 2_000.0;
/// Relays keep a fifth of their capacity free, so no queue is cured by going below this share of the first rate.
const LEAST_SHARE: f64 = 0.125;
const LEAST_CEILING: f64 = 128.0;
const GREATEST_RATE: f64 = 16_000.0;
/// The share of the slowest relay that one reporter takes.
const RELAY_SHARE: f64 = 0.5;
/// A standing queue may take this part of the margin, and no more than the longest.
const MARGIN_PARTS: u32 = 4;
const LONGEST_QUEUE: Duration = Duration::from_millis(10);
/// For never-twice alone, whose limits are on the first and last stages.
const USUAL_QUEUE: Duration = Duration::from_millis(1);
/// The pace changes only on round trips of this many cells in all, each begun since it last changed.
const SAMPLE_CELLS: usize = 96;
const EPOCHS_TO_SEE: u32 = 4;
const RISE_LIMITS: (f64, f64) = (0.01, 0.2);
/// Under the rate that any circuit starts at, it rises at least this fast: most falls that deep come of a stall.
const RECOVERY: f64 = 0.1;
/// The window allows for this many times the usual wait for a reply beyond the RTT, and for no more than the longest.
const WAIT_ALLOWANCE: f64 = 1.25;
const LONGEST_WAIT: Duration = Duration::from_millis(80);
/// The usual wait is an average over about this many replies.
const WAITS_AVERAGED: u32 = 16;
/// Cells in flight beyond what the pace calls for.
const SPARE_CELLS: usize = 32;
/// After this many round trips in a row that met no queue, a late one is taken for a stall and not for a queue.
const CALM: u32 = 3;
const FALL_AT_QUEUE: f64 = 0.8;
const FALL_AT_LATE: f64 = 0.6;

#[derive(Debug, Clone)]
pub struct Pace {
    rate: f64,
    ceiling: f64,
    /// With the wait for a cue.
    rtt: Duration,
    allowance: Duration,
    /// The best time of a bulk round trip on this circuit. That is its worst cell's, so no probe's would do.
    unqueued: Duration,
    /// How much longer than the RTT a bulk reply usually takes: its cells' turns, and the service's time.
    wait: Duration,
    /// How many of the latest bulk round trips met no queue.
    calm: u32,
    /// When it last answered a late round trip. Those that began before show nothing new, whatever circuit they left by.
    answered: Instant,
    epoch: Epoch,
}

/// What was seen since the pace last changed.
#[derive(Debug, Clone)]
struct Epoch {
    began: Instant,
    cells: usize,
    least: Duration,
    held_back: bool,
}

impl Epoch {
    fn new(began: Instant) -> Self {
        Self { began, cells: 0, least: Duration::MAX, held_back: false }
    }
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        let (rtt, allowance, unqueued) = (Duration::ZERO, USUAL_QUEUE, Duration::MAX);
        Self {
            rate: FIRST_RATE,
            ceiling: FIRST_RATE,
            rtt,
            allowance,
            unqueued,
            wait: LONGEST_WAIT,
            calm: 0,
            answered: now,
            epoch: Epoch::new(now),
        }
    }

    pub fn change_circuit(&mut self, outlook: &Outlook, now: Instant) {
        let margin = outlook.max_rtt.map(|limit| limit.saturating_sub(outlook.rtt));
        self.allowance = margin.map_or(USUAL_QUEUE, |margin| LONGEST_QUEUE.min(margin / MARGIN_PARTS));
        (self.ceiling, self.rtt, self.unqueued) = (ceiling(outlook), outlook.rtt + outlook.cue, Duration::MAX);
        self.set(self.rate.min(FIRST_RATE), now);
    }

    /// The time for each cell.
    pub fn gap(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.rate)
    }

    /// The cells that keep the circuit busy at this pace, and few more: a stall or a dead relay spoils all that is
    /// in flight, and all that leaves before the window is full.
    pub fn window(&self) -> usize {
        let flight = self.rtt + self.wait.mul_f64(WAIT_ALLOWANCE).min(LONGEST_WAIT);
        (self.rate * flight.as_secs_f64()) as usize + SPARE_CELLS
    }

    /// Takes the time from a bulk round trip's turn to its reply.
    pub fn replied(&mut self, took: Duration) {
        let wait = took.saturating_sub(self.rtt).min(LONGEST_WAIT);
        self.wait = (self.wait * (WAITS_AVERAGED - 1) + wait) / WAITS_AVERAGED;
    }

    /// Takes word that round trips have more cells now. The worst of more is slower, queue or none.
    pub fn pieces_grew(&mut self, now: Instant) {
        (self.unqueued, self.epoch) = (Duration::MAX, Epoch::new(now));
    }

    /// Notes that the pace, and nothing else, made bulk wait. An unused pace does not rise.
    pub fn held_back(&mut self) {
        self.epoch.held_back = true;
    }

    /// Takes the time of a Proved bulk round trip.
    pub fn proved(&mut self, began: Instant, rtt: Duration, cells: usize, now: Instant) {
        self.calm = if rtt.saturating_sub(self.unqueued) <= self.allowance { self.calm.saturating_add(1) } else { 0 };
        if began < self.epoch.began {
            return;
        }
        self.unqueued = self.unqueued.min(rtt);
        (self.epoch.cells, self.epoch.least) = (self.epoch.cells + cells, self.epoch.least.min(rtt));
        if self.epoch.cells < SAMPLE_CELLS {
            return;
        }
        // Jitter comes and goes, so only the least of several times shows a queue that stands.
        let queue = self.epoch.least - self.unqueued;
        let factor = if queue > self.allowance {
            if self.rate <= self.floor() {
                // Slowing did not help, so the delay is the path's own now.
                self.unqueued = self.epoch.least;
            }
            FALL_AT_QUEUE
        } else if self.epoch.held_back && queue <= self.allowance / 2 {
            // A rise past a relay's capacity builds a queue of that share of the few epochs that it takes to see.
            let rise = self.allowance.div_duration_f64(EPOCHS_TO_SEE * (now - self.epoch.began));
            1.0 + rise.max(if self.rate < FIRST_RATE { RECOVERY } else { RISE_LIMITS.0 }).min(RISE_LIMITS.1)
        } else {
            1.0
        };
        self.set(self.rate * factor, now);
    }

    /// Takes a bulk round trip that came back whole, but too late.
    ///
    /// Slowing down for a stall would only keep each piece in flight for longer, for the next stall to spoil. If the
    /// cause was a queue after all, the next round trip is late too.
    pub fn late(&mut self, began: Instant, now: Instant) {
        let is_stall = std::mem::take(&mut self.calm) >= CALM;
        if is_stall || began >= self.answered {
            self.answered = now;
            self.set(self.rate * if is_stall { 1.0 } else { FALL_AT_LATE }, now);
        }
    }

    fn set(&mut self, rate: f64, now: Instant) {
        (self.rate, self.epoch) = (rate.clamp(self.floor(), self.ceiling), Epoch::new(now));
    }

    fn floor(&self) -> f64 {
        self.ceiling.min(FIRST_RATE) * LEAST_SHARE
    }
}

fn ceiling(outlook: &Outlook) -> f64 {
    (f64::from(outlook.cells_per_s) * RELAY_SHARE).clamp(LEAST_CEILING, GREATEST_RATE)
}

/// How long these bytes take on a circuit: at the fastest that the pace can become, and at the pace that it starts at.
/// Where a busy machine's own delays pass for a queue, the second is at the slowest that the pace can become.
pub fn forecast(outlook: &Outlook, bytes: u64) -> [Duration; 2] {
    let cells = bytes as f64 / CELL_BYTES as f64;
    let mut pace = Pace::new(Instant::now());
    pace.change_circuit(outlook, Instant::now());
    [pace.ceiling, if pace.allowance <= USUAL_QUEUE { pace.floor() } else { pace.rate }]
        .map(|rate| Duration::from_secs_f64(cells / rate))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::prelude::*;

    use super::*;

    const PIECE_CELLS: u32 = 32;

    fn plain() -> Outlook {
        let (bureau, relays, rtt, max_rtt, landmarks, cue, cells_per_s) = Default::default();
        Outlook { bureau, relays, rtt, max_rtt, landmarks, timing: alibi_proof::Timing::Own, cue, cells_per_s }
    }

    #[test]
    fn the_forecast_under_never_twice_covers_the_pace_of_a_machine_that_is_always_late() {
        let (now, rtt) = (Instant::now(), Duration::from_millis(40));
        let outlook = Outlook { rtt, cells_per_s: 50_000, ..plain() };
        let mut pace = Pace::new(now);
        pace.change_circuit(&outlook, now);
        for step in 0..100 {
            let at = now + step * rtt;
            pace.proved(at, rtt + 2 * step * USUAL_QUEUE, SAMPLE_CELLS, at + rtt);
        }
        let [_, longest] = forecast(&outlook, 10_000 * CELL_BYTES as u64);
        assert!(pace.gap() * 9_999 <= longest, "{:?} a cell, and {longest:?} in all", pace.gap());
        let ample = Outlook { max_rtt: Some(2 * rtt), ..outlook };
        assert!(forecast(&ample, 10_000 * CELL_BYTES as u64)[1] < longest / 2);
    }

    /// Sends pieces for a minute through a relay that claims far more than its `capacity`, on a 40 ms circuit.
    /// Returns the share of that capacity that was used, and the longest queue.
    fn flow(capacity: u32, margin: Duration) -> (f64, Duration) {
        let (start, rtt, run) = (Instant::now(), Duration::from_millis(40), Duration::from_secs(60));
        let mut pace = Pace::new(start);
        pace.change_circuit(&Outlook { rtt, max_rtt: Some(rtt + margin), cells_per_s: 100_000, ..plain() }, start);
        let (mut now, mut queue, mut longest, mut cells) = (start, Duration::ZERO, Duration::ZERO, 0);
        let mut flying = VecDeque::new();
        while now < start + run {
            let (began, sending) = (now, pace.gap() * PIECE_CELLS);
            queue = (queue + Duration::from_secs(1) / capacity * PIECE_CELLS).saturating_sub(sending);
            (now, longest, cells) = (now + sending, longest.max(queue), cells + PIECE_CELLS);
            flying.push_back((began, rtt + queue, now + rtt + queue));
            pace.held_back();
            while let Some((began, took, ended)) = flying.pop_front_if(|(.., ended)| *ended <= now) {
                pace.proved(began, took, PIECE_CELLS as usize, ended);
            }
        }
        (f64::from(cells) / f64::from(capacity) / run.as_secs_f64(), longest)
    }

    #[test]
    fn the_pace_finds_a_relay_s_real_capacity_within_the_margin() {
        for (capacity, margin_ms) in [(2_500, 12), (2_500, 40), (6_000, 12), (6_000, 40), (12_000, 100)] {
            let margin = Duration::from_millis(margin_ms);
            let (used, longest) = flow(capacity, margin);
            assert!(used > 0.7 && longest < margin, "{capacity} {margin:?}: {used} {longest:?}");
        }
    }

    /// Sends 200 MB on a 14 ms circuit with 7.5 ms to spare, which stalls at random, `gap` apart on average, and is
    /// replaced at every fourth late piece. Returns the time taken, and how many pieces were late.
    fn stalling(stall: Duration, gap: Duration, seed: u64) -> (Duration, u32) {
        let (start, rng, ms) = (Instant::now(), &mut StdRng::seed_from_u64(seed), Duration::from_millis);
        let (rtt, limit) = (ms(14), Duration::from_micros(21_500));
        let outlook = Outlook { rtt, max_rtt: Some(limit), cells_per_s: 10_000, ..plain() };
        let (mut pace, mut flying, mut now, mut stalls_at, mut late) =
            (Pace::new(start), VecDeque::new(), start, start, 0);
        pace.change_circuit(&outlook, now);
        for _ in 0..6_128 {
            while let Some(&(began, took, ended)) = flying.front()
                && (ended <= now || flying.len() * PIECE_CELLS as usize >= pace.window())
            {
                (now, _) = (now.max(ended), flying.pop_front());
                pace.replied(ended - began);
                if took <= limit {
                    pace.proved(began, took, PIECE_CELLS as usize, now);
                    continue;
                }
                pace.late(began, now);
                late += 1;
                if late % 4 == 0 {
                    pace.change_circuit(&outlook, now);
                }
            }
            while stalls_at + stall < now {
                stalls_at += stall + gap.mul_f64(-rng.random::<f64>().ln());
            }
            let (sent, jitter) = (now + pace.gap() * PIECE_CELLS, Duration::from_micros(rng.random_range(700..2_000)));
            let delay = if stalls_at < sent + rtt { stall.min(stalls_at + stall - now) } else { Duration::ZERO };
            flying.push_back((now, rtt + jitter + delay, sent + rtt + jitter + delay + ms(2)));
            pace.held_back();
            now = sent;
        }
        (now - start, late)
    }

    #[test]
    fn stalls_do_not_drag_the_pace_down() {
        for (stall_ms, gap_s, most_s, most_late) in
            [(12, 10, 55, 25), (12, 1, 110, 230), (100, 10, 55, 45), (100, 1, 130, 480)]
        {
            let runs = (0..20).map(|seed| stalling(Duration::from_millis(stall_ms), Duration::from_secs(gap_s), seed));
            let (time, late) = runs.fold((Duration::ZERO, 0), |sum, run| (sum.0 + run.0, sum.1 + run.1));
            let (time_s, late) = (time.as_secs() / 20, late / 20);
            println!("{stall_ms} ms every {gap_s} s: {time_s} s, and {late} late pieces");
            assert!(time_s < most_s && late < most_late);
        }
    }

    #[test]
    fn it_recovers_from_a_long_stall_and_from_a_path_that_has_lengthened() {
        let (mut now, ms) = (Instant::now(), Duration::from_millis);
        let (start, mut pace) = (now, Pace::new(now));
        pace.change_circuit(&Outlook { rtt: ms(15), max_rtt: Some(ms(22)), cells_per_s: 10_000, ..plain() }, now);
        pace.proved(now, ms(15), PIECE_CELLS as usize, now);
        (0..50).for_each(|_| pace.late(now, now));
        while pace.rate < FIRST_RATE {
            let began = now;
            now += pace.gap() * PIECE_CELLS;
            pace.held_back();
            pace.proved(began, ms(19), PIECE_CELLS as usize, now);
            assert!(now - start < Duration::from_secs(10), "{pace:?}");
        }
    }

    #[test]
    fn a_stall_leaves_the_pace_alone_and_a_queue_slows_it() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut pace = Pace::new(start);
        (0..CALM).for_each(|_| pace.proved(start, ms(15), PIECE_CELLS as usize, start));
        (0..5).for_each(|_| pace.late(start, start + ms(50)));
        assert_eq!(pace.rate, FIRST_RATE);
        pace.late(start + ms(60), start + ms(100));
        assert_eq!(pace.rate, FIRST_RATE * FALL_AT_LATE);

        let mut pace = Pace::new(start);
        [15, 20, 25, 30].into_iter().for_each(|growing| pace.proved(start, ms(growing), PIECE_CELLS as usize, start));
        pace.late(start, start + ms(50));
        assert_eq!(pace.rate, FIRST_RATE * FALL_AT_LATE);
    }

    #[test]
    fn the_window_follows_the_wait_for_replies_up_to_a_limit() {
        let mut pace = Pace::new(Instant::now());
        for (took_ms, cells) in [(20, 82), (5_000, 192)] {
            (0..200).for_each(|_| pace.replied(Duration::from_millis(took_ms)));
            assert!(pace.window().abs_diff(cells) <= 1, "{}", pace.window());
        }
    }

    #[test]
    fn one_burst_of_late_round_trips_slows_it_once() {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        (0..20).for_each(|_| pace.late(start, start + Duration::from_secs(1)));
        assert_eq!(pace.rate, FIRST_RATE * FALL_AT_LATE);
    }

    #[test]
    fn it_keeps_falling_while_its_own_queue_stops_one_circuit_after_another() {
        let (mut now, step) = (Instant::now(), Duration::from_millis(100));
        let mut pace = Pace::new(now);
        for _ in 0..5 {
            pace.change_circuit(&Outlook { cells_per_s: 10_000, ..plain() }, now + step);
            pace.late(now, now + 2 * step);
            now += 3 * step;
        }
        assert_eq!(pace.rate, pace.floor());
    }
}
