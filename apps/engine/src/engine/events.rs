//! What a client does with each event of its circuits.

use std::time::Duration;

use alibi_base::wire;
use alibi_onion::LinkId;
use alibi_onion::client::{Cause, Ending, Event as WireEvent, Flaw};
use alibi_protocol::advice::Answer;
use alibi_protocol::service::Welcome;
use alibi_protocol::{Contacts, Dismissal, Down};
use alibi_prover::{BadHead, Calendar};
use alibi_records::receipts::NotSaved;

use super::state::{Core, Phase};
use crate::Event;
use crate::congestion::slack::slack_us;
use crate::congestion::traffic::Asked;
use crate::routing::chooser::Ending as Left;
use crate::routing::circuit::{Role, no_queue};
use crate::routing::progress::{Activity, HeadStart};
use crate::routing::{dial, standby};
use crate::slot::Slot;
use crate::turn::{Turn, micros, time};

/// No distance explains a circuit that takes longer to open.
const CRAWL: Duration = Duration::from_secs(2);
const AFTER_AN_OLD_PLAN: Duration = Duration::from_millis(700);

impl Core {
    /// Handles the circuits' events. Returns whether any of them calls for more decisions.
    pub(super) fn drain(&mut self, turn: &mut Turn) -> bool {
        let mut news = false;
        while let Some((id, event)) =
            self.circuits.iter_mut().find_map(|circuit| Some((circuit.id(), circuit.wire.next_event()?)))
        {
            news |= !matches!(event, WireEvent::PayloadSent { .. } | WireEvent::ReplyBegan { .. });
            self.handle(id, event, turn);
        }
        news
    }

