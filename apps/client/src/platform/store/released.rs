//! The ledgers of releases up to 0.6.0. A program reads one as it reads any other, and its first commit replaces it.
//!
//! Such a file is a line of text, and then commits, each after eight bytes of its SHA-256 and its length.

use alibi_base::{Hash, PublicKey, codec};
use alibi_records::receipts::RunId;
use serde::Deserialize;
use serde_bytes::ByteBuf;

use super::Slot;
use super::commits::{Replayed, apply, next_sound};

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

/// `None` if a sound commit is none of theirs.
pub fn replay(bytes: &[u8]) -> Option<Replayed> {
    let (header, mut rest) = bytes.split_at(HEADER.len().min(bytes.len()));
    let mut found = Replayed { is_damaged: !HEADER.starts_with(header), ..Replayed::default() };
    let decode = |body: &[u8]| codec::decode::<Vec<(PublicKey, ReleasedSlot, Option<ByteBuf>)>>(body).ok();
    // Decoding fails far sooner than hashing.
    let begins_sound = |it: &[u8]| split(it).is_some_and(|(sum, body, _)| decode(body).is_some() && has_sum(body, sum));
    loop {
        while let Some((sum, body, after)) = split(rest)
            && has_sum(body, sum)
        {
            for (client, slot, value) in decode(body)? {
                if let Some(slot) = slot.successor() {
                    apply(&mut found.values, (client, slot), value.map(ByteBuf::into_vec));
                }
            }
            rest = after;
        }
        let Some(next) = next_sound(rest, begins_sound) else { break };
        (rest, found.is_damaged) = (next, true);
    }
    found.is_damaged |= !is_torn(rest);
    Some(found)
}

/// A commit's sum, its body, and what follows it.
fn split(bytes: &[u8]) -> Option<([u8; 8], &[u8], &[u8])> {
    let ((sum, len), rest) = codec::decode_prefix::<([u8; 8], u32)>(bytes).ok()?;
    rest.split_at_checked(len as usize).map(|(body, after)| (sum, body, after))
}

fn has_sum(body: &[u8], sum: [u8; 8]) -> bool {
    Hash::of_parts(&[body]).0.starts_with(&sum)
}

/// As [`alibi_base::checksummed::is_torn`]. A length takes up to five bytes.
fn is_torn(bytes: &[u8]) -> bool {
    let Some((sum, rest)) = bytes.split_first_chunk() else { return true };
    split(bytes).is_none() && !(1..=5).filter_map(|len| rest.get(len..)).any(|body| has_sum(body, *sum))
}
