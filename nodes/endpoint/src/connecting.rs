//! Opening a TCP connection to a service.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_inbox::door::{PRIVILEGED_PORTS, Pass, knock};
use alibi_protocol::service::Failure;
use parking_lot::Mutex;
use rustix::net::sockopt;
use tokio::net::{TcpSocket, TcpStream, ToSocketAddrs, lookup_host};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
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
    let connected = async {
        for address in lookup_host(address).await.ok()? {
            if let Ok(stream) = connect(address).await {
                return Some(stream);
            }
        }
        None
    };
    timeout(CONNECT_TIMEOUT, connected).await.ok().flatten().ok_or(Failure::Unreachable)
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
