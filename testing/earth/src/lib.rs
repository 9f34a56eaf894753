//! The lab's Earth: the network between all nodes of a run.
//!
//! Every socket behind the seam sends its packets here. The Earth queues, delays, drops or cuts each one by where
//! its two ends truly are, never delivers one early, and keeps the true route of every tagged cell. It leaves the
//! lengths of ways to a [`Physics`], and knows nothing of what packets hold.

mod bottleneck;
mod common_clock;
mod courier;
mod held;
mod lateness;
mod links;
mod logbook;
mod node;
mod rack;
mod tag;
mod trail;
mod trunk;
mod usher;
mod worker;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use alibi_net::clock;
use alibi_net::seam::{Frame, Kind, Seam};
use alibi_net::udp::Waker;
pub use bottleneck::{Bottleneck, Direction, HEADER_BYTES, Limits};
use common_clock::CommonClock;
pub use courier::Courier;
use held::Parcel;
pub use lateness::Lateness;
use logbook::Logbook;
pub use node::{Node, NodeId, Place};
use parking_lot::Mutex;
use rack::Rack;
use rustix::process::Pid;
pub use tag::{EXTRA_COPY, SPOILED, TAG_BITS};
pub use trail::{Crossing, Trail};
use usher::{Guest, Usher};
pub use worker::Traffic;
use worker::Worker;

/// What it takes to get from one place to another.
pub trait Physics: Send + Sync + 'static {
    /// The way of a packet on one directed link. Workers remember it until [`Earth::reroute`].
    fn way(&self, from: (NodeId, Place), to: (NodeId, Place)) -> Way;

    /// The time that light in fibre takes between two places.
    fn straight_ns(&self, from: Place, to: Place) -> u64;
}

/// One directed link, with no queue.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Way {
    pub delay_ns: u64,
    /// The mean of an exponential extra, drawn for each packet.
    pub jitter_ns: f64,
    /// The mean of a second one, for a client's last mile.
    pub last_mile_jitter_ns: f64,
    pub loss: f64,
    /// Where a hijacked link turns.
    pub via: Option<Place>,
}

/// How one host's Earth is set up.
#[derive(Debug, Clone)]
pub struct Settings {
    /// Where the first worker listens. The others take the ports after it.
    pub address: SocketAddrV4,
    /// A worker polls on each of these cores. With none, there is one worker, which sleeps between packets.
    pub cores: Vec<usize>,
    pub seed: u64,
    /// Where each host's Earth hears from the others. It is empty if the run has one host.
    pub hosts: Vec<SocketAddr>,
    pub host: usize,
}

impl Settings {
    fn is_split(&self) -> bool {
        !self.hosts.is_empty()
    }

    fn workers(&self) -> u16 {
        self.cores.len().max(1) as u16
    }
}

/// A running Earth. Dropping it stops its threads.
pub struct Earth {
    shared: Arc<Common>,
    threads: Vec<JoinHandle<()>>,
    workers: Vec<Waker>,
    /// There is one if the workers poll.
    usher: Option<Sender<(NodeId, Guest)>>,
}

/// What the workers have in common.
struct Common {
    settings: Settings,
    nodes: Vec<Node>,
    by_address: foldhash::HashMap<Ipv4Addr, NodeId>,
    physics: Arc<dyn Physics>,
    /// Counts calls of [`Earth::reroute`].
    routing: AtomicU32,
    /// One for each worker.
    desks: Vec<Desk>,
    /// For each worker, the packets that any other may take.
    racks: Vec<Rack>,
    /// For each worker, the way to hand it a packet that no other may take.
    trays: Vec<Sender<Parcel>>,
    logbook: Logbook,
    /// It is read only if there are other hosts.
    clock: Mutex<CommonClock>,
    stopping: AtomicBool,
}

/// What other threads need of one worker. It has its cache lines to itself, since the worker writes here at every turn.
#[derive(Default)]
#[repr(align(128))]
struct Desk {
    /// How often it has emptied its socket.
    rounds: AtomicU64,
    traffic: Mutex<Traffic>,
}

impl Earth {
    /// Starts the workers. A node's id is its index in `nodes`.
    pub fn start(settings: Settings, nodes: Vec<Node>, physics: Arc<dyn Physics>) -> io::Result<Self> {
        let (trays, received): (_, Vec<_>) = (0..settings.workers()).map(|_| mpsc::channel()).unzip();
        let mut earth = Self::idle(settings, nodes, physics, trays);
        let mut trunks = trunk::Trunk::open_all(&earth.shared.settings)?;
        for (index, tray) in (0u16..).zip(received) {
            let (worker, waker) = Worker::open(earth.shared.clone(), index, tray, trunks.pop())?;
            earth.workers.push(waker);
            earth.threads.push(std::thread::Builder::new().name("earth".into()).spawn(move || worker.run())?);
        }
        if !earth.shared.settings.cores.is_empty() {
            let (shared, (door, arrivals)) = (earth.shared.clone(), mpsc::channel());
            let run = move || Usher::new(&shared).run(&arrivals);
            earth.threads.push(std::thread::Builder::new().name("usher".into()).spawn(run)?);
            earth.usher = Some(door);
        }
        trunk::set_clock(&earth.shared)?;
        Ok(earth)
    }

