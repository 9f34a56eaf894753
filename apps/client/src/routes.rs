//! The machine's way out, beneath any VPN, from the kernel's routes, addresses and neighbours.

use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;

use netlink_packet_core::{Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::address::{AddressAttribute, AddressMessage, AddressScope};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteHeader, RouteMessage, RouteNextHopAttribute, RouteType, RouteVia,
};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

/// The most that the kernel puts in one datagram of a dump.
const DATAGRAM_BYTES: usize = 32 << 10;

#[derive(Debug, Default)]
pub struct Tables {
    routes: Vec<Route>,
    /// Each device's own addresses, but for those that cannot leave its link.
    addresses: Vec<(u32, IpAddr)>,
    neighbours: Vec<(u32, IpAddr, [u8; 6])>,
}

#[derive(Debug, Default, Clone, Copy)]
struct Route {
    device: u32,
    /// The device has no hardware address: it is a tunnel or a modem, and has no router to tell it by.
    is_bare: bool,
    /// A program is at the device's other end, so its router is a VPN's if there is any other.
    is_tap: bool,
    gateway: Option<IpAddr>,
    is_default: bool,
    is_main: bool,
    is_ipv6: bool,
    metric: u32,
}

impl Route {
    fn has_router(&self) -> bool {
        self.gateway.is_some() && !self.is_bare
    }
}

impl Tables {
    pub fn read() -> io::Result<Self> {
        let socket = socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?;
        let mut tables = Self::default();
        dump(&socket, Message::GetRoute(RouteMessage::default()), &mut tables)?;
        dump(&socket, Message::GetAddress(AddressMessage::default()), &mut tables)?;
        dump(&socket, Message::GetNeighbour(NeighbourMessage::default()), &mut tables)?;
        for route in &mut tables.routes {
            let name = rustix::net::netdevice::index_to_name(&socket, route.device).unwrap_or_default();
            route.is_bare = std::fs::read(format!("/sys/class/net/{name}/address")).is_ok_and(|text| text == b"\n");
            route.is_tap =
                !route.is_bare && std::fs::exists(format!("/sys/class/net/{name}/tun_flags")).unwrap_or(false);
        }
        Ok(tables)
    }

    /// A VPN's routes say nothing of the place. The way out is the default route that the VPN covers up, or else the
    /// route to the VPN's own server.
    fn best(&self, wanted: impl Fn(&Route) -> bool) -> Option<&Route> {
        let rank = |it: &&Route| (it.is_tap, !it.is_default, !it.has_router(), !it.is_main, it.is_ipv6, it.metric);
        self.routes.iter().filter(|route| wanted(route)).min_by_key(rank)
    }

    pub fn has_router(&self) -> bool {
        self.best(Route::has_router).is_some()
    }

    /// The router's hardware address, once the kernel has asked for it.
    pub fn router(&self) -> Option<[u8; 6]> {
        let route = self.best(Route::has_router)?;
        let is_it = |(device, address, _): &&(_, _, _)| *device == route.device && Some(*address) == route.gateway;
        self.neighbours.iter().find(is_it).map(|&(.., hardware)| hardware).filter(|&hardware| hardware != [0; 6])
    }

    /// The machine's address on its way out. Packets leave from `source`, so a bare device with that is the VPN.
    pub fn uplink(&self, source: Option<IpAddr>) -> Option<IpAddr> {
        let own = |device| self.addresses.iter().filter(move |(it, _)| *it == device).map(|&(_, address)| address);
        let is_vpn = |route: &Route| own(route.device).any(|address| Some(address) == source);
        let route = self.best(|route| route.has_router() || !is_vpn(route))?;
        own(route.device).filter(|address| address.is_ipv6() == route.is_ipv6).min()
    }

    fn take(&mut self, message: Message) {
        match message {
            Message::NewRoute(route) if route.header.kind == RouteType::Unicast => self.take_route(&route),
            Message::NewAddress(AddressMessage { header, attributes, .. })
                if header.scope == AddressScope::Universe =>
            {
                // On a link with two ends, `Address` is the other's.
                let own = attributes.iter().filter_map(|attribute| match attribute {
                    AddressAttribute::Local(address) => Some((0, *address)),
                    AddressAttribute::Address(address) => Some((1, *address)),
                    _ => None,
                });
                self.addresses.extend(own.min().map(|(_, address)| (header.index, lasting(address))));
            }
            Message::NewNeighbour(NeighbourMessage { header, attributes, .. }) => {
                let (mut address, mut hardware) = (None, None);
                for attribute in attributes {
                    match attribute {
                        NeighbourAttribute::Destination(NeighbourAddress::Inet(it)) => address = Some(it.into()),
                        NeighbourAttribute::Destination(NeighbourAddress::Inet6(it)) => address = Some(it.into()),
                        NeighbourAttribute::LinkLayerAddress(bytes) => hardware = bytes.last_chunk().copied(),
                        _ => {}
                    }
                }
                self.neighbours.extend(address.zip(hardware).map(|(address, it)| (header.ifindex, address, it)));
            }
            _ => {}
        }
    }

