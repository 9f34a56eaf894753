//! Making a replica that goes on from an old copy of the directory, without going back on anything.

use std::io;
use std::path::Path;

use alibi_base::{Peer, PublicKey};
use alibi_records::roster::Member;
use serde::{Deserialize, Serialize};

use crate::state::Command;

/// A roster is sent in this many parts, so that each fits in a command.
const PARTS: u8 = 32;

/// Some of the roster as the operator last saw it.
#[derive(Serialize, Deserialize)]
pub struct RosterPart {
    /// Of the view in which she saw it.
    pub position: u64,
    part: u8,
    pub members: Vec<Member>,
}

impl RosterPart {
    pub fn covers(&self, key: &PublicKey) -> bool {
        key.0[0] % PARTS == self.part
    }
}

/// Formats a replica from a backup or a stopped replica's folder. Give every one of `replicas` the same arguments.
///
/// `roster`, which was seen at `position`, replaces the source's if that is older. Snapshots and positions then count
/// on from `start`, which must be above any that was ever used.
pub async fn restore(
    source: &Path,
    data: &Path,
    replicas: &[Peer],
    (position, roster): (u64, &[Member]),
    start: u64,
) -> io::Result<()> {
    let recall = |part| {
        let mut part = RosterPart { position, part, members: Vec::new() };
        part.members = roster.iter().filter(|member| part.covers(&member.key)).cloned().collect();
        Command::Recall(part)
    };
    let then: Vec<_> = (0..PARTS).map(recall).chain([Command::Leap { start }]).collect();
    alibi_replica::restore(source, data, replicas, start, &then).await
}
