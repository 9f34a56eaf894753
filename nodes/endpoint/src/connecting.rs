//! Opening a TCP connection to a service.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_protocol::service::Failure;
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
    let connected = async {
        for address in lookup_host(address).await.ok()? {
            if let Ok(stream) = connect_to(address).await {
                return Some(stream);
            }
        }
        None
    };
    timeout(CONNECT_TIMEOUT, connected).await.ok().flatten().ok_or(Failure::Unreachable)
}

async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // The kernel may finish the handshake although this process never runs again.
    socket.set_zero_linger()?;
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    sockopt::set_tcp_keepidle(&socket, PROBE_GAP)?;
    sockopt::set_tcp_keepintvl(&socket, PROBE_GAP)?;
    sockopt::set_tcp_keepcnt(&socket, PROBES)?;
    socket.connect(address).await
}
