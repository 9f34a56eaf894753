//! Runs any number of clients on one socket and one thread. Each packet, order or timer costs only its own client.

mod home;
mod keeping;
mod knocking;
mod timers;
mod transport;
mod will;

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use alibi_base::{Home, Private, PublicKey, Stamp, codec};
use alibi_net::clock;
use alibi_net::udp::{Socket, Waker};
use alibi_onion::LinkId;
use alibi_proof::{Point, Policy};
use alibi_records::Network;
use alibi_records::receipts::{Day, ItemTag};
use foldhash::HashMap;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::home::AtHome;
use self::keeping::{Keeping, KeptClaim};
use self::timers::Timers;
use self::transport::{Came, Transport};
use self::will::Will;
use crate::platform::address;
use crate::platform::family::Stranded;
use crate::platform::nat64::Nat64;
use crate::platform::standing_counts::StandingCounts;
use crate::platform::store::{Kept, Slot, Store};
use crate::{Event, Offer, Profile};
use alibi_engine::{Action, Core, DriverState, Wiring};

pub(crate) use self::home::{Follow, Word};
pub use self::knocking::{call, knock};
pub use self::timers::ClientId;

/// How often a busy client looks whether the machine has another address.
const ADDRESS_LOOK_EVERY: Duration = Duration::from_millis(50);
/// Replies wait while timers run, so the socket is read again after this much of them.
const LONGEST_STINT_NS: u64 = 200_000;
/// A program that was kept from running for this long has work piled up.
const STALL: Duration = Duration::from_millis(250);
/// Enough for any message.
const REUSED_BYTES: i32 = 1 << 20;

pub struct Driver {
    transport: Transport,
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
    /// Of the clients that tell of them.
    keeping: Keeping,
    /// If its one client is a command's.
    home: Option<AtHome>,
}

struct Seat {
    core: Core,
    source: Source,
    stirred: bool,
    tells_of_kept: bool,
    will: Option<Box<Will>>,
}

enum Source {
    /// One of the many addresses that the socket serves.
    Given(IpAddr),
    /// Whichever address the machine uses toward a relay. The family is chosen at the start, when she confirms, and
    /// once she is stranded in hers.
    Machine { relay: Option<SocketAddr>, toward: Option<SocketAddr>, looked: Stamp, stranded: Stranded },
}

impl Source {
    fn machine(relay: Option<SocketAddr>) -> Self {
        Self::Machine {
            relay,
            toward: relay.map(address::toward),
            looked: Stamp::default(),
            stranded: Stranded::default(),
        }
    }

    fn given(&self) -> Option<IpAddr> {
        if let Self::Given(address) = self { Some(*address) } else { None }
    }

    /// The machine's address, if it is time to look and it has one. It also follows her network's way to IPv4 relays.
    fn look(&mut self, now: Stamp, nat64: &mut Nat64, is_cut_off: bool) -> Option<IpAddr> {
        let Self::Machine { relay, toward: Some(toward), looked, stranded } = self else { return None };
        if now.at_most_since(*looked) < ADDRESS_LOOK_EVERY {
            return None;
        }
        let source = address::source(*toward);
        let other = relay.filter(|_| source.is_none()).map(address::toward).filter(|&it| address::source(it).is_some());
        if stranded.has_lasted(other.is_some(), now) {
            *toward = other.unwrap_or(*toward);
        }
        if let (Some(source), Some(SocketAddr::V4(_))) = (source, relay) {
            nat64.follow(source, is_cut_off, now);
        }
        *looked = now;
        source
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
        let mut shared = DriverState::new(&network, StdRng::from_os_rng());
        let transport = Transport::new(socket)?;
        transport.connections.offer_to(&mut shared);
        shared.store_failing = true;
        Ok(Self {
            transport,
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
            home: None,
        })
    }

    /// Lets another thread end a wait in [`Self::poll`].
    pub fn waker(&self) -> io::Result<Waker> {
        self.transport.socket.waker()
    }

    /// Starts a client, with whatever its key had kept. It dials at the next [`Self::poll`].
    pub fn add(&mut self, profile: Profile) -> ClientId {
        let (id, now) = (ClientId(self.seats.len() as u32), clock::now());
        let mut source = match profile.local_ip {
            Some(Private(address)) => Source::Given(address),
            None => Source::machine(profile.contacts.an_address()),
        };
        let kept = self.kept.remove(&profile.identity.public()).unwrap_or_default();
        let address = source.given().or_else(|| source.look(now, &mut self.transport.nat64, true));
        let mut core = Core::new(profile, &kept, address, now, &mut self.shared);
        core.see_nat64(self.transport.nat64.prefix.is_some());
        self.seats.push(Seat { core, source, stirred: false, tells_of_kept: false, will: None });
        self.carry_out(id);
        self.timers.set(id, now.raw_ns, now.raw_ns);
        id
    }

