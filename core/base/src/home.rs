//! The folder that holds one node's or person's key, settings and data.

use std::io;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::{BadInput, Identity, codec, files};

/// A home folder. Only `data/` changes while a node runs.
#[derive(Debug, Clone)]
pub struct Home(PathBuf);

impl Home {
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn identity_path(&self) -> PathBuf {
        self.0.join("identity.key")
    }

    /// The key that a replica shares with its group, to sign snapshots or checkpoints.
    pub fn signing_key_path(&self) -> PathBuf {
        self.0.join("signing.key")
    }

    pub fn network_path(&self) -> PathBuf {
        self.0.join("network.toml")
    }

    pub fn config_path(&self) -> PathBuf {
        self.0.join("node.toml")
    }

    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn identity(&self) -> Result<Identity, BadInput> {
        Identity::read(&self.identity_path())
    }

    pub fn signing_key(&self) -> Result<Identity, BadInput> {
        Identity::read(&self.signing_key_path())
    }

    pub fn config<T: DeserializeOwned>(&self) -> Result<T, BadInput> {
        files::read_toml(&self.config_path())
    }
}

impl Identity {
    /// Reads a key file: the seed in hex.
    pub fn read(path: &Path) -> Result<Self, BadInput> {
        codec::from_hex(files::read_text(path)?.trim()).map(Self::from_seed).map_err(|why| files::blame(path, why))
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        files::write_durably(path, self.key_file().as_bytes())
    }

    /// The text of this key's file.
    pub fn key_file(&self) -> String {
        codec::to_hex(self.seed()) + "\n"
    }
}
