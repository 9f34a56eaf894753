//! The one memory of a bureau's stored items that is off its site.
//!
//! An item's *mark* is eight bytes of a hash of its name, which is random. So it tells nothing of content or sender.
//! The directory only keeps the marks. Each endpoint adds its own, checks them against its stores, and drops old ones.
//! The witnesses keep the newest few of each endpoint, so a restore of the directory hides no loss.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Identity, PublicKey, Signature, codec};
use alibi_records::roster::{Role, Roster};
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi marks 1";
/// The marks' share of a head. That is one mark for each of 300 endpoints.
const HEAD_BYTES: usize = 20_000;
const MOST_IN_HEAD: usize = 16;

pub type Mark = [u8; 8];

/// Each endpoint's bureau, and its marks with the newest last. Those of a revoked endpoint pass to that bureau's others.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<PublicKey, (String, Vec<Mark>)>);

#[derive(Serialize, Deserialize)]
pub enum Change {
    Add(Vec<Mark>),
    Drop(Vec<Mark>),
}

/// An endpoint's word that a caller speaks for it. A command on its host calls under a key of its own, since the
/// directory calls an endpoint back on the newest connection that has the endpoint's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Warrant {
    endpoint: PublicKey,
    signature: Signature,
}

impl Warrant {
    pub fn new(endpoint: &Identity, caller: &PublicKey) -> Self {
        Self { endpoint: endpoint.public(), signature: endpoint.sign(PURPOSE, &caller.0) }
    }

    pub fn endpoint_of(&self, caller: &PublicKey) -> Option<PublicKey> {
        self.endpoint.verifies(PURPOSE, &caller.0, &self.signature).then_some(self.endpoint)
    }
}

pub(crate) fn bureau_of<'a>(endpoint: &PublicKey, roster: &'a Roster) -> Option<&'a String> {
    roster.get(endpoint).filter(|member| matches!(member.role, Role::Endpoint { .. })).map(|member| &member.name)
}

impl Marks {
    /// The endpoints for whose marks this one answers, itself last.
    fn owners(&self, endpoint: &PublicKey, roster: &Roster) -> Option<Vec<PublicKey>> {
        let own = bureau_of(endpoint, roster)?;
        let revoked = self.0.iter().filter(|(key, (bureau, _))| bureau == own && !roster.is_node(key));
        Some(revoked.map(|(key, _)| *key).chain([*endpoint]).collect())
    }

    pub fn of(&self, endpoint: &PublicKey, roster: &Roster) -> Option<Vec<Mark>> {
        let owners = self.owners(endpoint, roster)?;
        Some(owners.iter().filter_map(|key| self.0.get(key)).flat_map(|(_, marks)| marks).copied().collect())
    }

    /// What the witnesses keep. Stores that are lost or go back lack their newest item, so even one mark shows that.
    pub(crate) fn newest(&self, roster: &Roster) -> Self {
        let each = (HEAD_BYTES / 8 / size_of::<Mark>() / self.0.len().max(1)).clamp(1, MOST_IN_HEAD);
        let (enrolled, revoked): (Vec<_>, Vec<_>) = self.0.iter().partition(|(key, _)| roster.is_node(key));
        let all = enrolled.into_iter().chain(revoked);
        let all = all
            .map(|(key, (bureau, marks))| (*key, (bureau.clone(), marks[marks.len().saturating_sub(each)..].to_vec())));
        let mut bytes = 0;
        let fits = |entry: &_| {
            bytes += codec::encode(entry).len();
            bytes <= HEAD_BYTES
        };
        Self(all.take_while(fits).collect())
    }

    /// Takes those that the witnesses kept for the newest.
    pub(crate) fn absorb(&mut self, newest: Self) {
        for (endpoint, (bureau, new)) in newest.0 {
            let (_, marks) = self.0.entry(endpoint).or_insert((bureau, Vec::new()));
            marks.retain(|mark| !new.contains(mark));
            marks.extend(new);
        }
    }

    pub fn change(&mut self, endpoint: &PublicKey, change: Change, roster: &Roster) {
        let Some((owners, bureau)) = self.owners(endpoint, roster).zip(bureau_of(endpoint, roster)) else { return };
        let (Change::Add(named) | Change::Drop(named)) = &change;
        let named = BTreeSet::from_iter(named);
        self.0.retain(|key, (_, marks)| {
            if owners.contains(key) {
                marks.retain(|mark| !named.contains(mark));
            }
            !marks.is_empty()
        });
        if let Change::Add(new) = change {
            self.0.entry(*endpoint).or_insert_with(|| (bureau.clone(), Vec::new())).1.extend(new);
        }
    }
}
