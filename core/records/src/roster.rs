//! Who belongs to the cooperative, and as what. The roster is private: no snapshot holds it.

mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::OnceLock;

use alibi_base::{Peer, PublicKey, Signature};
use alibi_proof::Disc;
use serde::{Deserialize, Serialize};

use crate::receipts::Day;
use crate::succession::{NewKeys, Succession};

/// Fewer hex digits than this are not taken for a key.
const SHORT_KEY_DIGITS: usize = 12;

/// The enrolled keys. The directory keeps [reporters](Role::is_reporter) out of its own, and so out of every node's.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Roster {
    /// These are kept apart, so that finding a node never scans them.
    people: foldhash::HashMap<PublicKey, Member>,
    nodes: BTreeMap<PublicKey, Member>,
    /// Worked out when first wanted after a change. Every lease and every batch of receipts needs it.
    #[serde(skip)]
    index: OnceLock<Index>,
}

#[derive(Debug, Clone, Default)]
struct Index {
    shards: BTreeMap<u16, Vec<Peer>>,
    open: Vec<u16>,
    unstarted: BTreeSet<u16>,
    /// Each one's rank by key among its bureau's, and their number.
    instances: BTreeMap<PublicKey, (usize, usize)>,
    /// By the key that each retires.
    successions: BTreeMap<PublicKey, Succession>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub key: PublicKey,
    /// What the operator calls it. An endpoint's instances share one name, by which clients choose it.
    pub name: String,
    pub role: Role,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "stored::Role", into = "stored::Role")]
pub enum Role {
    /// A reporter's client.
    Client,
    /// A key that can be exchanged, once, for a client's.
    Invitation,
    /// `None` reads every story.
    Editor {
        stories: Option<Vec<String>>,
        /// The operator's, one for each story or one for all. Reporters seal nothing to a key without them.
        signatures: Vec<Signature>,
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
        /// The shard has had a leader. Until the roster says so it saves nothing, and may be taken out again.
        started: bool,
    },
    /// A relay's key, or a relay operator's, that may not be listed.
    Banned,
    /// A former landmark or endpoint whose survey or steadiness was false. Audits fail what rests on it from that day on.
    Disowned {
        from: Day,
    },
    /// An editor's [second key](crate::keyholders).
    Spare {
        editor: PublicKey,
        /// All that she has had since it was signed. `None` is every story.
        stories: Option<Vec<String>>,
        /// The operator's.
        signature: Signature,
        /// She has said that it has left her home.
        is_apart: bool,
    },
    /// A key that [succeeded](crate::succession) another as the operator's.
    Operator {
        after: PublicKey,
        keys: NewKeys,
        signature: Signature,
    },
}

impl Role {
    /// An editor who reads these stories' receipts, and to whom nothing is sealed.
    pub fn auditor(stories: Option<Vec<String>>) -> Self {
        Self::Editor { stories, signatures: Vec::new() }
    }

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

    /// Whether it is a reporter's, or that of one who is invited.
    pub fn is_reporter(&self) -> bool {
        matches!(self, Self::Client | Self::Invitation)
    }

    /// Whether it stands against a key, and so must outlast a restore from any folder.
    pub fn is_bar(&self) -> bool {
        matches!(self, Self::Banned | Self::Disowned { .. } | Self::Operator { .. })
    }

    /// Whether every node is told of it.
    pub fn is_public(&self) -> bool {
        self.is_node() || matches!(self, Self::Operator { .. })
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
        self.index().shards.get(&of_shard).cloned().unwrap_or_default()
    }

    /// Shards are numbered from 0, with no gap.
    pub fn log_shards(&self) -> u16 {
        (0..u16::MAX).find(|shard| !self.index().shards.contains_key(shard)).unwrap_or(u16::MAX)
    }

    pub fn has_started(&self, shard: u16) -> bool {
        self.index().shards.contains_key(&shard) && !self.index().unstarted.contains(&shard)
    }

    /// The shards on which sessions start: those that have started and are not full, unless all such are.
    pub fn open_shards(&self) -> Vec<u16> {
        self.index().open.clone()
    }

    /// Which of so many things are an instance's own. Most of its clients pick those, since a client picks both
    /// by one part of her key.
    pub fn share_of(&self, instance: &PublicKey, things: usize) -> Range<usize> {
        let (rank, count) = self.index().instances.get(instance).copied().unwrap_or((0, 1));
        let [first, end] = [rank, rank + 1].map(|rank| rank * things / count);
        first..end.max(first + 1).min(things)
    }

