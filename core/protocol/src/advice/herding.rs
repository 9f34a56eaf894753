//! The designs for spreading load.

use serde::{Deserialize, Serialize};

/// How a network keeps clients from piling onto the same relays. Planners and relays are given the same one, and
/// clients learn it from their plans.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Herding {
    /// The fastest provable circuit, and the next fastest when it fails. Kept for comparison.
    Fastest,
    /// A random draw by spare capacity, and relays that refuse circuits when they are full.
    Spare,
    /// A random draw that shuns relays with measured queues. Relays admit everything.
    Queues,
    /// Spare capacity, admission and measured queues together.
    #[default]
    Combined,
}

impl Herding {
    pub const ALL: [Self; 4] = [Self::Fastest, Self::Spare, Self::Queues, Self::Combined];

    /// Whether relays refuse what they cannot carry, and planners weigh them by the room that they have left.
    pub fn counts_load(self) -> bool {
        matches!(self, Self::Spare | Self::Combined)
    }

    /// Whether planners add measured queues to their predictions.
    pub fn counts_queues(self) -> bool {
        matches!(self, Self::Queues | Self::Combined)
    }
}
