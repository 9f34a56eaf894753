//! The machine's way out, beneath any VPN, from the kernel's routes, addresses and neighbours.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::os::fd::OwnedFd;

use alibi_base::Private;
use netlink_packet_core::{Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::address::{AddressAttribute, AddressHeaderFlags, AddressMessage, AddressScope};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteNextHop, RouteNextHopAttribute,
    RouteNextHopFlags, RouteType, RouteVia,
};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

use crate::link::{Link, Way, is_public_ipv6};

/// The most that the kernel puts in one datagram of a dump.
const DATAGRAM_BYTES: usize = 32 << 10;
/// One advertisement renews all its prefixes within this many of the kernel's hundredths of a second.
const SAME_RENEWAL: i32 = 200;
const DISCARD_PORT: u16 = 9;

#[derive(Debug, Default)]
pub struct Tables {
    routes: Vec<Route>,
    /// Each device's own addresses, but for those that cannot leave its link.
    addresses: Vec<(u32, IpAddr)>,
    /// Those that are not deprecated.
    in_use: Vec<IpAddr>,
    /// The public prefixes that a router advertises, each with its device and when it last did.
    renewals: Vec<(u32, IpAddr, u32)>,
    neighbours: Vec<(u32, IpAddr, [u8; 6])>,
}

#[derive(Debug, Default, Clone, Copy)]
struct Route {
    device: u32,
    /// The device has no hardware address: it is a tunnel or a modem, and has no router to tell it by.
    is_bare: bool,
    /// A program is at the device's other end, so its router is a VPN's if there is any other.
    is_tap: bool,
    /// The device has no carrier, as when its cable is out.
    is_down: bool,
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

