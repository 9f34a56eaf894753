//! The evidence against anchors' places, and whom it suspends.
//!
//! An answer that came too soon shows that one of two anchors is misplaced, or that the clock which timed it stopped.
//! So it is a charge against the one that timed it, and against both once it is *firm*: no stop can explain it. A charge
//! lasts until its own anchor is surveyed, whoever dies, restarts or is listed meanwhile.
//!
//! A charge suspends, with one exception. An anchor that is firmly contradicted from two sites in one *episode* of a few
//! seconds, or from three in all, and from more than its witness is, takes the blame alone. Otherwise one move would stop
//! every anchor that saw it. But the others may all have moved, so each has to show by its own times that it has not.
//! Whoever is to blame when an episode ends stays so, since a later charge is another matter.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_proof::Point;
use alibi_records::registration::Standing;
use alibi_records::roster::Roster;
use serde::{Deserialize, Serialize};

use crate::sites::{same_site, sites_of};

/// The first witness of a move has the mover look for others, which takes a second or two.
const EPISODE: Duration = Duration::from_secs(8);

/// One anchor's report.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Accusation {
    pub timer: PublicKey,
    /// Where it answers challenges.
    pub address: Option<SocketAddr>,
    pub sightings: Vec<Sighting>,
    /// The leader's. A wrong one can only end an episode early.
    pub date: Duration,
}