    fn handle(&mut self, id: LinkId, event: WireEvent, turn: &mut Turn) {
        let is_rests =
            matches!(event, WireEvent::Probed { trip, outcome } if self.rest_probed(id, trip, outcome, turn));
        let circuit = &mut self.circuits[id];
        let is_lookouts = match (&event, &mut circuit.proving) {
            (WireEvent::Probed { trip, .. }, Some(proving)) => proving.lookout.probe_ended(*trip),
            _ => false,
        };
        if let WireEvent::Probed { trip, outcome: Ok(timings) } = event {
            circuit.watch(timings, turn.now);
            if let Some(proving) =
                circuit.proving.as_mut().filter(|it| it.course.terms().judge(&timings, 0).is_proved())
            {
                proving.lookout.in_time(trip, 1, turn.now);
            }
        }
        match event {
            WireEvent::Ready { welcome } => {
                let Welcome { record, date_s, is_ailing, credential, services } = Welcome::decode(&welcome);
                if let Some(new) = credential.filter(|new| self.credential.replace(*new) != Some(*new)) {
                    turn.keep(Slot::Credential, &new);
                }
                circuit.calendar = Calendar::new(date_s, &circuit.wire);
                self.session.iter_mut().for_each(|session| session.welcomed(id, date_s));
                circuit.proving.iter_mut().for_each(|proving| proving.memory.record = record);
                self.prospects.welcomed(circuit.endpoint, services);
                self.prospects.ails(circuit.endpoint, is_ailing, turn.now);
                if circuit.proving.is_none() {
                    self.prospects.delayed(circuit.endpoint, turn.now.at_least_since(circuit.built));
                }
                self.traffic.queues.opened(circuit.rtt());
                // If relays answer at once, a long time was spent waiting for a hop that was silent.
                self.traffic.queues.is_crawling = circuit.built + CRAWL < turn.now && !self.dialer.had_quick_answer();
                if self.dialer.is_cut_off {
                    let usual = circuit.proving.as_ref().map_or(self.dialer.usual_rtt, |it| it.choice.predicted_rtt());
                    let delay = turn.now.at_least_since(circuit.built).saturating_sub(usual);
                    self.rush.opened(delay, self.dialer.had_only_late_answers(), turn.now);
                }
                if self.rush.may_be_on(turn.now) {
                    circuit.health.opened_late(turn.now);
                }
                self.dialer.connected(turn);
                let endpoint = circuit.endpoint;
                if std::mem::take(&mut circuit.is_call) {
                    self.call_answered(id, turn);
                }
                if self.circuits.iter().all(|it| it.id() == id || !it.is_open() || it.health.is_silent()) {
                    self.progress.rerouted();
                }
                self.bureau_was_silent &= !self.is_her_bureau(endpoint);
                // Several may open to one instance. A request for each would pass for repeats that it had not answered.
                if !self.renewal.leaseless.is_empty()
                    && !self.renewal.gives_none(endpoint)
                    && self.control() == Some(id)
                {
                    self.renewal.ask_again();
                }
            }
            WireEvent::PayloadSent { trip, at, .. } => self.payload_sent(id, trip, at, turn),
            WireEvent::Unanswered => circuit.health.unanswered(turn),
            // Streams resend their own pieces, and would only be ended by leaving an instance that has merely stalled.
            WireEvent::Warned if self.streams.at(turn.now).is_some() => {}
            WireEvent::Warned => circuit.health.warned(turn),
            WireEvent::Spoiled { trip, flaw } => self.foresee(id, trip, Err(flaw), turn),
            WireEvent::AtLeast { trip, timings, likely } => self.timed_so_far(id, trip, timings, &likely, turn),
            WireEvent::ReplyBegan { trip } => self.reply_began(id, trip),
            WireEvent::Replied { trip, reply } => {
                circuit.health.heard_endpoint(turn.now);
                self.replied(id, trip, &reply, turn);
            }
            WireEvent::Finished { trip, outcome, left_us, passage } => {
                outcome.into_iter().for_each(|timings| circuit.watch(timings, turn.now));
                self.pace_by(id, trip, outcome, passage, turn.now);
                self.finished(id, trip, outcome.map(|timings| (timings, left_us)), turn)
            }
            // The circuit's health has its own timer for those, and the close that follows says more.
            WireEvent::Probed { outcome: Err(Flaw::TimedOut | Flaw::Closed), .. } => {}
            // Watching one circuit must not slow her on the others.
            WireEvent::Probed { .. } if is_lookouts || is_rests => circuit.health.heard_endpoint(turn.now),
            WireEvent::Probed { outcome, .. } => {
                let timings = outcome.ok();
                circuit.health.heard_endpoint(turn.now);
                self.progress.chooser().into_iter().for_each(|chooser| chooser.suspects.clear(&circuit.relays));
                if let (Some(timings), Some(proving)) = (timings, &circuit.proving) {
                    let queue = proving.queue(&timings, &circuit.health.slack);
                    self.traffic.answered(Asked::InDoubt, queue, turn);
                    if queue.is_zero() && circuit.role == Role::Standby {
                        self.traffic.queues.prompt(turn.now);
                    }
                    // That says nothing of this circuit, and another would meet the same.
                    let is_late = slack_us(&proving.course, &timings).is_some_and(|spare_us| spare_us < 0);
                    if is_late && self.traffic.door.is_queue_shared() && circuit.health.sits_out(turn) {
                        return self.traffic.met_shared_queue(turn);
                    }
                    let delay = time(timings.rtt_us).saturating_sub(proving.choice.predicted_rtt());
                    let is_first_try = self.progress.chooser.as_ref().is_some_and(|it| it.trouble().is_none());
                    let is_on_trial = is_late && is_first_try && circuit.role == Role::Trying;
                    if is_on_trial && self.rush.answered(delay, turn.now) && circuit.health.sits_out(turn) {
                        return self
                            .traffic
                            .budget
                            .be_quiet_until(turn.now + self.rush.wait(self.offers.waiting.len(), turn));
                    }
                }
                self.probed(id, timings, turn);
            }
            WireEvent::Pong { hop, rtt } => self.ponged(id, hop, rtt, turn),
            WireEvent::Crowded { .. } if !circuit.is_chosen() => self.traffic.budget.shed(turn),
            WireEvent::Crowded { hop } => self.leave(id, Left::Full { hop: hop as u8 }, turn),
            WireEvent::Control(bytes) => {
                circuit.health.heard_endpoint(turn.now);
                wire::read(&bytes).into_iter().for_each(|message| self.hear(id, message, turn));
            }
            WireEvent::Closed(ending) => self.closed(id, &ending, turn),
        }
    }

