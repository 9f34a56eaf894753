//! One stream's connection to its service.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_protocol::service::{Exchange, Failure, Slice, Token};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::{sleep, timeout};

use super::Bell;
use super::share::Share;
use super::state::State;
use crate::owner::is_acknowledged;
use crate::{EXPIRY, PIECE_BYTES, end_cleanly, reset_on_drop};

/// How long a reply waits for the service's answer. Clock drift makes that cost 80 µs of the proof's margin.
const LONGEST_HOLD: Duration = Duration::from_millis(200);
/// Services often write an answer in parts, and a part left behind costs a whole round trip.
const GATHER: Duration = Duration::from_millis(1);
const FIRST_RING_AGAIN: Duration = Duration::from_millis(400);
const LONGEST_RING_AGAIN: Duration = Duration::from_secs(10);

pub struct Link {
    token: Token,
    state: watch::Sender<State>,
    connected: SetOnce<Result<(), Failure>>,
    /// The connection's own address, and the service's.
    ends: SetOnce<(SocketAddr, SocketAddr)>,
    /// Whether the client closed it cleanly.
    closed: SetOnce<bool>,
    heard: Notify,
    bell: Mutex<Bell>,
}

impl Link {
    pub fn new(share: Share, bell: Bell) -> Self {
        Self {
            token: Token(rand::random()),
            state: watch::Sender::new(State::new(share)),
            connected: SetOnce::new(),
            ends: SetOnce::new(),
            closed: SetOnce::new(),
            heard: Notify::new(),
            bell: Mutex::new(bell),
        }
    }

    pub async fn connected(&self) -> Result<Token, Failure> {
        self.connected.wait().await.clone().map(|()| self.token)
    }

    /// The first word stands. It is not clean if the end of the client's bytes never came here.
    pub fn close(&self, clean: bool) {
        self.closed.set(clean && self.state.borrow().knows_end()).ok();
    }

    pub async fn exchange(&self, exchange: Exchange, bell: Bell) -> Result<Slice, Failure> {
        if self.closed.initialized() || exchange.token != self.token {
            return Err(Failure::StreamGone);
        }
        let Exchange { number, room, .. } = exchange;
        self.change(|state| state.hear(exchange))?;
        self.heard.notify_one();
        if self.state.borrow().is_newest(number) {
            *self.bell.lock() = bell;
        }
        if room > 0 && !self.state.borrow().has_news() {
            timeout(LONGEST_HOLD, self.until(|state| state.has_news() || !state.may_hold(number))).await.ok();
            let is_gathered = |state: &State| !(1..room.into()).contains(&state.undealt_bytes());
            timeout(GATHER, self.until(is_gathered)).await.ok();
        }
        let awaits_taking = self.state.borrow().awaits_taking();
        if awaits_taking && self.ends.get().is_some_and(|&(own, service)| is_acknowledged(own, service)) {
            self.change(State::note_taken);
        }
        Ok(self.change(|state| state.answer(number, room)))
    }

    /// Runs until the stream is closed or has expired.
    pub async fn tend(&self, connect: impl Future<Output = Result<TcpStream, Failure>>) {
        let connection = connect.await;
        self.connected.set(connection.as_ref().map(drop).map_err(Failure::clone)).ok();
        let Ok(mut connection) = connection else { return };
        if let (Ok(own), Ok(service)) = (connection.local_addr(), connection.peer_addr()) {
            self.ends.set((own, service)).ok();
        }
        let (reader, writer) = connection.split();
        let finish = async {
            self.write(writer).await;
            self.closed.wait().await
        };
        let abort = async {
            if *self.closed.wait().await {
                std::future::pending().await
            }
        };
        let expire = async { while timeout(EXPIRY, self.heard.notified()).await.is_ok() {} };
        let clean = tokio::select! {
            clean = finish => *clean,
            () = abort => false,
            () = expire => false,
            _ = async { tokio::join!(self.read(reader), self.ring()) } => false,
        };
        if !clean {
            reset_on_drop(&connection);
        }
    }

    async fn read(&self, mut reader: ReadHalf<'_>) {
        let mut buffer = Vec::with_capacity(PIECE_BYTES);
        loop {
            self.until(State::has_room).await;
            buffer.clear();
            match reader.read_buf(&mut buffer).await {
                Ok(0) => return self.change(State::end),
                Ok(_) => {
                    // A service that uses Nagle's algorithm keeps the rest of its answer until this is acknowledged.
                    reader.as_ref().set_quickack(true).ok();
                    let bytes = buffer.clone();
                    self.change(|state| state.produce(bytes));
                }
                Err(_) => {
                    return self.change(|state| {
                        state.fail();
                        state.end();
                    });
                }
            }
        }
    }

    async fn write(&self, mut writer: WriteHalf<'_>) {
        loop {
            self.until(|state| !state.unwritten().is_empty() || state.is_all_written()).await;
            let piece = self.state.borrow().unwritten().chunks(PIECE_BYTES).next().map(<[u8]>::to_vec);
            let Some(piece) = piece else { return drop(end_cleanly(&mut writer).await) };
            if writer.write_all(&piece).await.is_err() {
                return self.change(State::fail);
            }
            self.change(|state| state.wrote(piece.len()));
        }
    }

    /// Rings for as long as there is news, ever more slowly.
    async fn ring(&self) {
        loop {
            self.until(State::needs_bell).await;
            let mut gap = FIRST_RING_AGAIN;
            let mut heard = std::pin::pin!(self.next_exchange());
            loop {
                (self.bell.lock())();
                tokio::select! {
                    () = &mut heard => break,
                    () = sleep(gap) => gap = LONGEST_RING_AGAIN.min(2 * gap),
                }
            }
        }
    }

    /// Waits for an exchange that is newer than any so far.
    fn next_exchange(&self) -> impl Future<Output = ()> {
        let heard_to = self.state.borrow().heard_to();
        self.until(move |state| state.heard_to() > heard_to || !state.needs_bell())
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        drop(self.state.subscribe().wait_for(holds).await);
    }

    fn change<R>(&self, step: impl FnOnce(&mut State) -> R) -> R {
        let mut result = None;
        self.state.send_modify(|state| result = Some(step(state)));
        result.expect("the step has run")
    }
}
