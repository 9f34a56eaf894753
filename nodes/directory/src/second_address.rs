//! Checking that a volunteer receives at the IPv6 address that it states, before its registration goes on.
//!
//! Only a replica that has IPv6 can. Silence means something only if another relay has lately answered it over IPv6, or a
//! replica whose own is broken would take every entry from the reporters who have nothing else.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::survey::{Answer, Challenge};
use alibi_records::Scope;
use alibi_records::snapshot::CircuitKey;

use crate::listing::Application;

/// All of them together are shorter than the registration.
const CHALLENGES: u8 = 3;
const CHALLENGE_EVERY: Duration = Duration::from_millis(400);
const POLL: Duration = Duration::from_millis(20);
const MOST_PENDING: usize = 8192;
const MOST_SHOWN: usize = 200_000;
/// An answer shows for this long that its own IPv6 works.
const WORKS_FOR: Duration = Duration::from_secs(60);
/// After half of that, it challenges so many listed relays beside those that register, no more often than this.
pub const WITNESSES: usize = 3;
const WITNESSES_EVERY: Duration = Duration::from_secs(1);

/// The second address that an application would have listed.
pub fn stated(application: &Application) -> Option<SocketAddr> {
    let ipv6 = application.descriptor.ipv6.filter(|&ipv6| Scope::of(application.ip).allows_ipv6(ipv6))?;
    Some((ipv6, application.descriptor.port).into())
}

/// Whether this host has a route there, and an address that can be answered. It sends nothing.
fn has_route(to: SocketAddr) -> bool {
    let own = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).and_then(|it| it.connect((to.ip(), 1)).and(it.local_addr()));
    own.is_ok_and(|own| Scope::of(own.ip()) >= Scope::of(to.ip()))
}

struct Pending<T> {
    held: T,
    address: SocketAddr,
    sent: u8,
    due: Instant,
}

/// It has no I/O. Every application that it takes comes back, unless too many are waiting.
struct Checks<T> {
    pending: HashMap<u64, Pending<T>>,
    /// The runs that have answered, and where.
    shown: HashMap<PublicKey, (CircuitKey, SocketAddr)>,
    /// The nonce of its latest challenges to listed relays, and when they left.
    witnessed: Option<(u64, Instant)>,
    answered: Option<Instant>,
}

impl<T: AsMut<Application>> Checks<T> {
    fn new() -> Self {
        Self { pending: HashMap::new(), shown: HashMap::new(), witnessed: None, answered: None }
    }

    /// Gives it back at once if there is nothing to check, or no way to.
    fn take(&mut self, now: Instant, mut held: T, has_route: impl Fn(SocketAddr) -> bool) -> Option<T> {
        let application = held.as_mut();
        let shown = self.shown.get(&application.key);
        let is_new = |address: &SocketAddr| shown != Some(&(application.descriptor.circuit_key, *address));
        let Some(address) = stated(application).filter(is_new).filter(|&to| has_route(to)) else { return Some(held) };
        if self.pending.len() < MOST_PENDING {
            self.pending.insert(rand::random(), Pending { held, address, sent: 0, due: now });
        }
        None
    }

    fn receive(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) -> Option<T> {
        let Answer { nonce, circuit_key, .. } = Answer::decode(bytes)?;
        if self.witnessed.is_some_and(|(ours, _)| ours == nonce) {
            self.answered = Some(now);
        }
        let pending = self.pending.get_mut(&nonce)?;
        let (application, run) = (pending.held.as_mut(), (CircuitKey(circuit_key), from));
        (run == (application.descriptor.circuit_key, pending.address)).then_some(())?;
        if self.shown.len() >= MOST_SHOWN {
            self.shown.clear();
        }
        self.shown.insert(application.key, run);
        self.answered = Some(now);
        self.pending.remove(&nonce).map(|pending| pending.held)
    }

    /// Sends what is due, and gives back those that have stayed silent.
    fn tick(&mut self, now: Instant, witnesses: impl Fn() -> Vec<Peer>, outbox: &mut Outbox) -> Vec<T> {
        let answered_within = |time| self.answered.is_some_and(|at| now < at + time);
        let (works, is_fresh) = (answered_within(WORKS_FOR), answered_within(WORKS_FOR / 2));
        if !is_fresh && self.witnessed.is_none_or(|(_, at)| now >= at + WITNESSES_EVERY) {
            let (nonce, _) = *self.witnessed.insert((rand::random(), now));
            for Peer { key, address } in witnesses() {
                outbox.push(address, None, 0, &Challenge { node: key, nonce }.encode());
            }
        }
        let silent = self.pending.extract_if(|_, pending| pending.sent == CHALLENGES && now >= pending.due);
        let mut silent = Vec::from_iter(silent.map(|(_, pending)| pending.held));
        for application in silent.iter_mut().map(T::as_mut).filter(|_| works) {
            tracing::debug!("relay {} does not answer at its IPv6 address, which is left out", application.key);
            application.descriptor.ipv6 = None;
        }
        for (&nonce, pending) in self.pending.iter_mut().filter(|(_, pending)| now >= pending.due) {
            (pending.sent, pending.due) = (pending.sent + 1, now + CHALLENGE_EVERY);
            outbox.push(pending.address, None, 0, &Challenge { node: pending.held.as_mut().key, nonce }.encode());
        }
        silent
    }
}

/// Starts the thread that checks what is sent to it, and hands it to `pass`. `witnesses` picks some listed addresses.
pub fn start<T: AsMut<Application> + Send + 'static>(
    witnesses: impl Fn() -> Vec<Peer> + Send + 'static,
    pass: impl Fn(T) + Send + 'static,
) -> io::Result<mpsc::SyncSender<T>> {
    let (sender, queue) = mpsc::sync_channel(MOST_PENDING);
    std::thread::Builder::new().name("second-address".into()).spawn(move || {
        let (mut checks, mut socket) = (Checks::new(), None);
        while let Ok(first) = queue.recv() {
            socket = socket.or_else(|| Socket::bind_everywhere(0).ok());
            let take = |checks: &mut Checks<T>, held| {
                checks.take(Instant::now(), held, |to| socket.is_some() && has_route(to))
            };
            take(&mut checks, first).map(&pass);
            let Some(socket) = socket.as_ref().filter(|_| !checks.pending.is_empty()) else { continue };
            let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
            while !checks.pending.is_empty() {
                checks.tick(Instant::now(), &witnesses, &mut outbox).into_iter().for_each(&pass);
                socket.send(&mut outbox);
                let until = Instant::now() + POLL;
                while let Some(left) = until.checked_duration_since(Instant::now()) {
                    socket.receive(&mut inbox, Some(left)).expect("a bound socket can be read");
                    inbox
                        .datagrams()
                        .filter_map(|it| checks.receive(Instant::now(), it.peer, it.bytes))
                        .for_each(&pass);
                }
                queue.try_iter().take(MOST_PENDING).filter_map(|held| take(&mut checks, held)).for_each(&pass);
            }
        }
    })?;
    Ok(sender)
}

#[cfg(test)]
mod tests;
