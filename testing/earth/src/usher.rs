//! Seats relays on the cores of the polling workers, and keeps those cores equally busy.
//!
//! A few relays carry much of the load, and which ones changes as a run goes on. One full core delays a share of all
//! circuits, so any fixed seating fails while other cores still have room.

use std::sync::atomic::{AtomicU16, AtomicU32, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::{Common, NodeId};

/// How often a relay that is starting is looked at.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const BALANCE_EVERY: Duration = Duration::from_millis(200);
/// Two cores are left alone while their spare shares differ by less than this.
const TOLERANCE: f64 = 0.06;
/// The most relays that leave one core at a time.
const MOST_MOVED: usize = 8;

/// Where a node runs, and what it costs there.
#[derive(Debug, Default)]
pub(crate) struct Seat {
    /// One more than the worker whose core it shares, or 0.
    worker: AtomicU16,
    packets: AtomicU32,
}

impl Seat {
    pub fn worker(&self) -> Option<u16> {
        self.worker.load(Ordering::Relaxed).checked_sub(1)
    }

    fn set_worker(&self, worker: Option<u16>) {
        self.worker.store(worker.map_or(0, |worker| worker + 1), Ordering::Relaxed);
    }

    pub fn count_packet(&self) {
        if self.worker().is_some() {
            self.packets.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// A process. Its id may be used again after it has ended, but not with the same starting time.
#[derive(Clone, Copy)]
pub(crate) struct Guest {
    pid: Pid,
    started: u64,
}

impl Guest {
    pub fn find(pid: Pid) -> Option<Self> {
        Some(Self { pid, started: stat(pid)?.1 })
    }

    /// `None` if it has ended.
    fn is_asleep(self) -> Option<bool> {
        stat(self.pid)
            .filter(|&(state, started)| started == self.started && state != 'Z')
            .map(|(state, _)| state == 'S')
    }
}

/// The state of a process's first thread, and when it started.
fn stat(pid: Pid) -> Option<(char, u64)> {
    const FIELDS_BETWEEN: usize = 18;
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid())).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.parse().ok()?, fields.nth(FIELDS_BETWEEN)?.parse().ok()?))
}

/// Keeps a thread to one core. `None` is the caller.
pub(crate) fn pin(thread: Option<Pid>, core: usize) -> rustix::io::Result<()> {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(thread, &only)
}

pub(crate) struct Usher<'a> {
    shared: &'a Common,
    seated: foldhash::HashMap<NodeId, Guest>,
    admitted: usize,
    /// For each worker, its spare time so far at the last look.
    spare_ns: Vec<u64>,
}

/// One core, over the time since the last look.
#[derive(Debug, Default)]
struct Bench {
    worker: u16,
    /// The share of that time in which it had nothing to do.
    spare: f64,
    /// Its relays, after the number of packets that each was given.
    relays: Vec<(u32, NodeId)>,
}

impl<'a> Usher<'a> {
    pub fn new(shared: &'a Common) -> Self {
        Self { shared, seated: Default::default(), admitted: 0, spare_ns: vec![0; shared.desks.len()] }
    }

    /// A relay is seated once it first sleeps. The milliseconds that starting takes are thus spent elsewhere, and a
    /// landmark's other threads stay there.
    pub fn run(mut self, arrivals: &Receiver<(NodeId, Guest)>) {
        let (mut starting, mut balanced) = (Vec::new(), Instant::now());
        while !self.shared.stopping.load(Ordering::SeqCst) {
            std::thread::sleep(LOOK_EVERY);
            starting.extend(arrivals.try_iter());
            starting.retain(|&(relay, guest)| match guest.is_asleep() {
                Some(true) => {
                    self.admitted += 1;
                    self.seated.insert(relay, guest);
                    self.seat(relay, (self.admitted % self.shared.desks.len()) as u16);
                    false
                }
                still_starting => still_starting.is_some(),
            });
            if balanced.elapsed() >= BALANCE_EVERY {
                let benches = self.look(std::mem::replace(&mut balanced, Instant::now()).elapsed());
                moves(benches).into_iter().for_each(|(relay, worker)| self.seat(relay, worker));
            }
        }
    }

    fn seat(&self, relay: NodeId, worker: u16) {
        let (guest, core) = (self.seated[&relay], self.shared.settings.cores[usize::from(worker)]);
        let moved = guest.is_asleep().is_some() && pin(Some(guest.pid), core).is_ok();
        self.shared.node(relay).seat.set_worker(moved.then_some(worker));
    }

    fn look(&mut self, since: Duration) -> Vec<Bench> {
        let mut benches = Vec::new();
        for (worker, (desk, earlier_ns)) in (0..).zip(self.shared.desks.iter().zip(&mut self.spare_ns)) {
            let spare_ns = desk.traffic.lock().spare_ns;
            let spare = (spare_ns - std::mem::replace(earlier_ns, spare_ns)) as f64 / since.as_nanos() as f64;
            benches.push(Bench { worker, spare, relays: Vec::new() });
        }
        for &relay in self.seated.keys() {
            let seat = &self.shared.node(relay).seat;
            if let (Some(worker), packets @ 1..) = (seat.worker(), seat.packets.swap(0, Ordering::Relaxed)) {
                benches[usize::from(worker)].relays.push((packets, relay));
            }
        }
        benches
    }
}

/// Pairs the fullest core with the emptiest, and so on inward, and moves half of each gap at most. A core's work is
/// taken to be its relays' in proportion to their packets.
fn moves(mut benches: Vec<Bench>) -> Vec<(NodeId, u16)> {
    benches.sort_by(|a, b| a.spare.total_cmp(&b.spare));
    let (half, mut moves) = (benches.len() / 2, Vec::new());
    let (fuller, emptier) = benches.split_at_mut(half);
    for (full, empty) in fuller.iter_mut().zip(emptier.iter().rev()).filter(|(a, b)| b.spare - a.spare > TOLERANCE) {
        let packets: f64 = full.relays.iter().map(|&(packets, _)| f64::from(packets)).sum();
        let mut room = packets * (empty.spare - full.spare) / 2.0 / (1.0 - full.spare);
        full.relays.sort_unstable_by(|a, b| b.cmp(a));
        let fitting = full.relays.iter().filter(|&&(packets, _)| {
            let fits = f64::from(packets) <= room;
            room -= if fits { f64::from(packets) } else { 0.0 };
            fits
        });
        moves.extend(fitting.take(MOST_MOVED).map(|&(_, relay)| (relay, empty.worker)));
    }
    moves
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_core_gives_up_what_evens_it_with_the_emptiest_and_no_more() {
        let bench = |worker, spare, relays: &[(u32, NodeId)]| Bench { worker, spare, relays: relays.to_vec() };
        let benches = vec![
            bench(0, 0.41, &[(590, 1)]),
            bench(1, 0.0, &[(50, 2), (600, 3), (250, 4), (100, 5)]),
            bench(2, 0.62, &[(380, 6)]),
            bench(3, 0.39, &[(600, 7), (10, 8)]),
        ];
        assert_eq!(moves(benches), [(4, 2), (2, 2)]);
    }

    #[test]
    fn a_process_is_known_by_its_starting_time_too() {
        let this = Guest::find(rustix::process::getpid()).unwrap();
        assert!(this.is_asleep().is_some());
        assert!(Guest { started: this.started + 1, ..this }.is_asleep().is_none());
    }
}
