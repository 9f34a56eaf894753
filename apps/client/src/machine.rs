//! What this machine can tell about whether it has moved.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use alibi_protocol::Contacts;
use rustix::net::sockopt;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Link;
use crate::routes::{Tables, lasting};

/// How long a router gets to say its hardware address, in so many looks so far apart.
const ROUTER_WAIT: (u32, Duration) = (60, Duration::from_millis(25));
/// Stands for the whole of IPv6's Internet, in asking for a route.
const ANY_IPV6: SocketAddr = SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2000, 0, 0, 0, 0, 0, 0, 1)), 1);

/// Where to ask [`link`] about: this relay, unless the machine has no route to it and has one over IPv6.
pub fn toward(relay: SocketAddr) -> SocketAddr {
    [relay, ANY_IPV6].into_iter().find(|&address| source(address).is_some()).unwrap_or(relay)
}

/// The network on which packets to `relay` would leave. Nothing is sent.
pub fn link(relay: SocketAddr) -> io::Result<Link> {
    Ok(Tables::read()?.link(source(relay)))
}

/// The network by which to recognise this place later. The kernel knows a router only once a packet has passed it, so
/// if need be this sends an empty one toward a volunteer, which the router drops.
pub fn settled_link(contacts: &Contacts) -> io::Result<Link> {
    let Some(relay) = contacts.an_address().map(toward) else { return Ok(Link::default()) };
    let mut seen = link(relay)?;
    if seen.router.is_none() && !seen.is_local() && Tables::read()?.has_router() {
        let mut volunteers = contacts.volunteers.iter().map(|(volunteer, _)| volunteer.address);
        send_one_hop(volunteers.find(|it| it.is_ipv6() == relay.is_ipv6()).unwrap_or(relay)).ok();
        for _ in 0..ROUTER_WAIT.0 {
            std::thread::sleep(ROUTER_WAIT.1);
            seen = link(relay)?;
            if seen.router.is_some() {
                break;
            }
        }
    }
    if seen.is_tunnelled() {
        await_routers()?;
        seen = link(relay)?;
    }
    Ok(seen)
}

/// As [`link`], once the kernel has asked again for any router of `home` that it has forgotten.
pub fn link_against(relay: SocketAddr, home: &Link) -> io::Result<Link> {
    let seen = link(relay)?;
    if home.is_tunnelled() && home.is_missed_in(&seen) && home.is_routed_as(&seen) {
        return await_routers().and_then(|()| link(relay));
    }
    Ok(seen)
}

/// Has the kernel ask for each router that it does not know, and returns those.
pub fn ask_for_routers() -> io::Result<Vec<SocketAddr>> {
    Ok(Tables::read()?.unknown_routers().into_iter().filter(|&it| send_one_hop(it).is_ok()).collect())
}

/// A VPN may leave by any router, and one that shows only later cannot be told from another network's.
fn await_routers() -> io::Result<()> {
    let asked = ask_for_routers()?;
    for _ in 0..ROUTER_WAIT.0 {
        if !Tables::read()?.unknown_routers().iter().any(|router| asked.contains(router)) {
            break;
        }
        std::thread::sleep(ROUTER_WAIT.1);
    }
    Ok(())
}

fn send_one_hop(to: SocketAddr) -> io::Result<usize> {
    let socket = connect(to)?;
    if to.is_ipv6() {
        sockopt::set_ipv6_unicast_hops(&socket, Some(1))?
    } else {
        socket.set_ttl(1)?
    }
    socket.send(&[])
}

fn connect(relay: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((alibi_net::udp::every_address(relay), 0))?;
    socket.connect(relay).map(|()| socket)
}

fn source(relay: SocketAddr) -> Option<IpAddr> {
    Some(lasting(connect(relay).ok()?.local_addr().ok()?.ip()))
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
        let boot = alibi_net::clock::boot_id()?;
        Ok(Self { boot, up_s, asleep_s: up_s.saturating_sub(awake_s), raw_s: Some(raw_s) })
    }

    /// At least the time that has passed, unless the machine was restarted, and the part known to have been spent asleep.
    pub fn since(&self, earlier: &Self) -> (Option<Duration>, Duration) {
        if self.boot != earlier.boot {
            return (None, Duration::from_secs(self.asleep_s));
        }
        let since = |now: u64, then| Duration::from_secs(now.saturating_sub(then));
        let asleep = since(self.asleep_s, earlier.asleep_s);
        let unslewed = self.raw_s.zip(earlier.raw_s).map_or(Duration::ZERO, |(now, then)| since(now, then) + asleep);
        (Some(since(self.up_s, earlier.up_s).max(unslewed) + ROUNDING), asleep)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_slew_takes_nothing_from_a_positions_age() {
        let at = |up_s, asleep_s, raw_s| Uptime { boot: "one".into(), up_s, asleep_s, raw_s: Some(raw_s) };
        assert!(at(920 + 200, 200, 1_000).since(&at(0, 0, 0)).0 >= Some(Duration::from_secs(1_200)));
    }
}
