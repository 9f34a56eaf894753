//! Resting the circuits whose pieces call for it, and probing them until they may carry payload again.
//!
//! The prover's counts say when a rest is due and when it is over. Until then the standby takes over, if there is one.

use alibi_base::planted::{Fault, planted};
use alibi_base::{PublicKey, Stamp};
use alibi_onion::LinkId;
use alibi_onion::client::{Flaw, Trip};
use alibi_proof::Timings;
use alibi_prover::Rest;
use alibi_records::receipts::Link;

use super::state::Core;
use crate::congestion::path::Path;
use crate::congestion::slack::slack_us;
use crate::routing::chooser::Ending;
use crate::routing::circuit::Role;
use crate::turn::Turn;
use crate::{Event, RestNews};

/// A circuit is left once so many of one rest's probes were late or lost, in all or beyond those of one piece.
const MOST_MISSES: u32 = 12;

/// A circuit with this much to spare is not left for a roomier.
const AMPLE_US: u32 = 15_000;

/// The probes of one circuit's rest.
pub struct Probing {
    link: LinkId,
    /// Those that are yet to be judged, in the order in which they left. A row is of that order.
    probes: Vec<Probe>,
    sent: u32,
    misses: u32,
    next_at: Stamp,
}

struct Probe {
    trip: Trip,
    overdue: Stamp,
    outcome: Option<Result<Timings, Flaw>>,
}

impl Core {
    pub(super) fn mind_rests(&mut self, turn: &mut Turn) {
        if !self.counts.has_sent_pieces() {
            return;
        }
        for id in self.circuits.ids() {
            if self.counts.is_rest_due(&self.circuits[id].relays) {
                self.begin_rest(id, turn);
            }
            // A long detour begins as a silence, so an answer alone must not let a window of pieces follow.
            if self.circuits[id].role == Role::Active && self.circuits[id].health.is_silent() {
                self.circuits[id].health.doubt(turn);
            }
        }
        let is_held =
            |link| [Role::Active, Role::Standby].iter().any(|role| self.circuits.in_role(*role) == Some(link));
        let wanted = |link| self.counts.probes_wanted(&self.circuits[link].relays);
        let resting = Vec::from_iter(self.circuits.ids().into_iter().filter(|&id| is_held(id) && wanted(id).is_some()));
        self.rests.retain(|probing| resting.contains(&probing.link));
        resting.iter().for_each(|&id| self.probe_rest(id, turn));
        self.relieve(turn);
    }

    /// Has the standby take over from a circuit that rests, and from one with far less time to spare. If the first is
    /// also unfit, the standby is probed before it does.
    fn relieve(&mut self, turn: &mut Turn) {
        let [Some(active), Some(standby)] = [Role::Active, Role::Standby].map(|role| self.circuits.with_role(role))
        else {
            return;
        };
        let [has_us, would_us] = [active, standby].map(|circuit| circuit.health.slack.best_us());
        let (is_roomier, left) = (would_us > 2 * has_us && has_us < AMPLE_US, active.id());
        if (is_roomier || active.health.is_fit() && self.counts.probes_wanted(&active.relays).is_some())
            && self.clearance(standby, turn.now).is_some()
            && let Some([active, standby]) = self.circuits.active_and_standby()
        {
            (active.role, standby.role) = (Role::Standby, Role::Active);
            if is_roomier && !std::mem::replace(&mut self.traffic.pace.has_left_tight, true) {
                self.circuits[left].finishes_requests = true;
                self.leave(left, Ending::Closed, turn);
            }
        }
    }

    /// The standby, if it can carry pieces beside the circuit in use and takes nothing from that one's relays.
    pub(super) fn second_circuit(&self, now: Stamp) -> Option<(LinkId, Path)> {
        let (active, standby) = (self.circuits.with_role(Role::Active)?, self.circuits.with_role(Role::Standby)?);
        let (first, second) = (active.proving.as_ref()?, standby.proving.as_ref()?);
        let mut shared = second.hops.iter().filter(|hop| active.relays.contains(&hop.key));
        let is_apart = shared.all(|hop| hop.capacity >= first.cells_per_s.saturating_add(second.cells_per_s));
        (is_apart && active.endpoint == standby.endpoint && standby.link() == Link::Udp).then_some(())?;
        self.clearance(standby, now).and(standby.path()).map(|path| (standby.id(), path))
    }

