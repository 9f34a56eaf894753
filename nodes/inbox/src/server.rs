//! The inbox's TCP side: a connection carries one message, read to its end, an upload, asks about parcels, or an endpoint's roll call.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_stream::keyed::Piece;
use alibi_stream::{FarEnd, Guests, Stranger};
use anyhow::Context;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Notify, RwLock, Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use crate::door::{Door, GREETING, PRIVILEGED_PORTS};
use crate::opening::{Asks, Unread};
use crate::{Store, Visit, roll};
use alibi_protocol::mail;
use alibi_protocol::upload::{Ask, MARK, frame, read_frame};

const MAX_REQUEST_BYTES: u64 = 1 << 16;
const MAX_CONNECTIONS: usize = 512;
/// A connection that has been silent for this long gives up its place, if another needs it.
const GRACE: Duration = Duration::from_millis(500);
const BACKLOG: u32 = 4096;
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than a sender waits for a circuit.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(150);
/// The pieces of one upload that may be on their way to the disk.
const WRITES: usize = 8;
/// Each roll call holds a list of all items in memory.
const ROLL_CALLS: usize = 4;
const ROLL_TIMEOUT: Duration = Duration::from_secs(600);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const SWEEP_GAP: Duration = Duration::from_secs(3600);

/// Listens at once, and serves for as long as the result is awaited.
///
/// Every connection is born set to end in a reset, which holds even if this process is killed, until its request is on disk.
pub fn serve(
    store: Store,
    address: SocketAddr,
    guests: Guests,
) -> anyhow::Result<(SocketAddr, impl Future<Output = Infallible>)> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_zero_linger()?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let listener = listen().with_context(|| format!("cannot listen on {address}"))?;
    Guests::can_be_told_at(listener.local_addr()?)?;
    let (store, room, crowd) = (Arc::new(store), Arc::new(Semaphore::new(MAX_CONNECTIONS)), Arc::new(Crowd::default()));
    Ok((listener.local_addr()?, async move {
        tokio::spawn(sweep(store.clone()));
        tokio::spawn(store.stores.clone().tend());
        let roll_calls = Arc::new(Semaphore::new(ROLL_CALLS));
        loop {
            let Ok((connection, from)) = listener.accept().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            match guests.admit(&connection) {
                Ok(()) => {}
                Err(Stranger::Gone) => continue,
                Err(why) => {
                    tracing::warn!(%why, "refused a connection");
                    continue;
                }
            }
            let is_local = guests.hosts.is_empty() || matches!(FarEnd::of(&connection), Ok(FarEnd::User(_)));
            let needs_pass = !is_local && !PRIVILEGED_PORTS.contains(&from.port());
            if room.available_permits() == 0 {
                crowd.room.notify_one();
            }
            let place = room.clone().acquire_owned().await.expect("it is never closed");
            let (store, crowd, roll_calls) = (store.clone(), crowd.clone(), roll_calls.clone());
            tokio::spawn(async move {
                let open = metrics::gauge!("alibi_inbox_connections");
                open.increment(1);
                if let Err(error) = converse(connection, needs_pass, store, &crowd, &roll_calls).await {
                    tracing::warn!(%error, "a request was not stored");
                }
                open.decrement(1);
                drop(place);
            });
        }
    }))
}

async fn sweep(store: Arc<Store>) {
    loop {
        let store = store.clone();
        tokio::task::spawn_blocking(move || store.uploads.sweep());
        sleep(SWEEP_GAP).await;
    }
}

/// What all connections share.
#[derive(Default)]
struct Crowd {
    /// Calls on the one that has been silent longest to make room.
    room: Notify,
    unread: Unread,
    door: Door,
}

impl Crowd {
    /// Waits for a peer for up to `limit`, or until its place is needed.
    async fn wait<T>(&self, limit: Duration, peer: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let needed = async {
            sleep(GRACE).await;
            self.room.notified().await;
        };
        tokio::select! {
            biased;
            done = timeout(limit, peer) => done?,
            () = needed => Err(io::Error::other("it was silent, and its place was needed")),
        }
    }
}

/// Whether it starts a roll call or asks about parcels, and is long enough to show which.
fn is_a_call(heard: &[u8]) -> bool {
    let rest = heard.strip_prefix(roll::MARK);
    rest.unwrap_or(heard).starts_with(mail::MARK) || rest.is_some_and(|rest| !mail::MARK.starts_with(rest))
}

/// Reads an upload's first piece and what has come behind that. A message, or the start of a call, is left in `heard`.
async fn hear(connection: &mut TcpStream, heard: &mut Vec<u8>) -> io::Result<Option<(Piece, Vec<u8>)>> {
    let mut request = connection.take(MAX_REQUEST_BYTES + 1);
    while request.read_buf(heard).await? > 0 && !is_a_call(heard) {
        if let Some(mut rest) = heard.strip_prefix(MARK)
            && let Ok(piece) = read_frame(&mut rest).await
        {
            return Ok(Some((piece, rest.to_vec())));
        }
    }
    Ok(None)
}

