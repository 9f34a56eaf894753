//! Whether the log is whole, by what its witnesses and the endpoints remember. Audits and certificates both rest on this.

use std::collections::BTreeSet;

use alibi_records::receipts::Checkpoint;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::witness::GroupName;
use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join_all};

use super::Shards;
use crate::calls::{Consistency, Latest, Losses, Refusal};
use crate::{Head, Loss};

const OTHERS_TIME: std::time::Duration = std::time::Duration::from_secs(15);

/// A shard's tree at the moment that a reader fixed for all her reads.
#[derive(Clone)]
pub struct Pinned {
    pub shard: u16,
    pub checkpoint: Checkpoint,
    pub tree: TreeHead,
}

impl Shards {
    /// Each shard's present tree. It fails unless that has all that the witnesses have seen of the shard.
    pub async fn pin(&self) -> anyhow::Result<Vec<Pinned>> {
        let pin = async |shard| {
            let checkpoint = self.latest(shard).await?;
            let tree = checkpoint.verify(&self.network, shard);
            let tree = tree.with_context(|| format!("log shard {shard} (is network.toml up to date?)"))?;
            let now = Pinned { shard, checkpoint, tree };
            self.check(&now).await.map(|()| now)
        };
        let pinned = try_join_all(self.numbers().map(pin)).await?;
        self.check_held(&pinned).await.map(|()| pinned)
    }

    /// A replica whose `network.toml` is damaged signs what nobody can check, so the others are then asked too.
    async fn latest(&self, shard: u16) -> anyhow::Result<Checkpoint> {
        let (first, is_sound) =
            (self.read(shard, &Latest).await?, |it: &Checkpoint| it.verify(&self.network, shard).is_ok());
        if is_sound(&first) {
            return Ok(first);
        }
        let ask = async |replica| self.node.call(replica, &Latest, OTHERS_TIME).await.ok()?.ok()?.ok().filter(is_sound);
        let others = join_all(self.shards[usize::from(shard)].0.members().into_iter().map(ask)).await;
        Ok(others.into_iter().flatten().next().unwrap_or(first))
    }

    /// Which of these days each shard may lack receipts of, and the bureaus that could not be asked about that.
    pub async fn losses(&self, days: Losses) -> anyhow::Result<(Vec<(u16, Loss)>, BTreeSet<String>)> {
        // Each may wait for an endpoint that is down.
        let replies = try_join_all(self.numbers().map(|shard| self.read(shard, &days))).await?;
        let (mut all, mut all_unheard) = (Vec::new(), BTreeSet::new());
        for (shard, (losses, unheard)) in self.numbers().zip(replies) {
            all.extend(losses.into_iter().map(|loss| (shard, loss)));
            all_unheard.extend(unheard);
        }
        Ok((all, all_unheard))
    }

    /// The days of which only a lost set of witnesses knew.
    pub fn forgotten(&self) -> Option<Loss> {
        Some(Loss { from: None, to: self.witnesses.founded_on()? })
    }

    pub async fn extends(&self, now: &Pinned, before: TreeHead, whole_tiles: TreeHead) -> anyhow::Result<bool> {
        let prove = async |old: TreeHead| {
            let (_, proof) = self.read(now.shard, &Consistency { old: old.size, new: now.tree.size }).await?;
            anyhow::Ok(now.tree.extends(&old, &proof))
        };
        if before.size > now.tree.size {
            return Ok(false);
        }
        let proved = prove(before).await;
        match proved.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            Some(Refusal::Pruned(record))
                if record.is_signed(&self.network)
                    && record.pruned.shard == now.shard
                    && record.pruned.leaves.contains(&whole_tiles.size) =>
            {
                prove(whole_tiles).await
            }
            _ => proved,
        }
    }

    /// Fails unless a shard is at its register's epoch, and extends every head that a witness reported for that.
    async fn check(&self, now: &Pinned) -> anyhow::Result<()> {
        let (Some(held), shard) = (self.register(now.shard), now.shard) else { return Ok(()) };
        ensure!(
            now.checkpoint.is_of(held.epoch),
            "log shard {shard} is not at the epoch that its witnesses gave, {}: if it was restored just now, audit again",
            held.epoch
        );
        for head in held.heads() {
            let Head { tree, whole_tiles, .. } =
                Head::decode(head).context("a witness holds a head that cannot be read")?;
            ensure!(
                self.extends(now, tree, whole_tiles).await?,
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
    /// A shard signs only what its own witnesses hold. If these do not, it answers to others, and [`Self::check`] shows nothing.
    async fn check_held(&self, pinned: &[Pinned]) -> anyhow::Result<()> {
        let registers = self.registers_now().await?;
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
}
