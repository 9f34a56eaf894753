//! Keeping a way open to the endpoint, and what passes along it besides payload.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::chooser::Ending as Left;
use alibi_base::{PublicKey, Stamp, codec};
use alibi_onion::RELAYS;
use alibi_onion::client::{Cause, Ending, Event as WireEvent, Flaw};
use alibi_proof::Timings;
use alibi_protocol::advice::Answer;
use alibi_protocol::service::Welcome;
use alibi_protocol::{Contacts, Dismissal, Down, Up};
use alibi_records::receipts::NotSaved;

use super::build::SET_UP_CELLS;
use super::circuit::{Circuit, Role};
use super::dial::{self, Call};
use super::lease::Needs;
use super::outbox::Chance;
use super::progress::Activity;
use super::turn::{Turn, micros};
use super::{Core, Phase};
use crate::store::Slot;
use crate::{Event, Refusal};

const CONTACTS_WAIT: Duration = Duration::from_secs(5);
/// An instance whose newest read of the directory is this old will soon give no lease that is of use.
const FAILING_READ: Duration = Duration::from_secs(20);
/// Volunteers leave and instances are added while a client runs.
const CONTACTS_LIFE: Duration = Duration::from_secs(1800);

impl Core {
    /// The circuit for control messages. One on trial comes last, since it is the likeliest to fail.
    pub(super) fn control(&self) -> Option<usize> {
        let open = self.circuits.iter().enumerate().filter(|(_, circuit)| circuit.is_open());
        open.min_by_key(|(_, circuit)| {
            (circuit.health.is_silent(), self.gives_no_lease(circuit.endpoint), circuit.role)
        })
        .map(|(index, _)| index)
    }

    /// Handles the circuits' events. Returns whether any of them calls for more decisions.
    pub(super) fn drain(&mut self, turn: &mut Turn) -> bool {
        let mut news = false;
        while let Some((index, event)) =
            self.circuits.iter_mut().enumerate().find_map(|(index, circuit)| Some((index, circuit.wire.next_event()?)))
        {
            news |= !matches!(event, WireEvent::PayloadSent { .. });
            self.handle(index, event, turn);
        }
        news
    }

    fn handle(&mut self, index: usize, event: WireEvent, turn: &mut Turn) {
        let circuit = &mut self.circuits[index];
        match event {
            WireEvent::Ready { welcome } => {
                let Welcome { record, leads, services } = Welcome::decode(&welcome);
                circuit.leads = leads;
                circuit.prover.iter_mut().for_each(|prover| prover.memory.record = record);
                self.prospects.welcomed(circuit.endpoint, services);
                self.dialer.connected(turn);
                self.lateness.opened(circuit.rtt());
                let (endpoint, date) = (circuit.endpoint, circuit.date(turn.now));
                date.into_iter().for_each(|date| self.see_endpoint_date(index, date, turn));
                self.keep_sighting(index, turn);
                if !self.leaseless.is_empty() && !self.gives_no_lease(endpoint) {
                    self.leases.ask_again();
                }
            }
            WireEvent::PayloadSent { trip, at, .. } => self.payload_sent(index, trip, at, turn),
            WireEvent::Unanswered => circuit.health.unanswered(turn),
            // Streams resend their own pieces, and would only be ended by leaving an instance that has merely stalled.
            WireEvent::Warned if self.streams.at(turn.now).is_some() => {}
            WireEvent::Warned => circuit.health.warned(turn),
            WireEvent::Spoiled { trip, flaw } => self.spoiled(index, trip, flaw, turn),
            WireEvent::Replied { trip, reply } => {
                circuit.health.heard_endpoint(turn.now);
                self.replied(index, trip, &reply, turn);
            }
            WireEvent::Finished { trip, outcome, crossings } => self.finished(index, trip, outcome, crossings, turn),
            // The circuit's health has its own timer for those, and the close that follows says more.
            WireEvent::Probed { outcome: Err(Flaw::TimedOut | Flaw::Closed), .. } => {}
            WireEvent::Probed { outcome, crossings, .. } => {
                let is_believed = |own: &Timings| {
                    circuit
                        .prover
                        .as_ref()
                        .is_none_or(|it| !it.is_too_fast(own) || it.is_too_fast_by_both(*own, &crossings))
                };
                let forecast =
                    |own| circuit.prover.as_ref().map_or(own, |it| circuit.wire.dates().forecast(own, &it.terms));
                let timings = outcome.ok().filter(is_believed).map(forecast);
                circuit.health.heard_endpoint(turn.now);
                self.progress.chooser().into_iter().for_each(|chooser| chooser.suspects.clear(&circuit.relays));
                if let (Some(timings), Some(prover)) = (timings, &circuit.prover) {
                    let queue = prover.queue(&timings, &circuit.health.slack);
                    self.queued(queue, turn.now);
                }
                self.probed(index, timings, turn);
            }
            WireEvent::Pong { hop, rtt } => {
                // A relay that answers shows that the silence is not her own connection's.
                self.last_heard = turn.now;
                circuit.health.heard_relay(hop);
                if let (Role::Trying, Some(prover), Some(chooser)) =
                    (circuit.role, &mut circuit.prover, self.progress.chooser())
                {
                    chooser.pinged(&mut prover.choice, hop, micros(rtt));
                }
                if rtt <= circuit.rtt() {
                    self.lateness.prompt(turn.now);
                }
                if let Some(queue) = rtt.checked_sub(circuit.wire.timeout()) {
                    // The whole circuit has more links to queue at.
                    self.queued(queue * (RELAYS as u32 + 1) / (hop as u32 + 1), turn.now);
                }
            }
            WireEvent::Crowded { .. } if !circuit.is_chosen() => self.allowance.shed(turn),
            WireEvent::Crowded { hop } => self.leave(index, Left::Full { hop: hop as u8 }, turn),
            WireEvent::Control(bytes) => {
                circuit.health.heard_endpoint(turn.now);
                codec::decode(&bytes).into_iter().for_each(|message| self.hear(index, message, turn));
            }
            WireEvent::Closed(ending) => self.closed(index, &ending, turn),
        }
    }

