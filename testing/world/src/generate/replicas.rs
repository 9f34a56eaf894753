//! Faults of the directory's and the log's replicas. They follow one another, so that no more than a minority of a
//! group has a lost, old or damaged disk at any time.

use rand::seq::SliceRandom;

use super::builder::Builder;
use crate::{Action, Node, Which};

/// Names a group's replicas: `Node::Log` or `Node::Directory`.
pub(super) type Group = fn(Which) -> Node;

/// Left between faults, for a replica to catch up.
const SETTLE_S: f64 = 3.0;

#[derive(Clone, Copy)]
enum Outage {
    Interrupted,
    LeaderInterrupted,
    /// The leader hears its callers and not its followers.
    LeaderStranded,
    Wiped,
    RolledBack,
    Corrupted,
    SlowDisk,
    FullDisk,
    Blackout,
    /// The latest records are on a bare majority, one of which is wiped while the rest of it is paused. The wiped
    /// replica and the lagging ones would be enough to elect a leader without those records.
    Ambush,
}

impl Builder {
    /// Fills the scored time with faults of one group. A short run gets those that test the most.
    pub fn replica_faults(&mut self, group: Group) {
        use Outage::*;
        self.world.settings.infrastructure.keep_majority = true;
        let mut deck = [
            LeaderStranded,
            Ambush,
            Blackout,
            RolledBack,
            LeaderInterrupted,
            Corrupted,
            Wiped,
            FullDisk,
            Interrupted,
            SlowDisk,
        ];
        let mut at_s = self.between(0.5..1.5);
        loop {
            for outage in deck {
                if at_s + 2.0 * SETTLE_S > self.duration_s() {
                    return;
                }
                at_s = self.outage(group, outage, at_s) + SETTLE_S;
            }
            deck.shuffle(&mut self.rng);
        }
    }

    /// Returns when it ends.
    fn outage(&mut self, group: Group, outage: Outage, at_s: f64) -> f64 {
        let replicas = self.world.settings.infrastructure.replicas;
        let mut members: Vec<_> = (0..replicas).map(|number| group(Which::Number(number))).collect();
        members.shuffle(&mut self.rng);
        let (node, leader, all) = (members[0], group(Which::Leader), group(Which::All));
        let for_s = self.between(1.0..3.0);
        let mut end_s = at_s + for_s;
        match outage {
            Outage::Interrupted => self.interrupt(node, at_s, for_s),
            Outage::LeaderInterrupted => self.interrupt(leader, at_s, for_s),
            Outage::LeaderStranded => {
                self.at(at_s, Action::Cut { node: leader, from: Some(all), one_way: false });
                self.at(end_s, Action::Heal { node: leader, from: None });
            }
            Outage::Wiped => self.at(at_s, Action::Wipe(node)),
            Outage::RolledBack => {
                self.at(at_s, Action::Backup(node));
                self.at(end_s, Action::Rollback(node));
            }
            Outage::Corrupted => self.at(at_s, Action::Corrupt(node)),
            Outage::SlowDisk => self.at(at_s, Action::SlowDisk { node, ms: 200.0, for_s }),
            Outage::FullDisk => self.at(at_s, Action::FullDisk { node, for_s }),
            Outage::Blackout => {
                self.at(at_s, Action::PowerLoss(all));
                self.at(end_s, Action::Start(all));
            }
            Outage::Ambush => {
                let (lagging, keeping) = members[1..].split_at(replicas / 2);
                let sprung_s = at_s + 3.0;
                end_s = sprung_s + 4.0;
                for &node in keeping {
                    self.at(sprung_s, Action::Pause(node));
                    self.at(end_s, Action::Resume(node));
                }
                self.at(sprung_s, Action::Wipe(node));
                for &node in lagging {
                    self.at(at_s, Action::Cut { node, from: None, one_way: false });
                    self.at(sprung_s, Action::Heal { node, from: None });
                }
            }
        }
        end_s
    }
}
