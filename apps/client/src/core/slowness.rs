//! Leaving a circuit that has turned slow, although it still proves.
//!
//! With ample slack, a relay can hold up every reply and never spoil a proof, so nothing else would move the client or
//! tell the planners. She leaves only for a standby that is still quick, since a queue on both is no fault of either.

use alibi_base::Stamp;

use super::Core;
use super::circuit::Role;
use super::turn::Turn;
use crate::chooser::Ending;

/// An answer is slow if it is this much later than the circuit's quickest, and so many of her jitters more.
const SLOW_US: f32 = 13_000.0;
const SLOW_JITTERS: f32 = 1.5;
/// A circuit is slow once its slow answers outnumber its quick ones by this many.
const SLOW_LEAD: u8 = 5;

#[derive(Debug, Default)]
pub struct Slowness {
    /// The least that she has had on this circuit, since a relay's delay can come to pass for hers.
    jitter_us: Option<f32>,
    lead: u8,
    latest_was_slow: bool,
    /// When it was found to be slow.
    since: Option<Stamp>,
}

impl Slowness {
    pub fn note(&mut self, over_least_us: u32, jitter_us: f32) {
        let least_us = self.jitter_us.map_or(jitter_us, |least_us| least_us.min(jitter_us));
        (self.jitter_us, self.latest_was_slow) =
            (Some(least_us), over_least_us as f32 > SLOW_US + SLOW_JITTERS * least_us);
        self.lead = if self.latest_was_slow { SLOW_LEAD.min(self.lead + 1) } else { self.lead.saturating_sub(1) };
        self.since.take_if(|_| self.lead == 0);
    }
}

impl Core {
    /// Call this when a round trip has ended.
    pub(super) fn mind_slowness(&mut self, turn: &mut Turn) {
        let Some((index, standby)) = self.in_role(Role::Active).zip(self.in_role(Role::Standby)) else { return };
        let [active, standby] = self.circuits.get_disjoint_mut([index, standby]).expect("their roles differ");
        let Some((ours, theirs)) = active.prover.as_mut().zip(standby.prover.as_ref()) else { return };
        let slowness = &mut ours.slowness;
        if slowness.lead < SLOW_LEAD || !standby.health.is_fit() {
            return;
        }
        if standby.health.last_heard <= *slowness.since.get_or_insert(turn.now) {
            standby.health.doubt(turn);
        } else if theirs.slowness.latest_was_slow {
            (slowness.lead, slowness.since) = (0, None);
        } else {
            self.leave(index, Ending::Slow, turn);
        }
    }
}