/// An anchor's word that another answered it too soon. One that names the anchor itself says that its clock has stopped.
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
    /// The others that are too near to those that it is too near to. They may have been moved along with it.
    pub fellows: BTreeSet<PublicKey>,
    /// Those that have had another anchor at its site suspended. It may not start without timing one of them.
    pub to_time: Vec<Peer>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Charges {
    /// By the anchor that is charged, then by the other.
    against: BTreeMap<PublicKey, BTreeMap<PublicKey, Charge>>,
    /// Those that were to blame when an episode ended, and whether each took it alone. Nothing excuses them.
    convicted: BTreeMap<PublicKey, bool>,
    /// Those that may have moved, though no answer came too soon.
    strayed: BTreeSet<PublicKey>,
    /// Those that are called steady, and whose clocks have stopped.
    unsteady: BTreeSet<PublicKey>,
    /// Where those that reported answer challenges. One that is caught as it starts never registers.
    addresses: BTreeMap<PublicKey, SocketAddr>,
    /// The position of the view after each anchor's last survey.
    surveyed_at: BTreeMap<PublicKey, u64>,
    /// When the open episode began, and whom its charges suspend so far, as in `convicted`.
    episode: Option<Duration>,
    blamed: BTreeMap<PublicKey, bool>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Charge {
    /// Where the other anchor was surveyed.
    place: Point,
    firm: bool,
    /// Whether the other has not been surveyed since.
    current: bool,
    /// Whether it is of the open episode.
    open: bool,
    /// That of the sighting which made it.
    position: u64,
}

impl Charges {
    pub fn suspension(&self, anchor: &PublicKey) -> Option<Standing> {
        let contradicted = self.blamed.contains_key(anchor) || self.convicted.contains_key(anchor);
        let reasons = [
            (self.unsteady.contains(anchor), Standing::Unsteady),
            (contradicted, Standing::Contradicted),
            (self.strayed.contains(anchor), Standing::Strayed),
        ];
        reasons.into_iter().find_map(|(holds, standing)| holds.then_some(standing))
    }

    /// Returns whether any of its sightings was news.
    pub fn hear(&mut self, &Accusation { timer, address, ref sightings, date }: &Accusation, roster: &Roster) -> bool {
        if self.episode.is_some_and(|began| !(began..began + EPISODE).contains(&date)) {
            self.end_episode();
        }
        let before = (self.against.clone(), self.unsteady.len());
        for &Sighting { target, firm, position } in sightings {
            let place = |key| roster.surveyed(key).filter(|_| self.surveyed_at.get(key) <= Some(&position));
            let (Some(own), Some(other)) = (place(&timer), place(&target)) else { continue };
            if target == timer {
                self.unsteady.insert(timer);
                continue;
            }
            let firm = firm || self.current(&target, &timer).is_some();
            self.charge(timer, target, other.centre, firm, position);
            if firm {
                self.charge(target, timer, own.centre, true, position);
            }
            self.addresses.extend(address.map(|address| (timer, address)));
        }
        self.blame();
        let is_news = (&self.against, self.unsteady.len()) != (&before.0, before.1);
        self.episode = self.episode.or(is_news.then_some(date));
        is_news
    }

    /// Suspends an anchor that may have moved. Returns whether that is news.
    pub fn stray(&mut self, anchor: PublicKey) -> bool {
        self.strayed.insert(anchor)
    }

    /// Clears one anchor, which was surveyed or removed. Any other that is suspended stays so.
    pub fn surveyed(&mut self, anchor: &PublicKey, position: u64) {
        self.end_episode();
        for (other, charges) in &mut self.against {
            match charges.get_mut(anchor) {
                Some(charge) if self.convicted.contains_key(other) => charge.current = false,
                _ => drop(charges.remove(anchor)),
            }
        }
        self.against.retain(|other, charges| other != anchor && !charges.is_empty());
        self.convicted.remove(anchor);
        self.strayed.remove(anchor);
        self.unsteady.remove(anchor);
        self.addresses.remove(anchor);
        self.surveyed_at.insert(*anchor, position);
    }

    /// `registered` gives the address from which an anchor last registered.
    pub fn case(
        &self,
        anchor: &PublicKey,
        roster: &Roster,
        registered: impl Fn(&PublicKey) -> Option<SocketAddr>,
    ) -> Case {
        let peer =
            |&key: &PublicKey| Some(Peer { key, address: registered(&key).or(self.addresses.get(&key).copied())? });
        let dispute = |other: &PublicKey| {
            let dispute = match self.current(anchor, other) {
                Some(charge) if charge.firm => Dispute::Firm,
                Some(_) => Dispute::Accusing,
                None => self.current(other, anchor).map(|_| Dispute::Accused)?,
            };
            Some((peer(other)?, dispute))
        };
        let charged = self.against.get(anchor).into_iter().flat_map(BTreeMap::keys);
        let disputes =
            BTreeSet::from_iter(charged.chain(self.against.keys())).into_iter().filter_map(dispute).collect();
        let fellows = self.opponents(anchor).flat_map(|it| self.opponents(it)).filter(|it| *it != anchor);
        let to_time = self.against_its_site(anchor, roster).into_iter().filter_map(peer).collect();
        Case { suspended: self.suspension(anchor), disputes, fellows: fellows.copied().collect(), to_time }
    }

    /// Those with which an anchor is in a firm dispute.
    fn opponents(&self, anchor: &PublicKey) -> impl Iterator<Item = &PublicKey> {
        let charges = self.against.get(anchor).into_iter().flatten();
        charges.filter(|(_, charge)| charge.firm && charge.current).map(|(other, _)| other)
    }

    /// The anchors whose firm charges suspend another at this one's site, and are newer than its own survey.
    fn against_its_site(&self, anchor: &PublicKey, roster: &Roster) -> BTreeSet<&PublicKey> {
        let place = |key| roster.surveyed(key).map(|disc| disc.centre);
        let is_beside = |other| place(anchor).zip(place(other)).is_some_and(|(own, other)| same_site(own, other));
        let beside =
            self.against.iter().filter(|&(it, _)| it != anchor && self.suspension(it).is_some() && is_beside(it));
        let counts = |&(witness, charge): &(&PublicKey, &Charge)| {
            let is_news = self.surveyed_at.get(anchor) <= Some(&charge.position);
            charge.firm && is_news && witness != anchor && roster.surveyed(witness).is_some()
        };
        beside.flat_map(|(_, charges)| charges).filter(counts).map(|(witness, _)| witness).collect()
    }

    fn current(&self, anchor: &PublicKey, other: &PublicKey) -> Option<&Charge> {
        self.against.get(anchor)?.get(other).filter(|charge| charge.current)
    }

    fn charge(&mut self, anchor: PublicKey, other: PublicKey, place: Point, firm: bool, position: u64) {
        if self.current(&anchor, &other).is_none_or(|charge| firm && !charge.firm) {
            self.against
                .entry(anchor)
                .or_default()
                .insert(other, Charge { place, firm, current: true, open: true, position });
        }
    }

    fn end_episode(&mut self) {
        for (anchor, alone) in std::mem::take(&mut self.blamed) {
            *self.convicted.entry(anchor).or_default() |= alone;
        }
        self.against.values_mut().flat_map(BTreeMap::values_mut).for_each(|charge| charge.open = false);
        self.episode = None;
    }

    /// Takes those that most sites contradict first, until every open charge is answered for by one of its two anchors.
    fn blame(&mut self) {
        self.blamed.clear();
        loop {
            let answers =
                |other: PublicKey| [&self.blamed, &self.convicted].iter().any(|all| all.get(&other) == Some(&true));
            let weigh = |(&anchor, charges): (&PublicKey, &BTreeMap<PublicKey, Charge>)| {
                let standing =
                    || charges.iter().filter(|(other, it)| it.current && !answers(**other)).map(|(_, it)| it);
                standing().find(|charge| charge.open).filter(|_| !self.blamed.contains_key(&anchor))?;
                let [lately, in_all] = [false, true].map(|all| {
                    let firm = standing().filter(|charge| charge.firm && (charge.open || all));
                    BTreeSet::from_iter(sites_of(firm.map(|charge| charge.place))).len()
                });
                Some((anchor, if in_all >= 3 { in_all } else { lately }))
            };
            let weights: Vec<_> = self.against.iter().filter_map(weigh).collect();
            let Some(most) = weights.iter().map(|&(_, sites)| sites).max() else { return };
            let worst = weights.into_iter().filter(|&(_, sites)| sites == most);
            self.blamed.extend(worst.map(|(anchor, _)| (anchor, most >= 2)));
        }
    }
}

#[cfg(test)]
mod tests;
