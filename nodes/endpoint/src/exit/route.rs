//! Asks the kernel where it would send a packet. Nothing is sent there.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use rustix::io::Errno;
use rustix::net::{self, SocketFlags, SocketType};

/// What the kernel says of an address that it would send nowhere.
const NO_ROUTE: [Errno; 4] = [Errno::NETUNREACH, Errno::HOSTUNREACH, Errno::ACCESS, Errno::INVAL];

/// A host takes whatever has a local route, and not only the addresses of its interfaces.
pub(super) fn leads_to_this_host(address: IpAddr) -> io::Result<bool> {
    let mut route = RouteMessage::default();
    (route.header.address_family, route.header.destination_prefix_length) =
        if address.is_ipv4() { (AddressFamily::Inet, 32) } else { (AddressFamily::Inet6, 128) };
    route.attributes.push(RouteAttribute::Destination(address.into()));
    let mut question = NetlinkMessage::from(RouteNetlinkMessage::GetRoute(route));
    question.header.flags = NLM_F_REQUEST;
    let mut bytes = Vec::new();
    question.emit(&mut bytes).map_err(io::Error::other)?;

    let socket = net::socket_with(net::AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    rustix::io::write(&socket, &bytes)?;
    let mut answer = [0; 8192];
    let length = rustix::io::read(&socket, &mut answer)?;
    match NetlinkMessage::deserialize(&answer[..length]).map_err(io::Error::other)?.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) => {
            Ok(route.header.kind != RouteType::Unicast)
        }
        NetlinkPayload::Error(why) if Errno::from_io_error(&why.to_io()).is_some_and(|it| NO_ROUTE.contains(&it)) => {
            Ok(false)
        }
        other => Err(io::Error::other(format!("it answers {other:?}"))),
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use super::*;

    #[test]
    #[ignore = "needs iproute2 and user namespaces"]
    fn a_prefix_with_a_local_route_is_the_hosts_own() {
        const INSIDE: &str = "IN_A_NETWORK_NAMESPACE";
        const SET_UP: &str = "ip link set lo up && ip link add wan up type veth peer name far && ip link set far up \
            && ip address add 11.0.0.1/24 dev wan && ip route add local 12.0.0.0/8 dev lo \
            && ip -6 route add 2a00:1::/64 dev wan && ip -6 route add local 2a00:2::/64 dev lo \
            && sysctl -qw net.ipv4.ip_nonlocal_bind=1 && exec \"$@\"";
        if env::var_os(INSIDE).is_none() {
            let mut again = Command::new("unshare");
            again.args(["--map-root-user", "--net", "sh", "-c", SET_UP, "sh"]).arg(env::current_exe().unwrap());
            let ran = again.args(["--ignored", "a_prefix_with_a_local_route"]).env(INSIDE, "").output().unwrap();
            return assert!(String::from_utf8_lossy(&ran.stdout).contains("ok. 1 passed"), "{ran:?}");
        }
        let asked = ["11.0.0.1", "11.0.0.2", "12.3.4.5", "13.0.0.1", "2a00:1::9", "2a00:2::9", "2a00:3::9"];
        let own = Vec::from_iter(asked.into_iter().filter(|it| leads_to_this_host(it.parse().unwrap()).unwrap()));
        assert_eq!(own, ["11.0.0.1", "12.3.4.5", "2a00:2::9"]);
    }
}
