//! A client's stream: it moves bytes between a program's connection and round trips.

mod amend;
pub(crate) mod state;

use std::io;
use std::pin::pin;
use std::time::Duration;

use alibi_protocol::service::{Exchange, Failure, Reply, Request, Slice, Step, Token};
pub use amend::Amend;
use amend::Amended;
use state::State;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::net::tcp::ReadHalf;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use crate::keyed::{Sealer, Ticket};
use crate::{EXPIRY, FarEnd, PIECE_BYTES, end_cleanly, reset_on_drop};

/// An idle stream makes one round trip this often, so that the endpoint keeps it.
const KEEP_ALIVE: Duration = Duration::from_secs(EXPIRY.as_secs() * 2 / 5);
const BUSY_WAIT: Duration = Duration::from_secs(1);
/// A close reads like a half-close, so the kernel is asked this often whether the program is still there.
const LOOK_GAP: Duration = Duration::from_millis(500);

/// Comes once a round trip is Proved. It fails if that is Unproved.
pub type Proof = oneshot::Receiver<()>;

/// What makes a stream's round trips.
pub trait Carrier: Clone + Send + Sync + 'static {
    type Error: Send;
    /// Held while a round trip is in flight.
    type Turn: Send;

    /// The most that the next exchange should move each way, up to [`PIECE_BYTES`]. One lost cell leaves it Unproved.
    fn piece_bytes(&self) -> usize;

    /// Waits until a round trip that moves this many bytes fits the pace.
    fn turn(&self, bytes: usize) -> impl Future<Output = Self::Turn> + Send;

    /// The room that an exchange may leave for bytes that the service has not announced, which took no turn.
    fn spare_room(&self, turn: &mut Self::Turn) -> usize;

    /// Sends the request until it has a reply, or there is no hope of one.
    fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Self::Error>> + Send;

    /// The same as [`Self::call_to_prove`], for a request whose content is all under a key that waits for that proof.
    fn call_with_piece(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<(Reply, Option<Proof>), Self::Error>> + Send {
        self.call_to_prove(request)
    }

    /// The same as [`Self::call`], with a proof that may come later. There is none if the request left more than once, or the carrier knows of no verdicts.
    fn call_to_prove(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<(Reply, Option<Proof>), Self::Error>> + Send {
        async { Ok((self.call(request).await?, None)) }
    }
}

/// An exchange that has had its reply.
struct Exchanged {
    number: u64,
    slice: Slice,
    ticket: Option<Ticket>,
    proof: Option<Proof>,
}

#[derive(Debug, thiserror::Error)]
pub enum StreamError<E> {
    #[error("{0}")]
    Carrier(E),
    #[error(transparent)]
    Endpoint(#[from] Failure),
    #[error("the endpoint's reply makes no sense")]
    Garbled,
    #[error("the service reset the connection")]
    ServiceReset,
    #[error("the program reset the connection")]
    Program(#[from] io::Error),
}

/// An open stream. It should end with [`Self::close`], or the endpoint keeps it until it expires.
#[derive(Clone)]
pub struct Stream<C> {
    carrier: C,
    id: u64,
    token: Token,
    owes: watch::Sender<bool>,
}

impl<C: Carrier> Stream<C> {
    pub async fn open(carrier: C, host: &str, port: u16) -> Result<Self, StreamError<C::Error>> {
        let stream = Self { carrier, id: rand::random(), token: Token::default(), owes: watch::Sender::default() };
        match stream.step(Step::Open { host: host.to_owned(), port }).await? {
            Reply::Opened(token) => Ok(Self { token, ..stream }),
            _ => Err(StreamError::Garbled),
        }
    }

    /// What the endpoint's bell names.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Whether some of the bytes that the program has handed over may not have reached the service.
    pub fn owes(&self) -> watch::Receiver<bool> {
        self.owes.subscribe()
    }

    /// Carries both directions until both have ended, or the program has left and the service's host has all its bytes.
    ///
    /// The caller must `nudge` it at each of its bells and each change of circuit. If it fails or is cancelled,
    /// the program sees a reset.
    pub async fn carry(&self, program: Program, nudge: &Notify) -> Result<(), StreamError<C::Error>> {
        self.carry_through(program, |reader| Box::new(reader), (), nudge).await
    }

    /// The same, but the service gets what `filter` makes of the program's bytes.
    pub async fn carry_through(
        &self,
        mut program: Program,
        filter: impl for<'a> FnOnce(ReadHalf<'a>) -> Box<dyn AsyncRead + Unpin + Send + 'a>,
        amend: impl Amend,
        nudge: &Notify,
    ) -> Result<(), StreamError<C::Error>> {
        let (reader, writer) = program.connection.split();
        let has_left = |writer: &Amended<'_, _>| FarEnd::has_left(writer.0.as_ref());
        let end = async |writer: &mut Amended<'_, _>| end_cleanly(&mut writer.0).await;
        program.finished = self.pump(filter(reader), Amended(writer, amend), end, has_left, None, nudge).await?;
        Ok(())
    }

    pub async fn close(self, clean: bool) -> Result<(), StreamError<C::Error>> {
        self.step(Step::Close { clean }).await.map(drop)
    }

    /// The same for a program inside this process.
    pub async fn carry_pipe(&self, pipe: DuplexStream, nudge: &Notify) -> Result<(), StreamError<C::Error>> {
        let (reader, writer) = tokio::io::split(pipe);
        self.pump(reader, writer, async |writer| writer.shutdown().await, |_| false, None, nudge).await.map(drop)
    }

    /// The same, but all that the program writes goes in [`keyed`](crate::keyed) pieces, after the `preamble`.
    pub async fn carry_keyed(
        &self,
        preamble: &'static [u8],
        pipe: DuplexStream,
        nudge: &Notify,
    ) -> Result<(), StreamError<C::Error>> {
        let ((reader, writer), sealer) = (tokio::io::split(pipe), Some(Sealer::new(preamble)));
        self.pump(reader, writer, async |writer| writer.shutdown().await, |_| false, sealer, nudge).await.map(drop)
    }

    /// Returns whether the program was given all that the service sent, and its end.
    async fn pump<W: AsyncWrite + Unpin>(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: W,
        mut end: impl AsyncFnMut(&mut W) -> io::Result<()>,
        has_left: impl Fn(&W) -> bool,
        sealer: Option<Sealer>,
        nudge: &Notify,
    ) -> Result<bool, StreamError<C::Error>> {
        let (mut state, mut exchanges, mut shut) = (State::default(), JoinSet::new(), false);
        let (is_keyed, mut verdicts) = (sealer.is_some(), JoinSet::new());
        state.sealer = sealer;
        let mut keep_alive = pin!(sleep_until(Instant::now() + KEEP_ALIVE));
        let (mut look, mut look_gap, mut is_left) = (pin!(sleep(LOOK_GAP)), LOOK_GAP, false);
        // It outlives a turn of the loop, or the stream would keep losing its place in the queue.
        let mut awaited_turn = None;
        loop {
            self.owes.send_if_modified(|owes| std::mem::replace(owes, state.owes()) != *owes);
            if state.is_all_delivered() {
                if state.is_broken() {
                    return Err(StreamError::ServiceReset);
                }
                if !std::mem::replace(&mut shut, true) {
                    end(&mut writer).await?;
                }
                if state.is_all_sent() {
                    return Ok(true);
                }
            }
            // Any sooner, the service's next byte would reset a connection that still held some of the program's.
            if is_left && state.is_all_taken() {
                return Ok(false);
            }
            let piece = self.carrier.piece_bytes();
            let turn = |bytes| async move {
                // Keys leave a few bytes over from each piece. A program on this task first gets to add to those.
                let is_short = is_keyed && bytes < piece;
                if is_short {
                    yield_now().await;
                }
                (self.carrier.turn(bytes).await, if is_short { bytes } else { usize::MAX })
            };
            awaited_turn = awaited_turn.or_else(|| state.wanted(piece).map(turn).map(Box::pin));
            let room = PIECE_BYTES - state.unsent.len();
            let mut input = (&mut reader).take(room as u64);
            state.unsent.reserve(room);
            tokio::select! {
                // An exchange starts last, so that it carries all there is to say.
                biased;
                Some(ended) = exchanges.join_next() => {
                    let Exchanged { number, slice, ticket, proof } = ended.expect("an exchange does not panic")?;
                    state.finish_exchange(number, slice).then_some(()).ok_or(StreamError::Garbled)?;
                    if let Some(ticket) = ticket {
                        verdicts.spawn(async { (ticket, async { proof?.await.ok() }.await.is_some()) });
                    }
                }
                Some(verdict) = verdicts.join_next() => {
                    let (ticket, is_proved) = verdict.expect("a wait does not panic");
                    state.sealer.as_mut().expect("a ticket is a sealer's").judge(ticket, is_proved);
                }
                count = writer.write(state.down.front()), if !state.down.front().is_empty() => state.down.take(count?),
                count = input.read_buf(&mut state.unsent), if room > 0 && !state.up_ended => {
                    state.up_ended = count? == 0;
                }
                () = nudge.notified() => state.nudged = true,
                () = &mut keep_alive, if !state.nudged => state.nudged = true,
                () = &mut look, if state.is_all_sent() => {
                    is_left = is_left || has_left(&writer);
                    if is_left {
                        (state.nudged, look_gap) = (true, KEEP_ALIVE.min(2 * look_gap));
                    }
                    look.as_mut().reset(Instant::now() + look_gap);
                }
                Some((mut turn, granted)) = async { Some(awaited_turn.as_mut()?.await) } => {
                    awaited_turn = None;
                    if state.wanted(piece).is_some_and(|bytes| bytes <= granted) {
                        keep_alive.as_mut().reset(Instant::now() + KEEP_ALIVE);
                        let unasked = state.unasked(piece);
                        let room = if unasked < piece { self.carrier.spare_room(&mut turn) } else { 0 };
                        let exchange = state.start_exchange(self.token, piece, room.clamp(unasked, piece));
                        exchanges.spawn(self.clone().exchange(exchange, state.ticket.take(), turn));
                    }
                }
            }
        }
    }

    async fn exchange(
        self,
        exchange: Exchange,
        ticket: Option<Ticket>,
        _turn: C::Turn,
    ) -> Result<Exchanged, StreamError<C::Error>> {
        let mut is_first = true;
        loop {
            let request = Request::Stream { id: self.id, step: Step::Exchange(exchange.clone()) };
            let answer = match ticket {
                Some(_) => self.carrier.call_with_piece(request).await,
                None => self.carrier.call_to_prove(request).await,
            };
            match answer.map_err(StreamError::Carrier)? {
                (Reply::Slice(slice), proof) => {
                    return Ok(Exchanged { number: exchange.number, slice, ticket, proof: proof.filter(|_| is_first) });
                }
                (Reply::Failed(Failure::Busy | Failure::NoDirectory), _) => is_first = false,
                (Reply::Failed(failure), _) => return Err(failure.into()),
                _ => return Err(StreamError::Garbled),
            }
            sleep(BUSY_WAIT).await;
        }
    }

    async fn step(&self, step: Step) -> Result<Reply, StreamError<C::Error>> {
        match self.carrier.call(Request::Stream { id: self.id, step }).await.map_err(StreamError::Carrier)? {
            Reply::Failed(failure) => Err(failure.into()),
            reply => Ok(reply),
        }
    }
}

/// A program's connection. From the first, any end but a finished one is a reset, also if this process dies.
pub struct Program {
    pub connection: TcpStream,
    finished: bool,
}

impl Program {
    pub fn new(connection: TcpStream) -> Self {
        reset_on_drop(&connection);
        Self { connection, finished: false }
    }

    /// Ends it in good order, so that a refusal which was written to it is read.
    pub async fn turn_away(mut self) {
        self.finished = end_cleanly(&mut self.connection.split().1).await.is_ok();
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        if !self.finished {
            reset_on_drop(&self.connection);
        }
    }
}
