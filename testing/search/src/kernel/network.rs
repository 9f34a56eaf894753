//! UDP between the hosts. No packet reaches a real socket.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::RawFd;
use std::time::Duration;

use rand::Rng;

use super::{Event, Kernel, Pid};

const FIRST_FREE_PORT: u16 = 32_768;
/// A socket that nobody reads drops what comes after this many.
const MOST_WAITING: usize = 2048;
const LEAST_DELAY: Duration = Duration::from_micros(50);
const LATEST_COPY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Network {
    /// What the first host sends to the second is lost.
    pub cuts: BTreeSet<(Ipv4Addr, Ipv4Addr)>,
    /// Each host's distance from the middle.
    pub delays: BTreeMap<Ipv4Addr, Duration>,
    /// The share of packets that is lost. As many again come a second time, and late.
    pub loss: f64,
    sockets: BTreeMap<RawFd, Socket>,
    bound: BTreeMap<SocketAddrV4, RawFd>,
    ports_given: u16,
}

struct Socket {
    owner: Pid,
    address: SocketAddrV4,
    waiting: VecDeque<Packet>,
}

pub(super) struct Packet {
    pub from: SocketAddrV4,
    to: SocketAddrV4,
    pub bytes: Vec<u8>,
}

impl Network {
    /// Returns false if the port is taken. Port 0 is any.
    pub(super) fn bind(&mut self, socket: RawFd, owner: Pid, mut address: SocketAddrV4) -> bool {
        if address.port() == 0 {
            self.ports_given = self.ports_given.wrapping_add(1);
            address.set_port(FIRST_FREE_PORT | self.ports_given);
        }
        let is_free = !self.bound.contains_key(&address);
        if is_free {
            self.bound.insert(address, socket);
            self.sockets.insert(socket, Socket { owner, address, waiting: VecDeque::new() });
        }
        is_free
    }

    pub(super) fn address(&self, socket: RawFd) -> Option<SocketAddrV4> {
        Some(self.sockets.get(&socket)?.address)
    }

    /// Returns the socket that got it.
    pub(super) fn deliver(&mut self, packet: Packet) -> Option<RawFd> {
        let socket = *self.bound.get(&packet.to)?;
        let waiting = self.waiting(socket).filter(|waiting| waiting.len() < MOST_WAITING)?;
        waiting.push_back(packet);
        Some(socket)
    }

    pub(super) fn waiting(&mut self, socket: RawFd) -> Option<&mut VecDeque<Packet>> {
        Some(&mut self.sockets.get_mut(&socket)?.waiting)
    }

    pub(super) fn close(&mut self, socket: RawFd) {
        self.sockets.remove(&socket).and_then(|closed| self.bound.remove(&closed.address));
    }

    pub(super) fn close_all(&mut self, owner: Pid) {
        self.sockets.retain(|_, socket| socket.owner != owner);
        self.bound.retain(|_, socket| self.sockets.contains_key(socket));
    }
}

impl Kernel {
    pub(super) fn send(&mut self, socket: RawFd, to: SocketAddrV4, bytes: &[u8]) {
        let Network { cuts, delays, loss, .. } = &self.network;
        let from = self.network.address(socket).expect("only bound sockets send");
        if cuts.contains(&(*from.ip(), *to.ip())) {
            return;
        }
        let usual = LEAST_DELAY + [from, to].iter().filter_map(|end| delays.get(end.ip())).sum();
        let first = (!self.random.random_bool(*loss)).then_some(usual);
        let copy = self.random.random_bool(*loss).then(|| usual + LATEST_COPY.mul_f64(self.random.random()));
        for delay in first.into_iter().chain(copy) {
            self.after(delay, Event::Arrival(Packet { from, to, bytes: bytes.into() }));
        }
    }
}
