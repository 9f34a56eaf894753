//! One machine's TCP: a segment for each frame, an acknowledgement for each segment, and a resend as soon as Linux would
//! probe for a lost tail. Each copy of a segment crosses the Earth with its cell's tag, so the judge sees its way.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use alibi_base::{Delivery, Span, Stamp, codec};
use alibi_net::seam;
use alibi_net::tcp::Heard;
use alibi_net::tcp::frame::{self, Frame};
use alibi_onion::LinkId;
use serde::{Deserialize, Serialize};

use crate::network::Network;

/// Tells segments from datagrams.
pub const PORT: u16 = 443;
/// A client begins with so many empty segments, one after another, which stand for the handshakes of TCP and TLS.
const HANDSHAKES: u64 = 2;
const FIRST_RTT: Duration = Duration::from_millis(500);
const PROBE_MARGIN: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
enum Packet {
    /// How many segments its sender has had in order, and perhaps one of its own with its number.
    Segment(u64, Option<(u64, Vec<u8>)>),
    Reset,
}

#[derive(Default)]
pub struct Tcp(BTreeMap<LinkId, End>);

struct End {
    link: LinkId,
    own: SocketAddrV4,
    peer: SocketAddrV4,
    /// The segments that must be acknowledged before any other leaves.
    handshakes: u64,
    acknowledged: u64,
    unacknowledged: VecDeque<Segment>,
    delivery: Delivery,
    least_rtt: Duration,
    /// Those that have come in order, and with their tags those that have come early.
    read: u64,
    early: BTreeMap<u64, (Vec<u8>, u64)>,
}

#[derive(Default, Clone)]
struct Segment {
    bytes: Vec<u8>,
    /// If it is a datagram.
    tag: Option<u64>,
    first_left: Option<Stamp>,
    resends: u32,
}

impl Tcp {
    pub fn connect(&mut self, link: LinkId, own: SocketAddrV4, relay: SocketAddrV4) {
        let [own, relay] = [own, relay].map(|address| SocketAddrV4::new(*address.ip(), PORT));
        self.0.insert(link, End::new(link, own, relay, HANDSHAKES));
    }

    /// Queues a datagram, if it is a connection's.
    pub fn send(&mut self, datagram: &[u8], tag: u64) {
        let end = LinkId::of(datagram).and_then(|link| self.0.get_mut(&link));
        end.into_iter().for_each(|end| end.queue(Frame::Datagram(datagram), Some(tag)));
    }

    pub fn ask(&mut self, link: LinkId) {
        self.0.entry(link).and_modify(|end| end.queue(Frame::Ask, None));
    }

    pub fn reset(&mut self, link: LinkId, network: &mut Network) {
        self.0.remove(&link).into_iter().for_each(|end| end.post(Packet::Reset, 0, network));
    }

    /// Sends and resends what is due, and returns when that is next.
    pub fn flush(&mut self, now: Stamp, network: &mut Network) -> Option<Stamp> {
        self.0.retain(|_, end| {
            end.unacknowledged.front().and_then(|it| it.first_left).is_none_or(|it| now < it + PATIENCE)
        });
        self.0.values_mut().filter_map(|end| end.flush(now, network)).min()
    }

