//! How a relay asks the directory where it is seen from, and whether a node is listed at an address near its own.
//!
//! Both datagrams have fixed lengths, which no other of the registry's has. The reply is the shorter.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::{Stamp, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A node's neighbours are within this prefix of it: see [`Prefix::around`].
pub const NEIGHBOUR_BITS: u32 = 16;
/// How often a listed host may ask in vain about addresses beyond that, in this long.
const MISSES: u8 = 16;
const MISSES_IN: Duration = Duration::from_secs(60);
const INQUIRY_BYTES: usize = 96;
const REPLY_BYTES: usize = 80;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// Echoed in the reply, so that only someone on the path could forge one.
    pub nonce: u64,
    pub about: Option<SocketAddr>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub inquiry: Inquiry,
    /// Where the inquiry came from, which behind NAT is the router's address.
    pub seen_at: IpAddr,
    pub is_listed: bool,
}

/// The addresses that start with the same bits as one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Prefix(pub IpAddr, pub u32);

impl Prefix {
    /// Of this many bits in IPv4, and twice as many in IPv6.
    pub fn around(ip: IpAddr, bits: u32) -> Self {
        let ip = ip.to_canonical();
        Self(ip, if ip.is_ipv4() { bits } else { 2 * bits })
    }

    pub fn contains(self, ip: IpAddr) -> bool {
        match (self.0, ip.to_canonical()) {
            (IpAddr::V4(ours), IpAddr::V4(it)) => (ours.to_bits() ^ it.to_bits()).leading_zeros() >= self.1,
            (IpAddr::V6(ours), IpAddr::V6(it)) => (ours.to_bits() ^ it.to_bits()).leading_zeros() >= self.1,
            _ => false,
        }
    }
}

impl Inquiry {
    pub fn encode(&self) -> Vec<u8> {
        padded(self, INQUIRY_BYTES)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        unpadded(bytes, INQUIRY_BYTES)
    }

    /// Only its neighbours are told of a node, so that no stranger can search the Internet for the relays.
    pub fn reply(self, from: IpAddr, is_listed: impl FnOnce(SocketAddr) -> bool) -> Reply {
        let about = self.about.filter(|about| Prefix::around(from, NEIGHBOUR_BITS).contains(about.ip()));
        Reply { inquiry: self, seen_at: from, is_listed: about.is_some_and(is_listed) }
    }
}

/// A relay's links may reach beyond its neighbours. So a listed host is told of any node, but too seldom of none to search.
#[derive(Default)]
pub struct Discretion {
    since: Stamp,
    misses: HashMap<IpAddr, u8>,
}

impl Discretion {
    pub fn reply(
        &mut self,
        now: Stamp,
        inquiry: Inquiry,
        from: IpAddr,
        from_is_listed: bool,
        is_listed: impl Fn(SocketAddr) -> bool,
    ) -> Reply {
        if now >= self.since + MISSES_IN {
            *self = Self { since: now, misses: HashMap::new() };
        }
        let mut reply = inquiry.reply(from, &is_listed);
        let beyond = inquiry.about.filter(|about| !Prefix::around(from, NEIGHBOUR_BITS).contains(about.ip()));
        if let Some(about) = beyond.filter(|_| from_is_listed) {
            let misses = self.misses.entry(from).or_default();
            reply.is_listed = *misses < MISSES && is_listed(about);
            *misses = misses.saturating_add(u8::from(!reply.is_listed));
        }
        reply
    }
}

impl Reply {
    pub fn encode(&self) -> Vec<u8> {
        padded(self, REPLY_BYTES)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        unpadded(bytes, REPLY_BYTES)
    }
}

fn padded(message: &impl Serialize, length: usize) -> Vec<u8> {
    let mut bytes = codec::encode(message);
    bytes.resize(length, 0);
    bytes
}

fn unpadded<T: DeserializeOwned>(bytes: &[u8], length: usize) -> Option<T> {
    (bytes.len() == length).then(|| Some(codec::decode_prefix(bytes).ok()?.0))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_host_is_told_of_far_nodes_and_it_cannot_search_for_them() {
        let mut discretion = Discretion::default();
        let mut is_told = |minute: u32, from_is_listed, about: &str| {
            let (now, inquiry) =
                (Stamp::default() + MISSES_IN * minute, Inquiry { nonce: 0, about: about.parse().ok() });
            discretion.reply(now, inquiry, [192, 0, 2, 1].into(), from_is_listed, |it| it.port() == 7400).is_listed
        };
        assert!(!is_told(0, false, "203.0.113.1:7400") && (0..100).all(|_| is_told(0, true, "203.0.113.1:7400")));
        assert!((0..MISSES).all(|_| !is_told(0, true, "203.0.113.1:53")));
        assert!(!is_told(0, true, "203.0.113.1:7400") && is_told(0, true, "192.0.2.9:7400"));
        assert!(is_told(1, true, "203.0.113.1:7400"));
    }
}
