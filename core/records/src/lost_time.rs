//! Time that passed while an anchor's clocks stood still, as the directory's replicas show it.
//!
//! Linux counts a suspend only if a hardware clock ran meanwhile. One that hibernates with a dead clock battery wakes with
//! no trace of it, perhaps in another town. But it must fetch a ticket before it is listed again, and each ticket says how
//! long its replica has run. No date is used, so no step of a date can end a survey.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// No machine is carried out of a disc in this time.
const TOLERANCE_MS: i64 = 5_000;
/// Two raw clocks drift apart by less than one part in this many.
const DRIFT_ONE_IN: i64 = 1_000;

/// How long one process of a replica has run, on its raw clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    pub run: u64,
    pub ms: u64,
}

/// An uptime, and the anchor's raw clock before it asked for that and after it came.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub uptime: Uptime,
    pub asked_ms: u64,
    pub heard_ms: u64,
}

impl Reading {
    /// By how much more than is tolerated the replica's clock has outrun the anchor's since `earlier`.
    fn gain_since(self, earlier: Self) -> Option<Duration> {
        // A process that has started since then has run for no longer than the time between.
        let before_ms = if self.uptime.run == earlier.uptime.run { earlier.uptime.ms } else { 0 };
        let passed_ms = i64::try_from(self.uptime.ms.checked_sub(before_ms)?).ok()?;
        let gain_ms = passed_ms.saturating_sub(self.heard_ms as i64 - earlier.asked_ms as i64);
        (gain_ms > TOLERANCE_MS + passed_ms / DRIFT_ONE_IN).then(|| Duration::from_millis(gain_ms as u64))
    }
}

/// The readings of one boot.
#[derive(Debug, Default)]
pub struct Timekeeping {
    /// Each replica's latest that agreed with the anchor's clock.
    agreed: BTreeMap<SocketAddr, Reading>,
    gains: BTreeMap<SocketAddr, Duration>,
    replicas: usize,
}

impl Timekeeping {
    /// Takes a reading from one of so many replicas, and returns whether it agrees with the anchor's clock.
    pub fn hear(&mut self, from: SocketAddr, reading: Reading, replicas: usize) -> bool {
        self.replicas = replicas;
        if self.lost().is_some() {
            return false;
        }
        let earlier = self.agreed.get(&from).copied();
        if let Some(gain) = earlier.and_then(|earlier| reading.gain_since(earlier)) {
            self.gains.insert(from, gain);
            return false;
        }
        self.agreed.insert(from, reading);
        // This one has watched all along, so the other's clock has jumped, as a virtual machine's may after a pause.
        if earlier.is_some_and(|earlier| earlier.uptime.run == reading.uptime.run) {
            std::mem::take(&mut self.gains).keys().for_each(|replica| _ = self.agreed.remove(replica));
        }
        true
    }

    /// Takes the readings of an earlier process in this boot, which come before any of this one's.
    pub fn recall(&mut self, earlier: BTreeMap<SocketAddr, Reading>) {
        for (from, reading) in std::mem::replace(&mut self.agreed, earlier) {
            self.hear(from, reading, self.replicas);
        }
    }

    pub fn readings(&self) -> &BTreeMap<SocketAddr, Reading> {
        &self.agreed
    }

    /// Whether a replica says that time was lost, and no other has yet agreed or denied that.
    pub fn is_in_doubt(&self) -> bool {
        !self.gains.is_empty()
    }

    /// The time that was lost, once two replicas say so, or the only one.
    pub fn lost(&self) -> Option<Duration> {
        self.gains.values().max().copied().filter(|_| self.gains.len() >= self.replicas.min(2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_S: u64 = 3_600;

    fn hear(clocks: &mut Timekeeping, replica: u16, run: u64, uptime_s: u64, own_s: std::ops::Range<u64>) -> bool {
        let uptime = Uptime { run, ms: 1_000 * uptime_s };
        let reading = Reading { uptime, asked_ms: 1_000 * own_s.start, heard_ms: 1_000 * own_s.end };
        clocks.hear(([192, 0, 2, 1], replica).into(), reading, 3)
    }

    fn started() -> Timekeeping {
        let mut clocks = Timekeeping::default();
        (1..=3).for_each(|replica| assert!(hear(&mut clocks, replica, 1, 100, 0..0)));
        clocks
    }

    #[test]
    fn an_hour_that_no_clock_counted_shows_even_if_the_replicas_restarted_in_it() {
        for (run, uptime_s) in [(1, 115 + HOUR_S), (2, 15 + HOUR_S)] {
            let mut clocks = started();
            assert!(!hear(&mut clocks, 1, run, uptime_s, 15..15) && clocks.is_in_doubt() && clocks.lost().is_none());
            assert!(!hear(&mut clocks, 2, run, uptime_s, 15..15));
            assert_eq!(clocks.lost(), Some(Duration::from_secs(HOUR_S)));
            assert!(!hear(&mut clocks, 3, 3, 0, 15..15) && clocks.lost().is_some());
        }
    }

    #[test]
    fn so_does_one_between_two_processes() {
        let mut clocks = Timekeeping::default();
        (1..=2).for_each(|replica| assert!(hear(&mut clocks, replica, 1, 115 + HOUR_S, 15..15)));
        clocks.recall(started().readings().clone());
        assert_eq!(clocks.lost(), Some(Duration::from_secs(HOUR_S)));
    }

    #[test]
    fn late_answers_stopped_processes_restarts_and_drift_lose_no_time() {
        let mut clocks = started();
        let month_s = 720 * HOUR_S;
        for (run, uptime_s, own_s) in [
            (1, 115, 15..HOUR_S),
            (1, 101 + HOUR_S, HOUR_S + 1..HOUR_S + 1),
            (2, 3, HOUR_S + 5..HOUR_S + 5),
            (2, month_s + month_s / 2_500, HOUR_S + month_s..HOUR_S + month_s),
        ] {
            (1..=3).for_each(|replica| assert!(hear(&mut clocks, replica, run, uptime_s, own_s.clone())));
        }
    }

    #[test]
    fn replicas_whose_clocks_jump_one_at_a_time_end_no_survey() {
        let mut clocks = started();
        assert!(!hear(&mut clocks, 1, 1, 175, 15..15) && hear(&mut clocks, 3, 1, 115, 15..15));
        assert!(!hear(&mut clocks, 2, 1, 190, 30..30) && hear(&mut clocks, 3, 1, 130, 30..30));
        assert!(hear(&mut clocks, 1, 1, 205, 45..45) && !clocks.is_in_doubt());
    }
}
