//! A stand-in for the links between replicas, which can be cut: each replica is reached through a forwarder.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::UdpSocket;

/// The real addresses whose packets are lost.
#[derive(Clone, Default)]
pub struct Cuts(Arc<Mutex<Lost>>);

#[derive(Default)]
struct Lost {
    from: HashSet<SocketAddr>,
    to: HashSet<SocketAddr>,
}

impl Cuts {
    /// With `one_way`, the node can still send.
    pub fn cut(&self, node: SocketAddr, one_way: bool) {
        let mut lost = self.0.lock();
        lost.to.insert(node);
        if !one_way {
            lost.from.insert(node);
        }
    }

    pub fn heal(&self, node: SocketAddr) {
        let mut lost = self.0.lock();
        lost.to.remove(&node);
        lost.from.remove(&node);
    }

    fn passes(&self, from: SocketAddr, to: SocketAddr) -> bool {
        let lost = self.0.lock();
        !lost.from.contains(&from) && !lost.to.contains(&to)
    }

    /// Returns an address that leads to `real`.
    pub async fn forward(&self, real: SocketAddr) -> SocketAddr {
        let (front, cuts) = (bind().await, self.clone());
        let address = front.local_addr().unwrap();
        tokio::spawn(async move {
            let (mut backs, mut packet) = (HashMap::new(), [0; 2048]);
            while let Ok((len, caller)) = front.recv_from(&mut packet).await {
                if let Entry::Vacant(slot) = backs.entry(caller) {
                    let back = bind().await;
                    tokio::spawn(cuts.clone().carry_replies(back.clone(), front.clone(), caller));
                    slot.insert(back);
                }
                if cuts.passes(caller, real) {
                    let _ = backs[&caller].send_to(&packet[..len], real).await;
                }
            }
        });
        address
    }

    async fn carry_replies(self, back: Arc<UdpSocket>, front: Arc<UdpSocket>, caller: SocketAddr) {
        let mut packet = [0; 2048];
        while let Ok((len, real)) = back.recv_from(&mut packet).await {
            if self.passes(real, caller) {
                let _ = front.send_to(&packet[..len], caller).await;
            }
        }
    }
}

async fn bind() -> Arc<UdpSocket> {
    Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap())
}