    /// Takes a packet that came to [`PORT`]. `hear` gets each datagram with its tag.
    pub fn receive(
        &mut self,
        now: Stamp,
        (came, bytes): (&seam::Frame, &[u8]),
        is_listening: bool,
        network: &mut Network,
        mut hear: impl FnMut(LinkId, Heard<'_>, u64),
    ) {
        let (link, packet) = codec::decode(bytes).expect("only the simulator sends to this port");
        let Packet::Segment(had, segment) = packet else {
            return self.0.remove(&link).into_iter().for_each(|_| hear(link, Heard::Ended, 0));
        };
        let is_welcome = self.0.contains_key(&link) || is_listening && matches!(segment, Some((0, _)));
        let end = self.0.entry(link).or_insert_with(|| End::new(link, came.to, came.from, 0));
        if !is_welcome {
            return self.reset(link, network);
        }
        end.acknowledge(had, now);
        let Some((number, bytes)) = segment else { return };
        if number >= end.read {
            end.early.entry(number).or_insert((bytes, came.tag));
        }
        while let Some((mut bytes, tag)) = end.early.remove(&end.read) {
            end.read += 1;
            match frame::read(&mut bytes).map(|(frame, _)| frame) {
                Ok(Frame::Datagram(datagram)) => hear(link, Heard::Datagram(datagram), tag),
                Ok(Frame::Ask) => {
                    let delivery = end.delivery.take();
                    end.queue(Frame::Report(delivery), None);
                }
                Ok(Frame::Report(far)) => hear(link, Heard::Report { own: end.delivery.take(), far }, 0),
                Err(_) => {}
            }
        }
        if !is_listening {
            hear(link, Heard::Acknowledged(end.delivery.acknowledged), 0);
        }
        end.post(Packet::Segment(end.read, None), 0, network);
    }
}

impl End {
    fn new(link: LinkId, own: SocketAddrV4, peer: SocketAddrV4, handshakes: u64) -> Self {
        let (unacknowledged, (delivery, early)) =
            (vec![Segment::default(); handshakes as usize].into(), Default::default());
        Self {
            link,
            own,
            peer,
            handshakes,
            acknowledged: 0,
            unacknowledged,
            delivery,
            least_rtt: FIRST_RTT,
            read: 0,
            early,
        }
    }

    fn queue(&mut self, frame: Frame<&[u8]>, tag: Option<u64>) {
        let mut bytes = Vec::new();
        frame.write(&mut bytes);
        self.unacknowledged.push_back(Segment { bytes, tag, ..Segment::default() });
    }

    fn acknowledge(&mut self, had: u64, now: Stamp) {
        let count = (had.saturating_sub(self.acknowledged) as usize).min(self.unacknowledged.len());
        for segment in self.unacknowledged.drain(..count) {
            self.acknowledged += 1;
            self.delivery.acknowledged += u64::from(segment.tag.is_some());
            self.least_rtt =
                segment.first_left.iter().map(|&left| now.at_most_since(left)).fold(self.least_rtt, Duration::min);
        }
    }

    fn flush(&mut self, now: Stamp, network: &mut Network) -> Option<Stamp> {
        let window = if self.acknowledged < self.handshakes { 1 } else { self.unacknowledged.len() };
        for place in 0..window {
            if self.unacknowledged[place].first_left.is_none() {
                self.unacknowledged[place].first_left = Some(now);
                self.transmit(place, network);
            }
        }
        if self.resend_at()? <= now {
            self.unacknowledged[0].resends += 1;
            let datagrams = self.unacknowledged.iter().filter(|segment| segment.tag.is_some()).count();
            let start = self.delivery.acknowledged;
            self.delivery.resent.widen(Span { start, end: start + datagrams as u64 });
            self.transmit(0, network);
        }
        self.resend_at()
    }

    fn resend_at(&self) -> Option<Stamp> {
        let oldest = self.unacknowledged.front()?;
        Some(oldest.first_left? + (2 * self.least_rtt + PROBE_MARGIN) * ((2 << oldest.resends) - 1))
    }

    fn transmit(&self, place: usize, network: &mut Network) {
        let Segment { bytes, tag, .. } = &self.unacknowledged[place];
        self.post(
            Packet::Segment(self.read, Some((self.acknowledged + place as u64, bytes.clone()))),
            tag.unwrap_or(0),
            network,
        );
    }

    fn post(&self, packet: Packet, tag: u64, network: &mut Network) {
        network.courier.mark_segment(tag, network.queue.now_ns);
        network.send_bytes(self.own, self.peer.into(), tag, &codec::encode(&(self.link, packet)));
    }
}
