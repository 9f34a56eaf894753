//! The UDP port at which relays and endpoints register.
//!
//! A stranger's datagram costs one HMAC and gets a shorter answer. Signatures are checked only once a ticket shows
//! that the sender receives at its address.
//!
//! A replica answers only while it is [in touch](touch) with a majority and the witnesses, and gives no standing that
//! they have not confirmed.

mod releases;
mod touch;

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Identity, codec};
use alibi_net::clock;
use alibi_net::udp::{Datagram, Inbox, Outbox, Socket};
use alibi_onion::survey::sign;
use alibi_protocol::signpost::bureau_sign;
use alibi_records::registration::{Answer, Inquiry, Request, Standing, Ticket};
use alibi_records::{Scope, addresses};
use alibi_replica::{Group, Replica};
use aws_lc_rs::{constant_time, hmac};
use parking_lot::Mutex;
use tokio::sync::mpsc;

pub use self::releases::Releases;
use self::touch::Touch;
use crate::calls::Register;
use crate::clocks::{self, Clock};
use crate::listing::Application;
use crate::second_address;
use crate::state::State;

/// Applications beyond this are dropped, and their senders try again.
const MAX_WAITING: usize = 8192;
const BATCH: usize = 2048;
/// How often a volunteer that has not registered since a restore is asked to.
const REMIND_EVERY: Duration = Duration::from_millis(500);
/// One that the directory has forgotten is asked this many times.
const REMINDERS: u8 = 4;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Where the nodes are listed, as of the snapshot that was newest when a relay last asked.
struct Addresses {
    snapshot: u64,
    log: addresses::Log,
}

impl Addresses {
    /// Trying every IPv4 address undoes the hashes, so a stranger gets none.
    fn answer(&mut self, state: &State, question: addresses::Question, from: IpAddr) -> Option<Vec<u8>> {
        let newest = state.view.head.filter(|_| state.listing.has_node_at(from))?.head.number;
        if std::mem::replace(&mut self.snapshot, newest) != newest {
            self.log.follow(state.view.entries.values().map(|entry| entry.address));
        }
        Some(self.log.answer(question).encode())
    }
}

struct Waiting {
    from: SocketAddr,
    /// Where it arrived, and so where its answer must come from.
    local: Option<IpAddr>,
    nonce: u64,
    application: Application,
}

impl AsMut<Application> for Waiting {
    fn as_mut(&mut self) -> &mut Application {
        &mut self.application
    }
}

#[derive(Clone)]
struct Sealer(hmac::Key);

impl Sealer {
    fn ticket(&self, ip: IpAddr, position: u64) -> Ticket {
        let tag = hmac::sign(&self.0, &codec::encode(&(ip, position)));
        Ticket { position, seal: *tag.as_ref().first_chunk().expect("an HMAC is longer") }
    }
}

struct Registry {
    scope: Scope,
    sealer: Sealer,
    replica: Replica<State>,
    waiting: mpsc::Sender<Waiting>,
    /// For those that state an IPv6 address.
    unchecked: std::sync::mpsc::SyncSender<Waiting>,
    releases: Releases,
}

/// Asks nodes to register again.
#[derive(Clone)]
pub struct Reminder {
    socket: Arc<Socket>,
    sealer: Sealer,
    replica: Replica<State>,
    /// Those that it has forgotten, and how often each is still to be asked.
    lost: Arc<Mutex<HashMap<SocketAddr, u8>>>,
}

impl Reminder {
    pub fn ask(&self, lost: Vec<SocketAddr>) {
        self.lost.lock().extend(lost.into_iter().map(|node| (node, REMINDERS)));
    }

    fn send(&self, nodes: &[SocketAddr]) {
        let Ok(position) = self.replica.local(|state| state.listing.position()) else { return };
        let mut outbox = Outbox::default();
        for some in nodes.chunks(BATCH) {
            for &node in some {
                outbox.push(node, None, 0, &Answer::reminder(self.sealer.ticket(node.ip(), position)));
            }
            self.socket.send(&mut outbox);
        }
    }

    async fn remind_unheard(self, touch: Touch) {
        loop {
            alibi_rpc::next_beat(REMIND_EVERY).await;
            // Each replica that is in touch asks, since a volunteer's list of them may lack the leader.
            if !touch.holds() {
                continue;
            }
            let mut unheard = self.replica.local(|state| state.listing.unheard_addresses()).unwrap_or_default();
            self.lost.lock().retain(|node, left| {
                unheard.push(*node);
                *left -= 1;
                *left > 0
            });
            if !unheard.is_empty() {
                let reminder = self.clone();
                drop(tokio::task::spawn_blocking(move || reminder.send(&unheard)).await);
            }
        }
    }
}

