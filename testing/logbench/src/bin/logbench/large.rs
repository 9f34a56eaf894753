//! How long the audit of one story takes as a log grows.

use std::time::{Duration, Instant};

use anyhow::ensure;

use crate::drive::{Load, drive};
use crate::shard::Shard;
use crate::workload::{self, Mix};
use crate::{Settings, log};

const STORY_RECEIPTS: usize = 10_000;
/// The other stories' runs come round again after so many receipts, which is too late to be taken for retries.
const ROUND: usize = 2_000_000;
/// For the leader to index what it has just sealed.
const SETTLING: Duration = Duration::from_secs(5);

/// Fills one replica. At each size it audits a story that is spread evenly over all of the log so far.
pub async fn measure(settings: &Settings, sizes: &[usize]) -> anyhow::Result<()> {
    let mut shard = Shard::start(settings, settings.seed, 1).await?;
    let (world, listed) = (&shard.world, shard.listed());
    let others = tokio::task::block_in_place(|| workload::runs(world, &listed, Mix::Fenwater, ROUND));
    let story = |size| workload::story(world, &listed, &format!("in-{size}"), STORY_RECEIPTS);
    let stories: Vec<_> = sizes.iter().map(story).collect();
    shard.enrol(stories.iter().flatten().chain(&others)).await?;

    println!("| Receipts | GB | Seconds to audit {STORY_RECEIPTS} of them |\n|---|---|---|");
    let (mut others, mut saved, mut told) = (others.iter().cycle(), 0, vec![0; sizes.len()]);
    for &size in sizes {
        let next = || {
            let is_due =
                |&number: &usize| told[number] < STORY_RECEIPTS.min(1 + saved * STORY_RECEIPTS / sizes[number]);
            let run = match (0..sizes.len()).find(is_due) {
                Some(number) => {
                    told[number] += 1;
                    &stories[number][told[number] - 1]
                }
                None => others.next().filter(|_| saved < size)?,
            };
            saved += run.1.verdicts.len();
            Some(shard.write(run.clone()))
        };
        let mut writes = std::iter::from_fn(next).peekable();
        while writes.peek().is_some() {
            drive(&[], Load::Writers(log::WRITERS), writes.by_ref().take(ROUND)).await?;
        }
        tokio::time::sleep(SETTLING).await;
        let mut times = Vec::new();
        for _ in 0..settings.repeats {
            let (start, report) = (Instant::now(), shard.audit(&["--story", &format!("in-{size}")])?);
            ensure!(report["proved"] == STORY_RECEIPTS && report["faults"]["gap"].is_null(), "the audit says {report}");
            times.push(format!("{:.2}", start.elapsed().as_secs_f64()));
        }
        println!("| {saved} | {:.1} | {} |", shard.stored_bytes().await? as f64 / 1e9, times.join(", "));
    }
    if settings.keep {
        println!("The homes are kept in {}", shard.rig.keep().display());
    }
    Ok(())
}
