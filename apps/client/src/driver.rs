//! Runs any number of clients on one socket and one thread. Each packet, order or timer costs only its own client.

mod family;

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use alibi_base::{Private, PublicKey, Stamp, codec};
use alibi_net::clock;
use alibi_net::udp::{Arrivals, Inbox, Outbox, Socket, Waker};
use alibi_onion::LinkId;
use alibi_proof::Policy;
use alibi_records::Network;
use foldhash::HashMap;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::family::Stranded;
use crate::confirmation::Follower;
use crate::core::{Action, Core, DriverState};
use crate::keeping::{Keeping, KeptClaim};
use crate::store::{Kept, Slot, Store};
use crate::timers::Timers;
use crate::{Event, Expiry, Link, Offer, Position, Profile, Reporter, machine};

/// No machine moves to another network faster than this, so one look serves every reply within it.
const LINK_LOOK_EVERY: Duration = Duration::from_millis(50);
/// As often as the kernel itself asks for a neighbour.
const ROUTER_ASK_EVERY: Duration = Duration::from_secs(1);
/// Replies wait while timers run, so the socket is read again after this much of them.
const LONGEST_STINT_NS: u64 = 200_000;
/// A program that was kept from running for this long has work piled up.
const STALL: Duration = Duration::from_millis(250);
/// Enough for any message.
const REUSED_BYTES: i32 = 1 << 20;

/// A client's number in its driver, counting from 0 in the order of [`Driver::add`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u32);

pub struct Driver {
    socket: Socket,
    inbox: Inbox,
    arrivals: Arrivals,
    outbox: Outbox,
    shared: DriverState,
    seats: Vec<Seat>,
    listeners: HashMap<LinkId, ClientId>,
    timers: Timers,
    /// When it should run next, at the latest.
    expected: Option<Stamp>,
    /// Clients that have been fed since their last turn.
    stirred: Vec<ClientId>,
    events: Vec<(ClientId, Stamp, Event)>,
    store: Store,
    kept: HashMap<PublicKey, Kept>,
    /// Whether the store was looked at, and could be read, since the latest offer or packet came.
    looked: Option<bool>,
    /// Snapshot numbers whose writes a client waits for, by ticket.
    storing: VecDeque<(u64, ClientId, u64)>,
    /// Of the clients that follow a home.
    keeping: Keeping,
}

struct Seat {
    core: Core,
    source: Source,
    stirred: bool,
    home: Option<Box<Follower>>,
}

enum Source {
    /// One of the many addresses that the socket serves.
    Given(IpAddr),
    /// Whichever address the machine uses toward a relay. The family is chosen as a position is given, or once she is
    /// stranded in hers.
    Machine { relay: Option<SocketAddr>, toward: Option<SocketAddr>, looked: Stamp, asked: Stamp, stranded: Stranded },
}

impl Source {
    /// She may have confirmed her position on a network that the client has not looked at yet.
    fn look_anew(&mut self, core: &mut Core, now: Stamp, shared: &mut DriverState) {
        if let Self::Machine { relay, toward, .. } = self {
            *toward = relay.map(machine::toward);
            core.see_link(toward.and_then(|toward| machine::link(toward).ok()).unwrap_or_default(), now, shared);
        }
    }
}

impl Driver {
    /// Has the whole program give back what its clients free after a burst. Call it once, if they will run for hours.
    pub fn return_freed_memory() {
        alibi_net::memory::return_freed(REUSED_BYTES);
    }

    /// `folder` holds the clients' state. Give it to no other driver of this program.
    pub fn open(network: Network, folder: &Path, socket: Socket) -> anyhow::Result<Self> {
        let waker = socket.waker()?;
        let (store, kept) = Store::open(folder, move || waker.wake())?;
        let mut shared = DriverState::new(network.snapshot_keys, StdRng::from_os_rng());
        shared.store_failing = true;
        shared.boot = machine::Uptime::now()?.boot;
        Ok(Self {
            socket,
            inbox: Inbox::default(),
            arrivals: Arrivals::new()?,
            outbox: Outbox::default(),
            shared,
            seats: Vec::new(),
            listeners: HashMap::default(),
            timers: Timers::default(),
            expected: None,
            stirred: Vec::new(),
            events: Vec::new(),
            store,
            kept,
            looked: None,
            storing: VecDeque::new(),
            keeping: Keeping::default(),
        })
    }

