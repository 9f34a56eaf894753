//! Asking an HTTP proxy for a connection to a relay.

use std::io::{self, ErrorKind, Read};
use std::net::SocketAddr;

const LONGEST_ANSWER: usize = 16 << 10;

/// What has come of the proxy's answer. Nothing follows that, since a relay speaks only after its caller.
#[derive(Default)]
pub struct Tunnel(Vec<u8>);

impl Tunnel {
    pub fn request(relay: SocketAddr) -> Vec<u8> {
        format!("CONNECT {relay} HTTP/1.1\r\nHost: {relay}\r\n\r\n").into()
    }

    /// Reads without waiting, and returns whether the proxy has agreed. Any other answer is an error.
    pub fn has_opened(&mut self, socket: impl Read) -> io::Result<bool> {
        let read = socket.take((LONGEST_ANSWER - self.0.len()) as u64).read_to_end(&mut self.0);
        if read.as_ref().err().is_none_or(|error| error.kind() != ErrorKind::WouldBlock) {
            return Err(read.err().unwrap_or(ErrorKind::ConnectionRefused.into()));
        }
        let mut headers = [httparse::EMPTY_HEADER; 100];
        let mut answer = httparse::Response::new(&mut headers);
        match answer.parse(&self.0).map_err(io::Error::other)? {
            httparse::Status::Partial => Ok(false),
            httparse::Status::Complete(length) if length == self.0.len() && matches!(answer.code, Some(200..300)) => {
                Ok(true)
            }
            httparse::Status::Complete(_) => Err(ErrorKind::ConnectionRefused.into()),
        }
    }

    /// Why it has failed.
    pub fn trouble(&self) -> ProxyTrouble {
        let mut headers = [httparse::EMPTY_HEADER; 100];
        let mut answer = httparse::Response::new(&mut headers);
        answer.parse(&self.0).ok();
        match answer.code {
            Some(407) => ProxyTrouble::WantsPassword,
            Some(code) => ProxyTrouble::Answers(code),
            None => ProxyTrouble::NoAnswer,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ProxyTrouble {
    #[error("cannot be reached, or gives no answer in HTTP; check its address and port")]
    NoAnswer,
    #[error("wants a name and password, which Alibi cannot give")]
    WantsPassword,
    #[error("answers {0} when asked to CONNECT to a relay; it must allow that to port 443 of any IP address")]
    Answers(u16),
}