    fn hear(&mut self, index: usize, message: Down, turn: &mut Turn) {
        match message {
            Down::Lease(lease) => {
                if !self.leases.answered(&lease, self.circuits[index].leads.own(), turn) {
                    return;
                }
                match Duration::from_millis(lease.read_age_ms.into()) < FAILING_READ {
                    true => self.lease_given(self.circuits[index].endpoint, turn),
                    false => self.lease_declined(self.circuits[index].endpoint, turn),
                }
                self.hear_of_relays(&lease, turn);
            }
            Down::ComeBack { after_ms } => {
                let at = turn.back_off(Duration::from_millis(after_ms.into()), 0, Duration::MAX);
                self.leases.come_back(at);
                self.progress.ask_at = at;
            }
            Down::NoLease { nonce } => {
                self.leases.declined(nonce, turn);
                self.lease_declined(self.circuits[index].endpoint, turn);
            }
            Down::Plan { nonce, answer } if self.progress.awaits(nonce) => {
                let mut snapshot = 0;
                match answer
                    .map(|answer| answer.check(|head| turn.shared.verify(head).inspect(|it| snapshot = it.number)))
                {
                    // One that the snapshot does not bear out is as good as lost.
                    Some(None) => {}
                    checked => {
                        if matches!(checked, Some(Some(Answer::Plan(_)))) {
                            self.listed.plan = snapshot;
                        }
                        self.take_answer(checked.flatten(), turn);
                    }
                }
            }
            Down::Saved(saved) => {
                let Some((context, claims)) = self.outbox.saved(&saved, turn) else { return };
                self.circuits[index].carried = Some(context.hash);
                self.session.iter_mut().for_each(|session| session.saved(saved.run()));
                for (id, mark, verdict) in claims {
                    if let Some((mark, reason)) = mark.filter(|mark| !mark.counted).zip(verdict.reason()) {
                        self.overruled(context.relays(), mark, reason, turn);
                    }
                    turn.tell(Event::Saved { tag: mark.map(|mark| mark.tag), id, verdict });
                }
            }
            Down::NotSaved(run, why) => {
                if why == NotSaved::NeedContext {
                    self.circuits[index].carried = None;
                }
                self.outbox.not_saved(run, why, turn);
            }
            Down::LogTried(outcome) => self.log_tried(outcome),
            Down::Bell { stream } => turn.tell(Event::Bell { stream }),
            Down::Contacts(contacts) if self.dialer.knows_volunteers_of(&contacts) => {
                self.take_contacts(contacts, turn)
            }
            Down::Contacts(_) if self.dialer.stale => self.circuits[index].say(&Up::VouchedContacts, turn.now),
            Down::VouchedContacts(sent) => {
                sent.check(|head| turn.shared.verify(head)).into_iter().for_each(|it| self.take_contacts(it, turn));
            }
            _ => {}
        }
    }

