//! The inbox's TCP side: one request a connection, read to its end.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::Store;

const MAX_REQUEST_BYTES: u64 = 1 << 16;
const MAX_CONNECTIONS: usize = 256;
const BACKLOG: u32 = 1024;
const READ_TIMEOUT: Duration = Duration::from_secs(20);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const SWEEP_GAP: Duration = Duration::from_secs(3600);

/// Listens at once, and serves for as long as the result is awaited.
///
/// An endpoint takes any orderly end of a connection for a reply, and so for delivery. Every connection is therefore
/// born set to end in a reset, which holds even if this process is killed, until its request is on disk.
pub fn serve(store: Store, address: SocketAddr) -> anyhow::Result<(SocketAddr, impl Future<Output = Infallible>)> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_zero_linger()?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let listener = listen().with_context(|| format!("cannot listen on {address}"))?;
    let (store, room) = (Arc::new(store), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    Ok((listener.local_addr()?, async move {
        tokio::spawn(sweep(store.clone()));
        loop {
            let place = room.clone().acquire_owned().await;
            let Ok((connection, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let store = store.clone();
            tokio::spawn(async move {
                if let Err(error) = converse(connection, store).await {
                    tracing::warn!(%error, "a request was not stored");
                }
                drop(place);
            });
        }
    }))
}

async fn sweep(store: Arc<Store>) {
    loop {
        let store = store.clone();
        tokio::task::spawn_blocking(move || store.sweep());
        sleep(SWEEP_GAP).await;
    }
}

async fn converse(mut connection: TcpStream, store: Arc<Store>) -> io::Result<()> {
    let mut request = Vec::new();
    timeout(READ_TIMEOUT, (&mut connection).take(MAX_REQUEST_BYTES + 1).read_to_end(&mut request)).await??;
    if request.len() as u64 > MAX_REQUEST_BYTES {
        return Err(io::Error::other("it is longer than a message may be"));
    }
    if !request.is_empty() {
        let reply = tokio::task::spawn_blocking(move || store.answer(&request)).await??;
        connection.write_all(&reply).await?;
        set_socket_linger(&connection, None)?;
    }
    Ok(())
}
