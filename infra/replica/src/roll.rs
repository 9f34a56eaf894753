//! Who the other replicas are, from this replica's disk, from their reports and from the register.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use alibi_base::{Peer, PublicKey};
use alibi_records::witness::Held;
use parking_lot::RwLock;

use crate::raft::{self, Members};
use crate::report::Report;
use crate::{Epoch, Phase};

pub(crate) struct Roll {
    pub own: PublicKey,
    /// Those that the settings name.
    hints: Vec<Peer>,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    /// That of this replica's disk, or the one that it is being filled with.
    epoch: Option<Epoch>,
    /// How often the disk was emptied or filled.
    fillings: u64,
    /// Whether the register, or the leader's log or files, show the disk to be of a fork that the group has left. It then
    /// counts as empty.
    has_parted: bool,
    is_forked: bool,
    lists: BTreeMap<Epoch, Lists>,
    register: Option<Sighting>,
    reaches_witnesses: bool,
    phase: Option<Phase>,
}

/// The group's register, as a quorum of the witnesses last showed it.
#[derive(Clone)]
pub(crate) struct Sighting {
    pub asked: Instant,
    /// `None` until the group's first leader has written it.
    pub held: Option<Held>,
}

/// One epoch's members.
#[derive(Default)]
struct Lists {
    committed: Members,
    newest: Members,
    /// The register's voters, which a replica that was away may be too old to know.
    registered: Vec<Peer>,
    barred: BTreeSet<PublicKey>,
}

impl Lists {
    fn nodes(&self) -> impl Iterator<Item = Peer> {
        let nodes =
            raft::nodes(&self.newest).chain(raft::nodes(&self.committed)).chain(self.registered.iter().copied());
        nodes.filter(|peer| !self.barred.contains(&peer.key))
    }
}

impl Known {
    fn epoch(&self) -> Option<Epoch> {
        self.epoch.filter(|_| !self.has_parted && !self.is_forked)
    }

    /// The members in this replica's epoch, or in any if it has none.
    fn nodes(&self) -> impl Iterator<Item = Peer> {
        let lists = self.lists.iter().filter(|(epoch, _)| self.epoch().is_none_or(|own| own == **epoch));
        lists.flat_map(|(_, lists)| lists.nodes())
    }
}

impl Roll {
    pub fn new(own: PublicKey, epoch: Option<Epoch>, hints: Vec<Peer>) -> Self {
        Self { own, hints, known: Known { epoch, reaches_witnesses: true, ..Known::default() }.into() }
    }

    /// `None` for a disk that is empty, or counts as that.
    pub fn epoch(&self) -> Option<Epoch> {
        self.known.read().epoch()
    }

    pub fn epoch_of_disk(&self) -> Option<Epoch> {
        self.known.read().epoch
    }

    pub fn set_epoch(&self, epoch: Option<Epoch>) {
        let known = &mut *self.known.write();
        if std::mem::replace(&mut known.epoch, epoch) != epoch {
            (known.fillings, known.has_parted, known.is_forked) = (known.fillings + 1, false, false);
        }
    }

    pub fn fillings(&self) -> u64 {
        self.known.read().fillings
    }

    /// Says so of the disk as it was at this filling. Returns whether that is news.
    pub fn set_parted(&self, filling: u64, has_parted: bool) -> bool {
        let known = &mut *self.known.write();
        known.fillings == filling && std::mem::replace(&mut known.has_parted, has_parted) != has_parted
    }

    pub fn set_forked(&self) {
        self.known.write().is_forked = true;
    }

    pub fn sighting(&self) -> Option<Sighting> {
        self.known.read().register.clone()
    }

    /// The register's epoch, as last seen.
    pub fn registered_epoch(&self) -> Option<Epoch> {
        Some(self.known.read().register.as_ref()?.held.as_ref()?.epoch)
    }

    /// What a write to the register in this epoch passes on: the move that began it, and the barred replicas.
    pub fn to_pass_on(&self, epoch: Epoch) -> Held {
        let moved = self.sighting().and_then(|it| it.held?.moved).filter(|moved| moved.epoch == epoch);
        Held { epoch, moved, barred: self.barred(epoch), ..Held::default() }
    }

    /// `None` says that no quorum answered.
    pub fn see(&self, sighting: Option<Sighting>) {
        let known = &mut *self.known.write();
        if let Some(held) = sighting.as_ref().and_then(|it| it.held.as_ref()) {
            let lists = known.lists.entry(held.epoch).or_default();
            lists.registered = held.voters();
            lists.barred.extend(&held.barred);
        }
        known.reaches_witnesses = sighting.is_some();
        known.register = sighting.or(known.register.take());
    }

    pub fn reaches_witnesses(&self) -> bool {
        self.known.read().reaches_witnesses
    }

    pub fn barred(&self, epoch: Epoch) -> BTreeSet<PublicKey> {
        self.known.read().lists.get(&epoch).map(|lists| lists.barred.clone()).unwrap_or_default()
    }

    pub fn is_barred(&self, epoch: Epoch, key: &PublicKey) -> bool {
        self.known.read().lists.get(&epoch).is_some_and(|lists| lists.barred.contains(key))
    }

    pub fn hear(&self, report: &Report) {
        if let Some(epoch) = report.epoch {
            self.learn(epoch, &report.committed, &report.newest);
            self.known.write().lists.entry(epoch).or_default().barred.extend(&report.barred);
        }
    }

    pub fn learn(&self, epoch: Epoch, committed: &Members, newest: &Members) {
        let mut known = self.known.write();
        let lists = known.lists.entry(epoch).or_default();
        for (held, heard) in [(&mut lists.committed, committed), (&mut lists.newest, newest)] {
            if heard.log_id() > held.log_id() {
                *held = heard.clone();
            }
        }
    }

    /// The address of a member, or of a node that is joining.
    pub fn member(&self, key: &PublicKey) -> Option<Peer> {
        self.known.read().nodes().find(|peer| peer.key == *key)
    }

    /// Whether a key may ask for a report.
    pub fn may_ask(&self, key: &PublicKey) -> bool {
        self.everyone().iter().any(|peer| peer.key == *key)
    }

    /// The other members, as far as they are known.
    pub fn others(&self) -> Vec<Peer> {
        let others: BTreeSet<_> = self.known.read().nodes().filter(|peer| peer.key != self.own).collect();
        others.into_iter().collect()
    }

    /// The others in any epoch, and those named in the settings.
    pub fn everyone(&self) -> BTreeSet<Peer> {
        let known = self.known.read();
        let all = known.lists.values().flat_map(Lists::nodes).chain(self.hints.iter().copied());
        all.filter(|peer| peer.key != self.own).collect()
    }

    /// What this replica is waiting for, while Raft does not run.
    pub fn phase(&self) -> Phase {
        let known = self.known.read();
        match &known.phase {
            Some(Phase::Recovering { .. }) | None if !known.reaches_witnesses => Phase::AwaitingWitnesses,
            phase => phase.clone().unwrap_or(Phase::Recovering { waiting_for: Vec::new() }),
        }
    }

    pub fn set_phase(&self, phase: Phase) {
        self.known.write().phase = Some(phase);
    }
}
