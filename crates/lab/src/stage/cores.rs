//! Which cores the wire and the relays run on.
//!
//! Left to itself, Linux puts a woken relay on its waker's core, where it then waits behind the wire while other cores
//! idle. So under load each lane has a core to itself, and each relay stays on one of the others.

use std::io;
use std::process::Child;
use std::sync::LazyLock;

use alibi_wire::NodeId;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// What one of the wire's lanes carries with time to spare.
const ROUND_TRIPS_A_LANE: f64 = 800.0;
/// Past this, more lanes cost more in wake-ups than they carry.
const CORES_A_LANE: usize = 4;

/// How many cores this process was started with.
pub fn cores() -> usize {
    static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CORES
}

pub struct Seating {
    /// Each lane's core, if it has one.
    pub lanes: Vec<Option<usize>>,
    others: Vec<usize>,
}

impl Seating {
    /// Moves this thread, and so all that it starts later, off the lanes' cores. A run that one lane can carry is
    /// left to the scheduler, so that many such runs can share a machine.
    pub fn take(round_trips_per_s: f64) -> io::Result<Self> {
        let lanes = (1 + (round_trips_per_s / ROUND_TRIPS_A_LANE) as usize).min(cores().div_ceil(CORES_A_LANE));
        if lanes == 1 {
            return Ok(Self { lanes: vec![None], others: Vec::new() });
        }
        let mut allowed = sched_getaffinity(None)?;
        let mut own: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let others = own.split_off(lanes);
        own.iter().for_each(|&core| allowed.unset(core));
        sched_setaffinity(None, &allowed)?;
        Ok(Self { lanes: own.into_iter().map(Some).collect(), others })
    }

    pub fn seat_relay(&self, id: NodeId, relay: &Child) -> io::Result<()> {
        // Drawn, since a host's ids may all be alike modulo the number of cores.
        let turn = alibi_world::draw([id.into()]) * self.others.len() as f64;
        let Some(&seat) = self.others.get(turn as usize) else { return Ok(()) };
        let mut core = CpuSet::new();
        core.set(seat);
        Ok(sched_setaffinity(Some(Pid::from_child(relay)), &core)?)
    }
}
