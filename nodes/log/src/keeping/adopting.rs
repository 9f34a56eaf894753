//! Objects that the shard does not list. Each is adopted if it has an unpruned receipt that the shard lacks, and buried
//! if all its receipts are pruned.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::Hash;
use alibi_replica::{Files, Unavailable};
use anyhow::ensure;
use parking_lot::Mutex;

use super::Lead;
use super::deleting::tombstone_for;
use crate::Totals;
use crate::machine::{Adopting, Adoption, Command, Log, Outcome, Staging, Whence};
use crate::store::{Archive, Found, Key, Object, Segment, Source, unreadable};

const FIRST_RETRY: Duration = Duration::from_secs(10);
const LONGEST_RETRY: Duration = Duration::from_secs(3600);

/// An object that has been read through.
pub(super) struct Stray {
    pub found: Found,
    pub hash: Hash,
    pub key: Key,
    pub tiles: Vec<Hash>,
    totals: Totals,
}

/// What a leader has learned of those that it left where they were.
#[derive(Default)]
pub struct Strays(Mutex<BTreeMap<Hash, Left>>);

struct Left {
    /// The ledger's mark.
    mark: u64,
    /// If it could not be read: since when, when to try again, and how many of its bytes each store had.
    unread: Option<(Instant, Instant, BTreeSet<u64>)>,
    is_had: bool,
}

/// Reads an object's header with the first of the keys that opens it.
pub fn open(files: &Files, archive: &Arc<Archive>, keys: &[Key], named: &Object) -> io::Result<(Found, Key)> {
    let open = |key: &Key| Some((Source::of_stray(files, archive, *key, named).ok()?, *key));
    let ((files, segment), key) = keys.iter().find_map(open).ok_or_else(|| unreadable(named))?;
    Ok((Found { files, segment }, key))
}

impl Stray {
    pub fn read((found, key): (Found, Key), hash: Hash) -> io::Result<Self> {
        let (tiles, totals) = found.read()?;
        Ok(Self { found, hash, key, tiles, totals })
    }

    /// How many of its first records the shard has.
    pub fn shared(&self, lead: &impl Lead) -> anyhow::Result<u64> {
        Ok(self.found.shared(&lead.view()?.likenesses(&self.found.segment, &self.tiles)?)?)
    }

    pub fn adoption(&self, shared: u64, whence: Whence) -> io::Result<Adoption> {
        let totals = if shared == 0 { self.totals.clone() } else { self.found.read_from(shared)?.1 };
        let (segment, tiles) = (self.found.segment.clone(), self.tiles.clone());
        Ok(Adoption { segment, tiles, totals, attempts: self.found.attempts()?, whence })
    }

    /// Returns whether the shard lacked any of it.
    pub fn adopt(&self, lead: &impl Lead) -> anyhow::Result<bool> {
        let (shared, Segment { day, .. }) = (self.shared(lead)?, &self.found.segment);
        if shared < self.found.segment.records() {
            let adoption = self.adoption(shared, Whence::Object { hash: self.hash, key: self.key })?;
            lead.order(Command::Adopt(Adopting::Take(adoption.into())), false)?;
            tracing::info!(%day, "took back a segment from the archive");
        }
        Ok(shared < self.found.segment.records())
    }
}

impl Strays {
    /// Deals with each object of a store's listing that the shard does not know. Returns whether it adopted any.
    pub fn gather(&self, lead: &impl Lead, stock: &BTreeMap<String, u64>) -> anyhow::Result<bool> {
        let now = |log: &Log| {
            (
                log.catalogue().cloned(),
                log.ledger().clone(),
                log.archive_keys_with(lead.kept_keys()),
                log.files().clone(),
            )
        };
        let ((Some(catalogue), ledger, keys, files), Some(archive)) = (lead.local(now)?, lead.archive()) else {
            return Ok(false);
        };
        let (known, mut has_adopted, mark) = (catalogue.hashes(), false, ledger.mark());
        let listed = stock.iter().filter_map(|(path, bytes)| Some((Object::of_path(path)?, *bytes)));
        let mut unknown = Vec::from_iter(listed.filter(|(object, _)| !known.contains(&object.hash)));
        unknown.sort_by_key(|(object, _)| object.contents.id());
        for (object, bytes) in unknown {
            let (now, earlier) = (Instant::now(), self.0.lock().remove(&object.hash));
            let is_settled = |left: &Left| {
                left.mark == mark
                    && left.unread.as_ref().is_none_or(|(_, retry, sizes)| now < *retry && sizes.contains(&bytes))
            };
            let mut left = earlier.unwrap_or(Left { mark: mark.wrapping_add(1), unread: None, is_had: false });
            let mut examine = |left: &mut Left| {
                let (found, key) = open(&files, &archive, &keys, &object)?;
                // What release 0.8 had pruned is not yet in the ledger.
                if found.segment.stamp.time == 0 && !ledger.has_converted(lead.shard()) {
                    return Ok(());
                }
                let cover = found.cover(&ledger, lead.shard());
                if let Some(mut tombstone) = cover.map(|it| tombstone_for(&found, &it, &ledger)).transpose()?.flatten()
                {
                    tombstone.objects.insert(object.hash);
                    lead.order(Command::Bury(tombstone, Vec::new()), true)?;
                } else if !left.is_had {
                    left.is_had = !Stray::read((found, key), object.hash)?.adopt(lead)?;
                    has_adopted |= !left.is_had;
                }
                anyhow::Ok(())
            };
            if !is_settled(&left) {
                left.mark = mark;
                match examine(&mut left) {
                    Ok(()) => left.unread = None,
                    Err(why) if why.is::<Unavailable>() => return Err(why),
                    Err(why) => {
                        tracing::debug!(%why, "cannot read {}, which the shard does not list", object.path());
                        let (since, _, mut sizes) = left.unread.take().unwrap_or((now, now, BTreeSet::new()));
                        sizes.insert(bytes);
                        left.unread = Some((since, now + (now - since).clamp(FIRST_RETRY, LONGEST_RETRY), sizes));
                    }
                }
            }
            self.0.lock().insert(object.hash, left);
        }
        self.0.lock().retain(|hash, _| !known.contains(hash));
        Ok(has_adopted)
    }

    pub fn forget(&self) {
        self.0.lock().clear();
    }
}

/// Stages a found segment, and has the shard take it. `order` commits a command.
pub fn bring(
    found: &Found,
    staging: Staging,
    adoption: Adoption,
    order: impl Fn(Adopting) -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let overtaken = "the shard is being given another segment, or was pruned meanwhile: try again";
    for file in 0..Segment::FILES - 1 {
        for piece in found.pieces(file) {
            let (offset, bytes) = piece?;
            ensure!(order(Adopting::Stage { staging, file, offset, bytes: bytes.into() })?, overtaken);
        }
    }
    ensure!(order(Adopting::Take(adoption.into()))?, overtaken);
    Ok(())
}

/// For [`bring`], on the leader itself.
pub(super) fn ordering(lead: &impl Lead) -> impl Fn(Adopting) -> anyhow::Result<bool> {
    |adopting| Ok(matches!(lead.order(Command::Adopt(adopting), false)?, Outcome::Done))
}
