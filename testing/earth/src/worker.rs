//! One of the Earth's threads. It works out the fate of the packets that are sent to it, and holds them until they are
//! due.
//!
//! Waking a process on another core costs more than all else that a hop does, above all in a virtual machine, where an
//! idle core is slow to wake too. So a worker that has a core shares it with some of the relays, delivers all their
//! packets, and polls whenever they sleep. A hop there needs no timer and no interrupt. Clients and endpoints run
//! elsewhere, so their packets go by whichever worker is free.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::num::NonZero;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use alibi_net::clock;
use alibi_net::seam::{Frame, Kind};
use alibi_net::udp::{self, Inbox, Waker};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, SendFlags, recv, sendto};
use rustix::time::{ClockId, clock_gettime};
use thread_priority::{
    RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy, set_thread_priority_and_policy,
    thread_native_id,
};

use crate::held::{Buffers, Held, Parcel};
use crate::links::{Links, lands};
use crate::rack::Rack;
use crate::tag::Mark;
use crate::trunk::Trunk;
use crate::{Common, Lateness, usher};

/// When a packet is due this soon, a worker that sleeps does so for exactly this long without listening. It thus works
/// in batches when it is busy, and no sender pays for waking it.
const NAP: Duration = Duration::from_micros(30);
/// The most datagrams read, or delivered, before the worker turns to the other job.
const BATCH: usize = 32;
const LARGEST_DATAGRAM: usize = 1 << 16;
const REPORT_EVERY_NS: u64 = 4_000_000;
/// In a turn of the loop that is shorter than this, no relay ran.
const EMPTY_TURN_NS: u64 = 5_000;
/// A packet that is this late shows that its worker is busy, and an idle one may deliver it.
const OVERDUE_NS: u64 = 1_000;
const VERY_LATE_NS: u64 = 1_000_000;

/// Counts of what the Earth carried, and of how late it was.
#[derive(Debug, Clone, Copy, Default)]
pub struct Traffic {
    pub delivered: u64,
    /// Those of them that were tagged as a round trip's payload.
    pub payload: u64,
    /// Those that were the cooperative's calls.
    pub calls: u64,
    /// The rest, by the low half of their first byte.
    pub untagged: [u64; 16],
    /// Lost, cut off, or turned away by a full queue.
    pub dropped: u64,
    pub late_ns: u64,
    pub lateness: Lateness,
    pub over_a_millisecond_late: u64,
    pub cpu_ns: u64,
    /// The part of that in which a polling worker and its relays had nothing to do.
    pub spare_ns: u64,
}

pub(crate) struct Worker {
    shared: Arc<Common>,
    index: u16,
    socket: UdpSocket,
    datagram: Vec<u8>,
    waker: Waker,
    trunk: Option<(Trunk, Inbox)>,
    links: Links,
    /// What it alone is to deliver or to send to another host, from all workers. Filling it wakes nobody.
    tray: Receiver<Parcel>,
    held: Held,
    /// The cooperative's calls. In life no relay's load could delay them, so they go first.
    calls: Held,
    buffers: Buffers,
    traffic: Traffic,
    reported_ns: u64,
    reported_cpu_ns: u64,
}

impl Worker {
    pub fn open(
        shared: Arc<Common>,
        index: u16,
        tray: Receiver<Parcel>,
        trunk: Option<Trunk>,
    ) -> io::Result<(Self, Waker)> {
        let (settings, waker) = (&shared.settings, Waker::new()?);
        let address = SocketAddrV4::new(*settings.address.ip(), settings.address.port() + index);
        let worker = Self {
            index,
            socket: udp::open(address.into(), false)?,
            datagram: vec![0; LARGEST_DATAGRAM],
            waker: waker.clone(),
            trunk: trunk.map(|trunk| (trunk, Inbox::default())),
            links: Links::new(settings.seed ^ (settings.host as u64) << 32 ^ u64::from(index) << 48),
            tray,
            held: Held::default(),
            calls: Held::default(),
            buffers: Buffers::default(),
            traffic: Traffic::default(),
            reported_ns: 0,
            reported_cpu_ns: 0,
            shared,
        };
        Ok((worker, waker))
    }

    pub fn run(self) {
        match self.shared.settings.cores.get(usize::from(self.index)) {
            Some(&core) => self.run_polling(core),
            None => self.run_sleeping(),
        }
    }