    /// The route by one of its several next hops.
    fn by(self, hop: &RouteNextHop) -> Self {
        let gateway = hop.attributes.iter().find_map(|attribute| match attribute {
            RouteNextHopAttribute::Gateway(gateway) => ip(gateway),
            RouteNextHopAttribute::Via(RouteVia::Inet6(gateway)) => Some((*gateway).into()),
            _ => None,
        });
        let is_down = hop.flags.intersects(RouteNextHopFlags::LinkDown | RouteNextHopFlags::Dead);
        Self { device: hop.interface_index, gateway, is_down, ..self }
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

    fn own(&self, device: u32) -> impl Iterator<Item = IpAddr> {
        self.addresses.iter().filter(move |(it, _)| *it == device).map(|&(_, address)| address)
    }

    /// The router's hardware address, once the kernel has asked for it.
    fn router(&self, route: &Route) -> Option<Private<[u8; 6]>> {
        let is_it = |(device, address, _): &&(_, _, _)| *device == route.device && Some(*address) == route.gateway;
        let &(.., hardware) = self.neighbours.iter().find(is_it)?;
        (route.has_router() && hardware != [0; 6]).then_some(hardware.into())
    }

    pub fn has_router(&self) -> bool {
        self.routes.iter().any(Route::has_router)
    }

    /// Where to send a datagram so that the kernel asks for each router that it does not know.
    pub fn unknown_routers(&self) -> Vec<SocketAddr> {
        let unknown = self.routes.iter().filter(|it| it.has_router() && !it.is_down && self.router(it).is_none());
        let address = |route: &Route| match route.gateway? {
            IpAddr::V6(gateway) => Some(SocketAddrV6::new(gateway, DISCARD_PORT, 0, route.device).into()),
            gateway => Some(SocketAddr::new(gateway, DISCARD_PORT)),
        };
        unknown.filter_map(address).collect()
    }

    /// Whether a prefix is neither deprecated nor left out of its router's latest word. Several routers speak in turn.
    fn is_in_use(&self, prefix: IpAddr) -> bool {
        let is_left_out = |&(device, _, renewed): &(u32, IpAddr, u32)| {
            let routes = self.routes.iter().filter(|it| it.device == device && it.is_ipv6 && it.is_default);
            let mut beside = self.renewals.iter().filter(|it| it.0 == device);
            BTreeSet::from_iter(routes.map(|it| it.gateway)).len() < 2
                && beside.any(|it| it.2.wrapping_sub(renewed).cast_signed() > SAME_RENEWAL)
        };
        let own = self.renewals.iter().filter(|it| it.1 == prefix);
        self.in_use.contains(&prefix) && own.map(is_left_out).min() != Some(true)
    }

    /// The network of a machine whose packets leave from `source`.
    pub fn link(&self, source: Option<IpAddr>) -> Link {
        let has_source = |route: &Route| self.own(route.device).any(|address| Some(address) == source);
        let mut routes = Vec::from_iter(self.routes.iter().filter(|it| !it.is_down || it.is_bare || has_source(it)));
        // A VPN's routes say nothing of the place. The likeliest way out is the default route that the VPN covers up,
        // or else the route to the VPN's own server.
        routes.sort_by_key(|it| (it.is_tap, !it.is_default, !it.has_router(), !it.is_main, it.is_ipv6, it.metric));
        let may_be_vpn = |route: &Route| !route.has_router() && has_source(route);
        // IPsec has no device of its own, and puts the tunnel's address beside the modem's, so every address counts.
        let addresses = |route: &Route| {
            let lacks_ipv6_route = !routes.iter().any(|it| it.device == route.device && it.is_ipv6);
            let is_routes_own = |it: IpAddr| it.is_ipv6() == route.is_ipv6 || lacks_ipv6_route && is_public_ipv6(it);
            let counts = |&it: &IpAddr| if may_be_vpn(route) { Some(it) != source } else { is_routes_own(it) };
            BTreeSet::from_iter(self.own(route.device).filter(counts)).into_iter().map(Private)
        };
        let mut counted = BTreeSet::new();
        let ways = routes.iter().filter(|route| counted.insert((route.device, route.is_ipv6))).flat_map(|route| {
            let (mut addresses, router) = (addresses(route), self.router(route));
            std::iter::once(addresses.next()).chain(addresses.map(Some)).map(move |address| Way { address, router })
        });
        let prefixes = self.addresses.iter().map(|&(_, address)| address).filter(|&it| is_public_ipv6(it));
        Link {
            source: source.map(Private),
            router: routes.iter().find(|route| route.has_router()).and_then(|route| self.router(route)),
            uplink: routes.iter().find(|route| !may_be_vpn(route)).and_then(|route| addresses(route).next()),
            ways: ways.filter(|way| *way != Way::default()).collect(),
            deprecated: prefixes.filter(|&it| !self.is_in_use(it)).map(Private).collect(),
        }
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
                let own = own.min().map(|(_, address)| lasting(address));
                self.addresses.extend(own.map(|address| (header.index, address)));
                // A temporary address, or one from DHCPv6, is renewed at times of its own.
                let is_advertised = header.prefix_len == 64
                    && !header.flags.intersects(AddressHeaderFlags::Permanent | AddressHeaderFlags::Secondary);
                let renewed = attributes.iter().find_map(|attribute| match attribute {
                    AddressAttribute::CacheInfo(times) if is_advertised => Some(times.tstamp),
                    _ => None,
                });
                let renewal = own.filter(|&it| is_public_ipv6(it)).zip(renewed);
                self.renewals.extend(renewal.map(|(prefix, renewed)| (header.index, prefix, renewed)));
                self.in_use.extend(own.filter(|_| !header.flags.contains(AddressHeaderFlags::Deprecated)));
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
            is_down: header.flags.contains(RouteFlags::LinkDown),
            is_default: header.destination_prefix_length == 0,
            is_main: header.table == RouteHeader::RT_TABLE_MAIN,
            is_ipv6: header.address_family == netlink_packet_route::AddressFamily::Inet6,
            ..Route::default()
        };
        let mut hops: &[RouteNextHop] = &[];
        for attribute in attributes {
            match attribute {
                RouteAttribute::Oif(device) => route.device = *device,
                RouteAttribute::Priority(metric) => route.metric = *metric,
                RouteAttribute::Gateway(gateway) => route.gateway = ip(gateway),
                RouteAttribute::Via(RouteVia::Inet6(gateway)) => route.gateway = Some((*gateway).into()),
                RouteAttribute::MultiPath(several) => hops = several,
                _ => {}
            }
        }
        // The kernel's own routes only say what is on each link, as for a bridge to containers.
        let is_on_link = header.protocol == netlink_packet_route::route::RouteProtocol::Kernel;
        let routes = hops.iter().map(|hop| route.by(hop)).chain(hops.is_empty().then_some(route));
        self.routes.extend(routes.filter(|route| route.is_default || route.gateway.is_some() || !is_on_link));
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
    use netlink_packet_route::address::AddressCacheInfo;

    use super::*;

    const WIFI: u32 = 2;
    const VPN: u32 = 3;
    const TAP: u32 = 4;
    const MODEM: u32 = 5;
    const SIDE: u32 = 6;

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    fn route(device: u32, via: &str, is_default: bool) -> Route {
        let (gateway, is_bare) = (via.parse().ok(), [VPN, MODEM].contains(&device));
        Route {
            device,
            is_bare,
            is_tap: device == TAP,
            is_down: false,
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
            ..Tables::default()
        };
        let Link { router, uplink, .. } = tables.link(Some(ip("10.8.0.2")));
        (router.map(|it| it.0), uplink.map(|it| it.0))
    }

    /// A laptop with these routes, whose Wi-Fi or modem has an address and a router that end in these numbers.
    fn laptop(source: &str, routes: &[Route], address: u8, router: u8) -> Link {
        let fixed = [(VPN, "10.8.0.2"), (TAP, "10.9.0.2"), (SIDE, "192.168.49.1"), (MODEM, "10.7.0.2")];
        let changing = [(WIFI, [192, 168, 1, address].into()), (MODEM, [100, 64, 7, address].into())];
        let neighbours = [(WIFI, "192.168.1.1", router), (SIDE, "192.168.49.2", 49), (TAP, "10.9.0.1", 9)];
        let tables = Tables {
            routes: routes.to_vec(),
            addresses: fixed.map(|(device, address)| (device, ip(address))).into_iter().chain(changing).collect(),
            neighbours: neighbours.map(|(device, address, it)| (device, ip(address), [it; 6])).into(),
            ..Tables::default()
        };
        tables.link(source.parse().ok())
    }

    fn side_routes() -> [Route; 5] {
        let cable = route(SIDE, "192.168.49.2", true);
        let containers = Route { is_default: false, ..cable };
        [containers, cable, Route { is_down: true, ..cable }, route(SIDE, "", false), route(TAP, "10.9.0.1", false)]
    }

    #[test]
    fn no_route_that_travels_with_her_hides_a_move() {
        for (side, is_default) in side_routes().into_iter().flat_map(|side| [(side, false), (side, true)]) {
            let routes = [side, route(VPN, "", true), route(WIFI, "192.168.1.1", is_default)];
            let at = |address, router| laptop("10.8.0.2", &routes, address, router);
            assert!(at(2, 1).is_left_for(&at(3, 1)) && at(2, 1).is_left_for(&at(2, 2)), "{routes:?}");
            assert!(!at(2, 1).is_left_for(&at(2, 1)) && !at(2, 1).is_missed_in(&at(2, 1)), "{routes:?}");
            assert!(at(2, 1).is_missed_in(&at(2, 0)), "{routes:?}");
            assert!(at(2, 1).is_missed_in(&laptop("10.8.0.2", &routes[..2], 2, 1)), "{routes:?}");
        }
    }

    #[test]
    fn every_next_hop_is_a_route_with_a_carrier_of_its_own() {
        let hop = |device, via: [u8; 4], flags| {
            let mut hop = RouteNextHop::default();
            (hop.interface_index, hop.flags) = (device, flags);
            hop.attributes.push(RouteNextHopAttribute::Gateway(RouteAddress::Inet(via.into())));
            hop
        };
        let (mut message, mut tables) = (RouteMessage::default(), Tables::default());
        let cable = hop(SIDE, [192, 168, 49, 2], RouteNextHopFlags::LinkDown);
        message
            .attributes
            .push(RouteAttribute::MultiPath(vec![cable, hop(WIFI, [192, 168, 1, 1], Default::default())]));
        tables.take_route(&message);
        let at = |address, router| laptop("10.8.0.2", &tables.routes, address, router);
        assert!(at(2, 1).is_left_for(&at(3, 1)) && at(2, 1).is_left_for(&at(2, 2)));
        assert_eq!(at(2, 1).ways.len(), 1);
    }

    #[test]
    fn one_family_on_a_link_hides_no_change_of_the_other() {
        for source in ["10.8.0.2", "172.20.10.2"] {
            let hotspot = |addresses: &[&str]| {
                let routes = [route(WIFI, "172.20.10.1", true), route(WIFI, "fe80::1", true)];
                let tables = Tables {
                    routes: routes
                        .into_iter()
                        .filter(|it| addresses.iter().any(|own| ip(own).is_ipv6() == it.is_ipv6))
                        .collect(),
                    addresses: addresses.iter().map(|address| (WIFI, ip(address))).collect(),
                    neighbours: routes.map(|route| (WIFI, route.gateway.unwrap(), [4; 6])).into(),
                    ..Tables::default()
                };
                tables.link(Some(ip(source)))
            };
            let home = hotspot(&["172.20.10.2", "2001:db8:1::"]);
            assert!(home.is_left_for(&hotspot(&["172.20.10.2", "2001:db8:2::"])), "{source}");
            // The kernel keeps an old prefix for hours beside the new one.
            assert!(home.is_left_for(&hotspot(&["172.20.10.2", "2001:db8:1::", "2001:db8:2::"])), "{source}");
            // As it comes back, either address may be late.
            for late in [["172.20.10.2"], ["2001:db8:1::"]].map(|it| hotspot(&it)) {
                assert!(!home.is_left_for(&late) && !home.is_missed_in(&late), "{source} {late:?}");
            }
        }
    }

    /// A laptop whose only route is over IPv4, with these prefixes, each in use or deprecated.
    fn with_prefixes(prefixes: &[(&str, AddressHeaderFlags)]) -> Link {
        let mut tables = Tables { routes: vec![route(WIFI, "192.168.1.1", true)], ..Tables::default() };
        for &(address, flags) in [("192.168.1.2", AddressHeaderFlags::empty())].iter().chain(prefixes) {
            let mut message = AddressMessage::default();
            (message.header.index, message.header.flags) = (WIFI, flags);
            message.attributes.push(AddressAttribute::Address(ip(address)));
            tables.take(Message::NewAddress(message));
        }
        tables.link(Some(ip("192.168.1.2")))
    }

    #[test]
    fn a_public_prefix_that_is_new_or_back_in_use_is_a_move_though_it_has_no_route() {
        let (used, old) = (AddressHeaderFlags::empty(), AddressHeaderFlags::Deprecated);
        let (lisbon, tunis) = ("2001:db8:1::2", "2001:db8:2::2");
        assert!(with_prefixes(&[(lisbon, used)]).is_left_for(&with_prefixes(&[(lisbon, used), (tunis, used)])));
        let home = with_prefixes(&[(lisbon, used), (tunis, old)]);
        assert!(home.is_left_for(&with_prefixes(&[(lisbon, old), (tunis, used)])));
        assert!(home.is_left_for(&with_prefixes(&[(lisbon, old), (tunis, old), ("2001:db8:3::2", old)])));
        assert!(!home.is_left_for(&home));
        assert!(!with_prefixes(&[("fd00:1::2", used)]).is_left_for(&with_prefixes(&[("fd00:2::2", used)])));
        assert!(!home.is_left_for(&with_prefixes(&[(lisbon, old), ("2001:db8:1::3", used)])));
    }

    #[test]
    fn of_two_prefixes_in_use_one_that_outlasts_the_other_is_a_move() {
        let (used, old) = (AddressHeaderFlags::empty(), AddressHeaderFlags::Deprecated);
        let (lisbon, tunis) = ("2001:db8:1::2", "2001:db8:2::2");
        let home = with_prefixes(&[(lisbon, used), (tunis, used)]);
        for away in [&[(tunis, used)][..], &[(lisbon, old), (tunis, used)], &[(tunis, old)]] {
            assert!(home.is_left_for(&with_prefixes(away)), "{away:?}");
        }
        for outage in [&[(lisbon, used), (tunis, used)][..], &[(lisbon, old), (tunis, old)], &[]] {
            assert!(!home.is_left_for(&with_prefixes(outage)), "{outage:?}");
        }
        let settled = with_prefixes(&[(lisbon, used), (tunis, old)]);
        assert!(settled.is_left_for(&with_prefixes(&[(tunis, old)])));
        assert!(!settled.is_left_for(&with_prefixes(&[(lisbon, used)])));
    }

    /// A laptop behind so many IPv6 routers, whose addresses have these lengths and were last renewed at these seconds.
    fn renewed(routers: usize, addresses: &[(u8, u32)]) -> Tables {
        let routes = ["192.168.1.1", "fe80::1", "fe80::2"].map(|via| route(WIFI, via, true));
        let mut tables = Tables { routes: routes[..=routers].into(), ..Tables::default() };
        for (net, (length, second)) in addresses.iter().copied().enumerate() {
            let (mut message, mut times) = (AddressMessage::default(), AddressCacheInfo::default());
            (message.header.index, message.header.prefix_len, times.tstamp) = (WIFI, length, 100 * second);
            message.attributes.push(AddressAttribute::Address(ip(&format!("2001:db8:{net}::2"))));
            message.attributes.push(AddressAttribute::CacheInfo(times));
            tables.take(Message::NewAddress(message));
        }
        tables
    }

    fn is_left(then: &Tables, now: &Tables) -> bool {
        let [then, now] = [then, now].map(|tables| tables.link(Some(ip("192.168.1.2"))));
        then.is_left_for(&now)
    }

    #[test]
    fn the_last_places_prefix_does_not_rise_when_this_ones_is_withdrawn() {
        let mut outage = renewed(1, &[(64, 900), (64, 10)]);
        outage.in_use.remove(0);
        assert!(!is_left(&renewed(1, &[(64, 500), (64, 10)]), &outage));
    }

    /// She confirms between the two renewals, in a place that gives no prefix. A desktop whose router is slow shows the same.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_the_last_places_prefix_hides_no_return_from_a_place_that_gave_none() {
        assert!(is_left(&renewed(1, &[(64, 10)]), &renewed(1, &[(64, 900)])), "a known issue");
    }

