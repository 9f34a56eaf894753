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

    /// Reads without waiting, and returns whether the proxy has agreed. Any other final answer is an error.
    pub fn has_opened(&mut self, socket: impl Read) -> io::Result<bool> {
        let read = socket.take((LONGEST_ANSWER - self.0.len()) as u64).read_to_end(&mut self.0);
        if read.as_ref().err().is_none_or(|error| error.kind() != ErrorKind::WouldBlock) {
            return Err(read.err().unwrap_or(ErrorKind::ConnectionRefused.into()));
        }
        loop {
            let mut headers = [httparse::EMPTY_HEADER; 100];
            let mut answer = httparse::Response::new(&mut headers);
            let httparse::Status::Complete(length) = answer.parse(&self.0).map_err(io::Error::other)? else {
                return Ok(false);
            };
            match answer.code {
                Some(100..200) => drop(self.0.drain(..length)),
                Some(200..300) if length == self.0.len() => return Ok(true),
                _ => return Err(ErrorKind::ConnectionRefused.into()),
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Stays open with nothing to read.
    struct Idle;

    impl Read for Idle {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(ErrorKind::WouldBlock.into())
        }
    }

    #[test]
    fn interim_answers_are_passed_over_wherever_the_bytes_are_cut() {
        for (last, opens) in [("200 OK", true), ("403 Forbidden", false)] {
            let answer = format!("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 {last}\r\n\r\n");
            for cut in 0..answer.len() {
                let (mut tunnel, (first, rest)) = (Tunnel::default(), answer.as_bytes().split_at(cut));
                assert!(!tunnel.has_opened(first.chain(Idle)).unwrap());
                assert_eq!(tunnel.has_opened(rest.chain(Idle)).ok(), opens.then_some(true));
                assert!(opens || tunnel.trouble() == ProxyTrouble::Answers(403));
            }
        }
    }
}
