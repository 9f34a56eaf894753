//! Keeping the reserve of a majority's disks. A follower takes whatever it is sent, so the leader must hold back.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::state::Raft;
use crate::store::manifest::Manifest;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// A follower that misses a question or two still counts.
const ANSWER_LASTS: Duration = Duration::from_secs(3);
const FREE_EVERY: Duration = Duration::from_secs(3);

impl Member {
    pub async fn watch_room(&self, raft: &Raft) {
        let mut answers = BTreeMap::new();
        loop {
            let (voters, reports) = if self.leads(raft) { self.ask_voters().await } else { (0, Vec::new()) };
            answers.extend(reports.iter().map(|(report, peer)| (peer.key, (report.takes_commands, Instant::now()))));
            answers.retain(|_, (_, at)| at.elapsed() < ANSWER_LASTS);
            let with_room = answers.values().filter(|(has_room, _)| *has_room).count();
            let is_short = with_room < answers.len() && 2 * (1 + with_room) <= voters;
            self.fitness.followers_lack_room.store(is_short, Relaxed);
            sleep(ASK_EVERY).await;
        }
    }

    /// While writes fail for lack of room, deletes the files that the group has removed, since that command cannot come.
    ///
    /// If an earlier command needs one, this replica [skips](crate::skipping) it, as for damage.
    pub async fn free_room(&self) {
        loop {
            sleep(FREE_EVERY).await;
            let is_full = self.disk.is_nearly_full() && !self.disk.is_writing();
            let Some(epoch) = self.roll.epoch().filter(|_| is_full) else { continue };
            let (saves, own) = (self.saves_of_others(epoch).await, self.state.saved());
            let later = saves.iter().filter(|(_, save)| save.epoch() == own.epoch() && save.applied > own.applied);
            let Some((_, latest)) = later.max_by_key(|(_, save)| save.applied) else { continue };
            let names = worth_deleting(&own, latest, self.disk.free_bytes());
            let paths = Vec::from_iter(names.into_iter().map(|name| self.disk.files().join(name)));
            let _ = spawn_blocking(move || paths.iter().for_each(|path| _ = fs::remove_file(path))).await;
        }
    }
}

/// No restore can use the disk from then until it has caught up. So nothing goes unless that leaves room for all that it
/// lacks, both in the files and in the write-ahead log.
fn worth_deleting<'a>(own: &'a Manifest, later: &Manifest, free_bytes: u64) -> Vec<&'a String> {
    let is_removed = |name: &&String| later.removed.contains_key(*name) && !later.files.contains_key(*name);
    let held = |name: &String| own.files.get(name).map_or(0, |extent| extent.len);
    let removed = Vec::from_iter(own.files.keys().filter(is_removed));
    let lacking: u64 = later.files.iter().map(|(name, extent)| extent.len.saturating_sub(held(name))).sum();
    if free_bytes + removed.iter().copied().map(held).sum::<u64>() > 2 * lacking { removed } else { Vec::new() }
}
