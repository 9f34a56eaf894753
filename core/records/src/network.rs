//! `network.toml`: all that anyone must be handed in order to trust a network.

use std::net::SocketAddr;
use std::path::Path;

use alibi_base::{BadInput, Home, Peer, PublicKey, files};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::receipts::Day;
use crate::witness::WitnessSet;

/// A network's public keys, and the way to its directory. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub format: u32,
    pub name: String,
    /// The operator's keys. Only the last may change the roster and the replica groups.
    pub operator_keys: Vec<PublicKey>,
    /// Every key that has ever signed snapshots, so that old receipts still verify. See [`Self::snapshot_keys_in_force`].
    pub snapshot_keys: Vec<PublicKey>,
    /// Every key that has ever signed log checkpoints. The last but one does so now.
    pub log_keys: Vec<PublicKey>,
    pub directory: Vec<DirectoryReplica>,
    /// `None` in the file of a release before 0.7, and in an invitation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "write_in_text", deserialize_with = "read_from_text")]
    pub witnesses: Option<WitnessSet>,
    /// Those of the log's keys that vouch only for the past. An invitation has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(serialize_with = "write_in_text", deserialize_with = "read_from_text")]
    pub retired: Vec<Retired>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retired {
    pub key: PublicKey,
    /// It vouches for no receipt and no certificate of a later day.
    pub last_day: Day,
}

/// The binary encoding names no field and is in every invitation, so it leaves out what a reporter does not need.
fn write_in_text<S: Serializer>(field: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() { field.serialize(to) } else { to.serialize_unit() }
}

fn read_from_text<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    if from.is_human_readable() { T::deserialize(from) } else { <()>::deserialize(from).map(|()| T::default()) }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryReplica {
    pub key: PublicKey,
    /// Where the cooperative's nodes call it.
    pub address: SocketAddr,
    /// Where relays send their registrations.
    pub registry: SocketAddr,
}

impl DirectoryReplica {
    pub fn peer(&self) -> Peer {
        Peer { key: self.key, address: self.address }
    }
}

/// The key in use, and after it the same again, or a spare that no change of keys has used.
pub fn in_force(keys: &[PublicKey]) -> &[PublicKey] {
    &keys[keys.len().saturating_sub(2)..]
}

impl Network {
    pub const FORMAT: u32 = 1;

    pub fn read(path: &Path) -> Result<Self, BadInput> {
        Self::parse(path, &files::read_text(path)?)
    }

    pub fn parse(path: &Path, text: &str) -> Result<Self, BadInput> {
        let network: Self = files::parse_toml(path, text)?;
        if network.format != Self::FORMAT {
            return Err(files::blame(path, format!("format {} is not {}", network.format, Self::FORMAT)));
        }
        if network.witnesses.as_ref().is_some_and(|set| !network.operator_keys.iter().any(|key| set.is_by(key))) {
            return Err(files::blame(path, "it is damaged: none of its `operator_keys` has signed its `witnesses`"));
        }
        Ok(network)
    }

    pub fn of(home: &Home) -> Result<Self, BadInput> {
        Self::read(&home.network_path())
    }

    /// The one key that the operator's word needs now.
    pub fn operator_key_in_force(&self) -> &[PublicKey] {
        &self.operator_keys[self.operator_keys.len().saturating_sub(1)..]
    }

    /// Those that vouch for the present. The others vouch only for snapshots that the log has judged receipts by.
    pub fn snapshot_keys_in_force(&self) -> &[PublicKey] {
        in_force(&self.snapshot_keys)
    }

    /// The last day for which this key of the log's vouches. `None` if it is not retired.
    ///
    /// A succession lists its key twice, and retires all before it. An invitation tells of no last day.
    pub fn last_day_of(&self, key: &PublicKey) -> Option<Day> {
        let is_succeeded = matches!(in_force(&self.log_keys), [one, two] if one == two && one != key);
        let listed = self.retired.iter().find(|it| it.key == *key).map(|it| it.last_day);
        listed.or((is_succeeded && self.log_keys.contains(key)).then_some(Day(u16::MAX)))
    }

    pub fn has_retired_keys(&self) -> bool {
        self.log_keys.iter().any(|key| self.last_day_of(key).is_some())
    }

    /// Without the past, which a newcomer does not need.
    ///
    /// The directory's first key names the network, and the log may still sign with its key before the last.
    pub fn abridged(&self) -> Self {
        let with_those_in_force = |keys: &[PublicKey], earlier: fn(&[PublicKey]) -> Option<&PublicKey>| {
            let (past, present) = keys.split_at(keys.len() - in_force(keys).len());
            Vec::from_iter(earlier(past).into_iter().chain(present).copied())
        };
        Self {
            operator_keys: Vec::from_iter(self.operator_keys.last().copied()),
            snapshot_keys: with_those_in_force(&self.snapshot_keys, <[_]>::first),
            log_keys: with_those_in_force(&self.log_keys, |past| in_force(past).first()),
            witnesses: None,
            retired: Vec::new(),
            ..self.clone()
        }
    }

    /// Without the log's retired keys.
    pub fn unretired(&self) -> Self {
        let log_keys = self.log_keys.iter().copied().filter(|key| self.last_day_of(key).is_none()).collect();
        Self { log_keys, ..self.clone() }
    }

    /// Without those that vouch for nothing of this day.
    pub fn as_on(&self, day: Day) -> Self {
        let vouches = |key: &PublicKey| self.last_day_of(key).is_none_or(|last| day <= last);
        Self { log_keys: self.log_keys.iter().copied().filter(vouches).collect(), ..self.clone() }
    }

    pub fn directory_peers(&self) -> Vec<Peer> {
        self.directory.iter().map(DirectoryReplica::peer).collect()
    }

    pub fn registries(&self) -> Vec<SocketAddr> {
        self.directory.iter().map(|replica| replica.registry).collect()
    }
}
