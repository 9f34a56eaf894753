//! The link between the wires of different hosts.
//!
//! The sender's wire works out a packet's delay, and spends a little of it waiting for others to share a datagram.
//! The receiver's holds it for the rest. The hosts' clocks are never trusted to agree: see [`Lead`].
//!
//! A payload cell brings along all that its host knows of its round
//! trip's routes: whatever reaches a client, its wire knows how it came, even if another host is gone by then.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use alibi_base::codec;
use alibi_net::clock;
use alibi_net::seam::Frame;
use alibi_net::udp::{self, Inbox, Socket};
use rustix::net::{SendFlags, sendto};

use crate::held::Parcel;
use crate::ledger::Page;
use crate::tag::{Mark, Payload};
use crate::{Settings, Shared};

/// Packets for one host share a datagram up to this length. A smaller MTU fragments it.
const BUNDLE_BYTES: usize = 24_000;
/// A packet waits for company for a third of its delay, and at most this long.
const LONGEST_GATHER_NS: u64 = 4_000_000;
/// How fast two hosts' raw clocks may drift apart.
const DRIFT_PPM: u64 = 400;

/// One lane's end of the link.
pub(crate) struct Trunk {
    pub inbound: Socket,
    /// With a port of its own, so that the other host spreads this one's lanes over its lanes.
    outbound: UdpSocket,
    /// Names this start of this lane, and so the clock that its bundles' times are on.
    id: u64,
    /// By host.
    bundles: Vec<Bundle>,
    /// By the sender's id.
    leads: foldhash::HashMap<u64, Lead>,
}

#[derive(Clone, Default)]
struct Bundle {
    /// For each packet: its frame and bytes, when it is due, and its trail.
    packets: Vec<u8>,
    leave_by_ns: Option<u64>,
}

/// At least how far this host's clock is ahead of a sender's.
///
/// A bundle arrives after it was sent, so each gives such a bound. With the least of them no packet is ever early,
/// and the real network adds only its best transit time to a delay that is long enough to hide the rest.
#[derive(Clone, Copy)]
struct Lead {
    ns: i64,
    as_of_ns: u64,
}

impl Lead {
    fn seen(sent_ns: u64, now_ns: u64) -> Self {
        Self { ns: now_ns.wrapping_sub(sent_ns) as i64, as_of_ns: now_ns }
    }

    fn tighten(&mut self, newer: Self) {
        let drift_ns = (newer.as_of_ns - self.as_of_ns).saturating_mul(DRIFT_PPM).div_ceil(1_000_000);
        *self = Self { ns: newer.ns.min(self.ns.saturating_add_unsigned(drift_ns)), ..newer };
    }

    /// A time on this host's clock that is not before the sender's time.
    fn translate(self, sent_ns: u64, due_ns: u64) -> u64 {
        let drift_ns = due_ns.saturating_sub(sent_ns).saturating_mul(DRIFT_PPM).div_ceil(1_000_000);
        due_ns.saturating_add_signed(self.ns).saturating_add(drift_ns)
    }
}