    fn take_contacts(&mut self, contacts: Contacts, turn: &mut Turn) {
        if contacts.suffice() {
            turn.keep(Slot::Contacts, &contacts);
            self.dialer.cache(contacts);
            self.list_bureaus();
        }
    }

    /// Whether relays have just died in a network that is quick, so that a silent route is more likely dead than slow.
    pub(super) fn expects_deaths(&self, now: Stamp) -> bool {
        self.lateness.is_quick(now) && self.progress.chooser.as_ref().is_some_and(|chooser| chooser.suspects.any())
    }

    fn suspect(&mut self, index: usize, hop: usize, turn: &Turn) {
        if let Some((prover, chooser)) = self.circuits[index].prover.as_ref().zip(self.progress.chooser()) {
            chooser.suspects.note(&prover.hops, hop, turn.now);
        }
    }

    fn closed(&mut self, index: usize, ending: &Ending, turn: &mut Turn) {
        if let Ending::Hop { hop, cause: Cause::Silent } = *ending {
            self.lateness.timed_out(hop == RELAYS, turn.now);
            self.suspect(index, hop, turn);
        }
        let endpoint = self.circuits[index].endpoint;
        let moves_on = *ending == (Ending::Hop { hop: RELAYS, cause: Cause::Silent }) && self.passes_over(index, turn);
        let way = moves_on.then(|| self.way_that_served(turn.now)).flatten();
        if way.is_some() {
            // Its relays are not to blame.
            self.leave_all(turn);
        }
        let circuit = &self.circuits[index];
        if circuit.prover.is_none() || matches!(ending, Ending::Endpoint { .. }) {
            self.dialer.failed(circuit.relays, circuit.built, ending);
        }
        if circuit.is_chosen() {
            let dismissed = dial::dismissal(ending);
            if matches!(ending, Ending::Hop { hop: RELAYS, .. })
                || matches!(dismissed, Some(Dismissal::AnchorGone | Dismissal::Paused))
            {
                self.leases.doubt();
            }
            let left = match *ending {
                Ending::Hop { hop, cause: Cause::Busy } => Left::Full { hop: hop as u8 },
                Ending::Hop { cause: Cause::StaleKey, .. } => Left::Outdated,
                Ending::Hop { hop, .. } => Left::Broken { hop: Some(hop as u8) },
                Ending::Endpoint { .. } => Left::Broken { hop: None },
                Ending::Idle | Ending::Local => Left::Closed,
            };
            self.leave(index, left, turn);
        }
        let circuit = &mut self.circuits[index];
        circuit.role = Role::Gone;
        self.outbox.reroute(circuit.id());
        if moves_on {
            self.leave_instance(endpoint, way, turn);
        }
        if self.control().is_none() {
            self.leases.rerouted();
            self.progress.rerouted();
        }
    }

    /// Probes the circuits that are not fit, gives up dead ones, and leaves those whose anchors the snapshot contradicts.
    pub(super) fn check_circuits(&mut self, turn: &mut Turn) {
        self.mind_standby(turn);
        // The standby comes first, or a dead circuit's probes could use up all that she allows herself.
        let standby = self.in_role(Role::Standby).filter(|&standby| !self.circuits[standby].health.is_silent());
        for index in standby.into_iter().chain((0..self.circuits.len()).filter(|&index| Some(index) != standby)) {
            let (any_heard, circuit) = (self.any_heard(turn.now), &mut self.circuits[index]);
            if let Some(hop) = circuit.probe(any_heard, self.lateness.get(), &mut self.allowance, turn) {
                circuit.wire.close();
                self.closed(index, &Ending::Hop { hop, cause: Cause::Silent }, turn);
            } else if let Some(hop) = circuit.health.suspect() {
                self.suspect(index, hop, turn);
            } else if circuit.is_chosen()
                && circuit.prover.as_ref().and_then(|it| it.vouched(&self.leases)) == Some(false)
            {
                // Either the plan or the lease is behind the other.
                self.leases.doubt();
                self.leave(index, Left::Broken { hop: None }, turn);
            }
        }
    }

