//! The link between the Earths of different hosts.
//!
//! The sender's Earth works out a packet's delay, and spends some of it waiting for others to share a datagram.
//! The receiver's holds it for the rest. Its deadline crosses on the hosts' [common clock](crate::common_clock).
//!
//! A payload cell brings along all that its host knows of its round
//! trip's routes: whatever reaches a client, its Earth knows how it came, even if another host is gone by then.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use alibi_base::codec;
use alibi_net::clock;
use alibi_net::seam::Frame;
use alibi_net::udp::{self, Inbox, Socket};
use rustix::net::{SendFlags, sendto};
use serde::{Deserialize, Serialize};

use crate::common_clock::Reading;
use crate::held::Parcel;
use crate::logbook::Page;
use crate::tag::{Mark, Payload};
use crate::{Common, Settings};

/// Packets for one host share a datagram up to this length. A smaller MTU fragments it.
const BUNDLE_BYTES: usize = 12_000;
/// A packet waits for company for half of its delay. Between virtual machines, fewer datagrams arrive sooner.
const LONGEST_GATHER_NS: u64 = 40_000_000;
/// A host that starts asks the others for the time this often, and for longer than their wall clocks may differ.
const GREETINGS: usize = 10;
const GREET_EVERY: Duration = Duration::from_millis(40);

/// One worker's end of the link.
pub(crate) struct Trunk {
    pub inbound: Socket,
    /// With a port of its own, so that the other host spreads this one's workers over its workers.
    outbound: UdpSocket,
    /// By host.
    bundles: Vec<Bundle>,
}

#[derive(Clone, Default)]
struct Bundle {
    /// For each packet: its frame and bytes, when it is due on the sender's raw clock, and its trail.
    packets: Vec<u8>,
    leave_by_ns: Option<u64>,
}

/// What a bundle begins with.
#[derive(Serialize, Deserialize)]
struct Head {
    host: usize,
    raw_ns: u64,
    reading: Reading,
}

impl Head {
    fn encode(shared: &Common) -> Vec<u8> {
        let (common, raw_ns) = (shared.clock.lock(), clock::raw_ns());
        codec::encode(&Self { host: shared.settings.host, raw_ns, reading: common.read(raw_ns) })
    }
}

/// Sets the common clock by those of the other hosts that are up. The workers hear their answers.
pub(crate) fn set_clock(shared: &Common) -> io::Result<()> {
    let Some(own) = own_address(&shared.settings) else { return Ok(()) };
    let socket = UdpSocket::bind((own.ip(), 0))?;
    for _ in 0..GREETINGS {
        shared.settings.hosts.iter().for_each(|host| _ = socket.send_to(&Head::encode(shared), host));
        std::thread::sleep(GREET_EVERY);
    }
    shared.clock.lock().set();
    Ok(())
}

/// Where this host listens for the others, if there are any.
fn own_address(settings: &Settings) -> Option<SocketAddr> {
    let own = *settings.hosts.get(settings.host)?;
    Some(if own.ip().is_loopback() { own } else { (Ipv4Addr::UNSPECIFIED, own.port()).into() })
}

impl Trunk {
    /// One for each worker, or none if the run has one host.
    pub fn open_all(settings: &Settings) -> io::Result<Vec<Self>> {
        let Some(own) = own_address(settings) else { return Ok(Vec::new()) };
        let open = |inbound| {
            let outbound = udp::open(SocketAddr::new(own.ip(), 0), false)?;
            let bundles = vec![Bundle::default(); settings.hosts.len()];
            Ok(Self { inbound, outbound, bundles })
        };
        Socket::bind_group_behind(own, settings.workers().into(), None)?.into_iter().map(open).collect()
    }

    /// Queues a packet for its host.
    pub fn push(&mut self, shared: &Common, &Parcel { due_ns, host, ref datagram, .. }: &Parcel) {
        let (frame, ..) = Frame::read(datagram).expect("a worker wrote it");
        let (now_ns, bundle) = (clock::raw_ns(), &mut self.bundles[host]);
        let page = Mark::read(frame.tag).payload().map(|cell| shared.logbook.page(cell.trip, now_ns));
        bundle.packets.extend_from_slice(datagram);
        bundle.packets.extend(codec::encode(&(due_ns, page.as_deref())));
        drop(page);
        let leave_by_ns = now_ns + (due_ns.saturating_sub(now_ns) / 2).min(LONGEST_GATHER_NS);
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
    pub fn flush(&mut self, shared: &Common) {
        let now_ns = clock::raw_ns();
        for (bundle, &to) in self.bundles.iter_mut().zip(&shared.settings.hosts) {
            if bundle.leave_by_ns.take_if(|leave_by_ns| *leave_by_ns <= now_ns).is_some() {
                let mut datagram = Head::encode(shared);
                datagram.append(&mut bundle.packets);
                let _lost = sendto(&self.outbound, &datagram, SendFlags::DONTWAIT, &to);
            }
        }
    }

    /// Notes the trails in what other hosts sent, and hands over each packet with the time at which it is due.
    pub fn unpack(&mut self, shared: &Common, inbox: &mut Inbox, mut hold: impl FnMut(u64, Frame, &[u8])) {
        let is_host = |peer: SocketAddr| shared.settings.hosts.iter().any(|host| host.ip() == peer.ip());
        let now_ns = clock::raw_ns();
        for bundle in inbox.datagrams().filter(|bundle| is_host(bundle.peer)) {
            let Ok((head, mut rest)) = codec::decode_prefix::<Head>(bundle.bytes) else { continue };
            let Some(lead_ns) = lead_ns(shared, &head) else { continue };
            if let Some(answer) = self.bundles.get_mut(head.host).filter(|_| !head.reading.is_set) {
                answer.leave_by_ns = Some(now_ns);
            }
            while let Some((frame, bytes, after)) = Frame::read(rest) {
                let Ok(((due_ns, page), after)) = codec::decode_prefix::<(u64, Option<Page>)>(after) else { break };
                if let Some(tag) = page.map_or(Some(frame.tag), |page| adopt(shared, now_ns, &frame, &page)) {
                    hold(due_ns.saturating_add_signed(lead_ns), Frame { tag, ..frame }, bytes);
                }
                rest = after;
            }
        }
    }
}

/// Hears a bundle's time, and returns what turns its deadlines into this host's. `None` until the clock is set.
fn lead_ns(shared: &Common, head: &Head) -> Option<i64> {
    let (mut common, raw_ns) = (shared.clock.lock(), clock::raw_ns());
    common.hear(head.reading, raw_ns);
    common.is_set().then(|| head.reading.now_ns.wrapping_sub(head.raw_ns) as i64 - common.offset_ns(raw_ns))
}

/// Takes in the page that came with a payload cell, and returns the cell's tag on this host.
fn adopt(shared: &Common, now_ns: u64, frame: &Frame, page: &Page) -> Option<u64> {
    let cell = Mark::read(frame.tag).payload()?;
    let names = shared.logbook.page(cell.trip, now_ns).merge(page)?;
    Some(Mark::Payload(Payload { step: *names.get(usize::from(cell.step))?, ..cell }).tag())
}
