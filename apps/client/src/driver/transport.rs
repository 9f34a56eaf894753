//! What carries a driver's datagrams: one UDP socket, and a TCP connection for each link id that has asked for one.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_net::clock;
use alibi_net::tcp::Heard;
use alibi_net::udp::{Arrivals, Inbox, Outbox, Socket};
use alibi_onion::{LinkId, Outgoing};

use crate::platform::connections::Connections;
use crate::platform::nat64::{self, Nat64};
use crate::platform::radio::Radio;
use alibi_engine::{DriverState, Wiring};

pub struct Transport {
    pub socket: Socket,
    inbox: Inbox,
    arrivals: Arrivals,
    outbox: Outbox,
    pub connections: Connections,
    pub nat64: Nat64,
    pub radio: Radio,
}

pub enum Came<'a> {
    Udp(&'a mut [u8]),
    Tcp(Heard<'a>),
}

impl Transport {
    pub fn new(socket: Socket) -> io::Result<Self> {
        let (inbox, outbox, nat64, radio) = Default::default();
        Ok(Self { socket, inbox, arrivals: Arrivals::new()?, outbox, connections: Connections::new()?, nat64, radio })
    }

    /// Does what has been asked of it. Call it before a turn's packets are pushed.
    pub fn rewire(&mut self, shared: &mut DriverState) {
        for wiring in shared.wirings.drain(..) {
            match wiring {
                Wiring::Connect(link, Peer { key, address }) => {
                    self.connections.connect(link, Peer { key, address: nat64::translate(self.nat64.prefix, address) });
                }
                Wiring::Ask(link) => self.connections.ask(link),
                Wiring::Reset(link) => self.connections.reset(link),
                // It is asked for again if the old one stays silent.
                Wiring::NewPort => drop(self.socket.rebind()),
            }
        }
    }

    pub fn push(&mut self, packet: Outgoing<'_>, local: Option<IpAddr>, now: Stamp) {
        let to = nat64::translate(self.nat64.prefix, packet.to);
        self.radio.sent(to, now);
        if !self.connections.send(packet.bytes) {
            self.outbox.push(to, local, packet.tag, packet.bytes);
        }
    }

    /// Sends what was pushed, but for that of connections which are to be reset.
    pub fn send(&mut self, shared: &mut DriverState) {
        self.socket.send(&mut self.outbox);
        self.rewire(shared);
        self.connections.flush();
    }

    /// Waits for one batch. `take` gets a time that is no earlier than the arrival, and says whether it had a use for it.
    pub fn receive(&mut self, wait: Duration, mut take: impl FnMut(LinkId, Came<'_>, Stamp) -> bool) -> io::Result<()> {
        let wait = if self.connections.has_news() { Duration::ZERO } else { wait };
        if self.socket.receive_beside(self.connections.watched(), &mut self.inbox, Some(wait))? {
            let reading = self.arrivals.read();
            for datagram in self.inbox.datagrams() {
                let arrived = reading.arrival(&datagram);
                if LinkId::of(datagram.bytes).is_some_and(|link| !take(link, Came::Udp(datagram.bytes), arrived)) {
                    self.outbox.decline(&datagram);
                }
            }
        }
        self.connections.receive(|link, heard| _ = take(link, Came::Tcp(heard), clock::now()))
    }
}