    fn ponged(&mut self, id: LinkId, hop: usize, rtt: Duration, turn: &mut Turn) {
        let circuit = &mut self.circuits[id];
        // A relay that answers shows that the silence is not her own connection's.
        self.traffic.last_heard = turn.now;
        circuit.health.heard_relay(hop, turn);
        let mut chooser = self.progress.chooser();
        if let (Role::Trying, Some(proving), Some(chooser)) = (circuit.role, &mut circuit.proving, &mut chooser) {
            chooser.pinged(&mut proving.choice, hop, micros(rtt));
        }
        let least = chooser.and_then(|it| it.least_ping(&circuit.relays[0])).filter(|_| hop == 0);
        if least.is_some_and(|least| self.traffic.queues.entry_answered(rtt.saturating_sub(least))) {
            return self.traffic.door.lift();
        }
        let usual = least.map_or(circuit.wire.timeout(), |least| least + no_queue(&circuit.health.slack));
        match rtt.checked_sub(usual).filter(|_| !circuit.is_crowded()) {
            Some(queue) if circuit.is_in_doubt() || rtt > circuit.wire.timeout() => {
                // The whole circuit has more links to queue at.
                let queue = queue * (circuit.relays.len() as u32 + 1) / (hop as u32 + 1);
                self.traffic.answered(if circuit.carries_bulk() { Asked::Bulk } else { Asked::InDoubt }, queue, turn)
            }
            None if rtt <= circuit.rtt() => self.traffic.queues.prompt(turn.now),
            _ => {}
        }
    }

    fn hear(&mut self, id: LinkId, message: Down, turn: &mut Turn) {
        match message {
            Down::Lease(lease) if self.calls.asked == Some((id, lease.nonce)) => {
                self.return_if_listed(id, &lease, turn)
            }
            Down::NoLease { nonce } if self.calls.asked == Some((id, nonce)) => {}
            Down::ComeBack { .. } if self.calls.asked.is_some_and(|(via, _)| via == id) => {}
            Down::Lease(lease) => self.take_lease(id, &lease, turn),
            Down::Successions(later, head) => self.follow_keys(&later, &head, turn),
            Down::ComeBack { after_ms } => {
                let at = turn.back_off(Duration::from_millis(after_ms.into()), 0, Duration::MAX);
                self.renewal.come_back(at);
                self.progress.ask_at = at;
            }
            Down::NoLease { nonce } => {
                self.renewal.settle(nonce, turn);
                self.lease_declined(self.circuits[id].endpoint, turn);
            }
            Down::Plan { nonce, answer } if self.progress.awaits(nonce) => {
                let (used, mut admitted) = (self.leases.newest(), Err(BadHead::UnknownSigner));
                match answer.map(|answer| {
                    answer.check(|head| {
                        admitted = turn.shared.heads.admit(head, used);
                        admitted.ok()
                    })
                }) {
                    // A bureau with so old a snapshot declines her lease, and does not say why.
                    Some(None) if let Err(fault @ BadHead::Rewound { .. }) = admitted => {
                        if !self.leases.is_usable(turn.now) {
                            self.renewal.explain(fault.into());
                        }
                        self.progress.ask_anew(turn.back_off(AFTER_AN_OLD_PLAN, 0, AFTER_AN_OLD_PLAN));
                    }
                    // One that the snapshot does not bear out is as good as lost.
                    Some(None) => self.ask_for_keys(id, turn),
                    checked => {
                        if matches!(checked, Some(Some(Answer::Plan(_) | Answer::PlanTo(..)))) {
                            self.listed.plan = admitted.map_or(0, |head| head.number);
                        }
                        self.take_answer(checked.flatten(), turn);
                    }
                }
            }
            Down::Saved(saved) => self.saved(id, &saved, turn),
            Down::StillSaving(run) => self.outbox.still_saving(run, turn.now),
            Down::NotSaved(run, why) => {
                if why == NotSaved::NeedContext {
                    self.circuits[id].carried = None;
                }
                self.outbox.not_saved(run, why, turn);
            }
            Down::Ailing => self.prospects.ails(self.circuits[id].endpoint, true, turn.now),
            Down::LogTried(outcome) => self.questions.log_tried(outcome),
            Down::InboxTried { is_down } => self.service_tried(id, is_down.then_some(crate::Refusal::InboxDown), turn),
            Down::NoSuchService { listed } => {
                self.service_tried(id, Some(crate::Refusal::NoSuchService { listed }), turn)
            }
            Down::Findings(findings) => self.questions.found(findings, turn),
            Down::Bell { stream } => turn.tell(Event::Bell { stream }),
            Down::Contacts(contacts) if let Some(operators) = self.dialer.operators_of(&contacts) => {
                self.take_contacts(Contacts { operators, ..contacts }, turn)
            }
            Down::Contacts(_) if self.dialer.stale => _ = self.dialer.unvouched_since.get_or_insert(turn.now),
            Down::VouchedContacts(sent) => {
                let used = self.leases.newest().max(self.dialer.invited_at());
                sent.check(|head| turn.shared.heads.admit(head, used).ok())
                    .into_iter()
                    .for_each(|it| self.take_contacts(it, turn));
            }
            _ => {}
        }
    }