    fn run_polling(mut self, core: usize) {
        usher::pin(None, core).expect("the core is one of this process's");
        let mut began_ns = clock::raw_ns();
        while !self.shared.stopping.load(Ordering::SeqCst) {
            let moved = self.turn() || self.help();
            std::thread::yield_now();
            let ended_ns = clock::raw_ns();
            if !moved && ended_ns - began_ns < EMPTY_TURN_NS {
                self.traffic.spare_ns += ended_ns - began_ns;
            }
            began_ns = ended_ns;
        }
    }

    fn run_sleeping(mut self) {
        rustix::thread::set_current_timer_slack(NonZero::new(1)).expect("any thread may sharpen its timers");
        // A real network doesn't wait for a CPU. Without the privilege the worker runs as any thread does, and its
        // lateness shows in the report.
        let ahead_of_all = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
        let _unprivileged = set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Min, ahead_of_all);
        while !self.shared.stopping.load(Ordering::SeqCst) {
            self.turn();
            self.wait();
        }
    }

    /// Returns whether any packet came or went.
    fn turn(&mut self) -> bool {
        let mut received = 0;
        // A busy worker's relays answer as fast as it delivers, so its socket may not be empty for seconds.
        while received < BATCH
            && let Ok((length, _)) = recv(&self.socket, &mut self.datagram[..], RecvFlags::DONTWAIT)
        {
            self.route(length);
            received += 1;
        }
        if received < BATCH {
            self.shared.desks[usize::from(self.index)].rounds.fetch_add(1, Ordering::SeqCst);
        }
        if let Some((trunk, inbox)) = &mut self.trunk
            && trunk.inbound.receive(inbox, Some(Duration::ZERO)).expect("a bound socket can be read")
        {
            let (shared, index) = (&*self.shared, self.index);
            trunk.unpack(shared, inbox, |due_ns, frame, bytes| {
                let (host, datagram) = (shared.settings.host, self.buffers.wrap(frame, bytes));
                shared.hand_over(&frame, Parcel { due_ns, host, kind: frame.kind, datagram }, index);
            });
            received += 1;
        }
        received + self.deliver() > 0
    }

    /// Sends the frames of the datagram in hand on their ways.
    fn route(&mut self, length: usize) {
        let (shared, mut rest) = (&*self.shared, &self.datagram[..length]);
        while let Some((frame, bytes, after)) = Frame::read(rest) {
            rest = after;
            if let Some(cell) = Mark::read(frame.tag).payload().filter(|_| bytes.is_empty()) {
                shared.logbook.page(cell.trip, frame.sent_ns).decline(cell);
                continue;
            }
            let Some(passage) = self.links.pass(shared, &frame, bytes.len()) else {
                self.traffic.dropped += 1;
                continue;
            };
            let frame = Frame { tag: passage.tag, ..frame };
            let parcel = Parcel {
                due_ns: passage.due_ns,
                host: passage.host,
                kind: frame.kind,
                datagram: self.buffers.wrap(frame, bytes),
            };
            shared.hand_over(&frame, parcel, self.index);
        }
    }

    fn empty_tray(&mut self) {
        while let Ok(parcel) = self.tray.try_recv() {
            match &mut self.trunk {
                Some((trunk, _)) if parcel.host != self.shared.settings.host => {
                    trunk.push(&self.shared, &parcel);
                    self.buffers.recycle(parcel.datagram);
                }
                _ if parcel.kind == Kind::Quic => self.calls.push(parcel.due_ns, parcel.datagram),
                _ => self.held.push(parcel.due_ns, parcel.datagram),
            }
        }
    }

    /// Returns how many packets were due.
    fn deliver(&mut self) -> usize {
        self.empty_tray();
        let (mut now_ns, mut count) = (clock::raw_ns(), 0);
        while count < BATCH
            && let Some((due_ns, datagram)) = self.first_due(now_ns)
        {
            self.send(&datagram, due_ns, now_ns - due_ns);
            self.buffers.recycle(datagram);
            (now_ns, count) = (clock::raw_ns(), count + 1);
        }
        self.trunk.iter_mut().for_each(|(trunk, _)| trunk.flush(&self.shared));
        if now_ns - self.reported_ns > REPORT_EVERY_NS {
            self.report(now_ns);
        }
        count
    }

    /// Delivers one packet that another worker is late with, if there is any.
    fn help(&mut self) -> bool {
        let (now_ns, (before, after)) = (clock::raw_ns(), self.shared.racks.split_at(self.index.into()));
        let overdue = after.iter().chain(before).find_map(|rack| rack.take(now_ns - OVERDUE_NS));
        let Some((due_ns, datagram)) = overdue else { return false };
        self.send(&datagram, due_ns, now_ns - due_ns);
        self.buffers.recycle(datagram);
        true
    }

    /// A call, or else the first of all that wait for this worker, so that a full one starves neither its relays nor the ends.
    fn first_due(&mut self, now_ns: u64) -> Option<(u64, Vec<u8>)> {
        let by_ns = self.held.next_due_ns().map_or(now_ns, |due_ns| due_ns.min(now_ns));
        self.calls.pop(now_ns).or_else(|| self.rack().take(by_ns)).or_else(|| self.held.pop(now_ns))
    }

    fn rack(&self) -> &Rack {
        &self.shared.racks[usize::from(self.index)]
    }

    fn send(&mut self, datagram: &[u8], due_ns: u64, late_ns: u64) {
        let (frame, bytes, _) = Frame::read(datagram).expect("a worker wrote it");
        let (shared, cell) = (&*self.shared, Mark::read(frame.tag).payload());
        let Some(to) = lands(shared, &frame, due_ns) else { return self.traffic.dropped += 1 };
        shared.node(to).seat.count_packet();
        self.traffic.delivered += 1;
        match (cell, frame.kind) {
            (Some(_), _) => self.traffic.payload += 1,
            (None, Kind::Quic) => self.traffic.calls += 1,
            (None, _) => self.traffic.untagged[usize::from(bytes.first().unwrap_or(&u8::MAX) & 0xf)] += 1,
        }
        self.traffic.late_ns += late_ns;
        self.traffic.lateness.count(late_ns);
        self.traffic.over_a_millisecond_late += u64::from(late_ns > VERY_LATE_NS);
        // A cell and its copy may be with two workers, of which one is late. The page stays locked while one is handed
        // to an end, so the logbook has the order in which the end really gets them.
        let is_end = |node| !shared.node(node).is_relay();
        let page =
            cell.filter(|_| is_end(to)).map(|cell| (cell, shared.logbook.page(cell.trip, due_ns), clock::raw_ns()));
        if sendto(&self.socket, datagram, SendFlags::DONTWAIT, &frame.to).is_ok()
            && let Some((cell, mut page, at_ns)) = page
        {
            page.arrive(cell, to, at_ns, is_end);
        }
    }

    fn report(&mut self, now_ns: u64) {
        let cpu_ns = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default().as_nanos() as u64;
        self.traffic.cpu_ns = cpu_ns - self.reported_cpu_ns;
        (self.reported_ns, self.reported_cpu_ns) = (now_ns, cpu_ns);
        let desk = &self.shared.desks[usize::from(self.index)];
        desk.traffic.lock().add(std::mem::take(&mut self.traffic));
    }

    fn wait(&self) {
        let trunk = self.trunk.as_ref().map(|(trunk, _)| trunk);
        let due_ns = [
            self.rack().next_due_ns(),
            self.held.next_due_ns(),
            self.calls.next_due_ns(),
            trunk.and_then(Trunk::next_due_ns),
        ]
        .into_iter()
        .flatten()
        .min();
        let until_due = due_ns.map(|due_ns| Duration::from_nanos(due_ns.saturating_sub(clock::raw_ns())));
        match until_due {
            Some(Duration::ZERO) => {}
            Some(soon) if soon < NAP => std::thread::sleep(NAP),
            _ => {
                let inbound = trunk.map_or(self.socket.as_fd(), |trunk| trunk.inbound.as_fd());
                let mut sources = [self.waker.as_fd(), self.socket.as_fd(), inbound]
                    .map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
                // The kernel lets a poll run over by a thousandth of its length.
                let timeout = until_due.and_then(|wait| Timespec::try_from(wait - wait / 1_000).ok());
                let _interrupted = poll(&mut sources[..2 + usize::from(trunk.is_some())], timeout.as_ref());
            }
        }
    }
}

impl Traffic {
    pub(crate) fn add(&mut self, more: Self) {
        self.delivered += more.delivered;
        self.payload += more.payload;
        self.calls += more.calls;
        self.untagged.iter_mut().zip(more.untagged).for_each(|(count, more)| *count += more);
        self.dropped += more.dropped;
        self.late_ns += more.late_ns;
        self.lateness = self.lateness.and(more.lateness);
        self.cpu_ns += more.cpu_ns;
        self.spare_ns += more.spare_ns;
        self.over_a_millisecond_late += more.over_a_millisecond_late;
    }
}
