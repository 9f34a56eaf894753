//! What a replica does unasked: recover, catch up, save, purge and scrub.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_rpc::next_beat;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::async_runtime::watch::WatchReceiver;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::leadership::Leadership;
use crate::member::Member;
use crate::raft;
use crate::state::Raft;
use crate::store::blocks;
use crate::{Epoch, Phase, blocking};

const TICK: Duration = Duration::from_millis(100);
/// After this long with no leader, a replica that is behind its floor asks again: the entry there may be lost.
const LONELY: Duration = Duration::from_secs(2);
/// Old entries stay in memory through at least, and at most, this many later saves, unless their bytes run over first.
/// By bytes alone, a quiet group would grow for hours.
const KEEP_LEAST_SAVES: usize = 1;
const KEEP_MOST_SAVES: usize = 16;
/// Old entries go a few at a time, so that new ones take their room.
const PURGE_EVERY: Duration = Duration::from_millis(500);
/// The scrubber reads a chunk of about 1 MiB this often.
const SCRUB_STEP: Duration = Duration::from_millis(50);
/// The longest rest on a disk that fails reads, which goes on counting as failing only while they are tried.
const SCRUB_AGAIN: Duration = Duration::from_secs(10);

impl Member {
    /// Runs until it is dropped.
    pub async fn run(self: &Arc<Self>) {
        let take_part = async {
            let Err(error) = self.take_part().await;
            tracing::error!(%error, "the replica cannot go on");
            let _ = self.stop_raft().await;
            self.recall();
            self.roll.set_phase(Phase::Failed(error.to_string()));
        };
        side_by_side([
            take_part.boxed(),
            self.watch_register().boxed(),
            self.make_rounds().boxed(),
            self.bar_the_silent().boxed(),
            self.publish_metrics().boxed(),
        ])
        .await;
    }

    async fn take_part(self: &Arc<Self>) -> io::Result<Infallible> {
        let mut epoch = self.recover().await?;
        loop {
            let mut recalled = self.recalled.subscribe();
            let raft = &self.start_raft(epoch).await?;
            let work = side_by_side([
                self.publish_leadership(raft, epoch).boxed(),
                self.tick(raft).boxed(),
                self.measure_disk().boxed(),
                self.watch_room(raft).boxed(),
                self.catch_up().boxed(),
                self.hand_over_when_unfit(raft).boxed(),
                self.hand_over_when_unreachable(raft).boxed(),
                self.hand_over_when_slow(raft).boxed(),
                self.witness_unasked().boxed(),
                self.keep_pulse(raft).boxed(),
                self.remove_the_barred().boxed(),
                self.ask_when_lonely(epoch).boxed(),
                self.scrub().boxed(),
            ]);
            let later_save = tokio::select! {
                _ = work => None,
                _ = recalled.changed() => None,
                found = self.way_past(epoch) => Some(found),
                fatal = fatal_error(raft) => return Err(io::Error::other(format!("Raft has stopped: {fatal}"))),
            };
            self.stop_raft().await?;
            match later_save {
                Some((from, save)) => {
                    tracing::warn!("this replica cannot apply a command, so it takes a later save");
                    if let Err(error) = self.skip_to(from, save).await {
                        tracing::warn!(%error, "the copy failed, and will be tried again");
                    }
                }
                None => epoch = self.recover().await?,
            }
        }
    }

    async fn publish_leadership(&self, raft: &Raft, epoch: Epoch) {
        let mut metrics = raft.server_metrics();
        loop {
            let now = metrics.borrow_watched().clone();
            self.roll.learn(epoch, &now.committed_membership_config, &now.membership_config);
            let current = Leadership {
                term: now.vote.leader_id.term,
                leader: now.current_leader.and_then(|key| self.roll.member(&key)),
                members_index: now.committed_membership_config.log_id().map(|id| id.index),
                members: raft::voters(&now.committed_membership_config).collect(),
            };
            if *self.leadership.borrow() != current {
                let leader = current.leader.map(|leader| leader.address);
                tracing::info!(term = current.term, ?leader, voters = current.members.len(), "the group changed");
                self.leadership.send_replace(current);
            }
            if metrics.changed().await.is_err() {
                return;
            }
        }
    }

    /// Whatever else runs in this task, such as handing over the lead, must not wait for the disk.
    async fn measure_disk(&self) {
        loop {
            let disk = self.disk.clone();
            let _ = tokio::task::spawn_blocking(move || disk.measure()).await;
            next_beat(TICK).await;
        }
    }

