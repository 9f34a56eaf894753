//! The way in for reporters whose networks do not pass its datagrams: a TCP connection for each circuit.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::os::fd::{AsFd, BorrowedFd};

use alibi_base::{Identity, Stamp};
use alibi_net::clock;
use alibi_net::tcp::{self, Doorbell, Greeter, Heard, Pool, WEB_PORT};
use alibi_onion::{Incoming, LinkId};
use anyhow::Context;

use crate::callers::Callers;
use crate::uplink::caller_at;
use crate::{Carrier, Config, Hook};

/// Beyond this, datagrams for a caller who reads too slowly are dropped, as a full link would drop them.
const MOST_WAITING_BYTES: usize = 64 * 1024;
/// Cells wait while callers are taken.
const ACCEPTED_AT_ONCE: usize = 4;

pub struct Door {
    bell: Doorbell,
    listeners: Vec<TcpListener>,
    identity: Identity,
    is_deaf: bool,
    /// Only while it is used, and a few seconds longer.
    hall: Option<Box<Hall>>,
}

struct Hall {
    pool: Pool,
    greeter: Greeter,
    callers: Callers,
}

/// Whether some program listens on port 443. Trying to bind it would not tell a user who lacks the privilege.
pub fn is_web_port_taken() -> bool {
    !listening_on(WEB_PORT).is_empty()
}

/// The addresses at which this machine's programs listen on a TCP port.
pub(crate) fn listening_on(port: u16) -> Vec<IpAddr> {
    const LISTENING: &str = "0A";
    let address_in = |line: String| {
        let [_, own, _, LISTENING, ..] = Vec::from_iter(line.split_whitespace())[..] else { return None };
        let words = own.strip_suffix(&format!(":{port:04X}"))?.as_bytes().chunks(8);
        let word = |digits| u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok().map(u32::to_ne_bytes);
        let bytes = words.map(word).collect::<Option<Vec<_>>>()?.concat();
        <[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from).or(<[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from)).ok()
    };
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().flat_map(File::open);
    tables.flat_map(|table| BufReader::new(table).lines().map_while(Result::ok)).filter_map(address_in).collect()
}

impl Door {
    /// Listens beside the UDP socket at `address`. A relay serves without a port that it cannot have.
    pub fn open(config: &Config, identity: &Identity, address: SocketAddr) -> anyhow::Result<Option<Self>> {
        // No reporter enters by a landmark.
        if config.landmark || !tcp::is_carried() {
            return Ok(None);
        }
        let warn = |error: &io::Error| {
            tracing::warn!(
                "cannot listen on TCP {} ({error}), so reporters without UDP cannot enter there",
                config.listen
            );
        };
        let mut listeners = Vec::from_iter(tcp::listen(address).inspect_err(warn));
        if config.tcp_443 && address.port() != WEB_PORT {
            let tell = |error: &io::Error| {
                tracing::info!("cannot listen on TCP port 443 ({error}); it must be free, and takes root or a service");
            };
            listeners.extend(tcp::listen(SocketAddr::new(address.ip(), WEB_PORT)).inspect_err(tell));
        }
        let bell = Doorbell::new(&listeners, address).context("cannot watch the TCP ports")?;
        Ok(Some(Self { bell, listeners, identity: identity.clone(), is_deaf: false, hall: None }))
    }

    pub fn ports(&self) -> Vec<u16> {
        self.listeners.iter().flat_map(TcpListener::local_addr).map(|address| address.port()).collect()
    }

    pub fn connections(&self) -> usize {
        self.hall.as_ref().map_or(0, |hall| hall.callers.len())
    }

    /// For a relay that rests, whose kernel would otherwise answer each caller before the relay could hang up.
    #[inline]
    pub fn set_deaf(&mut self, is_deaf: bool) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.is_deaf, is_deaf) != is_deaf {
            let set = self.listeners.iter().try_for_each(|listener| tcp::set_deaf(listener, is_deaf));
            set.context("cannot keep the monthly cap at the TCP ports")?;
        }
        Ok(())
    }

    /// While it is used: what to wait on beside the socket, and until when at most.
    pub fn watched(&self) -> Option<(BorrowedFd<'_>, Stamp)> {
        self.hall.as_ref().map(|hall| (hall.pool.as_fd(), hall.callers.next_sweep))
    }

    /// Takes new callers, and gives the relay what the others have sent. A relay that rests hangs up on them all.
    #[inline]
    pub fn receive<H: Hook>(&mut self, now: Stamp, carrier: &mut Carrier<H>, is_resting: bool) {
        if (self.bell.has_rung() || self.hall.is_some())
            && let Err(error) = self.attend(now, carrier, is_resting)
        {
            tracing::debug!(%error, "its connections are dropped");
            self.hall = None;
        }
    }

    #[cold]
    fn attend<H: Hook>(&mut self, now: Stamp, carrier: &mut Carrier<H>, is_resting: bool) -> io::Result<()> {
        let hall = match &mut self.hall {
            Some(hall) => hall,
            None => {
                let (pool, greeter) = (Pool::new()?, Greeter::new(&self.identity));
                self.listeners.iter().try_for_each(|listener| pool.watch(listener))?;
                self.hall.insert(Box::new(Hall { pool, greeter, callers: Callers::within_file_limit(now) }))
            }
        };
        for listener in &self.listeners {
            for (stream, from) in std::iter::from_fn(|| listener.accept().ok()).take(ACCEPTED_AT_ONCE) {
                let from = caller_at(from.ip());
                if !is_resting && hall.callers.make_room(now, from) {
                    let token = hall.greeter.greet(stream).and_then(|connection| hall.pool.add(connection));
                    token.into_iter().for_each(|token| hall.callers.add(now, token, from));
                }
            }
        }
        let Hall { pool, callers, .. } = &mut **hall;
        pool.receive(|token, heard| match heard {
            Heard::Datagram(bytes) if !is_resting => {
                // A relay that turns out to be a landmark may stamp it.
                let now = clock::now();
                if let Some(from) = callers.heard(now, token, LinkId::of(bytes)) {
                    carrier.receive(now, Incoming { from, bytes, tag: 0 });
                }
            }
            Heard::Opened => {}
            _ => callers.dismiss(token),
        })?;
        let is_deserted = callers.sweep(now);
        for (token, circuit) in callers.dismissed() {
            pool.reset(token);
            circuit.into_iter().for_each(|(from, link)| carrier.hang_up(from, link));
        }
        self.hall.take_if(|_| is_deserted);
        Ok(())
    }

    /// Sends what the relay has for its callers.
    #[inline]
    pub fn send<H: Hook>(&mut self, carrier: &mut Carrier<H>) {
        let Some(hall) = &mut self.hall else { return carrier.for_callers().drain(|_, _, _| {}) };
        carrier.for_callers().drain(|to, _, bytes| {
            if let Some(token) = LinkId::of(bytes).and_then(|link| hall.callers.token(to, link)) {
                let _lost = hall.pool.send(token, bytes, MOST_WAITING_BYTES);
            }
        });
        hall.pool.flush();
        carrier.uplink.totals.bytes += hall.pool.take_bytes();
    }
}
