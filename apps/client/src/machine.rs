//! What this machine can tell about whether it has moved.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Link;

/// The network on which packets to `relay` would leave. Nothing is sent.
pub fn link(relay: SocketAddr) -> Link {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    Link { source: source(relay), router: router(&read("/proc/net/route"), &read("/proc/net/arp")) }
}

/// The address that stands for all of this machine's, in `peer`'s family.
pub fn wildcard(peer: SocketAddr) -> SocketAddr {
    (if peer.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() }, 0).into()
}

fn source(relay: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind(wildcard(relay)).ok()?;
    socket.connect(relay).ok()?;
    Some(match socket.local_addr().ok()?.ip() {
        // The lower half of an IPv6 address changes daily, for privacy.
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    })
}

/// The hardware address of the first default gateway, from the kernel's route and neighbour tables.
fn router(routes: &str, neighbours: &str) -> Option<[u8; 6]> {
    fn rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
        table.lines().map(|line| line.split_whitespace().collect())
    }
    let gateway = rows(routes).find_map(|row| match row[..] {
        [_, "00000000", gateway, ..] => u32::from_str_radix(gateway, 16).ok().filter(|&gateway| gateway != 0),
        _ => None,
    })?;
    let gateway = Ipv4Addr::from(gateway.to_ne_bytes()).to_string();
    let known = rows(neighbours).find_map(|row| match row[..] {
        [address, _, _, hardware, ..] if address == gateway => {
            alibi_base::codec::from_hex(&hardware.replace(':', "")).ok()
        }
        _ => None,
    });
    known.filter(|&hardware| hardware != [0; 6])
}

/// A moment that another program can compare with its own, whatever the wall clock did between them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Uptime {
    /// New at each boot.
    pub boot: String,
    pub up_s: u64,
    /// The part of `up_s` that the machine was suspended.
    pub asleep_s: u64,
}

impl Uptime {
    pub fn now() -> std::io::Result<Self> {
        // A time daemon slews these two clocks alike, so they differ by the suspends alone.
        let [awake_s, up_s] = [ClockId::Monotonic, ClockId::Boottime].map(|clock| clock_gettime(clock).tv_sec as u64);
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned();
        Ok(Self { boot, up_s, asleep_s: up_s.saturating_sub(awake_s) })
    }

    /// The time that has passed and the part of it spent asleep, or `None` if the machine was restarted.
    pub fn since(&self, earlier: &Self) -> Option<(Duration, Duration)> {
        let since = |now: u64, then| Duration::from_secs(now.saturating_sub(then));
        (self.boot == earlier.boot).then(|| (since(self.up_s, earlier.up_s), since(self.asleep_s, earlier.asleep_s)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_router_is_the_default_gateway_once_its_address_is_resolved() {
        let gateway = format!("{:08X}", u32::from_ne_bytes([192, 168, 1, 1]));
        let routes = format!("Iface Destination Gateway\nwg0 00000000 00000000 1\nwlan0 00000000 {gateway} 3\n");
        let neighbours = |hardware| format!("IP HW Flags HW\n192.168.1.1 0x1 0x2 {hardware} * wlan0\n");
        assert_eq!(router(&routes, &neighbours("0a:00:00:00:00:ff")), Some([10, 0, 0, 0, 0, 255]));
        assert_eq!(router(&routes, &neighbours("00:00:00:00:00:00")), None);
    }
}
