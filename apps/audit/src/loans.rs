//! Waiting for the sessions that a reporter's app of release 0.7.0 keeps open between her commands.
//!
//! Such a session could send at any moment, so only its count shows that no receipt is missing. That count comes soon.

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, SystemTime};

use alibi_records::receipts::{Body, Day, Filter, LENT_FOR, SessionId};
use tokio::time::{Instant, sleep};

use crate::{Editor, Entry, Item};

/// For a count to reach the log.
const SAVING: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The lent sessions of a reading that may still be running.
pub struct Loans {
    /// A running session renews its opening within a day.
    since: Day,
    lent: BTreeSet<SessionId>,
    closed: BTreeSet<SessionId>,
    /// Every session of the reading.
    begun: HashSet<SessionId>,
}

impl Loans {
    pub fn at(now: SystemTime) -> Self {
        Self {
            since: Day(Day::of(now).0.saturating_sub(1)),
            lent: BTreeSet::new(),
            closed: BTreeSet::new(),
            begun: HashSet::new(),
        }
    }

    pub fn note(&mut self, items: &[Item]) {
        self.begun.extend(
            items
                .chunk_by(|one, next| std::ptr::eq(one.entry(), next.entry()))
                .map(|run| run[0].entry().circuit.session()),
        );
        for entry in items.iter().map(Item::entry).filter(|entry| entry.record.day >= self.since) {
            match &entry.record.run.body {
                Body::Close { .. } => drop(self.closed.insert(entry.circuit.session())),
                body => self.lent.extend(body.opens_a_lent_session().then(|| entry.circuit.session())),
            }
        }
    }

    /// Whether a later reading's record is of a session that began after this one.
    pub(crate) fn precedes(&self, entry: &Entry) -> bool {
        entry.record.day >= self.since && !self.begun.contains(&entry.circuit.session())
    }

    pub fn open(&self) -> BTreeSet<SessionId> {
        &self.lent - &self.closed
    }

    /// Waits until each has its count, or should have. Returns whether any count has come.
    pub async fn await_counts(&mut self, editor: &Editor, scope: &Filter) -> anyhow::Result<bool> {
        let (awaited, until) = (self.open(), Instant::now() + LENT_FOR + SAVING);
        let theirs = Filter { sessions: Some(awaited.clone()), from: Some(self.since), to: None, ..scope.clone() };
        // Only a look that began after that time shows that a count is late. This machine may have stalled since the last.
        let mut is_due = false;
        while !self.open().is_empty() && !is_due {
            sleep(LOOK_EVERY).await;
            is_due = Instant::now() >= until;
            editor.show(&theirs, |items| self.note(items)).await?;
        }
        Ok(self.open() != awaited)
    }
}
