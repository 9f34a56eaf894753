//! Who has registered, and which of them the next snapshot lists.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use alibi_base::{Hash, Identity, PublicKey};
use alibi_records::registration::{Descriptor, Standing};
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::snapshot::{CircuitKey, Delta, Entry, Head, Kind};
use alibi_records::{Scope, merkle};
use serde::{Deserialize, Serialize};

use crate::View;
use crate::surveys::{Dispatch, Place, Surveys};

/// Anyone may register, so the table is bounded, and one machine cannot fill it.
pub(crate) const MAX_VOLUNTEERS: usize = 200_000;
const MAX_VOLUNTEERS_AT_AN_ADDRESS: u32 = 64;
/// A change must fit in one command, even if it also drops every volunteer.
const MAX_NEW_VOLUNTEERS: usize = 40_000;

/// A surveyor's word that one run of a node should be dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub key: PublicKey,
    /// Ties the finding to one start of the node, so that a late one cannot drop its successor.
    pub circuit_key: CircuitKey,
    pub fault: Fault,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    Silent,
    Contradicted,
    /// An anchor's word on itself, up to 0.6. Like silence, it ends when the anchor registers again.
    Unconfirmed,
}

/// A registration whose ticket and signatures the leader has checked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub key: PublicKey,
    pub ip: IpAddr,
    pub descriptor: Descriptor,
    pub ticket_position: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Record {
    ip: IpAddr,
    descriptor: Descriptor,
    fault: Option<Fault>,
    /// The listing's position after this record last changed. An older ticket cannot change it.
    changed_at: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Listing {
    /// Counts changes. Tickets carry it.
    position: u64,
    records: BTreeMap<PublicKey, Record>,
    /// Records with no fault, by address.
    crowding: BTreeMap<IpAddr, u32>,
    /// Volunteers that are listed as a restore's copy had them, and have not registered since. This field and the next two
    /// are saved apart, since older formats lack them.
    #[serde(skip)]
    unheard: BTreeSet<PublicKey>,
    #[serde(skip)]
    surveys: Surveys,
    /// Nodes that were revoked. As volunteers they would show reporters' addresses to the cooperative's hosts.
    #[serde(skip)]
    revoked: BTreeSet<PublicKey>,
}

pub(crate) fn anchors_of(roster: &Roster) -> impl Iterator<Item = PublicKey> {
    roster.nodes().filter(|node| node.role.surveyed().is_some()).map(|anchor| anchor.key)
}

impl Listing {
    /// Completes one that was read from a disk.
    pub(crate) fn with(self, unheard: BTreeSet<PublicKey>, surveys: Surveys, revoked: BTreeSet<PublicKey>) -> Self {
        let mut crowding = BTreeMap::new();
        for record in self.records.values().filter(|record| record.fault.is_none()) {
            *crowding.entry(record.ip).or_default() += 1;
        }
        Self { crowding, unheard, surveys, revoked, ..self }
    }

    pub(crate) fn revoked(&self) -> &BTreeSet<PublicKey> {
        &self.revoked
    }

    pub fn surveys(&self) -> &Surveys {
        &self.surveys
    }

    pub fn change_surveys(&mut self) -> &mut Surveys {
        self.position += 1;
        &mut self.surveys
    }

    /// The surveys as an anchor's dispatch would leave them, if it would change them.
    pub fn surveys_after(&self, anchor: &PublicKey, dispatch: &Dispatch, roster: &Roster) -> Option<Surveys> {
        let mut surveys = self.surveys.clone();
        surveys.hear(anchor, dispatch, self.lists(anchor, roster));
        (surveys != self.surveys).then_some(surveys)
    }

    pub(crate) fn unheard(&self) -> &BTreeSet<PublicKey> {
        &self.unheard
    }

    /// Has every volunteer that was found misplaced timed afresh, once it registers again.
    pub(crate) fn pardon_volunteers(&mut self, roster: &Roster) {
        for (_, record) in self.records.iter_mut().filter(|(key, _)| !roster.is_node(key)) {
            record.fault = record.fault.map(|fault| if fault == Fault::Contradicted { Fault::Silent } else { fault });
        }
    }

    /// Voids every survey, and waits for every volunteer to register again. `start` is above any number that was used.
    pub(crate) fn restored(&mut self, roster: &Roster, start: u64) {
        let is_volunteer =
            |(key, record): &(&PublicKey, &Record)| self.standing(key, record, roster) == Standing::Volunteer;
        self.unheard = self.records.iter().filter(is_volunteer).map(|(key, _)| *key).collect();
        self.change_surveys().void(start);
    }

    pub(crate) fn unheard_addresses(&self) -> Vec<SocketAddr> {
        self.unheard.iter().filter_map(|key| Some(self.last_run(key)?.0)).collect()
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// The standing of a node whose application would change nothing.
    pub fn settled(&self, application: &Application, roster: &Roster) -> Option<Standing> {
        if self.is_revoked(&application.key) {
            return Some(Standing::Revoked);
        }
        let record = self.records.get(&application.key)?;
        let same = self.is_as_recorded(application)?;
        let heard = !record.is_absent() && !self.unheard.contains(&application.key);
        (same && heard).then(|| self.standing(&application.key, record, roster))
    }

    /// `None` if its key has no record.
    pub(crate) fn is_as_recorded(&self, application: &Application) -> Option<bool> {
        let record = self.records.get(&application.key)?;
        Some((record.ip, &record.descriptor) == (application.ip, &application.descriptor))
    }

    pub(crate) fn standing_of(&self, key: &PublicKey, roster: &Roster) -> Option<Standing> {
        let recorded = || Some(self.standing(key, self.records.get(key)?, roster));
        self.is_revoked(key).then_some(Standing::Revoked).or_else(recorded)
    }

    /// `None` if the ticket is older than what is on record, and the node must ask again.
    pub fn register(&mut self, application: Application, roster: &Roster) -> Option<Standing> {
        if let Some(standing) = self.settled(&application, roster) {
            return Some(standing);
        }
        let Application { key, ip, descriptor, ticket_position } = application;
        let old = self.records.get(&key);
        if old.is_some_and(|old| ticket_position < old.changed_at) {
            return None;
        }
        // Only a survey clears an anchor. A volunteer is timed afresh once it restarts or moves, as a new key would be.
        let contradicted = old.is_some_and(|old| {
            let same_run = (old.ip, old.descriptor.circuit_key) == (ip, descriptor.circuit_key);
            old.fault == Some(Fault::Contradicted) && (roster.is_node(&key) || same_run)
        });
        let counted = old.is_some_and(|old| old.ip == ip && old.fault.is_none());
        if !counted && !roster.is_node(&key) && !self.make_room(ip, roster) {
            return Some(Standing::Full);
        }
        let record = Record { ip, descriptor, fault: contradicted.then_some(Fault::Contradicted), changed_at: 0 };
        self.surveys.register(
            &key,
            SocketAddr::new(ip, record.descriptor.port),
            record.descriptor.circuit_key,
            record.descriptor.claimed,
        );
        let standing = self.standing(&key, &record, roster);
        self.replace(key, Some(record));
        Some(standing)
    }

    fn make_room(&mut self, ip: IpAddr, roster: &Roster) -> bool {
        if self.records.len() >= MAX_VOLUNTEERS {
            self.records.retain(|key, record| record.fault.is_none() || roster.is_node(key));
        }
        self.records.len() < MAX_VOLUNTEERS && self.crowding.get(&ip).is_none_or(|n| *n < MAX_VOLUNTEERS_AT_AN_ADDRESS)
    }

    pub fn note(&mut self, finding: Finding) {
        let Some(record) = self.records.get(&finding.key) else { return };
        let news = match record.fault {
            None => true,
            Some(Fault::Silent) => finding.fault != Fault::Silent,
            Some(Fault::Unconfirmed) => finding.fault == Fault::Contradicted,
            Some(Fault::Contradicted) => false,
        };
        if news && record.descriptor.circuit_key == finding.circuit_key {
            self.replace(finding.key, Some(Record { fault: Some(finding.fault), ..record.clone() }));
        }
    }

    /// Enrolling an anchor is the operator's word that it was surveyed, which lifts a suspension.
    pub fn enrolled(&mut self, member: &Member) {
        self.position += 1;
        if member.role.is_node() {
            self.revoked.remove(&member.key);
        }
        if let Some(record) = self.records.get_mut(&member.key).filter(|_| member.role.is_node()) {
            record.fault.take_if(|fault| *fault == Fault::Contradicted);
        }
    }

    /// A node that is removed is never listed again, unless it is enrolled again.
    pub fn revoke(&mut self, key: PublicKey) {
        self.revoked.insert(key);
        self.replace(key, None);
    }

    pub(crate) fn is_revoked(&self, key: &PublicKey) -> bool {
        self.revoked.contains(key)
    }

    pub(crate) fn operators(&self) -> BTreeSet<PublicKey> {
        self.records.values().map(|record| record.descriptor.endorsement.operator).collect()
    }

    /// What registered before it became a node did so as a volunteer, with no check of its place.
    pub(crate) fn forget(&mut self, key: PublicKey) {
        if self.records.contains_key(&key) {
            self.replace(key, None);
        }
    }

    fn replace(&mut self, key: PublicKey, new: Option<Record>) {
        self.position += 1;
        self.unheard.remove(&key);
        if let Some(old) = self.records.remove(&key).filter(|old| old.fault.is_none()) {
            match self.crowding.get_mut(&old.ip) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(self.crowding.remove(&old.ip)),
            }
        }
        if let Some(new) = new {
            if new.fault.is_none() {
                *self.crowding.entry(new.ip).or_default() += 1;
            }
            self.records.insert(key, Record { changed_at: self.position, ..new });
        }
    }

    /// Whether a node has registered from this address, and has not been dropped since.
    pub(crate) fn has_node_at(&self, ip: IpAddr) -> bool {
        self.crowding.contains_key(&ip)
    }

    /// The address and circuit key with which a node last registered.
    pub fn last_run(&self, key: &PublicKey) -> Option<(SocketAddr, CircuitKey)> {
        let Record { ip, descriptor, .. } = self.records.get(key)?;
        Some((SocketAddr::new(*ip, descriptor.port), descriptor.circuit_key))
    }

    /// Whether this run of a node is on record with the IPv6 address that it states.
    pub(crate) fn has_second_address(&self, application: &Application) -> bool {
        let stated = |it: &Descriptor| (it.circuit_key, it.ipv6, it.port);
        self.records.get(&application.key).is_some_and(|record| {
            (record.ip, stated(&record.descriptor)) == (application.ip, stated(&application.descriptor))
        })
    }

    /// Whether the next snapshot will list a node.
    pub fn lists(&self, key: &PublicKey, roster: &Roster) -> bool {
        self.records.get(key).is_some_and(|record| self.entry(key, record, roster).is_ok())
    }

    pub fn standings<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = (PublicKey, Standing)> + 'a {
        self.records.iter().map(|(key, record)| match self.standing(key, record, roster) {
            Standing::Volunteer if self.unheard.contains(key) => (*key, Standing::Unheard),
            standing => (*key, standing),
        })
    }

    /// Whether the next snapshot's anchors would differ from the view's.
    pub fn changes_anchors(&self, view: &View) -> bool {
        let entry = |node: &Member| self.entry(&node.key, self.records.get(&node.key)?, &view.roster).ok();
        let wanted: Vec<Entry> = view.roster.nodes().filter_map(entry).filter(Entry::is_anchor).collect();
        !wanted.iter().eq(view.anchors.entries())
    }

    /// The snapshot that should follow the view's, unless it would list the same and have the next number.
    pub fn next_snapshot(&self, view: &View, number: u64, signing_key: &Identity) -> Option<Delta> {
        let mut wanted: BTreeMap<PublicKey, Entry> = self
            .records
            .iter()
            .filter_map(|(key, record)| Some((*key, self.entry(key, record, &view.roster).ok()?)))
            .collect();
        let mut listed: Vec<Entry> = wanted.values().filter(|e| view.entries.get(&e.key) != Some(e)).cloned().collect();
        // The rest are left to the next snapshots.
        let mut places = 0..;
        for waiting in listed.extract_if(.., |entry| !entry.is_anchor() && places.next() >= Some(MAX_NEW_VOLUNTEERS)) {
            wanted.remove(&waiting.key);
        }
        let dropped: Vec<PublicKey> = view.entries.keys().filter(|key| !wanted.contains_key(key)).copied().collect();
        let is_signed_so = || view.head.is_none_or(|head| head.verify(&[signing_key.public()]).is_ok());
        if listed.is_empty() && dropped.is_empty() && number == view.number() + 1 && is_signed_so() {
            return None;
        }
        let leaves = |anchor: bool| -> Vec<Hash> {
            wanted.values().filter(|entry| entry.is_anchor() == anchor).map(Entry::leaf).collect()
        };
        let anchors = leaves(true);
        let head = Head {
            number,
            previous: view.head_hash(),
            anchors_root: merkle::root(&anchors),
            anchor_count: anchors.len() as u32,
            relays_root: merkle::root(&leaves(false)),
        };
        Some(Delta { head: head.sign(signing_key), listed, dropped })
    }

    fn standing(&self, key: &PublicKey, record: &Record, roster: &Roster) -> Standing {
        match self.entry(key, record, roster).map(|entry| entry.kind) {
            Ok(Kind::Volunteer { .. }) => Standing::Volunteer,
            Ok(Kind::Landmark { .. }) => Standing::Landmark,
            Ok(Kind::Endpoint { .. }) => Standing::Endpoint,
            Err(standing) => standing,
        }
    }

    /// A node's entry, or why it has none.
    fn entry(&self, key: &PublicKey, record: &Record, roster: &Roster) -> Result<Entry, Standing> {
        let place = || {
            let run = self.surveys.get(key).and_then(|anchor| anchor.run).map(|run| run.circuit_key);
            self.surveys.place(key).and_then(|place| {
                (run == Some(record.descriptor.circuit_key)).then_some(place).ok_or(Standing::Unchecked)
            })
        };
        // A stop outlasts silence, and is what the operator must hear of.
        if self.surveys.get(key).is_some_and(|anchor| anchor.stopped_by.is_some()) {
            return Err(Standing::Contradicted);
        }
        record.entry(key, roster, place, self.surveys.is_steady(key))
    }
}

