//! The operator's own record of what she has ordered, which no restore of a group can take back.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use alibi_base::{Hash, PublicKey, codec, files};
use alibi_directory::calls::Extract;
use alibi_directory::{Book, Seen};
use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::Folder;

const FILE: &str = "orders";
/// Format 1 has no checksum, ids or versions, and ends with `log`. In format 2, prunings name no branches, and `rebuilding` is last.
/// Format 3 ends with `moving`, and has the reporters among the directory's members.
const FORMAT: u8 = 4;
/// More snapshots than the directory can publish in a month.
pub(crate) const LEAP: u64 = 1 << 24;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Orders {
    /// She last saw it after her last change to it.
    pub directory: Seen,
    /// Where the last restore had its groups count on from.
    pub leapt_to: u64,
    pub log: alibi_log::Orders,
    /// Nodes whose homes are to be retired unless they are enrolled.
    pub gone: BTreeSet<PublicKey>,
    /// The shard and key of each replica whose removal was begun, by which that can be run again.
    pub removed: BTreeMap<SocketAddr, (Option<u16>, PublicKey)>,
    /// The old key of each replica that is being replaced at its own address, until the new one votes.
    pub rebuilding: BTreeMap<SocketAddr, PublicKey>,
    /// The new address of each replica that a restore has begun to replace.
    pub moving: BTreeMap<PublicKey, SocketAddr>,
    /// The reporters, as of `directory`.
    pub book: Book,
}

/// A value's bytes, and their checksum.
pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    let bytes = codec::encode(value);
    [&bytes[..], &Hash::of_parts(&[&bytes]).0].concat()
}

pub(crate) fn unseal(sealed: &[u8]) -> Option<&[u8]> {
    sealed.split_last_chunk().filter(|(bytes, sum)| Hash::of_parts(&[bytes]).0 == **sum).map(|(bytes, _)| bytes)
}

impl Orders {
    /// Another command may have seen something newer meanwhile.
    pub fn see(&mut self, Extract { view, ledger, book, .. }: &Extract) {
        self.directory.orders.extend(&ledger.done);
        if view.position > self.directory.position {
            let nodes = self.directory.members.iter().filter(|member| member.role.is_node());
            self.gone.extend(nodes.map(|node| node.key).filter(|key| !view.roster.is_node(key)));
            self.directory = Seen::of(view, std::mem::take(&mut self.directory.orders));
            self.book = book.clone();
        }
    }

    fn encode(&self) -> Vec<u8> {
        seal(&(FORMAT, self))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        if let [1, orders @ ..] = bytes {
            let ((position, snapshot, members, unlisted), leapt_to, log): (_, _, alibi_log::FirstOrders) =
                codec::decode(orders).ok()?;
            let directory = Seen { position, snapshot, members, unlisted, ..Seen::default() };
            return Some(Self { directory, leapt_to, log: log.into(), ..Self::default() });
        }
        let bytes = unseal(bytes)?;
        if let [2, orders @ ..] = bytes {
            let (directory, leapt_to, log, gone, removed, rebuilding): (_, _, alibi_log::SecondOrders, _, _, _) =
                codec::decode(orders).ok()?;
            return Some(Self { directory, leapt_to, log: log.into(), gone, removed, rebuilding, ..Self::default() });
        }
        if let [3, orders @ ..] = bytes {
            let (directory, leapt_to, log, gone, removed, rebuilding, moving) = codec::decode(orders).ok()?;
            return Some(Self { directory, leapt_to, log, gone, removed, rebuilding, moving, ..Self::default() });
        }
        codec::decode(bytes.strip_prefix(&[FORMAT])?).ok()
    }

    /// Where a restored group counts on from: above any snapshot, position or entry that was ever used.
    ///
    /// The clock is enough, since a group counts more slowly than its milliseconds. So, for snapshots, is a record less
    /// than a month old.
    pub fn leap(&mut self, now: SystemTime) -> u64 {
        let clock = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        self.leapt_to = clock.max(self.directory.position.max(self.leapt_to) + LEAP);
        self.leapt_to
    }
}

impl Folder {
    pub(crate) fn orders(&self) -> anyhow::Result<Orders> {
        let path = self.home().path().join(FILE);
        let advice = "is damaged, or a newer release's: put back your copy of it; or, if the directory and the log are \
                      sound, delete it and run `alibi admin backup`, which writes it again";
        let orders = match fs::read(&path) {
            Ok(bytes) => Orders::decode(&bytes).ok_or_else(|| files::blame(&path, advice)),
            // The folder is new, or from a release before 0.4.
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Orders::default()),
            Err(why) => Err(files::blame(&path, why)),
        };
        Ok(orders?)
    }

    /// Changes the record durably. Commands that run at once take turns.
    pub(crate) fn record<T>(&self, change: impl FnOnce(&mut Orders) -> T) -> anyhow::Result<T> {
        let path = self.home().path().join(FILE);
        let _turn = files::take_turn(&path.with_extension("lock"))?;
        let mut orders = self.orders()?;
        let (before, result) = (orders.encode(), change(&mut orders));
        // A command that was killed may have left the file's name unsynced.
        let written = match orders.encode() {
            after if after == before => crate::unfinished::sync_folder(self.home().path()),
            after => keep_released_format(&path).and_then(|()| files::write_durably(&path, &after)),
        };
        written.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(result)
    }
}

/// Going back from an upgrade takes a record that the old release can read.
fn keep_released_format(path: &Path) -> io::Result<()> {
    match fs::read(path) {
        Ok(bytes) if !bytes.starts_with(&[FORMAT]) => {
            files::write_durably(&path.with_extension("before-upgrade"), &bytes)
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_with_any_bit_changed_or_cut_short_is_refused() {
        let mut orders = Orders { leapt_to: 7, ..Orders::default() };
        orders.log.holds.insert("case-17".into(), alibi_log::Hold { version: 1, filter: None });
        let bytes = orders.encode();
        assert_eq!(Orders::decode(&bytes).unwrap().log.holds, orders.log.holds);
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Orders::decode(&damaged).is_none() && Orders::decode(&bytes[..bit / 8]).is_none(), "bit {bit}");
        }
    }
}
