//! One turn of a client.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::{LinkId, Outgoing};
use alibi_records::receipts::Link;

use super::state::{Core, Phase};
use crate::congestion::traffic::Traffic;
use crate::routing::circuit::{Circuit, Role, no_queue};
use crate::turn::{DriverState, Turn};

/// Left alone, each list would stay as large as its worst moment ever made it. This waits for a turn that is taken anyway.
const TIDY_EVERY: Duration = Duration::from_secs(30);

impl Core {
    /// Takes a UDP datagram, which arrived no later than `now`. Returns whether a circuit took it.
    pub fn receive(&mut self, id: LinkId, datagram: &mut [u8], now: Stamp) -> bool {
        if self.circuits.get_mut(id).is_some_and(|circuit| circuit.link() == Link::Tcp) {
            return false;
        }
        self.way.heard(datagram);
        self.take_datagram(id, datagram, now)
    }

    pub(super) fn take_datagram(&mut self, id: LinkId, datagram: &mut [u8], now: Stamp) -> bool {
        let Some(circuit) = self.circuits.get_mut(id) else {
            if self.progress.hail_answered(datagram, self.way.link(), no_queue(&self.traffic.own_link.slack), now) {
                self.traffic.queues.prompt(now);
                self.traffic.last_heard = now;
            }
            self.progress.scout_answered(datagram, self.way.link(), now);
            self.dialer.receive(datagram, now);
            return false;
        };
        let (taken, prompt) = (circuit.wire.receive(now, datagram), circuit.wire.take_prompt());
        circuit.wire.take_advice().into_iter().for_each(|advice| self.traffic.door.advised(advice, now));
        if prompt {
            self.traffic.queues.prompt(now);
        }
        if taken || prompt {
            self.traffic.last_heard = now;
        }
        taken
    }

    /// Decides all that there is to decide. No packet leaves.
    pub fn advance(&mut self, now: Stamp, shared: &mut DriverState) {
        let turn = &mut Turn::new(now, shared);
        for circuit in self.circuits.iter_mut() {
            if !circuit.wire.is_open()
                && (now < self.traffic.queues.queued_until() || self.dialer.may_meet_queues(circuit.link()))
            {
                circuit.wire.expect_late_welcome(now);
            }
            circuit.wire.tick(now);
        }
        // Until she has a circuit that proves, she cannot tell a queue herself. Setting one up would only add to it, and fail.
        if self.traffic.door.take_news_of_a_queue() && self.circuits.in_role(Role::Active).is_none() {
            self.traffic.met_shared_queue(turn);
        }
        self.drain(turn);
        self.mind_silence(now);
        self.circuits.iter_mut().for_each(|circuit| circuit.mind_queries(&mut self.traffic.budget, turn));
        while self.phase != Phase::Closed && !self.rests(turn) {
            // Silent circuits' probes could use up all that she allows herself. They come first only if a queue may be why.
            if !self.traffic.queues.has_met_one(now) {
                self.try_tcp(turn);
            }
            self.mind_rests(turn);
            self.mind_silence(now);
            self.check_circuits(turn);
            self.mind_connections(turn);
            self.mind_comeback(now);
            self.call_the_absent(turn);
            self.drop_needless_draw(turn);
            self.choose(turn);
            self.hail_next_entry(turn);
            self.take_back(now);
            self.offers.refuse_unwanted(&self.streams, turn);
            self.dispatch(turn);
            self.look_out(turn);
            self.settle_claims(turn);
            self.renew_lease(turn);
            self.ask_questions(turn);
            self.keep_control(turn);
            if !self.drain(turn) {
                break;
            }
        }
        self.traffic.end_turn(now);
        self.set_gates(turn);
        self.wake = turn.wake;
    }

    /// She is unheard while a circuit is in doubt that a queue could explain, and no prompt answer has ruled one out.
    fn mind_silence(&mut self, now: Stamp) {
        let expects_queues = self.traffic.expects_queues(now);
        let Traffic { budget, queues, last_heard, .. } = &mut self.traffic;
        let may_queue = |it: &Circuit| {
            // Whatever has answered since it fell silent did not meet its trouble.
            let is_alone = it.health.silent_since().is_some_and(|since| since < *last_heard);
            expects_queues || *last_heard + it.rtt() < now && !is_alone
        };
        let is_unheard = self.circuits.iter().any(|it| it.is_in_doubt() && may_queue(it)) && !queues.was_prompt(now);
        budget.mind_silence(is_unheard, now);
    }

    /// Hands out the packets to send, and returns when the next turn is due. They must leave after `now` was read.
    pub fn transmit(&mut self, now: Stamp, shared: &mut DriverState, out: &mut impl FnMut(Outgoing<'_>)) -> Stamp {
        let turn = &mut Turn::new(now, shared);
        // On a slow link, payload must not wait behind another circuit's packets.
        for is_active in [true, false] {
            let circuits = self.circuits.iter_mut().filter(|circuit| (circuit.role == Role::Active) == is_active);
            circuits.for_each(|circuit| circuit.transmit(now, out));
        }
        self.yield_to_upkeep(now);
        self.progress.send_challenges(now, out);
        self.dialer.transmit(now, out);
        self.way.transmit(out);
        let again = self.drain(turn);
        self.circuits.drop_gone(turn);
        self.give_back_room(now);
        let deadlines = self.circuits.iter().filter_map(|circuit| circuit.wire.deadline());
        deadlines.fold(if again { now } else { self.wake }, Stamp::min)
    }

    /// Claims, probes and handshakes take her link too. Bulk that fills it must make room for them.
    fn yield_to_upkeep(&mut self, now: Stamp) {
        let cells = self.circuits.iter_mut().map(|circuit| circuit.wire.take_upkeep()).sum();
        if cells > 0 && self.streams.has_had_any() {
            let time = self.traffic.pace.yield_to(cells, !self.rests.is_empty(), now);
            self.circuits.iter_mut().for_each(|circuit| circuit.wire.defer(now, time));
        }
    }

    fn give_back_room(&mut self, now: Stamp) {
        if self.tidied + TIDY_EVERY <= now {
            self.tidied = now;
            self.circuits.give_back_room();
            self.offers.waiting.shrink_to_fit();
            self.counts.give_back_room(now);
        }
    }
}
