//! Checking that a volunteer receives at the IPv6 address that it states, before its registration goes on.
//!
//! Only a replica that has IPv6 can. Silence means something only if a relay beyond its provider's network answers it over
//! IPv6 meanwhile, or a replica whose line is broken would take every entry from the reporters who have nothing else.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::survey::{Answer, Challenge};
use alibi_records::Scope;
use alibi_records::inquiry::Prefix;
use alibi_records::snapshot::CircuitKey;
use rand::seq::SliceRandom;

use crate::listing::Application;

/// All of them together are shorter than the registration.
const CHALLENGES: u8 = 3;
const CHALLENGE_EVERY: Duration = Duration::from_millis(400);
const POLL: Duration = Duration::from_millis(20);
const MOST_PENDING: usize = 8192;
const MOST_SHOWN: usize = 200_000;
/// While it checks, it picks so many listed relays in each round of challenges, to see whether its own line works.
const WITNESSES: usize = 3;
/// A provider's network is a /32: see [`Prefix::around`].
const PROVIDER_BITS: u32 = 16;

/// The second address that an application would have listed.
pub fn stated(application: &Application) -> Option<SocketAddr> {
    let ipv6 = application.descriptor.ipv6.filter(|&ipv6| Scope::of(application.ip).allows_ipv6(ipv6))?;
    Some((ipv6, application.descriptor.port).into())
}

/// The address that this host would send from, if it has a route there and can be answered. It sends nothing.
fn source(to: SocketAddr) -> Option<IpAddr> {
    let own = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).and_then(|it| it.connect((to.ip(), 1)).and(it.local_addr()));
    Some(own.ok()?.ip()).filter(|&own| Scope::of(own) >= Scope::of(to.ip()))
}

/// Challenges to listed relays beyond its provider's network.
struct Round {
    nonce: u64,
    left: Instant,
    is_answered: bool,
}

struct Pending<T> {
    held: T,
    address: SocketAddr,
    sent: u8,
    began: Instant,
    due: Instant,
}

/// It has no I/O. Every application that it takes comes back, unless too many are waiting.
struct Checks<T> {
    pending: HashMap<u64, Pending<T>>,
    /// The runs that have answered, and where.
    shown: HashMap<PublicKey, (CircuitKey, SocketAddr)>,
    /// The latest last, as many as one check can span.
    rounds: Vec<Round>,
}

impl<T: AsMut<Application>> Checks<T> {
    fn new() -> Self {
        Self { pending: HashMap::new(), shown: HashMap::new(), rounds: Vec::new() }
    }

    /// Gives it back at once if there is nothing to check, or no way to.
    fn take(&mut self, now: Instant, mut held: T, has_route: impl Fn(SocketAddr) -> bool) -> Option<T> {
        let application = held.as_mut();
        let shown = self.shown.get(&application.key);
        let is_new = |address: &SocketAddr| shown != Some(&(application.descriptor.circuit_key, *address));
        let Some(address) = stated(application).filter(is_new).filter(|&to| has_route(to)) else { return Some(held) };
        if self.pending.len() < MOST_PENDING {
            self.pending.insert(rand::random(), Pending { held, address, sent: 0, began: now, due: now });
        }
        None
    }

    fn receive(&mut self, from: SocketAddr, bytes: &[u8]) -> Option<T> {
        let Answer { nonce, circuit_key, .. } = Answer::decode(bytes)?;
        self.rounds.iter_mut().for_each(|round| round.is_answered |= round.nonce == nonce);
        let pending = self.pending.get_mut(&nonce)?;
        let (application, run) = (pending.held.as_mut(), (CircuitKey(circuit_key), from));
        (run == (application.descriptor.circuit_key, pending.address)).then_some(())?;
        if self.shown.len() >= MOST_SHOWN {
            self.shown.clear();
        }
        self.shown.insert(application.key, run);
        self.pending.remove(&nonce).map(|pending| pending.held)
    }

    /// Sends what is due, and gives back those that have stayed silent.
    fn tick(
        &mut self,
        now: Instant,
        witnesses: impl Fn() -> Vec<Peer>,
        source: impl Fn(SocketAddr) -> Option<IpAddr>,
        outbox: &mut Outbox,
    ) -> Vec<T> {
        let mut silent = Vec::new();
        for (_, mut pending) in self.pending.extract_if(|_, pending| pending.sent == CHALLENGES && now >= pending.due) {
            // A line that broke or came back during the check, and carried such a round, carried its first or last challenge.
            let meanwhile = pending.began..=pending.due - CHALLENGE_EVERY;
            if self.rounds.iter().any(|round| round.is_answered && meanwhile.contains(&round.left)) {
                let application = pending.held.as_mut();
                tracing::debug!("relay {} does not answer at its IPv6 address, which is left out", application.key);
                application.descriptor.ipv6 = None;
            }
            silent.push(pending.held);
        }
        if !self.pending.is_empty() && self.rounds.last().is_none_or(|round| now >= round.left + CHALLENGE_EVERY) {
            let nonce = rand::random();
            self.rounds.drain(..self.rounds.len().saturating_sub(CHALLENGES.into()));
            self.rounds.push(Round { nonce, left: now, is_answered: false });
            let is_far = |to| source(to).is_some_and(|own| !Prefix::around(own, PROVIDER_BITS).contains(to.ip()));
            let mut listed = witnesses();
            listed.shuffle(&mut rand::rng());
            for Peer { key, address } in listed.into_iter().filter(|relay| is_far(relay.address)).take(WITNESSES) {
                outbox.push(address, None, 0, &Challenge { node: key, nonce }.encode());
            }
        }
        for (&nonce, pending) in self.pending.iter_mut().filter(|(_, pending)| now >= pending.due) {
            (pending.sent, pending.due) = (pending.sent + 1, now + CHALLENGE_EVERY);
            outbox.push(pending.address, None, 0, &Challenge { node: pending.held.as_mut().key, nonce }.encode());
        }
        silent
    }
}

/// Starts the thread that checks what is sent to it, and hands it to `pass`. `witnesses` gives all listed IPv6 addresses.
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
                checks.take(Instant::now(), held, |to| socket.is_some() && source(to).is_some())
            };
            take(&mut checks, first).map(&pass);
            let Some(socket) = socket.as_ref().filter(|_| !checks.pending.is_empty()) else { continue };
            let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
            while !checks.pending.is_empty() {
                checks.tick(Instant::now(), &witnesses, source, &mut outbox).into_iter().for_each(&pass);
                socket.send(&mut outbox);
                let until = Instant::now() + POLL;
                while let Some(left) = until.checked_duration_since(Instant::now()) {
                    socket.receive(&mut inbox, Some(left)).expect("a bound socket can be read");
                    inbox.datagrams().filter_map(|it| checks.receive(it.peer, it.bytes)).for_each(&pass);
                }
                queue.try_iter().take(MOST_PENDING).filter_map(|held| take(&mut checks, held)).for_each(&pass);
            }
        }
    })?;
    Ok(sender)
}

#[cfg(test)]
mod tests;
