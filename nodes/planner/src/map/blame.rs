//! Blame for spoiled circuits, of which no one client can lay much on a relay.

use alibi_base::{Hash, PublicKey};
use alibi_protocol::advice::Feedback;
use serde::{Deserialize, Serialize};

/// Clients fall into this many circles by their keys. A planner is told the circle, which is far too little to name one.
const CIRCLES: usize = 8;
/// The most suspicion that one circle's reports can keep on a relay. That about halves its circuits.
const MOST_OF_A_CIRCLE: f32 = 0.15;
/// How much one circuit's outcome moves a relay's suspicion.
const OUTCOME_WEIGHT: f32 = 0.4;
/// What is left of a suspicion a second later: half after two minutes. A shunned relay gets no good reports.
const SUSPICION_KEPT: f32 = 0.994;

/// A client's feedback, as her endpoint passes it on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub feedback: Feedback,
    pub(super) circle: u8,
}

impl Report {
    /// Her circle is the same at every endpoint, so she gains nothing by using several.
    pub fn new(client: &PublicKey, feedback: Feedback) -> Self {
        Self { feedback, circle: Hash::of("alibi feedback circle", client).0[0] % CIRCLES as u8 }
    }
}

/// What each circle has laid on one relay.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Blame([f32; CIRCLES]);

impl Blame {
    /// From 0 to 1: its share of the blame for the latest circuits through it.
    pub fn suspicion(&self) -> f32 {
        self.0.iter().sum()
    }

    /// Takes its share, from 0 to 1, of the blame for a reported circuit.
    pub fn lay(&mut self, share: f32, report: &Report) {
        let suspicion = self.suspicion();
        let change = OUTCOME_WEIGHT * (share - suspicion);
        if change < 0.0 {
            self.keep(1.0 + change / suspicion);
        } else {
            let laid = &mut self.0[usize::from(report.circle) % CIRCLES];
            *laid = (*laid + change).min(MOST_OF_A_CIRCLE);
        }
    }

    pub fn age_one_second(&mut self) {
        self.keep(SUSPICION_KEPT);
    }

    fn keep(&mut self, share: f32) {
        self.0.iter_mut().for_each(|laid| *laid *= share);
    }
}
