//! A stand-in for the operating system, under which many unchanged programs share this process on virtual time.
//!
//! Their threads are real, but only one runs at a time. It runs until it would block, and the seed picks the next.
//! When none is ready, the clock jumps to the next timeout or packet. A killed process's threads never run again.

mod calls;
mod disk;
mod network;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::os::fd::RawFd;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use rand::prelude::*;

pub use self::disk::{Disk, Image};
use self::network::{Network, Packet};

/// What it costs to change threads and to read the clock, so that time passes for a thread that spins.
const SWITCH: Duration = Duration::from_micros(2);
const TICK: Duration = Duration::from_nanos(50);
/// A thread that is woken is this likely to be kept waiting, and for up to this long.
const STALLS: (f64, Duration) = (0.002, Duration::from_millis(30));

static KERNEL: Mutex<Option<Kernel>> = Mutex::new(None);

thread_local! {
    /// Unset on a thread that the kernel does not run, and while the kernel itself is at work.
    static OWN: Cell<Option<usize>> = const { Cell::new(None) };
}

pub struct Kernel {
    pub now: Duration,
    /// A hash of which thread ran when. Two runs that differ in anything soon differ in this.
    pub schedule: u64,
    pub network: Network,
    /// A host that has none syncs at once, and never loses power.
    pub disks: BTreeMap<Ipv4Addr, Disk>,
    pub random: SmallRng,
    /// What the programs draw from.
    entropy: SmallRng,
    /// The date at which the run began.
    began: Duration,
    running: usize,
    threads: Vec<Thread>,
    processes: Vec<Process>,
    ready: Vec<usize>,
    waiting: BTreeSet<(Awaited, usize)>,
    due: BTreeMap<Moment, Event>,
    events_made: u64,
    /// The set in which each descriptor is polled, and its token there. Each runtime has a set.
    polled: BTreeMap<RawFd, (RawFd, u64)>,
    /// By set, the tokens that have news.
    news: BTreeMap<RawFd, Vec<u64>>,
    /// The descriptor of which each is a copy.
    originals: BTreeMap<RawFd, RawFd>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pid(usize);

type Moment = (Duration, u64);

enum Event {
    Timeout(usize),
    Ready(usize),
    Arrival(Packet),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    Nothing,
    Futex(usize),
    Exit(libc::pthread_t),
    Packet(RawFd),
    Poll(RawFd),
}

struct Thread {
    process: Pid,
    turn: Arc<Turn>,
    /// Set from its start to its exit.
    handle: Option<libc::pthread_t>,
    wait: (Awaited, Option<Moment>),
    was_woken: bool,
}

struct Process {
    host: Ipv4Addr,
    /// While it is paused or dead, its threads that would be ready.
    held: Option<Vec<usize>>,
}

#[derive(Default)]
struct Turn(Mutex<bool>, Condvar);

impl Turn {
    fn give(&self) {
        *self.0.lock().unwrap() = true;
        self.1.notify_one();
    }

    fn take(&self) {
        *self.1.wait_while(self.0.lock().unwrap(), |given| !*given).unwrap() = false;
    }
}

/// Makes the calling thread the first process, on this host. The clock starts at that time since 1970.
pub fn boot(seed: u64, host: Ipv4Addr, began: Duration) {
    calls::batch_threads();
    let mut random = SmallRng::seed_from_u64(seed);
    let mut kernel = Kernel {
        now: Duration::ZERO,
        schedule: 0,
        network: Network::default(),
        disks: BTreeMap::new(),
        entropy: SmallRng::from_rng(&mut random),
        random,
        began,
        running: 0,
        threads: Vec::new(),
        processes: Vec::new(),
        ready: Vec::new(),
        waiting: BTreeSet::new(),
        due: BTreeMap::new(),
        events_made: 0,
        polled: BTreeMap::new(),
        news: BTreeMap::new(),
        originals: BTreeMap::new(),
    };
    let first = kernel.add_process(host);
    let thread = kernel.add_thread(first);
    *KERNEL.lock().unwrap() = Some(kernel);
    OWN.set(Some(thread));
}

/// Whatever `work` asks of the system goes to the real one.
pub fn with<T>(work: impl FnOnce(&mut Kernel) -> T) -> T {
    let own = OWN.take();
    let result = work(KERNEL.lock().unwrap().as_mut().expect("the kernel has booted"));
    OWN.set(own);
    result
}

pub fn now() -> Duration {
    with(|kernel| kernel.now)
}

/// Starts a process.
pub fn spawn(host: Ipv4Addr, program: impl FnOnce() + Send + 'static) -> Pid {
    std::thread::spawn(program);
    with(|kernel| {
        let process = kernel.add_process(host);
        kernel.threads.last_mut().expect("it was just made, and has yet to run").process = process;
        process
    })
}

/// Lets others run until something wakes this thread, which gives true, or until the time has passed.
fn block(awaited: Awaited, most: Option<Duration>) -> bool {
    let own = OWN.take().expect("the kernel runs this thread");
    let (turn, next) = with(|kernel| {
        let timeout = most.map(|most| kernel.after(most, Event::Timeout(own)));
        kernel.waiting.insert((awaited, own));
        kernel.threads[own].wait = (awaited, timeout);
        (kernel.threads[own].turn.clone(), kernel.choose())
    });
    if !Arc::ptr_eq(&turn, &next) {
        next.give();
        turn.take();
    }
    OWN.set(Some(own));
    with(|kernel| kernel.threads[own].was_woken)
}

/// The first thing that a new thread does.
fn enter(own: usize, turn: &Turn) {
    turn.take();
    OWN.set(Some(own));
}

/// The last.
fn leave() {
    let own = OWN.take().expect("the kernel runs this thread");
    let next = with(|kernel| {
        let handle = kernel.threads[own].handle.take().expect("its maker has noted it");
        kernel.wake(Awaited::Exit(handle), usize::MAX);
        kernel.choose()
    });
    next.give();
}

impl Kernel {
    /// Of the thread that runs.
    pub fn host(&self) -> Ipv4Addr {
        self.processes[self.process().0].host
    }

