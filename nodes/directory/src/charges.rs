//! The evidence against anchors' places, and whom it suspends.
//!
//! An answer that came too soon shows that one of two anchors is misplaced, or that the clock which timed it stopped.
//! So it is a charge against the one that timed it, and against both once it is *firm*: no stop can explain it. A charge
//! lasts until its own anchor is surveyed, whoever dies, restarts or is listed meanwhile.
//!
//! A charge suspends, with one exception. An anchor that is firmly contradicted from two or more sites, and from more
//! than its witness is, takes the blame alone. Otherwise one move would stop every anchor that saw it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use alibi_base::{Peer, PublicKey};
use alibi_proof::Point;
use alibi_records::registration::Standing;
use alibi_records::roster::Roster;
use serde::{Deserialize, Serialize};

use crate::sites::sites_of;

/// An anchor's word that another answered it too soon.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub target: PublicKey,
    /// Whether a stop of the anchor's own clock cannot explain it.
    pub firm: bool,
    /// Of the view that gave it both places. A later survey of either voids the sighting.
    pub position: u64,
}

/// What is on record between an anchor and another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dispute {
    /// Only the other's clock has shown a short time.
    Accused,
    /// Only its own has.
    Accusing,
    Firm,
}

/// What an anchor is told of the evidence that concerns it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Case {
    /// Why it is suspended, if it is.
    pub suspended: Option<Standing>,
    pub disputes: Vec<(Peer, Dispute)>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Charges {
    /// By the anchor that is charged, then by the other.
    against: BTreeMap<PublicKey, BTreeMap<PublicKey, Charge>>,
    /// Those that were suspended when the other anchor of a charge was surveyed or removed. Nothing excuses them.
    convicted: BTreeSet<PublicKey>,
    /// Those that may have moved, though no answer came too soon.
    strayed: BTreeSet<PublicKey>,
    /// Where those that reported answer challenges. One that is caught as it starts never registers.
    addresses: BTreeMap<PublicKey, SocketAddr>,
    /// The position of the view after each anchor's last survey.
    surveyed_at: BTreeMap<PublicKey, u64>,
    /// Whom the charges suspend.
    blamed: BTreeSet<PublicKey>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Charge {
    /// Where the other anchor was surveyed.
    place: Point,
    firm: bool,
    /// Whether the other has not been surveyed since.
    current: bool,
}

impl Charges {
    pub fn suspension(&self, anchor: &PublicKey) -> Option<Standing> {
        let contradicted = self.blamed.contains(anchor) || self.convicted.contains(anchor);
        contradicted.then_some(Standing::Contradicted).or(self.strayed.contains(anchor).then_some(Standing::Strayed))
    }

    /// Takes the sightings of the anchor that timed them. Returns whether any was news.
    pub fn hear(
        &mut self,
        timer: PublicKey,
        address: Option<SocketAddr>,
        sightings: &[Sighting],
        roster: &Roster,
    ) -> bool {
        let before = self.against.clone();
        for &Sighting { target, firm, position } in sightings {
            let place = |key| roster.surveyed(key).filter(|_| self.surveyed_at.get(key) <= Some(&position));
            let (Some(own), Some(other)) = (place(&timer), place(&target)) else { continue };
            let firm = firm || self.current(&target, &timer).is_some();
            self.charge(timer, target, other.centre, firm);
            if firm {
                self.charge(target, timer, own.centre, true);
            }
            self.addresses.extend(address.map(|address| (timer, address)));
        }
        self.blame();
        self.against != before
    }

    /// Suspends an anchor that may have moved. Returns whether that is news.
    pub fn stray(&mut self, anchor: PublicKey) -> bool {
        self.strayed.insert(anchor)
    }

    /// Clears one anchor, which was surveyed or removed. Any other that is suspended stays so.
    pub fn surveyed(&mut self, anchor: &PublicKey, position: u64) {
        for (other, charges) in &mut self.against {
            match charges.get_mut(anchor) {
                Some(charge) if self.blamed.contains(other) => {
                    charge.current = false;
                    self.convicted.insert(*other);
                }
                _ => drop(charges.remove(anchor)),
            }
        }
        self.against.retain(|other, charges| other != anchor && !charges.is_empty());
        self.convicted.remove(anchor);
        self.strayed.remove(anchor);
        self.addresses.remove(anchor);
        self.surveyed_at.insert(*anchor, position);
        self.blame();
    }

    /// `registered` gives the address from which an anchor last registered.
    pub fn case(&self, anchor: &PublicKey, registered: impl Fn(&PublicKey) -> Option<SocketAddr>) -> Case {
        let charged = self.against.get(anchor).into_iter().flat_map(BTreeMap::keys);
        let dispute = |&key: &PublicKey| {
            let dispute = match self.current(anchor, &key) {
                Some(charge) if charge.firm => Dispute::Firm,
                Some(_) => Dispute::Accusing,
                None => self.current(&key, anchor).map(|_| Dispute::Accused)?,
            };
            Some((Peer { key, address: self.addresses.get(&key).copied().or_else(|| registered(&key))? }, dispute))
        };
        let others: BTreeSet<_> = charged.chain(self.against.keys()).collect();
        Case { suspended: self.suspension(anchor), disputes: others.into_iter().filter_map(dispute).collect() }
    }

    fn current(&self, anchor: &PublicKey, other: &PublicKey) -> Option<&Charge> {
        self.against.get(anchor)?.get(other).filter(|charge| charge.current)
    }

    fn charge(&mut self, anchor: PublicKey, other: PublicKey, place: Point, firm: bool) {
        let firm = firm || self.current(&anchor, &other).is_some_and(|charge| charge.firm);
        self.against.entry(anchor).or_default().insert(other, Charge { place, firm, current: true });
    }

    /// Takes those that most sites contradict first, until every charge is answered for by one of its two anchors.
    fn blame(&mut self) {
        let mut culprits = BTreeSet::new();
        self.blamed.clear();
        loop {
            let weigh = |(&anchor, charges): (&PublicKey, &BTreeMap<PublicKey, Charge>)| {
                let mut open = charges.iter().filter(|(other, _)| !culprits.contains(*other)).peekable();
                open.peek().filter(|_| !self.blamed.contains(&anchor))?;
                let sites = sites_of(open.filter(|(_, charge)| charge.firm).map(|(_, charge)| charge.place));
                Some((anchor, BTreeSet::from_iter(sites).len()))
            };
            let weights: Vec<_> = self.against.iter().filter_map(weigh).collect();
            let Some(most) = weights.iter().map(|&(_, sites)| sites).max() else { return };
            for (anchor, _) in weights.into_iter().filter(|&(_, sites)| sites == most) {
                self.blamed.insert(anchor);
                culprits.extend((most >= 2).then_some(anchor));
            }
        }
    }
}

#[cfg(test)]
mod tests;
