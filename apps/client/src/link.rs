//! What a machine can see of the network that it is on, and which differences show that it is another.

use std::net::IpAddr;

use alibi_base::Private;
use serde::{Deserialize, Serialize};

/// One look at the machine's network. Each part is `None` if it could not be seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// The address that its packets leave from, which under a VPN is the tunnel's.
    pub source: Option<Private<IpAddr>>,
    /// The router's hardware address. Two homes often hand out the same private address.
    pub router: Option<Private<[u8; 6]>>,
    /// Its own address on the way out, beneath any VPN. Releases before 0.6.0 did not store it.
    pub uplink: Option<Private<IpAddr>>,
}

impl From<IpAddr> for Link {
    fn from(source: IpAddr) -> Self {
        Self { source: Some(source.into()), ..Self::default() }
    }
}

impl Link {
    /// Whether she reaches the network over IPv6, which she does only for want of IPv4.
    pub fn is_ipv6(&self) -> bool {
        self.source.is_some_and(|source| source.is_ipv6())
    }

    /// Whether `now` shows anything that this does not. Being offline, or having forgotten the router, shows nothing.
    pub fn is_left_for(&self, now: &Self) -> bool {
        // A link that is coming back often has IPv6 first, and then only its router can tell.
        let is_comparable = self.uplink.zip(now.uplink).is_some_and(|(then, now)| then.is_ipv6() == now.is_ipv6());
        let other_uplink = now.uplink.is_some_and(|uplink| Some(uplink) != self.uplink.or(self.source));
        now.source.is_some() && now.source != self.source
            || now.router.is_some() && now.router != self.router
            || other_uplink && (is_comparable || now.router.is_none())
    }

    /// Whether `now` is the same as far as both go. A router that only one of them has seen is passed over.
    pub(crate) fn agrees_with(&self, now: &Self) -> bool {
        !Self { router: self.router.or(now.router), ..*self }.is_left_for(now)
    }

    /// Whether `now` lacks something by which this network is recognised.
    pub(crate) fn is_missed_in(&self, now: &Self) -> bool {
        self.router.is_some() && now.router.is_none() || self.uplink.is_some() && now.uplink.is_none()
    }

    /// Whether the relays are on this very machine, so that their packets pass no router.
    pub(crate) fn is_local(&self) -> bool {
        self.source.is_some_and(|source| source.is_loopback())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn under_vpn(uplink: &str, router: Option<u8>) -> Link {
        let (uplink, router) = (uplink.parse().ok().map(Private), router.map(|byte| [byte; 6].into()));
        Link { uplink, router, ..IpAddr::from([10, 8, 0, 2]).into() }
    }

    #[test]
    fn a_network_that_cannot_be_recognised_is_another() {
        let (home, modem) = (under_vpn("192.168.1.2", Some(1)), under_vpn("100.64.7.7", None));
        for (then, now) in [
            (home, modem),
            (modem, home),
            (modem, under_vpn("100.64.9.9", None)),
            (home, under_vpn("2001:db8::", None)),
            (home, under_vpn("192.168.1.2", Some(2))),
            (home, under_vpn("192.168.1.3", Some(1))),
            (under_vpn("192.168.1.2", None), home),
            (under_vpn("", Some(1)), modem),
        ] {
            assert!(then.is_left_for(&now), "{then:?} {now:?}");
        }
    }

    #[test]
    fn a_link_that_drops_and_comes_back_is_the_same() {
        let home = under_vpn("192.168.1.2", Some(1));
        let steps = [under_vpn("", None), under_vpn("2001:db8::", Some(1)), under_vpn("192.168.1.2", None), home];
        assert!(steps.iter().chain([&Link::default()]).all(|now| !home.is_left_for(now)));
        assert!(!Link { uplink: None, ..home }.is_left_for(&home), "as release 0.5.0 stored it");
    }
}