    /// Lets another thread end a wait in [`Self::poll`].
    pub fn waker(&self) -> io::Result<Waker> {
        self.socket.waker()
    }

    /// Starts a client, with whatever its key had kept. It dials at the next [`Self::poll`].
    pub fn add(&mut self, profile: Profile) -> ClientId {
        let (id, now) = (ClientId(self.seats.len() as u32), clock::now());
        let relay = profile.contacts.an_address();
        let (source, link) = match profile.local_ip {
            Some(Private(address)) => (Source::Given(address), address.into()),
            None => {
                let toward = relay.map(machine::toward);
                (
                    Source::Machine {
                        relay,
                        toward,
                        looked: Stamp::default(),
                        asked: Stamp::default(),
                        stranded: Stranded::default(),
                    },
                    toward
                        .and_then(|toward| machine::link_against(toward, &profile.position.link).ok())
                        .unwrap_or_default(),
                )
            }
        };
        let kept = self.kept.remove(&profile.identity.public()).unwrap_or_default();
        let core = Core::new(profile, &kept, link, now, &mut self.shared);
        self.seats.push(Seat { core, source, stirred: false, home: None });
        self.carry_out(id);
        self.timers.set(id, now.raw_ns, now.raw_ns);
        id
    }

    /// Keeps a client to the position in this home, and records there any expiry that it sees.
    pub(crate) fn follow(&mut self, client: ClientId, reporter: Reporter) {
        self.seats[client.0 as usize].home = Some(Follower::new(reporter).into());
    }

    /// Call it before the first [`Self::poll`]. See [`Core::try_log`].
    pub(crate) fn try_log(&mut self, client: ClientId) {
        self.seats[client.0 as usize].core.try_log();
    }

    /// The claims of such clients that have reached the disk since the last call.
    pub(crate) fn kept_claims(&mut self) -> impl Iterator<Item = KeptClaim> {
        self.keeping.take(self.store.durable())
    }

    /// Gives a client a turn if her home's position has changed. Every turn that matters looks anyway.
    pub(crate) fn look_at_position(&mut self, client: ClientId) {
        if self.take_position(client) {
            self.turn(client);
        }
    }

    /// Returns whether there was news.
    fn take_position(&mut self, client: ClientId) -> bool {
        let Seat { core, source, home, .. } = &mut self.seats[client.0 as usize];
        // The reading is earlier than the position's age, so no time between the two is lost.
        let Some((now, news)) = home.as_mut().and_then(|home| Some((clock::now(), home.news()?))) else { return false };
        match news {
            Ok(position) => {
                if position.serial != core.position_serial() {
                    source.look_anew(core, now, &mut self.shared);
                }
                core.see_position(position, now, &mut self.shared);
            }
            Err(_) => core.expire(Expiry::Unreadable, now, &mut self.shared),
        }
        true
    }

    /// Takes what other programs have written, and whether the store can be relied on.
    fn look_at_store(&mut self) {
        let (seats, shared, timers) = (&mut self.seats, &mut self.shared, &mut self.timers);
        let mut news = Vec::new();
        let is_readable = *self.looked.get_or_insert_with(|| {
            let tell = |key, slot, value: &[u8]| {
                news.extend(matches!(slot, Slot::Snapshot | Slot::Expiry(_)).then(|| (key, (slot, value.to_vec()))));
            };
            self.store.look(tell).is_ok()
        });
        let is_failing = !is_readable || !self.store.is_writable();
        if std::mem::replace(&mut shared.store_failing, is_failing) != is_failing {
            (0..seats.len()).for_each(|client| timers.set(ClientId(client as u32), 0, 0));
        }
        if news.is_empty() {
            return;
        }
        news.sort_by_key(|(key, _)| *key);
        for client in 0..self.seats.len() {
            let core = &mut self.seats[client].core;
            let (key, first) = (core.key(), news.partition_point(|(key, _)| *key < core.key()));
            for (_, (slot, value)) in news[first..].iter().take_while(|(it, _)| *it == key) {
                core.hear_of(*slot, value, clock::now(), &mut self.shared);
            }
            self.carry_out(ClientId(client as u32));
        }
    }

    /// Sends a round trip now if it can, and otherwise holds it for a while or refuses it.
    pub fn offer(&mut self, client: ClientId, offer: Offer) {
        self.looked = None;
        self.look_at_position(client);
        let core = &mut self.seats[client.0 as usize].core;
        core.prefetch();
        if core.offer(offer, clock::now(), &mut self.shared) {
            self.turn(client);
        } else {
            self.carry_out(client);
        }
    }

