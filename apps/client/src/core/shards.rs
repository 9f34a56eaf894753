//! Going on in a new session on another log shard, when the session's own is full or saves nothing.
//!
//! Payload moves over only once the new shard has saved the new session's opening, so nothing is lost by trying while
//! the whole log is down. The old session is closed with its count, and its claims wait in the outbox for its shard.

use std::time::Duration;

use alibi_records::receipts::{self};
use rand::Rng;

use super::Core;
use super::session::Session;
use super::turn::Turn;

/// Longer than a shard takes to elect a new leader.
pub const PATIENCE: Duration = Duration::from_millis(2_600);

impl Core {
    /// Whether this shard is full, or has saved nothing for too long although the endpoint is there to pass runs on.
    fn wants_other_shard(&self, shard: u16, turn: &mut Turn) -> bool {
        self.leases.current().is_some_and(|grant| !grant.open_shards.contains(&shard))
            || self.outbox.stalled_since(shard).is_some_and(|since| turn.reached(since + PATIENCE))
                && self.control().is_some_and(|control| !self.circuits[control].health.is_silent())
    }

    pub(super) fn mind_shard(&mut self, turn: &mut Turn) {
        if let Some(next) = self.next_session.take_if(|next| next.is_open(turn.now)) {
            // The circuits stay, or all the clients of one shard would build new ones at once.
            for prover in self.circuits.iter_mut().filter_map(|circuit| circuit.prover.as_mut()) {
                prover.context = prover.context.in_session(&next.record);
            }
            self.counts.new_session(self.circuits.iter().map(|circuit| circuit.relays));
            let old = self.session.replace(next);
            return self.end_session(old, turn);
        }
        let Some(session) = self.session.as_ref().filter(|session| session.is_under_way()) else { return };
        let (ours, latest) = (session.record.shard, self.next_session.as_ref().unwrap_or(session).record.shard);
        let has_work = !self.waiting.is_empty() || self.phase == super::Phase::Open;
        if !has_work || !self.wants_other_shard(ours, turn) || !self.wants_other_shard(latest, turn) {
            return;
        }
        let shards = self.leases.current().into_iter().flat_map(|grant| grant.open_shards.iter().copied());
        let untried: Vec<_> = shards.filter(|shard| self.outbox.stalled_since(*shard).is_none()).collect();
        let prover = self.circuits.iter().find_map(|circuit| circuit.prover.as_ref());
        let Some(prover) = prover.filter(|_| !untried.is_empty()) else { return };
        let (shard, nonce) = (untried[turn.shared.random.random_range(..untried.len())], turn.shared.random.random());
        let mut next = Session::new(receipts::Session { shard, nonce, ..session.record.clone() });
        let context = prover.context.in_session(&next.record);
        if let Some(opening) = next.open(&self.profile.identity, &context, turn.now) {
            self.outbox.open_session(context, opening);
        }
        let given_up = self.next_session.replace(next);
        self.end_session(given_up, turn);
    }

    /// Signs a session's count. One whose opening is unsaved needs that too, since the log may yet save it.
    pub(super) fn end_session(&mut self, session: Option<Session>, turn: &mut Turn) {
        if let Some((context, count)) = session.and_then(|mut session| session.close()) {
            self.outbox.close_session(&self.profile.identity, context, count, turn);
        }
    }
}
