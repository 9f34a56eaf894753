//! The checkpoints that an editor has seen. A log that rewrote its history cannot prove that it extends them.

use std::path::{Path, PathBuf};

use alibi_base::{Home, files};
use alibi_log::calls::Consistency;
use alibi_log::{Pinned, Shards, TILE_LEAVES, is_archived};
use alibi_records::Network;
use alibi_records::receipts::Checkpoint;
use alibi_records::receipts::tree::TreeHead;
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;

/// What the file held as an audit began. It must be read before the log is first asked anything, or another audit could
/// remember a later moment, which this one's would not extend.
pub struct Memory {
    path: PathBuf,
    seen: Vec<(u16, Seen)>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    format: u32,
    /// By shard.
    seen: Vec<Seen>,
    /// Those that `seen` is not known to extend: their last tile was in an archive that was down, or their audits ran beside
    /// its own. Later audits check them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unchecked: Vec<Unchecked>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    shard: u16,
    seen: Seen,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Seen {
    /// Kept as the log signed it, so that it is evidence against the log.
    checkpoint: Checkpoint,
    /// The same tree up to its last whole tile. Once the leaves after that are pruned, no more can be proved.
    whole_tiles: TreeHead,
}

impl Memory {
    pub fn of(home: &Home) -> anyhow::Result<Self> {
        let path = home.data().join("checkpoints.toml");
        std::fs::create_dir_all(home.data()).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { seen: read(&path)?, path })
    }

    /// Says how the log fails to extend what the file remembers. If it does not fail, the file moves on.
    pub(crate) async fn check_and_update(
        self,
        shards: &Shards,
        network: &Network,
        now: &[Pinned],
    ) -> anyhow::Result<Vec<String>> {
        let path = &self.path;
        let (mut rewritten, mut checked) = (Vec::new(), Vec::new());
        for (shard, seen) in self.seen {
            let before = seen.checkpoint.verify(network, shard).map_err(|why| files::blame(path, why))?;
            let Some(now) = now.get(usize::from(shard)) else {
                rewritten.push(format!("shard {shard} had {} records, and is gone", before.size));
                continue;
            };
            let whole_tiles = seen.whole_tiles;
            let has_grown = match shards.extends(now, before, whole_tiles).await {
                Err(why) if is_archived(&why) => shards.extends(now, whole_tiles, whole_tiles).await?,
                other => {
                    checked.push((shard, seen));
                    other?
                }
            };
            if !has_grown {
                rewritten.push(format!(
                    "shard {shard} had {} records with root {:.16}, and its {} now, with root {:.16}, do not start with \
                     those",
                    before.size, before.root, now.tree.size, now.tree.root
                ));
            }
        }
        if rewritten.is_empty() {
            let mut seen = Vec::new();
            for Pinned { shard, checkpoint, tree } in now {
                let size = tree.size - tree.size % TILE_LEAVES;
                let (root, proof) = shards.read(*shard, &Consistency { old: size, new: tree.size }).await?;
                let whole_tiles = TreeHead { size, root };
                ensure!(tree.extends(&whole_tiles, &proof), "log shard {shard} contradicts its own checkpoint");
                seen.push(Seen { checkpoint: checkpoint.clone(), whole_tiles });
            }
            // The lock is held for no call, so that any number of audits can run at once.
            let _turn = files::take_turn(&path.with_extension("lock"))?;
            let mut unchecked = read(path)?;
            unchecked.retain(|kept| !checked.contains(kept) && seen.get(usize::from(kept.0)) != Some(&kept.1));
            let unchecked = unchecked.into_iter().map(|(shard, seen)| Unchecked { shard, seen }).collect();
            files::write_toml(path, &Stored { format: FORMAT, seen, unchecked })
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(rewritten)
    }
}

fn read(path: &Path) -> anyhow::Result<Vec<(u16, Seen)>> {
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    match files::read_toml(path)? {
        Stored { format: FORMAT, seen, unchecked } => {
            Ok((0..).zip(seen).chain(unchecked.into_iter().map(|it| (it.shard, it.seen))).collect())
        }
        Stored { format, .. } => Err(files::blame(path, format!("format {format} is not {FORMAT}")).into()),
    }
}