    /// Signs and sends the claims that are due. Returns whether any was sent.
    pub(super) fn settle_claims(&mut self, riding: bool, turn: &mut Turn) -> bool {
        let (control, idle, closing) = (self.control(), !self.has_round_trips(), self.phase == Phase::Closing);
        self.outbox.sign(&self.profile.identity, Chance { idle, closing, riding }, turn);
        if closing && idle {
            self.close_session(turn);
        }
        if control.is_some_and(|control| !self.circuits[control].health.is_silent()) {
            let silent = self.circuits.iter().filter(|circuit| circuit.health.is_silent());
            silent.for_each(|circuit| self.outbox.reroute(circuit.id()));
        }
        let sent = control.map(|control| &mut self.circuits[control]).is_some_and(|circuit| {
            if self.outbox.expire(turn) {
                circuit.answer_overdue(turn);
            }
            self.outbox.send(circuit, riding, &mut self.allowance, turn)
        });
        if closing && idle && self.outbox.is_empty() {
            self.circuits.iter_mut().for_each(Circuit::close);
            self.phase = Phase::Closed;
            turn.tell(Event::Closed);
        }
        sent
    }

    /// Signs the session's count. One whose opening is unsaved needs that too, since the log may yet save it.
    pub(super) fn close_session(&mut self, turn: &mut Turn) {
        if let Some((context, count)) = self.session.as_mut().and_then(|session| session.close()) {
            self.outbox.close_session(&self.profile.identity, context, count, turn);
        }
    }

    /// Whether a circuit that may carry payload needs a lease that its endpoint's clock can date.
    fn lacks_dated_lease(&self, now: Stamp) -> bool {
        self.circuits.iter().any(|it| it.is_chosen() && it.is_open() && !self.leases.is_dated_on(it, now))
    }

    pub(super) fn renew_lease(&mut self, riding: bool, turn: &mut Turn) {
        let undated = self.lacks_dated_lease(turn.now);
        // The endpoint that gave the last lease reaches the directory, and a new circuit's may be cut off.
        let gave_last = |it: &Circuit| {
            undated
                && it.is_open()
                && !it.health.is_silent()
                && self.leases.is_from(it.endpoint)
                && !self.gives_no_lease(it.endpoint)
        };
        let Some(control) = self.circuits.iter().position(gave_last).or(self.control()) else { return };
        let chosen = || self.circuits.iter().filter(|circuit| circuit.is_chosen());
        let provers = || chosen().filter_map(|circuit| circuit.prover.as_ref());
        let for_payload = self.progress.goal().is_some() && self.progress.refusal.is_none();
        // A client that waits for room can prove nothing meanwhile, and its circuit may pass through the full relays.
        let awaits_reply = self.circuits.iter().any(Circuit::has_flights);
        let queueing = self.progress.refusal.as_ref().is_some_and(Refusal::is_busy);
        let due = if queueing {
            self.leases.is_doubted()
        } else {
            self.leases.is_due(for_payload, riding || awaits_reply, turn)
        };
        let all_asked = provers().map(|prover| prover.vouched(&self.leases).is_some()).min() == Some(true);
        let unchecked = !self.relays_in_use().all(|relay| self.is_listed(relay))
            || self.leases.is_behind() && self.has_round_trips()
            || undated;
        if !due && all_asked && !unchecked && self.progress.drawn().is_empty() {
            return self.leases.suffices();
        }
        let entries = provers().flat_map(|prover| &prover.anchors).chain(self.progress.drawn());
        let landmarks = entries.filter(|entry| entry.is_anchor() && entry.endpoint_name().is_none());
        let endpoint = self.progress.goal().map(|goal| goal.endpoint);
        let dated = |circuit: &Circuit| Some((circuit.id(), circuit.date(turn.now)?));
        let clock = self.circuits[control].leads.own();
        let is_in_use = |it: &&Circuit| it.is_open() && (it.is_chosen() || it.has_flights());
        let needs = Needs {
            anchors: &Vec::from_iter(BTreeSet::from_iter(landmarks.map(|entry| entry.key).chain(endpoint))),
            relays: &Vec::from_iter(self.relays_in_use()),
            unchecked,
            due,
            dates: &self.circuits.iter().filter(|it| it.prover.is_some()).filter_map(dated).collect::<Vec<_>>(),
            endpoint: self.circuits[control].endpoint,
            clock,
            for_another: self.circuits.iter().filter(is_in_use).any(|it| it.leads.own() != clock),
            riding,
            via: self.circuits[control].id(),
            timeout: self.circuits[control].wire.timeout() + self.lateness.get(),
        };
        let overdue = self.leases.is_overdue(needs.via, turn.now);
        if (riding || self.allowance.allows(turn))
            && let Some(request) = self.leases.request(&needs, turn)
        {
            self.allowance.spend(f32::from(!riding));
            let awaits_read = request.fresh && self.lateness.queued_until() <= turn.now;
            self.listed.asked(&request);
            self.circuits[control].say(&Up::Lease(request), turn.now);
            if overdue {
                self.circuits[control].answer_overdue(turn);
                // An endpoint that is heard is waiting for the directory, which another may reach.
                if awaits_read && !self.circuits[control].health.is_silent() {
                    self.lease_declined(self.circuits[control].endpoint, turn);
                }
            }
        }
    }

