//! Letting a stream's owner add to what its program is given.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::AsyncWrite;
use tokio::net::tcp::WriteHalf;

pub trait Amend: Unpin {
    /// As [`AsyncWrite::poll_write`].
    fn poll_write(
        &mut self,
        to: &mut WriteHalf<'_>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(to).poll_write(context, bytes)
    }
}

/// Adds nothing.
impl Amend for () {}

pub struct Amended<'a, A>(pub WriteHalf<'a>, pub A);

impl<A: Amend> AsyncWrite for Amended<'_, A> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self(to, amend) = self.get_mut();
        amend.poll_write(to, context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
