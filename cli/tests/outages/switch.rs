//! Carries a test network's packets, by the seam that the lab uses, and loses those between chosen nodes.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::{Arc, Mutex};

use alibi_net::seam::{Frame, Seam};

/// A node's other sockets send from an address that starts so, and ends with the node's port.
const OTHER_SOCKETS: u32 = 0x7fff_0000;

/// Nodes go by their ports.
#[derive(Clone)]
pub struct Switch {
    address: SocketAddrV4,
    cuts: Arc<Mutex<HashSet<(u16, u16)>>>,
}

impl Switch {
    pub fn start(ip: Ipv4Addr) -> Self {
        let socket = UdpSocket::bind((ip, 0)).unwrap();
        let SocketAddr::V4(address) = socket.local_addr().unwrap() else { unreachable!() };
        let switch = Self { address, cuts: Arc::default() };
        let cuts = switch.cuts.clone();
        std::thread::spawn(move || {
            let mut datagram = vec![0; 1 << 16];
            while let Ok(length) = socket.recv(&mut datagram) {
                let mut frames = &datagram[..length];
                while let Some((frame, _, rest)) = Frame::read(frames) {
                    if !cuts.lock().unwrap().contains(&(node_at(frame.from), node_at(frame.to))) {
                        socket.send_to(&frames[..frames.len() - rest.len()], frame.to).ok();
                    }
                    frames = rest;
                }
            }
        });
        switch
    }

    /// For the node with this port, or for a command with 0.
    pub fn seam(&self, node: u16) -> Seam {
        Seam { earth: self.address, workers: 1, own: Ipv4Addr::from_bits(OTHER_SOCKETS + u32::from(node.max(1))) }
    }

    /// Loses what these nodes send to those.
    pub fn cut(&self, from: &[u16], to: &[u16]) {
        self.cuts.lock().unwrap().extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
    }

    pub fn heal(&self) {
        self.cuts.lock().unwrap().clear();
    }
}

fn node_at(address: SocketAddrV4) -> u16 {
    address.ip().to_bits().checked_sub(OTHER_SOCKETS).map_or(address.port(), |port| port as u16)
}
