//! Calls from a network that passes no UDP. Their QUIC packets go in TLS over TCP to a *gateway*, which sends them on.
//!
//! The keys are pinned from end to end as ever, so a gateway can only lose packets. Each frame has a length in two bytes, and
//! then an address and a packet. An empty frame says that its sender is still there.

mod server;
mod tunnel;

use std::io;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::timeout;

pub use server::Gateway;
pub(crate) use tunnel::Tunnel;

const ADDRESS_BYTES: usize = 18;
/// More than QUIC ever finds that a path takes.
const LONGEST_PACKET: usize = 2048;
/// Each way. Further ones are lost, which tells QUIC to slow down.
const WAITING_PACKETS: usize = 1024;
const WRITTEN_AT_ONCE: usize = 64;
/// Neither end is silent for longer.
const BEAT: Duration = Duration::from_secs(1);

/// With the node that it is for, or from. An IPv4 address is in its mapped form.
struct Packet {
    node: SocketAddrV6,
    bytes: Vec<u8>,
}

fn mapped(address: SocketAddr) -> SocketAddrV6 {
    match address {
        SocketAddr::V4(address) => SocketAddrV6::new(address.ip().to_ipv6_mapped(), address.port(), 0, 0),
        SocketAddr::V6(address) => address,
    }
}

/// The next frame's packet, if it has one. It fails if none comes within `patience`.
async fn read(from: &mut (impl AsyncRead + Unpin), patience: Duration) -> io::Result<Option<Packet>> {
    let frame = async {
        let length = match usize::from(from.read_u16().await?) {
            0 => return Ok(None),
            length => length.checked_sub(ADDRESS_BYTES).filter(|&length| length <= LONGEST_PACKET),
        };
        let mut bytes = vec![0; length.ok_or(io::ErrorKind::InvalidData)?];
        let node = SocketAddrV6::new(Ipv6Addr::from_bits(from.read_u128().await?), from.read_u16().await?, 0, 0);
        from.read_exact(&mut bytes).await?;
        Ok(Some(Packet { node, bytes }))
    };
    timeout(patience, frame).await?
}

/// Writes an empty frame, and then the packets as they come, until no more can.
async fn write_all(to: &mut (impl AsyncWrite + Unpin), packets: &mut mpsc::Receiver<Packet>) -> io::Result<()> {
    let mut batch = Vec::<Packet>::new();
    loop {
        let mut frames = if batch.is_empty() { vec![0; 2] } else { Vec::new() };
        for Packet { node, bytes } in batch.drain(..) {
            frames.extend(((ADDRESS_BYTES + bytes.len()) as u16).to_be_bytes());
            frames.extend(node.ip().octets().into_iter().chain(node.port().to_be_bytes()));
            frames.extend(bytes);
        }
        to.write_all(&frames).await?;
        to.flush().await?;
        if timeout(BEAT, packets.recv_many(&mut batch, WRITTEN_AT_ONCE)).await == Ok(0) {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests;
