//! The extra threads of a relay that one thread cannot keep up with.
//!
//! The relay's own thread reads every batch and then the clock. It deals the cells out by circuit, carries one lot
//! itself, and waits for the others. So a landmark's stamp still lies between a cell's arrival and its leaving.

use std::collections::HashSet;
use std::net::IpAddr;
use std::num::NonZero;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_net::udp::Outbox;
use alibi_onion::client::Cause;
use alibi_onion::relay::{Application, Host, Lot};
use alibi_onion::survey::Load;
use alibi_onion::{CELL_BYTES, Incoming, LinkId, Outgoing};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::uplink::Uplink;
use crate::{Carrier, Hook};

/// Waking a thread costs as much as about ten cells, so it is not woken for fewer than this.
const CELLS_A_THREAD: usize = 128;
/// Beyond this, the one thread that reads is the limit.
const MOST_THREADS: usize = 4;
/// Below this many packets a second, a large batch shows only that the relay was held up.
const BUSY_PER_S: u32 = 50_000;
/// A thread is full if it runs for this share of this time.
const FULL: f32 = 0.95;
const GAUGED: Duration = Duration::from_secs(1);
/// The threads end when they have not been needed for this long.
const IDLE: Duration = Duration::from_secs(10);

/// A datagram, and the address at which it arrived.
pub type Arrival<'a> = (Incoming<'a>, Option<IpAddr>);

/// Finds the rate that fills the relay's own thread. Sharing costs a fifth more CPU, so it is kept for rates above that.
#[derive(Default)]
pub struct Gauge {
    /// A moment, and the thread's CPU time then.
    read: Option<(Stamp, Duration)>,
    full_per_s: Option<u32>,
}

impl Gauge {
    pub fn is_full(&mut self, now: Stamp, per_s: u32, cpu: impl FnOnce() -> Duration) -> bool {
        if self.full_per_s.is_none() && self.read.is_none_or(|(then, _)| now >= then + GAUGED) {
            let cpu = cpu();
            let was_full = |(then, before): (Stamp, Duration)| cpu - before > now.at_most_since(then).mul_f32(FULL);
            self.full_per_s = self.read.replace((now, cpu)).is_some_and(was_full).then_some(per_s);
        }
        self.full_per_s.is_some_and(|full_per_s| per_s >= full_per_s)
    }
}

pub struct Crew {
    /// `None` if the relay has one core, or can start no thread.
    pool: Option<ThreadPool>,
    /// One for each thread, the relay's own first.
    hands: Vec<Hand>,
    needed: Stamp,
}

/// What one thread sends.
struct Hand(Uplink);

impl Crew {
    /// Whether a batch should be shared. One that a hook, shedding or the rate cap may thin out keeps to one thread.
    #[inline]
    pub fn is_wanted<H: Hook>(carrier: &mut Carrier<H>, datagrams: usize) -> bool {
        datagrams >= 2 * CELLS_A_THREAD
            && H::IS_IDLE
            && carrier.uplink.packets_per_s > BUSY_PER_S
            && !carrier.registrar.is_held(carrier.uplink.now)
            && carrier.uplink.lets_all_pass(datagrams, carrier.relay.circuit_count())
    }

    #[cold]
    pub fn hire(uplink: &Uplink) -> Self {
        Self::of(std::thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS), uplink)
    }

    fn of(threads: usize, uplink: &Uplink) -> Self {
        let start = || ThreadPoolBuilder::new().num_threads(threads - 1).thread_name(|_| "cells".into()).build().ok();
        let pool = (threads > 1).then(start).flatten();
        Self { pool, hands: (0..threads).map(|_| Hand(uplink.blank())).collect(), needed: uplink.now }
    }

    pub fn is_idle(&self, now: Stamp) -> bool {
        now > self.needed + IDLE
    }

    /// Carries and sends a batch's cells, at the time that the carrier has last seen. Returns the other datagrams.
    #[cold]
    pub fn carry<'a, H>(
        &mut self,
        Carrier { relay, uplink, .. }: &mut Carrier<H>,
        batch: Vec<Arrival<'a>>,
        send: impl Fn(&mut Outbox) + Sync,
    ) -> Vec<Arrival<'a>> {
        let (now, ipv6, count) = (uplink.now, uplink.ipv6, batch.len());
        self.needed = now;
        let Some(pool) = &self.pool else { return batch };
        let threads = (count / CELLS_A_THREAD).clamp(1, self.hands.len());
        let mut lots = relay.lots(threads, 2 * count / threads);
        let (mut others, mut kept) = (Vec::new(), HashSet::new());
        for (packet, local) in batch {
            // A cell must not overtake the create, or the answer, that came before it on its link.
            let (link, from) = (LinkId::of(packet.bytes), packet.from);
            let undealt = if kept.contains(&link) { Some(packet) } else { relay.deal(&mut lots, packet, local) };
            if let Some(packet) = undealt {
                kept.insert(link);
                others.push((packet, local));
            } else {
                uplink.count(from, &[0; CELL_BYTES]);
            }
        }

        let work = &|(lot, hand): (&mut Lot<'_, _>, &mut Hand)| {
            hand.0.ipv6 = ipv6;
            lot.carry(now, hand, |hand, local| hand.0.local = local);
            send(&mut hand.0.outbox);
        };
        pool.in_place_scope(|scope| {
            let mut shares = lots.iter_mut().zip(&mut self.hands);
            let own = shares.next();
            shares.for_each(|share| scope.spawn(move |_| work(share)));
            own.map(work)
        });
        for (lot, Hand(hand)) in lots.into_iter().zip(&mut self.hands) {
            relay.take_back(lot);
            uplink.take_over(hand);
        }
        others
    }
}