    async fn tick(&self, raft: &Raft) {
        let (mut last_save, mut last_purge, mut saves) = (Instant::now(), Instant::now(), VecDeque::new());
        loop {
            // On slow disks, standing again after the usual timeout would cut every election short.
            let may_stand = self.may_stand() && !self.wal.is_election_syncing();
            if raft.runtime_config().is_elect_enabled() != may_stand {
                raft.runtime_config().elect(may_stand);
            }
            let (saved, unsaved) = (self.state.saved(), self.state.unsaved_bytes());
            let is_due = unsaved >= self.tuning.save_after_bytes
                || unsaved > 0 && last_save.elapsed() >= self.tuning.save_after
                // After a power loss, a group that had not saved a removal would wait for the removed peer.
                || self.state.members().log_id() != saved.members.log_id()
                || unsaved > 0 && self.files.has_removed_from(&saved);
            if is_due {
                last_save = Instant::now();
                let _ = raft.trigger().snapshot().await;
            }
            // Raft purges only what it knows a snapshot to cover.
            let snapshot = raft.metrics().borrow_watched().snapshot;
            let new_save = snapshot.map(|id| id.index).filter(|save| saves.front() != Some(save));
            if let Some(save) = new_save {
                saves.truncate(KEEP_MOST_SAVES);
                saves.push_front(save);
            }
            if new_save.is_some() || last_purge.elapsed() >= PURGE_EVERY {
                last_purge = Instant::now();
                if let Some(index) = self.purgeable(raft, &saves) {
                    let _ = raft.trigger().purge_log(index).await;
                }
            }
            next_beat(TICK).await;
        }
    }

    /// The newest saved entry that no follower needs, or that is too old to keep for one. `saves` has the newest first.
    fn purgeable(&self, raft: &Raft, saves: &VecDeque<u64>) -> Option<u64> {
        let followers = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let held_by_all = followers.values().map(|matched| matched.map(|id| id.index)).min().unwrap_or(Some(u64::MAX));
        let suffix = self.wal.suffix();
        let beyond =
            |bytes: u64, later_saves: usize| suffix.index_before_last(bytes).max(saves.get(later_saves).copied());
        let unneeded = beyond(self.tuning.keep_least_bytes, KEEP_LEAST_SAVES).min(held_by_all);
        let newest = unneeded.max(beyond(self.tuning.keep_most_bytes, KEEP_MOST_SAVES)).min(saves.front().copied());
        newest.filter(|&index| Some(index) > suffix.base().map(|id| id.index))
    }

    async fn ask_when_lonely(&self, epoch: Epoch) {
        loop {
            next_beat(LONELY / 2).await;
            if !self.may_stand()
                && self.heard.lock().elapsed() > LONELY
                && let Ok(survey) = timeout(LONELY, self.survey()).await
                && survey.epoch == epoch
            {
                self.lower_floor(&survey);
            }
        }
    }

    /// Reads everything saved, slowly. A read repairs what it finds damaged.
    ///
    /// A pass begins at each start, and takes the files in a random order, so frequent restarts starve none of them.
    async fn scrub(&self) {
        loop {
            let (saved, state) = (self.state.saved(), self.state.clone());
            if saved.applied.is_some() && matches!(blocking(move || state.scrub_manifest()).await, Ok(true)) {
                tracing::warn!("the manifest was damaged, and has been written again");
            }
            let mut files: Vec<_> = saved.files.iter().collect();
            files.shuffle(&mut rand::rng());
            for (name, extent) in files {
                self.scrub_file(name, extent.len).await;
            }
            let longest = if self.disk.is_reading() { Duration::MAX } else { SCRUB_AGAIN };
            sleep(self.tuning.scrub_pause.min(longest)).await;
        }
    }

    async fn scrub_file(&self, name: &str, len: u64) {
        for chunk in blocks::chunks(0..len) {
            let pause = SCRUB_STEP.mul_f64((chunk.end - chunk.start) as f64 / blocks::CHUNK as f64);
            let (files, name) = (self.files.clone(), name.to_owned());
            match blocking(move || files.piece(&name, chunk, true)).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return,
                Err(error) => tracing::error!(%error, "the scrubber cannot repair a file"),
                Ok(_) => {}
            }
            sleep(pause).await;
        }
    }
}

/// Runs chores in one task. Each wakes no other.
async fn side_by_side<const N: usize>(chores: [BoxFuture<'_, ()>; N]) {
    FuturesUnordered::from_iter(chores).collect().await
}

/// Returns once Raft has stopped by itself, for a panic or an error of storage.
async fn fatal_error(raft: &Raft) -> String {
    let mut metrics = raft.server_metrics();
    while metrics.changed().await.is_ok() {}
    // Any call then gives the reason.
    raft.is_initialized().await.map_or_else(|fatal| fatal.to_string(), |_| "it gives no reason".into())
}
