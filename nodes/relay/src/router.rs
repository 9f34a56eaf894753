//! Asking a home router to forward the relay's port, by UPnP.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use alibi_net::seam::Seam;
use alibi_net::udp::every_address;
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions, search_gateway};
use serde::{Deserialize, Serialize};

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
    /// Keeps asking, on a thread of its own, that the `outside` port lead to the `own` one.
    pub(crate) fn keep_asking(own: SocketAddr, outside: u16) -> std::io::Result<Arc<Mutex<Self>>> {
        let latest = Arc::new(Mutex::new(Self::Asked));
        let told = latest.clone();
        std::thread::Builder::new().name("router".into()).spawn(move || {
            loop {
                let answer = ask(own, outside).unwrap_or(Self::Silent);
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

fn ask(own: SocketAddr, outside: u16) -> Option<Router> {
    let mut options = SearchOptions::default();
    if own.is_ipv4() {
        options.bind_addr.set_ip(own.ip());
    }
    let bound = options.bind_addr;
    let router = search_gateway(options).ok()?;
    let inside = SocketAddr::new(source(bound, router.addr)?.ip(), own.port());
    let forward = |protocol| router.add_port(protocol, outside, inside, LEASE_S, "Alibi relay");
    Some(match forward(PortMappingProtocol::UDP).and_then(|()| forward(PortMappingProtocol::TCP)) {
        Ok(()) => Router::Forwards,
        Err(AddPortError::PortInUse) => Router::PortTaken,
        Err(why) => {
            tracing::debug!(%why, "the router refuses");
            Router::Refused
        }
    })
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
