//! A SOCKS5 proxy whose every connection is a stream to one of the bureau's services.
//!
//! It has no code that resolves a name or connects anywhere: what a program asks for goes to the endpoint as text.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use crate::{NoReply, Refusal};
use alibi_base::BadInput;
use alibi_protocol::service::Failure;
use alibi_stream::{Guests, Program, Stranger, Stream, StreamError};
use anyhow::Context;
use fast_socks5::server::{AuthMethod, Socks5ServerProtocol, SocksServerError};
use fast_socks5::util::target_addr::TargetAddr;
use fast_socks5::{ReplyError, Socks5Command};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::app::transfer::Line;
use crate::app::transfer::carrying::News;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_WAIT: Duration = Duration::from_millis(500);
/// How long a stopping proxy waits for the endpoint to hear that its streams are closed.
const CLOSE_PATIENCE: Duration = Duration::from_secs(2);
const MAX_CONNECTIONS: usize = 512;
/// Connections beyond those, which are accepted so that they can be told why they are refused.
const MAX_TURNED_AWAY: usize = 128;
const NOWHERE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Why a program's connection was refused or cut. SOCKS has only a code for it, so the reporter must be told.
#[derive(Debug, thiserror::Error)]
pub enum Complaint {
    #[error("a program did not speak SOCKS5 ({0}); set it to use socks5h://, not SOCKS4 or an HTTP proxy")]
    NotSocks(#[from] SocksServerError),
    #[error("refused a connection: {0}")]
    Stranger(Stranger),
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
                        Ok(()) => _ = connections.spawn(attend(program, line.clone(), places.clone(), stopping.subscribe())),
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
    timeout(CLOSE_PATIENCE, connections.join_all()).await.ok();
}

/// A program that has hung up is not served, since nothing says whose it was. But she may need to know how it spoke.
async fn hear_out(mut program: Program) -> Result<(), Complaint> {
    let greeting =
        Socks5ServerProtocol::start(&mut program.connection).negotiate_auth(&[Login::Nothing, Login::Password]);
    match timeout(HANDSHAKE_TIMEOUT, greeting).await {
        Err(_) | Ok(Ok(_) | Err(SocksServerError::Io { .. })) => Ok(()),
        Ok(Err(why)) => Err(why.into()),
    }
}

async fn attend(
    mut program: Program,
    line: Line,
    places: Arc<Semaphore>,
    mut stopping: watch::Receiver<()>,
) -> Result<(), Complaint> {
    let (news, nudge) = (News::of(&line), Notify::new());
    let (stream, target, _place) = match open(&mut program.connection, &line, &places).await {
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
    let ended = tokio::select! {
        ended = stream.carry(program, &nudge) => Some(ended),
        _ = stopping.changed() => None,
        never = news.pass_on(stream.id(), &nudge) => never,
    };
    // If this is lost, the stream expires.
    stream.close(matches!(ended, Some(Ok(())))).await.ok();
    match ended {
        None | Some(Ok(()) | Err(StreamError::Program(_))) => Ok(()),
        Some(Err(cause)) => Err(Complaint::Cut { target, cause }),
    }
}

/// Answers a program's SOCKS request. `None` if it went away before it had the answer.
async fn open<'a>(
    connection: &mut TcpStream,
    line: &Line,
    places: &'a Semaphore,
) -> Result<Option<(Stream<Line>, String, SemaphorePermit<'a>)>, Complaint> {
    connection.set_nodelay(true).ok();
    let handshake = async {
        let (login, connection) =
            Socks5ServerProtocol::start(connection).negotiate_auth(&[Login::Nothing, Login::Password]).await?;
        login.accept(connection).await.map_err(|source| SocksServerError::Io { source, context: "logging in" })?;
        Socks5ServerProtocol::skip_auth_this_is_not_rfc_compliant(connection).read_command().await
    };
    let (socks, command, target) = match timeout(HANDSHAKE_TIMEOUT, handshake).await {
        Err(_) | Ok(Err(SocksServerError::Io { .. })) => return Ok(None),
        Ok(request) => request?,
    };
    let (host, port) = match target {
        TargetAddr::Domain(name, port) => (name, port),
        TargetAddr::Ip(address) => (address.ip().to_string(), address.port()),
    };
    let (target, is_address) = (format!("{}:{port}", host.escape_debug()), host.parse::<IpAddr>().is_ok());
    let (code, complaint) = match (command, places.try_acquire()) {
        (Socks5Command::TCPConnect, Err(_)) => (ReplyError::GeneralFailure, Complaint::TooMany { target }),
        (Socks5Command::TCPConnect, Ok(place)) => match Stream::open(line.clone(), &host, port).await {
            Ok(stream) => {
                if socks.reply_success(NOWHERE).await.is_ok() {
                    return Ok(Some((stream, target, place)));
                }
                // A socket tells of a reset only once, and after that reads like one that has ended in good order.
                stream.close(false).await.ok();
                return Ok(None);
            }
            Err(StreamError::Endpoint(Failure::Unlisted { listed } | Failure::UnlistedHere { listed }))
                if is_address =>
            {
                (ReplyError::AddressTypeNotSupported, Complaint::Address { target, listed })
            }
            Err(cause) => (socks_code(&cause), Complaint::Refused { target, cause }),
        },
        _ => (ReplyError::CommandNotSupported, Complaint::NotConnect),
    };
    socks.reply_error(&code).await.ok();
    Err(complaint)
}

/// How a program logs in, by SOCKS's numbers. Some offer only a user name and password, which Tor ignores too.
#[derive(Clone, Copy, PartialEq)]
enum Login {
    Nothing = 0,
    Password = 2,
}

impl<T> AuthMethod<T> for Login {
    type StartingState = (Self, T);

    fn method_id(self) -> u8 {
        self as u8
    }

    fn new(self, connection: T) -> (Self, T) {
        (self, connection)
    }
}

impl Login {
    /// The library's own step refuses a name or password that is empty, or is not UTF-8.
    async fn accept(self, connection: &mut TcpStream) -> std::io::Result<()> {
        if self == Self::Password {
            let version = connection.read_u8().await?;
            for _name_then_password in 0..2 {
                let length = connection.read_u8().await?;
                connection.read_exact(&mut [0; 255][..length.into()]).await?;
            }
            connection.write_all(&[version, 0]).await?;
        }
        Ok(())
    }
}

fn socks_code(cause: &StreamError<NoReply>) -> ReplyError {
    match cause {
        StreamError::Endpoint(Failure::Unlisted { .. } | Failure::UnlistedHere { .. }) => {
            ReplyError::ConnectionNotAllowed
        }
        StreamError::Endpoint(Failure::Unreachable) => ReplyError::ConnectionRefused,
        StreamError::Carrier(_) | StreamError::Endpoint(Failure::NoDirectory) => ReplyError::NetworkUnreachable,
        _ => ReplyError::GeneralFailure,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bureau_without_the_directory_is_not_taken_for_one_with_too_many_connections() {
        let code = |failure| socks_code(&StreamError::Endpoint(failure)).as_u8();
        assert_eq!([Failure::Busy, Failure::NoDirectory].map(code), [1, 3]);
    }
}