impl Trunk {
    /// One for each lane, or none if the run has one host.
    pub fn open_all(settings: &Settings) -> io::Result<Vec<Self>> {
        let Some(&(mut own)) = settings.hosts.get(settings.host) else { return Ok(Vec::new()) };
        if !own.ip().is_loopback() {
            own.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let open = |inbound| {
            let outbound = udp::open(SocketAddr::new(own.ip(), 0), false)?;
            let bundles = vec![Bundle::default(); settings.hosts.len()];
            Ok(Self { inbound, outbound, id: rand::random(), bundles, leads: Default::default() })
        };
        Socket::bind_group_behind(own, settings.lanes().into(), None)?.into_iter().map(open).collect()
    }

    /// Queues a packet for its host.
    pub fn push(&mut self, shared: &Shared, &Parcel { due_ns, host, ref datagram }: &Parcel) {
        let (frame, ..) = Frame::read(datagram).expect("a lane wrote it");
        let (now_ns, bundle) = (clock::raw_ns(), &mut self.bundles[host]);
        let page = Mark::read(frame.tag).payload().map(|cell| shared.ledger.page(cell.trip, now_ns));
        bundle.packets.extend_from_slice(datagram);
        bundle.packets.extend(codec::encode(&(due_ns, page.as_deref())));
        drop(page);
        let leave_by_ns = now_ns + (due_ns.saturating_sub(now_ns) / 3).min(LONGEST_GATHER_NS);
        bundle.leave_by_ns = Some(bundle.leave_by_ns.map_or(leave_by_ns, |earlier| earlier.min(leave_by_ns)));
        if bundle.packets.len() >= BUNDLE_BYTES {
            bundle.leave_by_ns = Some(now_ns);
            self.flush(shared);
        }
    }

    pub fn next_due_ns(&self) -> Option<u64> {
        self.bundles.iter().filter_map(|bundle| bundle.leave_by_ns).min()
    }

    /// Sends the bundles that have waited long enough.
    pub fn flush(&mut self, shared: &Shared) {
        let now_ns = clock::raw_ns();
        for (bundle, &to) in self.bundles.iter_mut().zip(&shared.settings.hosts) {
            if bundle.leave_by_ns.take_if(|leave_by_ns| *leave_by_ns <= now_ns).is_some() {
                let mut datagram = codec::encode(&(self.id, now_ns));
                datagram.append(&mut bundle.packets);
                let _lost = sendto(&self.outbound, &datagram, SendFlags::DONTWAIT, &to);
            }
        }
    }

    /// Notes the trails in what other hosts sent, and hands over each packet with the time at which it is due.
    pub fn unpack(&mut self, shared: &Shared, inbox: &mut Inbox, mut hold: impl FnMut(u64, Frame, &[u8])) {
        let is_host = |peer: SocketAddr| shared.settings.hosts.iter().any(|host| host.ip() == peer.ip());
        let now_ns = clock::raw_ns();
        for bundle in inbox.datagrams().filter(|bundle| is_host(bundle.peer)) {
            let Ok(((sender, sent_ns), mut rest)) = codec::decode_prefix::<(u64, u64)>(bundle.bytes) else { continue };
            let seen = Lead::seen(sent_ns, now_ns);
            let lead = *self.leads.entry(sender).and_modify(|lead| lead.tighten(seen)).or_insert(seen);
            while let Some((frame, bytes, after)) = Frame::read(rest) {
                let Ok(((due_ns, page), after)) = codec::decode_prefix::<(u64, Option<Page>)>(after) else { break };
                if let Some(tag) = page.map_or(Some(frame.tag), |page| adopt(shared, now_ns, &frame, &page)) {
                    hold(lead.translate(sent_ns, due_ns), Frame { tag, ..frame }, bytes);
                }
                rest = after;
            }
        }
    }
}

/// Takes in the page that came with a payload cell, and returns the cell's tag on this host.
fn adopt(shared: &Shared, now_ns: u64, frame: &Frame, page: &Page) -> Option<u64> {
    let cell = Mark::read(frame.tag).payload()?;
    let names = shared.ledger.page(cell.trip, now_ns).merge(page)?;
    Some(Mark::Payload(Payload { step: *names.get(usize::from(cell.step))?, ..cell }).tag())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn no_offset_drift_or_transit_time_makes_a_packet_early() {
        let mut rng = StdRng::seed_from_u64(1);
        for (offset_ns, ppm) in [(0, 390), (9_000_000_000, -390), (-9_000_000_000_i64, 0)] {
            let ours = |theirs_ns: u64| theirs_ns.saturating_add_signed(offset_ns + theirs_ns as i64 * ppm / 1_000_000);
            let (mut sent_ns, mut lead) = (10_000_000_000, None);
            for _ in 0..10_000 {
                sent_ns += rng.random_range(5_000_000..500_000_000);
                let seen = Lead::seen(sent_ns, ours(sent_ns + rng.random_range(0..5_000_000)));
                let lead = lead.get_or_insert(seen);
                lead.tighten(seen);
                let due_ns = sent_ns + rng.random_range(0..200_000_000);
                assert!((ours(due_ns)..ours(due_ns) + 5_200_000).contains(&lead.translate(sent_ns, due_ns)));
            }
        }
    }
}
