//! The short turn of a client whose circuits and lease are in order.
//!
//! Nearly every turn only sends a request, or takes its cue, reply or notice. So a full turn that finds nothing to mend lets
//! those that follow leave out all upkeep. They take the same steps for payload and claims, and payload needs the same
//! clearance. Any other news, any deadline and any sign of trouble makes a turn a full one.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::client::Event;
use alibi_records::receipts::Link;

use super::state::{Core, Phase, Status};
use crate::routing::circuit::{Circuit, Role};
use crate::routing::progress::Activity;
use crate::routing::renewal::Usage;
use crate::turn::Turn;

/// What follows only from how much she has sent, such as a standby, waits no longer than this while she goes on.
const LONGEST_CRUISE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub struct Cruise {
    until: Stamp,
    /// When upkeep is next due.
    wake: Stamp,
    snapshot: u64,
}

/// Whether a short turn can take all that follows from it. A control message is judged once it is read.
pub fn is_routine(event: &Event) -> bool {
    matches!(
        event,
        Event::PayloadSent { .. }
            | Event::ReplyBegan { .. }
            | Event::Replied { .. }
            | Event::AtLeast { .. }
            | Event::Finished { outcome: Ok(_), .. }
            | Event::Control(_)
    )
}

impl Core {
    /// Ends a full turn, whose deadlines so far hold for the short ones too.
    pub(super) fn begin_cruise(&mut self, turn: &Turn) {
        let wake = turn.wake;
        self.cruise = self.is_in_order(turn).then(|| Cruise {
            until: wake.min(turn.now + LONGEST_CRUISE).min(Usage::Ready.window(&self.leases, turn.now).opens),
            wake,
            snapshot: self.leases.newest(),
        });
    }

    /// Takes a short turn if it may, and returns whether that was enough.
    pub(super) fn cruises(&mut self, turn: &mut Turn) -> bool {
        let is_current = |it: &Cruise| turn.now < it.until && it.snapshot == self.leases.newest();
        let Some(Cruise { wake, .. }) = self.cruise.filter(is_current).filter(|_| self.is_in_order(turn)) else {
            return false;
        };
        if self.has_round_trips() {
            self.steer(turn);
            self.take_back(turn.now);
        }
        if !self.offers.waiting.is_empty() && self.is_in_order(turn) {
            self.dispatch(turn);
        }
        self.settle_claims(turn);
        turn.reached(wake);
        self.offers.waiting.is_empty() && !self.drain(turn) && self.is_in_order(turn)
    }

    fn is_in_order(&self, turn: &Turn) -> bool {
        let is_sound = |it: &Circuit| {
            matches!(it.role, Role::Active | Role::Standby)
                && it.link() == Link::Udp
                && it.health.is_fit()
                && !it.is_watched()
        };
        matches!(self.status, Status::Ready(id) if self.circuits.in_role(Role::Active) == Some(id))
            && matches!(self.progress.activity, Activity::Free | Activity::Until(_))
            && self.phase == Phase::Open
            && !(turn.shared.store_failing || self.offers.are_hushed || self.streams.has_had_any())
            && !self.counts.has_sent_pieces()
            && !(self.renewal.is_doubted
                || self.renewal.is_asking()
                || self.leases.is_storing()
                || self.questions.any())
            && self.circuits.iter().all(is_sound)
    }
}