    #[test]
    fn a_prefix_that_was_never_withdrawn_shows_her_return_by_being_renewed() {
        let is_move = |routers, length, then: [u32; 2], now: [u32; 2]| {
            let at = |[first, second]: [u32; 2]| renewed(routers, &[(64, first), (length, second)]);
            is_left(&at(then), &at(now))
        };
        assert!(is_move(1, 64, [500, 10], [500, 900]));
        assert!(!is_move(1, 64, [500, 10], [900, 10]), "she has stayed");
        assert!(!is_move(1, 64, [500, 500], [900, 901]), "one router names both");
        assert!(!is_move(2, 64, [500, 10], [500, 900]), "two routers take turns");
        assert!(!is_move(1, 128, [500, 10], [500, 900]), "one is from DHCPv6");
    }

    #[test]
    fn ipsec_on_a_modem_hides_no_move() {
        let at = |address| laptop("10.7.0.2", &[route(MODEM, "", true)], address, 0);
        assert!(at(2).is_left_for(&at(3)) && !at(2).is_left_for(&at(2)));
    }

    #[test]
    fn no_other_address_on_her_device_hides_a_move() {
        for source in ["10.7.0.2", "172.20.0.2"] {
            let at = |carriers| {
                let tables = Tables {
                    routes: vec![route(WIFI, "192.168.1.1", true)],
                    addresses: ["10.0.0.5", source, carriers].map(|address| (WIFI, ip(address))).into(),
                    neighbours: vec![(WIFI, ip("192.168.1.1"), [4; 6])],
                    ..Tables::default()
                };
                tables.link(Some(ip(source)))
            };
            let home = at("100.64.7.2");
            assert!(home.is_left_for(&at("100.99.9.2")) && !home.is_left_for(&home) && !home.is_missed_in(&home));
        }
    }

