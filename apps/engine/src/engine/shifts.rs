//! Probing circuits that have turned late, and telling the log of those that stay so.

use super::state::Core;
use crate::routing::circuit::{Circuit, Role};
use crate::turn::Turn;

impl Core {
    pub(super) fn look_out(&mut self, turn: &mut Turn) {
        let Some(session) = &self.session else {
            return self.circuits.iter_mut().filter(|circuit| circuit.lingers()).for_each(|circuit| circuit.close());
        };
        // A circuit that takes over in a diversion never gets payload. It keeps the watch, unless another does or has told of it.
        if session.sent() > 0 && self.shifted_before != session.next() && !self.circuits.iter().any(Circuit::is_watched)
        {
            let active = self.circuits.iter_mut().filter(|circuit| circuit.role == Role::Active);
            active.flat_map(|circuit| &mut circuit.proving).for_each(|proving| proving.lookout.sent(session.sent()));
        }
        for circuit in self.circuits.iter_mut().filter(|circuit| circuit.is_watched()) {
            let (lingers, is_cued) = (circuit.lingers(), circuit.is_cued());
            let Some(proving) = &mut circuit.proving else { continue };
            if let Some(shift) = proving.lookout.take_shift(session.sent()) {
                tracing::debug!(?shift, "a circuit has stayed too slow");
                self.shifted_before = session.next();
                let signed = session.shift(&self.profile.identity, &proving.course, shift);
                signed.into_iter().for_each(|signed| self.outbox.alert(signed, turn));
            } else if proving.lookout.may_look_far(!is_cued && !lingers, turn) {
                proving.lookout.looking_far(circuit.wire.look(turn.now).is_ok(), turn);
            } else if !lingers
                && !proving.lookout.is_looking_far()
                && proving.lookout.may_probe(!circuit.health.is_fit(), &mut self.traffic.allowance, turn)
            {
                proving.lookout.probing(circuit.wire.probe(turn.now).ok(), turn);
            }
            if lingers && !proving.lookout.is_looking_far() {
                circuit.wire.close();
            }
        }
    }
}
