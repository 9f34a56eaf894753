//! The socket under a QUIC endpoint.

#[cfg(not(target_os = "linux"))]
mod plain;

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};

use crate::seam::{Attachment, Frame, Kind, Seam};
use crate::{clock, udp};

/// The most packets in one frame. quinn's receive buffers hold `max_receive_segments` packets, which leaves room
/// for the header.
const TRAIN_PACKETS: usize = 10;

/// A socket for `quinn::Endpoint::new_with_abstract_socket`. Call it inside a tokio runtime.
pub fn bind(address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    let socket = cfg_select! {
        target_os = "linux" => quinn::Runtime::wrap_udp_socket(&quinn::TokioRuntime, udp::open(address, false)?)?,
        _ => plain::wrap(udp::open(address, false)?)?,
    };
    Ok(match Seam::current() {
        Some(seam) => Arc::new(BehindSeam { seam: seam.attach(socket.local_addr()?), socket }),
        None if udp::may_be_behind_nat(socket.local_addr()?) => Arc::new(WithoutTrains(socket)),
        None => socket,
    })
}

#[derive(Debug)]
struct WithoutTrains(Arc<dyn AsyncUdpSocket>);

impl AsyncUdpSocket for WithoutTrains {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.0.try_send(transmit)
    }

    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        self.0.poll_recv(cx, slots, metas)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        1
    }

    fn max_receive_segments(&self) -> usize {
        self.0.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.0.may_fragment()
    }
}

#[derive(Debug)]
struct BehindSeam {
    socket: Arc<dyn AsyncUdpSocket>,
    seam: Attachment,
}

impl AsyncUdpSocket for BehindSeam {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let frame = self.seam.frame(Kind::Quic, transmit.destination, transmit.src_ip, clock::true_ns());
        let mut contents = Vec::with_capacity(Frame::BYTES + transmit.contents.len());
        Frame { stride: transmit.segment_size.unwrap_or(0) as u16, ..frame }.write(transmit.contents, &mut contents);
        let (destination, contents) = (self.seam.worker(), &contents);
        self.socket.try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None })
    }

    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        let count = ready!(self.socket.poll_recv(cx, slots, metas))?;
        for (slot, meta) in slots.iter_mut().zip(&mut metas[..count]) {
            let Some((frame, bytes)) = self.seam.open(meta.addr, &slot[..meta.len]) else {
                meta.len = 0;
                continue;
            };
            let len = bytes.len();
            slot.copy_within(Frame::BYTES..Frame::BYTES + len, 0);
            (meta.addr, meta.len, meta.dst_ip) = (frame.from.into(), len, Some((*frame.to.ip()).into()));
            meta.stride = if frame.stride == 0 { len } else { frame.stride.into() };
        }
        Poll::Ready(Ok(count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        TRAIN_PACKETS
    }

    fn max_receive_segments(&self) -> usize {
        4 * TRAIN_PACKETS
    }

    fn may_fragment(&self) -> bool {
        false
    }
}
