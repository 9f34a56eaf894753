//! What tells programs of different releases that they cannot understand each other.
//!
//! Ordinary releases leave these numbers alone, and [extend](crate::wire) their messages. Raising one stops everyone who has yet
//! to upgrade, so it is only for a change that cannot be made otherwise. Each is compared before anything else is read.

use serde::{Deserialize, Serialize};

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// The version of all that a relay reads: cells, challenges and registration. It is at most 15.
pub const CELLS: u8 = 3;
/// The version of what a client and its endpoint say inside a circuit. Relays never see it.
pub const MESSAGES: u8 = 5;

/// What a node says that it runs, for the operator to read. Nothing acts on it. Zeros mean that it has not said.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release([u16; 3]);

impl Release {
    pub fn own() -> Self {
        let parts = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Self(parts.map(|part| part.parse().expect("a release's numbers are small")))
    }
}

impl std::fmt::Display for Release {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.0 {
            [0, 0, 0] => f.write_str("unknown"),
            [major, minor, patch] => write!(f, "{major}.{minor}.{patch}"),
        }
    }
}

/// What a node tells a caller about itself, when their versions differ. No release may change its encoding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Mismatch {
    #[error("runs an older release of Alibi that cannot talk to this one, and must be upgraded")]
    Older,
    #[error("runs a newer release of Alibi that cannot talk to this one, so upgrade this program")]
    Newer,
}

impl Mismatch {
    pub fn check(own: u8, callers: u8) -> Result<(), Self> {
        match own.cmp(&callers) {
            std::cmp::Ordering::Less => Err(Self::Older),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Self::Newer),
        }
    }
}
