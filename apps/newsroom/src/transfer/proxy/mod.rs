//! A SOCKS5 and HTTP proxy whose every connection is a stream to one of the bureau's services, or to a site by its web exit.
//!
//! It has no code that resolves a name or connects anywhere: what a program asks for goes to the endpoint as text.

mod downlink;
mod http;
mod socks;
mod uplink;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::BadInput;
use alibi_client::{NoReply, Refusal};
use alibi_protocol::service::Failure;
use alibi_stream::{Guests, Program, Stranger, Stream, StreamError};
use anyhow::Context;
use fast_socks5::server::SocksServerError;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::transfer::Line;
use crate::transfer::carrying::News;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_WAIT: Duration = Duration::from_millis(500);
/// How long a stopping proxy waits for the endpoint to hear that its streams are closed.
const CLOSE_PATIENCE: Duration = Duration::from_secs(2);
/// How much of that a stream may take to hear that bytes which had left have arrived.
const ARRIVAL_PATIENCE: Duration = Duration::from_secs(1);
const MAX_CONNECTIONS: usize = 512;
/// Connections beyond those, which are accepted so that they can be told why they are refused.
const MAX_TURNED_AWAY: usize = 128;

/// What a program has asked for.
struct Asked {
    host: String,
    port: u16,
    /// What it is told once the stream is open.
    welcome: &'static [u8],
    /// What the service gets first.
    head: Vec<u8>,
    /// What has been read of the program's further bytes, and how many of those are for the service.
    early: Vec<u8>,
    body: uplink::Body,
    /// If it asks the service for another protocol.
    switch: Option<uplink::Switch>,
}

impl Asked {
    fn target(&self) -> String {
        format!("{}:{}", self.host.escape_debug(), self.port)
    }
}

/// As much of a complaint as a program is told.
enum Denial {
    Unsupported,
    Unlisted,
    Address,
    ServiceDown,
    NoWay,
    Other,
}

/// Why a program's connection was refused or cut. The program gets only a code, so the reporter must be told.
#[derive(Debug, thiserror::Error)]
pub enum Complaint {
    #[error(
        "a program did not speak SOCKS5 or HTTP ({0}); set it to use socks5h:// or http://, not SOCKS4 or https://"
    )]
    NotSocks(#[from] SocksServerError),
    #[error("refused an HTTP request: {0}")]
    BadHttp(String),
    #[error("gave no answer to an HTTP request that a web page may have made: {0}")]
    AsWebServer(String),
    #[error("refused a connection: {0}")]
    Stranger(Stranger),
    #[error(
        "sent nothing to {target}: its program closed the connection before the proxy could tell whose it was; have it wait for the answer"
    )]
    HungUp { target: String },
    #[error("a program asked for UDP or to listen; only outgoing TCP is carried")]
    NotConnect,
    #[error("refused {target}: {MAX_CONNECTIONS} connections are open already, which is all that an endpoint keeps")]
    TooMany { target: String },
    #[error(
        "refused {target}, which is an address: the program may have looked the name up itself, outside Alibi, and so \
         leaked it to DNS; use socks5h:// or \"proxy DNS\", and one of the bureau's names: {}",
        listed.join(", ")
    )]
    Address { target: String, listed: Vec<String> },
    #[error("refused {target}: {cause}")]
    Refused { target: String, cause: StreamError<NoReply> },
    #[error("the connection to {target} was cut: {cause}")]
    Cut { target: String, cause: StreamError<NoReply> },
    #[error(
        "not delivered: the connection to {target} was cut before all that its program had sent was known to arrive: {cause}"
    )]
    Undelivered { target: String, cause: String },
}

impl Complaint {
    fn denial(&self) -> Option<Denial> {
        Some(match self {
            Self::NotSocks(_)
            | Self::AsWebServer(_)
            | Self::Stranger(_)
            | Self::HungUp { .. }
            | Self::Cut { .. }
            | Self::Undelivered { .. } => {
                return None;
            }
            Self::NotConnect | Self::BadHttp(_) => Denial::Unsupported,
            Self::TooMany { .. } => Denial::Other,
            Self::Address { .. } => Denial::Address,
            Self::Refused { cause, .. } => match cause {
                StreamError::Endpoint(
                    Failure::Unlisted { .. } | Failure::UnlistedHere { .. } | Failure::PortClosed { .. },
                ) => Denial::Unlisted,
                StreamError::Endpoint(
                    Failure::Unreachable | Failure::NoSuchSite | Failure::LookUpLate | Failure::SiteSilent,
                ) => Denial::ServiceDown,
                StreamError::Carrier(_) | StreamError::Endpoint(Failure::NoDirectory) => Denial::NoWay,
                _ => Denial::Other,
            },
        })
    }
}