    /// Has a client that is yet to be added do without its stored contacts, if they are outdated.
    pub(crate) fn drop_contacts_if(&mut self, key: alibi_base::PublicKey, are_outdated: impl Fn(&[u8]) -> bool) {
        self.kept.entry(key).or_default().retain(|slot, value| *slot != Slot::Contacts || !are_outdated(value));
    }

    /// Starts a command's client. It sends the counts that killed ones left, and [`Self::kept_claims`] names its claims.
    pub(crate) fn add_at(&mut self, home: &Home, word: Word, follower: Box<dyn Follow>) -> io::Result<ClientId> {
        let Word { profile, network } = word;
        let (key, (counts, inherited)) = (profile.identity.public(), StandingCounts::inherit(&profile.identity, home)?);
        for count in inherited {
            self.store.write(key, Slot::Run(count.id()), Some(count.encode()), true);
            self.kept.entry(key).or_default().insert(Slot::Run(count.id()), count.encode());
        }
        let noted = self.store.note_snapshots_in(home)?;
        self.home = Some(AtHome::new(home.clone(), &network, follower));
        let client = self.add(profile);
        let seat = &mut self.seats[client.0 as usize];
        seat.core.snapshot_used(noted);
        (seat.tells_of_kept, seat.will) = (true, Some(Will::new(counts)));
        Ok(client)
    }

    /// Call it before the first [`Self::poll`]. See [`Core::examine`].
    pub(crate) fn examine(&mut self, client: ClientId, service: String) {
        self.seats[client.0 as usize].core.examine(service);
    }

    /// The claims of such clients that have reached the disk since the last call.
    pub(crate) fn kept_claims(&mut self) -> impl Iterator<Item = KeptClaim> {
        self.keeping.take(self.store.durable())
    }

    /// Has a command's client take whatever her home says that is new.
    fn follow_home(&mut self) {
        let (Some(home), [Seat { core, .. }]) = (&mut self.home, &mut self.seats[..]) else { return };
        let news = home.follower.news();
        self.shared.unread = news.as_ref().err().map(ToString::to_string);
        if let Ok(Some(Word { profile, network })) = news {
            if home.take_keys(&network, &mut self.shared) {
                core.keys_changed();
            }
            core.amend(profile, clock::now(), &mut self.shared);
            self.timers.set(ClientId(0), 0, 0);
        }
    }

    /// Takes what other programs have written, and whether the store can be relied on.
    pub(crate) fn look_at_store(&mut self) {
        if self.looked.is_none() {
            self.follow_home();
        }
        let (seats, shared, timers) = (&mut self.seats, &mut self.shared, &mut self.timers);
        let mut news = Vec::new();
        let is_readable = *self.looked.get_or_insert_with(|| {
            let tell = |key, slot, value: &[u8]| {
                if slot == Slot::Contacts
                    && let Some(contacts) = alibi_protocol::Contacts::from_bytes(value)
                {
                    for (id, seat) in (0..).zip(seats.iter_mut()).filter(|(_, seat)| seat.core.key() == key) {
                        seat.core.hear_of_contacts(contacts.clone(), clock::now());
                        timers.set(ClientId(id), 0, 0);
                    }
                }
                news.extend(
                    (slot == Slot::Snapshot).then(|| codec::decode::<u64>(value).ok()).flatten().map(|it| (key, it)),
                );
            };
            self.store.look(tell).is_ok()
        });
        let is_failing = !is_readable || !self.store.is_writable() || shared.unread.is_some();
        if std::mem::replace(&mut shared.store_failing, is_failing) != is_failing {
            (0..seats.len()).for_each(|client| timers.set(ClientId(client as u32), 0, 0));
        }
        if news.is_empty() {
            return;
        }
        news.sort_by_key(|(key, _)| *key);
        for Seat { core, .. } in &mut self.seats {
            let (key, first) = (core.key(), news.partition_point(|(key, _)| *key < core.key()));
            news[first..].iter().take_while(|(it, _)| *it == key).for_each(|&(_, number)| core.snapshot_used(number));
        }
    }

