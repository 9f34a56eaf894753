//! What this machine can tell about whether it has moved.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use alibi_base::Private;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Link;

/// Stands for the whole of IPv6's Internet, in asking for a route.
const ANY_IPV6: SocketAddr = SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2000, 0, 0, 0, 0, 0, 0, 1)), 1);

/// Where to ask [`link`] about: this relay, unless the machine has no route to it and has one over IPv6.
pub fn toward(relay: SocketAddr) -> SocketAddr {
    [relay, ANY_IPV6].into_iter().find(|&address| source(address).is_some()).unwrap_or(relay)
}

/// The network on which packets to `relay` would leave. Nothing is sent.
pub fn link(relay: SocketAddr) -> Link {
    let read = |path: &str| std::fs::read_to_string(path).unwrap_or_default();
    // A tunnel's hardware address is a blank line.
    let is_tunnel = |device: &str| read(&format!("/sys/class/net/{device}/address")) == "\n";
    let router = router(&read("/proc/net/route"), &read("/proc/net/arp"), is_tunnel);
    Link { source: source(relay).map(Private), router: router.map(Private) }
}

fn source(relay: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind((alibi_net::udp::every_address(relay), 0)).ok()?;
    socket.connect(relay).ok()?;
    Some(match socket.local_addr().ok()?.ip() {
        // The lower half of an IPv6 address changes daily, for privacy.
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    })
}

/// The hardware address of the router, from the kernel's route and neighbour tables.
///
/// A VPN's routes say nothing of the place. The router is behind the default route that the VPN covers up, or else
/// behind the route to the VPN's own server.
fn router(routes: &str, neighbours: &str, is_tunnel: impl Fn(&str) -> bool) -> Option<[u8; 6]> {
    fn rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
        table.lines().map(|line| line.split_whitespace().collect())
    }
    let gateways = rows(routes).filter_map(|row| match row[..] {
        [device, _, gateway, _, _, _, _, mask, ..] => {
            let gateway =
                u32::from_str_radix(gateway, 16).ok().filter(|&gateway| gateway != 0 && !is_tunnel(device))?;
            Some((mask != "00000000", gateway))
        }
        _ => None,
    });
    let (_, gateway) = gateways.min_by_key(|&(is_narrower, _)| is_narrower)?;
    let gateway = Ipv4Addr::from(gateway.to_ne_bytes()).to_string();
    let known = rows(neighbours).find_map(|row| match row[..] {
        [address, _, _, hardware, ..] if address == gateway => {
            alibi_base::codec::from_hex(&hardware.replace(':', "")).ok()
        }
        _ => None,
    });
    known.filter(|&hardware| hardware != [0; 6])
}

/// The most that whole seconds can hide of an interval.
const ROUNDING: Duration = Duration::from_secs(3);

/// A moment that another program can compare with its own, whatever the wall clock did between them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Uptime {
    /// New at each boot.
    pub boot: String,
    pub up_s: u64,
    /// The part of `up_s` that the machine was suspended.
    pub asleep_s: u64,
    /// The rest, by the clock that nothing slews. Releases before 0.4.0 did not store it.
    pub raw_s: Option<u64>,
}

impl Uptime {
    pub fn now() -> std::io::Result<Self> {
        // A time daemon slews these two clocks alike, so they differ by the suspends alone.
        let [awake_s, up_s, raw_s] = [ClockId::Monotonic, ClockId::Boottime, ClockId::MonotonicRaw]
            .map(|clock| clock_gettime(clock).tv_sec as u64);
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned();
        Ok(Self { boot, up_s, asleep_s: up_s.saturating_sub(awake_s), raw_s: Some(raw_s) })
    }

    /// At least the time that has passed, and the part of it spent asleep, or `None` if the machine was restarted.
    pub fn since(&self, earlier: &Self) -> Option<(Duration, Duration)> {
        let since = |now: u64, then| Duration::from_secs(now.saturating_sub(then));
        let asleep = since(self.asleep_s, earlier.asleep_s);
        let unslewed = self.raw_s.zip(earlier.raw_s).map_or(Duration::ZERO, |(now, then)| since(now, then) + asleep);
        (self.boot == earlier.boot).then(|| (since(self.up_s, earlier.up_s).max(unslewed) + ROUNDING, asleep))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(device: &str, to: [u8; 4], via: [u8; 4], mask: [u8; 4]) -> String {
        let [to, via, mask] = [to, via, mask].map(u32::from_ne_bytes);
        format!("{device} {to:08X} {via:08X} 0003 0 0 0 {mask:08X} 0 0 0\n")
    }

    #[test]
    fn the_router_is_found_behind_any_vpn_once_its_address_is_resolved() {
        let (home, vpn, half) = ([192, 168, 1, 1], [10, 8, 0, 1], [128, 0, 0, 0]);
        let (plain, server) = (route("wlan0", [0; 4], home, [0; 4]), route("wlan0", [203, 0, 113, 9], home, [255; 4]));
        let neighbours = |hardware| format!("IP HW Flags HW\n192.168.1.1 0x1 0x2 {hardware} * wlan0\n");
        for routes in [
            route("wg0", [0; 4], [0; 4], [0; 4]) + &plain,
            route("tun0", [0; 4], vpn, half) + &plain + &route("tun0", half, vpn, half),
            route("tap0", [0; 4], vpn, half) + &plain,
            route("tun0", [0; 4], vpn, [0; 4]) + &server,
        ] {
            let found = |hardware| router(&routes, &neighbours(hardware), |device| device == "tun0");
            assert_eq!(found("0a:00:00:00:00:ff"), Some([10, 0, 0, 0, 0, 255]), "{routes}");
            assert_eq!(found("00:00:00:00:00:00"), None);
        }
    }

    #[test]
    fn a_slow_slew_takes_nothing_from_a_positions_age() {
        let at = |up_s, asleep_s, raw_s| Uptime { boot: "one".into(), up_s, asleep_s, raw_s: Some(raw_s) };
        assert!(at(920 + 200, 200, 1_000).since(&at(0, 0, 0)).unwrap().0 >= Duration::from_secs(1_200));
    }
}
