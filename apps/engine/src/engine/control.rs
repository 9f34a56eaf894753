//! Keeping a way open to the endpoint.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_onion::LinkId;
use alibi_protocol::Up;
use alibi_records::receipts::Link;
use rand::Rng;

use super::bureaus::errand;
use super::state::{Core, Phase};
use crate::congestion::budget::SET_UP_CELLS;
use crate::routing::circuit::{Circuit, Role, no_queue};
use crate::routing::dial::Call;
use crate::routing::progress::Activity;
use crate::routing::prospects::Errand;
use crate::turn::Turn;

/// Feedback waits this long for a cell to ride on.
const FEEDBACK_WAIT: Duration = Duration::from_secs(5);
const CONTACTS_WAIT: Duration = Duration::from_secs(5);
/// Contacts with their proof take several cells, which could hold up a reply. So they wait this long for a lull.
const LULL_WAIT: Duration = Duration::from_secs(2);
/// Volunteers leave and instances are added while a client runs.
const CONTACTS_LIFE: Duration = Duration::from_secs(1800);
/// About so many instances fill a cell of contacts.
const BUREAUS_A_CELL: usize = 16;
/// Many find the same relays dead at once, and need the network to mend their circuits first.
const AFTER_A_DEATH: Duration = Duration::from_secs(30);

/// It borrows only what it needs of the core, so that the dialler can change meanwhile.
macro_rules! call {
    ($core:expr, $bureaus:expr) => {
        Call {
            from: $core.profile.hint.map(|hint| *hint),
            policy: $core.profile.bounds(),
            bureaus: $bureaus,
            ipv6_only: $core.is_ipv6_only(),
            suspects: $core.progress.chooser.as_ref().map(|it| &it.suspects),
            newest_used: $core.leases.newest(),
        }
    };
}

impl Core {
    /// Dials while no circuit is open, and otherwise closes those that are of no more use.
    pub(super) fn keep_control(&mut self, turn: &mut Turn) {
        let Some(control) = self.control() else { return self.dial(None, turn) };
        self.send_feedback(turn);
        self.renew_contacts(control, turn);
        if let Some(since) = self.circuits[control].health.silent_since() {
            // A doubt or a plan needs a way to the endpoint. And once a new circuit has failed too, only one through
            // other relays shows whether the silence is her own link's, unless some relay has just answered.
            let has_failed = self.progress.chooser.as_ref().is_some_and(|chooser| chooser.trouble().is_some())
                && !self.traffic.queues.is_quick(turn.now);
            let is_needed = self.renewal.is_doubted
                || has_failed
                || self.progress.is_entry_silent()
                || matches!(self.progress.activity, Activity::Asking { .. });
            // A slow log or planner makes it seem silent too, until its first probe is back.
            if is_needed && turn.reached(since + self.circuits[control].wire.timeout() + self.traffic.queues.lateness())
            {
                self.dial(None, turn);
            } else {
                self.try_tcp(turn);
            }
            return;
        }
        if self.renewal.gives_none(self.circuits[control].endpoint) && !self.others_to_ask(turn.now).is_empty() {
            return self.dial(Some(&self.others_to_ask(turn.now)), turn);
        }
        if self.renewal.gives_none(self.circuits[control].endpoint) {
            self.seek_successor(control, turn);
        } else {
            self.dialer.end_search(turn);
        }
        if self.circuits.iter().all(|circuit| circuit.role != Role::Spare || circuit.id() == control) {
            return;
        }
        let answers_due = self.renewal.is_asking()
            || self.lacks_lease(turn.now).is_some()
            || self.dialer.stale && self.dialer.contacts_due > Some(turn.now);
        for circuit in self.circuits.iter_mut().filter(|circuit| circuit.id() != control) {
            let awaited = circuit.is_open() && (answers_due || self.outbox.awaits(circuit.id()));
            let is_used = circuit.has_flights()
                || circuit.is_watched()
                || circuit.is_call
                || self.calls.asked.is_some_and(|(via, _)| via == circuit.id());
            if circuit.role == Role::Spare && !is_used && !awaited {
                circuit.close();
            }
        }
    }

    /// Contacts and their proof take more packets than all the rest of a start, and are mostly for the next one. So a rush
    /// spreads them over their whole life. Her first plan or probe shows whether there is one, so a long list waits for that.
    fn renew_contacts(&mut self, control: LinkId, turn: &mut Turn) {
        let is_starting = matches!(self.progress.activity, Activity::Asking { .. } | Activity::Built);
        let is_dear = || self.dialer.bureaus().nth(BUREAUS_A_CELL).is_some();
        if self.dialer.renew_at.is_none() && !(is_starting && (self.rush.may_be_on(turn.now) || is_dear())) {
            let share = if self.rush.is_on(turn.now) { turn.shared.random.random() } else { 0.0 };
            self.dialer.renew_at = Some(turn.now + CONTACTS_LIFE.mul_f32(share));
        }
        if let Some(at) = &mut self.dialer.renew_at
            && std::mem::take(&mut self.dialer.has_dead_relay)
            && !self.rush.is_on(turn.now)
        {
            *at = (*at).min(turn.now + AFTER_A_DEATH.mul_f32(turn.shared.random.random()));
        }
        self.dialer.stale |= self.dialer.renew_at.is_some_and(|at| turn.reached(at));
        if self.dialer.stale && self.dialer.contacts_due.is_none_or(|due| turn.reached(due)) {
            self.circuits[control].say(&Up::Contacts, turn.now);
            self.dialer.contacts_due = Some(turn.after(CONTACTS_WAIT));
            self.dialer.renew_at = Some(turn.now + CONTACTS_LIFE);
        }
        let is_sending = self.circuits.in_role(Role::Active).is_some() && self.has_round_trips();
        if self.dialer.unvouched_since.take_if(|since| !is_sending || turn.reached(*since + LULL_WAIT)).is_some() {
            self.circuits[control].say(&Up::VouchedContacts, turn.now);
        }
    }

