//! Holding the log to what its witnesses remember.

use alibi_log::calls::{Consistency, Refusal};
use alibi_log::{Head, Loss, Shards};
use alibi_records::Network;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::witness::GroupName;
use anyhow::{Context, ensure};

use crate::pages::Pinned;

/// Fails unless a shard is at its register's epoch, and extends every head that a witness reported for that.
pub async fn check(shards: &Shards, network: &Network, now: &Pinned) -> anyhow::Result<()> {
    let (Some(held), shard) = (shards.register(now.shard), now.shard) else { return Ok(()) };
    ensure!(
        now.checkpoint.is_of(held.epoch),
        "log shard {shard} is not at the epoch that its witnesses gave, {}: if it was restored just now, audit again",
        held.epoch
    );
    for head in held.heads() {
        let Head { tree, whole_tiles, .. } =
            Head::decode(head).context("a witness holds a head that cannot be read")?;
        ensure!(
            extends(shards, network, now, tree, whole_tiles).await?,
            "log shard {shard} has lost or rewritten records: a witness saw {} with root {:.16}, and its {} now do not \
             start with those",
            tree.size,
            tree.root,
            now.tree.size
        );
    }
    Ok(())
}

/// Fails unless the witnesses have come to hold as much as each checkpoint.
///
/// A shard signs only what its own witnesses hold. If these do not, it answers to others, and [`check`] shows nothing.
pub async fn check_held(shards: &Shards, pinned: &[Pinned]) -> anyhow::Result<()> {
    let registers = shards.registers_now().await?;
    for Pinned { shard, checkpoint, tree } in pinned {
        let held = registers.get(&GroupName::Shard(*shard)).filter(|held| checkpoint.is_of(held.epoch));
        ensure!(
            held.is_some_and(|held| held.heads().filter_map(Head::decode).any(|head| head.tree.size >= tree.size)),
            "log shard {shard} has signed a checkpoint that its witnesses hold nothing of: if it was restored just now, \
             audit again, or else have the operator run `alibi status`"
        );
    }
    Ok(())
}

/// The days of which only a lost set of witnesses knew.
pub fn forgotten(shards: &Shards) -> Option<Loss> {
    Some(Loss { from: None, to: shards.witnesses.founded_on()? })
}

pub async fn extends(
    shards: &Shards,
    network: &Network,
    now: &Pinned,
    before: TreeHead,
    whole_tiles: TreeHead,
) -> anyhow::Result<bool> {
    let prove = async |old: TreeHead| {
        let (_, proof) = shards.read(now.shard, &Consistency { old: old.size, new: now.tree.size }).await?;
        anyhow::Ok(now.tree.extends(&old, &proof))
    };
    if before.size > now.tree.size {
        return Ok(false);
    }
    let proved = prove(before).await;
    match proved.as_ref().err().and_then(anyhow::Error::downcast_ref) {
        Some(Refusal::Pruned(record))
            if record.is_signed(network)
                && record.pruned.shard == now.shard
                && record.pruned.leaves.contains(&whole_tiles.size) =>
        {
            prove(whole_tiles).await
        }
        _ => proved,
    }
}
