//! The web exit: streams to sites that the bureau does not list.
//!
//! A name is looked up once, here. Only its global addresses are tried, so nothing that a name's owner answers can turn
//! the exit on the bureau's own machines, or on any other that the network knows as the cooperative's.

mod route;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_protocol::service::Failure;
use alibi_records::roster::Role;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Config;
use crate::backend::Backend;
use crate::connecting::connect;

const LOOK_UP_TIME: Duration = Duration::from_secs(10);
/// Each holds a thread until its name's servers answer, and the endpoint needs its other threads.
static LOOK_UPS: Semaphore = Semaphore::const_new(256);
/// So one page full of dead names holds up nobody else.
const LOOK_UPS_EACH: usize = 16;

/// IANA's special-purpose blocks, with multicast and the reserved block.
const SPECIAL_V4: [([u8; 4], u32); 15] = [
    ([0, 0, 0, 0], 8),
    ([10, 0, 0, 0], 8),
    ([100, 64, 0, 0], 10),
    ([127, 0, 0, 0], 8),
    ([169, 254, 0, 0], 16),
    ([172, 16, 0, 0], 12),
    ([192, 0, 0, 0], 24),
    ([192, 0, 2, 0], 24),
    ([192, 88, 99, 0], 24),
    ([192, 168, 0, 0], 16),
    ([198, 18, 0, 0], 15),
    ([198, 51, 100, 0], 24),
    ([203, 0, 113, 0], 24),
    ([224, 0, 0, 0], 3),
    // It looks global, but on Azure it is the machine's own host.
    ([168, 63, 129, 16], 32),
];
/// Those within `2000::/3`: Teredo and other protocols', 6to4's, and two for documentation.
const SPECIAL_V6: [([u16; 2], u32); 4] =
    [([0x2001, 0], 23), ([0x2002, 0], 16), ([0x2001, 0xdb8], 32), ([0x3fff, 0], 20)];

#[derive(Clone)]
pub struct Exit {
    ports: Vec<u16>,
    /// The addresses of the cooperative's hosts, as they are known at that moment.
    ours: Arc<dyn Fn() -> Vec<IpAddr> + Send + Sync>,
}

impl Exit {
    pub fn of(config: &Config, backend: Arc<Backend>) -> Option<Self> {
        let ports = Vec::from_iter(config.web_exit_ports.iter().copied().map(NonZeroU16::get));
        let config = config.clone();
        (!ports.is_empty()).then(|| Self { ports, ours: Arc::new(move || hosts_known_to(&config, &backend)) })
    }

    pub async fn connect(self, client: PublicKey, host: String, port: u16) -> Result<TcpStream, Failure> {
        if !self.ports.contains(&port) {
            return Err(Failure::PortClosed { open: self.ports });
        }
        let find = move || {
            let found = (host.as_str(), port).to_socket_addrs().into_iter().flatten();
            let ours = (self.ours)();
            Vec::from_iter(found.filter(|it| may_reach(it.ip(), &ours)))
        };
        let found = timeout(LOOK_UP_TIME, look_up(client, find)).await.ok().flatten().ok_or(Failure::LookUpLate)?;
        let addresses = Some(found).filter(|found| !found.is_empty()).ok_or(Failure::NoSuchSite)?;
        connect(&addresses[..]).await.or(Err(Failure::SiteSilent))
    }
}

/// An anchor's is the address that the directory sees, which behind NAT is on none of its interfaces. It may look up names.
fn hosts_known_to(config: &Config, backend: &Backend) -> Vec<IpAddr> {
    let services = config.services.values().flat_map(|service| service.address.to_socket_addrs()).flatten();
    let mut hosts = Vec::from_iter(services.chain([config.listen]));
    hosts.extend(backend.replicas.read().iter().flat_map(|replica| [replica.address, replica.registry]));
    hosts.extend(backend.directory.replicas().iter().chain(&backend.witnesses.set().members).map(|peer| peer.address));
    let view = backend.directory.view();
    hosts.extend(view.anchors.entries().map(|entry| entry.address));
    hosts.extend(view.roster.nodes().filter_map(|node| match node.role {
        Role::Planner { address } | Role::Log { address, .. } => Some(address),
        _ => None,
    }));
    hosts.iter().map(SocketAddr::ip).map(|ip| ip.to_canonical()).collect()
}

