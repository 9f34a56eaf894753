//! A shard's handover of its attempts to the first set of several witnesses.
//!
//! A lone witness may have gone back, and those that join it copy its gaps. No witness can tell, so each shard notes all its
//! attempts again, and then notes that it has. It reads them once such a set is in force. An opening is committed before it is
//! noted, so that read has every attempt that only the lone witness was told of. A set never shrinks, so once is enough.
//!
//! A set that was founded anew gets no handover. Nothing seals the set before it, so a replica may still note attempts there.

use std::sync::Arc;
use std::time::Duration;

use alibi_records::receipts::{ItemMark, SessionId};
use alibi_records::witness::WitnessSet;
use alibi_replica::{Witnesses, Writer};
use anyhow::ensure;
use tokio::task::spawn_blocking;

use crate::reading::Reading;
use crate::store::items;

/// The witnesses keep the handovers as attempts at this mark. An item's mark is a hash, so none is the same.
pub const HANDOVERS: ItemMark = ItemMark([0; 16]);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const WITNESS_TIME: Duration = Duration::from_secs(20);
/// Each may cost a witness one synced write.
const ATTEMPTS_A_NOTE: usize = 32;

pub fn handover_of(shard: u16) -> SessionId {
    SessionId(u128::from(shard).to_le_bytes())
}

/// Whether a set keeps all that is noted from now on, although one witness goes back.
pub fn is_lasting(set: &WitnessSet) -> bool {
    set.members.len() > 1 && set.founded.is_none()
}

/// Ends once this replica has led, and has seen the handover done.
pub async fn hand_over(log: Arc<Reading>, witnesses: Witnesses, writer: Writer) {
    loop {
        if log.replica.leading().is_ok() && is_lasting(&witnesses.set()) {
            match try_handing_over(&log, &witnesses, &writer).await {
                Ok(()) => return tracing::info!("the witnesses have all of this shard's attempts"),
                Err(why) => tracing::debug!("cannot give the witnesses this shard's attempts yet: {why:#}"),
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn try_handing_over(log: &Reading, witnesses: &Witnesses, writer: &Writer) -> anyhow::Result<()> {
    let (in_force, done) = witnesses.attempts_at(HANDOVERS, WITNESS_TIME).await?;
    ensure!(is_lasting(&in_force), "the new witnesses have not joined");
    if done.contains(&handover_of(log.shard)) {
        return Ok(());
    }
    let files = log.replica.read_witnessed(|log| log.files().clone()).await?;
    for offset in items::reads(&files) {
        let files = files.clone();
        for some in spawn_blocking(move || items::attempts(&files, offset)).await??.chunks(ATTEMPTS_A_NOTE) {
            writer.note(some.to_vec(), WITNESS_TIME).await?;
        }
    }
    Ok(writer.note(vec![(HANDOVERS, handover_of(log.shard))], WITNESS_TIME).await?)
}
