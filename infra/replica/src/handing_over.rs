//! Keeping the lead with a replica that can do the work.
//!
//! An unfit leader hands over, and an unfit candidate is refused its pre-votes, but only in favour of a fit replica.
//! Neither binds a vote, so this can cost time, but never safety.

use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::next_beat;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::Unavailable;
use crate::member::Member;
use crate::report::{Ask, Reaches, Report};
use crate::state::Raft;
use crate::store::watchdog::STALLED_AFTER;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const HAND_OVER_TIME: Duration = Duration::from_secs(2);
/// Replicas hold the same bytes, so their disks fill together. By this many looks the others have measured theirs too.
/// An heir that is about to find its own disk full could not write its first entry, and nobody could read.
const LOOKS_AT_A_FULL_DISK: u32 = 4;
const REACH_EVERY: Duration = Duration::from_secs(1);
/// One miss may be a pause of the leader's own.
const MOST_MISSES: u32 = 2;

impl Member {
    pub async fn hand_over_when_unfit(&self, raft: &Raft) {
        let mut full_looks = 0;
        loop {
            next_beat(LOOK_EVERY).await;
            full_looks = if self.disk.is_nearly_full() { LOOKS_AT_A_FULL_DISK.min(full_looks + 1) } else { 0 };
            if self.leads(raft)
                && !(1..LOOKS_AT_A_FULL_DISK).contains(&full_looks)
                && let (flaw, is_cut_off) = (self.fitness.flaw(), !self.roll.reaches_witnesses())
                && let Some(why) = flaw.or(is_cut_off.then_some("it cannot reach the witnesses"))
                && let Some(heir) = self.heir(flaw.is_none()).await
            {
                tracing::warn!(to = %heir.address, "this replica hands over the lead, since {why}");
                let _ = raft.trigger().transfer_leader(heir.key).await;
                sleep(HAND_OVER_TIME).await;
            }
        }
    }

    /// A leader's own calls may get their replies although its listed address leads nowhere. It then keeps its majority,
    /// and no caller can reach it by any way.
    pub async fn hand_over_when_unreachable(&self, raft: &Raft) {
        let mut misses = 0;
        loop {
            next_beat(REACH_EVERY).await;
            let (Some(own), true) = (self.roll.member(&self.roll.own), self.leads(raft)) else {
                misses = 0;
                continue;
            };
            let ask = async |peer| self.node.call(peer, &Reaches(own), 3 * REACH_EVERY).await.ok();
            let mut answers: FuturesUnordered<_> = self.roll.others().into_iter().map(ask).collect();
            let mut is_missed = false;
            while let Some(answer) = answers.next().await {
                is_missed = answer.map_or(is_missed, |reaches| !reaches);
                if answer == Some(true) {
                    break;
                }
            }
            misses = if is_missed { misses + 1 } else { 0 };
            if misses >= MOST_MISSES
                && let Some(heir) = self.heir(false).await
            {
                tracing::warn!(to = %heir.address, "this replica hands over the lead, since no other can call it");
                let _ = raft.trigger().transfer_leader(heir.key).await;
            }
        }
    }

    /// Gives up on a reader's work once another replica would do it sooner. Where all disks are slow, she keeps her place.
    pub async fn unless_reads_stall<T>(&self, work: impl Future<Output = T>) -> Result<T, Unavailable> {
        let is_better = |(report, _): &(Report, Peer)| report.is_fit && report.reads_promptly;
        let outdone = async {
            sleep(STALLED_AFTER).await;
            while !(self.disk.reads().is_stalled() && self.ask_voters().await.1.iter().any(is_better)) {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            done = self.disk.unless_reads_hang(work) => done,
            () = outdone => Err(Unavailable::DiskFull),
        }
    }

    /// How many voters there are, and the reports of those others that answer.
    pub async fn ask_voters(&self) -> (usize, Vec<(Report, Peer)>) {
        let voters = self.leadership.borrow().members.clone();
        let ask = async |peer: &Peer| Some((self.node.call(*peer, &Ask, ASK_TIMEOUT).await.ok()?, *peer));
        let others = voters.iter().filter(|peer| peer.key != self.node.peer().key);
        (voters.len(), join_all(others.map(ask)).await.into_iter().flatten().collect())
    }

    /// The fit voter with the longest log, if a majority's disks take commands. One that reaches the witnesses comes first.
    async fn heir(&self, must_reach_witnesses: bool) -> Option<Peer> {
        let (voters, reports) = self.ask_voters().await;
        let reports: Vec<_> = reports.into_iter().filter(|(report, _)| report.epoch == self.roll.epoch()).collect();
        let writing = reports.iter().filter(|(report, _)| report.takes_commands).count();
        let has_majority = 2 * (writing + usize::from(self.disk.takes_commands())) > voters;
        let fit =
            reports.iter().filter(|(report, _)| report.is_fit && (report.reaches_witnesses || !must_reach_witnesses));
        fit.map(|(report, peer)| (report.reaches_witnesses, report.last, *peer))
            .max()
            .map(|(.., peer)| peer)
            .filter(|_| has_majority)
    }
}