/// A host's programs may trust whatever comes from the endpoint's address.
fn may_reach(address: IpAddr, ours: &[IpAddr]) -> bool {
    let translated = if let IpAddr::V6(ip) = address { translations(ip) } else { Vec::new() };
    let mut forms = translated.into_iter().filter(|ip| is_global((*ip).into())).map(IpAddr::from).chain([address]);
    is_global(address) && forms.all(|form| !ours.contains(&form) && !is_this_host(form))
}

/// Runs `find` on a thread, in this client's turn. It keeps its places to its end, even if nobody waits for it any more.
async fn look_up<T: Send + 'static>(client: PublicKey, find: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    static SHARES: Mutex<BTreeMap<PublicKey, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());
    let share = {
        let mut shares = SHARES.lock();
        shares.retain(|_, share| Arc::strong_count(share) > 1);
        shares.entry(client).or_insert_with(|| Semaphore::new(LOOK_UPS_EACH).into()).clone()
    };
    let places = (share.acquire_owned().await.ok()?, LOOK_UPS.acquire().await.ok()?);
    let find = move || {
        let _places = places;
        find()
    };
    tokio::task::spawn_blocking(find).await.ok()
}

fn is_this_host(address: IpAddr) -> bool {
    let warn = |error: &_| tracing::warn!(%error, "the web exit cannot ask the kernel which addresses are this host's");
    route::leads_to_this_host(address).inspect_err(warn).unwrap_or(true)
}

/// No form of IPv6 that stands for an IPv4 address is: mapped, compatible, NAT64's, 6to4's or Teredo's.
fn is_global(address: IpAddr) -> bool {
    let is_within = |bits: u32, first: u32, length: u32| (bits ^ first) >> (32 - length) == 0;
    match address {
        IpAddr::V4(ip) => {
            !SPECIAL_V4.iter().any(|&(first, length)| is_within(ip.into(), u32::from_be_bytes(first), length))
        }
        IpAddr::V6(ip) => {
            let head = (ip.to_bits() >> 96) as u32;
            let is_special = |&([high, low], length): &([u16; 2], u32)| {
                is_within(head, u32::from(high) << 16 | u32::from(low), length)
            };
            is_within(head, 0x2000 << 16, 3)
                && !SPECIAL_V6.iter().any(is_special)
                && !translations(ip).iter().any(is_inward)
        }
    }
}

/// A network may run NAT64 under a prefix of its own, which nothing here can know. Those of 96 bits end with the IPv4 address.
/// Shorter ones have it earlier, around a byte of zeros (RFC 6052).
fn translations(ip: Ipv6Addr) -> Vec<Ipv4Addr> {
    let octets = ip.octets();
    let packed = [&octets[..8], &octets[9..]].concat();
    let earlier = (4..=8).filter(|at| octets[8] == 0 && packed[at + 4..].iter().all(|&it| it == 0));
    earlier.chain([11]).map(|at| Ipv4Addr::new(packed[at], packed[at + 1], packed[at + 2], packed[at + 3])).collect()
}