    fn begin_rest(&mut self, id: LinkId, turn: &mut Turn) {
        let relays = self.circuits[id].relays.clone();
        let has_them =
            |others: &[PublicKey]| others.len() == relays.len() && others.iter().all(|it| relays.contains(it));
        let ids = Vec::from_iter(
            self.circuits.iter().filter(|it| it.proving.is_some() && has_them(&it.relays)).map(|it| it.id()),
        );
        let rest = self.counts.begin_rest(&relays);
        tracing::debug!(?rest, "a circuit rests");
        turn.tell(Event::Rest { relays, news: RestNews::Began });
        if rest != Some(Rest::AfterService) {
            self.pause.circuit_failed(turn);
        }
        self.traffic.pace.rested();
        self.heed_counts(turn);
        for id in ids {
            self.rests.retain(|probing| probing.link != id);
            if self.circuits[id].link() == Link::Tcp && !planted(Fault::RestKeepsTcp) {
                // A kernel would go on sending, and resending, what the circuit had given it.
                self.leave(id, Ending::Closed, turn);
                self.circuits[id].close();
            } else if !planted(Fault::RestUntold) {
                self.circuits[id].wire.stop_so_far(turn.now);
            }
        }
    }

    /// Keeps as many probes under way as must still be in time, and one more, at her pace.
    fn probe_rest(&mut self, link: LinkId, turn: &mut Turn) {
        let at = self.rests.iter().position(|probing| probing.link == link).unwrap_or_else(|| {
            self.rests.push(Probing { link, probes: Vec::new(), sent: 0, misses: 0, next_at: turn.now });
            self.rests.len() - 1
        });
        let (probing, circuit) = (&mut self.rests[at], &mut self.circuits[link]);
        let mut is_any_overdue = false;
        while probing.probes.first().is_some_and(|it| it.outcome.is_some() || turn.reached(it.overdue))
            && let Some(proving) = &circuit.proving
        {
            let Probe { trip, outcome, .. } = probing.probes.remove(0);
            let in_time = self.counts.probed(&proving.course, outcome.and_then(Result::ok).as_ref());
            turn.tell(Event::Rest {
                relays: circuit.relays.clone(),
                news: RestNews::ProbeCame { probe: trip, in_time },
            });
            probing.misses += u32::from(!in_time && outcome.is_some());
            is_any_overdue |= outcome.is_none();
            if in_time {
                // It stands for a cell of a piece.
                self.traffic.budget.earn(1);
            }
        }
        if is_any_overdue {
            probing.misses += 1;
            circuit.doubt_unless_just_heard(turn);
        }
        let Some(wanted) = self.counts.probes_wanted(&circuit.relays) else { return };
        if probing.misses > MOST_MISSES + wanted && circuit.health.is_fit() {
            return self.leave(link, Ending::Late { by_us: 0, far: false }, turn);
        }
        // The first leave beside the probe that its health may need. After those, that one comes first.
        while probing.probes.len() as u32 <= wanted
            && (probing.sent <= wanted && !circuit.health.is_silent() || circuit.health.is_fit())
            && turn.reached(probing.next_at)
            && self.traffic.budget.take(turn)
            && let Ok(trip) = circuit.wire.probe(turn.now)
        {
            probing.probes.push(Probe {
                trip,
                overdue: turn.after(circuit.wire.timeout() + 2 * circuit.wire.cue_time()),
                outcome: None,
            });
            (probing.sent, probing.next_at) = (probing.sent + 1, turn.now + self.traffic.pace.probe_gap());
            turn.tell(Event::Rest { relays: circuit.relays.clone(), news: RestNews::ProbeLeft(trip) });
        }
    }

    /// Takes the end of a probe, and returns whether it was a rest's.
    pub(super) fn rest_probed(
        &mut self,
        link: LinkId,
        trip: Trip,
        outcome: Result<Timings, Flaw>,
        turn: &mut Turn,
    ) -> bool {
        let circuit = &mut self.circuits[link];
        let Some(proving) = &mut circuit.proving else { return false };
        let Some(probing) = self.rests.iter_mut().find(|probing| probing.link == link) else { return false };
        let Some(probe) = probing.probes.iter_mut().find(|it| it.trip == trip) else { return false };
        probe.outcome = Some(outcome);
        if let Ok(timings) = outcome {
            slack_us(&proving.course, &timings)
                .into_iter()
                .for_each(|slack_us| _ = circuit.health.timed(slack_us, turn));
        }
        true
    }
}
