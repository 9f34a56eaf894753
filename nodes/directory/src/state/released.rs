//! What releases up to 0.6 saved and logged.
//!
//! Their anchors' remembered times and their doubts about old disks are read, and dropped. No survey
//! of theirs names a boot, so no anchor is listed on one, whatever stood for it or against it.
//!
//! Their rosters held the reporters too. They signed no credential, so no key that they revoked needs to be listed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, PublicKey, codec};
use alibi_proof::Point;
use alibi_records::credential::{Amendment, Revocations};
use alibi_records::roster::{Role, Roster};
use alibi_records::snapshot::{Anchors, Entry, SignedHead};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Saved, State};
use crate::bureaus::Kept;
use crate::reporters::Reporters;
use crate::trail::Trail;
use crate::{Ledger, Listing, Order, View};

type Keys = BTreeSet<PublicKey>;
type ByKey<T> = BTreeMap<PublicKey, T>;

/// What each format adds to the one before it.
type Format1 = (u64, Roster, Option<SignedHead>, Arc<Anchors>, ByKey<Entry>, Listing, bool);
type Format2 = (u64, ByKey<ByKey<u32>>);
type Format3 = (u64, Keys);
type Format4 = (ByKey<(u64, u64, bool)>, usize, Keys, Keys, BTreeSet<u64>);
type Format5 = (Ledger, (Charges, Keys), Marks, BTreeMap<u16, Vec<u8>>, (Keys, Keys, bool), (u64, Vec<u64>));

type Marks = ByKey<(Option<Hash>, Keys, Keys)>;
type Charge = (Point, bool, bool, bool, u64);
type Charges =
    (ByKey<ByKey<Charge>>, ByKey<bool>, Keys, Keys, ByKey<SocketAddr>, ByKey<u64>, Option<Duration>, ByKey<bool>);

pub type Remember = (PublicKey, u64, Vec<(PublicKey, u32)>);
pub type Accuse = (PublicKey, Option<SocketAddr>, Vec<(PublicKey, bool, u64)>, Duration);
pub type Word = (PublicKey, u64, Option<Hash>, Option<Keys>);
pub type Testify = (PublicKey, SignedHead, u64, Keys, Option<Vec<(PublicKey, u32)>>, bool);
pub type Answered = (u16, BTreeSet<Hash>);
/// Each with whether its shard had answered for it.
pub type Deposits = BTreeMap<Kept, bool>;
pub type Tidemark = (u16, Option<Vec<u8>>, Vec<u8>);

/// How far each shard had come under release 0.6, by the directory and by the endpoints.
#[derive(Default, Serialize, Deserialize)]
pub struct ShardMarks {
    own: BTreeMap<u16, Vec<u8>>,
    pub endpoints: BTreeSet<(u16, Vec<u8>)>,
}

impl ShardMarks {
    pub fn change(&mut self, (shard, expected, new): Tidemark) {
        if self.own.get(&shard) == expected.as_ref() {
            self.own.insert(shard, new);
        }
    }

    pub fn of(&self, shard: u16) -> Vec<Vec<u8>> {
        let endpoints = self.endpoints.iter().filter(|(of, _)| *of == shard).map(|(_, mark)| mark);
        endpoints.chain(self.own.get(&shard)).cloned().collect()
    }
}

/// Reads a save in one of formats 1 to 5.
pub fn open(format: u8, mut bytes: &[u8]) -> io::Result<Saved> {
    fn take<T: DeserializeOwned + Default>(is_there: bool, bytes: &mut &[u8]) -> io::Result<T> {
        let taken = if is_there { codec::decode_prefix(bytes) } else { Ok((T::default(), *bytes)) };
        let (value, rest) = taken.map_err(io::Error::other)?;
        *bytes = rest;
        Ok(value)
    }
    let (position, members, head, anchors, entries, listing, founded): Format1 = take(true, &mut bytes)?;
    let _: Format2 = take(format >= 2, &mut bytes)?;
    let (leapt_to, _): Format3 = take(format >= 3, &mut bytes)?;
    let (_, _, _, unheard, _): Format4 = take(format >= 4, &mut bytes)?;
    let (ledger, (_, revoked), _, own, _, (start, links)): Format5 = take(format >= 5, &mut bytes)?;
    if !bytes.is_empty() {
        return Err(io::Error::other(format!("the directory's state is longer than format {format} allows")));
    }
    let released_marks = ShardMarks { own, ..ShardMarks::default() };
    let trail = if format >= 5 { Trail::of(start, links) } else { Trail::from(leapt_to) };
    let (mut roster, mut reporters) = (Roster::default(), Reporters::default());
    for member in members.members().cloned() {
        if member.role.is_reporter() { reporters.insert(member) } else { roster.insert(member) }
    }
    let revocations = Revocations::since(leapt_to).into();
    let view = View { position, roster: roster.into(), revocations, head, anchors, entries };
    Ok(Saved {
        view,
        reporters,
        listing,
        founded,
        leapt_to,
        ledger,
        trail,
        revoked,
        unheard,
        released_marks,
        ..Saved::default()
    })
}

/// Replicas are upgraded from saves of different moments, so no released command may list a key or seal a page.
impl State {
    pub(super) fn released_order(&mut self, order: Order) {
        if self.ledger.admit(&order, &self.view.roster, self.reporters.table()) {
            self.trail.extend(&order.id);
            self.change_members(order.enrolled, order.removed, Amendment::default());
        }
    }

    pub(super) fn released_join(&mut self, invitation: PublicKey, client: PublicKey) {
        if self.redeem(invitation, client) {
            self.ledger.done.insert(Ledger::id_of_joining(&invitation));
            self.trail.extend(&(invitation, client));
        }
    }

    /// Their restores took every shard for started.
    pub(super) fn released_leap(&mut self, start: u64) {
        let unstarted = self.view.roster.nodes().filter(|node| matches!(node.role, Role::Log { started: false, .. }));
        Vec::from_iter(unstarted.map(|node| node.key)).iter().for_each(|replica| self.set_full(replica, false));
        self.leap(start);
    }
}
