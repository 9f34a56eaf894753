//! Keeping each disk's reserve for elections, and for the commands that free room.
//!
//! A follower that has only its reserve left falls behind, unless the group needs it. The leader then holds back.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::Unavailable;
use crate::member::Member;
use crate::state::Raft;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// A follower that misses a question or two still counts.
const ANSWER_LASTS: Duration = Duration::from_secs(3);
const FREE_EVERY: Duration = Duration::from_secs(3);

impl Member {
    pub async fn watch_room(&self, raft: &Raft) {
        let mut answers = BTreeMap::new();
        loop {
            let (leads, is_nearly_full) = (self.leads(raft), self.disk.is_nearly_full());
            let (voters, reports) = if leads || is_nearly_full { self.ask_voters().await } else { (0, Vec::new()) };
            answers.extend(reports.into_iter().map(|(report, peer)| (peer.key, (report, Instant::now()))));
            answers.retain(|_, (_, at)| at.elapsed() < ANSWER_LASTS);
            let with_room = answers.values().filter(|(report, _)| report.takes_commands).count();
            let is_short = with_room < answers.len() && 2 * (1 + with_room) <= voters;
            self.fitness.followers_lack_room.store(leads && is_short, Relaxed);
            let fit = answers.values().filter(|(report, _)| report.is_fit).count();
            self.must_use_reserve.store(is_nearly_full && 2 * fit <= voters, Relaxed);
            sleep(ASK_EVERY).await;
        }
    }

    /// As follower.
    pub fn may_take_more(&self) -> Result<(), Unavailable> {
        (!self.disk.is_nearly_full() || self.must_use_reserve.load(Relaxed)).then_some(()).ok_or(Unavailable::DiskFull)
    }

    /// While the disk is nearly full, deletes the files that the group has removed, without waiting for that command.
    ///
    /// If an earlier command needs one, this replica [skips](crate::skipping) it, as for damage.
    pub async fn free_room(&self) {
        loop {
            sleep(FREE_EVERY).await;
            let Some(epoch) = self.roll.epoch().filter(|_| self.disk.is_nearly_full()) else { continue };
            let (saves, own) = (self.saves_of_others(epoch).await, self.state.saved());
            let later = saves.iter().filter(|(_, save)| save.epoch() == own.epoch() && save.applied > own.applied);
            let is_removed = |name: &&String| {
                later.clone().any(|(_, save)| save.removed.contains_key(*name) && !save.files.contains_key(*name))
            };
            let paths = Vec::from_iter(own.files.keys().filter(is_removed).map(|name| self.disk.files().join(name)));
            let _ = spawn_blocking(move || paths.iter().for_each(|path| _ = fs::remove_file(path))).await;
        }
    }
}