    fn take_route(&mut self, RouteMessage { header, attributes, .. }: &RouteMessage) {
        let mut route = Route {
            is_default: header.destination_prefix_length == 0,
            is_main: header.table == RouteHeader::RT_TABLE_MAIN,
            is_ipv6: header.address_family == netlink_packet_route::AddressFamily::Inet6,
            ..Route::default()
        };
        for attribute in attributes {
            match attribute {
                RouteAttribute::Oif(device) => route.device = *device,
                RouteAttribute::Priority(metric) => route.metric = *metric,
                RouteAttribute::Gateway(gateway) => route.gateway = ip(gateway),
                RouteAttribute::Via(RouteVia::Inet6(gateway)) => route.gateway = Some((*gateway).into()),
                RouteAttribute::MultiPath(hops) if !hops.is_empty() => {
                    route.device = hops[0].interface_index;
                    route.gateway = hops[0].attributes.iter().find_map(|attribute| match attribute {
                        RouteNextHopAttribute::Gateway(gateway) => ip(gateway),
                        _ => None,
                    });
                }
                _ => {}
            }
        }
        // The kernel's own routes only say what is on each link, as for a bridge to containers.
        let is_on_link = header.protocol == netlink_packet_route::route::RouteProtocol::Kernel;
        self.routes.extend((route.is_default || route.gateway.is_some() || !is_on_link).then_some(route));
    }
}

/// The lower half of an IPv6 address changes daily, for privacy.
pub fn lasting(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(address) => std::net::Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

fn ip(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(address) => Some(address.into()),
        RouteAddress::Inet6(address) => Some(address.into()),
        _ => None,
    }
}

fn dump(socket: &OwnedFd, request: Message, tables: &mut Tables) -> io::Result<()> {
    let (mut header, mut bytes) = (NetlinkHeader::default(), Vec::new());
    header.flags = NLM_F_DUMP | NLM_F_REQUEST;
    NetlinkMessage::new(header, request.into()).emit(&mut bytes).map_err(io::Error::other)?;
    rustix::io::write(socket, &bytes)?;
    bytes.resize(DATAGRAM_BYTES, 0);
    loop {
        let length = rustix::io::read(socket, &mut bytes[..])?;
        let mut rest = &bytes[..length];
        while let Some(length) = rest.first_chunk().map(|&length| u32::from_ne_bytes(length) as usize) {
            // The tables also hold rows of kinds that have nothing to do with her packets, and may not parse.
            let message = NetlinkMessage::<Message>::deserialize(rest);
            rest = rest.get(length.max(1).next_multiple_of(4)..).unwrap_or_default();
            match message.map(|message| message.payload) {
                Ok(NetlinkPayload::InnerMessage(row)) => tables.take(row),
                Ok(NetlinkPayload::Error(error)) => return Err(error.to_io()),
                Ok(NetlinkPayload::Done(_)) => return Ok(()),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIFI: u32 = 2;
    const VPN: u32 = 3;
    const TAP: u32 = 4;
    const MODEM: u32 = 5;

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    fn route(device: u32, via: &str, is_default: bool) -> Route {
        let (gateway, is_bare) = (via.parse().ok(), [VPN, MODEM].contains(&device));
        Route {
            device,
            is_bare,
            is_tap: device == TAP,
            gateway,
            is_default,
            is_main: true,
            is_ipv6: via.contains(':'),
            metric: 0,
        }
    }

    fn way_out(routes: &[Route]) -> (Option<[u8; 6]>, Option<IpAddr>) {
        let addresses = [(WIFI, "192.168.1.2"), (WIFI, "2001:db8::"), (VPN, "10.8.0.2"), (MODEM, "100.64.7.7")];
        let tables = Tables {
            routes: routes.to_vec(),
            addresses: addresses.map(|(device, address)| (device, ip(address))).into(),
            neighbours: vec![(WIFI, ip("192.168.1.1"), [4; 6]), (WIFI, ip("fe80::1"), [6; 6])],
        };
        (tables.router(), tables.uplink(Some(ip("10.8.0.2"))))
    }

    #[test]
    fn the_way_out_is_found_beneath_any_vpn_in_either_family() {
        let (ipv4, ipv6) = ((Some([4; 6]), Some(ip("192.168.1.2"))), (Some([6; 6]), Some(ip("2001:db8::"))));
        for (gateway, expected) in [("192.168.1.1", ipv4), ("fe80::1", ipv6)] {
            let (plain, server) = (route(WIFI, gateway, true), route(WIFI, gateway, false));
            for routes in [
                [route(VPN, "", true), plain],
                [route(VPN, "10.8.0.1", false), plain],
                [route(TAP, "10.8.0.1", false), plain],
                [route(TAP, "10.8.0.1", true), server],
                [route(VPN, "10.8.0.1", true), server],
            ] {
                assert_eq!(way_out(&routes), expected, "{routes:?}");
            }
        }
        assert_eq!(way_out(&[route(WIFI, "fe80::1", true), route(WIFI, "192.168.1.1", true)]), ipv4);
        assert_eq!(way_out(&[route(WIFI, "192.168.1.9", true)]), (None, ipv4.1));
        assert_eq!(way_out(&[route(VPN, "", true), route(MODEM, "", false)]), (None, Some(ip("100.64.7.7"))));
        assert_eq!(way_out(&[route(VPN, "", true)]), (None, None));
    }
}
