//! The steady clocks that an endpoint knows: its own, and those of the directory's replicas.
//!
//! Every endpoint knows the replicas' clocks, so a client can time from a word of one endpoint to a word of another, and
//! trust no date.

use alibi_base::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

/// Names a raw clock, which starts anew at each boot of its machine.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockId(pub [u8; 8]);

impl ClockId {
    /// The bytes that all names of one clock share.
    const LASTING: usize = 4;

    /// Clones and containers share a `boot`, but not a clock.
    pub fn new(node: &PublicKey, boot: &str) -> Self {
        Self(*Hash::of("alibi clock 1", &(node, boot)).0.first_chunk().expect("a hash is longer"))
    }

    /// Another name for the same clock. An endpoint keeps one only while it knows that its clock has not stopped.
    pub fn renamed(mut self, salt: u64) -> Self {
        let new = Hash::of("alibi clock's name 1", &(self, salt));
        self.0[Self::LASTING..].copy_from_slice(&new.0[Self::LASTING..size_of::<Self>()]);
        self
    }

    /// Whether they name one clock, which may have stopped between the two names.
    pub fn is_same_clock(self, other: Self) -> bool {
        self.0[..Self::LASTING] == other.0[..Self::LASTING]
    }
}

/// How far a clock was ahead of the endpoint's steady clock: by `least_ms`, and by at most `doubt_ms` more.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    pub clock: ClockId,
    pub least_ms: i64,
    pub doubt_ms: u32,
}

/// The leads as a circuit opened. The endpoint's own clock comes first.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Leads {
    all: Vec<Lead>,
    /// So many at the end are of replicas that have fallen silent.
    silent: usize,
}

impl Leads {
    /// Each count has half a byte.
    const MOST: usize = 15;

    /// Adds replicas that have fallen silent. The most that their clocks read is still known, but the least is stale.
    pub fn with_silent(mut self, leads: impl IntoIterator<Item = Lead>) -> Self {
        let before = self.all.len();
        self.all.extend(leads.into_iter().take(Self::MOST - before));
        self.silent += self.all.len() - before;
        self
    }

    pub fn all(&self) -> &[Lead] {
        &self.all
    }

    /// All but the silent ones, which come last.
    pub fn in_reach(&self) -> &[Lead] {
        &self.all[..self.all.len() - self.silent]
    }

    pub fn own(&self) -> ClockId {
        self.all.first().map(|lead| lead.clock).unwrap_or_default()
    }

    /// The length has a bound, whatever the readings.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let one = |it: &Lead| [&it.clock.0[..], &it.least_ms.to_be_bytes(), &it.doubt_ms.to_be_bytes()].concat();
        [(self.silent << 4 | self.all.len()) as u8].into_iter().chain(self.all.iter().flat_map(one)).collect()
    }

    /// With the bytes that follow them.
    pub(crate) fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (&counts, mut rest) = bytes.split_first()?;
        let (silent, count) = (usize::from(counts >> 4), usize::from(counts & 0xf));
        let mut next = || {
            let (clock, tail) = rest.split_first_chunk()?;
            let (least, tail) = tail.split_first_chunk()?;
            let (doubt, tail) = tail.split_first_chunk()?;
            rest = tail;
            Some(Lead {
                clock: ClockId(*clock),
                least_ms: i64::from_be_bytes(*least),
                doubt_ms: u32::from_be_bytes(*doubt),
            })
        };
        let all = (0..count).map(|_| next()).collect::<Option<_>>()?;
        (silent <= count).then_some((Self { all, silent }, rest))
    }
}

impl FromIterator<Lead> for Leads {
    fn from_iter<I: IntoIterator<Item = Lead>>(leads: I) -> Self {
        Self { all: leads.into_iter().take(Self::MOST).collect(), silent: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::service::{ServiceList, Welcome};

    #[test]
    fn the_longest_welcome_fits_and_is_read_back() {
        let lead = |n| Lead { clock: ClockId([n; 8]), least_ms: i64::MIN + i64::from(n), doubt_ms: u32::MAX };
        let names = Vec::from_iter((0..100).map(|n| n.to_string()));
        let services = ServiceList::new(names.iter().map(|name| (name, true)));
        let mut welcome = Welcome { record: u64::MAX, leads: (0..5).map(lead).collect(), services };
        assert!((500..=512).contains(&welcome.encode().len()));
        assert_eq!(Welcome::decode(&welcome.encode()), welcome);

        // The services give way to the clocks.
        welcome.leads = Leads::from_iter((0..8).map(lead)).with_silent((8..30).map(lead));
        assert_eq!((welcome.leads.in_reach().len(), welcome.leads.all().len()), (8, 15));
        assert!(welcome.encode().len() <= 512);
        assert_eq!(Welcome::decode(&welcome.encode()), Welcome { services: ServiceList::default(), ..welcome });
        assert_eq!(Leads::decode(&[0x10]), None);
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_welcome_lists_a_hundred_services_beside_five_replicas() {
        let lead = |n| Lead { clock: ClockId([n; 8]), least_ms: 0, doubt_ms: 0 };
        let names = Vec::from_iter((0..100).map(|n| n.to_string()));
        let services = ServiceList::new(names.iter().map(|name| (name, true)));
        let welcome = Welcome { record: 0, leads: (0..6).map(lead).collect(), services };
        assert_eq!(Welcome::decode(&welcome.encode()), welcome, "a known issue");
    }
}
