//! The addresses at which a node has lately answered a hail.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Stamp;

/// An address can pass to another owner, so all are forgotten this often.
const KEPT_FOR: Duration = Duration::from_secs(3600);
/// Or sooner, when there are this many. That costs each only another hail.
const MOST: usize = 14_000;

#[derive(Default)]
pub struct Acquaintances {
    addresses: HashSet<SocketAddr>,
    until: Stamp,
}

impl Acquaintances {
    pub fn has(&self, now: Stamp, address: SocketAddr) -> bool {
        now < self.until && self.addresses.contains(&address)
    }

    pub fn add(&mut self, now: Stamp, address: SocketAddr) {
        if now >= self.until || self.addresses.len() >= MOST {
            *self = Self { addresses: HashSet::new(), until: now + KEPT_FOR };
        }
        self.addresses.insert(address);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_forgotten_within_the_hour_and_a_node_with_many_ports_takes_little_memory() {
        let (mut known, now, at) = (Acquaintances::default(), Stamp::default(), |port| ([192, 0, 2, 1], port).into());
        known.add(now, at(1));
        assert!(known.has(now, at(1)) && !known.has(now, at(2)) && !known.has(now + KEPT_FOR, at(1)));
        known.add(now + KEPT_FOR, at(2));
        assert!(!known.has(now + KEPT_FOR, at(1)));
        (0..u16::MAX).for_each(|port| known.add(now + KEPT_FOR, at(port)));
        assert!(known.addresses.len() <= MOST);
    }
}
