//! What a program is given of its service's bytes.
//!
//! A plain HTTP request has a connection of its own. Its answer must say so, or the program sends its next one there too.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;
use tokio::net::tcp::WriteHalf;

use super::uplink::Switch;

const CLOSE: &[u8] = b"Connection: close\r\n";
/// As far as the status.
const TELLING_BYTES: usize = "HTTP/1.1 200".len();

pub struct Downlink {
    /// How the present line begins, until a final answer's first line has passed.
    line: Option<Vec<u8>>,
    owed: &'static [u8],
    switch: Option<Switch>,
}

impl Downlink {
    pub fn new(is_http: bool, switch: Option<Switch>) -> Self {
        Self { line: is_http.then(Vec::new), owed: b"", switch }
    }

    fn write(
        &mut self,
        mut to: Pin<&mut impl AsyncWrite>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        while !self.owed.is_empty() {
            self.owed = &self.owed[ready!(to.as_mut().poll_write(context, self.owed))?..];
        }
        let Some(line) = &mut self.line else { return to.poll_write(context, bytes) };
        let rest_of_line = bytes.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
        let written = &bytes[..ready!(to.poll_write(context, rest_of_line))?];
        line.extend(written.iter().take(TELLING_BYTES - line.len()));
        if written.ends_with(b"\n") {
            match (std::mem::take(line).strip_prefix(b"HTTP/1."), &self.switch) {
                (Some([_, b' ', b'2'..=b'9', ..]), _) => (self.line, self.owed) = (None, CLOSE),
                (Some([_, b' ', b'1', b'0', b'1']), Some(switch)) => (self.line, _) = (None, switch.set(())),
                _ => {}
            }
        }
        Poll::Ready(Ok(written.len()))
    }
}

impl alibi_stream::Amend for Downlink {
    fn poll_write(
        &mut self,
        to: &mut WriteHalf<'_>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write(Pin::new(to), context, bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    fn given(mut downlink: Downlink, answer: &str, step: usize) -> String {
        let (mut rest, mut all) = (answer.as_bytes(), Vec::new());
        let context = &mut Context::from_waker(Waker::noop());
        while let Poll::Ready(Ok(count @ 1..)) =
            downlink.write(Pin::new(&mut all), context, &rest[..step.min(rest.len())])
        {
            rest = &rest[count..];
        }
        String::from_utf8(all).unwrap()
    }

    #[test]
    fn only_the_final_answer_to_a_plain_request_is_marked_as_the_connections_last() {
        let answer = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n\r\nHTTP/1.1 200 OK\r\nis its body";
        for step in 1..=answer.len() {
            assert_eq!(
                given(Downlink::new(true, None), answer, step),
                answer.replacen("OK\r\n", "OK\r\nConnection: close\r\n", 1)
            );
            assert_eq!(given(Downlink::new(false, None), answer, step), answer);
        }
    }

    #[test]
    fn only_a_service_that_switches_gets_the_connection_for_good() {
        let (switched, declined) =
            ("HTTP/1.1 101 OK\r\n\r\nHTTP/1.1 200 OK\r\n", "HTTP/1.1 426 No\r\n\r\nHTTP/1.1 101\r\n");
        for step in 1..=switched.len() {
            for (answer, expected) in
                [(switched, switched), (declined, &declined.replace("No\r\n", "No\r\nConnection: close\r\n"))]
            {
                let switch = Switch::default();
                assert_eq!(given(Downlink::new(true, Some(switch.clone())), answer, step), expected);
                assert_eq!(switch.get().is_some(), answer == switched);
            }
        }
    }
}