/// Listens on loopback only, where the kernel says whose each connection is.
pub async fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    if !address.ip().is_loopback() {
        let why = "is not a loopback address, and other machines' traffic would reach the proxy by unproved paths";
        return Err(BadInput(format!("{} {why}", address.ip())).into());
    }
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}; choose another --listen"))?;
    Guests::can_be_told_at(listener.local_addr()?)?;
    Ok(listener)
}

/// Serves until `stop`, and then resets every connection.
///
/// Whoever is served sends under the reporter's key, so that is only her own user, and these others.
pub async fn serve(
    listener: TcpListener,
    users: Vec<u32>,
    line: &Line,
    stop: impl Future,
    mut tell: impl FnMut(Complaint),
) {
    let guests = Guests { users, hosts: Vec::new() };
    let (mut stop, stopping, mut connections) = (std::pin::pin!(stop), watch::Sender::new(()), JoinSet::new());
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS + MAX_TURNED_AWAY => match accepted {
                Ok((connection, _)) => {
                    let program = Program::new(connection);
                    match guests.admit(&program.connection) {
                        Ok(()) => _ = connections.spawn(attend(program, line.with_own_share(), places.clone(), stopping.subscribe())),
                        Err(Stranger::Gone) => _ = connections.spawn(hear_out(program)),
                        Err(stranger) => tell(Complaint::Stranger(stranger)),
                    }
                }
                Err(_) => sleep(RETRY_WAIT).await,
            },
            Some(ended) = connections.join_next() => {
                ended.expect("a connection does not panic").unwrap_or_else(&mut tell);
            }
            _ = &mut stop => break,
        }
    }
    drop(stopping);
    line.client().hush();
    drop(listener);
    let until = Instant::now() + CLOSE_PATIENCE;
    while let Ok(Some(ended)) = timeout_at(until, connections.join_next()).await {
        ended.expect("a connection does not panic").unwrap_or_else(&mut tell);
    }
}

/// A program that has hung up is not served, since nothing says whose it was. But she must be told.
async fn hear_out(mut program: Program) -> Result<(), Complaint> {
    hear(&mut program.connection).await.map_or(Ok(()), |(_, asked)| Err(Complaint::HungUp { target: asked?.target() }))
}

async fn attend(
    mut program: Program,
    line: Line,
    places: Arc<Semaphore>,
    mut stopping: watch::Receiver<()>,
) -> Result<(), Complaint> {
    let (news, nudge) = (News::of(&line), Notify::new());
    let (stream, asked, _place) = match open(&mut program.connection, &line, &places).await {
        Ok(Some(opened)) => opened,
        Ok(None) => return Ok(()),
        Err(_) if stopping.has_changed().is_err() => return Ok(()),
        // A signal hushes the client before the proxy hears of it.
        Err(Complaint::Refused { cause: StreamError::Carrier(NoReply::Refused(Refusal::Closed)), .. }) => return Ok(()),
        Err(complaint) => {
            program.turn_away().await;
            return Err(complaint);
        }
    };
    let (target, downlink) = (asked.target(), downlink::Downlink::new(!asked.head.is_empty(), asked.switch.clone()));
    let mut owes = stream.owes();
    let stop = async {
        stopping.changed().await.ok();
        timeout(ARRIVAL_PATIENCE, owes.wait_for(|owes| !owes)).await.ok();
    };
    let ended = tokio::select! {
        ended = stream.carry_through(program, |rest| Box::new(asked.uplink(rest)), downlink, &nudge) => Some(ended),
        () = stop => None,
        never = news.pass_on(stream.id(), &nudge) => never,
    };
    let (is_clean, owes) = (matches!(ended, Some(Ok(()))), *owes.borrow());
    // If this is lost, the stream expires. A proxy that stops waits little, since it has yet to tell the outcome.
    let closing_too_long = async {
        stopping.changed().await.ok();
        sleep(if owes { ARRIVAL_PATIENCE / 2 } else { CLOSE_PATIENCE }).await;
    };
    tokio::select! {
        _ = stream.close(is_clean) => {}
        () = closing_too_long => {}
    }
    match ended {
        Some(Ok(()) | Err(StreamError::Program(_))) => Ok(()),
        None | Some(Err(StreamError::Carrier(NoReply::Refused(Refusal::Closed)))) if !owes => Ok(()),
        None => Err(Complaint::Undelivered { target, cause: "the proxy was stopped".into() }),
        Some(Err(cause)) if owes && !matches!(cause, StreamError::ServiceReset) => {
            Err(Complaint::Undelivered { target, cause: cause.to_string() })
        }
        Some(Err(cause)) => Err(Complaint::Cut { target, cause }),
    }
}

