//! How long the audit of one story takes as a log grows.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use alibi_records::receipts::Day;
use anyhow::ensure;
use rustix::fs::{Advice, fadvise};

use crate::drive::{Load, drive};
use crate::shard::Shard;
use crate::workload::{self, Mix};
use crate::{Settings, log, refill};

const STORY_RECEIPTS: usize = 10_000;
/// The other stories' runs come round again after so many receipts, which is too late to be taken for retries.
const ROUND: usize = 3_000_000;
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

    println!(
        "Seconds to audit {STORY_RECEIPTS} receipts. Cold means that none of the log is in the page cache, or the replica's.\n"
    );
    println!(
        "| Receipts | Saved/s | GB | On the disk | At most | MB of memory | Cold | Warm | Cold, with dates | Warm, with dates | MB after audits |"
    );
    println!("{}|", "|---".repeat(11));
    let first_day = Day::of(SystemTime::now());
    let (mut others, mut saved, mut told) = (others.iter().cycle(), 0, vec![0; sizes.len()]);
    for &size in sizes {
        let (began, before, mut most_bytes) = (Instant::now(), saved, 0);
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
            drive(&[], Load::Writers(log::WRITERS), writes.by_ref().take(ROUND / 4)).await?;
            most_bytes = shard.stored_bytes().await?.max(most_bytes);
        }
        drop(writes);
        shard.dropped_bytes(settings).await?;
        let rate = (saved - before) as f64 / began.elapsed().as_secs_f64();
        let memory = |shard: &Shard| shard.rig.logs[&(0, 0)].resident_bytes().map(|bytes| bytes / 1_000_000);
        let saving_mb = memory(&shard)?;
        let held = shard.receipts().await?;
        ensure!(held == saved as u64, "{saved} receipts were saved, and the log holds {held}");
        tokio::time::sleep(SETTLING).await;
        let (story, from, to) = (format!("in-{size}"), first_day.to_string(), Day::of(SystemTime::now()).to_string());
        let mut columns = Vec::new();
        for options in [&["--story", &story][..], &["--story", &story, "--from", &from, "--to", &to]] {
            let (mut cold, mut warm) = (Vec::new(), Vec::new());
            for _ in 0..settings.repeats {
                shard.rig.logs.clear();
                shard.rig.start_log(0, 0)?;
                shard.rig.leader(0).await?;
                uncache(shard.rig.path());
                cold.push(time_audit(&shard, options)?);
                warm.push(time_audit(&shard, options)?);
            }
            columns.extend([cold.join(", "), warm.join(", ")]);
        }
        let (dropped, stored) = (shard.dropped_bytes(settings).await?, shard.stored_bytes().await?);
        let sizes =
            [dropped + stored, stored, most_bytes].map(|bytes| format!("{:.2}", bytes as f64 / 1e9)).join(" | ");
        println!("| {saved} | {rate:.0} | {sizes} | {saving_mb} | {} | {} |", columns.join(" | "), memory(&shard)?);
    }
    if let Some(address) = settings.refill {
        refill::measure(&shard, address, others).await?;
    }
    if settings.keep {
        println!("The homes are kept in {}", shard.rig.keep().display());
    }
    Ok(())
}

fn time_audit(shard: &Shard, options: &[&str]) -> anyhow::Result<String> {
    let (start, report) = (Instant::now(), shard.audit(options)?);
    ensure!(report["proved"] == STORY_RECEIPTS && report["faults"]["gap"].is_null(), "the audit says {report}");
    Ok(format!("{:.2}", start.elapsed().as_secs_f64()))
}

fn uncache(folder: &Path) {
    for path in folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()) {
        if let Some(Ok(file)) = path.is_file().then(|| File::open(&path)) {
            let _only_advice = fadvise(file, 0, None, Advice::DontNeed);
        }
        uncache(&path);
    }
}