fn is_inward(ip: &Ipv4Addr) -> bool {
    ip.is_private() || ip.is_loopback() || ip.is_link_local() || matches!(ip.octets(), [100, 64..128, ..])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn global_among(addresses: &str) -> Vec<&str> {
        addresses.split_whitespace().filter(|it| is_global(it.parse().unwrap())).collect()
    }

    #[test]
    fn no_special_address_is_global_in_any_of_its_forms() {
        let four = "0.0.0.0 0.255.255.255 10.0.0.0 10.255.255.255 100.64.0.0 100.127.255.255 127.0.0.1 127.255.255.255 \
                    168.63.129.16 169.254.0.0 169.254.255.255 172.16.0.0 172.31.255.255 192.0.0.170 192.0.2.1 192.88.99.1 \
                    192.168.0.0 192.168.255.255 198.18.0.0 198.19.255.255 198.51.100.1 203.0.113.1 224.0.0.1 \
                    239.255.255.255 240.0.0.0 255.255.255.255";
        let six = ":: ::1 100::1 fc00::1 fdff::1 fe80::1 fec0::1 ff02::1 ff0e::1 5f00::1 4000::1 1fff::1 2001::1 2001:2::1 \
                   2001:1ff::1 2001:db8::1 3fff::1 3fff:fff::1 2002:a00:1::1";
        let forms = "::ffff:10.0.0.1 ::ffff:127.0.0.1 ::ffff:11.0.0.1 ::10.0.0.1 ::ffff:0:10.0.0.1 64:ff9b::10.0.0.1 \
                     64:ff9b::11.0.0.1 64:ff9b:1::10.0.0.1 2a00:1:64::10.0.0.1 2a00:1:64::169.254.1.1 2a00:1:a00:1:: \
                     2a00:1:2:c0a8:1:100:: 2a00:1:2:3:7f:0:100:0";
        assert_eq!([four, six, forms].map(global_among).concat(), [""; 0]);
    }

    #[tokio::test]
    async fn one_reporters_look_ups_that_hang_hold_up_no_others() {
        let (gates, waits): (Vec<_>, Vec<_>) = (0..300).map(|_| std::sync::mpsc::channel::<()>()).unzip();
        for wait in waits {
            let hanging = look_up(PublicKey([1; 32]), move || wait.recv());
            assert!(futures_util::FutureExt::now_or_never(tokio::task::unconstrained(hanging)).is_none());
        }
        let others = timeout(Duration::from_secs(60), look_up(PublicKey([2; 32]), || "found")).await;
        drop(gates);
        assert_eq!(others, Ok(Some("found")));
    }

    #[tokio::test]
    #[should_panic(expected = "a known issue")]
    async fn known_issue_nor_do_those_of_sixteen_reporters() {
        let (_gates, waits): (Vec<_>, Vec<_>) = (0..=255).map(|_| std::sync::mpsc::channel::<()>()).unzip();
        for (number, wait) in (0..=255).zip(waits) {
            let hanging = look_up(PublicKey([100 + number / 16; 32]), move || wait.recv());
            assert!(futures_util::FutureExt::now_or_never(tokio::task::unconstrained(hanging)).is_none());
        }
        assert!(LOOK_UPS.available_permits() > 0, "a known issue");
    }

    /// Nothing is sent.
    #[test]
    fn the_bureaus_own_addresses_are_out_of_reach_too() {
        let ours = ["11.0.0.1", "2a00:1::1"].map(|it| it.parse().unwrap());
        let asked =
            "11.0.0.1 10.0.0.2 11.0.0.2 2a00:1::1 2a00:1::2 2a00:1:64::11.0.0.1 2a00:1:b00:1:: 2a00:1:64::11.0.0.2";
        let reached = Vec::from_iter(asked.split(' ').filter(|it| may_reach(it.parse().unwrap(), &ours)));
        assert_eq!(reached, ["11.0.0.2", "2a00:1::2", "2a00:1:64::11.0.0.2"]);
        assert!(is_this_host(Ipv4Addr::LOCALHOST.into()) && is_this_host([127, 1, 2, 3].into()));
    }

    #[test]
    fn the_neighbours_of_special_blocks_are_global() {
        let all = "1.0.0.0 9.255.255.255 11.0.0.0 100.63.255.255 100.128.0.0 126.255.255.255 128.0.0.0 169.253.255.255 \
                   169.255.0.0 172.15.255.255 172.32.0.0 192.0.1.0 192.0.3.0 192.167.255.255 192.169.0.0 198.17.255.255 \
                   198.20.0.0 223.255.255.255 2000::1 2001:200::1 2001:db9::1 2003::1 2a00:1:a00:1::2 3fff:1000::1";
        assert_eq!(global_among(all).join(" "), all);
    }
}
