//! Stands between endpoints and an inbox, and holds an upload until the test lets it go on. So no machine is too fast.
//!
//! It reads all that a sender gives, and passes on each piece once that is allowed. An offer cuts every older connection
//! of an upload, so that what a dead sender left behind cannot pass for a live one's progress.
//!
//! A connection's *level* is the pieces that the inbox first said it had, and one for each that it has taken since. An
//! upload that resumes starts each connection at the highest level so far, or above it, and never passes its pieces.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use alibi_base::codec;
use alibi_protocol::upload::{Answer, Ask, MARK, PIECE_BYTES, frame, read_frame};
use alibi_stream::keyed::{Opener, Piece, Sealer};
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};

use super::PATIENCE;

/// A [`Piece`]'s keys by offset, its offset, and its bytes.
type Parts = (Vec<(u64, [u8; 32])>, u64, Vec<u8>);

pub struct Gate {
    state: watch::Sender<State>,
    runtime: Runtime,
}

#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct Levels {
    pub highest: u64,
    /// By how much connections started below the highest level, in all.
    pub fallen: u64,
}

#[derive(Debug, Default)]
struct State {
    /// The index of the first piece that must wait.
    allowed: u64,
    levels: Levels,
    /// Connections with a lower number are cut.
    newest: u64,
    /// The number of the last connection that has brought a piece.
    sending: u64,
    /// The number of the last one that has brought the offer that follows its last piece.
    sent: u64,
    /// Whether a sender has destroyed a piece's key, and sent those bytes again.
    is_spoiled: bool,
    /// Whether the offer that follows the last piece must wait.
    holds_last_offer: bool,
}

impl Gate {
    /// It starts shut.
    pub fn start(address: &str, inbox: String) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (listener, state) = (runtime.block_on(TcpListener::bind(address)).unwrap(), watch::Sender::default());
        let shared = state.clone();
        runtime.spawn(async move {
            for number in 1.. {
                let Ok((mut endpoint, _)) = listener.accept().await else { continue };
                let (inbox, state) = (inbox.clone(), shared.clone());
                tokio::spawn(async move {
                    if (Connection { number, state }).pass_on(&mut endpoint, &inbox).await.is_err() {
                        set_socket_linger(&endpoint, Some(Duration::ZERO)).ok();
                    }
                });
            }
        });
        Self { state, runtime }
    }

    /// Lets this many more pieces through, and waits until the inbox has them.
    #[track_caller]
    pub fn pass(&self, pieces: u64) {
        self.state.send_modify(|state| state.allowed += pieces);
        self.wait("more pieces", |state| state.levels.highest >= state.allowed);
    }

    pub fn open(&self) {
        self.state.send_modify(|state| state.allowed = u64::MAX);
    }

    /// Lets every piece through, and waits for the offer that would have them stored. The inbox never gets that.
    #[track_caller]
    pub fn hold_last_offer(&self) {
        self.state.send_modify(|state| (state.allowed, state.holds_last_offer) = (u64::MAX, true));
        self.wait("the last offer", |state| state.sent >= state.newest);
    }

    /// Breaks the upload's connection, so that its sender sends again all that was held. It returns as she begins to,
    /// which is the best moment for a fault, or after a while if she does not.
    pub fn cut(&self) {
        self.state.send_modify(|state| state.newest = state.newest.max(state.sending + 1));
        self.comes_within(Duration::from_secs(2), |state| state.sending >= state.newest);
    }

    /// Whether bytes come again in place of a piece whose key never did, by the time that she has sent everything.
    #[track_caller]
    pub fn sees_a_key_withheld(&self) -> bool {
        self.wait("the last piece", |state| state.is_spoiled || state.sent >= state.newest);
        self.state.borrow().is_spoiled
    }

    pub fn levels(&self) -> Levels {
        self.state.borrow().levels
    }

    #[track_caller]
    fn wait(&self, what: &str, is_so: impl Fn(&State) -> bool) {
        assert!(self.comes_within(PATIENCE, is_so), "never happened: {what}: {:?}", *self.state.borrow());
    }

    fn comes_within(&self, time: Duration, is_so: impl Fn(&State) -> bool) -> bool {
        let mut changes = self.state.subscribe();
        self.runtime.block_on(async { tokio::time::timeout(time, changes.wait_for(is_so)).await.is_ok() })
    }
}

