//! Reaching IPv4 relays from a network that has only IPv6 and translates. The translator lies inside her first stage.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use alibi_base::Stamp;

/// This name has only these addresses, so any other that a resolver gives for it shows its prefix (RFC 7050).
const NAME: &str = "ipv4only.arpa.";
const WELL_KNOWN: [Ipv4Addr; 2] = [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)];
/// The lengths that a prefix may have, and the byte that no address uses (RFC 6052).
const PREFIX_BYTES: [usize; 6] = [12, 8, 7, 6, 5, 4];
const RESERVED: usize = 8;
/// On a new network she has no circuit to attend to, so she can wait this long for the resolver.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Prefix {
    sample: Ipv6Addr,
    bytes: usize,
}

impl Prefix {
    /// Asks the system's resolver, and waits for it.
    pub fn find() -> Option<Self> {
        let ipv6 = |address: SocketAddr| if let IpAddr::V6(ip) = address.ip() { Some(ip) } else { None };
        (NAME, 0).to_socket_addrs().ok()?.filter_map(ipv6).find_map(Self::of)
    }

    fn of(sample: Ipv6Addr) -> Option<Self> {
        let mut prefixes = PREFIX_BYTES.into_iter().map(|bytes| Self { sample, bytes });
        prefixes.find(|prefix| WELL_KNOWN.iter().any(|&known| prefix.embed(known) == sample))
    }

    fn embed(self, address: Ipv4Addr) -> Ipv6Addr {
        let mut octets = self.sample.octets();
        octets[self.bytes..].fill(0);
        (self.bytes..)
            .filter(|&place| place != RESERVED)
            .zip(address.octets())
            .for_each(|(place, it)| octets[place] = it);
        octets.into()
    }
}

/// Where to send what is meant for `to`.
pub fn translate(prefix: Option<Prefix>, to: SocketAddr) -> SocketAddr {
    match (prefix, to) {
        (Some(prefix), SocketAddr::V4(to)) => (prefix.embed(*to.ip()), to.port()).into(),
        _ => to,
    }
}

/// Follows the prefix of the network that she is on. A resolver can hang, so it is asked on a thread of its own.
#[derive(Default)]
pub struct Nat64 {
    pub prefix: Option<Prefix>,
    source: Option<IpAddr>,
    answer: Option<mpsc::Receiver<Option<Prefix>>>,
    ask_at: Stamp,
}

impl Nat64 {
    /// Takes the address that she sends from. With only IPv6 she asks once, and again for as long as she `is_cut_off`.
    pub fn follow(&mut self, source: IpAddr, is_cut_off: bool, now: Stamp) {
        let is_new = self.source != Some(source);
        if is_new {
            *self = Self { source: Some(source), ..Self::default() };
        }
        if source.is_ipv6() && self.answer.is_none() && (is_new || is_cut_off && self.ask_at <= now) {
            let (found, answer) = mpsc::channel();
            std::thread::Builder::new().name("nat64".into()).spawn(move || found.send(Prefix::find())).ok();
            (self.answer, self.ask_at) = (Some(answer), now + ASK_EVERY);
        }
        match self.answer.as_ref().map(|answer| answer.recv_timeout(FIRST_WAIT * u32::from(is_new))) {
            None | Some(Err(RecvTimeoutError::Timeout)) => {}
            Some(found) => (self.prefix, self.answer) = (found.ok().flatten().or(self.prefix), None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine that no DHCP server answers may give itself such an address, and a route that leads nowhere.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_the_prefix_is_sought_once_nothing_answers_a_link_local_ipv4_address() {
        let (mut nat64, now) = (Nat64::default(), Stamp::default());
        nat64.follow([169, 254, 0, 1].into(), true, now);
        assert!(nat64.ask_at > now, "a known issue");
    }

    /// The results are the examples of RFC 6052, section 2.4.
    #[test]
    fn a_prefix_of_each_length_is_found_and_used() {
        for (answer, translated) in [
            ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
            ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
            ("2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"),
            ("2001:db8:122:3c0:0:ab::", "2001:db8:122:3c0:0:221::"),
            ("2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"),
            ("2001:db8:122:344::192.0.0.171", "2001:db8:122:344::192.0.2.33"),
            ("2001:db8:c000:aa::192.0.0.170", "2001:db8:c000:aa::192.0.2.33"),
        ] {
            let to = translate(Prefix::of(answer.parse().unwrap()), "192.0.2.33:7".parse().unwrap());
            assert_eq!(to, SocketAddr::new(translated.parse().unwrap(), 7));
        }
        assert_eq!(Prefix::of("2001:db8::1".parse().unwrap()), None);
    }
}
