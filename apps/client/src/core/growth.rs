//! What a client does when its disc grows, and when it tells the reporter that confirming her place would help.

use alibi_proof::Borders;
use alibi_protocol::advice::{Cause, GOOD_US};
use alibi_records::receipts::Context;

use super::Core;
use super::circuit::Prover;
use super::outbox::Sealed;
use super::slack::slack_us;
use super::turn::Turn;
use crate::Refusal;
use crate::chooser::Ending;

/// More than a kilometre of her radius can take from a limit.
const MOST_US_PER_KM: u32 = 20;

impl Core {
    /// Checks the position. Each turn begins here, so a reply is judged by a disc that held her when it had arrived.
    pub(super) fn look_at_position(&mut self, turn: &mut Turn) {
        let before = self.watch.disc();
        match self.watch.look(turn.now) {
            Some(cause) => self.expire_position(cause, turn),
            None if self.watch.disc() != before => self.widen(turn),
            None => {}
        }
        // A refusal that stands until the next turn must not outlast its cause.
        self.watch.time_left().map(|left| turn.after(left));
    }

    /// Puts the larger disc into every circuit, for round trips in flight too, and leaves those that it makes tight.
    fn widen(&mut self, turn: &mut Turn) {
        let (client, mut tight) = (self.watch.disc(), Vec::new());
        for (index, circuit) in self.circuits.iter_mut().enumerate() {
            let Some(prover) = &mut circuit.prover else { continue };
            let last_slack_us = |prover: &Prover| slack_us(&prover.terms, &prover.last?);
            let (before_us, context) =
                (last_slack_us(prover), Context { client: client.into(), ..prover.context.context.clone() });
            prover.terms = context.terms(Borders::current(), &context.policy).expect("no radius makes a policy wrong");
            prover.context = Sealed::new(context);
            let Some((before_us, after_us)) = before_us.zip(last_slack_us(prover)) else { continue };
            circuit.health.slack.shift(after_us - before_us);
            tight.extend((after_us < GOOD_US).then_some(index));
        }
        self.progress.chooser().into_iter().for_each(|chooser| chooser.widen(client));
        tight.into_iter().for_each(|index| self.leave(index, Ending::Closed, turn));
    }

    /// The refusal as she should hear it: with the disc's growth, if that may be all that stands in the way.
    pub(super) fn with_growth(&self, refusal: Refusal) -> Refusal {
        let Refusal::Plan(plan) = &refusal else { return refusal };
        let Some(within_km) = self.watch.grown_km() else { return refusal };
        let regions = Borders::current().regions(&self.profile.policy);
        let inside_anyway = regions.is_ok_and(|regions| regions.touches(*self.watch.position().disc));
        let for_want_of_room = matches!(
            plan.cause,
            Cause::ClientInside(_)
                | Cause::SameCountry
                | Cause::NoWayAround
                | Cause::SlowLastMile { .. }
                | Cause::NoNearRelay
                | Cause::NoSteadyAnchor
                | Cause::ProbesFail
        ) || matches!(plan.cause, Cause::TooSlow { by_us } if by_us / MOST_US_PER_KM <= within_km);
        if for_want_of_room && !inside_anyway { Refusal::Unconfirmed { within_km } } else { refusal }
    }
}
