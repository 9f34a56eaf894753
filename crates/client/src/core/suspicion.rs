//! Telling a dead circuit from a slow one, and from an outage of the client's own connection.
//!
//! Only the first calls for a new circuit. Building in an outage is useless, and those builds all arrive as it ends.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_onion::survey::Answer;
use alibi_onion::{ClientCircuit, LinkId, Outgoing, RELAYS};
use rand::Rng;

use super::choosing::challenge;
use super::turn::{Action, Turn};

/// Checks in a row that a suspect circuit may leave unanswered: while others can be heard, and at most.
const CHECKS: u32 = 3;
const MOST_CHECKS: u32 = 7;
/// It doubles with each check.
const FIRST_GRACE: Duration = Duration::from_millis(50);

/// The checks on a circuit on which something went unanswered.
pub struct Suspicion {
    checks: u32,
    next_at: Stamp,
    /// The relays that have answered a ping.
    answered: [bool; RELAYS],
}

/// Other relays, which are challenged when a whole circuit is silent.
#[derive(Default)]
pub struct Bystanders {
    /// Of the latest challenge, so that only a prompt answer counts.
    nonce: Option<u64>,
    unsent: Vec<Peer>,
    heard: bool,
}

pub enum Check {
    NotDue,
    /// A check was sent. If not even the entry has answered the earlier ones, bystanders should be asked.
    Sent {
        all_silent: bool,
    },
    /// This is the first hop that does not answer.
    Dead(usize),
}

impl Suspicion {
    pub fn new(now: Stamp) -> Self {
        Self { checks: 0, next_at: now, answered: [false; RELAYS] }
    }

    /// Takes a ping's answer, which took this much longer than the whole circuit should. The endpoint's has up to four
    /// times as many queues to pass.
    pub fn heard(&mut self, hop: usize, late_by: Duration, now: Stamp) {
        self.answered[hop] = true;
        self.next_at = self.next_at.max(now + late_by * (RELAYS as u32 + 1));
    }

    /// `online` says that silence cannot be blamed on the client's own connection.
    pub fn check(&mut self, wire: &mut ClientCircuit, online: bool, turn: &mut Turn) -> Check {
        if !turn.reached(self.next_at) {
            return Check::NotDue;
        }
        let silent_hop = self.answered.iter().rposition(|&answered| answered).map_or(0, |hop| hop + 1);
        if self.checks >= if online || silent_hop > 0 { CHECKS } else { MOST_CHECKS } {
            return Check::Dead(silent_hop);
        }
        wire.probe(turn.now).ok();
        // Most suspicions come of one lost packet, and the first probe clears them.
        (0..RELAYS).filter(|_| (1..CHECKS).contains(&self.checks)).for_each(|hop| wire.ping(hop));
        self.next_at = turn.after(wire.rtt() + FIRST_GRACE * (1 << self.checks));
        self.checks += 1;
        Check::Sent { all_silent: silent_hop == 0 && self.checks >= CHECKS }
    }
}

impl Bystanders {
    pub fn ask(&mut self, relays: impl IntoIterator<Item = Peer>, turn: &mut Turn) {
        let nonce = turn.shared.random.random();
        self.nonce.replace(nonce).into_iter().for_each(|last| turn.act(Action::Forget(LinkId(last))));
        turn.act(Action::Listen(LinkId(nonce)));
        (self.unsent, self.heard) = (relays.into_iter().collect(), false);
    }

    pub fn transmit(&mut self, out: &mut impl FnMut(Outgoing<'_>)) {
        for (relay, nonce) in self.unsent.drain(..).filter_map(|relay| Some((relay, self.nonce?))) {
            challenge(relay, nonce, out);
        }
    }

    pub fn receive(&mut self, datagram: &[u8]) {
        self.heard |= Answer::decode(datagram).is_some_and(|answer| Some(answer.nonce) == self.nonce);
    }

    /// Whether one of those last asked has answered.
    pub fn heard(&self) -> bool {
        self.heard
    }
}
