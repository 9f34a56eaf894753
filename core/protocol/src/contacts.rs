//! The relays and bureaus that a client starts from.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;

use alibi_base::{Hash, Peer, PublicKey, codec};
use alibi_proof::{Disc, Point};
use alibi_records::receipts::Session;
use alibi_records::snapshot::{Entry, Kind, SignedHead, VerifiedHead};
use alibi_records::volunteers::{Inclusion, Volunteers};
use serde::{Deserialize, Serialize};

/// A relay, with the place that it claims, so that a client can start through near ones.
pub type Contact = (Peer, Point);

/// A way in for a client that has no snapshot: good for payload-free circuits only.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contacts {
    /// The only relays that may see her address. One may be named twice, with an address of each family.
    pub volunteers: Vec<Contact>,
    /// They outlast volunteers, and include any relay whose kind is unknown. None is an entry, unless she has
    /// agreed to find new volunteers by it.
    pub landmarks: Vec<Contact>,
    /// Several instances may share a name.
    pub bureaus: Vec<Bureau>,
    /// An endpoint's plain list leaves these out, and [`Self::to_bytes`] does not.
    #[serde(skip)]
    pub operators: Operators,
    /// The snapshot that an invitation's are from. It is 0 for any others, and in those of releases up to 0.7.0.
    #[serde(skip)]
    pub snapshot: u64,
}

/// The start of each volunteer's operator's key. Releases up to 0.7.0 stored none.
pub type Operators = BTreeMap<PublicKey, u32>;

/// Contacts as an endpoint sends them: with the snapshot's word on each relay that would see her address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VouchedContacts {
    volunteers: Vec<Entry>,
    proof: Inclusion,
    landmarks: Vec<Contact>,
    bureaus: Vec<Bureau>,
}

impl VouchedContacts {
    pub fn new(contacts: Contacts, listed: &Volunteers) -> Self {
        let volunteers = contacts.entries_in(listed);
        Self { proof: listed.prove(&volunteers), volunteers, landmarks: contacts.landmarks, bureaus: contacts.bureaus }
    }

    /// The contacts, if a signed head lists their volunteers as such.
    pub fn check(self, verify: impl FnOnce(&SignedHead) -> Option<VerifiedHead>) -> Option<Contacts> {
        let Self { volunteers, proof, landmarks, bureaus } = self;
        let is_true = !volunteers.iter().any(Entry::is_anchor) && proof.covers(&volunteers, &verify(&proof.head)?);
        is_true.then(|| Contacts { landmarks, bureaus, ..Contacts::naming(volunteers.iter()) })
    }
}

/// One instance of an endpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bureau {
    pub name: String,
    pub peer: Peer,
    pub place: Disc,
}

/// Contacts as releases up to 0.3.0 stored them: some landmarks, then some volunteers, and nothing to say how many.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MixedContacts {
    pub relays: Vec<Contact>,
    pub bureaus: Vec<Bureau>,
}

impl From<MixedContacts> for Contacts {
    /// A network with no volunteer listed landmarks alone, so any of the relays may be one.
    fn from(MixedContacts { relays, bureaus }: MixedContacts) -> Self {
        Self { landmarks: relays, bureaus, ..Self::default() }
    }
}

impl Contacts {
    /// If a twentieth leave each hour, one of this many is left after a day in all but one case in 4,000.
    const VOLUNTEERS: usize = 24;
    const IPV6_VOLUNTEERS: usize = 12;
    const LANDMARKS: usize = 6;
    /// No operator or address has more of them than this, unless that would leave fewer than the fewest.
    const OF_ONE_OWNER: usize = 2;
    const FEWEST_VOLUNTEERS: usize = 6;
    /// A relay that sends fewer packets a second may drop part of every plan, so it is named only if others are too few.
    const LEAST_CAPACITY: u32 = 500;

    /// Addresses, a few of which are second ones. At that rate of leaving they last 14 hours less than twice as many.
    const ABRIDGED_VOLUNTEERS: usize = 12;
    const ABRIDGED_IPV6: usize = 2;
    const ABRIDGED_LANDMARKS: usize = 2;
    const ABRIDGED_BUREAUS: usize = 3;

    /// The bureaus share this many places in what a client is sent, but each gets a few however many there are.
    const INSTANCES: usize = 256;
    const FEWEST_OF_A_BUREAU: usize = 3;