    /// Sends a round trip now if it can, and otherwise holds it for a while or refuses it.
    pub fn offer(&mut self, client: ClientId, offer: Offer) {
        self.looked = None;
        let core = &mut self.seats[client.0 as usize].core;
        if core.offer(offer, clock::now(), &mut self.shared) {
            core.prefetch();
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
        self.order(client, |core, now, shared| core.keep_to(bureau, now, shared));
    }

    /// Gives a client another address to send from.
    pub fn network_changed(&mut self, client: ClientId, address: IpAddr) {
        self.seats[client.0 as usize].source = Source::Given(address);
        self.order(client, |core, _, _| core.see_address(Some(address)));
    }

    /// Takes her town, and has a client measure afresh from where it is. See [`Core::confirm`].
    pub fn confirm(&mut self, client: ClientId, hint: Option<Point>) {
        let source = &mut self.seats[client.0 as usize].source;
        if let Source::Machine { relay, .. } = source {
            *source = Source::machine(*relay);
        }
        self.order(client, |core, now, shared| core.confirm(hint, now, shared));
    }

    /// See [`Core::inquire`].
    pub(crate) fn inquire(&mut self, client: ClientId, item: Option<(ItemTag, Day)>) {
        self.order(client, |core, _, _| core.inquire(item));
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
        self.order(client, Core::withdraw);
    }

    pub fn await_receipts(&mut self, client: ClientId) {
        self.order(client, |core, _, _| core.await_receipts());
    }

    pub(crate) fn note_handover(&mut self, client: ClientId) {
        self.order(client, Core::note_handover);
    }

    pub fn note_delivery(&mut self, client: ClientId) {
        self.order(client, Core::note_delivery);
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
        self.store.close()?;
        self.seats.iter_mut().flat_map(|seat| &mut seat.will).try_for_each(|will| will.counts.destroy())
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
        self.transport.send(&mut self.shared);
        self.home.iter_mut().for_each(|home| home.keep_keys(&self.shared));
        self.events.drain(..).for_each(|(client, at, event)| tell(client, at, event));
        Ok(())
    }

    fn receive(&mut self, wait: Duration) -> io::Result<()> {
        self.transport.receive(wait, |link, came, arrived| {
            let Some(&client) = self.listeners.get(&link) else { return true };
            let seat = &mut self.seats[client.0 as usize];
            if !std::mem::replace(&mut seat.stirred, true) {
                seat.core.prefetch();
                self.stirred.push(client);
            }
            match came {
                Came::Udp(datagram) => return seat.core.receive(link, datagram, arrived),
                Came::Tcp(heard) => seat.core.receive_by_tcp(link, heard, arrived),
            }
            true
        })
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

    fn advance(&mut self, client: ClientId) -> Stamp {
        let core = &self.seats[client.0 as usize].core;
        if core.has_unsent() || self.home.is_some() && core.seeks_relays() {
            self.look_at_store();
        }
        let (now, nat64) = (self.note_stall(), &mut self.transport.nat64);
        let Seat { core, source, stirred, .. } = &mut self.seats[client.0 as usize];
        *stirred = false;
        core.see_address(source.look(now, nat64, core.is_cut_off()));
        core.see_nat64(nat64.prefix.is_some());
        core.advance(now, &mut self.shared);
        now
    }

    fn turn(&mut self, client: ClientId) {
        let mut now = self.advance(client);
        // A retry or a resend may come of any turn, and must not leave unless the store was looked at first.
        if self.looked.is_none() && self.seats[client.0 as usize].core.has_unsent() {
            now = self.advance(client);
        }
        let (transport, is_alone) = (&mut self.transport, self.seats.len() == 1);
        let Seat { core, source, will, .. } = &mut self.seats[client.0 as usize];
        let local = source.given();
        will.iter_mut().for_each(|will| will.revise(core));
        // The port may be serving another client.
        self.shared.wirings.retain(|wiring| is_alone || !matches!(wiring, Wiring::NewPort));
        transport.rewire(&mut self.shared);
        let mut due = core.transmit(clock::now(), &mut self.shared, &mut |packet| transport.push(packet, local, now));
        // Holding packets for a batch would lengthen their RTTs, and could let payload leave after its circuit's stop.
        transport.send(&mut self.shared);
        if local.is_none() && core.is_timing() {
            due = transport.radio.keep_awake(now).map_or(due, |next| next.min(due));
        }
        self.carry_out(client);
        self.timers.set(client, due.raw_ns, now.raw_ns);
    }

    fn carry_out(&mut self, client: ClientId) {
        let Seat { core, tells_of_kept, .. } = &self.seats[client.0 as usize];
        let key = core.key();
        for action in self.shared.actions.drain(..) {
            match action {
                Action::Tell(at, event) => self.events.push((client, at, event)),
                Action::Write(slot @ Slot::Run(_), Some(run)) if *tells_of_kept => {
                    self.keeping.add(self.store.write(key, slot, Some(run.clone()), false), &run);
                }
                Action::Write(slot, value) => drop(self.store.write(key, slot, value, false)),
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
