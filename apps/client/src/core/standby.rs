//! A second, probed circuit, which takes over the moment that the first fails or turns out the worse.

use std::time::Duration;

use alibi_base::Stamp;

use super::Core;
use super::circuit::Role;
use super::turn::Turn;

/// A session that has sent no more than this may be a lone message, which needs no standby.
const FEW_ROUND_TRIPS: u64 = 1;
/// The waits between tries at a standby. Some clients have only one circuit that works.
const FIRST_WAIT: Duration = Duration::from_millis(500);
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// A standby is probed this often, which also keeps it open.
const PROBE_EVERY: Duration = Duration::from_secs(120);

/// The search for a standby.
#[derive(Default)]
pub struct Search {
    tries: u32,
    next_at: Stamp,
}

impl Search {
    pub fn tried(&mut self, turn: &mut Turn) {
        self.next_at = turn.back_off(FIRST_WAIT, self.tries, LONGEST_WAIT);
        self.tries += 1;
    }

    pub fn found(&mut self) {
        self.tries = 0;
    }
}

impl Core {
    /// Whether to look for a circuit beside the one in use. While that is in trouble, others may be too, and more
    /// building would only add to it.
    pub(super) fn wants_standby(&self, active: usize, turn: &mut Turn) -> bool {
        self.circuits[active].health.is_fit()
            && self.in_role(Role::Standby).is_none()
            && self.session.as_ref().is_some_and(|session| session.sent() > FEW_ROUND_TRIPS)
            && self.choosing.chooser.as_ref().is_some_and(|chooser| chooser.affords_standby(turn.now))
            && turn.reached(self.standby.next_at)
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
            // Most doubts come of one stall or lost packet, and end with the first probe.
            Some(since) => turn.reached(since + active.wire.timeout()),
            None if turn.reached(heard + PROBE_EVERY) => return standby.health.doubt(turn),
            // A circuit under load has less slack than it would have idle.
            None => !active.has_flights() && active.health.slack.is_worse_than(&standby.health.slack),
        };
        if takes_over {
            (active.role, standby.role) = (Role::Standby, Role::Active);
        }
    }
}
