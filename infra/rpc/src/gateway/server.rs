//! The gateway's side. It serves only keys that it knows, and sends only to nodes that it knows.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, PublicKey};
use alibi_net::seam::Seam;
use alibi_net::{tls, udp};
use parking_lot::Mutex;
use rustls::CertificateError;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::{BEAT, LONGEST_PACKET, Packet, WAITING_PACKETS, mapped, read, write_all};

/// At each port. One more ends the oldest, so that strangers who say nothing keep nobody out.
const HANDSHAKES: usize = 64;
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
/// Each takes two descriptors.
const TUNNELS: usize = 128;
const SILENCE: Duration = Duration::from_secs(15);

type Check<T> = Arc<dyn Fn(&T) -> bool + Send + Sync>;

#[derive(Clone)]
pub struct Gateway {
    acceptor: TlsAcceptor,
    admits: Check<PublicKey>,
    is_node: Check<SocketAddr>,
    places: Arc<Semaphore>,
}

impl Gateway {
    /// A key that it no longer `admits` loses its tunnels within a second or two.
    pub fn new(
        identity: &Identity,
        admits: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
        is_node: impl Fn(&SocketAddr) -> bool + Send + Sync + 'static,
    ) -> Self {
        let admits: Check<PublicKey> = Arc::new(admits);
        let (check, refusal) = (admits.clone(), CertificateError::ApplicationVerificationFailure);
        let config = tls::server(identity, Some(Box::new(move |key| check(key).then_some(()).ok_or(refusal.clone()))));
        let places = Semaphore::new(TUNNELS).into();
        Self { acceptor: Arc::new(config).into(), admits, is_node: Arc::new(is_node), places }
    }

    /// Whether a node at this address has use for one. No network blocks loopback, and nothing may go around the lab's Earth.
    pub fn is_of_use(address: SocketAddr) -> bool {
        !address.ip().is_loopback() && Seam::current().is_none()
    }

    /// Serves a port for ever.
    pub async fn serve(self, listener: TcpListener) {
        let (mut handshakes, mut tunnels) = (std::collections::VecDeque::new(), JoinSet::new());
        let mut opened = JoinSet::new();
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((stream, _)) => {
                        stream.set_nodelay(true).ok();
                        handshakes.push_back(opened.spawn(timeout(HANDSHAKE_TIME, self.acceptor.accept(stream))));
                        handshakes.retain(|it| !it.is_finished());
                        handshakes.drain(..handshakes.len().saturating_sub(HANDSHAKES)).for_each(|it| it.abort());
                    }
                    Err(_) => sleep(BEAT).await,
                },
                Some(handshake) = opened.join_next() => if let Ok(Ok(Ok(stream))) = handshake {
                    tunnels.spawn(self.clone().carry(stream));
                },
                Some(_) = tunnels.join_next() => {}
            }
        }
    }

    async fn carry(self, stream: TlsStream<TcpStream>) -> io::Result<()> {
        let _place = self.places.try_acquire().map_err(io::Error::other)?;
        let (socket, session) = stream.get_ref();
        let key = session.peer_certificates().and_then(<[_]>::first).and_then(tls::parse);
        let (key, own) = (key.ok_or(io::ErrorKind::InvalidData)?, socket.local_addr()?.ip().to_canonical());
        let socket = udp::open((own, 0).into(), false)?;
        socket.set_nonblocking(true)?;
        let (socket, called) = (UdpSocket::from_std(socket)?, Mutex::new(HashSet::new()));
        let ((reader, mut writer), (back, mut answers)) = (tokio::io::split(stream), mpsc::channel(WAITING_PACKETS));
        let outward = async {
            let (mut reader, mut checked) = (BufReader::new(reader), Instant::now());
            loop {
                let packet = read(&mut reader, SILENCE).await?;
                if checked.elapsed() > BEAT {
                    (self.admits)(&key).then_some(()).ok_or(io::ErrorKind::PermissionDenied)?;
                    checked = Instant::now();
                }
                let Some(Packet { node, bytes }) = packet else { continue };
                let to = SocketAddr::new(node.ip().to_canonical(), node.port());
                let is_known = called.lock().contains(&node);
                if is_known || (self.is_node)(&to) {
                    called.lock().insert(node);
                    socket.send_to(&bytes, to).await.ok();
                }
            }
        };
        let inward = async {
            let mut bytes = [0; LONGEST_PACKET];
            loop {
                let (length, from) = socket.recv_from(&mut bytes).await?;
                if called.lock().contains(&mapped(from)) {
                    back.try_send(Packet { node: mapped(from), bytes: bytes[..length].into() }).ok();
                }
            }
        };
        tokio::select! {
            ended = outward => ended,
            ended = inward => ended,
            ended = write_all(&mut writer, &mut answers) => ended,
        }
    }
}
