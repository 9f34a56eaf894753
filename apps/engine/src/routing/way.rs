//! Whether her circuits reach their entries by UDP or by TCP.
//!
//! She takes TCP while an entry that answers by TCP does not answer a datagram as long as a cell. That one trial covers a
//! network that blocks UDP, a small MTU and a port that her router has stopped serving.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_onion::survey::Challenge;
use alibi_onion::{CELL_BYTES, LinkId, Outgoing, Purpose};
use alibi_records::receipts::Link;
use rand::Rng;

use super::circuit::Role;
use super::circuits::Circuits;
use crate::turn::{Action, Turn, Wiring};

/// She also dials by TCP once UDP has brought no answer for this long.
pub const UDP_PATIENCE: Duration = Duration::from_secs(1);
/// The waits between trials double, even across a return to UDP that does not last.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const LASTING: Duration = Duration::from_secs(300);
/// One lost packet must not fail a trial.
const COPIES: usize = 2;
/// A port that gets no answer is given up after this long. Answers that are merely late come sooner.
const PORT_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Way {
    is_tcp: bool,
    changed: Stamp,
    /// Since when she has waited for a cell by UDP, and none has come.
    quiet_since: Option<Stamp>,
    new_port_at: Stamp,
    /// The latest, unless it has made her change.
    trial: Option<Box<Trial>>,
    /// Whether it is about to decide that she takes TCP, so that a new circuit by UDP would be wasted.
    pub is_deciding: bool,
    trials: u32,
    next_trial_at: Stamp,
    /// Whether her network takes IPv6 packets to IPv4 addresses.
    pub has_nat64: bool,
}

struct Trial {
    entry: Peer,
    nonce: u64,
    began: Stamp,
    is_due: bool,
}

impl Way {
    /// For new circuits.
    pub fn link(&self) -> Link {
        if self.is_tcp { Link::Tcp } else { Link::Udp }
    }

    /// Whether UDP has failed her for long enough to try TCP.
    pub fn doubts_udp(&self, turn: &mut Turn) -> bool {
        self.quiet_since.is_some_and(|since| turn.reached(since + UDP_PATIENCE))
    }

    /// Takes a UDP datagram that bears one of her ids.
    pub fn heard(&mut self, datagram: &[u8]) {
        self.quiet_since.take_if(|_| datagram.len() == CELL_BYTES);
    }

    /// Returns the link to which she has just changed, if any.
    pub fn mind(&mut self, circuits: &Circuits, turn: &mut Turn) -> Option<Link> {
        let by_udp = || circuits.iter().filter(|it| it.link() == Link::Udp && it.role != Role::Gone);
        self.is_deciding = false;
        if self.quiet_since.is_none() {
            if self.is_tcp {
                return self.change(turn);
            }
            by_udp().find(|it| turn.shared.has_tcp && (!it.is_open() || it.health.is_silent()))?;
            (self.quiet_since, self.new_port_at) = (Some(turn.now), turn.now + PORT_PATIENCE);
            self.end_trial(turn);
        }
        if self.new_port_at <= turn.now && by_udp().next().is_none() {
            self.new_port_at = turn.now + PORT_PATIENCE;
            turn.wire(Wiring::NewPort);
        }
        let answering = circuits.iter().filter(|it| it.is_open() && !it.health.is_silent());
        let (circuit, entry) =
            answering.filter(|it| it.link() == Link::Tcp).min_by_key(|it| it.role).map(|it| (it, it.entry))?;
        let wait = circuit.wire.timeout().min(UDP_PATIENCE / 2);
        let latest = self.trial.as_ref().map(|trial| (trial.entry, trial.began));
        self.is_deciding = !self.is_tcp && self.doubts_udp(turn);
        match latest {
            // A client with nothing to send stays silent.
            _ if self.is_tcp && circuit.health.last_heard < self.next_trial_at => {}
            _ if self.is_tcp => self.begin_trial(entry, turn),
            _ if !self.is_deciding => {}
            Some((tried, began)) if tried == entry => {
                return turn.reached(began + wait).then(|| self.change(turn))?;
            }
            _ => {
                self.begin_trial(entry, turn);
                turn.after(wait);
            }
        }
        None
    }

    fn change(&mut self, turn: &mut Turn) -> Option<Link> {
        if !self.is_tcp && self.changed + LASTING <= turn.now {
            self.trials = 0;
        }
        (self.is_tcp, self.is_deciding, self.changed) = (!self.is_tcp, false, turn.now);
        self.next_trial_at = turn.back_off(FIRST_WAIT, self.trials, LONGEST_WAIT);
        self.end_trial(turn);
        Some(self.link())
    }

    fn begin_trial(&mut self, entry: Peer, turn: &mut Turn) {
        self.end_trial(turn);
        let nonce = turn.shared.random.random();
        turn.act(Action::Listen(LinkId(nonce)));
        self.trial = Some(Box::new(Trial { entry, nonce, began: turn.now, is_due: true }));
        self.trials += 1;
        self.next_trial_at = turn.back_off(FIRST_WAIT, self.trials, LONGEST_WAIT);
    }

    fn end_trial(&mut self, turn: &mut Turn) {
        self.trial.take().into_iter().for_each(|trial| turn.act(Action::Forget(LinkId(trial.nonce))));
    }

    pub fn transmit(&mut self, out: &mut impl FnMut(Outgoing<'_>)) {
        if let Some(trial) = self.trial.as_mut().filter(|trial| trial.is_due) {
            trial.is_due = false;
            let bytes = &Challenge { node: trial.entry.key, nonce: trial.nonce }.encode_in_full();
            (0..COPIES)
                .for_each(|_| out(Outgoing { to: trial.entry.address, bytes, tag: 0, purpose: Purpose::Survey }));
        }
    }
}
