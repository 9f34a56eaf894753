//! A second, probed circuit, which takes over the moment that the first fails.

use std::time::Duration;

use alibi_base::Stamp;

use super::Core;
use super::circuit::Role;
use super::turn::Turn;
use crate::chooser::Ending;

/// A standby costs about three round trips, so a session gets one only once it has sent this many.
const FEW_ROUND_TRIPS: u64 = 30;
/// Clients that start together need the network for their first circuits.
const AFTER_START: Duration = Duration::from_secs(10);
/// The waits between tries at a standby. Some clients have only one circuit that works.
const FIRST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// A standby is probed this often, which also keeps it open.
const PROBE_EVERY: Duration = Duration::from_secs(120);

/// The search for a standby.
#[derive(Default)]
pub struct Search {
    tries: u32,
    /// `None` until she has had a circuit.
    next_at: Option<Stamp>,
}

impl Search {
    pub fn tried(&mut self, turn: &mut Turn) {
        self.next_at = Some(turn.back_off(FIRST_WAIT, self.tries, LONGEST_WAIT));
        self.tries += 1;
    }
}

impl Core {
    /// Whether to look for a circuit beside the one in use. While that is late, others may be too, and more building
    /// would only add to the queue. While all that she has are silent, a new one shows whether the fault is theirs.
    pub(super) fn wants_another(&self, active: usize, turn: &mut Turn) -> bool {
        let standby = self.in_role(Role::Standby).map(|standby| &self.circuits[standby].health);
        if let Some(since) = self.circuits[active].health.silent_since() {
            let overdue = since + 2 * self.circuits[active].wire.timeout();
            // If the endpoint has only stalled, it must not come back to a new circuit from each of its clients.
            let is_warned = self.circuits[active].health.is_warned();
            return !is_warned && standby.is_none_or(|standby| standby.is_silent()) && turn.reached(overdue);
        }
        self.circuits[active].health.is_fit()
            && standby.is_none()
            && !self.allowance.is_in_force(turn.now)
            // In a crowd it would take the place of somebody who has no circuit at all.
            && self.circuits[active].prover.as_ref().is_none_or(|prover| !prover.choice.is_crowded())
            && self.session.as_ref().is_some_and(|session| session.sent() > FEW_ROUND_TRIPS)
            && self.progress.chooser.as_ref().is_some_and(|chooser| chooser.affords_standby(turn.now))
            && self.standby.next_at.is_some_and(|at| turn.reached(at))
    }

    /// Gives a role to a circuit that has passed its probes. Of three, it leaves the one that is least likely to work.
    pub(super) fn take_on(&mut self, index: usize, turn: &mut Turn) {
        self.standby.tries = 0;
        self.standby.next_at.get_or_insert_with(|| turn.back_off(AFTER_START, 0, AFTER_START));
        match self.in_role(Role::Standby) {
            Some(standby) if self.circuits[standby].health.is_fit() => return self.leave(index, Ending::Closed, turn),
            Some(standby) => self.leave(standby, Ending::Closed, turn),
            None => {}
        }
        self.circuits[index].role = Role::Standby;
        self.mind_standby(turn);
    }

    /// Has the standby probed, or put to use, when that is due.
    pub(super) fn mind_standby(&mut self, turn: &mut Turn) {
        let Some(standby) = self.in_role(Role::Standby) else { return };
        let Some(active) = self.in_role(Role::Active) else { return self.circuits[standby].role = Role::Active };
        let [active, standby] = self.circuits.get_disjoint_mut([active, standby]).expect("their roles differ");
        if !standby.health.is_fit() {
            return;
        }
        let heard = standby.health.last_heard;
        let takes_over = match active.health.doubted_since() {
            // The two may share whatever has failed.
            Some(since) if heard < since => return standby.health.doubt(turn),
            // Most doubts come of one stall or lost packet, and end with the first probe. A queue lengthens its own time-out.
            Some(since) => turn.reached(since + active.wire.timeout().min(standby.wire.timeout())),
            None if turn.reached(heard + PROBE_EVERY) => return standby.health.doubt(turn),
            None => false,
        };
        if takes_over {
            (active.role, standby.role) = (Role::Standby, Role::Active);
        }
    }
}
