//! The directory as a follower sees it, and the events that move it on. Replicas apply the same events.

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_base::{Hash, PublicKey};
use alibi_records::credential::{Amendment, Revocations};
use alibi_records::roster::{Member, Roster};
use alibi_records::snapshot::{Anchors, Delta, Entry, SignedHead, SnapshotId};
use alibi_records::succession::Succession;
use serde::{Deserialize, Serialize};

/// The roster, the revocations and the newest snapshot.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct View {
    /// Counts the events that led here, and leaps when the directory is restored.
    pub position: u64,
    /// No reporter is in it. Editors are in it only for endpoints, logs and the operator.
    pub roster: Arc<Roster>,
    pub revocations: Arc<Revocations>,
    /// `None` until the first snapshot.
    pub head: Option<SignedHead>,
    pub anchors: Arc<Anchors>,
    /// Every entry of the snapshot, anchors included.
    pub entries: BTreeMap<PublicKey, Entry>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Event {
    Roster {
        enrolled: Vec<Member>,
        removed: Vec<PublicKey>,
        amendment: Amendment,
    },
    Snapshot(Arc<Delta>),
    /// A reporter has joined, which changes nothing but the position.
    Joining,
}

impl View {
    /// The newest snapshot's number, or 0.
    pub fn number(&self) -> u64 {
        self.head.map_or(0, |signed| signed.head.number)
    }

    pub fn snapshot(&self) -> Option<SnapshotId> {
        self.head.map(|signed| signed.head.id())
    }

    /// The change of keys that named the signer of the newest snapshot, if any did.
    pub fn succession(&self) -> Option<Succession> {
        self.succession_of(&self.head?)
    }

    pub fn succession_of(&self, head: &SignedHead) -> Option<Succession> {
        self.roster.successions().into_iter().find(|it| head.verify(&[it.keys.directory]).is_ok())
    }

    /// What the next snapshot names as the one before it.
    pub(crate) fn head_hash(&self) -> Hash {
        self.head.map_or(Hash::ZERO, |signed| signed.head.hash())
    }

    pub(crate) fn is_followed_by(&self, delta: &Delta) -> bool {
        delta.head.head.previous == self.head_hash()
    }

    pub fn apply(&mut self, event: &Event) {
        self.position += 1;
        match event {
            Event::Joining => {}
            Event::Roster { enrolled, removed, amendment } => {
                Arc::make_mut(&mut self.revocations).amend(amendment, self.position);
                let roster = Arc::make_mut(&mut self.roster);
                for key in removed {
                    roster.remove(key);
                }
                enrolled.iter().cloned().for_each(|member| roster.insert(member));
            }
            Event::Snapshot(delta) => {
                for key in &delta.dropped {
                    self.entries.remove(key);
                }
                self.entries.extend(delta.listed.iter().map(|entry| (entry.key, entry.clone())));
                self.head = Some(delta.head);
                if self.anchors.root() != delta.head.head.anchors_root {
                    let anchors: Vec<Entry> = self.entries.values().filter(|e| e.is_anchor()).cloned().collect();
                    self.anchors = Arc::new(anchors.into());
                }
            }
        }
    }

    /// A copy for a follower that has no business knowing who the editors are.
    pub(crate) fn without_people(&self) -> Self {
        let mut roster = Roster::default();
        self.roster.members().filter(|it| it.role.is_public()).cloned().for_each(|it| roster.insert(it));
        Self { roster: Arc::new(roster), ..self.clone() }
    }
}

impl Event {
    /// An event that adds to the roster, or replaces members in it.
    pub fn enrolling(enrolled: Vec<Member>) -> Self {
        Self::Roster { enrolled, removed: Vec::new(), amendment: Amendment::default() }
    }

    /// See [`View::without_people`].
    pub(crate) fn without_people(&self) -> Self {
        match self {
            Self::Roster { enrolled, removed, amendment } => Self::Roster {
                enrolled: enrolled.iter().filter(|member| member.role.is_public()).cloned().collect(),
                removed: removed.clone(),
                amendment: amendment.clone(),
            },
            Self::Snapshot(_) | Self::Joining => self.clone(),
        }
    }
}
