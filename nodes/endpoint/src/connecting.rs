//! Opening a TCP connection to a service.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_inbox::door::{PRIVILEGED_PORTS, Pass, knock};
use alibi_protocol::service::Failure;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustix::net::sockopt;
use tokio::net::{TcpSocket, TcpStream, ToSocketAddrs, lookup_host};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const HEAD_START: Duration = Duration::from_millis(250);
/// A silent connection is probed this often. A host that has lost it, as by a reboot, then says so by a reset.
const PROBE_GAP: Duration = Duration::from_secs(10);
/// A connection is given up after this many probes with no answer, which is as long as a client waits for a circuit.
const PROBES: u32 = 11;

/// Until [`end_cleanly`], losing the connection resets it, so a service never takes part of a message for the whole.
pub async fn connect(address: impl ToSocketAddrs) -> Result<TcpStream, Failure> {
    connect_by(address, |address| connect_to(address, None)).await
}

/// The same for `alibi inbox`, which on another host wants to be shown that this is the endpoint.
pub async fn connect_inbox(address: impl ToSocketAddrs) -> Result<TcpStream, Failure> {
    connect_by(address, enter_inbox).await
}

async fn connect_by<F: Future<Output = io::Result<TcpStream>>>(
    address: impl ToSocketAddrs,
    connect: impl Fn(SocketAddr) -> F,
) -> Result<TcpStream, Failure> {
    let connected = async { first_to_answer(lookup_host(address).await.ok()?, connect).await };
    timeout(CONNECT_TIMEOUT, connected).await.ok().flatten().ok_or(Failure::Unreachable)
}

/// Tries the two families by turns, and the next address once one has failed or has had its head start (RFC 8305).
async fn first_to_answer<T, F: Future<Output = io::Result<T>>>(
    addresses: impl Iterator<Item = SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> Option<T> {
    let mut addresses = Vec::from_iter(addresses);
    let (listed, mut tries) = (addresses.clone(), FuturesUnordered::new());
    addresses.sort_by_key(|it| {
        listed.iter().take_while(|&other| other != it).filter(|other| other.is_ipv4() == it.is_ipv4()).count()
    });
    let mut untried = addresses.into_iter();
    loop {
        tries.extend(untried.next().map(&connect));
        if let Ok(ended) = timeout(HEAD_START, tries.next()).await
            && let Ok(connection) = ended?
        {
            return Some(connection);
        }
    }
}

async fn enter_inbox(address: SocketAddr) -> io::Result<TcpStream> {
    static PASSES: Mutex<BTreeMap<SocketAddr, Pass>> = Mutex::new(BTreeMap::new());
    let mut inbox = connect_to(address, None).await?;
    let pass = PASSES.lock().get(&address).copied().unwrap_or_default();
    if address.ip().is_loopback() || address.ip() == inbox.local_addr()?.ip() || knock(&mut inbox, pass).await.is_ok() {
        return Ok(inbox);
    }
    for port in PRIVILEGED_PORTS {
        let mut inbox = match connect_to(address, Some(port)).await {
            Err(error) if error.kind() == ErrorKind::AddrInUse => continue,
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                tracing::warn!(%address, "to use an inbox on another host, the endpoint needs CAP_NET_BIND_SERVICE");
                return Err(error);
            }
            connected => connected?,
        };
        let pass = knock(&mut inbox, pass).await?;
        PASSES.lock().insert(address, pass);
        return Ok(inbox);
    }
    Err(ErrorKind::AddrInUse.into())
}

async fn connect_to(address: SocketAddr, own_port: Option<u16>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(port) = own_port {
        socket.bind((socket.local_addr()?.ip(), port).into())?;
    }
    // The kernel may finish the handshake although this process never runs again.
    socket.set_zero_linger()?;
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    sockopt::set_tcp_keepidle(&socket, PROBE_GAP)?;
    sockopt::set_tcp_keepintvl(&socket, PROBE_GAP)?;
    sockopt::set_tcp_keepcnt(&socket, PROBES)?;
    socket.connect(address).await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nothing is sent.
    #[tokio::test]
    async fn silent_addresses_do_not_use_up_the_time_of_one_that_answers() {
        let silent = (0..20).map(|port| SocketAddr::from((std::net::Ipv6Addr::LOCALHOST, port)));
        let [refusing, sound] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let tried = Mutex::new(0);
        let connect = async |address: SocketAddr| {
            *tried.lock() += 1;
            match address {
                SocketAddr::V6(_) => std::future::pending().await,
                _ if address == sound => Ok(address),
                _ => Err(ErrorKind::ConnectionRefused.into()),
            }
        };
        assert_eq!(first_to_answer(silent.chain([refusing, sound]), &connect).await, Some(sound));
        assert_eq!(*tried.lock(), 4);
        assert_eq!(first_to_answer([refusing].into_iter(), &connect).await, None);
    }
}