    /// Every endpoint, and a few relays. `salt` picks which.
    pub fn sample<'a>(entries: impl Iterator<Item = &'a Entry>, salt: u64) -> Self {
        let (mut bureaus, mut landmarks, mut volunteers) = (Vec::new(), Vec::new(), Vec::new());
        for entry in entries {
            match &entry.kind {
                Kind::Endpoint { name, surveyed, .. } => {
                    bureaus.push(Bureau { name: name.clone(), peer: entry.peer(), place: *surveyed });
                }
                Kind::Volunteer { .. } => volunteers.push(entry),
                Kind::Landmark { .. } => landmarks.push(entry),
            }
        }
        for relays in [&mut volunteers, &mut landmarks] {
            relays.sort_by_cached_key(|entry| {
                let lot = Hash::of_parts(&[&salt.to_le_bytes(), &entry.key.0]).0.first_chunk().copied();
                (entry.capacity < Self::LEAST_CAPACITY, lot.map(u64::from_be_bytes))
            });
        }
        let volunteers = Self::of_many_owners(volunteers);
        // A contact is a point. A proved disc's centre is another anchor's place, and a wide survey's says little.
        landmarks.retain(|entry| entry.root().is_none() || Self::is_narrow(entry));
        if landmarks.iter().any(|entry| Self::is_narrow(entry)) {
            landmarks.retain(|entry| Self::is_narrow(entry));
        }
        let landmarks = landmarks.iter().take(Self::LANDMARKS).map(|entry| (entry.peer(), entry.place())).collect();
        Self { landmarks, bureaus, ..Self::naming(volunteers.into_iter()) }
    }

    /// Whether all of its disc is within the 30 km by which a country counts as reaching past its border.
    fn is_narrow(entry: &Entry) -> bool {
        entry.disc().radius_m <= 30_000
    }

    /// The first of these volunteers, and then the first that have a second address.
    pub fn naming<'a>(volunteers: impl Iterator<Item = &'a Entry> + Clone) -> Self {
        let second = |entry: &Entry| Some((entry.as_entry(true).filter(|it| *it != entry.peer())?, entry.place()));
        let seconds = volunteers.clone().filter_map(second).take(Self::IPV6_VOLUNTEERS);
        let named = Vec::from_iter(
            volunteers.clone().take(Self::VOLUNTEERS).map(|entry| (entry.peer(), entry.place())).chain(seconds),
        );
        let entries = volunteers.filter(|entry| named.iter().any(|(relay, _)| relay.key == entry.key));
        let operators = entries
            .map(|entry| (entry.key, u32::from_le_bytes(std::array::from_fn(|at| entry.operator.0[at]))))
            .collect();
        Self { volunteers: named, operators, ..Self::default() }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let operators = Vec::from_iter(self.volunteers.iter().map(|(relay, _)| self.operators.get(&relay.key)));
        codec::encode(&(self, operators, self.snapshot))
    }

    /// Whatever follows them is ignored.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (contacts, rest): (Self, _) = codec::decode_prefix(bytes).ok()?;
        let (listed, rest): (Vec<Option<u32>>, _) =
            if rest.is_empty() { (Vec::new(), rest) } else { codec::decode_prefix(rest).ok()? };
        let (snapshot, _) = codec::decode_prefix(rest).unwrap_or_default();
        let operators =
            contacts.volunteers.iter().zip(listed).filter_map(|((relay, _), it)| Some((relay.key, it?))).collect();
        Some(Self { operators, snapshot, ..contacts })
    }

    /// The entries of its volunteers, as far as `listed` has them.
    pub fn entries_in(&self, listed: &Volunteers) -> Vec<Entry> {
        let mut seen = HashSet::new();
        let keys = self.volunteers.iter().map(|(relay, _)| &relay.key).filter(|key| seen.insert(*key));
        keys.filter_map(|key| listed.get(key).cloned()).collect()
    }

    /// Relays that answer challenges stay listed even if they pass no cell, so one owner's must not crowd out the rest.
    fn of_many_owners(mut volunteers: Vec<&Entry>) -> Vec<&Entry> {
        let (mut by_operator, mut by_address, mut kept) = (HashMap::new(), HashMap::new(), 0);
        let is_spare = |entry: &mut &Entry| {
            // It would not be named anyway.
            if kept >= Self::VOLUNTEERS && entry.as_entry(true).is_none_or(|second| second == entry.peer()) {
                return false;
            }
            let ip = entry.address.ip();
            let counts = [by_operator.entry(entry.operator).or_insert(0), by_address.entry(ip).or_insert(0)];
            let is_spare = *counts[0] >= Self::OF_ONE_OWNER || *counts[1] >= Self::OF_ONE_OWNER && !ip.is_loopback();
            counts.into_iter().for_each(|count| *count += usize::from(!is_spare));
            kept += usize::from(!is_spare);
            is_spare
        };
        let spare: Vec<&Entry> = volunteers.extract_if(.., is_spare).collect();
        volunteers.extend(spare.into_iter().take(Self::FEWEST_VOLUNTEERS.saturating_sub(volunteers.len())));
        volunteers
    }

    /// The few that an invitation names, so that it fits a QR code however large the network is. She gets the rest as she joins.
    pub fn abridged(self) -> Self {
        let is_second =
            |place: usize| self.volunteers[..place].iter().any(|it| it.0.key == self.volunteers[place].0.key);
        let (seconds, firsts): (Vec<_>, Vec<_>) = (0..self.volunteers.len()).partition(|&place| is_second(place));
        let [mut seconds, firsts] =
            [seconds, firsts].map(|all| Vec::from_iter(all.iter().map(|&it| self.volunteers[it])));
        seconds.truncate(Self::ABRIDGED_VOLUNTEERS.saturating_sub(firsts.len()).max(Self::ABRIDGED_IPV6));
        let mut volunteers = far_apart(firsts, Self::ABRIDGED_VOLUNTEERS - seconds.len(), |it| it.1);
        volunteers.append(&mut seconds);
        let mut operators = self.operators;
        operators.retain(|key, _| volunteers.iter().any(|(relay, _)| relay.key == *key));
        // They are listed in the order of their keys, and no one instance should be in every invitation.
        let (mut bureaus, draw) = (self.bureaus, volunteers.first().map(|(relay, _)| relay.key));
        if bureaus.len() > Self::ABRIDGED_BUREAUS {
            bureaus.sort_by_cached_key(|it| Hash::of("alibi abridged 1", &(draw, it.peer.key)));
        }
        let bureaus = far_apart(bureaus, Self::ABRIDGED_BUREAUS, |it| it.place.centre);
        let landmarks = far_apart(self.landmarks, Self::ABRIDGED_LANDMARKS, |it| it.1);
        Self { volunteers, landmarks, bureaus, operators, snapshot: self.snapshot }
    }

    /// Whether they are as many as [`Self::abridged`] leaves, so that the network may have others.
    pub fn may_be_abridged(&self) -> bool {
        self.volunteers.len() == Self::ABRIDGED_VOLUNTEERS || self.may_lack_bureaus()
    }

    pub fn may_lack_bureaus(&self) -> bool {
        self.bureaus.len() == Self::ABRIDGED_BUREAUS
    }

    /// What an instance sends a client. Of a large bureau she gets instances at even steps in the order of their keys, so
    /// that the one in her slot among those is also in her slot among all. The sender stays, lest she leave it.
    pub fn sent_to(&self, client: &PublicKey, sender: &PublicKey) -> Self {
        let mut all = Vec::from_iter(&self.bureaus);
        all.sort_unstable_by_key(|it| (&it.name, it.peer.key));
        let by_name = || all.chunk_by(|one, other| one.name == other.name);
        let most = (Self::INSTANCES / by_name().count().max(1)).max(Self::FEWEST_OF_A_BUREAU);
        let mut bureaus = Vec::new();
        for instances in by_name() {
            let (count, steps) = (instances.len(), most.min(instances.len()));
            let offset = Session::slot(client, steps * count) % count;
            let mut kept = Vec::from_iter((0..steps).map(|step| instances[(step * count + offset) / steps]));
            if let Some(own) = instances.iter().find(|it| it.peer.key == *sender) {
                let nearest = kept.partition_point(|it| it.peer.key < *sender).min(steps - 1);
                kept[nearest] = own;
            }
            bureaus.extend(kept.into_iter().cloned());
        }
        Self { volunteers: self.volunteers.clone(), landmarks: self.landmarks.clone(), bureaus, ..Self::default() }
    }

    /// These, and then whatever else the older ones name.
    pub fn before(mut self, older: &Self) -> Self {
        let Self { mut volunteers, mut landmarks, mut bureaus, mut operators, snapshot } = older.clone();
        operators.append(&mut self.operators);
        (self.operators, self.snapshot) = (operators, self.snapshot.max(snapshot));
        for relays in [&mut volunteers, &mut landmarks] {
            relays
                .retain(|(it, _)| self.volunteers.iter().chain(&self.landmarks).all(|(known, _)| known.key != it.key));
        }
        bureaus.retain(|it| self.bureaus.iter().all(|known| known.peer.key != it.peer.key));
        self.volunteers.append(&mut volunteers);
        self.landmarks.append(&mut landmarks);
        self.bureaus.append(&mut bureaus);
        self
    }

    /// Whether a client could start from these alone.
    pub fn suffice(&self) -> bool {
        !self.volunteers.is_empty() && !self.bureaus.is_empty()
    }

    /// An address in the network, by which to tell which of a machine's own addresses it would use.
    pub fn an_address(&self) -> Option<SocketAddr> {
        self.landmarks.iter().chain(&self.volunteers).next().map(|(relay, _)| relay.address)
    }
}

