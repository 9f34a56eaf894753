//! Asking after older items, which a command does beside its own work. A bureau that is down must not hold that up.

use std::path::PathBuf;
use std::time::Duration;

use alibi_base::Hash;
use alibi_client::{Bureaus, Client, Profile, Reporter};
use alibi_newsroom::transfer::Line;

use super::running;

/// A bureau has this long to answer, or so many times as long as the command's own took.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_TIMES: u32 = 3;
/// One that has not is left alone for this long.
const LEFT_FOR: Duration = Duration::from_secs(120);
const CLOSE_PATIENCE: Duration = Duration::from_secs(1);
const LATE: &str = "it is slow to answer, or down; `alibi outbox` waits longer";

/// Connects for such an errand, after the command's own connection `took` so long.
pub async fn connect(reporter: &Reporter, profile: Profile, took: Duration) -> anyhow::Result<Line> {
    // An item that waits is worth any wait, and among several bureaus the client finds one that answers.
    let note = (profile.item.is_none() && profile.bureaus.is_one()).then(|| note_of(reporter, &profile.bureaus));
    let age = note.as_ref().and_then(|note| note.metadata().and_then(|it| it.modified()).ok()?.elapsed().ok());
    anyhow::ensure!(age.is_none_or(|age| age > LEFT_FOR), LATE);
    let (client, patience) = (Client::start(reporter, profile)?, LEAST_PATIENCE.max(PATIENCE_TIMES * took));
    if let Some(note) = note
        && tokio::time::timeout(patience, client.ready()).await.is_err()
    {
        // Losing it costs only another wait.
        std::fs::write(note, b"\n").ok();
        client.close(CLOSE_PATIENCE).await.ok();
        anyhow::bail!(LATE);
    }
    Ok(running::reach(client).await?.0)
}

fn note_of(reporter: &Reporter, bureau: &Bureaus) -> PathBuf {
    reporter.home.path().join(format!("outbox/late-{:.16}", Hash::of("alibi late bureau", &bureau.to_string())))
}
