//! What a replica says of itself, for the operator and for metrics.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alibi_base::Peer;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{Instant, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::member::Member;
use crate::state::Raft;
use crate::{Epoch, Examined, Phase, raft};

/// A group counts as having its majority if it showed one this recently.
const RECENTLY: Duration = Duration::from_secs(1);

/// Positions in the log are counts of entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub phase: Phase,
    pub term: u64,
    pub leader: Option<Peer>,
    /// Whether a majority has just answered this replica as leader, or a leader has just reached it.
    pub has_quorum: bool,
    pub voters: Vec<Peer>,
    /// Nodes that are being filled before they get a vote.
    pub joining: Vec<Peer>,
    pub logged: u64,
    pub applied: u64,
    pub saved: u64,
    /// The size of the machine's files.
    pub stored_bytes: u64,
    pub free_bytes: u64,
    /// False while the disk is nearly full, or a write is failing or hung.
    pub takes_commands: bool,
    /// False while reads fail or hang, or the machine cannot apply a command.
    pub reads: bool,
    /// Whether its service cannot reach something that it needs to lead.
    pub cut_off: bool,
    /// Whether a quorum of the witnesses answered when it last asked.
    pub reaches_witnesses: bool,
    /// Reads since the start that met damage which another replica then repaired.
    pub repaired_reads: u64,
    /// Reads since the start that met damage which no replica could repair.
    pub failed_reads: u64,
    /// Terms and positions compare only within one. `None` for an empty disk.
    pub epoch: Option<Epoch>,
    /// Its wall clock.
    pub clock: Duration,
}

impl Status {
    pub(crate) fn waiting(disk: &Examined) -> Self {
        Self {
            phase: Phase::Waiting,
            term: disk.term,
            leader: None,
            has_quorum: false,
            voters: Vec::new(),
            joining: Vec::new(),
            logged: disk.entries,
            applied: disk.saved,
            saved: disk.saved,
            stored_bytes: disk.stored_bytes,
            free_bytes: disk.free_bytes,
            takes_commands: true,
            reads: true,
            cut_off: false,
            reaches_witnesses: true,
            repaired_reads: 0,
            failed_reads: 0,
            epoch: Some(disk.epoch),
            clock: alibi_net::clock::wall(),
        }
    }
}

impl Member {
    pub async fn publish_metrics(&self) {
        loop {
            let status = self.status();
            let flag = |set: bool| u64::from(set);
            for (name, value) in [
                ("alibi_replica_term", status.term),
                ("alibi_replica_leader", flag(status.phase == Phase::Leading)),
                ("alibi_replica_quorum", flag(status.has_quorum)),
                ("alibi_replica_caught_up", flag(self.is_caught_up())),
                ("alibi_replica_logged_index", status.logged),
                ("alibi_replica_applied_index", status.applied),
                ("alibi_replica_disk_bytes", status.stored_bytes),
                ("alibi_replica_disk_free_bytes", status.free_bytes),
                ("alibi_replica_takes_commands", flag(status.takes_commands)),
                ("alibi_replica_reads", flag(status.reads)),
                ("alibi_replica_cut_off", flag(status.cut_off)),
                ("alibi_replica_witnesses", flag(status.reaches_witnesses)),
                ("alibi_replica_repaired_reads", status.repaired_reads),
                ("alibi_replica_failed_reads", status.failed_reads),
            ] {
                metrics::gauge!(name).set(value as f64);
            }
            let group = self.register.group().to_string();
            metrics::gauge!("alibi_replica_voters", "group" => group).set(status.voters.len() as f64);
            alibi_rpc::next_beat(RECENTLY).await;
        }
    }

    /// Raft's own word stays as it was for as long as a later term cannot be written down.
    pub fn leads(&self, raft: &Raft) -> bool {
        let heard_of = self.wal.suffix().term();
        raft.is_leader() && raft.server_metrics().borrow_watched().vote.leader_id.term >= heard_of
    }

    pub fn status(&self) -> Status {
        let report = self.report();
        let is_current = self.leadership.borrow().term >= report.term;
        let (phase, has_quorum) = match self.raft() {
            Err(_) => (self.roll.phase(), false),
            Ok(_) if !self.is_caught_up() => (Phase::CatchingUp, false),
            Ok(raft) if self.leads(&raft) => {
                let acknowledged = raft.metrics().borrow_watched().last_quorum_acked;
                let is_alone = raft::voters(&report.committed).count() == 1;
                (Phase::Leading, is_alone || acknowledged.is_some_and(|at| at.into_inner().elapsed() < RECENTLY))
            }
            Ok(_) => (Phase::Following, self.heard.lock().elapsed() < RECENTLY),
        };
        let voters: Vec<_> = raft::voters(&report.committed).collect();
        let (repaired_reads, failed_reads) = self.files.damaged_reads();
        Status {
            phase,
            term: report.term,
            leader: self.leader().filter(|_| is_current),
            has_quorum,
            joining: raft::nodes(&report.newest).filter(|peer| !voters.contains(peer)).collect(),
            voters,
            logged: report.last.next_index(),
            applied: *self.state.applied().borrow(),
            saved: self.state.saved().applied.next_index(),
            stored_bytes: self.files.stored_bytes(),
            free_bytes: self.disk.free_bytes(),
            takes_commands: report.takes_commands,
            reads: self.disk.is_reading() && !self.state.is_stuck(),
            cut_off: self.fitness.cut_off.load(Relaxed),
            reaches_witnesses: report.reaches_witnesses,
            repaired_reads,
            failed_reads,
            epoch: report.epoch,
            clock: alibi_net::clock::wall(),
        }
    }
}
