//! A client with nothing to do closes its circuits, and sends nothing until it has.
//!
//! It wakes as a new command starts: it builds a circuit from memory, and asks for a lease behind the create. So it
//! relies on nothing that a relay or her router may have forgotten. Its session, counts and newest snapshot stay.

use alibi_base::Stamp;

use super::state::{Core, Phase, REST_AFTER, Rest, Status};
use crate::attempt::PATIENCE;
use crate::routing::progress::HeadStart;
use crate::routing::standby;
use crate::turn::Turn;

impl Core {
    /// Takes word that she has a use for the network.
    pub(super) fn rouse(&mut self, now: Stamp) {
        if std::mem::replace(&mut self.rest, Rest::At(now + REST_AFTER)) == Rest::Resting {
            // What barred her then may be over.
            self.status = Status::Waiting(now + PATIENCE);
        }
    }

    /// Begins or ends a rest, when that is due.
    pub(super) fn rests(&mut self, turn: &mut Turn) -> bool {
        // An open connection must hear its bell, and a client that has yet to reach the network owes her that news.
        let is_listening = self.streams.at(turn.now).is_some() || self.leases.snapshot().is_none();
        if !self.is_idle() || self.phase != Phase::Open || is_listening || self.questions.any() {
            self.rouse(turn.now);
        }
        if matches!(self.rest, Rest::At(due) if turn.reached(due)) {
            self.leave_all(turn);
            self.circuits.close_all();
            self.drain(turn);
            self.progress.restart();
            self.progress.release_challenges(turn);
            self.dialer.connected(turn);
            self.dialer.end_search(turn);
            self.dialer.resume();
            self.renewal.forget_asks();
            // She must not be refused, when she wakes, by a snapshot from before her rest.
            self.renewal.is_doubted |= !matches!(self.status, Status::Ready(_));
            self.standby = standby::Search::after(self.session.as_ref().map_or(0, |session| session.sent()));
            (self.rest, self.progress.head_start) = (Rest::Resting, HeadStart::Rested);
        }
        self.rest == Rest::Resting
    }
}
