//! A second, probed circuit, which takes over the moment that the first fails.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::LinkId;
use rand::Rng;

use super::circuit::Role;
use super::circuits::Circuits;
use crate::turn::Turn;

/// A standby costs about three round trips, so a session gets one only once it has sent this many.
const FEW_ROUND_TRIPS: u64 = 30;
/// Clients that start together need the network for their first circuits. One that has sent many need not wait.
const MANY_ROUND_TRIPS: u64 = 300;
const AFTER_START: Duration = Duration::from_secs(10);
/// The waits between tries at a standby. Some clients have only one circuit that works.
const FIRST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// Relays die in crowds, whose clients need the network for circuits to send on. Their next standbys are spread over this.
const AFTER_A_DEATH: Duration = Duration::from_secs(20);
/// A standby is probed this often, which also keeps it open.
const PROBE_EVERY: Duration = Duration::from_secs(120);

/// The search for a standby.
#[derive(Default)]
pub struct Search {
    tries: u32,
    /// `None` until she has had a circuit.
    next_at: Option<Stamp>,
    put_off_until: Stamp,
    /// The round trips that the session had sent before its last rest, which earn no standby.
    sent_before: u64,
}

impl Search {
    pub fn after(sent_before: u64) -> Self {
        Self { sent_before, ..Self::default() }
    }

    pub fn tried(&mut self, turn: &mut Turn) {
        self.next_at = Some(turn.back_off(FIRST_WAIT, self.tries, LONGEST_WAIT));
        self.tries += 1;
    }

    /// Takes word that a circuit has passed its probes.
    pub fn found(&mut self, turn: &mut Turn) {
        self.tries = 0;
        self.next_at.get_or_insert_with(|| turn.back_off(AFTER_START, 0, AFTER_START));
    }

    /// Takes word that a circuit has broken.
    pub fn put_off(&mut self, turn: &mut Turn) {
        self.put_off_until = turn.now + turn.shared.random.random_range(Duration::ZERO..AFTER_A_DEATH);
    }

    /// Whether to look for a circuit beside the one in use. While that is late, others may be too, and more building
    /// would only add to the queue. While all that she has are silent, a new one shows whether the fault is theirs.
    ///
    /// The session has `sent` so many round trips, and `is_affordable` says that a circuit can be spared.
    pub fn wants_another(&self, circuits: &Circuits, sent: u64, is_affordable: bool, turn: &mut Turn) -> bool {
        let Some(active) = circuits.with_role(Role::Active) else { return true };
        let standby = circuits.with_role(Role::Standby).map(|standby| &standby.health);
        if let Some(since) = active.health.silent_since() {
            let overdue = since + 2 * active.wire.timeout();
            // If the endpoint has only stalled, it must not come back to a new circuit from each of its clients.
            return !active.health.is_warned()
                && standby.is_none_or(|it| it.is_silent())
                && (active.health.suspect().is_some() || turn.reached(overdue));
        }
        let sent = sent.saturating_sub(self.sent_before);
        active.health.is_fit()
            && standby.is_none()
            && is_affordable
            // In a crowd it would take the place of somebody who has no circuit at all.
            && active.proving.as_ref().is_none_or(|proving| !proving.choice.is_crowded())
            && sent > FEW_ROUND_TRIPS
            && self.next_at.is_some_and(|at| self.tries == 0 && sent > MANY_ROUND_TRIPS || turn.reached(at))
            && turn.reached(self.put_off_until)
    }
}

/// Has the standby probed, or put to use, when that is due.
pub fn mind(circuits: &mut Circuits, turn: &mut Turn) {
    let Some([active, standby]) = circuits.active_and_standby() else {
        return circuits.iter_mut().filter(|it| it.role == Role::Standby).for_each(|it| it.role = Role::Active);
    };
    if !standby.health.is_fit() {
        return;
    }
    let heard = standby.health.last_heard;
    let takes_over = match active.health.doubted_since() {
        // Most lateness is one stall's or one queue's, and the first probe shows that it is over.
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

/// The active circuit, if it should be left for being slow. `left` are those that she has left so.
pub fn too_slow(circuits: &mut Circuits, left: usize, turn: &mut Turn) -> Option<LinkId> {
    let [active, standby] = circuits.active_and_standby()?;
    let (slowness, theirs) = (&mut active.proving.as_mut()?.slowness, &standby.proving.as_ref()?.slowness);
    if !slowness.is_slow(left) {
        slowness.since = None;
    } else if !standby.health.is_fit() {
        return None;
    } else if standby.health.last_heard <= *slowness.since.get_or_insert(turn.now) {
        standby.health.doubt(turn);
    } else if theirs.was_last_slow() {
        *slowness = Default::default();
    } else {
        return Some(active.id());
    }
    None
}