    #[test]
    fn a_spare_link_does_not_stand_in_for_the_line_that_she_confirmed_on() {
        let (line, phone) = (route(VPN, "", true), Route { metric: 700, ..route(SIDE, "192.168.49.2", true) });
        let (home, away) = (laptop("10.8.0.2", &[line, phone], 2, 1), laptop("192.168.49.1", &[phone], 2, 1));
        assert!(home.is_missed_in(&away) && !home.is_routed_as(&away));
    }

    #[test]
    fn every_router_that_the_kernel_has_not_asked_for_is_listed() {
        let routes = [route(VPN, "10.8.0.1", true), route(WIFI, "192.168.1.1", true), route(WIFI, "fe80::1", true)];
        let tables = Tables {
            routes: [&routes[..], &[side_routes()[0], side_routes()[2]]].concat(),
            neighbours: vec![(WIFI, ip("192.168.1.1"), [4; 6])],
            ..Tables::default()
        };
        assert_eq!(tables.unknown_routers(), ["[fe80::1%2]:9", "192.168.49.2:9"].map(|it| it.parse().unwrap()));
    }

    #[test]
    #[should_panic(expected = "she has not moved")]
    fn known_issue_a_split_tunnel_that_gets_another_address_expires_her_position() {
        let with = |device| laptop("192.168.1.2", &[route(WIFI, "192.168.1.1", true), route(device, "", false)], 2, 1);
        assert!(!with(VPN).is_left_for(&with(TAP)), "she has not moved");
    }

