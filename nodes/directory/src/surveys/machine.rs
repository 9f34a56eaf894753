//! What tells one boot from another, and one machine from another. A key does neither, since a copied home has it.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Hash;
use alibi_base::planted::{Fault, planted};
use serde::{Deserialize, Serialize};

/// Two processes read the time asleep alike to within less than this, and no machine is carried anywhere in it.
const ASLEEP_TOLERANCE: Duration = Duration::from_millis(2);
const ID_BYTES: usize = 16;
const HOST_BYTES: usize = 8;

/// A stretch in which a machine has neither rebooted nor slept.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    /// Half a hash of the boot's id, then zeros, then the [`Host`]. Release 0.7 stored the whole hash, and so no host.
    name: Hash,
    asleep: Duration,
}

/// A hash of what a machine says of itself, and keeps across reboots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host([u8; HOST_BYTES]);

/// The machine that the operator's word on an anchor is about.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// The last in which it was recognised, and its address then.
    pub(super) boot: Boot,
    pub(super) address: Option<SocketAddr>,
    /// Whether a restore may have lost her later word on another machine.
    pub(super) is_in_doubt: bool,
}

/// Whether a run is on that machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Likeness {
    Same,
    /// It is the one that a restored directory knows of, which she may have replaced since.
    SameAsRestored,
    /// There is nothing to compare it with.
    Unknown,
    Other,
}

impl Boot {
    pub fn new(id: &str, asleep: Duration) -> Self {
        let mut name = Hash::of("alibi boot 1", id);
        name.0[ID_BYTES..].fill(0);
        Self { name, asleep }
    }

    /// The same boot, of the machine that describes itself so.
    pub fn on(mut self, host: &str) -> Self {
        self.name.0[ID_BYTES + HOST_BYTES..].copy_from_slice(&Hash::of("alibi host 1", host).0[..HOST_BYTES]);
        self
    }

    /// The same boot, once it has slept so much longer.
    pub fn after_sleep(self, asleep: Duration) -> Self {
        Self { asleep: self.asleep + asleep, ..self }
    }

    /// Another stretch of the same boot, for a sleep whose length nobody knows. `draw` must be random.
    pub fn renamed(self, draw: u64) -> Self {
        Self { asleep: Duration::from_secs(draw >> 2), ..self }
    }

    /// Whether no reboot lies between the two.
    pub fn shares_id(self, other: Self) -> bool {
        self.id() == other.id()
    }

    pub fn is(self, other: Self) -> bool {
        (self.id() == other.id() && !self.is_on_another_host_than(other) || planted(Fault::SurveyOutlastsBoot))
            && (self.asleep.abs_diff(other.asleep) <= ASLEEP_TOLERANCE || planted(Fault::SurveyOutlastsSleep))
    }

    pub fn host(self) -> Option<Host> {
        self.name.0[ID_BYTES..].strip_prefix(&[0; HOST_BYTES])?.try_into().ok().map(Host)
    }

    fn id(&self) -> &[u8] {
        &self.name.0[..ID_BYTES]
    }

    fn is_on_another_host_than(self, other: Self) -> bool {
        self.host().zip(other.host()).is_some_and(|(own, other)| own != other)
    }
}

impl Machine {
    pub(super) fn in_boot(boot: Boot) -> Self {
        Self { boot, address: None, is_in_doubt: false }
    }

    /// Machines that were made from one image describe themselves alike, so a new boot must also keep the address.
    pub(super) fn likeness(&self, boot: Boot, address: SocketAddr) -> Likeness {
        let has_rebooted = self.boot.id() != boot.id();
        if self.boot.is_on_another_host_than(boot) || has_rebooted && self.address.is_some_and(|own| own != address) {
            return Likeness::Other;
        }
        let is_comparable = self.address.and(self.boot.host()).and(boot.host()).is_some();
        match self.is_in_doubt {
            _ if has_rebooted && !is_comparable => Likeness::Unknown,
            true => Likeness::SameAsRestored,
            false => Likeness::Same,
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::codec;

    use super::*;

    #[test]
    fn a_boot_that_release_0_7_stored_is_known_again_but_tells_nothing_of_a_later_one() {
        let stored = codec::encode(&(Hash::of("alibi boot 1", "one"), Duration::ZERO));
        let address = SocketAddr::from(([192, 0, 2, 1], 7300));
        let machine = Machine { address: Some(address), ..Machine::in_boot(codec::decode(&stored).unwrap()) };
        let [same, later] = ["one", "two"].map(|id| Boot::new(id, Duration::ZERO).on("metal"));
        assert!(machine.boot.is(same) && !machine.boot.is(later));
        assert_eq!([same, later].map(|boot| machine.likeness(boot, address)), [Likeness::Same, Likeness::Unknown]);
    }
}