struct Connection {
    number: u64,
    state: watch::Sender<State>,
}

impl Connection {
    async fn pass_on(&self, endpoint: &mut TcpStream, inbox: &str) -> io::Result<()> {
        let known = self.state.borrow().levels.highest;
        let (mut inbox, mut start) = (TcpStream::connect(inbox).await?, Vec::new());
        inbox.set_nodelay(true)?;
        while start != MARK && MARK.starts_with(&start) && (&mut *endpoint).take(1).read_to_end(&mut start).await? > 0 {
        }
        if start != MARK {
            inbox.write_all(&start).await?;
            return copy_bidirectional(endpoint, &mut inbox).await.map(drop);
        }
        let ((pieces, to_endpoint), (answers, to_inbox)) = (endpoint.split(), inbox.split());
        let ((queue, asks), mut changes) = (mpsc::unbounded_channel(), self.state.subscribe());
        let carrying = async {
            tokio::try_join!(
                self.read(pieces, queue),
                self.ask(asks, to_inbox),
                self.answer(answers, to_endpoint, known)
            )
        };
        tokio::select! {
            biased;
            _ = changes.wait_for(|state| state.newest > self.number) => Err(io::ErrorKind::ConnectionAborted.into()),
            carried = carrying => carried.map(drop),
        }
    }

    async fn read(&self, mut pieces: ReadHalf<'_>, queue: mpsc::UnboundedSender<Ask>) -> io::Result<()> {
        let (mut opener, mut readable, mut keyless) = (Opener::default(), Vec::new(), BTreeSet::new());
        loop {
            let piece: Piece = read_frame(&mut pieces).await?;
            let (keys, offset, bytes): Parts = codec::decode(&codec::encode(&piece)).unwrap();
            keys.iter().for_each(|(offset, _)| _ = keyless.remove(offset));
            if !bytes.is_empty() && !keyless.insert(offset) {
                self.state.send_modify(|state| state.is_spoiled = true);
            }
            readable.extend(opener.take(piece).unwrap());
            loop {
                let mut rest = &readable[..];
                let Ok(ask) = read_frame(&mut rest).await else { break };
                readable.drain(..readable.len() - rest.len());
                self.state.send_modify(|state| match ask {
                    Ask::Piece { .. } => state.sending = self.number,
                    _ if state.sending == self.number => state.sent = self.number,
                    _ => state.newest = state.newest.max(self.number),
                });
                queue.send(ask).ok();
            }
        }
    }

    async fn ask(&self, mut asks: mpsc::UnboundedReceiver<Ask>, mut inbox: WriteHalf<'_>) -> io::Result<()> {
        let (mut sealer, mut changes) = (Sealer::new(MARK), self.state.subscribe());
        while let Some(ask) = asks.recv().await {
            if let Ask::Piece { index, .. } = ask {
                changes.wait_for(|state| index < state.allowed).await.ok();
            } else {
                changes.wait_for(|state| !state.holds_last_offer || state.sent != self.number).await.ok();
            }
            inbox.write_all(&sealer.seal_openly(&frame(&ask))).await?;
        }
        Ok(())
    }

    async fn answer(&self, mut answers: ReadHalf<'_>, mut endpoint: WriteHalf<'_>, known: u64) -> io::Result<()> {
        let mut level = None::<u64>;
        loop {
            let answer: Answer = read_frame(&mut answers).await?;
            self.state.send_modify(|State { levels, .. }| {
                if let (Answer::Missing { held_bytes, .. }, None) = (&answer, level) {
                    levels.fallen += known.saturating_sub(*level.insert(held_bytes.div_ceil(PIECE_BYTES)));
                }
                level = level.map(|level| level + u64::from(answer == Answer::Taken));
                levels.highest = levels.highest.max(level.unwrap_or(0));
            });
            endpoint.write_all(&frame(&answer)).await?;
        }
    }
}
