//! How a replica is set up.

use std::path::PathBuf;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};

/// Where a replica lives, and with whom.
pub struct Options {
    /// The replica's own folder. It is made if it is missing.
    pub data: PathBuf,
    /// Whom to ask first. The group's own record of its members overrides this list.
    pub members: Vec<Peer>,
    /// Whether they are in the order in which they were added.
    pub oldest_first: bool,
    /// The key that may change the members, read the status and take backups.
    pub operator: PublicKey,
}

/// Sizes that trade memory and disk traffic against the time to restart or catch up. None affects safety.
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
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            save_after_bytes: 16 << 20,
            save_after: Duration::from_secs(10),
            keep_least_bytes: 8 << 20,
            keep_most_bytes: 256 << 20,
            scrub_pause: Duration::from_secs(60),
        }
    }
}
