//! Probing circuits that have been late, and telling the log whether they are in time again or stay late.

use super::state::{Core, Phase};
use crate::routing::circuit::{Circuit, Role};
use crate::turn::Turn;

impl Core {
    pub(super) fn look_out(&mut self, turn: &mut Turn) {
        let Some(session) = &self.session else { return };
        let is_sending = session.sent() > 0 && self.has_round_trips();
        for circuit in self.circuits.iter_mut() {
            let is_open = circuit.is_open();
            let Circuit { proving: Some(proving), wire, role, health, .. } = circuit else { continue };
            let (identity, lookout) = (&self.profile.identity, &mut proving.lookout);
            while let Some(all_clear) = lookout.take_all_clear(!is_open || self.phase != Phase::Open, turn) {
                self.outbox.all_clear(proving.course.all_clear(identity, all_clear), turn);
            }
            // A dead instance is the operator's concern.
            if is_sending && *role == Role::Active && !health.is_fit() && !health.is_warned() {
                lookout.holds_up(session.sent(), turn.now);
            }
            if let Some(seq) = lookout.take_outage(!is_open && health.is_silent(), turn) {
                self.outbox.alert(proving.course.outage(identity, seq), turn);
            }
            if let Some(shift) = lookout.take_shift(session.sent()) {
                tracing::debug!(?shift, "a circuit has stayed too slow");
                let signed = session.shift(identity, &proving.course, shift);
                signed.into_iter().for_each(|signed| self.outbox.alert(signed, turn));
            }
            if is_open
                && let is_in_a_crowd = self.traffic.door.is_in_a_crowd(turn.now)
                && let Some(price) = lookout.probe_due(!health.is_fit(), is_in_a_crowd, turn)
                && self.traffic.budget.take_for_look(price.cells(), turn.now)
            {
                lookout.probing(wire.probe(turn.now).ok());
            }
        }
    }

    /// Whether an Unproved round trip may yet get its all-clear, or an outage be found.
    pub(super) fn is_clearing(&self) -> bool {
        self.circuits.iter().filter(|it| it.is_open()).flat_map(|it| &it.proving).any(|it| it.lookout.is_clearing())
    }
}
