//! What a relay sends and takes on: its outbox, its admission rule and its rate cap.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::admission::Admission;
use alibi_base::Stamp;
use alibi_base::planted::{Fault, planted};
use alibi_net::udp::Outbox;
use alibi_onion::client::Cause;
use alibi_onion::relay::{Application, Host};
use alibi_onion::survey::Load;
use alibi_onion::{CELL_BYTES, Outgoing, Pacer};
use alibi_records::Scope;
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::config::HEADER_BYTES;
use crate::next_hops::NextHops;

/// The rate cap counts in units of this size, rounded up.
const UNIT_BYTES: usize = 96;
const CELL_UNITS: u32 = (CELL_BYTES + HEADER_BYTES).div_ceil(UNIT_BYTES) as u32;
/// A landmark's answer, and a word to each end of a circuit that it forgets.
const MOST_SENT_FOR_A_CELL: u32 = 3;
/// How much of the rate may leave at once. Beyond it packets are dropped, since a queue would spoil proofs.
const BURST: Duration = Duration::from_millis(250);
/// Packets are metered in lots of this share of a second's capacity, which moves the measured rate by 1% of it.
const LOTS_PER_S: u32 = 200;
const LARGEST_LOT: u32 = 64;

/// Counts since the relay started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub circuits_admitted: u64,
    /// Turned away or closed, for lack of capacity.
    pub circuits_refused: u64,
    pub packets_sent: u64,
    pub packets_over_rate: u64,
    /// Sent and received.
    pub bytes: u64,
}

/// The address that stands for a host's TCP connections. No socket has its port.
pub fn caller_at(ip: IpAddr) -> SocketAddr {
    SocketAddr::new(ip.to_canonical(), 0)
}

pub fn is_caller(address: SocketAddr) -> bool {
    address.port() == 0
}

pub struct Uplink {
    pub outbox: Outbox,
    pub for_callers: Outbox,
    pub now: Stamp,
    /// The address at which the datagram in hand arrived. What it causes leaves from there.
    pub local: Option<IpAddr>,
    /// The IPv6 address that it is listed with. A reporter's firewall takes answers from no other.
    pub ipv6: Option<IpAddr>,
    admission: Admission,
    /// How many of the packets sent the admission rule has been told of, and the rate that it made of them.
    metered: u64,
    pub packets_per_s: u32,
    /// While it sheds, it asks the admission rule about every cell.
    shedding: bool,
    pub totals: Totals,
    /// `None` for a volunteer. For a landmark, whether the operator has stated it steady.
    pub is_steady: Option<bool>,
    pub offered_per_s: u32,
    rate: Option<Pacer>,
    pub scope: Scope,
    /// `None` in a private network, which no stranger reaches.
    pub next_hops: Option<NextHops>,
    /// Whether the create in hand has done its waiting.
    pub is_released: bool,
    /// The next hop of the create in hand, if that must wait for the directory's word.
    pub awaited: Option<SocketAddr>,
}

impl Uplink {
    pub fn new(config: &Config, scope: Scope) -> Self {
        let gap =
            config.caps.rate_mbit.map(|mbit| Duration::from_nanos((8e3 * UNIT_BYTES as f64 / mbit).ceil() as u64));
        let rate = gap.map(|gap| Pacer::new(gap, BURST.div_duration_f64(gap) as u32));
        Self::offering(config.offered_per_s(), rate, scope)
    }

    /// One that only queues and counts, for another thread.
    pub fn blank(&self) -> Self {
        Self::offering(self.offered_per_s, None, self.scope)
    }

    fn offering(offered_per_s: u32, rate: Option<Pacer>, scope: Scope) -> Self {
        Self {
            outbox: Outbox::default(),
            for_callers: Outbox::default(),
            now: Stamp::default(),
            local: None,
            ipv6: None,
            admission: Admission::new(offered_per_s),
            metered: 0,
            packets_per_s: 0,
            shedding: false,
            is_steady: None,
            totals: Totals::default(),
            offered_per_s,
            rate,
            scope,
            next_hops: None,
            is_released: false,
            awaited: None,
        }
    }

