//! How a replica is set up.

use std::path::PathBuf;
use std::time::Duration;

use alibi_base::{Identity, Peer, PublicKey};

use crate::{GroupName, Witnesses};

/// Where a replica lives, and with whom.
pub struct Options {
    /// The replica's own folder. It is made if it is missing.
    pub data: PathBuf,
    /// Whom to ask first. The group's own record of its members overrides this list.
    pub members: Vec<Peer>,
    /// The key that may change the members, read the status and take backups.
    pub operator: PublicKey,
    pub group: GroupName,
    pub witnesses: Witnesses,
    /// The key with which the group signs. It lets a replica write a register that does not name it yet.
    pub signer: Identity,
}

/// Sizes and times that trade memory and disk traffic against the time to restart or catch up. None affects safety.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// The machine is saved after this many bytes of commands, or `save_after` if it applied any.
    pub save_after_bytes: u64,
    pub save_after: Duration,
    /// The bytes of saved commands that stay in memory in case a replica lags, and for one that does.
    pub keep_least_bytes: u64,
    pub keep_most_bytes: u64,
    /// The rest between two checks of every stored block.
    pub scrub_pause: Duration,
    /// How long four replicas wait for a silent fifth before they go on without it.
    pub bar_after: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            save_after_bytes: 16 << 20,
            save_after: Duration::from_secs(10),
            keep_least_bytes: 8 << 20,
            keep_most_bytes: 256 << 20,
            scrub_pause: Duration::from_secs(60),
            bar_after: Duration::from_secs(60),
        }
    }
}