    /// Takes the contacts that another of her programs has, if its own lead nowhere.
    pub fn hear_of_contacts(&mut self, contacts: Contacts, now: alibi_base::Stamp) {
        if contacts.suffice() && self.dialer.trouble(self.is_ipv6_only(), now).is_some() {
            self.use_contacts(contacts);
            self.dialer.start_afresh();
            (self.dialer.stale, self.dialer.is_current) = (true, false);
        }
    }

    fn take_contacts(&mut self, contacts: Contacts, turn: &mut Turn) {
        if contacts.suffice() {
            // The time sets it apart from the same list as she had it before, which a later invitation may have replaced.
            let stored = [&contacts.to_bytes()[..], &turn.now.raw_ns.to_le_bytes()].concat();
            turn.act(crate::Action::Write(Slot::Contacts, Some(stored)));
            self.use_contacts(contacts);
        }
    }

    fn use_contacts(&mut self, contacts: Contacts) {
        self.dialer.cache(contacts);
        self.list_bureaus();
        // A wait that was the chooser's begins again, and one that was for these is over.
        if matches!(self.progress.activity, Activity::Until(_)) {
            self.progress.enter(Activity::Free);
        }
    }

    fn suspect(&mut self, id: LinkId, hop: usize, turn: &Turn) {
        if let Some((proving, chooser)) = self.circuits[id].proving.as_ref().zip(self.progress.chooser()) {
            chooser.suspects.note(&proving.hops, hop, turn.now);
        }
    }

