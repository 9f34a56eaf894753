//! What a command has its client ask the endpoint, again and again until the answer will do.

use std::time::Duration;

use alibi_base::PublicKey;
use alibi_onion::LinkId;
use alibi_protocol::advice::Purpose;
use alibi_protocol::service::Request;
use alibi_protocol::{Findings, Up};
use alibi_records::receipts::{Day, ItemTag, NotSaved};

use super::state::{Core, Questions};
use crate::routing::circuit::Role;
use crate::turn::Turn;
use crate::{Event, Refusal};

const ASK_EVERY: Duration = Duration::from_secs(1);

impl Questions {
    pub fn any(&self) -> bool {
        self.log.is_some() || self.service.is_some() || self.inquiry.is_some()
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

    pub fn found(&mut self, mut findings: Box<Findings>, turn: &mut Turn) {
        let answered = findings.item.as_ref().map(|(tag, ..)| *tag);
        if self.inquiry.take_if(|asked| asked.map(|(tag, _)| tag) == answered).is_some() {
            findings.today = self.log_day.unwrap_or(findings.today);
            turn.tell(Event::Findings(findings, self.anchors.clone()));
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

    /// Has it tell [`Event::Findings`]. It replaces any inquiry that has had no answer.
    pub fn inquire(&mut self, item: Option<(ItemTag, Day)>) {
        (self.questions.inquiry, self.questions.due[2]) = (Some(item), Default::default());
        self.await_receipts();
    }

    pub(super) fn ask_questions(&mut self, turn: &mut Turn) {
        let Questions { log, ref service, ref inbox, inquiry, .. } = self.questions;
        if !self.questions.any() {
            return;
        }
        // Any bureau can speak for the log, but only the one that would get her payload for its inbox.
        let untried = |&id: &_| *inbox != Some((self.circuits[id].endpoint, None));
        // Runs that an earlier attempt left in her home must be in the log before it is asked.
        let running = self.session.as_ref().map(|session| session.record().id());
        let inquiry = inquiry.filter(|item| item.is_none() || !self.outbox.has_inherited());
        let control = self.control().or_else(|| self.early());
        let questions = [
            control.zip(log.map(|_| Up::TryLog)),
            self.circuits.in_role(Role::Active).filter(untried).zip(service.clone().map(Up::TryInbox)),
            control.zip(inquiry.map(|item| Up::Inquiry { item, running })),
        ];
        for (question, due) in questions.into_iter().zip(&mut self.questions.due) {
            if let Some((id, question)) = question.filter(|_| turn.reached(*due)) {
                self.circuits[id].say(&question, turn.now);
                *due = turn.after(ASK_EVERY);
            }
        }
    }
}
