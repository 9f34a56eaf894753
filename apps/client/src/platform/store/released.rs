//! The ledgers of releases up to 0.6.0. A program reads one as it reads any other, and its first commit replaces it.
//!
//! Such a file is a line of text, and then commits, each after eight bytes of its SHA-256 and its length.

use alibi_base::{Hash, PublicKey, codec};
use alibi_records::receipts::RunId;
use serde::Deserialize;
use serde_bytes::ByteBuf;

use super::commits::{Values, apply};
use super::slot::Slot;

pub const EXTENSION: &str = "ledger";
const HEADER: &[u8] = b"alibi client ledger 1\n";

#[derive(Deserialize)]
enum ReleasedSlot {
    Snapshot,
    MixedContacts,
    Choices,
    Expiry { _position: u64 },
    Run(RunId),
    Contacts,
    DateLeads,
    LastDate,
    BureauNames,
    Sightings,
}

impl ReleasedSlot {
    /// What they kept of her position and of the network's clocks is dropped.
    fn successor(self) -> Option<Slot> {
        match self {
            Self::Snapshot => Some(Slot::Snapshot),
            Self::MixedContacts => Some(Slot::MixedContacts),
            Self::Choices => Some(Slot::ReleasedChoices),
            Self::Run(run) => Some(Slot::Run(run)),
            Self::Contacts => Some(Slot::Contacts),
            Self::BureauNames => Some(Slot::BureauNames),
            Self::Expiry { .. } | Self::DateLeads | Self::LastDate | Self::Sightings => None,
        }
    }
}

/// The values after the last whole commit, or `None` if a whole commit is none of theirs.
pub fn replay(bytes: &[u8]) -> Option<Values> {
    let (mut rest, mut values) = (bytes.strip_prefix(HEADER).unwrap_or_default(), Values::default());
    while let Ok(((sum, body), after)) = codec::decode_prefix::<([u8; 8], ByteBuf)>(rest)
        && Hash::of_parts(&[&body]).0.starts_with(&sum)
    {
        let changes: Vec<(PublicKey, ReleasedSlot, Option<ByteBuf>)> = codec::decode(&body).ok()?;
        for (client, slot, value) in changes {
            if let Some(slot) = slot.successor() {
                apply(&mut values, (client, slot), value.map(ByteBuf::into_vec));
            }
        }
        rest = after;
    }
    Some(values)
}
