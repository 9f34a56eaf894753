//! `network.toml`: all that anyone must be handed in order to trust a network.

use std::net::SocketAddr;
use std::path::Path;

use alibi_base::{BadInput, Home, Peer, PublicKey, files};
use serde::{Deserialize, Serialize};

/// A network's public keys, and the way to its directory. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub format: u32,
    pub name: String,
    /// Who may change the roster and the replica groups.
    pub operator_keys: Vec<PublicKey>,
    /// Every key that has ever signed snapshots, so that old receipts still verify.
    pub snapshot_keys: Vec<PublicKey>,
    /// Every key that has ever signed log checkpoints.
    pub log_keys: Vec<PublicKey>,
    pub directory: Vec<DirectoryReplica>,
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

impl Network {
    pub const FORMAT: u32 = 1;

    pub fn read(path: &Path) -> Result<Self, BadInput> {
        let network: Self = files::read_toml(path)?;
        if network.format != Self::FORMAT {
            return Err(files::blame(path, format!("format {} is not {}", network.format, Self::FORMAT)));
        }
        Ok(network)
    }

    pub fn of(home: &Home) -> Result<Self, BadInput> {
        Self::read(&home.network_path())
    }

    pub fn directory_peers(&self) -> Vec<Peer> {
        self.directory.iter().map(|replica| Peer { key: replica.key, address: replica.address }).collect()
    }
}
