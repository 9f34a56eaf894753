//! One thread's connection to a framed service.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddr;

use alibi_protocol::service::{Failure, MAX_BODY_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, oneshot};

use crate::services::{self, MAX_WAITING};

/// Requests that are ready together leave in one write.
const BATCH: usize = 64;

type Answer = oneshot::Sender<Result<Vec<u8>, Failure>>;
type Calls = mpsc::Receiver<(Vec<u8>, Answer)>;
type Waiting = RefCell<foldhash::HashMap<u64, Answer>>;

/// Connects when first needed, and again after a failure. A request is never written twice.
pub struct Framed(mpsc::Sender<(Vec<u8>, Answer)>);

impl Framed {
    pub fn start(address: SocketAddr) -> Self {
        let (sender, calls) = mpsc::channel(MAX_WAITING);
        tokio::task::spawn_local(keep_connected(address, calls));
        Self(sender)
    }

    pub async fn call(&self, body: Vec<u8>) -> Result<Vec<u8>, Failure> {
        let (answer, reply) = oneshot::channel();
        self.0.try_send((body, answer)).map_err(|_| Failure::Busy)?;
        reply.await.unwrap_or(Err(Failure::NoReply))
    }
}

async fn keep_connected(address: SocketAddr, mut calls: Calls) {
    let mut batch = Vec::new();
    while calls.recv_many(&mut batch, BATCH).await > 0 {
        match services::connect(address).await {
            Ok(stream) => {
                if let Err(error) = converse(stream, &mut batch, &mut calls).await {
                    tracing::warn!(%address, %error, "lost the connection to a service");
                }
            }
            Err(failure) => batch.drain(..).for_each(|(_, answer)| drop(answer.send(Err(failure.clone())))),
        }
    }
}

async fn converse(mut stream: TcpStream, first: &mut Vec<(Vec<u8>, Answer)>, calls: &mut Calls) -> io::Result<()> {
    let (reader, writer) = stream.split();
    let waiting = Waiting::default();
    tokio::select! {
        ended = write_requests(writer, first, calls, &waiting) => ended,
        ended = read_replies(reader, &waiting) => ended,
    }
}

async fn write_requests(
    mut writer: WriteHalf<'_>,
    batch: &mut Vec<(Vec<u8>, Answer)>,
    calls: &mut Calls,
    waiting: &Waiting,
) -> io::Result<()> {
    let (mut id, mut frames) = (0_u64, Vec::new());
    while !batch.is_empty() || calls.recv_many(batch, BATCH).await > 0 {
        frames.clear();
        for (body, answer) in batch.drain(..) {
            id += 1;
            frames.extend(id.to_be_bytes());
            frames.extend((body.len() as u32).to_be_bytes());
            frames.extend(body);
            waiting.borrow_mut().insert(id, answer);
        }
        if waiting.borrow().len() > 2 * MAX_WAITING {
            // Callers who timed out leave these behind.
            waiting.borrow_mut().retain(|_, answer| !answer.is_closed());
        }
        writer.write_all(&frames).await?;
    }
    Ok(())
}

async fn read_replies(reader: ReadHalf<'_>, waiting: &Waiting) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(1 << 16, reader);
    loop {
        let (id, length) = (reader.read_u64().await?, reader.read_u32().await?);
        let reply = if length as usize > MAX_BODY_BYTES {
            tokio::io::copy(&mut (&mut reader).take(length.into()), &mut tokio::io::sink()).await?;
            Err(Failure::ReplyTooLarge)
        } else {
            let mut body = vec![0; length as usize];
            reader.read_exact(&mut body).await?;
            Ok(body)
        };
        if let Some(answer) = waiting.borrow_mut().remove(&id) {
            drop(answer.send(reply));
        }
    }
}
