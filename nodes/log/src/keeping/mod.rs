//! The leader's part in keeping a shard to the ledger: it deletes what is pruned, and adopts what it lacks.
//!
//! All of it reads files or stores, so none of it is part of a command, and all of it blocks.

mod adopting;
mod deleting;
mod following;
pub mod holding;
pub mod outlining;
mod resuming;
mod sight;
pub mod sweeping;

use std::sync::Arc;

pub use adopting::{Strays, bring};
use alibi_replica::{Phase, Unavailable};
pub use deleting::Deleting;
pub use following::keep_to_ledger;
pub use resuming::{has, resume};
use tokio::runtime::Handle;

use crate::machine::{Command, Log, Outcome};
use crate::reading::Reading;
use crate::store::{Archive, Key, Source, View};

/// A shard as its leader has it.
pub trait Lead {
    fn shard(&self) -> u16;
    fn archive(&self) -> Option<Arc<Archive>>;
    /// The key with which it would begin an archive.
    fn key(&self) -> Key;
    /// Those that its own host has run with. A folder that has taken over may lack one.
    fn kept_keys(&self) -> Vec<Key> {
        Vec::new()
    }
    fn local<T>(&self, view: impl FnOnce(&Log) -> T) -> Result<T, Unavailable>;
    /// Commits a command, which may use the disks' reserve if it `frees` room.
    fn order(&self, command: Command, frees: bool) -> Result<Outcome, Unavailable>;

    fn files(&self) -> Result<Source, Unavailable> {
        Ok(Source { archive: self.archive(), ..self.local(Log::source)? })
    }

    /// It hides nothing.
    fn view(&self) -> Result<View, Unavailable> {
        Ok(self.local(|log| log.view(Arc::default()))?.with_archive(self.archive(), Arc::default()))
    }
}

impl Lead for Reading {
    fn shard(&self) -> u16 {
        self.shard
    }

    fn archive(&self) -> Option<Arc<Archive>> {
        self.archive.clone()
    }

    fn key(&self) -> Key {
        Key::new(self.network.log_keys.first(), &self.signing_key, self.shard)
    }

    fn kept_keys(&self) -> Vec<Key> {
        self.kept_keys.iter().map(|key| Key::new(self.network.log_keys.first(), key, self.shard)).collect()
    }

    fn local<T>(&self, view: impl FnOnce(&Log) -> T) -> Result<T, Unavailable> {
        self.replica.local(view)
    }

    fn order(&self, command: Command, frees: bool) -> Result<Outcome, Unavailable> {
        match frees {
            true => Handle::current().block_on(self.replica.propose_to_free(&command)),
            false => Handle::current().block_on(self.replica.propose(&command)),
        }
    }
}

impl Reading {
    /// The term, if this replica leads. Its disk may be full.
    pub fn lead(&self) -> Option<u64> {
        Some(self.replica.status()).filter(|status| status.phase == Phase::Leading).map(|status| status.term)
    }
}
