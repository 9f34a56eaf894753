//! Founding a group: from nothing, or from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use alibi_base::{Peer, PublicKey, codec};
use openraft::{EntryPayload, LogIdOptionExt, Membership};
use serde::Serialize;

use crate::raft::{self, Entry, LEAP, LogId, Members};
use crate::store::blocks;
use crate::store::cipher::Cipher;
use crate::store::disk::Disk;
use crate::store::manifest::{Manifest, RULES};
use crate::store::segments::Segments;
use crate::store::suffix::Record;
use crate::store::wal::Wal;
use crate::{Epoch, Files, Machine, Source, blocking};

/// Formats one replica of a new group. Every member must be formatted with the same list before any can serve.
pub fn create(data: &Path, members: &[Peer]) -> io::Result<()> {
    let applied = Some(raft::log_id(0, 0));
    let members = founders(applied, members)?;
    Manifest { applied, members, rules: RULES, ..Manifest::default() }.write(&*open_empty(data)?)
}

/// Formats one replica of a group that goes on from a backup, or from the folder of a stopped replica.
///
/// `epoch` is the one that the operator has [moved](crate::Witnesses::move_on) the group to, with these members. Its terms
/// and entries count on from `start`, which should be above any that the group has used.
/// The group applies the commands `then` before it answers anyone.
///
/// Every member must be restored with the same arguments. What the source lacks is lost.
pub async fn restore(
    source: &Source,
    data: &Path,
    members: &[Peer],
    epoch: Epoch,
    start: u64,
    then: &[impl Serialize],
) -> io::Result<()> {
    let (source, data, members) = (source.clone(), data.to_owned(), members.to_vec());
    let then: Vec<_> = then.iter().map(|it| EntryPayload::Normal(raft::Command(codec::encode(it).into()))).collect();
    let (disk, save, wal, records) = blocking(move || {
        source.verify()?;
        let (disk, mut save, tail) = (open_empty(&data)?, source.save.clone(), &source.tail);
        source.copy_files(&disk)?;

        let start = start.max(tail.term().max(tail.last().next_index()) + LEAP);
        let ends = Vec::from_iter(save.files.iter().map(|(name, extent)| (save.end_of(name), *extent)));
        save.removed.extend(ends);
        (save.applied, save.epoch) = (Some(raft::log_id(start, start)), epoch);
        let before = std::mem::replace(&mut save.members, founders(save.applied, &members)?);
        raft::note_departures(&mut save.departed, &before, &save.members);
        save.rules = RULES;
        // Commands past the save may have been confirmed, so they stay.
        let kept = source.commands().map(|entry| entry.payload.clone());
        let entry = |(index, payload)| Record::Entry(Entry { log_id: raft::log_id(start, index), payload });
        let entries = (start + 1..).zip(kept.chain(then)).map(entry);
        let records = entries.chain([Record::Vote(raft::spent_vote(start))]).collect();
        // If this folder is copied over an old one, the old log's files stay, and must be read first.
        Segments::number_from(&disk, start)?;
        let wal = Wal::open(disk.clone(), save.applied, Err)?;
        Ok((disk, save, wal, records))
    })
    .await?;
    wal.write(records).await?;
    blocking(move || save.write(&disk)).await
}

/// What a backup, or a stopped replica's folder, holds.
#[derive(Debug, Clone)]
pub struct Examined {
    pub members: Vec<Peer>,
    /// The replicas that had left the group.
    pub departed: BTreeSet<PublicKey>,
    pub epoch: Epoch,
    pub term: u64,
    pub entries: u64,
    /// Whether entries may be missing after a torn or damaged one.
    pub is_damaged: bool,
    /// Whether it is sealed so that nobody without a key to it can change it.
    pub is_authenticated: bool,
    /// When it was last saved, by the date of the machine that wrote or copied it.
    pub written: SystemTime,
    pub(crate) saved: u64,
    pub(crate) stored_bytes: u64,
    pub(crate) free_bytes: u64,
}

pub fn examine(source: &Path) -> io::Result<Examined> {
    let Source { disk, save, tail, .. } = Source::unopened(source)?;
    Ok(Examined {
        members: raft::nodes(&save.members).collect(),
        departed: save.departed.clone(),
        epoch: save.epoch,
        term: tail.term(),
        entries: tail.last().next_index(),
        is_damaged: tail.is_damaged,
        is_authenticated: Cipher::is_authenticated(&save),
        written: disk.manifest().metadata()?.modified()?,
        saved: save.applied.next_index(),
        stored_bytes: save.files.values().map(|extent| blocks::stored_len(extent.len)).sum(),
        free_bytes: disk.free_bytes(),
    })
}

/// Whether a disk has no save: it is new, or its replica has started empty and has yet to copy the group's state.
pub fn is_blank(data: &Path) -> bool {
    let manifest = Disk::as_it_is(data).manifest();
    !manifest.exists() || matches!(Manifest::read(&manifest), Ok(Some(save)) if save.applied.is_none())
}

/// What a folder holds, if a [`restore`] filled it, and no replica runs there or has taken part from there.
pub fn as_restored(data: &Path) -> Option<Examined> {
    let disk = Disk::as_it_is(data);
    let save = Manifest::read(&disk.manifest()).ok()??;
    let start = save.applied.filter(|id| id.index > 0 && Some(*id) == *save.members.log_id() && disk.is_unused())?;
    examine(data).ok().filter(|held| [held.term, raft::term_of(start)] == [start.index; 2])
}

/// Whether the source is a copy of another group than that of these replicas, present or past.
pub fn is_foreign(source: &Path, replicas: &[Peer]) -> io::Result<bool> {
    Ok(Source::unopened(source)?.save.is_foreign_to(replicas.iter().map(|peer| peer.key)))
}

/// The machine as a restore from this source would begin it, in memory.
pub fn replay<M: Machine>(source: &Path, config: &M::Config) -> io::Result<M> {
    Source::read(source)?.replay(config)
}

pub(crate) fn files_of(disk: Arc<Disk>, save: &Manifest) -> Files {
    let files = Files::new(disk, Box::new(|_, _| None));
    files.reset(save);
    files
}

pub(crate) fn founders(at: Option<LogId>, members: &[Peer]) -> io::Result<Members> {
    let nodes: BTreeMap<_, _> = members.iter().map(|peer| (peer.key, peer.address)).collect();
    if nodes.is_empty() || nodes.len() < members.len() {
        return Err(io::Error::new(
            io::ErrorKind::InvalidInput,
            "a group needs at least one member, each with its own key",
        ));
    }
    let membership = Membership::new(vec![nodes.keys().copied().collect()], nodes).map_err(io::Error::other)?;
    Ok(Members::new(at, membership))
}

fn open_empty(data: &Path) -> io::Result<Arc<Disk>> {
    let disk = Arc::new(Disk::open(data)?);
    // The log comes last, since a running replica may remove a part of it meanwhile.
    let has_files = disk.manifest().try_exists()? || disk.files().read_dir()?.next().is_some();
    if has_files || Wal::peek(disk.clone(), None)?.term() > 0 {
        return Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            format!("{} already holds a replica", data.display()),
        ));
    }
    Ok(disk)
}