    /// Her instance may give no lease because it was revoked, and then it never names the one that has replaced it.
    fn seek_successor(&mut self, control: LinkId, turn: &mut Turn) {
        let (call, circuit) = (call!(self, &Vec::new), &self.circuits[control]);
        let link = circuit.link();
        if let Some(route) = self.dialer.search(&call, circuit.entry, link, turn) {
            self.call(&route, link, turn);
        }
    }

    pub(super) fn try_tcp(&mut self, turn: &mut Turn) {
        let is_silent = |control| self.circuits[control].health.is_silent();
        if self.way.link() == Link::Udp && self.way.doubts_udp(turn) && self.control().is_some_and(is_silent) {
            self.dial_by(Link::Tcp, None, turn);
        }
    }

    /// Dials one of these, or else of all that she may send to.
    fn dial(&mut self, bureaus: Option<&[PublicKey]>, turn: &mut Turn) {
        if self.way.doubts_udp(turn) || turn.shared.has_tcp && self.dialer.asks_in_vain(turn.now) {
            self.dial_by(Link::Tcp, bureaus, turn);
        }
        self.dial_by(Link::Udp, bureaus, turn);
    }

    fn dial_by(&mut self, link: Link, bureaus: Option<&[PublicKey]>, turn: &mut Turn) {
        if !self.traffic.may_set_up(turn) {
            return;
        }
        let racing =
            self.circuits.iter().filter(|it| it.role == Role::Spare && it.link() == link).map(|it| &it.relays[..]);
        let errand = errand!(self, turn.now);
        let ranked = || bureaus.map_or_else(|| self.prospects.ranked_keys(errand), <[_]>::to_vec);
        let call = call!(self, &ranked);
        // A client that asks for nothing has no use for the network.
        let needed = self.profile.policy.check().is_ok() || !self.outbox.is_empty();
        if needed
            && self.phase != Phase::Closed
            && let Some(mut route) = self.dialer.dial(&call, link, racing, turn)
        {
            route.expected_rtt += self.traffic.queues.lateness();
            route.brisk = self.expects_deaths(turn.now);
            self.traffic.budget.spend(SET_UP_CELLS);
            self.dialer.delay(link, 2 * self.traffic.queues.lateness());
            self.circuits.add(Circuit::bootstrap(&route, link, &self.profile.identity, self.credential, turn));
        }
    }

    /// While her own entry is silent, another's prompt answer shows that it is dead, and that no queue holds it up.
    pub(super) fn hail_next_entry(&mut self, turn: &mut Turn) {
        if self.traffic.budget.is_unheard() && !self.traffic.expects_queues(turn.now) {
            self.progress.hail(self.way.link(), no_queue(&self.traffic.own_link.slack), turn);
        }
    }

    /// A route that was drawn in a silence is not built once that has turned out to be a queue.
    pub(super) fn drop_needless_draw(&mut self, turn: &mut Turn) {
        if let Activity::Drawn { choice, .. } = self.progress.activity
            && self.traffic.expects_queues(turn.now)
            && self.circuits.with_role(Role::Active).is_some_and(|active| !active.health.is_silent())
        {
            self.progress.chooser().into_iter().for_each(|chooser| chooser.not_tried(&choice));
            self.progress.enter(Activity::Free);
        }
    }

    fn send_feedback(&mut self, turn: &mut Turn) {
        let active = self.control().filter(|&control| self.circuits[control].role == Role::Active);
        let asking =
            self.control().filter(|_| matches!(self.progress.activity, Activity::Asking { .. } | Activity::Until(_)));
        if let Some(control) = active.or(asking)
            && let Some(chooser) = self.progress.chooser()
        {
            for feedback in chooser.take_feedback() {
                self.circuits[control].say(&Up::Feedback(feedback), turn.now + FEEDBACK_WAIT);
            }
        }
    }

    /// A bootstrap circuit that answers when nothing did shows that the network is back, unless it was only queueing.
    pub(super) fn mind_comeback(&mut self, now: Stamp) {
        let answering = self.circuits.iter().find(|it| it.is_open() && !it.health.is_silent());
        if self.dialer.is_cut_off {
            self.dialer.back_at = now;
        }
        if answering.is_none() {
            self.progress.kept_her_link &= self.dialer.is_cut_off;
            self.progress.kept_her_link |= self.traffic.queues.was_prompt(now);
        }
        let was_outage = !self.progress.kept_her_link;
        let is_back = std::mem::replace(&mut self.dialer.is_cut_off, answering.is_none())
            && answering.is_some_and(|circuit| circuit.proving.is_none())
            && !self.traffic.queues.has_met_one(now);
        let Some(chooser) = self.progress.chooser().filter(|_| is_back) else { return };
        let was_refusing = chooser.is_refusing();
        // Behind a router, another network looks just like an outage. Unless she is refused, her next circuit will show it.
        if was_outage && was_refusing {
            chooser.moved();
        }
        if chooser.reconnected(now) || was_refusing && !chooser.is_refusing() {
            self.progress.refusal = None;
            if matches!(self.progress.activity, Activity::Until(_)) {
                self.progress.enter(Activity::Free);
            }
        }
    }
}
