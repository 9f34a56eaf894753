//! Checking that a volunteer receives at the IPv6 address that it states, before its registration goes on.
//!
//! Reporters send to that address, so it is listed only once this run of the relay has answered a replica there. A
//! replica need not know whether silence is a liar's or its own line's: a relay that gets no standing turns to the next
//! replica before a check ends, and an address that one replica has had listed is never taken away by another.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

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

/// The second address that an application would have listed.
pub fn stated(application: &Application) -> Option<SocketAddr> {
    let ipv6 = application.descriptor.ipv6.filter(|&ipv6| Scope::of(application.ip).allows_ipv6(ipv6))?;
    Some((ipv6, application.descriptor.port).into())
}

struct Pending<T> {
    held: T,
    address: SocketAddr,
    sent: u8,
    due: Instant,
}

/// It has no I/O. Every application that it takes comes back, unless too many are waiting.
struct Checks<T, L> {
    pending: HashMap<u64, Pending<T>>,
    is_listed: L,
}

impl<T: AsMut<Application>, L: Fn(&Application) -> bool> Checks<T, L> {
    fn new(is_listed: L) -> Self {
        Self { pending: HashMap::new(), is_listed }
    }

    /// Gives it back at once if there is nothing to check.
    fn take(&mut self, now: Instant, mut held: T) -> Option<T> {
        let application = held.as_mut();
        let Some(address) = stated(application).filter(|_| !(self.is_listed)(application)) else { return Some(held) };
        if self.pending.len() < MOST_PENDING {
            self.pending.insert(rand::random(), Pending { held, address, sent: 0, due: now });
        }
        None
    }

    fn receive(&mut self, from: SocketAddr, bytes: &[u8]) -> Option<T> {
        let Answer { nonce, circuit_key, .. } = Answer::decode(bytes)?;
        let pending = self.pending.get_mut(&nonce)?;
        let stated = (pending.held.as_mut().descriptor.circuit_key, pending.address);
        ((CircuitKey(circuit_key), from) == stated).then_some(())?;
        self.pending.remove(&nonce).map(|pending| pending.held)
    }

    /// Sends what is due, and gives back those that have stayed silent.
    fn tick(&mut self, now: Instant, outbox: &mut Outbox) -> Vec<T> {
        let mut silent = Vec::new();
        for (_, mut pending) in self.pending.extract_if(|_, pending| pending.sent == CHALLENGES && now >= pending.due) {
            let application = pending.held.as_mut();
            if !(self.is_listed)(application) {
                tracing::debug!("relay {} does not answer at its IPv6 address, which is left out", application.key);
                application.descriptor.ipv6 = None;
            }
            silent.push(pending.held);
        }
        for (&nonce, pending) in self.pending.iter_mut().filter(|(_, pending)| now >= pending.due) {
            (pending.sent, pending.due) = (pending.sent + 1, now + CHALLENGE_EVERY);
            outbox.push(pending.address, None, 0, &Challenge { node: pending.held.as_mut().key, nonce }.encode());
        }
        silent
    }
}

/// Starts the thread that checks what is sent to it, and hands it to `pass`. `is_listed` says whether an application's
/// run has its second address on record already.
pub fn start<T: AsMut<Application> + Send + 'static>(
    is_listed: impl Fn(&Application) -> bool + Send + 'static,
    pass: impl Fn(T) + Send + 'static,
) -> io::Result<mpsc::SyncSender<T>> {
    let (sender, queue) = mpsc::sync_channel(MOST_PENDING);
    std::thread::Builder::new().name("second-address".into()).spawn(move || {
        let (mut checks, mut socket) = (Checks::new(is_listed), None);
        while let Ok(first) = queue.recv() {
            socket = socket.or_else(|| Socket::bind_everywhere(0).ok());
            let Some(socket) = &socket else { continue };
            checks.take(Instant::now(), first).map(&pass);
            let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
            while !checks.pending.is_empty() {
                checks.tick(Instant::now(), &mut outbox).into_iter().for_each(&pass);
                socket.send(&mut outbox);
                let until = Instant::now() + POLL;
                while let Some(left) = until.checked_duration_since(Instant::now()) {
                    socket.receive(&mut inbox, Some(left)).expect("a bound socket can be read");
                    inbox.datagrams().filter_map(|it| checks.receive(it.peer, it.bytes)).for_each(&pass);
                }
                queue
                    .try_iter()
                    .take(MOST_PENDING)
                    .filter_map(|held| checks.take(Instant::now(), held))
                    .for_each(&pass);
            }
        }
    })?;
    Ok(sender)
}

#[cfg(test)]
mod tests;
