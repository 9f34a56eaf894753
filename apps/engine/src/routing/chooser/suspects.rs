//! The relays that have lately fallen silent. Relays at one hosting site die together, and the planners hear of it only
//! seconds later, so a client that has found one dead tries other places first.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_proof::Point;
use alibi_protocol::advice::RelayId;
use alibi_records::snapshot::Entry;

/// Relays that claim to be this close may share a site.
const SITE_M: f64 = 10_000.0;
/// By then plans leave the dead out.
const REMEMBERED: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Suspects(Vec<Suspect>);

#[derive(Debug)]
struct Suspect {
    key: PublicKey,
    place: Point,
    was_entry: bool,
    until: Stamp,
}

#[derive(Default)]
pub(super) struct Doubt {
    /// A hop is silent itself, or two at its site are. One says too little of its site to be worth a tighter route.
    pub is_likely_dead: bool,
    /// Only silent entries count against an entry, so that no later hop can lead her to a fresh one.
    pub entry: usize,
    pub any_hop: usize,
    /// The hops that might die with the circuit in use.
    pub shared_sites: usize,
}

fn share_a_site(one: Point, other: Point) -> bool {
    one.approx_distance_m(other) < SITE_M
}

impl Suspects {
    /// Takes word that this hop is the first of a circuit that does not answer.
    pub fn note(&mut self, hops: &[Entry], hop: usize, now: Stamp) {
        let Some(relay) = hops.get(hop) else { return };
        self.0.retain(|suspect| suspect.key != relay.key);
        self.0.push(Suspect { key: relay.key, place: relay.place(), was_entry: hop == 0, until: now + REMEMBERED });
    }

    /// Takes word that these relays have answered.
    pub fn clear(&mut self, relays: &[PublicKey]) {
        self.0.retain(|suspect| !relays.contains(&suspect.key));
    }

    pub fn are_near(&self, place: Point) -> bool {
        self.0.iter().any(|suspect| share_a_site(suspect.place, place))
    }

    pub fn any(&self) -> bool {
        !self.0.is_empty()
    }

    /// Those that were silent behind an entry that answered.
    pub(super) fn later_hops(&self) -> impl Iterator<Item = RelayId> {
        self.0.iter().filter(|suspect| !suspect.was_entry).map(|suspect| RelayId::from(&suspect.key))
    }

    pub(super) fn forget_old(&mut self, now: Stamp) {
        self.0.retain(|suspect| now < suspect.until);
    }

    /// What speaks against a route, for a client whose circuit in use passes through these places.
    pub(super) fn doubt(&self, hops: &[&Entry], in_use: &[Point]) -> Doubt {
        // One for each suspect at a relay's site, and another if it is one itself.
        let count = |relay: &Entry, entries_only: bool| -> usize {
            let suspects = self.0.iter().filter(|suspect| suspect.was_entry || !entries_only);
            let near = suspects.filter(|suspect| share_a_site(suspect.place, relay.place()));
            near.map(|suspect| 1 + usize::from(suspect.key == relay.key)).sum()
        };
        let (entry, by_hop) = (count(hops[0], true), Vec::from_iter(hops.iter().map(|hop| count(hop, false))));
        let is_in_use = |hop: &&&Entry| in_use.iter().any(|&place| share_a_site(place, hop.place()));
        Doubt {
            is_likely_dead: by_hop[1..].iter().copied().fold(entry, usize::max) > 1,
            entry,
            any_hop: by_hop.iter().sum(),
            shared_sites: hops.iter().filter(is_in_use).count(),
        }
    }
}