    pub fn set_policy(&mut self, client: ClientId, policy: Policy) {
        self.order(client, |core, now, shared| core.set_policy(policy, now, shared));
    }

    /// From now on, nothing goes to any bureau but this.
    pub fn keep_to(&mut self, client: ClientId, bureau: &str) {
        self.order(client, |core, _, _| core.keep_to(bureau));
    }

    /// Sets the least time between payload cells, on this circuit and later ones.
    pub fn set_pace(&mut self, client: ClientId, gap: Duration) {
        self.order(client, |core, _, _| core.set_pace(gap));
    }

    /// Gives a client another address to send from.
    pub fn network_changed(&mut self, client: ClientId, address: IpAddr) {
        self.seats[client.0 as usize].source = Source::Given(address);
        self.order(client, |core, now, shared| core.see_link(Link::from(address), now, shared));
    }

    pub fn confirm_position(&mut self, client: ClientId, position: Position) {
        let Seat { core, source, .. } = &mut self.seats[client.0 as usize];
        source.look_anew(core, clock::now(), &mut self.shared);
        self.turn(client);
        self.order(client, |core, now, shared| core.confirm_position(position, now, shared));
    }

    /// Takes no more offers, finishes those in hand, has the session's count saved, and tells [`Event::Closed`].
    pub fn close(&mut self, client: ClientId) {
        self.order(client, |core, _, _| core.close());
    }

    /// Refuses every offer that has not left, and every later one, but for those that close a stream.
    pub fn hush(&mut self, client: ClientId) {
        self.order(client, |core, _, _| core.hush());
    }

    /// Closes, and refuses the offers that have not left.
    pub fn withdraw(&mut self, client: ClientId) {
        self.hush(client);
        self.order(client, Core::withdraw);
    }

    /// Closes without waiting. What is in flight is Unproved, and what is unsaved is kept for the next start.
    pub fn abandon(&mut self, client: ClientId) {
        self.order(client, |core, _, _| core.abandon());
    }

    /// Whether every offer so far was refused or has its receipt saved. It looks at every client.
    pub fn is_idle(&self) -> bool {
        self.seats.iter().all(|seat| seat.core.is_idle())
    }

    /// Whether every client has told [`Event::Closed`]. It looks at every client.
    pub fn is_closed(&self) -> bool {
        self.seats.iter().all(|seat| seat.core.is_closed())
    }

    /// Writes all state to disk. Dropping the driver does too, but cannot return the error.
    pub fn finish(mut self) -> io::Result<()> {
        self.close_store()
    }

    pub(crate) fn close_store(&mut self) -> io::Result<()> {
        self.store.close()
    }

    /// Waits at most `max_wait` for packets or timers, handles them, and tells the events since the last call.
    pub fn poll(&mut self, max_wait: Duration, mut tell: impl FnMut(ClientId, Stamp, Event)) -> io::Result<()> {
        let wait = Duration::from_nanos(self.timers.next_ns().saturating_sub(clock::raw_ns())).min(max_wait);
        self.expected = Some(self.note_stall() + wait);
        self.receive(if self.events.is_empty() { wait } else { Duration::ZERO })?;
        self.note_stall();

        self.looked = None;
        if self.shared.store_failing {
            self.look_at_store();
        }
        let durable = self.store.durable();
        while let Some((_, client, number)) = self.storing.pop_front_if(|(ticket, ..)| *ticket <= durable) {
            self.seats[client.0 as usize].core.snapshot_stored(number);
            self.timers.set(client, 0, 0);
        }
        while let Some(client) = self.stirred.pop() {
            self.turn(client);
        }
        let start_ns = clock::raw_ns();
        while clock::raw_ns() < start_ns + LONGEST_STINT_NS
            && let Some(client) = self.timers.pop_due(start_ns)
        {
            self.seats[client.0 as usize].core.prefetch();
            self.turn(client);
        }
        self.events.drain(..).for_each(|(client, at, event)| tell(client, at, event));
        Ok(())
    }