    pub fn pause(&mut self, process: Pid) {
        self.processes[process.0].held.get_or_insert_default();
    }

    pub fn resume(&mut self, process: Pid) {
        self.ready.extend(self.processes[process.0].held.take().unwrap_or_default());
    }

    /// No destructor runs, and no peer is told.
    pub fn kill(&mut self, process: Pid) {
        self.pause(process);
        self.network.close_all(process);
    }

    fn process(&self) -> Pid {
        self.threads[self.running].process
    }

    fn add_process(&mut self, host: Ipv4Addr) -> Pid {
        self.processes.push(Process { host, held: None });
        Pid(self.processes.len() - 1)
    }

    fn add_thread(&mut self, process: Pid) -> usize {
        let wait = (Awaited::Nothing, None);
        self.threads.push(Thread { process, turn: Arc::default(), handle: None, wait, was_woken: false });
        self.threads.len() - 1
    }

    fn read_clock(&mut self) -> Duration {
        self.now += TICK;
        self.now
    }

    fn after(&mut self, delay: Duration, event: Event) -> Moment {
        self.events_made += 1;
        let moment = (self.now.saturating_add(delay), self.events_made);
        self.due.insert(moment, event);
        moment
    }

    /// Returns how many it woke.
    fn wake(&mut self, awaited: Awaited, most: usize) -> usize {
        let woken = Vec::from_iter(self.waiting.range((awaited, 0)..=(awaited, usize::MAX)).take(most).copied());
        woken.iter().for_each(|&(_, thread)| self.end_wait(thread, true));
        woken.len()
    }

    fn end_wait(&mut self, thread: usize, was_woken: bool) {
        let (awaited, timeout) = self.threads[thread].wait;
        self.threads[thread].was_woken = was_woken;
        self.waiting.remove(&(awaited, thread));
        timeout.and_then(|moment| self.due.remove(&moment));
        if self.random.random_bool(STALLS.0) {
            let stall = STALLS.1.mul_f64(self.random.random());
            self.after(stall, Event::Ready(thread));
        } else {
            self.ready.push(thread);
        }
    }

    /// Tells whoever waits for a descriptor. Returns whether a runtime polls it.
    fn announce(&mut self, descriptor: RawFd) -> bool {
        self.wake(Awaited::Packet(descriptor), usize::MAX);
        let Some(&(set, token)) = self.polled.get(&descriptor) else { return false };
        let news = self.news.entry(set).or_default();
        if !news.contains(&token) {
            news.push(token);
        }
        self.wake(Awaited::Poll(set), 1);
        true
    }

    fn original(&self, descriptor: RawFd) -> RawFd {
        self.originals.get(&descriptor).copied().unwrap_or(descriptor)
    }

    fn stop_polling(&mut self, descriptor: RawFd) {
        if let Some((set, token)) = self.polled.remove(&descriptor) {
            self.news.entry(set).or_default().retain(|other| *other != token);
        }
    }

    /// Picks the thread to run, and moves the clock on until there is one.
    fn choose(&mut self) -> Arc<Turn> {
        self.now += SWITCH;
        loop {
            while let Some(first) = self.due.first_entry().filter(|it| self.ready.is_empty() || it.key().0 <= self.now)
            {
                self.now = self.now.max(first.key().0);
                match first.remove() {
                    Event::Timeout(thread) => self.end_wait(thread, false),
                    Event::Ready(thread) => self.ready.push(thread),
                    Event::Arrival(packet) => _ = self.network.deliver(packet).map(|socket| self.announce(socket)),
                }
            }
            let thread = self.ready.swap_remove(self.random.random_range(0..self.ready.len()));
            if let Some(held) = &mut self.processes[self.threads[thread].process.0].held {
                held.push(thread);
                continue;
            }
            self.running = thread;
            self.schedule = (self.schedule.rotate_left(7) ^ thread as u64).wrapping_add(self.now.as_nanos() as u64);
            return self.threads[thread].turn.clone();
        }
    }
}
