//! The caller's side: a socket for QUIC for each gateway, since one that she reaches may itself be cut off.
//!
//! A socket that loses its gateway takes any other. To a peer, that is only another address of the caller's, so her calls go on.

use std::io::{self, IoSliceMut};
use std::net::{Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use alibi_base::{Identity, Peer};
use alibi_net::tls;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Endpoint, EndpointConfig, UdpPoller};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::{Packet, WAITING_PACKETS, mapped, read, write_all};
use crate::timers::QuicRuntime;

/// A gateway that is silent for this long is left, before the calls through it give up.
const SILENCE: Duration = Duration::from_millis(2500);
/// One that has brought no packet for this long is left too, since its places are few.
const IDLE: Duration = Duration::from_secs(15);
const CONNECTING_TIME: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Tunnel {
    outgoing: mpsc::Sender<Packet>,
    incoming: Mutex<mpsc::Receiver<Packet>>,
}

impl Tunnel {
    /// Peers with the same key are one gateway's ports, and must be neighbours.
    pub fn to_each(identity: &Identity, gateways: &[Peer]) -> io::Result<Vec<Endpoint>> {
        let open = |own: &[Peer]| Self::open(identity.clone(), own.into(), gateways.into());
        gateways.chunk_by(|a, b| a.key == b.key).map(open).collect()
    }

    /// It connects only once it has a packet to send.
    pub(super) fn open(identity: Identity, own: Vec<Peer>, all: Vec<Peer>) -> io::Result<Endpoint> {
        let ((outgoing, unsent), (arrivals, incoming)) =
            (mpsc::channel(WAITING_PACKETS), mpsc::channel(WAITING_PACKETS));
        tokio::spawn(keep_up(identity, own, all, unsent, arrivals));
        let socket = Arc::new(Self { outgoing, incoming: incoming.into() });
        Endpoint::new_with_abstract_socket(EndpointConfig::default(), None, socket, Arc::new(QuicRuntime))
    }
}

async fn keep_up(
    identity: Identity,
    own: Vec<Peer>,
    all: Vec<Peer>,
    mut unsent: mpsc::Receiver<Packet>,
    arrivals: mpsc::Sender<Packet>,
) {
    let mut gateways = &own;
    // QUIC soon sends that packet again.
    while unsent.recv().await.is_some() {
        let Ok(Some(stream)) = timeout(CONNECTING_TIME, first_to_answer(&identity, gateways)).await else {
            while unsent.try_recv().is_ok() {}
            sleep(RETRY_GAP).await;
            continue;
        };
        let (reader, mut writer) = tokio::io::split(stream);
        let until_idle = async {
            let (mut reader, mut used) = (BufReader::new(reader), Instant::now());
            while used.elapsed() < IDLE {
                if let Some(packet) = read(&mut reader, SILENCE).await? {
                    used = Instant::now();
                    arrivals.send(packet).await.ok();
                }
            }
            io::Result::Ok(())
        };
        let ended = tokio::select! {
            ended = until_idle => ended,
            ended = write_all(&mut writer, &mut unsent) => ended,
        };
        gateways = if ended.is_ok() { &own } else { &all };
    }
}

async fn first_to_answer(identity: &Identity, gateways: &[Peer]) -> Option<TlsStream<TcpStream>> {
    let mut tries = JoinSet::from_iter(gateways.iter().map(|&Peer { key, address }| {
        let connector = TlsConnector::from(Arc::new(tls::client(Some(identity), key)));
        async move {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            let mut stream = connector.connect(address.ip().into(), stream).await?;
            // Only its first frame shows that it has taken her key.
            read(&mut stream, CONNECTING_TIME).await.map(|_| stream)
        }
    }));
    loop {
        if let Ok(Ok(stream)) = tries.join_next().await? {
            return Some(stream);
        }
    }
}

impl AsyncUdpSocket for Tunnel {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.outgoing.try_send(Packet { node: mapped(transmit.destination), bytes: transmit.contents.into() }).ok();
        Ok(())
    }

    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        let Packet { node, bytes } = ready!(self.incoming.lock().poll_recv(cx)).ok_or(io::ErrorKind::BrokenPipe)?;
        let len = bytes.len().min(slots[0].len());
        slots[0][..len].copy_from_slice(&bytes[..len]);
        metas[0] = RecvMeta { addr: node.into(), len, stride: len, ecn: None, dst_ip: None };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok((Ipv6Addr::UNSPECIFIED, 0).into())
    }
}

#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