/// Starts a thread that reads the port, and a task that passes applications to the leader.
pub fn start(
    address: SocketAddr,
    signing_key: &Identity,
    group: Group,
    replica: Replica<State>,
    releases: Releases,
    own_clock: Clock,
) -> io::Result<Reminder> {
    let socket = Arc::new(Socket::bind(address)?);
    let sealer = Sealer(hmac::Key::new(hmac::HMAC_SHA256, &Hash::of("alibi ticket key", &signing_key.seed()).0));
    let reminder =
        Reminder { socket: socket.clone(), sealer: sealer.clone(), replica: replica.clone(), lost: Arc::default() };
    let touch = Touch::keep(replica.clone());
    tokio::spawn(reminder.clone().remind_unheard(touch.clone()));
    let (waiting, queue) = mpsc::channel(MAX_WAITING);
    tokio::spawn(commit(queue, replica.clone(), group, socket.clone()));
    let (listing, checked) = (replica.clone(), waiting.clone());
    let is_listed =
        move |it: &Application| listing.local(|state| state.listing.has_second_address(it)).unwrap_or(false);
    let unchecked = second_address::start(is_listed, move |it| drop(checked.try_send(it)))?;
    let registry = Registry { scope: Scope::of(address.ip()), sealer, replica, waiting, unchecked, releases };
    std::thread::Builder::new().name("registry".into()).spawn(move || {
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        let mut listed = Addresses { snapshot: 0, log: addresses::Log::new(rand::random()) };
        loop {
            socket.receive(&mut inbox, None).expect("a bound socket can be read");
            if !touch.holds() {
                continue;
            }
            for datagram in inbox.datagrams() {
                if let Some(question) = addresses::Question::decode(datagram.bytes)
                    && let Ok(Some(answer)) =
                        registry.replica.local(|state| listed.answer(state, question, datagram.peer.ip()))
                {
                    outbox.push(datagram.peer, datagram.local, 0, &answer);
                }
                if let Some(question) = sign::Question::decode(datagram.bytes)
                    && let Ok(Some(sign)) = registry.replica.local(|state| point(state, question, datagram.peer.ip()))
                {
                    outbox.push(datagram.peer, datagram.local, 0, &sign);
                }
                if let Some(Inquiry { nonce, key }) = Inquiry::decode(datagram.bytes)
                    && let Ok(Some(standing)) =
                        registry.replica.local(|it| it.listing.standing_of(&key, &it.view.roster))
                {
                    outbox.push(
                        datagram.peer,
                        datagram.local,
                        0,
                        &codec::encode(&Answer::Standing { nonce, standing }),
                    );
                }
                let Some(request) = Request::decode(datagram.bytes) else { continue };
                if let Some(answer) = request.map_or_else(Some, |request| registry.answer(&datagram, request)) {
                    let uptime = own_clock.uptime(clocks::told_ms());
                    outbox.push(datagram.peer, datagram.local, 0, &answer.encode_dated(clock::wall(), uptime));
                }
            }
            socket.send(&mut outbox);
        }
    })?;
    Ok(reminder)
}

/// Names an instance, by chance, to a listed relay that a reporter has asked for one.
fn point(state: &State, sign::Question { relay, nonce }: sign::Question, from: IpAddr) -> Option<Vec<u8>> {
    let view = &state.view;
    view.entries.get(&relay).filter(|entry| entry.address.ip() == from)?;
    sign::Answer { nonce, sign: &bureau_sign(view.head?, view.succession(), &view.anchors, rand::random())? }.encode()
}

impl Registry {
    /// The answer, if there is one at once.
    fn answer(&self, datagram: &Datagram, Request { nonce, registration, release }: Request) -> Option<Answer> {
        let (from, local) = (datagram.peer, datagram.local);
        let Some(registration) = registration else {
            let position = self.replica.local(|state| state.listing.position()).ok()?;
            return Some(Answer::Ticket { nonce, ticket: self.sealer.ticket(from.ip(), position) });
        };
        let Ticket { position, seal } = registration.ticket;
        constant_time::verify_slices_are_equal(&seal, &self.sealer.ticket(from.ip(), position).seal).ok()?;
        let is_anchor = self.replica.local(|state| state.view.roster.surveyed(&registration.key).is_some()).ok()?;
        if is_anchor && !registration.checks_place {
            return registration.is_signed().then_some(Answer::Standing { nonce, standing: Standing::Unchecked });
        }
        if !is_anchor && !self.scope.allows(from) {
            return Some(Answer::Standing { nonce, standing: Standing::PrivateAddress });
        }
        let checks_place = registration.checks_place;
        let descriptor = registration.descriptor.clone();
        let application = Application { key: registration.key, ip: from.ip(), descriptor, ticket_position: position };
        // It takes itself for an anchor, so it is no volunteer, even if a restore has lost its revocation.
        if checks_place && !is_anchor {
            let standing = self.replica.local(|state| state.listing.settled(&application, &state.view.roster)).ok()?;
            standing.filter(|standing| *standing == Standing::Revoked)?;
        }
        let place = self.waiting.try_reserve().ok()?;
        let waiting = registration.is_signed().then_some(Waiting { from, local, nonce, application })?;
        self.releases.note(registration.key, release);
        match second_address::stated(&waiting.application) {
            Some(_) if !is_anchor => drop(self.unchecked.try_send(waiting)),
            _ => place.send(waiting),
        }
        None
    }
}

async fn commit(mut queue: mpsc::Receiver<Waiting>, replica: Replica<State>, group: Group, socket: Arc<Socket>) {
    let (mut batch, mut outbox) = (Vec::new(), Outbox::default());
    let mut answer = |batch: &mut Vec<Waiting>, standings: Vec<Option<Standing>>| {
        let mut standings = standings.into_iter();
        batch.retain(|&Waiting { from, local, nonce, .. }| {
            let Some(standing) = standings.next().flatten() else { return true };
            outbox.push(from, local, 0, &codec::encode(&Answer::Standing { nonce, standing }));
            false
        });
        socket.send(&mut outbox);
    };
    while queue.recv_many(&mut batch, BATCH).await > 0 {
        // Those that would change nothing need a read, and no write.
        let settled = |state: &State| -> Vec<_> {
            batch.iter().map(|waiting| state.listing.settled(&waiting.application, &state.view.roster)).collect()
        };
        if replica.local(settled).is_ok_and(|standings| standings.iter().any(Option::is_some)) {
            let standings = replica.read_witnessed(settled).await.unwrap_or_default();
            answer(&mut batch, standings);
        }
        if !batch.is_empty() {
            let call = Register(batch.iter().map(|waiting| waiting.application.clone()).collect());
            answer(&mut batch, group.call(&call, COMMIT_TIMEOUT).await.unwrap_or_default());
            batch.clear();
        }
    }
}