    /// Takes the counts of a [blank](Self::blank) one, and what it has for callers.
    pub fn take_over(&mut self, other: &mut Self) {
        let Totals { packets_sent, bytes, .. } = std::mem::take(&mut other.totals);
        self.totals.packets_sent += packets_sent;
        self.totals.bytes += bytes;
        self.rate.iter_mut().for_each(|rate| _ = rate.take_several(self.now, packets_sent as u32 * CELL_UNITS));
        other.for_callers.drain(|to, tag, bytes| self.for_callers.push(to, None, tag, bytes));
    }

    /// Whether neither shedding nor the rate cap could stop any of so many cells.
    pub fn lets_all_pass(&mut self, cells: usize, circuits: usize) -> bool {
        self.meter();
        let (now, units) = (self.now, cells as u32 * MOST_SENT_FOR_A_CELL * CELL_UNITS);
        self.rate.is_none_or(|mut copy| copy.take_several(now, units) && copy.take(now))
            && self.admission.is_calm(circuits)
    }

    fn meter(&mut self) {
        self.admission.sent(self.now, (self.totals.packets_sent - self.metered) as usize);
        (self.metered, self.packets_per_s) = (self.totals.packets_sent, self.admission.load(self.now));
    }

    /// A connection's bytes are counted by its kernel.
    pub fn count(&mut self, peer: SocketAddr, datagram: &[u8]) {
        if !is_caller(peer) {
            self.totals.bytes += (datagram.len() + HEADER_BYTES) as u64;
        }
    }

    /// Queues a datagram whatever the rate.
    pub fn push(&mut self, to: SocketAddr, tag: u64, bytes: &[u8]) {
        self.totals.packets_sent += 1;
        self.count(to, bytes);
        if is_caller(to) {
            return self.for_callers.push(to, None, tag, bytes);
        }
        let from = self.local.into_iter().chain(self.ipv6).find(|own| own.is_ipv4() == to.is_ipv4());
        self.outbox.push(to, from, tag, bytes);
    }
}

impl Host for Uplink {
    fn send(&mut self, Outgoing { to, bytes, tag, .. }: Outgoing<'_>) {
        let units = (bytes.len() + HEADER_BYTES).div_ceil(UNIT_BYTES) as u32;
        if self.rate.as_mut().is_none_or(|rate| rate.take_several(self.now, units)) {
            self.push(to, tag, bytes);
        } else {
            self.totals.packets_over_rate += 1;
        }
    }

    fn must_wait(&mut self, now: Stamp, next: SocketAddr) -> bool {
        let hops = self.next_hops.as_mut().filter(|_| !self.is_released && self.scope.allows(next));
        self.awaited = hops.is_some_and(|hops| hops.must_wait(now, next)).then_some(next);
        self.awaited.is_some()
    }

    /// A circuit without payload is light, and a client needs one to find any other, so load never bars it.
    fn admit(&mut self, now: Stamp, application: &Application) -> Result<(), Cause> {
        let is_unfit = match self.is_steady {
            None => application.stamps,
            Some(is_steady) => !is_steady && (application.stamps || application.carries_payload),
        };
        if is_unfit && !planted(Fault::UnsteadyCarries) {
            return Err(Cause::Unsteady);
        }
        let is_listed = self.next_hops.as_ref().is_none_or(|hops| hops.contains(application.next));
        if !self.scope.allows(application.next) || !is_listed {
            return Err(Cause::ForbiddenAddress);
        }
        self.meter();
        if application.carries_payload && !self.admission.admit(now, application.beside, application.tolerant) {
            self.totals.circuits_refused += 1;
            return Err(Cause::Busy);
        }
        self.totals.circuits_admitted += 1;
        Ok(())
    }

    fn sheds(&mut self, now: Stamp, circuits: usize, tolerant: bool) -> bool {
        let lot = (self.offered_per_s / LOTS_PER_S).clamp(1, LARGEST_LOT);
        if self.shedding || self.totals.packets_sent - self.metered >= lot.into() {
            self.meter();
            self.shedding = self.admission.shed(now, circuits, tolerant);
            self.totals.circuits_refused += u64::from(self.shedding);
        }
        self.shedding
    }

    fn load(&mut self, _: Stamp) -> Load {
        self.meter();
        Load { packets_per_s: self.packets_per_s, circuits: 0 }
    }
}
