//! Moves whole cores between the Earth's workers and the other nodes, to whichever side is fuller.
//!
//! A worker's gaps are too short to lend, and what each side needs changes with the world, the machine and the moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::cast::Part;
use super::{Stage, meters};

/// Long enough for a worker that has given up its relays to deliver what it holds.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Workers with less of their time to spare than this are late, so they give up no core that would bring them below it.
const PUNCTUAL: f64 = 0.2;
/// With less than this they are full.
const FULL: f64 = 0.05;
/// The other nodes hardly wait while this much of their cores is idle.
const ROOMY: f64 = 0.3;
/// The most of the cores that the workers take.
const MOST: f64 = 5.0 / 8.0;

/// How many cores the workers have.
#[derive(Debug, Clone, Copy)]
pub struct Share {
    pub fewest: usize,
    /// At the start, and whenever both sides are full.
    pub usual: usize,
    pub most: usize,
}

/// One side's cores, and how many of them had nothing to do.
#[derive(Debug, Clone, Copy)]
struct Side {
    cores: usize,
    spare: f64,
}

impl Side {
    /// The share that it would have to spare without so many of its cores.
    fn room(self, less: u8) -> f64 {
        (self.spare - f64::from(less)) / (self.cores as f64 - f64::from(less))
    }
}

impl Share {
    pub fn fixed(workers: usize) -> Self {
        Self { fewest: workers, usual: workers, most: workers }
    }

    pub fn around(usual: usize, cores: usize) -> Self {
        Self { fewest: usual.div_ceil(2), usual, most: usual.max((cores as f64 * MOST) as usize) }
    }

    fn next(self, earth: Side, others: Side) -> usize {
        let both_full = earth.room(0) < FULL && others.room(0) < FULL;
        let wanted = if both_full {
            self.usual
        } else if earth.room(0) < PUNCTUAL
            && (others.room(1) > earth.room(0) || earth.room(0) < FULL && earth.cores < self.usual)
        {
            self.most
        } else if others.room(0) < ROOMY && earth.room(1) > PUNCTUAL.max(others.room(0)) {
            self.fewest
        } else if others.room(1) > ROOMY {
            earth.cores.max(self.usual)
        } else {
            earth.cores
        };
        wanted.clamp(earth.cores - 1, earth.cores + 1)
    }
}

/// Cores move for as long as this lives.
pub struct Sharing(Option<(Sender<()>, JoinHandle<()>)>);

impl Drop for Sharing {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().expect("sharing cores doesn't panic");
        }
    }
}

struct Reading {
    at: Instant,
    earth_spare_s: f64,
    idle_s: BTreeMap<usize, f64>,
}

impl Stage {
    pub fn share_cores(self: &Arc<Self>) -> Sharing {
        let (stage, share, (stop, stopped)) = (self.clone(), self.seating.share, mpsc::channel());
        let run = move || stage.share_while(|| stopped.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout));
        Sharing((share.fewest < share.most).then(|| (stop, std::thread::spawn(run))))
    }

    fn share_while(&self, wait: impl Fn() -> bool) {
        let (share, mut before) = (self.seating.share, self.read_cores());
        let mut workers = share.usual;
        while wait() {
            let (now, ahead) = (self.read_cores(), self.seating.cores_ahead());
            let seconds = (now.at - before.at).as_secs_f64();
            let idle_s = |reading: &Reading| ahead.iter().filter_map(|core| reading.idle_s.get(core)).sum::<f64>();
            let earth = Side { cores: workers, spare: (now.earth_spare_s - before.earth_spare_s) / seconds };
            let others = Side { cores: ahead.len(), spare: (idle_s(&now) - idle_s(&before)) / seconds };
            workers = share.next(earth, others);
            if workers != earth.cores {
                tracing::info!(?earth, ?others, "the Earth gets {workers} cores");
            }
            if workers > earth.cores {
                self.set_open(earth.cores, false);
            }
            self.earth.keep_cores(workers);
            if workers != earth.cores && !wait() {
                return;
            }
            if workers < earth.cores {
                self.set_open(workers, true);
            }
            before = self.read_cores();
        }
    }

    fn read_cores(&self) -> Reading {
        let earth_spare_s = self.earth.traffic().spare_ns as f64 / 1e9;
        Reading { at: Instant::now(), earth_spare_s, idle_s: meters::idle_by_core() }
    }

    /// A volunteer's relay has no busy thread but the one that is pinned.
    fn set_open(&self, worker: usize, open: bool) {
        let is_volunteer = |id| matches!(self.cast.member(id).part, Part::Relay(n) if !self.world.relays[n].landmark);
        let mut processes = self.processes.pids(|id| !is_volunteer(id));
        processes.push(std::process::id());
        self.seating.set_open(self.seating.cores[worker], open, &processes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where the workers end up among 32 cores, if each side has work for so many.
    fn settled(from: usize, earth: f64, others: f64) -> Vec<usize> {
        let side = |cores: usize, work: f64| Side { cores, spare: (cores as f64 - work).max(0.0) };
        let next =
            |&workers: &usize| Some(Share::around(14, 32).next(side(workers, earth), side(32 - workers, others)));
        std::iter::successors(Some(from), next).skip(20).take(2).collect()
    }

    #[test]
    fn cores_go_to_the_fuller_side_and_stay_there() {
        assert_eq!(settled(14, 6.0, 30.0), [8, 8]);
        assert_eq!(settled(14, 15.0, 8.0), [19, 19]);
        assert_eq!(settled(7, 2.0, 2.0), [14, 14]);
    }

    #[test]
    fn a_full_machine_goes_back_to_the_usual_split() {
        for from in [7, 20] {
            assert_eq!(settled(from, 30.0, 30.0), [14, 14]);
        }
    }
}