impl Host for Hand {
    fn send(&mut self, packet: Outgoing<'_>) {
        self.0.push(packet.to, packet.tag, packet.bytes);
    }

    fn admit(&mut self, _: Stamp, _: &Application) -> Result<(), Cause> {
        unreachable!("a lot holds no creates")
    }

    fn load(&mut self, _: Stamp) -> Load {
        unreachable!("a lot holds no challenges")
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::Mutex;

    use alibi_base::Identity;
    use alibi_onion::client::{Event, Hop, Route};
    use alibi_onion::endpoint::{self, Decision};
    use alibi_onion::{ClientCircuit, Endpoint, NodeKeys};

    use super::*;
    use crate::carrier::tests::carrier_of;
    use crate::hook::Honest;
    use crate::uplink::{Totals, caller_at};

    /// Their requests together are enough for three threads.
    const CIRCUITS: u8 = 150;
    const TRIPS: u8 = 3;
    const ENDPOINT: usize = 3;

    fn address(node: usize) -> SocketAddr {
        ([127, 0, 0, 1], 7400 + node as u16).into()
    }

    /// Three relays, of which the middle one stamps, and an endpoint that echoes. Half of the clients come by TCP.
    struct Line {
        now: Stamp,
        relays: Vec<(Carrier<Honest>, Crew)>,
        endpoint: Endpoint<()>,
        clients: Vec<ClientCircuit>,
        /// Each packet's sender, receiver and bytes.
        wire: Mutex<Vec<(SocketAddr, SocketAddr, Vec<u8>)>>,
        dealt: usize,
    }

    impl Line {
        fn new(threads: usize) -> Self {
            let (now, random) = (Stamp::default(), &mut rand::rng());
            let identity = |node: usize| Identity::from_seed([node as u8; 32]);
            let mut carriers = [0, 1, 2].map(|node| carrier_of(1_000_000, &identity(node), Vec::new()));
            let confirmation = carriers[1].registrar.hold().confirmation;
            confirmation.set(now, None);
            confirmation.set_steady(true);
            let keys = NodeKeys::new(&identity(ENDPOINT), random);
            let mut route = Route::new([0, 1, 2, ENDPOINT].map(|node| {
                let circuit_key = Some(carriers.get(node).map_or(&keys, |it| &it.keys).circuit_key());
                Hop { key: identity(node).public(), address: address(node), circuit_key }
            }));
            route.stamping[1] = true;
            let with_crew = |carrier: Carrier<_>| {
                let crew = Crew::of(threads, &carrier.uplink);
                (carrier, crew)
            };
            Self {
                now,
                relays: carriers.map(with_crew).into(),
                endpoint: Endpoint::new(keys, endpoint::Limits::default(), random),
                clients: (0..CIRCUITS)
                    .map(|_| ClientCircuit::new(now, random, &route, |_| Vec::new()).unwrap())
                    .collect(),
                wire: Mutex::default(),
                dealt: 0,
            }
        }

        fn settle(&mut self) {
            (0..100).for_each(|_| self.step());
        }

        fn step(&mut self) {
            self.now = self.now + Duration::from_millis(1);
            let (now, mut arrived) = (self.now, std::mem::take(self.wire.get_mut().unwrap()));
            let post = |from, to, bytes: &[u8]| self.wire.lock().unwrap().push((from, to, bytes.to_vec()));
            for (node, (carrier, crew)) in self.relays.iter_mut().enumerate() {
                let own = arrived.iter_mut().filter(|(_, to, _)| *to == address(node));
                let batch = Vec::from_iter(own.map(|(from, _, bytes)| (Incoming { from: *from, bytes, tag: 0 }, None)));
                let send = |outbox: &mut Outbox| outbox.drain(|to, _, bytes| post(address(node), to, bytes));
                carrier.see_time(now);
                let (count, others) = (batch.len(), crew.carry(carrier, batch, send));
                self.dealt += count - others.len();
                others.into_iter().for_each(|(packet, _)| _ = carrier.receive(now, packet));
                send(carrier.outbox());
                send(carrier.for_callers());
            }
            for (from, to, bytes) in &mut arrived {
                if *to == address(ENDPOINT) {
                    let packet = Incoming { from: *from, bytes, tag: 0 };
                    self.endpoint.receive(now, packet, |_| Decision::Accept { data: (), welcome: Vec::new() });
                } else if *to != address(0)
                    && let Some(client) = self.clients.iter_mut().find(|it| Some(it.id()) == LinkId::of(bytes))
                {
                    client.receive(now, bytes);
                }
            }
            while let Some(event) = self.endpoint.next_event() {
                if let endpoint::Event::Request { circuit, trip, request } = event {
                    self.endpoint.reply(circuit, trip, request).unwrap();
                }
            }
            self.endpoint.transmit(now, &mut |it| post(address(ENDPOINT), it.to, it.bytes));
            let sources = [address(9), caller_at(address(9).ip())].into_iter().cycle();
            for (client, from) in self.clients.iter_mut().zip(sources) {
                client.tick(now);
                client.transmit(now, &mut |it| post(from, it.to, it.bytes));
            }
        }
    }

    /// Returns each relay's totals, and how many cells were dealt out.
    fn echo_and_close(threads: usize) -> (Vec<Totals>, usize) {
        let mut line = Line::new(threads);
        line.settle();
        let requests = |circuit| Vec::from_iter((0..TRIPS).map(|trip| vec![circuit, trip]));
        for (circuit, client) in (0..).zip(&mut line.clients) {
            for request in requests(circuit) {
                client.send(line.now, request, 0, Duration::from_secs(1)).unwrap();
            }
        }
        line.settle();
        for (circuit, client) in (0..).zip(&mut line.clients) {
            let (mut replies, mut timed) = (Vec::new(), 0);
            while let Some(event) = client.next_event() {
                match event {
                    Event::Replied { reply, .. } => replies.push(reply),
                    Event::Finished { outcome, .. } => timed += u8::from(outcome.is_ok()),
                    _ => {}
                }
            }
            assert_eq!((replies, timed), (requests(circuit), TRIPS));
            client.close();
        }
        line.settle();
        assert!(line.relays.iter().all(|(carrier, _)| carrier.relay.circuit_count() == 0));
        (line.relays.iter().map(|(carrier, _)| carrier.uplink.totals).collect(), line.dealt)
    }

    #[test]
    fn several_threads_carry_stamp_count_and_close_as_one_does() {
        let [(alone, undealt), (together, dealt)] = [1, 3].map(echo_and_close);
        assert_eq!((alone, undealt), (together, 0));
        assert!(dealt >= 6 * usize::from(CIRCUITS) * usize::from(TRIPS), "{dealt}");
    }

    #[test]
    fn only_a_rate_that_has_filled_the_thread_is_shared() {
        let mut gauge = Gauge::default();
        let seconds =
            [(0, 200_000, 0), (1, 200_000, 900), (2, 220_000, 1_890), (3, 400_000, 2_500), (4, 200_000, 3_000)];
        let is_full = seconds.map(|(second, per_s, cpu_ms)| {
            gauge.is_full(Stamp::default() + Duration::from_secs(second), per_s, || Duration::from_millis(cpu_ms))
        });
        assert_eq!(is_full, [false, false, true, true, false]);
    }

    #[test]
    fn a_batch_that_could_pass_the_rate_cap_is_not_shared() {
        let config =
            "listen = '127.0.0.1:7400'\nposition = { lat = 1.0, lon = 2.0 }\ncapacity = 9999\ncaps.rate_mbit = 100";
        let mut uplink = Uplink::new(&toml::from_str(config).unwrap(), alibi_records::Scope::Public);
        assert!(uplink.lets_all_pass(830, 1) && !uplink.lets_all_pass(840, 1));
        let mut hand = uplink.blank();
        (0..30).for_each(|_| hand.push(address(0), 0, &[0; CELL_BYTES]));
        uplink.take_over(&mut hand);
        assert!(uplink.lets_all_pass(820, 1) && !uplink.lets_all_pass(830, 1));
    }
}
