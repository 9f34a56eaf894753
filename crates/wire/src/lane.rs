//! One of the wire's threads. A socket always sends through the same lane, which holds its packets until they
//! are due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::net::SocketAddrV4;
use std::num::NonZero;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use alibi_net::clock;
use alibi_net::seam::Frame;
use alibi_net::udp::{Inbox, Socket, Waker};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::thread::{CpuSet, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use thread_priority::{
    RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy, set_thread_priority_and_policy,
    thread_native_id,
};

use crate::links::{Links, lands};
use crate::tag::Mark;
use crate::trunk::Trunk;
use crate::{Shared, post};

/// When a packet is due this soon, the lane sleeps exactly this long without listening. A busy lane thus works in
/// batches, and no sender pays for waking it.
const NAP: Duration = Duration::from_micros(30);
/// The most packets delivered before the lane looks at its socket again.
const MOST_DELIVERED: usize = 256;
const REPORT_EVERY_NS: u64 = 100_000_000;
const VERY_LATE_NS: u64 = 1_000_000;

/// Counts of what the wire carried, and of how late it was.
#[derive(Debug, Clone, Copy, Default)]
pub struct Traffic {
    pub delivered: u64,
    /// Those of them that were tagged as a round trip's payload.
    pub payload: u64,
    /// Lost, cut off, or turned away by a full queue.
    pub dropped: u64,
    pub late_ns: u64,
    pub over_a_millisecond_late: u64,
    pub cpu_ns: u64,
}

pub(crate) struct Lane {
    shared: Arc<Shared>,
    index: usize,
    socket: Socket,
    waker: Waker,
    trunk: Option<Trunk>,
    inbox: Inbox,
    links: Links,
    held: Held,
    traffic: Traffic,
    reported_ns: u64,
    reported_cpu_ns: u64,
}

/// Packets on their way, each a frame and its bytes, as they will be delivered.
#[derive(Default)]
struct Held {
    /// By due time, and then by the order of arrival.
    queue: BinaryHeap<Reverse<(u64, u64, Vec<u8>)>>,
    arrivals: u64,
    spare: Vec<Vec<u8>>,
}

impl Held {
    fn push(&mut self, due_ns: u64, frame: Frame, bytes: &[u8]) {
        let mut datagram = self.spare.pop().unwrap_or_default();
        datagram.clear();
        frame.write(bytes, &mut datagram);
        self.arrivals += 1;
        self.queue.push(Reverse((due_ns, self.arrivals, datagram)));
    }

    fn next_due_ns(&self) -> Option<u64> {
        self.queue.peek().map(|Reverse((due_ns, ..))| *due_ns)
    }

    fn pop(&mut self, now_ns: u64) -> Option<(u64, Vec<u8>)> {
        self.next_due_ns().filter(|&due_ns| due_ns <= now_ns)?;
        self.queue.pop().map(|Reverse((due_ns, _, datagram))| (due_ns, datagram))
    }

    /// Keeps a buffer for the next packet, unless a long train has swollen it.
    fn recycle(&mut self, datagram: Vec<u8>) {
        if datagram.capacity() <= 4_096 {
            self.spare.push(datagram);
        }
    }
}

impl Lane {
    pub fn open(shared: Arc<Shared>, index: u16, trunk: Option<Trunk>) -> io::Result<(Self, Waker)> {
        let settings = &shared.settings;
        let address = SocketAddrV4::new(*settings.address.ip(), settings.address.port() + index);
        let (socket, waker) = (Socket::bind_behind(address.into(), None)?, Waker::new()?);
        let links = Links::new(settings.seed ^ (settings.host as u64) << 32 ^ u64::from(index) << 48);
        let (inbox, held, traffic) = Default::default();
        Ok((
            Self {
                shared,
                index: index.into(),
                socket,
                waker: waker.clone(),
                trunk,
                inbox,
                links,
                held,
                traffic,
                reported_ns: 0,
                reported_cpu_ns: 0,
            },
            waker,
        ))
    }

    pub fn run(mut self, core: Option<usize>) {
        if let Some(core) = core {
            let mut only = CpuSet::new();
            only.set(core);
            sched_setaffinity(None, &only).expect("the core is one of this process's");
        }
        rustix::thread::set_current_timer_slack(NonZero::new(1)).expect("any thread may sharpen its timers");
        // A real network doesn't wait for a CPU. Without the privilege the lane runs as any thread does, and its
        // lateness shows in the report.
        let ahead_of_all = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
        let _unprivileged = set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Min, ahead_of_all);
        while !self.shared.stopping.load(Ordering::SeqCst) {
            self.receive().expect("a bound socket can be read");
            self.shared.rounds[self.index].fetch_add(1, Ordering::SeqCst);
            self.deliver();
            self.wait();
        }
    }

    fn receive(&mut self) -> io::Result<()> {
        while self.socket.receive(&mut self.inbox, Some(Duration::ZERO))? {
            for datagram in self.inbox.datagrams() {
                let mut rest = &datagram.bytes[..];
                while let Some((frame, bytes, after)) = Frame::read(rest) {
                    rest = after;
                    let Some(passage) = self.links.pass(&self.shared, &frame) else {
                        self.traffic.dropped += 1;
                        continue;
                    };
                    let (shared, frame) = (&*self.shared, Frame { tag: passage.tag, ..frame });
                    let host = || shared.ends(&frame).map(|(_, to)| shared.node(to).host);
                    match self.trunk.as_mut().and_then(|trunk| Some((trunk, host()?))) {
                        Some((trunk, host)) if host != shared.settings.host => {
                            trunk.push(shared, host, passage.due_ns, frame, bytes);
                        }
                        _ => self.held.push(passage.due_ns, frame, bytes),
                    }
                }
            }
            if !self.inbox.is_full() {
                break;
            }
            self.deliver();
        }
        if let Some(trunk) = &mut self.trunk
            && trunk.inbound.receive(&mut self.inbox, Some(Duration::ZERO))?
        {
            trunk.unpack(&self.shared, &mut self.inbox, |due_ns, frame, bytes| self.held.push(due_ns, frame, bytes));
        }
        Ok(())
    }

    fn deliver(&mut self) {
        let (now_ns, mut local) = (clock::raw_ns(), Vec::new());
        while let Some((due_ns, datagram)) = self.held.pop(now_ns) {
            let (frame, ..) = Frame::read(&datagram).expect("the lane wrote it");
            if !lands(&self.shared, &frame, due_ns) {
                self.traffic.dropped += 1;
                continue;
            }
            self.traffic.delivered += 1;
            self.traffic.payload += u64::from(Mark::read(frame.tag).payload().is_some());
            self.traffic.late_ns += now_ns - due_ns;
            self.traffic.over_a_millisecond_late += u64::from(now_ns - due_ns > VERY_LATE_NS);
            local.push((frame.to.into(), datagram));
            if local.len() == MOST_DELIVERED {
                break;
            }
        }
        post::send_all(&self.socket, local.iter().map(|(to, datagram)| (*to, &datagram[..])));
        local.into_iter().for_each(|(_, datagram)| self.held.recycle(datagram));
        self.trunk.iter_mut().for_each(|trunk| trunk.flush(&self.shared));
        if now_ns - self.reported_ns > REPORT_EVERY_NS {
            let cpu_ns =
                Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default().as_nanos() as u64;
            self.traffic.cpu_ns = cpu_ns - self.reported_cpu_ns;
            (self.reported_ns, self.reported_cpu_ns) = (now_ns, cpu_ns);
            self.shared.traffic.lock().add(std::mem::take(&mut self.traffic));
        }
    }

    fn wait(&self) {
        let due_ns = self.held.next_due_ns().into_iter().chain(self.trunk.as_ref().and_then(Trunk::next_due_ns)).min();
        let until_due = due_ns.map(|due_ns| Duration::from_nanos(due_ns.saturating_sub(clock::raw_ns())));
        match until_due {
            Some(Duration::ZERO) => {}
            Some(soon) if soon < NAP => std::thread::sleep(NAP),
            _ => {
                let trunk = self.trunk.as_ref().map_or(&self.socket, |trunk| &trunk.inbound);
                let mut sources = [self.waker.as_fd(), self.socket.as_fd(), trunk.as_fd()]
                    .map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
                // The kernel lets a poll run over by a thousandth of its length.
                let timeout = until_due.and_then(|wait| Timespec::try_from(wait - wait / 1_000).ok());
                let _interrupted = poll(&mut sources[..2 + usize::from(self.trunk.is_some())], timeout.as_ref());
            }
        }
    }
}

impl Traffic {
    fn add(&mut self, more: Self) {
        self.delivered += more.delivered;
        self.payload += more.payload;
        self.dropped += more.dropped;
        self.late_ns += more.late_ns;
        self.cpu_ns += more.cpu_ns;
        self.over_a_millisecond_late += more.over_a_millisecond_late;
    }
}
