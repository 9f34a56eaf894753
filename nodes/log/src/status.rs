//! Counters for the operator. None says anything of one reporter.

use std::collections::BTreeMap;

use alibi_proof::{Reason, Verdict};
use alibi_records::receipts::{Body, NotSaved, Record};
use metrics::{counter, gauge};
use serde::{Deserialize, Serialize};

/// All that a shard has ever saved, pruned or not. Every replica has the same.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub runs: u64,
    pub proved: u64,
    pub unproved: BTreeMap<Reason, u64>,
    pub closed_sessions: u64,
    /// Runs that came again and were answered without being stored again.
    pub retries: u64,
}

impl Totals {
    pub fn receipts(&self) -> u64 {
        self.proved + self.unproved.values().sum::<u64>()
    }

    pub(crate) fn add(&mut self, Self { runs, proved, unproved, closed_sessions, retries }: Self) {
        self.runs += runs;
        self.proved += proved;
        unproved.into_iter().for_each(|(reason, count)| *self.unproved.entry(reason).or_default() += count);
        self.closed_sessions += closed_sessions;
        self.retries += retries;
    }

    pub(crate) fn count(&mut self, record: &Record) {
        self.runs += 1;
        self.closed_sessions += u64::from(matches!(record.run.body, Body::Close { .. }));
        for verdict in &record.verdicts {
            match verdict {
                Verdict::Proved { .. } => self.proved += 1,
                Verdict::Unproved(reason) => *self.unproved.entry(*reason).or_default() += 1,
            }
        }
    }
}

/// One replica's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub shard: u16,
    pub totals: Totals,
    /// The size of its records, contexts and tree.
    pub stored_bytes: u64,
    /// The runs that this replica has turned away since it started.
    pub not_saved: BTreeMap<NotSaved, u64>,
    /// Whether it has lost receipts since its last restore.
    pub has_gone_back: bool,
    /// Whether it was restored, and has yet to take back what its archive has.
    pub is_resuming: bool,
}

impl Status {
    pub(crate) fn publish(&self) {
        let Totals { runs, proved, unproved, closed_sessions, retries } = &self.totals;
        counter!("alibi_receipts_total", "verdict" => "proved", "reason" => "").absolute(*proved);
        for reason in Reason::ALL {
            let count = unproved.get(reason).unwrap_or(&0);
            counter!("alibi_receipts_total", "verdict" => "unproved", "reason" => reason.name()).absolute(*count);
        }
        counter!("alibi_log_runs_total").absolute(*runs);
        counter!("alibi_log_retries_total").absolute(*retries);
        counter!("alibi_log_closed_sessions_total").absolute(*closed_sessions);
        for (why, count) in &self.not_saved {
            counter!("alibi_log_not_saved_total", "cause" => format!("{why:?}")).absolute(*count);
        }
        gauge!("alibi_log_stored_bytes").set(self.stored_bytes as f64);
    }
}
