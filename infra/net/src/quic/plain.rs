//! An editor's socket on Windows and macOS. It sets none of the options that quinn's own needs, some of which Wine lacks.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;

pub fn wrap(socket: std::net::UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    socket.set_nonblocking(true)?;
    Ok(Arc::new(Plain(UdpSocket::from_std(socket)?)))
}

#[derive(Debug)]
struct Plain(UdpSocket);

/// It never waits: a packet for which the kernel has no room is lost, like any other.
#[derive(Debug)]
struct Ready;

impl UdpPoller for Ready {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncUdpSocket for Plain {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(Ready)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        socket2::SockRef::from(&self.0).send_to(transmit.contents, &transmit.destination.into()).ok();
        Ok(())
    }

    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        let mut slot = ReadBuf::new(&mut slots[0]);
        // Any error would end the endpoint, and Windows gives one for a packet that is too long, or was not delivered.
        let Ok(addr) = ready!(self.0.poll_recv_from(cx, &mut slot)) else { return Poll::Ready(Ok(0)) };
        let len = slot.filled().len();
        metas[0] = RecvMeta { addr, len, stride: len, ..RecvMeta::default() };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
