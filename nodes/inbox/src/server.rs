//! The inbox's TCP side: a connection carries one message, read to its end, or an upload.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use crate::Store;
use crate::upload::{MARK, frame, read_frame};

const MAX_REQUEST_BYTES: u64 = 1 << 16;
/// Of messages, and as many again of uploads, which last and must not keep messages out.
const MAX_CONNECTIONS: usize = 256;
const BACKLOG: u32 = 1024;
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than a sender waits for a circuit.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(150);
/// The pieces of one upload that may be on their way to the disk.
const WRITES: usize = 8;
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
    let (store, [room, upload_room]) = (Arc::new(store), [(); 2].map(|()| Arc::new(Semaphore::new(MAX_CONNECTIONS))));
    Ok((listener.local_addr()?, async move {
        tokio::spawn(sweep(store.clone()));
        loop {
            let place = room.clone().acquire_owned().await.expect("it is never closed");
            let Ok((connection, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let (store, upload_room) = (store.clone(), upload_room.clone());
            tokio::spawn(async move {
                if let Err(error) = converse(connection, store, place, &upload_room).await {
                    tracing::warn!(%error, "a request was not stored");
                }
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

async fn converse(
    mut connection: TcpStream,
    store: Arc<Store>,
    place: OwnedSemaphorePermit,
    upload_room: &Semaphore,
) -> io::Result<()> {
    let mut message = Vec::new();
    timeout(READ_TIMEOUT, (&mut connection).take(MARK.len() as u64).read_to_end(&mut message)).await??;
    if message.starts_with(&MARK[..MARK.len() - 1]) {
        let _place = upload_room.try_acquire().map_err(|_| io::Error::other("too many uploads are under way"))?;
        drop(place);
        if message != MARK {
            return Err(io::Error::other("it is an upload from another release"));
        }
        // Its sender ends it by a reset, and asks again for whatever had no answer.
        drop(take_upload(connection, store).await);
        return Ok(());
    }
    timeout(READ_TIMEOUT, (&mut connection).take(MAX_REQUEST_BYTES).read_to_end(&mut message)).await??;
    if message.len() as u64 > MAX_REQUEST_BYTES {
        return Err(io::Error::other("it is longer than a message may be"));
    }
    if !message.is_empty() {
        let reply = tokio::task::spawn_blocking(move || store.keep_message(&message)).await??;
        connection.write_all(reply.as_bytes()).await?;
        set_socket_linger(&connection, None)?;
    }
    Ok(())
}

async fn take_upload(mut connection: TcpStream, store: Arc<Store>) -> io::Result<()> {
    connection.set_nodelay(true)?;
    let ((mut reader, mut writer), (begun, mut answers)) = (connection.split(), mpsc::channel(WRITES));
    let read = async {
        loop {
            let (ask, store) = (timeout(UPLOAD_TIMEOUT, read_frame(&mut reader)).await??, store.clone());
            begun.send(tokio::task::spawn_blocking(move || store.answer(ask))).await.map_err(io::Error::other)?;
        }
    };
    let write = async {
        while let Some(answer) = answers.recv().await {
            timeout(UPLOAD_TIMEOUT, writer.write_all(&frame(&answer.await?))).await??;
        }
        Ok(())
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}
