//! What a shard's leader does in the background: it indexes each segment once that is sealed, and gives those of old
//! releases the snapshots that their claims name. The newest go first, since editors most often read them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, PublicKey};
use alibi_directory::Follower;
use alibi_records::receipts::Circuits;
use alibi_records::roster::Role;
use alibi_records::snapshot::{Anchors, SnapshotId};
use alibi_replica::{Files, Replica};
use alibi_rpc::next_beat;
use foldhash::HashMap;
use tokio::task::spawn_blocking;

use crate::calendar::Calendar;
use crate::machine::{Command, Log};
use crate::reading::Reading;
use crate::store::{Dictionaries, Records, Segment, Snapshot, Snapshots, index};

const PAUSE: Duration = Duration::from_millis(200);
/// A command is sent once it has this much, so that it holds no receipt up for long.
const COMMAND_BYTES: usize = 256 << 10;

pub async fn run(replica: Replica<Log>, directory: Follower) {
    loop {
        next_beat(PAUSE).await;
        if replica.leading().and_then(|_| replica.local(|log| log.resuming().is_none())) == Ok(true) {
            let (copied, indexed) = (copy_snapshots(&replica, &directory).await, add_indexes(&replica).await);
            if let Err(why) = copied.and(indexed) {
                tracing::warn!(%why, "cannot bring every segment up to date yet");
            }
        }
    }
}

/// Tells the directory that the shard has started, when it is full, and when pruning or the archive has emptied half of it again.
pub async fn report_size(log: Arc<Reading>, own: PublicKey, full_bytes: u64) {
    let Reading { replica, directory, .. } = &*log;
    loop {
        next_beat(PAUSE).await;
        let roster = directory.view().roster.clone();
        let Some(&Role::Log { shard, .. }) = roster.role(&own) else { continue };
        // No endpoint saves to a shard until then, so the witnesses know of each that has a record.
        if !roster.has_started(shard) && replica.witnessed().await.is_err() {
            continue;
        }
        let Ok(bytes) = replica.leading().and_then(|_| replica.local(Log::disk_bytes)) else { continue };
        // A replica that was enrolled later may be marked otherwise than the rest.
        let marks = || roster.log_replicas(shard).into_iter().map(|peer| roster.role(&peer.key));
        let was_full = marks().any(|role| matches!(role, Some(Role::Log { full: true, .. })));
        let full = bytes >= if was_full { full_bytes / 2 } else { full_bytes };
        if (full != was_full || !roster.has_started(shard)) && directory.set_full(full).await.is_ok() {
            tracing::info!(full, bytes, "told the directory whether this shard is full");
        }
    }
}

/// Notes each new day. That dates a restore, and shows through which day a copy of an idle shard is whole.
pub async fn note_date(replica: Replica<Log>, calendar: Calendar) {
    loop {
        next_beat(PAUSE).await;
        if replica.leading().is_ok()
            && let Ok(today) = calendar.today().await
            && replica.local(|log| log.is_dated(today)) == Ok(false)
        {
            drop(replica.propose(&Command::Date(today)).await);
        }
    }
}

async fn add_indexes(replica: &Replica<Log>) -> anyhow::Result<()> {
    while let (Some(segment), files) = replica.local(|log| (log.unindexed().cloned(), log.files().clone()))? {
        let (start, mut offset) = (segment.leaves.start, segment.index_bytes);
        let index = spawn_blocking(move || index::build(&files, &segment)).await??;
        // It carries on where another leader left off.
        for bytes in index[offset as usize..].chunks(COMMAND_BYTES) {
            let end = offset + bytes.len() as u64;
            let last = end == index.len() as u64;
            replica.propose(&Command::AddIndex { segment: start, offset, bytes: bytes.to_vec().into(), last }).await?;
            offset = end;
        }
    }
    Ok(())
}

async fn copy_snapshots(replica: &Replica<Log>, directory: &Follower) -> anyhow::Result<()> {
    let lacking = |log: &Log| log.lacking_snapshots().cloned();
    // Early in a term, only a confirmed read shows all of a segment that the last leader wrote.
    while replica.local(lacking)?.is_some()
        && let (Some(segment), files) = replica.read(|log| (lacking(log), log.files().clone())).await?
    {
        let start = segment.leaves.start;
        let (mut snapshots, mut bytes) = (Snapshots::default(), 0);
        for (id, snapshot) in fetch_snapshots(files, segment, directory).await? {
            bytes += snapshots.push(id, snapshot);
            if bytes >= COMMAND_BYTES {
                let snapshots = std::mem::take(&mut snapshots);
                replica.propose(&Command::AddSnapshots { segment: start, snapshots, last: false }).await?;
                bytes = 0;
            }
        }
        replica.propose(&Command::AddSnapshots { segment: start, snapshots, last: true }).await?;
    }
    Ok(())
}

async fn fetch_snapshots(
    files: Files,
    segment: Segment,
    directory: &Follower,
) -> anyhow::Result<BTreeMap<SnapshotId, Snapshot>> {
    let stored = Arc::new((files, segment));
    let named = stored.clone();
    let (mut found, mut heads) = (BTreeMap::new(), BTreeMap::new());
    let mut anchors = HashMap::<Hash, Arc<Anchors>>::default();
    for id in spawn_blocking(move || named_in(&named.0, &named.1)).await?? {
        if heads.last_key_value().is_none_or(|(last, _)| *last < id.number) {
            // Deltas bring many heads at once, without each one's anchors.
            let deltas = directory.deltas(id.number).await?;
            heads = deltas.into_iter().map(|delta| (delta.head.head.number, delta.head)).collect();
        }
        let Some(&signed) = heads.get(&id.number) else { continue };
        if !anchors.contains_key(&signed.head.anchors_root)
            && let Some((_, fetched)) = directory.snapshot(id.number).await?
        {
            anchors.insert(fetched.root(), fetched);
        }
        found.extend(anchors.get(&signed.head.anchors_root).map(|anchors| (id, (signed, anchors.clone()))));
    }
    Ok(spawn_blocking(move || drop_impostors(&stored.0, &stored.1, found)).await??)
}

fn named_in(files: &Files, segment: &Segment) -> io::Result<BTreeSet<SnapshotId>> {
    let mut named = BTreeSet::new();
    Records::new(files, segment).scan(segment.leaves.start, |_, stored| {
        named.extend(stored.body.claims().iter().map(|claim| claim.snapshot));
        Ok(())
    })?;
    Ok(named)
}

/// A directory that an old release restored has used some numbers twice. A snapshot under which a claim gets another
/// verdict is not the one that the claim named.
pub fn drop_impostors(
    files: &Files,
    segment: &Segment,
    mut found: BTreeMap<SnapshotId, Snapshot>,
) -> io::Result<BTreeMap<SnapshotId, Snapshot>> {
    let (dictionary, circuits) = (Dictionaries::default().get(files, segment)?, Circuits::default());
    Records::new(files, segment).scan(segment.leaves.start, |_, stored| {
        let circuit = match circuits.get(&dictionary.hash(stored.context)?) {
            Some(circuit) => circuit,
            None => circuits.add(&dictionary.context(stored.context)?).map_err(io::Error::other)?,
        };
        for (claim, verdict) in stored.body.claims().iter().zip(stored.verdicts.iter().copied()) {
            let differs = |(_, anchors): &Snapshot| circuit.recheck(claim, verdict, |key| anchors.get(key)).is_err();
            if found.get(&claim.snapshot).is_some_and(differs) {
                found.remove(&claim.snapshot);
            }
        }
        Ok(())
    })?;
    Ok(found)
}
