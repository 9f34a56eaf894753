//! A reporter's own connection, which loses packets and can be cut. Her program reaches it through the lab's seam.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use alibi_net::seam::{Frame, Seam, VARIABLE};
use tokio::net::UdpSocket;
use tokio::runtime::Runtime;

/// 0.5%, each way.
const LOSE_EVERY: u64 = 200;

pub struct Link {
    seam: Seam,
    state: Arc<State>,
    _runtime: Runtime,
}

#[derive(Default)]
struct State {
    is_cut: AtomicBool,
    /// A cut ends as a packet leaves for this address.
    mends_for: OnceLock<SocketAddr>,
    /// Up, and down.
    offered: [AtomicU64; 2],
    lost: AtomicU64,
}

impl State {
    fn passes(&self, way: usize) -> bool {
        let is_lost =
            self.is_cut.load(SeqCst) || (self.offered[way].fetch_add(1, SeqCst) + 1).is_multiple_of(LOSE_EVERY);
        self.lost.fetch_add(is_lost.into(), SeqCst);
        !is_lost
    }
}

impl Link {
    pub fn start() -> Self {
        let (runtime, state) = (Runtime::new().unwrap(), Arc::<State>::default());
        let near = runtime.block_on(bind());
        let seam = Seam { earth: v4(near.local_addr().unwrap()), workers: 1, own: Ipv4Addr::LOCALHOST };
        runtime.spawn(carry_up(near, state.clone()));
        Self { seam, state, _runtime: runtime }
    }

    pub fn attach<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.env(VARIABLE, self.seam.to_string())
    }

    pub fn cut(&self, is_cut: bool) {
        self.state.is_cut.store(is_cut, SeqCst);
    }

    pub fn mend_for(&self, address: SocketAddr) {
        self.state.mends_for.set(address).unwrap();
    }

    pub fn lost(&self) -> u64 {
        self.state.lost.load(SeqCst)
    }
}

async fn bind() -> Arc<UdpSocket> {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20).unwrap();
    socket.into()
}

fn v4(address: SocketAddr) -> SocketAddrV4 {
    let SocketAddr::V4(address) = address else { panic!("loopback is IPv4") };
    address
}

async fn carry_up(near: Arc<UdpSocket>, state: Arc<State>) {
    let (mut far_ends, mut buffer) = (HashMap::<SocketAddr, Arc<UdpSocket>>::new(), vec![0; 1 << 16]);
    while let Ok((length, hers)) = near.recv_from(&mut buffer).await {
        let mut rest = &buffer[..length];
        while let Some((frame, packet, after)) = Frame::read(rest) {
            let far = match far_ends.get(&hers) {
                Some(far) => far,
                None => {
                    let far = bind().await;
                    tokio::spawn(carry_down(far.clone(), near.clone(), hers, frame, state.clone()));
                    far_ends.entry(hers).or_insert(far)
                }
            };
            state.is_cut.fetch_and(state.mends_for.get() != Some(&frame.to.into()), SeqCst);
            if state.passes(0) {
                far.send_to(packet, frame.to).await.ok();
            }
            rest = after;
        }
    }
}

async fn carry_down(far: Arc<UdpSocket>, near: Arc<UdpSocket>, hers: SocketAddr, first: Frame, state: Arc<State>) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok((length, from)) = far.recv_from(&mut buffer).await {
        if state.passes(1) {
            let mut framed = Vec::new();
            Frame { from: v4(from), to: first.from, ..first }.write(&buffer[..length], &mut framed);
            near.send_to(&framed, hers).await.ok();
        }
    }
}
