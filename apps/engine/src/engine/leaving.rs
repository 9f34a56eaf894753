//! Ending a circuit's payload, and what each ending counts against.

use alibi_onion::LinkId;
use alibi_records::receipts::Link;

use super::state::Core;
use crate::routing::chooser::Ending;
use crate::routing::circuit::{Circuit, Proving, Role};
use crate::routing::progress::Activity;
use crate::routing::standby;
use crate::turn::{Turn, time};

/// No other route would make up for so much.
const HOPELESS_US: u32 = 100_000;

impl Core {
    /// Whether she has no other circuit for payload, and this new one is hopelessly late somewhere beyond its entry.
    fn is_hopeless(&self, id: LinkId, by_us: u32) -> bool {
        let late = &self.circuits[id];
        let to_entry = self.progress.chooser.as_ref().and_then(|chooser| chooser.least_ping(&late.relays[0]));
        late.role == Role::Trying
            && by_us >= HOPELESS_US
            && to_entry.is_none_or(|rtt| rtt < time(by_us / 2))
            && self.circuits.iter().all(|it| it.id() == id || !it.is_chosen())
    }

    /// Ends a circuit's payload, if it was chosen for any.
    pub(super) fn leave(&mut self, id: LinkId, ending: Ending, turn: &mut Turn) {
        if let Ending::Late { by_us, far: true } = ending
            && self.is_hopeless(id, by_us)
        {
            self.prospects.lags(self.circuits[id].endpoint, time(by_us), turn.now);
        }
        let Some(circuit) = Some(&mut self.circuits[id]).filter(|circuit| circuit.is_chosen()) else { return };
        let Some(&Proving { choice, mut service, .. }) = circuit.proving.as_deref() else { return };
        if circuit.role == Role::Trying || matches!(self.progress.activity, Activity::Until(_)) {
            self.progress.enter(Activity::Free);
        }
        let owed = circuit.proving.iter().flat_map(|it| it.flights.values()).filter_map(|it| it.left.as_ref());
        service.unexplained += owed.filter(|it| it.owed.is_counted() && !it.owed.is_spoiled()).count() as u32;
        // Round trips in flight count as one, lest a relay swallow them unnoticed.
        service.unexplained = service.unexplained.max(u32::from(service.proved == 0 && circuit.has_flights()));
        let resent = circuit.proving.as_ref().and_then(|proving| proving.course.resent());
        self.traffic.own_link.add(resent.unwrap_or(circuit.wire.link_loss()));
        let was_shed = matches!(ending, Ending::Full { .. }) && circuit.role != Role::Trying;
        circuit.retire();
        if matches!(ending, Ending::Full { .. }) {
            self.traffic.door.lift();
        }
        if was_shed {
            self.traffic.budget.shed(turn);
            // Its relays admitted the standby while it was idle, and a crowd that turned to theirs would overrun them.
            self.circuits
                .in_role(Role::Standby)
                .into_iter()
                .for_each(|standby| self.leave(standby, Ending::Closed, turn));
        }
        let ending = match ending {
            Ending::Stopped { .. } => Ending::Stopped { explained: self.traffic.own_link.explains(&service) },
            other => other,
        };
        tracing::debug!(?ending, ?service, "leaving a circuit");
        self.progress.chooser().into_iter().for_each(|chooser| chooser.ended(turn.now, &choice, ending));
        if ending != Ending::Closed {
            self.prospects.failed(self.circuits[id].endpoint);
        }
        if ending != Ending::Closed && self.traffic.own_link.has_failed(&service) {
            self.pause.circuit_failed(turn);
        }
        if matches!(ending, Ending::Broken { .. }) {
            self.standby.put_off(turn);
        }
        if let (Ending::Broken { .. } | Ending::Outdated, Some(standby)) =
            (ending, self.circuits.in_role(Role::Standby))
        {
            // It may share the hop that broke.
            self.circuits[standby].doubt_unless_just_heard(turn);
        }
        self.heed_counts(turn);
        standby::mind(&mut self.circuits, turn);
    }

    pub(super) fn leave_all(&mut self, turn: &mut Turn) {
        self.circuits.ids().into_iter().for_each(|id| self.leave(id, Ending::Closed, turn));
    }

    /// The same, for circuits that work, so that requests which have begun may finish.
    pub(super) fn leave_all_gently(&mut self, turn: &mut Turn) {
        self.circuits.iter_mut().filter(|it| it.is_chosen()).for_each(|circuit| circuit.finishes_requests = true);
        self.leave_all(turn);
    }

    /// Whether a circuit that the counts have stopped is kept, with no payload, for verdicts that may clear it.
    fn awaits_verdicts(&mut self, id: LinkId) -> bool {
        let circuit = &self.circuits[id];
        // Only a reset keeps her kernel from sending what it holds.
        let proving = circuit.proving.iter().filter(|_| circuit.link() != Link::Tcp);
        let replies = proving.flat_map(|it| it.flights.values()).filter_map(|it| it.left.as_ref()?.owed.replied());
        self.counts.awaits_verdicts(&circuit.relays, replies)
    }

    /// Whether this circuit has all the relays of one in trouble, whose unfinished round trips may yet stop them both.
    pub(super) fn may_be_stopped_with_another(&self, circuit: &Circuit) -> bool {
        let in_trouble = self.circuits.iter().filter(|it| it.id() != circuit.id() && it.has_flights());
        in_trouble.filter(|it| !it.health.is_fit() || it.is_watched()).any(|other| {
            let left = other.proving.iter().flat_map(|it| it.flights.values()).filter_map(|it| it.left.as_ref());
            other.relays.iter().all(|relay| circuit.relays.contains(relay))
                && !self.counts.has_room_for(&other.relays, left.filter(|it| !it.owed.is_counted()).count())
        })
    }

    /// Takes word that payload has left. An earlier event of the same turn may have stopped its circuit.
    pub(super) fn kernel_took_payload(&mut self, id: LinkId, turn: &mut Turn) {
        let circuit = &mut self.circuits[id];
        circuit.proving.iter_mut().for_each(|proving| proving.course.payload_left());
        if circuit.link() == Link::Tcp && !circuit.is_chosen() {
            self.heed_counts(turn);
        }
    }

    /// Leaves every circuit on which the counts allow no more payload.
    pub(super) fn heed_counts(&mut self, turn: &mut Turn) {
        let barred = self.session_bar(turn).is_some();
        for id in self.circuits.ids() {
            let is_stopped = self.counts.has_stopped(&self.circuits[id].relays) && !self.awaits_verdicts(id);
            if is_stopped {
                self.leave(id, Ending::Stopped { explained: false }, turn);
            } else if barred {
                self.leave(id, Ending::Closed, turn);
            }
            let circuit = &mut self.circuits[id];
            match &circuit.proving {
                Some(_) if !is_stopped && self.counts.spent().is_none() => {}
                // Only a reset keeps it from leaving. Nothing can then clear the circuit's last round trips.
                Some(proving) if proving.course.kernel_holds_payload() => circuit.close(),
                Some(_) => circuit.wire.stop_both_ways(turn.now),
                None => {}
            }
        }
    }
}
