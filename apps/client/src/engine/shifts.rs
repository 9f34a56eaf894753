//! Probing circuits that have turned late, and telling the log of those that stay so.

use super::state::Core;
use crate::routing::circuit::Role;
use crate::turn::Turn;

impl Core {
    pub(super) fn look_out(&mut self, turn: &mut Turn) {
        let Some(session) = &self.session else { return };
        let lacks_a_circuit = self.circuits.in_role(Role::Active).is_none();
        for circuit in self.circuits.iter_mut().filter(|circuit| circuit.is_open()) {
            let Some(proving) = &mut circuit.proving else { continue };
            // A standby that takes over in a diversion never gets any payload.
            if circuit.role == Role::Active && session.sent() > 0 {
                proving.lookout.sent(session.sent());
            }
            if let Some(shift) = proving.lookout.take_shift(session.sent()) {
                tracing::debug!(?shift, "a circuit has stayed too slow");
                let signed = session.shift(&self.profile.identity, &proving.course, shift);
                signed.into_iter().for_each(|signed| self.outbox.alert(signed, turn));
            } else if proving.lookout.may_probe(!circuit.health.is_fit(), &mut self.traffic.allowance, turn)
                || proving.lookout.looks_back(lacks_a_circuit, turn)
            {
                proving.lookout.probing(circuit.wire.probe(turn.now).ok(), turn);
            }
        }
    }
}
