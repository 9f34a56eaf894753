//! P4 and P6: the order of what one client did, from round trips that arrive in any order.

use std::collections::VecDeque;

use crate::{Sent, TripId};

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

/// What one session sent through one set of three relays.
pub(crate) struct CircuitUse {
    pub client: usize,
    pub relays: [usize; 3],
    pub first_sent_us: i64,
    last_payload: (i64, TripId),
    /// The earliest times at which a round trip was counted as Unproved: as many as pass the count.
    judged_us: Vec<i64>,
}

impl CircuitUse {
    pub fn new(client: usize, sent: &Sent) -> Self {
        let last_payload = (sent.last_payload_us, sent.id);
        Self { client, relays: sent.relays, first_sent_us: sent.sent_us, last_payload, judged_us: Vec::new() }
    }

    pub fn note(&mut self, sent: &Sent, max_unproved: u32) {
        self.first_sent_us = self.first_sent_us.min(sent.sent_us);
        if sent.last_payload_us > self.last_payload.0 {
            self.last_payload = (sent.last_payload_us, sent.id);
        }
        if let Some(at_us) = sent.judged_us {
            self.judged_us.insert(self.judged_us.partition_point(|&known| known < at_us), at_us);
            self.judged_us.truncate(max_unproved as usize + 1);
        }
    }

    /// A round trip whose payload left after the count was passed.
    pub fn overrun(&self, max_unproved: u32) -> Option<TripId> {
        let (last_us, id) = self.last_payload;
        self.judged_us.get(max_unproved as usize).is_some_and(|&passed_us| passed_us < last_us).then_some(id)
    }
}
