//! The saves of releases up to 0.5.0, which end with the files.

use alibi_base::codec::{self, Malformed};

use super::Manifest;
use crate::Epoch;
use crate::raft::{self, LEAP, LogId};

pub fn decode(bytes: &[u8]) -> Result<Manifest, Malformed> {
    let (applied, members, blob, files): (Option<LogId>, _, _, _) = codec::decode(bytes)?;
    // Their restores show only as leaps in the term.
    let epoch = Epoch(applied.map_or(0, raft::term_of) / LEAP);
    Ok(Manifest { applied, members, blob, files, epoch, ..Manifest::default() })
}
