//! The link between the wires of different hosts.
//!
//! The sender's wire holds a packet for its whole delay and only then passes it on, so no time crosses hosts, and
//! the real network can only add to the delay. A payload cell brings along all that its host knows of its round
//! trip's routes: whatever reaches a client, its wire knows how it came, even if another host is gone by then.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use alibi_base::codec;
use alibi_net::seam::Frame;
use alibi_net::udp::{self, Inbox, Socket};

use crate::ledger::{Hop, Mark};
use crate::{Settings, Shared, post};

/// Packets that fall due together share a datagram up to this length. A smaller MTU fragments it.
const BUNDLE_BYTES: usize = 8_000;

/// One lane's end of the link.
pub(crate) struct Trunk {
    pub inbound: Socket,
    /// With a port of its own, so that the other host spreads this one's lanes over its lanes.
    outbound: UdpSocket,
    bundles: Vec<(SocketAddr, Vec<u8>)>,
}

impl Trunk {
    /// One for each lane, or none if the run has one host.
    pub fn open_all(settings: &Settings) -> io::Result<Vec<Self>> {
        let Some(&(mut own)) = settings.hosts.get(settings.host) else { return Ok(Vec::new()) };
        if !own.ip().is_loopback() {
            own.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let open = |inbound| {
            Ok(Self { inbound, outbound: udp::open(SocketAddr::new(own.ip(), 0), false)?, bundles: Vec::new() })
        };
        Socket::bind_group_behind(own, settings.lanes.into(), None)?.into_iter().map(open).collect()
    }

    /// Queues a frame with its packet for the given host.
    pub fn push(&mut self, shared: &Shared, host: usize, tag: u64, datagram: &[u8]) {
        let (to, trip) = (shared.settings.hosts[host], Mark::read(tag).trip);
        let trail = codec::encode(&if trip == 0 { Vec::new() } else { shared.ledger.copy(trip) });
        match self.bundles.iter_mut().rfind(|(address, _)| *address == to) {
            Some((_, bundle)) if bundle.len() + datagram.len() + trail.len() <= BUNDLE_BYTES => {
                bundle.extend_from_slice(datagram);
                bundle.extend_from_slice(&trail);
            }
            _ => self.bundles.push((to, [datagram, &trail].concat())),
        }
    }

    pub fn flush(&mut self) {
        post::send_all(&self.outbound, self.bundles.iter().map(|(to, bundle)| (*to, &bundle[..])));
        self.bundles.clear();
    }

    /// Notes the trails in what other hosts sent, and hands over each packet.
    pub fn unpack(shared: &Shared, inbox: &mut Inbox, now_ns: u64, mut deliver: impl FnMut(Frame, &[u8])) {
        let is_host = |peer: SocketAddr| shared.settings.hosts.iter().any(|host| host.ip() == peer.ip());
        for bundle in inbox.datagrams().filter(|bundle| is_host(bundle.peer)) {
            let mut rest = &bundle.bytes[..];
            while let Some((frame, bytes, after)) = Frame::read(rest) {
                let Ok((hops, after)) = codec::decode_prefix::<Vec<Hop>>(after) else { break };
                if !hops.is_empty() {
                    shared.ledger.record(Mark::read(frame.tag).trip, now_ns, &hops);
                }
                deliver(frame, bytes);
                rest = after;
            }
        }
    }
}
