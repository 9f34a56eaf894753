//! Carries a test network's packets, by the seam that the lab uses, and loses or delays those of chosen nodes.
#![allow(dead_code, reason = "each test program uses a part")]

use std::collections::{HashMap, HashSet};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use alibi_net::seam::{Frame, Seam};

use crate::common::{Network, THIS_BUILD, echo_service, own_ip};

/// A node's other sockets send from an address that starts so, and ends with the node's port.
const OTHER_SOCKETS: u32 = 0x7fff_0000;
pub const MAST: u16 = 7301;
/// So far that even a busy machine answers too soon.
pub const SYDNEY: &str = "-33.9,151.2";

/// Adds a landmark that is surveyed in Sydney. Nothing delays its packets, so it is in Paris.
pub fn start_a_misplaced_mast(network: &mut Network) {
    let more = format!(
        "[[landmark]]\nsteady = true\nname = \"mast\"\naddress = \"{}\"\nplace = \"{SYDNEY}\"",
        network.address(MAST)
    );
    std::fs::write(network.path("more.toml"), more).unwrap();
    network.run(&["admin", "add", "more.toml"]).ok();
    network.start_node("relay-7301");
}

/// A network on a switch, with a reporter called `ana`.
pub fn start() -> (Network, Switch) {
    start_with(echo_service())
}

/// The same, with this server behind its service.
pub fn start_with(service: SocketAddr) -> (Network, Switch) {
    let mut network = Network::empty(own_ip(), THIS_BUILD.into());
    let switch = Switch::start(network.ip);
    let (seams, faults) = (switch.clone(), network.path("faults"));
    network.environment = Box::new(move |arguments| {
        let home = arguments.iter().skip_while(|word| **word != "--home").nth(1);
        let port = home.and_then(|home| home.rsplit('-').next()?.parse().ok()).unwrap_or(0);
        let faults = format!("{}-{port}", faults.display());
        vec![(alibi_net::seam::VARIABLE, seams.seam(port).to_string()), ("ALIBI_DISK_FAULTS", faults)]
    });
    let network = network.found(&format!("services.echo.address = \"{service}\""));
    network.join("ana");
    (network, switch)
}

impl Network {
    /// Starts a node in a new boot of its machine, in which it stays through later starts.
    pub fn boot(&mut self, name: &str) {
        self.renew(name, alibi_survey::REBOOTS_VARIABLE);
        self.start_node(name);
    }

    /// The same, on another machine that has the first one's address.
    pub fn boot_another_machine(&mut self, name: &str) {
        self.renew(name, alibi_survey::MACHINE_VARIABLE);
        self.boot(name);
    }

    fn renew(&mut self, name: &str, variable: &'static str) {
        let (home, boot) = (self.home_of(name).display().to_string(), rand::random::<u64>().to_string());
        let before = std::mem::replace(&mut self.environment, Box::new(|_| Vec::new()));
        self.environment = Box::new(move |arguments| {
            let own = arguments.contains(&&*home).then(|| (variable, boot.clone()));
            before(arguments).into_iter().chain(own).collect()
        });
    }
}

/// Nodes go by their ports.
#[derive(Clone)]
pub struct Switch {
    pub address: SocketAddrV4,
    socket: Arc<UdpSocket>,
    cuts: Arc<Mutex<HashSet<(u16, u16)>>>,
    delays: Arc<Mutex<HashMap<u16, Duration>>>,
}

impl Switch {
    pub fn start(ip: Ipv4Addr) -> Self {
        let socket = Arc::new(UdpSocket::bind((ip, 0)).unwrap());
        let SocketAddr::V4(address) = socket.local_addr().unwrap() else { unreachable!() };
        let switch = Self { address, socket: socket.clone(), cuts: Arc::default(), delays: Arc::default() };
        let Self { cuts, delays, .. } = switch.clone();
        thread::spawn(move || {
            let mut datagram = vec![0; 1 << 16];
            while let Ok(length) = socket.recv(&mut datagram) {
                let mut frames = &datagram[..length];
                while let Some((frame, _, rest)) = Frame::read(frames) {
                    if !cuts.lock().unwrap().contains(&(node_at(frame.from), node_at(frame.to))) {
                        let (socket, bytes) = (socket.clone(), frames[..frames.len() - rest.len()].to_vec());
                        let send = move || drop(socket.send_to(&bytes, frame.to));
                        match delays.lock().unwrap().get(&node_at(frame.from)).filter(|delay| !delay.is_zero()) {
                            Some(&delay) => drop(thread::spawn(move || (thread::sleep(delay), send()))),
                            None => send(),
                        }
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

    /// Sets how long what a node sends is held.
    pub fn delay(&self, node: u16, ms: u64) {
        self.delays.lock().unwrap().insert(node, Duration::from_millis(ms));
    }

    /// Steps a running node's wall clock. The order waits in its socket, ahead of any packet that is sent afterwards.
    pub fn step_date(&self, node: u16, days: i64) {
        self.tell(Frame::clock(SocketAddrV4::new(*self.address.ip(), node), days * 86_400_000, 0, 0));
    }

    /// Stops a running node's clocks for a while, and leaves no other trace.
    pub fn stop_clocks(&self, node: u16, ms: u16) {
        self.tell(Frame::clock(SocketAddrV4::new(*self.address.ip(), node), 0, 0, ms));
    }

    /// Shows a running node that its machine has slept for a second.
    pub fn suspend(&self, node: u16) {
        self.tell(Frame::suspend(SocketAddrV4::new(*self.address.ip(), node), 1_000_000_000));
    }

    fn tell(&self, frame: Frame) {
        let mut datagram = Vec::new();
        frame.write(&[], &mut datagram);
        self.socket.send_to(&datagram, frame.to).unwrap();
    }

    pub fn mend(&self, from: u16, to: u16) {
        self.cuts.lock().unwrap().remove(&(from, to));
    }

    pub fn heal(&self) {
        self.cuts.lock().unwrap().clear();
    }
}

fn node_at(address: SocketAddrV4) -> u16 {
    address.ip().to_bits().checked_sub(OTHER_SOCKETS).map_or(address.port(), |port| port as u16)
}
