//! P4: the order in which one client used snapshots, from round trips that arrive in any order.

use std::collections::VecDeque;

/// How many of a client's newest snapshots its round trips are compared with.
const SNAPSHOTS_KEPT: usize = 128;

/// When a client used each snapshot, across its sessions and restarts, oldest snapshot first.
#[derive(Clone, Default)]
pub(crate) struct SnapshotUse(VecDeque<Span>);

#[derive(Clone)]
struct Span {
    snapshot: u64,
    first_us: i64,
    last_us: i64,
}

impl SnapshotUse {
    /// Notes a use, and says whether an older snapshot was thereby used after a newer one.
    pub fn goes_back(&mut self, snapshot: u64, at_us: i64) -> bool {
        let index = self.0.partition_point(|span| span.snapshot < snapshot);
        if self.0.get(index).is_none_or(|span| span.snapshot != snapshot) {
            self.0.insert(index, Span { snapshot, first_us: at_us, last_us: at_us });
        }
        let span = &mut self.0[index];
        (span.first_us, span.last_us) = (span.first_us.min(at_us), span.last_us.max(at_us));
        // Spans that were in order stay so unless this use overlaps a neighbour.
        let after_newer = self.0.get(index + 1).is_some_and(|newer| newer.first_us < at_us);
        let before_older = index > 0 && self.0[index - 1].last_us > at_us;
        if self.0.len() > SNAPSHOTS_KEPT {
            self.0.pop_front();
        }
        after_newer || before_older
    }
}
