//! Waiving what cannot be proved, by her consent.
//!
//! A planner's refusal says what that is. If its circuits turn out too slow, her probes' times do. The waiver then only grows,
//! until she plans afresh: after a rest, a move or a change of policy. A session has one waiver, so each begins another.
//!
//! A detour looks like a slow link. So a client that has proved waives no more than it did then, until she confirms a move.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{Borders, Disc, Terms, Timings, Waiver};
use alibi_protocol::advice::{Cause, Purpose, Refusal, least_waiver};
use alibi_records::receipts::Link;

use super::state::{Core, Status};
use crate::Consent;
use crate::attempt::PATIENCE;
use crate::routing::circuit::Proving;
use crate::turn::Turn;

/// For so long after her policy has proved too tight, each step toward a waiver begins her wait anew.
const LONGEST_SEARCH: Duration = Duration::from_secs(45);

pub struct Waiving {
    /// What circuits are planned and built under.
    pub waived: Waiver,
    /// The waiver of its first Proved round trip.
    pub most: Option<Waiver>,
    /// The anchors and times of the latest probe that was late, since a circuit last passed.
    late: Option<Box<(Vec<Disc>, Timings)>>,
    /// When the first of those was, or she first waived more.
    seeking_since: Option<Stamp>,
    /// Whether anything can be proved by TCP.
    counts_resends: bool,
}

impl Waiving {
    pub fn new(counts_resends: bool) -> Self {
        Self { waived: Waiver::default(), most: None, late: None, seeking_since: None, counts_resends }
    }

    /// Takes a circuit that has failed its probes, or `None` once one has passed.
    pub fn probed(&mut self, late: Option<&Proving>, now: Stamp) {
        let anchors = |it: &Proving| Vec::from_iter(it.course.context().context().anchors().map(|anchor| anchor.disc));
        self.late = late.and_then(|it| Some(Box::new((anchors(it), it.last?))));
        self.seeking_since = late.map(|_| self.seeking_since.unwrap_or(now));
    }
}

impl Core {
    /// Goes back to what she began with. Plans that were made under more would not prove.
    pub(super) fn waive_afresh(&mut self) {
        let waived = self.profile.waived.within(&self.profile.policy);
        let waived = self.link_refusal().and_then(|refusal| self.grown(&waived, &refusal)).unwrap_or(waived);
        (self.waiving.late, self.waiving.seeking_since) = (None, None);
        if std::mem::replace(&mut self.waiving.waived, waived) != self.waiving.waived {
            self.progress.memories.forget_plans();
        }
    }

    /// What this client waives by itself after a refusal.
    fn grown(&self, waived: &Waiver, refusal: &Refusal) -> Option<Waiver> {
        self.consented(waived, refusal)
            .filter(|grown| self.waiving.most.as_ref().is_none_or(|most| most.and(grown) == *most))
    }

    fn consented(&self, waived: &Waiver, refusal: &Refusal) -> Option<Waiver> {
        self.profile.waiver_after(waived, refusal).filter(|_| self.profile.item.is_none())
    }

    /// What she is told of a refusal for which nothing is waived.
    fn unwaived(&self, waived: &Waiver, refusal: Refusal) -> crate::Refusal {
        match self.consented(waived, &refusal) {
            Some(_) => crate::Refusal::WaivesNoMore(refusal.cause),
            None => crate::Refusal::Plan(refusal),
        }
    }

    /// If nothing can be proved on the way to her entry, and she has not begun by waiving all.
    fn link_refusal(&self) -> Option<Refusal> {
        let is_uncounted = !self.waiving.counts_resends && self.way.link() == Link::Tcp;
        (is_uncounted && !matches!(self.profile.purpose, Purpose::Forecast(_))).then_some(())?;
        let all = Some(Waiver::of_all(&self.profile.policy)).filter(|all| *all != self.profile.waived)?;
        Some(Refusal { waiver: Some(all), ..Cause::UncountedResends.into() })
    }

    /// The same, unless she waives all for it.
    pub(super) fn link_bar(&self) -> Option<crate::Refusal> {
        let waived = &self.profile.waived;
        self.link_refusal().filter(|it| self.grown(waived, it).is_none()).map(|it| self.unwaived(waived, it))
    }

    /// Takes a refusal that leaves her with no circuit. Returns it, with any waiver that would help, unless she now waives that.
    pub(super) fn unless_waived(&mut self, mut refusal: Refusal, turn: &mut Turn) -> Option<crate::Refusal> {
        if refusal.is_for_outage() {
            return Some(crate::Refusal::AnchorDown);
        }
        if self.profile.anyway == Consent::None {
            return Some(crate::Refusal::Plan(refusal));
        }
        if !refusal.cause.is_lasting() && !self.progress.chooser.as_ref()?.believes_refusals() {
            return Some(crate::Refusal::Plan(Refusal { waiver: None, ..refusal }));
        }
        if refusal.waiver.is_none() && refusal.cause.wants_a_quicker_way() {
            refusal.waiver = self.waiver_by_probe();
        }
        let grown = self.grown(&self.waiving.waived, &refusal);
        tracing::debug!(cause = ?refusal.cause, parts = ?grown.as_ref().map(Waiver::parts), "refused, and may waive");
        let Some(waived) = grown else { return Some(self.unwaived(&self.waiving.waived, refusal)) };
        (self.waiving.waived, self.waiving.late) = (waived, None);
        self.waiving.seeking_since.get_or_insert(turn.now);
        self.leave_all(turn);
        self.prospects.forget_refusals();
        self.progress.chooser().into_iter().for_each(|chooser| chooser.ask_for_less());
        None
    }

    /// Call it at each step toward a circuit. On a slow link, finding a waiver takes longer than all of her patience.
    pub(super) fn reprieve(&mut self, turn: &Turn) {
        if self.waiving.seeking_since.is_none_or(|since| since + LONGEST_SEARCH <= turn.now) {
            return;
        }
        if let Status::Waiting(until) = &mut self.status {
            *until = turn.now + PATIENCE;
        }
        // A retry must leave while its endpoint remembers the first try, so nothing may hold it up.
        if self.offers.waiting.iter().all(|attempt| attempt.earlier.is_none()) {
            self.offers.waiting.iter_mut().for_each(|attempt| attempt.since = turn.now);
        }
    }

    /// The least under which the late probe would have been in time.
    fn waiver_by_probe(&mut self) -> Option<Waiver> {
        let ((anchors, timings), policy) = (*self.waiving.late.take()?, &self.profile.policy);
        least_waiver(policy, &self.waiving.waived, anchors[0].centre, |waiver| {
            let rest = policy.without(waiver);
            let is_in_time = |terms: Terms| terms.too_slow(&timings).is_none();
            rest.asks_nothing() || Terms::new(Borders::current(), &rest, &anchors).is_ok_and(is_in_time)
        })
    }

    /// Call it before a circuit is built. No payload can leave on one of the session that this ends.
    pub(super) fn mind_waiver(&mut self, turn: &mut Turn) {
        if self.session.as_ref().is_some_and(|session| session.record().waived != self.waiving.waived) {
            self.close_session(turn);
            self.session = None;
            self.counts.new_session();
        }
    }
}
