//! What a machine can see of the network that it is on, and which differences show that it is another.

use std::net::IpAddr;

use alibi_base::Private;
use serde::{Deserialize, Serialize};

type Router = Private<[u8; 6]>;

/// One look at the machine's network. Each part is `None` if it could not be seen.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// The address that its packets leave from, which under a VPN is the tunnel's.
    pub source: Option<Private<IpAddr>>,
    /// The router's hardware address. Two homes often hand out the same private address.
    pub router: Option<Router>,
    /// Its own address on the likeliest way out, beneath any VPN. Releases before 0.6.0 did not store it.
    pub uplink: Option<Private<IpAddr>>,
    /// Every device that has a route, in each family, since nothing says which of them a VPN uses. Nor did those releases store these.
    #[serde(default)]
    pub ways: Vec<Way>,
    /// The public IPv6 prefixes that the kernel only keeps until they run out, since their router has withdrawn them or no longer names them.
    /// One may be the last place's.
    #[serde(default)]
    pub deprecated: Vec<Private<IpAddr>>,
}

/// One of the machine's addresses on a device, and the router there.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Way {
    pub address: Option<Private<IpAddr>>,
    pub router: Option<Router>,
}

#[derive(PartialEq, PartialOrd)]
enum Standing {
    Absent,
    Deprecated,
    InUse,
}

impl Way {
    /// Whether `now` is this, though the kernel may have forgotten its router, or not have its address yet.
    fn may_be(&self, now: &Self) -> bool {
        (now.address.is_none() || now.address == self.address) && (now.router.is_none() || now.router == self.router)
    }

    fn shares_router(&self, other: &Self) -> bool {
        self.router.is_some() && self.router == other.router
    }
}

/// A private prefix is the router's own, and says nothing of where that is.
pub(crate) fn is_public_ipv6(address: IpAddr) -> bool {
    matches!(address, IpAddr::V6(prefix) if !prefix.is_unique_local())
}