    /// Dials while no circuit is open, and otherwise closes those that are of no more use.
    pub(super) fn keep_control(&mut self, turn: &mut Turn) {
        let Some(control) = self.control() else { return self.dial(&self.ranked_bureaus(turn.now), turn) };
        self.send_feedback(turn);
        self.dialer.stale |= turn.reached(self.contacts_due + CONTACTS_LIFE);
        if self.dialer.stale && turn.reached(self.contacts_due) {
            self.circuits[control].say(&Up::Contacts, turn.now);
            self.contacts_due = turn.after(CONTACTS_WAIT);
        }
        if let Some(since) = self.circuits[control].health.silent_since() {
            // A doubt or a plan needs a way to the endpoint. And once a new circuit has failed too, only one through
            // other relays shows whether the silence is her own link's.
            let has_failed = self.progress.chooser.as_ref().is_some_and(|chooser| chooser.trouble().is_some());
            let is_needed =
                self.leases.is_doubted() || has_failed || matches!(self.progress.activity, Activity::Asking { .. });
            // A slow log or planner makes it seem silent too, until its first probe is back.
            if is_needed && turn.reached(since + self.circuits[control].wire.timeout() + self.lateness.get()) {
                self.dial(&self.ranked_bureaus(turn.now), turn);
            }
            return;
        }
        if self.gives_no_lease(self.circuits[control].endpoint) && !self.others_to_ask(turn.now).is_empty() {
            return self.dial(&self.others_to_ask(turn.now), turn);
        }
        let answers_due = self.leases.is_asking()
            || self.lacks_dated_lease(turn.now)
            || self.dialer.stale && self.contacts_due > turn.now;
        for (_, circuit) in self.circuits.iter_mut().enumerate().filter(|(index, _)| *index != control) {
            let awaited = circuit.is_open() && (answers_due || self.outbox.awaits(circuit.id()));
            if circuit.role == Role::Spare && !circuit.has_flights() && !awaited {
                circuit.close();
            }
        }
    }

    fn dial(&mut self, bureaus: &[PublicKey], turn: &mut Turn) {
        if !self.may_set_up(turn) {
            return;
        }
        let racing = self.circuits.iter().filter(|circuit| circuit.role == Role::Spare).map(|circuit| circuit.relays);
        let policy = &self.profile.policy;
        let (from, suspects) =
            (Some(self.watch.position().disc.centre), self.progress.chooser.as_ref().map(|it| &it.suspects));
        let call = Call { from, policy, bureaus, ipv6_only: self.link.is_ipv6(), suspects };
        // A client that asks for nothing has no use for the network.
        let needed = policy.check().is_ok() || !self.outbox.is_empty();
        if needed
            && self.phase != Phase::Closed
            && let Some(mut route) = self.dialer.dial(&call, racing, turn)
        {
            route.expected_rtt += self.lateness.get();
            route.brisk = self.expects_deaths(turn.now);
            self.allowance.spend(SET_UP_CELLS);
            self.dialer.delay(2 * self.lateness.get());
            self.circuits.extend(Circuit::build(&route, None, &self.profile.identity, turn));
        }
    }
}
