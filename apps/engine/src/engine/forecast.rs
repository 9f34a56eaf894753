//! A client that only asks for a forecast. It pings nobody, and builds no circuit for payload.

use std::time::Duration;

use alibi_protocol::advice::{Answer, Cause, Purpose, Request};

use super::state::Core;
use crate::routing::chooser::Step;
use crate::routing::progress::Activity;
use crate::turn::Turn;
use crate::{Event, Refusal};

const ASK_EVERY: Duration = Duration::from_secs(60);

impl Core {
    /// Its only step, if it is such a client.
    pub(super) fn forecast_step(&self) -> Option<Step> {
        let Purpose::Forecast(last_mile) = self.profile.purpose else { return None };
        let request = Request::forecast(self.progress.goal()?.clone(), last_mile);
        Some(Step::Ask(Request { echo: self.standpoint().echo, ..request }))
    }

    pub(super) fn take_forecast(&mut self, answer: Option<Answer>, turn: &mut Turn) {
        self.progress.enter(Activity::Until(turn.now + ASK_EVERY));
        match answer {
            Some(Answer::Forecast(forecast)) => turn.tell(Event::Forecast(forecast)),
            Some(Answer::Refused(refusal)) => self.progress.refusal = Some(Refusal::Plan(refusal)),
            _ => self.progress.refusal = Some(Cause::NoPlanner.into()),
        }
    }
}
