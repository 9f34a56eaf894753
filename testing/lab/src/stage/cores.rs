//! Which cores each part of a run gets.
//!
//! Under load the Earth's workers take some cores, and share them with the relays alone. On the others, what is on a
//! round trip's path is woken before what is not, and is kept off a few. But every node has an equal claim on a full
//! core: a log or directory that ran last would stop, which in life no load on other machines could bring about.

use std::io;
use std::sync::LazyLock;

use nix::sys::personality::{self, Persona};
use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};
use thread_priority::{
    NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy, set_thread_priority_and_policy, thread_native_id,
};

/// What a worker and its relays carry with time to spare.
const ROUND_TRIPS_A_WORKER: f64 = 800.0;
/// The most of the cores that the workers take. Waiting for a CPU is in a round trip's timing at a relay, but hardly at
/// its ends, which go by when packets arrived.
const WORKERS_SHARE: f64 = 9.0 / 16.0;
/// So many endpoint instances take a core in being woken one by one, which is set aside before the workers' share.
const INSTANCES_A_CORE: usize = 16;
/// With fewer cores than this, none can be given to polling.
const FEWEST_CORES: usize = 5;
/// Of the cores without a worker, one in this many is left to replicas, planners and the judge.
const KEPT_BACK_PART: usize = 6;
/// Enough to take a core at once on waking, and little enough to leave others a tenth of a full one.
const AHEAD_NICE: i32 = -10;

/// How many cores this process was started with.
pub fn cores() -> usize {
    static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CORES
}

pub struct Seating {
    /// Each worker's core. It is empty if one worker can carry the run, which is then left to the scheduler, so that
    /// many such runs can share a machine.
    pub cores: Vec<usize>,
    /// The cores of what is on a round trip's path.
    ahead: CpuSet,
}

impl Seating {
    /// Moves this thread, and so all that it starts later, off the workers' cores.
    pub fn take(round_trips_per_s: f64, instances: usize) -> io::Result<Self> {
        let workers = workers(cores(), round_trips_per_s, instances);
        if workers <= 1 || cores() < FEWEST_CORES {
            return Ok(Self { cores: Vec::new(), ahead: CpuSet::new() });
        }
        let mut allowed = sched_getaffinity(None)?;
        let cores = take_last(&mut allowed, workers);
        sched_setaffinity(None, &allowed)?;
        let kept_back = allowed.count() as usize / KEPT_BACK_PART;
        take_last(&mut allowed, kept_back);
        // With its code at the same addresses in every relay, what a core's branch predictor learns from one serves the
        // next. A sandbox may forbid this, which only costs time.
        let _forbidden = personality::set(Persona::ADDR_NO_RANDOMIZE);
        Ok(Self { cores, ahead: allowed })
    }

    /// Starts the processes or threads of something on a round trip's path. In life it would have a machine to itself,
    /// so under load it goes before the judge and the landmarks' surveys, if the user may ask for that.
    pub fn ahead<T: Send>(&self, start: impl FnOnce() -> T + Send) -> T {
        let take_rank = || {
            sched_setaffinity(None, &self.ahead).expect("the cores are this process's");
            let _unprivileged = setpriority_process(Some(gettid()), AHEAD_NICE);
        };
        self.start(take_rank, start)
    }

    /// Starts a node that is on no round trip's path. Under load it takes no core by waking, and still gets its share.
    pub fn behind<T: Send>(&self, start: impl FnOnce() -> T + Send) -> T {
        self.start(|| be_patient(AHEAD_NICE), start)
    }

    /// Starts a relay. Under load it takes no core by waking, so its worker first delivers the rest of what is due.
    pub fn beside<T: Send>(&self, start: impl FnOnce() -> T + Send) -> T {
        self.start(|| be_patient(getpriority_process(Some(gettid())).expect("this thread exists")), start)
    }

    /// What a thread starts takes its priority, and only a privileged thread can change back.
    fn start<T: Send>(&self, take_rank: impl FnOnce() + Send, start: impl FnOnce() -> T + Send) -> T {
        if self.cores.is_empty() {
            return start();
        }
        let ranked = || {
            take_rank();
            start()
        };
        std::thread::scope(|scope| scope.spawn(ranked).join().expect("starting a node doesn't panic"))
    }
}

/// Has this thread wait its turn when it wakes.
fn be_patient(nice: i32) {
    let patient = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Batch);
    // The policy takes hold even if the priority is refused.
    let _unprivileged = set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Max, patient);
    let _unprivileged = setpriority_process(Some(gettid()), nice);
}

/// How many cores a host's load and endpoint instances leave to the Earth and the relays.
fn workers(cores: usize, round_trips_per_s: f64, instances: usize) -> usize {
    let shared = cores - (instances / INSTANCES_A_CORE).min(cores / 4);
    (1.0 + round_trips_per_s / ROUND_TRIPS_A_WORKER).min(shared as f64 * WORKERS_SHARE) as usize
}

/// Takes the highest cores out of a set.
fn take_last(set: &mut CpuSet, count: usize) -> Vec<usize> {
    let taken: Vec<_> = (0..CpuSet::MAX_CPU).rev().filter(|&core| set.is_set(core)).take(count).collect();
    taken.iter().for_each(|&core| set.unset(core));
    taken
}

#[cfg(test)]
mod tests {
    use thread_priority::thread_schedule_policy;

    use super::*;

    #[test]
    fn many_endpoints_take_cores_from_the_earth_but_never_most_of_them() {
        assert_eq!([15, 100, 5_000].map(|instances| workers(32, 33_000.0, instances)), [18, 14, 13]);
        assert_eq!(workers(32, 2_000.0, 100), 3);
    }

    #[test]
    fn replicas_have_the_same_claim_on_a_full_core_as_clients() {
        let seating = Seating { cores: vec![0], ahead: sched_getaffinity(None).unwrap() };
        let idle = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
        let claim = || (getpriority_process(Some(gettid())).unwrap(), thread_schedule_policy().unwrap() == idle);
        assert_eq!(seating.behind(claim), seating.ahead(claim));
    }
}
