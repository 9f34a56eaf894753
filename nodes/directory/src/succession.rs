//! What a restore's commands tell the directory.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_records::roster::Member;
use serde::{Deserialize, Serialize};

use crate::joinings::Joinings;
use crate::marks::released::Newest;

/// A roster is sent in this many parts, so that each fits in a command.
pub const PARTS: u8 = 32;

/// Some of the members of a [`Seen`].
#[derive(Serialize, Deserialize)]
pub struct RosterPart {
    pub position: u64,
    pub part: u8,
    pub members: Vec<Member>,
    /// Only releases up to 0.6 filled it.
    pub unlisted: Vec<PublicKey>,
}

impl RosterPart {
    pub fn covers(&self, key: &PublicKey) -> bool {
        key.0[0] % PARTS == self.part
    }
}

/// What a restore takes from the register.
#[derive(Serialize, Deserialize)]
pub struct Succession {
    /// Positions and snapshots count on from here.
    pub start: u64,
    pub reached: Option<u64>,
    pub last_order: Option<u64>,
    pub key_changes: BTreeSet<u64>,
    pub joinings: Joinings,
    pub marks: Newest,
    pub closes: bool,
}
