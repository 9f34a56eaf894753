//! What a planner asks of the surveyors, in answer to their timings.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Peer, PublicKey};
use serde::{Deserialize, Serialize};

use super::Map;

/// A surveyor that watches anyone reports several times within this.
const MUTE_AFTER_S: u32 = 30;
/// Once no surveyor has reported for this long, it may be the planner that is cut off.
const LISTENS_FOR_S: u32 = 5;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Briefing {
    /// The listed anchors whose timings do not arrive. Others must watch their nodes.
    pub mute: BTreeSet<PublicKey>,
    /// By the landmark that is to time them.
    pub ways: BTreeMap<PublicKey, Vec<Way>>,
}

/// A stage that a reporter says was faster than light.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Way {
    pub through: Vec<Peer>,
    /// The landmark at its end, or else every endpoint.
    pub to: Vec<PublicKey>,
    pub is_last: bool,
}

/// Counts only the seconds in which timings were arriving.
#[derive(Debug, Default)]
pub(super) struct Listening {
    pub now_s: u32,
    reported_s: u32,
}

impl Listening {
    pub fn hear(&mut self) -> u32 {
        self.reported_s = self.now_s;
        self.now_s
    }

    pub fn tick(&mut self) {
        self.now_s = (self.now_s + 1).min(self.reported_s + LISTENS_FOR_S);
    }
}

impl Briefing {
    pub fn part_for(&self, surveyor: PublicKey) -> Self {
        let ways = self.ways.get(&surveyor).map(|ways| (surveyor, ways.clone()));
        Self { mute: self.mute.clone(), ways: ways.into_iter().collect() }
    }
}

impl Map {
    pub fn briefing(&self) -> Briefing {
        let anchors = self.landmarks().chain(self.endpoints());
        let mute = anchors.filter(|anchor| self.listening.now_s >= anchor.reported_s + MUTE_AFTER_S);
        Briefing { mute: mute.map(|anchor| anchor.entry.key).collect(), ways: self.ways_to_time() }
    }
}
