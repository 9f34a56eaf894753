//! Going on from one state after an upgrade that changes what commands do.
//!
//! Replicas save at different points. One that applied an earlier release's command by the new rules would part for good
//! from one that had saved its effect by the old. So the voter with the latest such save declares it the start of the
//! new [`RULES`], and every other replica takes a save of those rules before it applies anything.
//!
//! If that voter cannot write, the next that can copies its save and declares that. Either way it is the latest save.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_records::witness::Held;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::epoch::Within;
use crate::member::Member;
use crate::recovery::{ASK_AGAIN, ASK_TIMEOUT};
use crate::report::Ask;
use crate::skipping::LastSave;
use crate::store::manifest::{Manifest, RULES};
use crate::transfer::Copy;
use crate::{Epoch, Phase};

const SAVE_TIMEOUT: Duration = Duration::from_secs(60);

impl Member {
    /// Returns once the last save, if there is one, is of the present rules. Raft must not be running.
    pub async fn settle(&self, epoch: Epoch) {
        while self.state.saved().is_of_other_rules() {
            if let Err(error) = self.try_settling(epoch).await {
                tracing::warn!(%error, "cannot take the save from which the upgraded group goes on; trying again");
                tokio::time::sleep(ASK_TIMEOUT).await;
            }
            tokio::time::sleep(ASK_AGAIN).await;
        }
    }

    async fn try_settling(&self, epoch: Epoch) -> io::Result<()> {
        let (own, key) = (self.state.saved(), self.node.peer().key);
        let ask = async |peer| (peer, self.node.call(peer, &Ask, ASK_TIMEOUT).await);
        let mut answers: FuturesUnordered<_> = self.roll.others().into_iter().map(ask).collect();
        // Those that declare nothing before this one does, and the latest save of those that cannot write.
        let (mut yielding, mut latest, mut reports) = (Vec::new(), None, Vec::new());
        while let Some((peer, answer)) = answers.next().await {
            let Ok(report) = answer else { continue };
            self.roll.hear(&report);
            let saved = report.saved.filter(|_| report.epoch == Some(epoch));
            if saved.is_none() || report.rules != RULES && (saved, Reverse(peer.key)) < (own.applied, Reverse(key)) {
                yielding.push(peer.key);
            } else if report.rules != RULES && !report.takes_commands {
                yielding.push(peer.key);
                latest = latest.max(Some((saved, Reverse(peer.key), peer)));
            } else if report.rules == RULES && saved >= own.applied {
                return self.skip_to(peer, self.save_of(peer, epoch).await?).await;
            }
            reports.push(report);
        }
        let mine = self.report();
        let held = self.roll.sighting().and_then(|it| it.held).filter(|held| held.epoch == epoch);
        let reports = Vec::from_iter(reports.iter().chain([&mine]));
        let voters = self.roll.electorate(&held.unwrap_or(Held { epoch, ..Held::default() }), &reports).voters;
        let waiting_for =
            Vec::from_iter(voters.iter().filter(|it| it.key != key && !yielding.contains(&it.key)).copied());
        if !waiting_for.is_empty() || voters.iter().all(|voter| voter.key != key) {
            self.roll.set_phase(Phase::Recovering { waiting_for });
            return Ok(());
        }
        let (receiving, mut save) = (self.state.receiving().await, own.clone());
        if let Some((reported, _, from)) = latest {
            save = self.save_of(from, epoch).await?;
            if save.applied != reported {
                return Ok(());
            }
            Copy { node: &self.node, from, disk: &self.disk, save: &save }.files(&own).await?;
        }
        tracing::info!("the upgraded group goes on from this replica's save");
        self.adopt(Arc::new(Manifest { rules: RULES, ..Manifest::clone(&save) }), receiving).await
    }

    async fn save_of(&self, from: Peer, epoch: Epoch) -> io::Result<Arc<Manifest>> {
        self.node.call(from, &Within(epoch, LastSave), SAVE_TIMEOUT).await.map_err(io::Error::other)
    }
}