    fn idle(settings: Settings, nodes: Vec<Node>, physics: Arc<dyn Physics>, trays: Vec<Sender<Parcel>>) -> Self {
        let addresses = nodes.iter().zip(0..).flat_map(|(node, id)| node.addresses().iter().map(move |&ip| (ip, id)));
        let shared = Arc::new(Common {
            by_address: addresses.collect(),
            desks: (0..settings.workers()).map(|_| Desk::default()).collect(),
            racks: (0..settings.workers()).map(|_| Rack::default()).collect(),
            trays,
            settings,
            nodes,
            physics,
            routing: AtomicU32::new(0),
            logbook: Logbook::default(),
            clock: Mutex::new(CommonClock::new(clock::raw_ns(), clock::wall().as_nanos() as u64)),
            stopping: AtomicBool::new(false),
        });
        Self { shared, threads: Vec::new(), workers: Vec::new(), usher: None }
    }

    /// The seam for a process that runs the given node.
    pub fn seam(&self, node: NodeId) -> Seam {
        let settings = &self.shared.settings;
        Seam { earth: settings.address, workers: settings.workers(), own: self.node(node).address() }
    }

    /// If the workers poll, lets a relay's process that has just started share their cores.
    pub fn seat(&self, relay: NodeId, process: &Child) {
        if let Some(door) = &self.usher
            && let Some(guest) = Guest::find(Pid::from_child(process))
        {
            door.send((relay, guest)).expect("the usher runs for as long as the Earth does");
        }
    }

    pub fn node(&self, id: NodeId) -> &Node {
        self.shared.node(id)
    }

    /// Makes the workers ask the physics again, after its answers have changed.
    pub fn reroute(&self) {
        self.shared.routing.fetch_add(1, Ordering::Release);
    }

    /// Returns once every packet sent so far has its route. A packet leaves from where its sender is when a worker
    /// reads it, so call this before moving a node whose last packets may still be unread.
    pub fn catch_up(&self) -> io::Result<()> {
        let address = self.shared.settings.address;
        let nudge = UdpSocket::bind((*address.ip(), 0))?;
        for (port, Desk { rounds, .. }) in (address.port()..).zip(&self.shared.desks) {
            // The round under way may have begun before this call.
            let wanted = rounds.load(Ordering::SeqCst) + 2;
            while rounds.load(Ordering::SeqCst) < wanted {
                nudge.send_to(&[0], (*address.ip(), port))?;
                std::thread::sleep(Duration::from_micros(200));
            }
        }
        Ok(())
    }

    /// Adjusts the clocks of the process that listens at `address`.
    pub fn adjust_clock(&self, address: SocketAddrV4, step_ms: i64, slew_ppm: i64, stop_ms: u16) -> io::Result<()> {
        let mut frame = Vec::new();
        Frame::clock(address, step_ms, slew_ppm, stop_ms).write(&[], &mut frame);
        UdpSocket::bind((*self.shared.settings.address.ip(), 0))?.send_to(&frame, address).map(drop)
    }

    /// Hands over, and forgets, where the cells with this tag have been. Its client had the reply by `replied_ns`.
    pub fn take_trail(&self, tag: u64, replied_ns: Option<u64>) -> Trail {
        let mut page = self.shared.logbook.take(tag);
        if let Some((client, by_ns)) = page.asker().zip(replied_ns) {
            page.act(client, by_ns);
        }
        let (hops, lost_cell) = page.payload_hops();
        Trail::new(&hops, lost_cell, &self.shared.nodes)
    }

    /// Forgets the trails that began before this reading of the raw clock, but for those still `wanted`.
    pub fn forget_trails(&self, before_ns: u64, wanted: impl Fn(u64) -> bool) {
        self.shared.logbook.sweep(before_ns, wanted);
    }

    /// What has passed so far. A busy worker reports every few milliseconds.
    pub fn traffic(&self) -> Traffic {
        let mut sum = Traffic::default();
        self.shared.desks.iter().for_each(|desk| sum.add(*desk.traffic.lock()));
        sum
    }
}

impl Drop for Earth {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::SeqCst);
        self.workers.iter().for_each(Waker::wake);
        self.threads.drain(..).for_each(|thread| thread.join().expect("the Earth's threads don't panic"));
    }
}

impl Common {
    fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id as usize]
    }

    /// Gives a packet to the worker that takes it further. All for one other host leave by one worker, so that more of
    /// them share a datagram. QUIC stays with its worker, which keeps it in order, and a relay's are delivered on its
    /// own core.
    fn hand_over(&self, frame: &Frame, parcel: Parcel, own_worker: u16) {
        let worker = if parcel.host != self.settings.host {
            parcel.host % self.trays.len()
        } else if frame.kind == Kind::Quic {
            own_worker.into()
        } else if let Some(worker) = self.by_address.get(frame.to.ip()).and_then(|&node| self.node(node).seat.worker())
        {
            worker.into()
        } else {
            return self.racks[usize::from(own_worker)].put(parcel);
        };
        let _stopping = self.trays[worker].send(parcel);
    }

    /// The two nodes that a frame runs between, if both still have those addresses and nothing is cut.
    fn ends(&self, frame: &Frame) -> Option<(NodeId, NodeId)> {
        let (from, to) = (*self.by_address.get(frame.from.ip())?, *self.by_address.get(frame.to.ip())?);
        (self.node(from).can_send(*frame.from.ip(), to) && self.node(to).can_hear(*frame.to.ip(), from))
            .then_some((from, to))
    }
}