/// The first half as they were drawn, and then each the farthest from those, so that few policies forbid them all.
fn far_apart<T>(mut kept: Vec<T>, count: usize, place: impl Fn(&T) -> Point) -> Vec<T> {
    let mut rest = kept.split_off(if kept.len() > count { count / 2 } else { kept.len() });
    while kept.len() < count {
        let gap_m = |one: &T| kept.iter().map(|it| place(it).approx_distance_m(place(one)) as u64).min();
        let Some(farthest) = (0..rest.len()).rev().max_by_key(|&it| gap_m(&rest[it])) else { break };
        kept.push(rest.remove(farthest));
    }
    kept
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use alibi_records::snapshot::CircuitKey;

    use super::*;

    #[test]
    fn a_client_of_a_vast_network_is_sent_few_instances_with_her_own_in_her_slot() {
        let (key, place) =
            (|number: usize| PublicKey(Hash::of("test", &number).0), Disc::new("1,2".parse().unwrap(), 9));
        let instance = |number: usize| {
            let peer = Peer { key: key(number), address: ([192, 0, 2, 1], 7400).into() };
            Bureau { name: format!("bureau {}", if number < 2 { 0 } else { 1 + number % 15 }), peer, place }
        };
        let all = Contacts { bureaus: (0..1_502).map(instance).collect(), ..Contacts::default() };
        let keys_of = |contacts: &Contacts, name: &str| {
            let named = contacts.bureaus.iter().filter(|it| it.name == name);
            Vec::from_iter(BTreeSet::from_iter(named.map(|it| it.peer.key)))
        };
        for (client, sender) in (2..300).map(|number| (key(10_000 + number), instance(number))) {
            let sent = all.sent_to(&client, &sender.peer.key);
            assert!(codec::encode(&sent).len() < 20_000 && sent.bureaus.contains(&sender));
            assert_eq!((keys_of(&sent, "bureau 0").len(), keys_of(&sent, &sender.name).len()), (2, 16));
            for name in ["bureau 1", "bureau 2"].into_iter().filter(|name| *name != sender.name) {
                let [some, all] = [&sent, &all].map(|contacts| keys_of(contacts, name));
                assert_eq!(some[Session::slot(&client, some.len())], all[Session::slot(&client, all.len())]);
            }
        }
    }

    #[test]
    fn tiny_relays_are_named_only_when_others_are_too_few() {
        let volunteer = |number: u8| {
            let (key, claimed) = (PublicKey([number; 32]), "40.42,-3.7".parse().unwrap());
            let (address, capacity) = (([10, 0, 0, number], 9000).into(), if number < 70 { 30 } else { 5_000 });
            let kind = Kind::Volunteer { claimed, ipv6: None };
            Entry { key, address, circuit_key: CircuitKey(key.0), operator: key, capacity, kind }
        };
        let entries = Vec::from_iter((0..100).map(volunteer));
        let tiny = |entries: &[Entry]| {
            Contacts::sample(entries.iter(), 1).volunteers.iter().filter(|(relay, _)| relay.key.0[0] < 70).count()
        };
        assert_eq!((tiny(&entries), tiny(&entries[..80])), (0, Contacts::VOLUNTEERS - 10));
    }

    #[test]
    fn one_operators_or_one_machines_many_relays_crowd_out_nobody() {
        let relay = |number: u8, operator: u8, host: u8| Entry {
            key: PublicKey([number; 32]),
            address: ([192, 0, 2, host], 7000 + u16::from(number)).into(),
            circuit_key: CircuitKey([0; 32]),
            operator: PublicKey([operator; 32]),
            capacity: 1000,
            kind: Kind::Volunteer { claimed: "1,2".parse().unwrap(), ipv6: None },
        };
        let of_one_operator = Vec::from_iter((10..74).map(|number| relay(number, 10, number)));
        let on_one_machine = Vec::from_iter((100..164).map(|number| relay(number, number, 100)));
        let honest = Vec::from_iter((0..8).map(|number| relay(number, number, number)));
        for salt in 0..20 {
            let named = Contacts::sample(honest.iter().chain(&of_one_operator).chain(&on_one_machine), salt).volunteers;
            assert_eq!((named.iter().filter(|(relay, _)| relay.key.0[0] < 8).count(), named.len()), (8, 12));
            assert_eq!(Contacts::sample(on_one_machine.iter(), salt).volunteers.len(), 6);
        }
    }
}
