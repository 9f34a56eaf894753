//! What a shard's leader does in the background: it gives old segments the snapshots that their claims name.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Hash;
use alibi_directory::Follower;
use alibi_records::receipts::Circuits;
use alibi_records::snapshot::{Anchors, SnapshotId};
use alibi_replica::{Files, Replica};
use foldhash::HashMap;
use tokio::task::spawn_blocking;

use crate::machine::{Command, Log};
use crate::store::{Dictionaries, Naming, Records, Segment, Snapshot, Snapshots};

const PAUSE: Duration = Duration::from_millis(250);
/// A command is sent once it has this much, so that it holds no receipt up for long.
const COMMAND_BYTES: usize = 1 << 20;

pub async fn run(replica: Replica<Log>, directory: Follower) {
    loop {
        tokio::time::sleep(PAUSE).await;
        if replica.leading().is_ok()
            && let Err(why) = catch_up(&replica, &directory).await
        {
            tracing::warn!(%why, "cannot copy old snapshots from the directory yet");
        }
    }
}

/// The newest go first, since editors most often read them.
async fn catch_up(replica: &Replica<Log>, directory: &Follower) -> anyhow::Result<()> {
    let lacking =
        |log: &Log| log.segments().iter().rfind(|it| it.naming == Naming::Lacking && it.pruned.is_none()).cloned();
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
fn drop_impostors(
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
