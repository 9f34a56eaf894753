//! What a client keeps. Ledgers name a slot by its place in the list, so new ones go last.

use alibi_records::receipts::RunId;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

/// One value of one client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Slot {
    /// The number of the newest snapshot used.
    Snapshot,
    /// A signed run that is not yet saved, with its context.
    Run(RunId),
    Contacts,
    /// The bureaus that earlier contacts named, which may only be down.
    BureauNames,
    /// Guards and plans.
    Choices,
    Credential,
    /// What releases up to 0.3.0 kept in place of [`Slot::Contacts`].
    MixedContacts,
    /// What releases up to 0.6.0 kept in place of [`Slot::Choices`].
    ReleasedChoices,
    /// The instances that she has lately left for their trouble.
    Left,
}

/// All that one client had kept.
pub type Kept = HashMap<Slot, Vec<u8>>;
