//! Finding out which of the volunteers that a client knows are still there.
//!
//! A dead entry takes seconds to give up on, and after a day away most are dead. A challenge takes one round trip.
//! It shows her address to every one of them, so it is sent only when circuits do not open.

use std::time::Duration;

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_onion::survey::{Answer, Challenge};
use alibi_onion::{LinkId, Outgoing, Purpose};
use rand::Rng;

use super::turn::{Action, Turn};

/// How long circuits may try before the first call. Each later call waits twice as long.
const FIRST_WAIT: Duration = Duration::from_millis(900);
const LONGEST_WAIT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct RollCall {
    called: Vec<Called>,
    calls: u32,
    next_at: Option<Stamp>,
    unsent: bool,
}

struct Called {
    relay: Peer,
    nonce: u64,
    answered: bool,
}

impl RollCall {
    /// Call it while no circuit is open.
    pub fn advance(&mut self, volunteers: impl Iterator<Item = Peer>, turn: &mut Turn) {
        let next_at = *self.next_at.get_or_insert_with(|| turn.after(FIRST_WAIT));
        if !turn.reached(next_at) {
            return;
        }
        if self.calls == 0 {
            for relay in volunteers {
                let nonce = turn.shared.random.random();
                turn.act(Action::Listen(LinkId(nonce)));
                self.called.push(Called { relay, nonce, answered: false });
            }
        }
        (self.next_at, self.unsent) = (Some(turn.back_off(FIRST_WAIT, self.calls, LONGEST_WAIT)), true);
        self.calls += 1;
    }

    /// Forgets who has answered.
    pub fn end(&mut self, turn: &mut Turn) {
        std::mem::take(self).called.iter().for_each(|called| turn.act(Action::Forget(LinkId(called.nonce))));
    }

    pub fn transmit(&mut self, out: &mut impl FnMut(Outgoing<'_>)) {
        if std::mem::take(&mut self.unsent) {
            for Called { relay, nonce, .. } in self.called.iter().filter(|called| !called.answered) {
                let bytes = Challenge { node: relay.key, nonce: *nonce }.encode();
                out(Outgoing { to: relay.address, bytes: &bytes, tag: 0, purpose: Purpose::Survey });
            }
        }
    }

    /// Returns whether it is the first answer that any relay has given.
    pub fn receive(&mut self, datagram: &[u8]) -> bool {
        let (nonce, was_silent) = (Answer::decode(datagram).map(|answer| answer.nonce), !self.is_answered());
        self.called.iter_mut().filter(|called| Some(called.nonce) == nonce).for_each(|called| called.answered = true);
        was_silent && self.is_answered()
    }

    /// Calls a relay again, since a circuit has failed at it.
    pub fn doubt(&mut self, relay: &PublicKey) {
        self.called.iter_mut().filter(|called| called.relay.key == *relay).for_each(|called| called.answered = false);
    }

    pub fn is_answered(&self) -> bool {
        self.called.iter().any(|called| called.answered)
    }

    /// Whether it was called, and has not answered.
    pub fn is_absent(&self, relay: &PublicKey) -> bool {
        self.called.iter().any(|called| called.relay.key == *relay && !called.answered)
    }
}
