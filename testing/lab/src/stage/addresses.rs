//! Loopback addresses for one run, which no other run on the machine has.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use anyhow::Context;

/// Every node listens on this port of its own address.
pub const NODE_PORT: u16 = 14_701;
pub const REGISTRY_PORT: u16 = 14_702;
pub const SERVICE_PORT: u16 = 14_703;
const CLAIM_PORT: u16 = 14_700;
const FIRST_WORKER_PORT: u16 = 14_710;

/// Runs take 127.1/16 to 127.127/16. Clients bind nothing, so all runs share the addresses above those.
///
/// A split run cannot choose its block, and holds only part of it while a host is down. So it draws from blocks that
/// a lone run never takes.
const LONE_BLOCKS: u8 = 63;
const SPLIT_BLOCKS: u8 = 64;
const FIRST_CLIENT: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 1);
/// The start of a block is for the Earths, one for each host.
pub const MOST_HOSTS: usize = 1_023;
pub const MOST_SERVERS: usize = (1 << 16) - MOST_HOSTS - 1;

/// One 127.N/16. It stays ours for as long as this value lives.
pub struct Block {
    base: u32,
    host: usize,
    _claim: Option<UdpSocket>,
}

impl Block {
    pub fn claim_any() -> anyhow::Result<Self> {
        let first = rand::random_range(0..LONE_BLOCKS);
        let mut blocks = (first..LONE_BLOCKS).chain(0..first);
        blocks.find_map(|block| Self::bind(block, 0).ok()).context("no loopback addresses are free")
    }

    /// The hosts of one run draw the same `lot`, and so agree on every address.
    pub fn claim(lot: u64, host: usize) -> io::Result<Self> {
        Self::bind(LONE_BLOCKS + (lot % u64::from(SPLIT_BLOCKS)) as u8, host)
    }

    /// For a run that opens no socket.
    pub fn unbound() -> Self {
        Self { base: Ipv4Addr::new(127, 1, 0, 0).to_bits(), host: 0, _claim: None }
    }

    fn bind(block: u8, host: usize) -> io::Result<Self> {
        let base = Ipv4Addr::new(127, 1 + block, 0, 0).to_bits();
        Ok(Self { base, host, _claim: Some(UdpSocket::bind((earth_ip(base, host), CLAIM_PORT))?) })
    }

    pub fn earth(&self) -> SocketAddrV4 {
        SocketAddrV4::new(earth_ip(self.base, self.host), FIRST_WORKER_PORT)
    }

    pub fn servers(&self) -> impl Iterator<Item = Ipv4Addr> + use<> {
        (self.base + 1 + MOST_HOSTS as u32..).take(MOST_SERVERS).map(Ipv4Addr::from_bits)
    }

    pub fn clients(&self) -> impl Iterator<Item = Ipv4Addr> + use<> {
        FIRST_CLIENT..Ipv4Addr::new(127, 255, 255, 255)
    }
}

fn earth_ip(base: u32, host: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(base + 1 + host as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_runs_get_different_addresses() {
        let (first, second) = (Block::claim_any().unwrap(), Block::claim_any().unwrap());
        let prefix = |ip: Ipv4Addr| ip.to_bits() >> 16;
        assert_ne!(prefix(*first.earth().ip()), prefix(*second.earth().ip()));
        assert!(first.servers().all(|ip| prefix(ip) == prefix(*first.earth().ip()) && ip != *first.earth().ip()));
    }

    #[test]
    fn a_lone_run_never_takes_a_split_run_s_addresses() {
        // No other run has so many hosts.
        let split: Vec<_> = (0..256).map(|lot| Block::claim(lot, MOST_HOSTS - 1).unwrap().base).collect();
        assert!(split.iter().all(|&base| base < FIRST_CLIENT.to_bits()));
        assert!((0..1_000).all(|_| !split.contains(&Block::claim_any().unwrap().base)));
    }
}