#[derive(Clone, Copy)]
enum Dialect {
    Socks,
    Http,
}

/// Reads what a program wants. `None` if it went away, or took too long.
async fn hear(connection: &mut TcpStream) -> Option<(Dialect, Result<Asked, Complaint>)> {
    let hearing = async {
        let mut first = [0];
        connection.peek(&mut first).await.ok()?;
        Some(match first[0].is_ascii_alphabetic() {
            true => (Dialect::Http, http::hear(connection).await.transpose()?),
            false => (Dialect::Socks, socks::hear(connection).await.transpose()?),
        })
    };
    timeout(HANDSHAKE_TIMEOUT, hearing).await.ok()?
}

/// Answers a program's request. `None` if it went away before it had the answer.
async fn open<'a>(
    connection: &mut TcpStream,
    line: &Line,
    places: &'a Semaphore,
) -> Result<Option<(Stream<Line>, Asked, SemaphorePermit<'a>)>, Complaint> {
    connection.set_nodelay(true).ok();
    let Some((dialect, asked)) = hear(connection).await else { return Ok(None) };
    let complaint = match (asked, places.try_acquire()) {
        (Err(complaint), _) => complaint,
        (Ok(asked), Err(_)) => Complaint::TooMany { target: asked.target() },
        (Ok(asked), Ok(place)) => match Stream::open(line.clone(), &asked.host, asked.port).await {
            Ok(stream) => {
                if connection.write_all(asked.welcome).await.is_ok() {
                    return Ok(Some((stream, asked, place)));
                }
                // A socket tells of a reset only once, and after that reads like one that has ended in good order.
                stream.close(false).await.ok();
                return Ok(None);
            }
            Err(StreamError::Endpoint(Failure::Unlisted { listed } | Failure::UnlistedHere { listed }))
                if asked.host.parse::<IpAddr>().is_ok() =>
            {
                Complaint::Address { target: asked.target(), listed }
            }
            Err(cause) => Complaint::Refused { target: asked.target(), cause },
        },
    };
    let refusal = complaint.denial().map(match dialect {
        Dialect::Socks => socks::refusal,
        Dialect::Http => http::refusal,
    });
    connection.write_all(&refusal.unwrap_or_default()).await.ok();
    Err(complaint)
}

/// For fuzzing: whether these bytes begin with an HTTP request that would be served. Its body ends in one place, however
/// its bytes are cut up.
#[doc(hidden)]
pub fn reads_as_http(input: &[u8]) -> bool {
    let [Ok(Some(mut whole)), Ok(Some(mut cut))] = [input; 2].map(http::parse) else { return false };
    assert_eq!(whole.body.take(&whole.early), cut.early.chunks(3).map(|bytes| cut.body.take(bytes)).sum());
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn she_is_told_of_a_request_whose_program_hung_up_too_soon() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (request, is_told) in [("POST http://sink/ HTTP/1.1\r\n\r\n", true), ("", false)] {
            TcpStream::connect(listener.local_addr().unwrap())
                .await
                .unwrap()
                .write_all(request.as_bytes())
                .await
                .unwrap();
            assert_eq!(hear_out(Program::new(listener.accept().await.unwrap().0)).await.is_err(), is_told);
        }
    }

    #[test]
    fn a_bureau_without_the_directory_is_not_taken_for_one_with_too_many_connections() {
        let refused = |failure| Complaint::Refused { target: String::new(), cause: StreamError::Endpoint(failure) };
        let code = |failure| socks::refusal(refused(failure).denial().unwrap())[1];
        assert_eq!([Failure::Busy, Failure::NoDirectory].map(code), [1, 3]);
    }
}