    #[test]
    fn the_route_that_is_left_while_her_wifi_blinks_is_no_other_network() {
        let (wifi, vpn) = (route(WIFI, "192.168.1.1", true), route(VPN, "", true));
        for side in side_routes() {
            let offline = laptop("", &[side], 2, 1);
            assert!(!laptop("192.168.1.2", &[wifi, side], 2, 1).is_left_for(&offline), "{side:?}");
            assert!(!laptop("192.168.1.2", &[wifi], 2, 1).is_left_for(&offline), "{side:?}");
            let tunnelled = |routes: &[Route]| laptop("10.8.0.2", routes, 2, 1);
            assert!(!tunnelled(&[wifi, vpn, side]).is_left_for(&tunnelled(&[vpn, side])), "{side:?}");
        }
    }

    #[test]
    fn with_no_vpn_containers_may_come_and_go() {
        let routes = [route(WIFI, "192.168.1.1", true), side_routes()[0]];
        let [without, with] = [1, 2].map(|count| laptop("192.168.1.2", &routes[..count], 2, 1));
        assert!(!without.is_left_for(&with) && !with.is_left_for(&without) && !with.is_missed_in(&without));
    }

    #[test]
    fn a_hardware_address_of_zeros_is_no_routers() {
        let link = laptop("192.168.1.2", &[route(WIFI, "192.168.1.1", true)], 2, 0);
        assert_eq!((link.router, link.ways[0].router), (None, None));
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
