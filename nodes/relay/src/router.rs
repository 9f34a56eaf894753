//! Asking a home router to forward the relay's port, by UPnP.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use alibi_net::seam::Seam;
use alibi_net::udp::every_address;
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions, search_gateway};
use serde::{Deserialize, Serialize};

use crate::door::listening_on;

/// So the router closes the port by itself after the relay has stopped.
const LEASE_S: u32 = 20 * 60;
/// A router forgets its ports when it restarts.
const RENEW_EVERY: Duration = Duration::from_secs(2 * 60);
const RETRY_EVERY: Duration = Duration::from_secs(20);

/// What came of the latest request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Router {
    Asked,
    Forwards,
    Silent,
    PortTaken,
    Refused,
}

impl Router {
    /// Keeps asking, on a thread of its own, that the `outside` port lead to the `own` one. `has_tcp` is whether the
    /// relay listens there for TCP too.
    pub(crate) fn keep_asking(own: SocketAddr, has_tcp: bool, outside: u16) -> std::io::Result<Arc<Mutex<Self>>> {
        let latest = Arc::new(Mutex::new(Self::Asked));
        let told = latest.clone();
        std::thread::Builder::new().name("router".into()).spawn(move || {
            loop {
                let answer = ask(own, has_tcp, outside).unwrap_or(Self::Silent);
                *told.lock().expect("no holder panics") = answer;
                std::thread::sleep(if answer == Self::Forwards { RENEW_EVERY } else { RETRY_EVERY });
            }
        })?;
        Ok(latest)
    }

    pub(crate) fn in_words(self) -> &'static str {
        match self {
            Self::Asked => "the router has yet to answer",
            Self::Forwards => "the router forwards its port",
            Self::Silent => "no router answers by UPnP; turn that on there, or forward the port by hand",
            Self::PortTaken => "the router forwards that port to another machine; choose another with --outside-port",
            Self::Refused => "the router refuses to lend the port; forward it by hand",
        }
    }
}

fn ask(own: SocketAddr, has_tcp: bool, outside: u16) -> Option<Router> {
    let mut options = SearchOptions::default();
    if own.is_ipv4() {
        options.bind_addr.set_ip(own.ip());
    }
    let bound = options.bind_addr;
    let router = search_gateway(options).ok()?;
    let inside = SocketAddr::new(source(bound, router.addr)?.ip(), own.port());
    let forward = |protocol: &_| router.add_port(*protocol, outside, inside, LEASE_S, "Alibi relay");
    let held = Some(held_at(inside.ip(), own, has_tcp)).filter(|held| !held.is_empty())?;
    Some(match held.iter().try_for_each(forward) {
        Ok(()) => Router::Forwards,
        Err(AddPortError::PortInUse) => Router::PortTaken,
        Err(why) => {
            tracing::debug!(%why, "the router refuses");
            Router::Refused
        }
    })
}

/// The protocols in which whatever comes to the relay's port of this address reaches the relay, and no other program.
fn held_at(inside: IpAddr, own: SocketAddr, has_tcp: bool) -> &'static [PortMappingProtocol] {
    let takes = |bound: IpAddr| bound.is_unspecified() || bound.to_canonical() == inside;
    // One user's programs can share a TCP port.
    let is_alone = || listening_on(own.port()).into_iter().filter(|bound| takes(*bound)).count() == 1;
    match takes(own.ip()) {
        true if has_tcp && is_alone() => &[PortMappingProtocol::UDP, PortMappingProtocol::TCP],
        true => &[PortMappingProtocol::UDP],
        false => &[],
    }
}

/// The address from which the kernel would send there, if it has a route. Nothing is sent.
fn source(bound: SocketAddr, toward: SocketAddr) -> Option<SocketAddr> {
    let socket = UdpSocket::bind(bound).ok()?;
    socket.connect(toward).and_then(|()| socket.local_addr()).ok()
}

/// Whether a socket that is bound to this IP address could send there. Behind the seam, the kernel's routes say nothing.
pub fn has_route(own: SocketAddr, toward: SocketAddr) -> bool {
    let ip = if own.ip().is_unspecified() { every_address(toward) } else { own.ip() };
    Seam::current().is_some() || source((ip, 0).into(), toward).is_some()
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use PortMappingProtocol::{TCP, UDP};
    use alibi_net::tcp::listen;

    use super::*;

    #[test]
    fn only_what_reaches_the_relay_alone_is_forwarded() {
        let (inside, listener) = (Ipv4Addr::LOCALHOST.into(), listen((Ipv4Addr::UNSPECIFIED, 0).into()).unwrap());
        let own = listener.local_addr().unwrap();
        assert_eq!([true, false].map(|has_tcp| held_at(inside, own, has_tcp)), [&[UDP, TCP][..], &[UDP]]);
        assert_eq!(held_at(inside, (Ipv6Addr::LOCALHOST, own.port()).into(), true), []);
        let _another_programs = listen(own).unwrap();
        assert_eq!(held_at(inside, own, true), [UDP]);
    }
}