/// A link that is coming back often has IPv6 first, and then only its router can tell.
fn is_comparable(then: Option<Private<IpAddr>>, now: Option<Private<IpAddr>>) -> bool {
    then.zip(now).is_some_and(|(then, now)| then.is_ipv6() == now.is_ipv6())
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

    /// Whether packets may leave by any of its ways, since they do not start from the likeliest one's address.
    pub(crate) fn is_tunnelled(&self) -> bool {
        self.uplink != self.source && !self.is_local()
    }

    /// Whether `now` shows anything that this does not. Being offline, or having forgotten the router, shows nothing.
    pub fn is_left_for(&self, now: &Self) -> bool {
        // A VPN comes back later than the link beneath it, and until then packets leave from that.
        let is_new_source = now.source != self.source && now.source != self.uplink;
        // No router is asked for while the relays are on this machine, so other programs decide when one shows.
        let router = self.router.or(now.router.filter(|_| self.is_local()));
        now.source.is_some()
            && (is_new_source
                || self.leads_elsewhere(router, now)
                || self.has_way_replaced_in(now)
                || self.is_renumbered_in(now))
    }

    /// Whether `now` is the same as far as both go. A router that only one of them has seen is passed over.
    pub(crate) fn agrees_with(&self, now: &Self) -> bool {
        now.source.is_none() || now.source == self.source && !self.leads_elsewhere(self.router.or(now.router), now)
    }

    /// Whether the likeliest way out is new. A known way that moves up when a better one drops is not.
    fn leads_elsewhere(&self, router: Option<Router>, now: &Self) -> bool {
        let is_new_router = now.router != router && self.ways.iter().all(|way| way.router != now.router);
        let is_new_uplink =
            now.uplink != self.uplink.or(self.source) && self.ways.iter().all(|way| way.address != now.uplink);
        now.router.is_some() && is_new_router
            || now.uplink.is_some() && is_new_uplink && (is_comparable(self.uplink, now.uplink) || now.router.is_none())
    }

    /// Whether one way has gone and another has come, whatever ways have travelled with the machine.
    fn has_way_replaced_in(&self, now: &Self) -> bool {
        if self.ways.is_empty() {
            return now.is_tunnelled() && now.ways.iter().any(|way| way.router.is_none() || way.router != self.router);
        }
        // With no tunnel the router that counts is known, and the others are learned only as they are used.
        let is_same = |then: &Way, now: &Way| then.may_be(now) || !self.is_tunnelled() && then.address == now.address;
        self.ways.iter().any(|then| !now.ways.iter().any(|now| is_same(then, now)))
            && now.ways.iter().any(|now| !self.ways.iter().any(|then| is_same(then, now)))
    }

    /// Its ways with a public IPv6 prefix.
    fn prefixes(&self) -> impl Iterator<Item = (Private<IpAddr>, Option<Router>)> {
        self.ways.iter().filter_map(|way| Some((way.address.filter(|it| is_public_ipv6(it.0))?, way.router)))
    }

    fn standing(&self, prefix: Private<IpAddr>) -> Standing {
        match (self.prefixes().any(|(it, _)| it == prefix), self.deprecated.contains(&prefix)) {
            (false, _) => Standing::Absent,
            (true, true) => Standing::Deprecated,
            (true, false) => Standing::InUse,
        }
    }

    /// Whether a public IPv6 prefix stands higher than it did, or than one that was in use behind the same router.
    ///
    /// The kernel keeps an old prefix for hours, so none need go in a move, and of two in use either may be the last
    /// place's. All of a router's lose alike when its IPv6 is down, which shows nothing.
    fn is_renumbered_in(&self, now: &Self) -> bool {
        let has_risen = now.prefixes().any(|(prefix, _)| now.standing(prefix) > self.standing(prefix));
        let mut in_use = self.prefixes().filter(|&(prefix, _)| self.standing(prefix) == Standing::InUse);
        let is_outlasted = in_use.any(|(prefix, router)| {
            self.prefixes().any(|(other, its)| its == router && now.standing(other) > now.standing(prefix))
        });
        !self.is_local() && (has_risen || is_outlasted)
    }

    /// Whether `now` lacks something by which this network is recognised.
    pub(crate) fn is_missed_in(&self, now: &Self) -> bool {
        // What seems a VPN that is late may be a line that she has left, with a spare link beneath it.
        let lacks_any = now.source.is_some() && now.source != self.source
            || self.router.is_some() && now.router != self.router
            || self.uplink.is_some() && now.uplink.is_none()
            || !self.keeps_ways(now, Way::eq);
        lacks_any && !self.is_local()
    }

    /// Whether `now` has all the addresses and routes of this, so that at most the kernel has forgotten a router.
    pub(crate) fn is_routed_as(&self, now: &Self) -> bool {
        self.uplink.is_some()
            && (now.source, now.uplink) == (self.source, self.uplink)
            && self.keeps_ways(now, |then, now| then.address == now.address && then.may_be(now))
    }

    /// Whether she is still on every link that a VPN may use. Any one of her ways behind a router shows that link.
    fn keeps_ways(&self, now: &Self, is_same: impl Fn(&Way, &Way) -> bool) -> bool {
        let is_kept = |then: &Way| now.ways.iter().any(|now| is_same(then, now));
        let is_shown =
            |then: &Way| is_kept(then) || self.ways.iter().any(|kin| kin.shares_router(then) && is_kept(kin));
        !self.is_tunnelled() || self.ways.iter().all(is_shown)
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
            (&home, modem.clone()),
            (&modem, home.clone()),
            (&modem, under_vpn("100.64.9.9", None)),
            (&home, under_vpn("2001:db8::", None)),
            (&home, under_vpn("192.168.1.2", Some(2))),
            (&home, under_vpn("192.168.1.3", Some(1))),
            (&under_vpn("192.168.1.2", None), home.clone()),
            (&under_vpn("", Some(1)), modem.clone()),
        ] {
            assert!(then.is_left_for(&now), "{then:?} {now:?}");
        }
    }

    #[test]
    fn with_the_relays_on_this_machine_a_router_that_shows_late_is_no_move() {
        let on_loopback = |router| {
            let link = under_vpn("192.168.1.2", router);
            let ways = vec![Way { address: link.uplink, router: link.router }];
            Link { source: Some(IpAddr::from([127, 0, 0, 1]).into()), ways, ..link }
        };
        assert!(!on_loopback(None).is_left_for(&on_loopback(Some(1))));
        assert!(!on_loopback(Some(1)).is_missed_in(&on_loopback(None)));
        assert!(on_loopback(Some(1)).is_left_for(&on_loopback(Some(2))));
    }

    #[test]
    fn any_new_public_prefix_is_another_network_whether_or_not_the_router_is_known() {
        for router in [None, Some([1; 6].into())] {
            let with = |prefixes: &[&str]| {
                let way = |address: &&str| Way { address: address.parse().ok().map(Private), router };
                let ways = ["192.168.1.2"].iter().chain(prefixes).map(way).collect();
                Link { ways, source: way(&"192.168.1.2").address, ..under_vpn("192.168.1.2", Some(1)) }
            };
            assert!(with(&["2001:db8:1::"]).is_left_for(&with(&["2001:db8:1::", "2001:db8:2::"])));
            assert!(!with(&["2001:db8:1::"]).is_left_for(&with(&["2001:db8:1::", "fd00::"])));
            assert!(with(&[]).is_left_for(&with(&["2001:db8:1::"])));
        }
    }

    #[test]
    fn a_link_that_drops_and_comes_back_is_the_same() {
        let home = under_vpn("192.168.1.2", Some(1));
        let steps =
            [under_vpn("", None), under_vpn("2001:db8::", Some(1)), under_vpn("192.168.1.2", None), home.clone()];
        assert!(steps.iter().chain([&Link::default()]).all(|now| !home.is_left_for(now)));
        let untunnelled = |link: Link| Link { source: link.uplink, ..link };
        assert!(!home.is_left_for(&untunnelled(home.clone())) && !home.agrees_with(&untunnelled(home.clone())));
        assert!(home.is_left_for(&untunnelled(under_vpn("192.168.1.2", Some(2)))));
        assert!(!Link { uplink: None, ..home.clone() }.is_left_for(&home), "as release 0.5.0 stored it");
    }
}
