//! What a command has its client ask the endpoint, again and again until the answer will do.

use std::time::Duration;

use alibi_base::PublicKey;
use alibi_onion::LinkId;
use alibi_protocol::Up;
use alibi_protocol::advice::Purpose;
use alibi_protocol::service::Request;
use alibi_records::receipts::{Attempts, NotSaved, SessionId};

use super::state::{Core, Questions};
use crate::routing::circuit::Role;
use crate::turn::Turn;
use crate::{Event, Refusal};

const ASK_EVERY: Duration = Duration::from_secs(1);

impl Questions {
    pub fn any(&self) -> bool {
        self.log.is_some() || self.service.is_some() || self.seeks_attempts.is_some()
    }

    /// What the trials have yet to show, before she is told that she can send to this instance.
    pub fn trouble(&self, endpoint: PublicKey) -> Option<Refusal> {
        let inbox = self.service.is_some() && self.inbox != Some((endpoint, None));
        self.log.map(Refusal::NotOpened).or(inbox.then_some(Refusal::InboxDown))
    }

    /// What this instance has found wrong with the service.
    pub fn fault_at(&self, endpoint: PublicKey) -> Option<Refusal> {
        self.inbox.as_ref().filter(|(tried_by, _)| *tried_by == endpoint)?.1.clone()
    }

    pub fn log_tried(&mut self, outcome: Result<(), NotSaved>) {
        self.log = self.log.and(outcome.err());
    }

    pub fn attempts_found(&mut self, attempts: Attempts, turn: &mut Turn) {
        if self.seeks_attempts.take().is_some() {
            turn.tell(Event::Attempts(attempts));
        }
    }
}

impl Core {
    /// Has it not be ready until the log and the service, if that is an inbox, have passed a trial. Otherwise only an offer finds out.
    pub fn examine(&mut self, service: String) {
        (self.questions.log, self.questions.service) = (Some(NotSaved::Unreachable), Some(service));
        self.profile.purpose = Purpose::Examine;
    }

    /// After a fault she tries another instance, if she has one, as she would with a message.
    pub(super) fn service_tried(&mut self, id: LinkId, fault: Option<Refusal>, turn: &Turn) {
        let endpoint = self.circuits[id].endpoint;
        let lacks_it = matches!(fault, Some(Refusal::NoSuchService { .. }));
        if let Some((service, ..)) = self.questions.doubted.take_if(|(_, asked, _)| *asked == endpoint) {
            self.prospects.said(endpoint, service, !lacks_it);
        } else if self.questions.service.is_some() {
            fault.iter().for_each(|_| self.prospects.failed_trial(endpoint, lacks_it, turn.now));
            self.questions.inbox = Some((endpoint, fault));
        }
    }

    /// Whether a request must wait to hear if this circuit's instance has its service. Another may have it.
    pub(super) fn asks_for_service(&mut self, id: LinkId, request: &Request, turn: &mut Turn) -> bool {
        let circuit = &mut self.circuits[id];
        let Some(service) = self.prospects.doubted_service(circuit.endpoint, request) else { return false };
        if self.questions.doubted.as_ref().is_none_or(|(.., due)| turn.reached(*due)) {
            circuit.say(&Up::TryInbox(service.into()), turn.now);
            self.questions.doubted =
                Some((service.into(), circuit.endpoint, turn.after(ASK_EVERY + circuit.wire.timeout())));
        }
        true
    }

    /// Has it tell [`Event::Attempts`], if its session names an item.
    pub fn seek_attempts(&mut self, known: Vec<SessionId>, needs_notes: bool) {
        self.questions.seeks_attempts = Some((known, needs_notes));
        self.await_receipts();
    }

    pub(super) fn ask_questions(&mut self, turn: &mut Turn) {
        let Questions { log, ref service, ref inbox, ref seeks_attempts, .. } = self.questions;
        if !self.questions.any() {
            return;
        }
        // Any bureau can speak for the log, but only the one that would get her payload for its inbox.
        let untried = |&id: &_| *inbox != Some((self.circuits[id].endpoint, None));
        // Runs that an earlier attempt left in her home must be in the log before it is asked.
        let session = self.session.as_ref().filter(|_| !self.outbox.has_inherited()).zip(seeks_attempts.clone());
        let attempts = session.and_then(|(it, (known, needs_notes))| {
            let (item, own) = (it.record().item?, it.record().id());
            Some(Up::AttemptsAfter { item, own, trips: it.next()?.seq, known, needs_notes })
        });
        let control = self.control().or_else(|| self.early());
        let questions = [
            control.zip(log.map(|_| Up::TryLog)),
            self.circuits.in_role(Role::Active).filter(untried).zip(service.clone().map(Up::TryInbox)),
            control.zip(attempts),
        ];
        for (question, due) in questions.into_iter().zip(&mut self.questions.due) {
            if let Some((id, question)) = question.filter(|_| turn.reached(*due)) {
                self.circuits[id].say(&question, turn.now);
                *due = turn.after(ASK_EVERY);
            }
        }
    }
}