    /// Where an instance saves a session's runs. Those of a client who has come from another instance go with its own
    /// clients', or it would come to call every shard.
    ///
    /// A call costs as much as dozens of runs. So where there are instances enough to load all shards, each keeps to one.
    pub fn shard_for(&self, instance: &PublicKey, named: u16) -> u16 {
        const INSTANCES_A_SHARD: usize = 8;
        let Index { open, instances, .. } = self.index();
        let own = &open[self.share_of(instance, open.len())];
        if open.binary_search(&named).is_err() {
            named
        } else if instances.len() >= INSTANCES_A_SHARD * open.len() {
            own[usize::from(u16::from_le_bytes([instance.0[0], instance.0[1]])) % own.len()]
        } else if own.contains(&named) {
            named
        } else {
            own[usize::from(named) % own.len()]
        }
    }

    pub fn successions(&self) -> Vec<Succession> {
        self.index().successions.values().copied().collect()
    }

    /// The key to obey, for a node whose `network.toml` ends with this one.
    pub fn operator_after(&self, listed: PublicKey) -> PublicKey {
        self.successions_after(listed).last().map_or(listed, |last| last.to)
    }

    /// Those that lead there, in their order.
    pub fn successions_after(&self, listed: PublicKey) -> impl Iterator<Item = Succession> {
        let all = &self.index().successions;
        std::iter::successors(all.get(&listed), |last| all.get(&last.to)).take(all.len()).copied()
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| {
            let (mut index, mut full_shards) = (Index::default(), BTreeSet::new());
            let mut bureaus = BTreeMap::<&str, Vec<PublicKey>>::new();
            for node in self.nodes() {
                match node.role {
                    Role::Log { shard, address, full, started } => {
                        index.shards.entry(shard).or_default().push(Peer { key: node.key, address });
                        full_shards.extend(full.then_some(shard));
                        index.unstarted.extend((!started).then_some(shard));
                    }
                    Role::Endpoint { .. } => bureaus.entry(&node.name).or_default().push(node.key),
                    _ => {}
                }
            }
            index.open = index.shards.keys().copied().filter(|shard| !index.unstarted.contains(shard)).collect();
            if index.open.iter().any(|shard| !full_shards.contains(shard)) {
                index.open.retain(|shard| !full_shards.contains(shard));
            }
            for keys in bureaus.values() {
                index.instances.extend(keys.iter().enumerate().map(|(rank, &key)| (key, (rank, keys.len()))));
            }
            let mut successions = Vec::from_iter(self.people.values().filter_map(Member::as_succession));
            successions.sort_by_key(|it| it.to);
            index.successions.extend(successions.into_iter().map(|it| (it.from, it)));
            index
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
        self.index.take();
        self.people.remove(key).or_else(|| self.nodes.remove(key))
    }
}

/// Whether a member is the one whom the operator typed: by a name that reads the same, or by her key.
pub fn is_called(typed: &str) -> impl Fn(&PublicKey, &str) -> bool {
    let read = crate::receipts::story_key(typed);
    move |key, name| crate::receipts::story_key(name) == read || names_key(typed, key)
}

/// Whether the text is enough of the key's first hex digits.
pub fn names_key(text: &str, key: &PublicKey) -> bool {
    let digits = key.0.iter().flat_map(|byte| [byte >> 4, byte & 15]).map(|it| b"0123456789abcdef"[usize::from(it)]);
    text.len() >= SHORT_KEY_DIGITS && digits.take(text.len()).eq(text.bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_instance_saves_to_the_few_open_shards_of_its_own_clients() {
        let (mut roster, surveyed) = (Roster::default(), Disc::new("48.85,2.35".parse().unwrap(), 0));
        let member = |number, role| Member { key: PublicKey([number; 32]), name: "paris".into(), role };
        let log = |shard: u8, full| {
            member(
                100 + shard,
                Role::Log { shard: shard.into(), address: ([10, 0, 0, shard], 1).into(), full, started: true },
            )
        };
        (0..4).for_each(|number| roster.insert(member(number, Role::Endpoint { surveyed, steady: true })));
        (0..10).for_each(|shard| roster.insert(log(shard, false)));
        let shards =
            |roster: &Roster| Vec::from_iter((0..11).map(|named| roster.shard_for(&PublicKey([1; 32]), named)));
        assert_eq!(shards(&roster), [2, 3, 2, 3, 4, 4, 2, 3, 4, 2, 10]);
        [0, 1].into_iter().for_each(|shard| roster.insert(log(shard, true)));
        assert_eq!(shards(&roster), [0, 1, 4, 5, 4, 5, 4, 5, 4, 5, 10]);
        let other =
            |number| Member { name: "rome".into(), ..member(number, Role::Endpoint { surveyed, steady: true }) };
        (10..70).for_each(|number| roster.insert(other(number)));
        assert_eq!(shards(&roster), [0, 1, 5, 5, 5, 5, 5, 5, 5, 5, 10]);
    }
}