    pub(super) fn closed(&mut self, id: LinkId, ending: &Ending, turn: &mut Turn) {
        if self.circuits[id].is_call {
            return self.circuits[id].role = Role::Gone;
        }
        let far_end = self.circuits[id].relays.len();
        if let Ending::Hop { hop, cause: Cause::Silent } = *ending {
            self.traffic.queues.timed_out(hop == far_end, turn.now);
            self.suspect(id, hop, turn);
        }
        let endpoint = self.circuits[id].endpoint;
        let is_silent = *ending == (Ending::Hop { hop: far_end, cause: Cause::Silent });
        self.bureau_was_silent |= is_silent && self.is_her_bureau(endpoint);
        let moves_on = is_silent && self.passes_over(id, turn);
        let way = moves_on.then(|| self.way_that_served(turn.now)).flatten();
        if way.is_some() {
            // Its relays are not to blame.
            self.leave_all(turn);
        }
        let circuit = &self.circuits[id];
        if circuit.proving.is_none() || matches!(ending, Ending::Endpoint { .. }) {
            self.dialer.failed(circuit.link(), &circuit.relays, ending);
        }
        let is_false_start = self.progress.head_start == HeadStart::Taken(id) && circuit.calendar.is_none();
        if is_false_start {
            self.dialer.resume();
        }
        if circuit.is_chosen() {
            let dismissed = dial::dismissal(ending);
            if matches!(*ending, Ending::Hop { hop, .. } if hop == far_end)
                || matches!(dismissed, Some(Dismissal::AnchorGone | Dismissal::Unsteady))
            {
                self.renewal.is_doubted = true;
            }
            let left = match *ending {
                // Her bureau has changed since she last sent, or she has no network. Her relays are not to blame.
                Ending::Endpoint { .. } if is_false_start => Left::Closed,
                Ending::Hop { hop, .. } if is_false_start && hop == far_end => Left::Closed,
                Ending::Hop { hop: 0, cause: Cause::Silent } if is_false_start && self.control().is_none() => {
                    Left::Closed
                }
                Ending::Hop { hop, cause: Cause::Busy } => Left::Full { hop: hop as u8 },
                Ending::Hop { cause: Cause::StaleKey, .. } => Left::Outdated,
                Ending::Hop { hop, .. } => Left::Broken { hop: Some(hop as u8) },
                Ending::Endpoint { .. } => Left::Broken { hop: None },
                Ending::Idle | Ending::Local => Left::Closed,
            };
            self.leave(id, left, turn);
        }
        let circuit = &mut self.circuits[id];
        circuit.role = Role::Gone;
        self.outbox.reroute(circuit.id());
        if moves_on {
            self.leave_instance(endpoint, way, turn);
        }
        if self.control().is_none() {
            self.renewal.rerouted();
            self.progress.rerouted();
        }
    }

    /// Probes the circuits that are not fit, gives up dead ones, and leaves those whose anchors the snapshot contradicts.
    pub(super) fn check_circuits(&mut self, turn: &mut Turn) {
        self.pass_by_handshake(turn);
        let is_idle = !self.has_round_trips() && self.phase == Phase::Open;
        let settling = self.circuits.with_role(Role::Active).filter(|it| is_idle && it.health.is_settling(turn));
        let settling = settling.map(|it| it.id());
        // A crowd's queue is on the standby too.
        let is_only_late =
            self.circuits.with_role(Role::Active).is_some_and(|it| it.health.is_late() && !it.health.is_silent());
        if !(settling.is_some()
            || self.traffic.sits_out_a_queue(turn)
            || is_only_late && self.traffic.door.is_in_a_crowd(turn.now))
        {
            standby::mind(&mut self.circuits, turn);
        }
        // The standby comes first, or a dead circuit's probes could use up all that she allows herself.
        let standby =
            self.circuits.in_role(Role::Standby).filter(|&standby| !self.circuits[standby].health.is_silent());
        let others = self.circuits.ids().into_iter().filter(|&id| Some(id) != standby && Some(id) != settling);
        for id in standby.into_iter().chain(others) {
            let (any_heard, circuit) = (self.traffic.any_heard(turn.now), &mut self.circuits[id]);
            if let Some(hop) = circuit.probe(any_heard, self.traffic.queues.lateness(), &mut self.traffic.budget, turn)
            {
                circuit.wire.close();
                self.closed(id, &Ending::Hop { hop, cause: Cause::Silent }, turn);
            } else if let Some(hop) = circuit.health.suspect() {
                self.suspect(id, hop, turn);
            } else if circuit.is_chosen()
                && circuit.proving.as_ref().and_then(|it| self.leases.vouch_for(&it.course)) == Some(false)
            {
                // Either the plan or the lease is behind the other.
                self.renewal.is_doubted = true;
                self.leave(id, Left::Broken { hop: None }, turn);
            }
        }
    }
}