async fn converse(
    mut connection: TcpStream,
    needs_pass: bool,
    store: Arc<Store>,
    crowd: &Crowd,
    roll_calls: &Semaphore,
) -> io::Result<()> {
    let mut message = Vec::new();
    let hearing = async {
        if needs_pass {
            connection.write_all(GREETING).await?;
        }
        let heard = hear(&mut connection, &mut message).await?;
        if !crowd.door.answer(&mut connection, &message, needs_pass).await? {
            return Ok(heard);
        }
        message.clear();
        hear(&mut connection, &mut message).await
    };
    let heard = crowd.wait(READ_TIMEOUT, hearing).await;
    // Nothing was asked, as by an endpoint that only looks whether it can connect.
    if message.is_empty() && heard.is_err() {
        return Ok(());
    }
    if let Some(upload) = heard? {
        // Its sender ends it by a reset, and asks again for whatever had no answer.
        drop(take_upload(connection, upload, store, crowd).await);
        return Ok(());
    }
    let from_endpoint = message.strip_prefix(roll::MARK);
    if let Some(begun) = from_endpoint.unwrap_or(&message).strip_prefix(mail::MARK) {
        drop(answer_mail(connection, begun, from_endpoint.is_some(), store, crowd).await);
        return Ok(());
    }
    if let Some(begun) = from_endpoint {
        let _turn = crowd.wait(READ_TIMEOUT, async { roll_calls.acquire().await.map_err(io::Error::other) }).await?;
        let answer = timeout(ROLL_TIMEOUT, roll::answer(store.stores.clone(), begun.chain(&mut connection))).await??;
        crowd.wait(READ_TIMEOUT, connection.write_all(&answer)).await?;
        return Ok(set_socket_linger(&connection, None)?);
    }
    if message.len() as u64 > MAX_REQUEST_BYTES {
        return Err(io::Error::other("it is longer than a message may be"));
    }
    let keep = move || if message.is_empty() { store.try_disk() } else { store.keep_message(message) };
    let reply = tokio::task::spawn_blocking(keep).await??;
    connection.write_all(reply.as_bytes()).await?;
    Ok(set_socket_linger(&connection, None)?)
}

/// Answers one ask after another, until the asker resets the connection.
async fn answer_mail(
    mut connection: TcpStream,
    unread: &[u8],
    is_editors: bool,
    store: Arc<Store>,
    crowd: &Crowd,
) -> io::Result<()> {
    connection.set_nodelay(true)?;
    let (reader, mut writer) = connection.split();
    let (mut reader, mut mark) = (unread.chain(reader), mail::MARK);
    loop {
        let (ask, store) =
            (crowd.wait(UPLOAD_TIMEOUT, mail::read_frame(&mut reader, mail::MAX_ASK_BYTES)).await?, store.clone());
        let answer = tokio::task::spawn_blocking(move || frame(&store.answer_mail(ask, is_editors))).await?;
        crowd.wait(UPLOAD_TIMEOUT, writer.write_all(&[std::mem::take(&mut mark), &answer].concat())).await?;
    }
}

async fn take_upload(
    mut connection: TcpStream,
    (first, unread): (Piece, Vec<u8>),
    store: Arc<Store>,
    crowd: &Crowd,
) -> io::Result<()> {
    connection.set_nodelay(true)?;
    let ((reader, mut writer), (begun, mut answers)) = (connection.split(), mpsc::channel(WRITES));
    let (mut reader, visit) = (unread.as_slice().chain(reader), Arc::new(Visit::default()));
    let read = async {
        let (mut asks, writing) = (Asks::new(crowd.unread.clone()), Arc::new(RwLock::new(())));
        asks.add(first)?;
        loop {
            let Some(ask) = asks.next().await? else {
                asks.add(crowd.wait(UPLOAD_TIMEOUT, read_frame(&mut reader)).await?)?;
                continue;
            };
            // So the sender can ask how it ended right behind her last piece.
            if matches!(ask, Ask::Offer { .. }) {
                drop(writing.write().await);
            }
            let (store, visit, turn) = (store.clone(), visit.clone(), writing.clone().read_owned().await);
            let answer = tokio::task::spawn_blocking(move || (store.answer(ask, &visit), turn).0);
            begun.send(answer).await.map_err(io::Error::other)?;
        }
    };
    let write = async {
        while let Some(answer) = answers.recv().await {
            crowd.wait(UPLOAD_TIMEOUT, writer.write_all(&frame(&answer.await?))).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}
