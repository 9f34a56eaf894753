//! Which of a program's bytes go to its service.
//!
//! After a plain HTTP request, a program may send another on the same connection, for any host and with that host's
//! cookies. The first one's service must not get that.

use std::io::{self, Cursor};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use httparse::{Status, parse_chunk_size};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::Asked;

const LONGEST_LINE: usize = 8 * 1024;

/// It is set once a service has switched to the protocol that a request asked for. All that follows is then its own.
pub type Switch = Arc<OnceLock<()>>;

/// What is still to come for this service.
pub enum Body {
    Endless,
    Bytes(u64),
    /// So many bytes of a chunk, and then a line: a chunk's size, or after the last chunk a trailer.
    Chunked {
        bytes: u64,
        line: Vec<u8>,
        is_trailer: bool,
    },
}

impl Body {
    pub fn chunked() -> Self {
        Self::Chunked { bytes: 0, line: Vec::new(), is_trailer: false }
    }

    /// How many of these bytes belong to it. `None` if they are malformed.
    pub fn take(&mut self, input: &[u8]) -> Option<usize> {
        let mut taken = 0;
        while let rest @ [next, ..] = &input[taken..] {
            match self {
                Self::Endless => taken = input.len(),
                Self::Bytes(0) => break,
                Self::Bytes(bytes) | Self::Chunked { bytes: bytes @ 1.., .. } => {
                    let count = (*bytes).min(rest.len() as u64);
                    (*bytes, taken) = (*bytes - count, taken + count as usize);
                }
                Self::Chunked { bytes, line, is_trailer } => {
                    (line.len() < LONGEST_LINE).then(|| line.push(*next))?;
                    taken += 1;
                    match (*next == b'\n').then(|| std::mem::take(line)) {
                        Some(line) if !*is_trailer => {
                            let Ok(Status::Complete((_, size))) = parse_chunk_size(&line) else { return None };
                            (*bytes, *is_trailer) = if size == 0 { (0, true) } else { (size.checked_add(2)?, false) };
                        }
                        Some(line) if line.trim_ascii().is_empty() => *self = Self::Bytes(0),
                        _ => {}
                    }
                }
            }
        }
        Some(taken)
    }
}

/// It ends where the program's bytes do, or at the first that is not the body's.
struct Limited<R> {
    reader: R,
    body: Option<Body>,
    switch: Option<Switch>,
}

impl<R: AsyncRead + Unpin> AsyncRead for Limited<R> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (Self { reader, body: wanted, switch }, start) = (self.get_mut(), buffer.filled().len());
        if let Some(body) = wanted {
            ready!(Pin::new(reader).poll_read(context, buffer))?;
            if switch.as_ref().is_some_and(|it| it.get().is_some()) {
                *body = Body::Endless;
            }
            let end = start + body.take(&buffer.filled()[start..]).ok_or(io::ErrorKind::InvalidData)?;
            wanted.take_if(|_| end < buffer.filled().len());
            buffer.set_filled(end);
        }
        Poll::Ready(Ok(()))
    }
}

impl Asked {
    /// All that its service gets, given the rest of what the program sends.
    pub fn uplink(self, rest: impl AsyncRead + Unpin) -> impl AsyncRead + Unpin {
        let reader = Cursor::new(self.early).chain(rest);
        Cursor::new(self.head).chain(Limited { reader, body: Some(self.body), switch: self.switch })
    }
}