impl Record {
    /// Whether it is unlisted only until the node registers again.
    fn is_absent(&self) -> bool {
        matches!(self.fault, Some(Fault::Silent | Fault::Unconfirmed))
    }

    fn entry(
        &self,
        key: &PublicKey,
        roster: &Roster,
        place: impl Fn() -> Result<Place, Standing>,
        steady: bool,
    ) -> Result<Entry, Standing> {
        let Descriptor { port, ipv6, circuit_key, claimed, capacity, endorsement } = self.descriptor;
        if [key, &endorsement.operator].iter().any(|key| roster.role(key).is_some_and(Role::is_bar)) {
            return Err(Standing::Banned);
        }
        match self.fault {
            Some(Fault::Silent | Fault::Unconfirmed) => return Err(Standing::Silent),
            Some(Fault::Contradicted) => return Err(Standing::Contradicted),
            None => {}
        }
        let place = || place().map(|Place { disc, root, is_proved }| (disc, is_proved.then(|| root.into())));
        let kind = match roster.get(key) {
            Some(Member { role: Role::Landmark { .. }, .. }) => {
                place().map(|(surveyed, root)| Kind::Landmark { surveyed, steady, root })?
            }
            Some(Member { role: Role::Endpoint { .. }, name, .. }) => {
                place().map(|(surveyed, root)| Kind::Endpoint { name: name.clone(), surveyed, steady, root })?
            }
            // A private address is not checked, and would lead into a reporter's own network.
            _ => Kind::Volunteer { claimed, ipv6: ipv6.filter(|&ipv6| Scope::of(self.ip).allows_ipv6(ipv6)) },
        };
        let address = SocketAddr::new(self.ip, port);
        Ok(Entry { key: *key, address, circuit_key, operator: endorsement.operator, capacity, kind })
    }
}

#[cfg(test)]
mod tests;
