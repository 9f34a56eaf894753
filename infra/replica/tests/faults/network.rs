//! Links that have a delay and can be cut: each replica is reached through a forwarder.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// A packet on its way: when it is due, the socket that it leaves by, and where it goes.
type Flight = (Instant, Arc<UdpSocket>, SocketAddr, Vec<u8>);

#[derive(Clone)]
pub struct Links {
    one_way: Duration,
    /// What is added on the way to these real addresses.
    further: Arc<Mutex<HashMap<SocketAddr, Duration>>>,
    lost: Arc<Mutex<Lost>>,
}

/// The real addresses whose packets are lost.
#[derive(Default)]
struct Lost {
    from: HashSet<SocketAddr>,
    to: HashSet<SocketAddr>,
    /// Those that no call reaches, although their own calls get replies.
    unlisted: HashSet<SocketAddr>,
    /// From the first port to the second.
    between: HashSet<(u16, u16)>,
}

impl Links {
    pub fn new(one_way: Duration) -> Self {
        Self { one_way, further: Arc::default(), lost: Arc::default() }
    }

    pub fn lengthen(&self, to: SocketAddr, by: Duration) {
        self.further.lock().insert(to, by);
    }

    /// With `one_way`, the node can still send.
    pub fn cut(&self, node: SocketAddr, one_way: bool) {
        let mut lost = self.lost.lock();
        lost.to.insert(node);
        if !one_way {
            lost.from.insert(node);
        }
    }

    pub fn unlist(&self, node: SocketAddr) {
        self.lost.lock().unlisted.insert(node);
    }

    pub fn cut_link(&self, from: SocketAddr, to: SocketAddr) {
        self.lost.lock().between.insert((from.port(), to.port()));
    }

    pub fn heal(&self, node: SocketAddr) {
        let mut lost = self.lost.lock();
        lost.to.remove(&node);
        lost.unlisted.remove(&node);
        lost.from.remove(&node);
        lost.between.retain(|&(from, to)| ![from, to].contains(&node.port()));
    }

    /// Returns an address that leads to `real`.
    pub async fn forward(&self, real: SocketAddr) -> SocketAddr {
        let (front, links, flights) = (bind().await, self.clone(), deliver());
        let address = front.local_addr().unwrap();
        tokio::spawn(async move {
            let (mut backs, mut packet) = (HashMap::new(), [0; 2048]);
            while let Ok((len, caller)) = front.recv_from(&mut packet).await {
                if let Entry::Vacant(slot) = backs.entry(caller) {
                    let back = slot.insert(bind().await).clone();
                    tokio::spawn(links.clone().carry_replies(back, front.clone(), caller));
                }
                if let Some(due) = links.due(caller, real).filter(|_| !links.lost.lock().unlisted.contains(&real)) {
                    let _ = flights.send((due, backs[&caller].clone(), real, packet[..len].into()));
                }
            }
        });
        address
    }

    async fn carry_replies(self, back: Arc<UdpSocket>, front: Arc<UdpSocket>, caller: SocketAddr) {
        let (flights, mut packet) = (deliver(), [0; 2048]);
        while let Ok((len, real)) = back.recv_from(&mut packet).await {
            if let Some(due) = self.due(real, caller) {
                let _ = flights.send((due, front.clone(), caller, packet[..len].into()));
            }
        }
    }

    fn due(&self, from: SocketAddr, to: SocketAddr) -> Option<Instant> {
        let lost = self.lost.lock();
        let is_lost =
            lost.from.contains(&from) || lost.to.contains(&to) || lost.between.contains(&(from.port(), to.port()));
        (!is_lost).then(|| Instant::now() + self.one_way + self.further.lock().get(&to).copied().unwrap_or_default())
    }
}

fn deliver() -> mpsc::UnboundedSender<Flight> {
    let (sender, mut flights) = mpsc::unbounded_channel::<Flight>();
    tokio::spawn(async move {
        while let Some((due, socket, to, packet)) = flights.recv().await {
            if due > Instant::now() {
                tokio::time::sleep_until(due).await;
            }
            let _ = socket.send_to(&packet, to).await;
        }
    });
    sender
}

async fn bind() -> Arc<UdpSocket> {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20).unwrap();
    Arc::new(socket)
}
