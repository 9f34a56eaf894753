//! Who belongs to the cooperative, and as what. The roster is private: no snapshot holds it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::OnceLock;

use alibi_base::{Peer, PublicKey};
use alibi_proof::Disc;
use serde::{Deserialize, Serialize};

/// Every enrolled key.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Roster {
    /// Reporters and invitations are kept apart, so that finding a node never scans them.
    people: foldhash::HashMap<PublicKey, Member>,
    nodes: BTreeMap<PublicKey, Member>,
    /// Worked out when first wanted after a change. Every lease and every batch of receipts asks for these.
    #[serde(skip)]
    shards: OnceLock<BTreeMap<u16, Shard>>,
}

#[derive(Debug, Clone, Default)]
struct Shard {
    replicas: Vec<Peer>,
    full: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub key: PublicKey,
    /// What the operator calls it. An endpoint's instances share one name, by which clients choose it.
    pub name: String,
    pub role: Role,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "crate::stored::Role", into = "crate::stored::Role")]
pub enum Role {
    /// A reporter's client.
    Client,
    /// A key that can be exchanged, once, for a client's.
    Invitation,
    /// `None` reads every story.
    Editor {
        stories: Option<Vec<String>>,
    },
    Landmark {
        surveyed: Disc,
        steady: bool,
    },
    Endpoint {
        surveyed: Disc,
        steady: bool,
    },
    Planner {
        address: SocketAddr,
    },
    Log {
        shard: u16,
        address: SocketAddr,
        /// The shard has said that it is as large as it should get.
        full: bool,
    },
    /// A relay's key, or a relay operator's, that may not be listed.
    Banned,
}

impl Role {
    /// A landmark's or endpoint's place.
    pub fn surveyed(&self) -> Option<Disc> {
        match self {
            Self::Landmark { surveyed, .. } | Self::Endpoint { surveyed, .. } => Some(*surveyed),
            _ => None,
        }
    }

    pub fn is_steady(&self) -> bool {
        matches!(self, Self::Landmark { steady: true, .. } | Self::Endpoint { steady: true, .. })
    }

    /// Whether it is the role of one of the cooperative's processes, rather than of a person.
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Landmark { .. } | Self::Endpoint { .. } | Self::Planner { .. } | Self::Log { .. })
    }
}

impl Roster {
    pub fn get(&self, key: &PublicKey) -> Option<&Member> {
        self.people.get(key).or_else(|| self.nodes.get(key))
    }

    pub fn role(&self, key: &PublicKey) -> Option<&Role> {
        self.get(key).map(|member| &member.role)
    }

    pub fn surveyed(&self, key: &PublicKey) -> Option<Disc> {
        self.nodes.get(key)?.role.surveyed()
    }

    pub fn is_client(&self, key: &PublicKey) -> bool {
        self.role(key) == Some(&Role::Client)
    }

    /// Whether the key is one of the cooperative's landmarks, endpoints, planners or log replicas.
    pub fn is_node(&self, key: &PublicKey) -> bool {
        self.nodes.contains_key(key)
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.nodes.values().chain(self.people.values())
    }

    /// The cooperative's own nodes, in key order.
    pub fn nodes(&self) -> impl Iterator<Item = &Member> {
        self.nodes.values()
    }

    pub fn planners(&self) -> Vec<Peer> {
        let planner = |node: &Member| match node.role {
            Role::Planner { address } => Some(Peer { key: node.key, address }),
            _ => None,
        };
        self.nodes().filter_map(planner).collect()
    }

    pub fn log_replicas(&self, of_shard: u16) -> Vec<Peer> {
        self.shards().get(&of_shard).map(|shard| shard.replicas.clone()).unwrap_or_default()
    }

    /// Shards are numbered from 0, with no gap.
    pub fn log_shards(&self) -> u16 {
        (0..u16::MAX).find(|shard| !self.shards().contains_key(shard)).unwrap_or(u16::MAX)
    }

    /// The shards on which sessions start: those that are not full, unless all are.
    pub fn open_shards(&self) -> Vec<u16> {
        let all_full = self.shards().values().all(|shard| shard.full);
        self.shards().iter().filter(|(_, shard)| all_full || !shard.full).map(|(&number, _)| number).collect()
    }

    fn shards(&self) -> &BTreeMap<u16, Shard> {
        self.shards.get_or_init(|| {
            let mut shards = BTreeMap::<u16, Shard>::new();
            for node in self.nodes() {
                if let Role::Log { shard, address, full } = node.role {
                    let shard = shards.entry(shard).or_default();
                    shard.replicas.push(Peer { key: node.key, address });
                    shard.full |= full;
                }
            }
            shards
        })
    }

    /// Adds a member, or replaces the one with the same key.
    pub fn insert(&mut self, member: Member) {
        self.remove(&member.key);
        if member.role.is_node() {
            self.nodes.insert(member.key, member);
        } else {
            self.people.insert(member.key, member);
        }
    }

    pub fn remove(&mut self, key: &PublicKey) -> Option<Member> {
        self.shards.take();
        self.people.remove(key).or_else(|| self.nodes.remove(key))
    }
}
