//! One group's register.

use std::collections::BTreeSet;
use std::fmt;

use alibi_base::{Peer, PublicKey};
use serde::{Deserialize, Serialize};

use super::{Epoch, Move};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupName {
    Directory,
    Shard(u16),
}

impl fmt::Display for GroupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory => f.write_str("the directory"),
            Self::Shard(shard) => write!(f, "shard {shard}"),
        }
    }
}

/// An entry of a group's log. They are ordered as Raft orders the logs that end with them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

/// How far a group had come. It holds only what was committed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    pub epoch: Epoch,
    pub voters: Vec<Peer>,
    /// The voters that a change under way leads to, or none.
    pub next: Vec<Peer>,
    /// `None` while the group is as its restore left it.
    pub committed: Option<EntryId>,
    /// The group's own account of its state at that entry.
    pub head: Vec<u8>,
}

/// What one witness, or several together, hold of a group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub epoch: Epoch,
    /// What began the epoch, unless the witnesses came to know the group later.
    pub moved: Option<Move>,
    /// Replicas whose disks count as lost, and whose messages are refused, for the rest of the epoch.
    pub barred: BTreeSet<PublicKey>,
    /// Every value of this epoch. A witness cannot tell which of two is the other's ancestor, so the group must extend all.
    pub now: Vec<Register>,
    /// The values at which earlier epochs were fenced.
    pub before: Vec<Register>,
}

impl Held {
    /// A group as a restore leaves it.
    pub fn begun_by(moved: Move) -> Self {
        let (epoch, voters) = (moved.epoch, moved.voters.clone());
        let now = vec![Register { epoch, voters, next: Vec::new(), committed: None, head: Vec::new() }];
        Self { epoch, moved: Some(moved), now, ..Self::default() }
    }

    /// Takes in another's values. The higher epoch overwrites the lower.
    pub fn absorb(&mut self, mut other: Self) {
        if other.epoch > self.epoch {
            std::mem::swap(self, &mut other);
        }
        if other.epoch == self.epoch {
            self.moved = self.moved.take().or(other.moved);
            self.barred.extend(other.barred);
        }
        for value in other.before.into_iter().chain(other.now) {
            let is_present = value.epoch == self.epoch;
            let values = if is_present { &mut self.now } else { &mut self.before };
            if !values.contains(&value) && (is_present || value.committed.is_some()) {
                values.push(value);
            }
        }
    }

    /// The last entry that any value names.
    pub fn committed(&self) -> Option<EntryId> {
        self.now.iter().filter_map(|value| value.committed).max()
    }

    /// Each set of voters that the values at that entry name.
    pub fn sets(&self) -> impl Iterator<Item = &[Peer]> {
        let committed = self.committed();
        let newest = self.now.iter().filter(move |value| value.committed == committed);
        newest.flat_map(|value| [&value.voters[..], &value.next]).filter(|set| !set.is_empty())
    }

    /// Those of the sets that are not barred.
    pub fn voters(&self) -> Vec<Peer> {
        let voters = self.sets().flatten().filter(|voter| !self.barred.contains(&voter.key));
        BTreeSet::from_iter(voters.copied()).into_iter().collect()
    }

    /// Every head of this epoch.
    pub fn heads(&self) -> impl Iterator<Item = &[u8]> {
        self.now.iter().filter(|value| value.committed.is_some()).map(|value| &value.head[..])
    }
}
