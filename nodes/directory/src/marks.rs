//! The one memory of a bureau's stored items that is off its site.
//!
//! An item's *mark* is eight bytes of a hash of its name, which is random. So it tells nothing of content or sender.
//! The directory only keeps the marks. Each endpoint adds its own, checks them against its stores, and drops old ones.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Identity, PublicKey, Signature};
use alibi_records::roster::{Role, Roster};
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi marks 1";

pub type Mark = [u8; 8];

/// Each endpoint's bureau, and its marks with the newest last. Those of a revoked endpoint pass to that bureau's others.
#[derive(Default, Serialize, Deserialize)]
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
    pub(crate) fn new(endpoint: &Identity, caller: &PublicKey) -> Self {
        Self { endpoint: endpoint.public(), signature: endpoint.sign(PURPOSE, &caller.0) }
    }

    pub(crate) fn endpoint_of(&self, caller: &PublicKey) -> Option<PublicKey> {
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

    pub(crate) fn of(&self, endpoint: &PublicKey, roster: &Roster) -> Option<Vec<Mark>> {
        let owners = self.owners(endpoint, roster)?;
        Some(owners.iter().filter_map(|key| self.0.get(key)).flat_map(|(_, marks)| marks).copied().collect())
    }

    pub(crate) fn change(&mut self, endpoint: &PublicKey, change: Change, roster: &Roster) {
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
