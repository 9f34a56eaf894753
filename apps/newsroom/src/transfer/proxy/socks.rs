//! Programs that speak SOCKS5.

use fast_socks5::server::{AuthMethod, Socks5ServerProtocol, SocksServerError};
use fast_socks5::util::target_addr::TargetAddr;
use fast_socks5::{ReplyError, Socks5Command};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::uplink::Body;
use super::{Asked, Complaint, Denial};

/// `None` if the program went away first.
pub async fn hear(connection: &mut TcpStream) -> Result<Option<Asked>, Complaint> {
    let handshake = async {
        let (login, connection) =
            Socks5ServerProtocol::start(connection).negotiate_auth(&[Login::Nothing, Login::Password]).await?;
        login.accept(connection).await.map_err(|source| SocksServerError::Io { source, context: "logging in" })?;
        Socks5ServerProtocol::skip_auth_this_is_not_rfc_compliant(connection).read_command().await
    };
    let (host, port) = match handshake.await {
        Ok((_, Socks5Command::TCPConnect, TargetAddr::Domain(name, port))) => (name, port),
        Ok((_, Socks5Command::TCPConnect, TargetAddr::Ip(address))) => (address.ip().to_string(), address.port()),
        Ok(_) => return Err(Complaint::NotConnect),
        Err(SocksServerError::Io { .. }) => return Ok(None),
        Err(why) => return Err(why.into()),
    };
    Ok(Some(Asked {
        host,
        port,
        switch: None,
        welcome: &const { reply(0) },
        head: Vec::new(),
        early: Vec::new(),
        body: Body::Endless,
    }))
}

pub fn refusal(denial: Denial) -> Vec<u8> {
    let code = match denial {
        Denial::Unsupported => ReplyError::CommandNotSupported,
        Denial::Unlisted => ReplyError::ConnectionNotAllowed,
        Denial::Address => ReplyError::AddressTypeNotSupported,
        Denial::ServiceDown => ReplyError::ConnectionRefused,
        Denial::NoWay => ReplyError::NetworkUnreachable,
        Denial::Other => ReplyError::GeneralFailure,
    };
    reply(code.as_u8()).into()
}

/// It names no address.
const fn reply(code: u8) -> [u8; 10] {
    [5, code, 0, 1, 0, 0, 0, 0, 0, 0]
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
