//! A test machine may stall for longer than any country allows, and the round trip is then rightly Unproved.
//!
//! So a message that was delivered, and Unproved only by its times, is sent again. Later audits of that network pass over
//! as many such receipts as that can have left. Nothing else is repeated, and with no stall nothing here has any effect.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use alibi_proof::Reason;
use serde_json::Value;

use super::{Network, Ran};

/// What a stall can cause.
const REASONS: [Reason; 4] = [Reason::TooSlow, Reason::LostCell, Reason::TimedOut, Reason::MissingLegTime];
/// A product that is late every time still fails.
const REPEATS: usize = 2;
/// One command's attempts at its message.
const RECEIPTS_EACH: usize = 3;

impl Ran {
    pub fn met_a_stall(&self) -> bool {
        let says = |reason| self.err.contains(&format!("delivered, but Unproved: {reason}"));
        self.code == Some(1) && REASONS.into_iter().any(says)
    }
}

impl Network {
    /// Runs a command that sends a message, and again if that met a stall.
    pub fn past_stalls(&self, mut send: impl FnMut() -> Ran) -> Ran {
        let (mut ran, mut repeats) = (send(), 0);
        while ran.met_a_stall() && repeats < REPEATS {
            eprintln!("A message is sent again after a stall: {ran:?}");
            (ran, repeats) = (send(), repeats + 1);
        }
        if !ran.met_a_stall() {
            self.repeats.fetch_add(repeats, Relaxed);
        }
        ran
    }

    /// How many messages were sent again.
    pub fn repeats(&self) -> usize {
        self.repeats.load(Relaxed)
    }

    /// The receipts in an export, without those of the tries that met a stall.
    pub fn exported(&self, file: &str) -> Vec<Value> {
        let (text, mut excused) = (fs::read_to_string(self.path(file)).unwrap(), 0..RECEIPTS_EACH * self.repeats());
        let receipts = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let is_late = |receipt: &Value| REASONS.iter().any(|reason| receipt["reason"] == reason.name());
        receipts.filter(|receipt| !is_late(receipt) || excused.next().is_none()).collect()
    }

    /// The option with which an audit passes over those receipts.
    pub(super) fn tolerance(&self) -> Option<String> {
        let most = RECEIPTS_EACH * self.repeats();
        (most > 0).then(|| format!("--tolerate=lost={most},narrow={most},long={most}"))
    }
}
