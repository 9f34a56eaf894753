//! Signing claims, sending them to the log, and taking its answers.

use alibi_base::Stamp;
use alibi_onion::LinkId;
use alibi_prover::SignedClaim;
use alibi_records::receipts::{ClaimId, Saved};

use super::outbox::Chance;
use super::state::{Core, Phase};
use crate::Event;
use crate::turn::{DriverState, Turn};

impl Core {
    /// Signs and sends the claims that are due.
    pub(super) fn settle_claims(&mut self, turn: &mut Turn) {
        let (control, idle, closing) = (self.control(), !self.has_round_trips(), self.phase == Phase::Closing);
        let chance = Chance {
            idle,
            closing: closing || self.offers.are_awaited,
            is_thrifty: self.traffic.is_thrifty(turn.now),
            ride: control.map(|control| self.circuits[control].ride(turn.now)).unwrap_or_default(),
            rtt: control.map(|control| self.circuits[control].rtt()).unwrap_or_default(),
            keys_wait: self.profile.item.is_some(),
            gap: self.traffic.pace.gap() * u32::from(self.traffic.pace.holds_pieces()),
        };
        self.outbox.sign(&self.profile.identity, chance, turn);
        if closing && idle {
            self.close_session(turn);
        }
        if control.is_some_and(|control| !self.circuits[control].health.is_silent()) {
            let silent = self.circuits.iter().filter(|circuit| circuit.health.is_silent());
            silent.for_each(|circuit| self.outbox.reroute(circuit.id()));
        }
        // Runs from her home would leave no room for the lease.
        let via = control.or_else(|| self.early().filter(|_| !self.outbox.has_inherited()));
        if let Some(circuit) = via.map(|via| &mut self.circuits[via]) {
            if self.outbox.expire(turn) {
                circuit.answer_overdue(turn);
            }
            self.outbox.send(circuit, &mut self.traffic, turn);
        }
        if closing && self.is_idle() {
            self.circuits.close_all();
            self.phase = Phase::Closed;
            turn.tell(Event::Closed);
        }
    }

    /// Has the log note that her item is stored. Like a closing count, that waits in her home until it is saved.
    pub fn note_delivery(&mut self, now: Stamp, shared: &mut DriverState) {
        if let Some(word) = self.session.as_ref().and_then(|session| session.delivery(&self.profile.identity)) {
            self.outbox.close_session(word, &mut Turn::new(now, shared));
        }
    }

    /// Has the log note that a bureau has taken every piece of her item, and tells [`Event::HandedOver`] once that is saved.
    pub fn note_handover(&mut self, now: Stamp, shared: &mut DriverState) {
        if let Some(word) = self.session.as_ref().and_then(|session| session.handover(&self.profile.identity))
            && self.questions.handover.replace(word.id()) != Some(word.id())
        {
            self.outbox.close_session(word, &mut Turn::new(now, shared));
        }
    }

    /// Whether [`Self::transmit`] could hand out payload.
    pub fn may_transmit_payload(&self) -> bool {
        self.circuits.have_flights()
    }

    /// The next round trip of an open session that has sent nothing yet, or whose command waits only for the log.
    pub fn pause_before(&self) -> Option<ClaimId> {
        self.session.as_ref()?.next().filter(|next| next.seq == 0 || self.offers.are_awaited)
    }

    pub fn count_so_far(&self) -> Option<SignedClaim> {
        self.session.as_ref()?.count(&self.profile.identity)
    }

    pub(super) fn close_session(&mut self, turn: &mut Turn) {
        if let Some(count) = self.session.as_mut().and_then(|session| session.close(&self.profile.identity)) {
            self.outbox.close_session(count, turn);
        }
    }

    pub(super) fn saved(&mut self, via: LinkId, saved: &Saved, turn: &mut Turn) {
        let Some((context, claims)) = self.outbox.saved(saved, turn) else { return };
        self.circuits[via].carried = Some(context.hash());
        self.questions.log_day = self.questions.log_day.max(Some(saved.day()));
        self.session.iter_mut().for_each(|session| session.saved(saved.run()));
        if self.questions.handover.take_if(|run| *run == saved.run()).is_some() {
            turn.tell(Event::HandedOver);
        }
        for (id, mark, verdict, speed) in claims {
            // She had taken it for Proved.
            if let Some((mark, reason)) = mark.filter(|mark| !mark.counted).zip(verdict.reason()) {
                turn.tell(Event::Counted { tag: mark.tag });
                self.counts.overruled(context.relays(), reason, mark.cells, turn.now);
                self.heed_counts(turn);
            }
            turn.tell(Event::Saved { tag: mark.map(|mark| mark.tag), id, verdict, speed });
        }
    }
}