    fn receive(&mut self, wait: Duration) -> io::Result<()> {
        if !self.socket.receive(&mut self.inbox, Some(wait))? {
            return Ok(());
        }
        let reading = self.arrivals.read();
        for datagram in self.inbox.datagrams() {
            let Some((&link, &client)) =
                LinkId::of(datagram.bytes).and_then(|link| self.listeners.get_key_value(&link))
            else {
                continue;
            };
            let seat = &mut self.seats[client.0 as usize];
            seat.core.prefetch();
            let arrived = reading.arrival(&datagram);
            if !seat.core.receive(link, datagram.bytes, arrived) {
                self.outbox.decline(&datagram);
            }
            if !std::mem::replace(&mut seat.stirred, true) {
                self.stirred.push(client);
            }
        }
        Ok(())
    }

    fn order(&mut self, client: ClientId, order: impl FnOnce(&mut Core, Stamp, &mut DriverState)) {
        let seat = &mut self.seats[client.0 as usize];
        order(&mut seat.core, clock::now(), &mut self.shared);
        self.turn(client);
    }

    /// Reads the clock, and tells the clients if it is much later than it should be.
    fn note_stall(&mut self) -> Stamp {
        let now = clock::now();
        let late = self.expected.as_mut().map(|expected| now.at_least_since(std::mem::replace(expected, now)));
        if let Some(late) = late.filter(|late| *late > STALL) {
            self.seats.iter_mut().for_each(|seat| seat.core.stalled(late, now, &mut self.shared));
        }
        now
    }

    fn turn(&mut self, client: ClientId) {
        if self.seats[client.0 as usize].core.rests_on_home() {
            self.look_at_store();
            self.take_position(client);
        }
        let now = self.note_stall();
        let Seat { core, source, stirred, .. } = &mut self.seats[client.0 as usize];
        *stirred = false;
        let local = match source {
            Source::Given(address) => Some(*address),
            Source::Machine { relay, toward, looked, asked, stranded } => {
                if let Some(toward) = toward.as_mut().filter(|_| now.at_most_since(*looked) >= LINK_LOOK_EVERY) {
                    let link = machine::link(*toward).unwrap_or_default();
                    let other = relay.filter(|_| link.source.is_none()).map(machine::toward);
                    let other = other.filter(|&it| machine::link(it).is_ok_and(|link| link.source.is_some()));
                    if stranded.has_lasted(other.is_some(), now) {
                        *toward = other.unwrap_or(*toward);
                    }
                    // A new network's router shows only once a packet has passed it, so look again after each.
                    if !core.misses_router(&link) {
                        *looked = now;
                    } else if now.at_most_since(*asked) >= ROUTER_ASK_EVERY {
                        // No packet of hers may ever pass a side link's router.
                        *asked = now;
                        machine::ask_for_routers().ok();
                    }
                    core.see_link(link, now, &mut self.shared);
                }
                core.see_date(clock::wall(), now);
                None
            }
        };
        core.advance(now, &mut self.shared);
        let due = core.transmit(clock::now(), &mut self.shared, &mut |packet| {
            self.outbox.push(packet.to, local, packet.tag, packet.bytes);
        });
        // Holding packets for a batch would lengthen their RTTs, and could let payload leave after its circuit's stop.
        if !self.outbox.is_empty() {
            self.socket.send(&mut self.outbox);
        }
        self.carry_out(client);
        self.timers.set(client, due.raw_ns, now.raw_ns);
    }

    fn carry_out(&mut self, client: ClientId) {
        let Seat { core, home, .. } = &self.seats[client.0 as usize];
        let key = core.key();
        for action in self.shared.actions.drain(..) {
            if let (Action::Write(Slot::Expiry(serial), Some(cause)), Some(home)) = (&action, home) {
                codec::decode(cause).into_iter().for_each(|cause| home.record_expiry(*serial, cause));
            }
            match action {
                Action::Tell(at, event) => self.events.push((client, at, event)),
                Action::Write(slot @ Slot::Run(_), Some(run)) if home.is_some() => {
                    self.keeping.add(self.store.write(key, slot, Some(run.clone()), false), &run);
                }
                Action::Write(slot, value) => drop(self.store.write(key, slot, value, matches!(slot, Slot::Expiry(_)))),
                Action::StoreSnapshot { number, urgent } => {
                    let ticket = self.store.write(key, Slot::Snapshot, Some(codec::encode(&number)), urgent);
                    self.storing.push_back((ticket, client, number));
                }
                Action::Listen(link) => drop(self.listeners.insert(link, client)),
                Action::Forget(link) => drop(self.listeners.remove(&link)),
            }
        }
    }
}
