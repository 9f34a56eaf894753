//! What a client keeps on disk of its choices.

use alibi_protocol::advice::Plan;
use serde::{Deserialize, Serialize};

use super::guards::Guards;

/// What is worth keeping across restarts, for one goal.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(Guards, StoredPlan)", into = "(Guards, StoredPlan)")]
pub struct Memory {
    pub(super) guards: Guards,
    pub(super) plan: Option<Plan>,
}

#[derive(Serialize, Deserialize)]
enum StoredPlan {
    None,
    /// Up to 0.3.0, a plan began with the number of a design for spreading load.
    Numbered(u8, Plan),
    Plain(Plan),
}

impl From<(Guards, StoredPlan)> for Memory {
    fn from((guards, plan): (Guards, StoredPlan)) -> Self {
        let plan = match plan {
            StoredPlan::None => None,
            StoredPlan::Numbered(_, plan) | StoredPlan::Plain(plan) => Some(plan),
        };
        Self { guards, plan }
    }
}

impl From<Memory> for (Guards, StoredPlan) {
    fn from(memory: Memory) -> Self {
        (memory.guards, memory.plan.map_or(StoredPlan::None, StoredPlan::Plain))
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::codec;
    use alibi_protocol::advice::Route;

    use super::*;

    #[test]
    fn guards_and_plans_that_earlier_releases_stored_still_open() {
        // One guard with two strikes, and a plan with no relays and one route.
        let stored = [1, 9, 9, 9, 9, 9, 9, 9, 9, 2, 1, 3, 0, 1, 0, 1, 2, 50, 20, 0];
        let memory: Memory = codec::decode(&stored).unwrap();
        let route = Route { hops: [0, 1, 2], rtt_us: 50, slack_us: 20, crowded: false };
        assert_eq!((memory.guards.ids().len(), &memory.plan.as_ref().unwrap().routes[..]), (1, &[route][..]));
        assert_eq!(codec::decode::<Memory>(&codec::encode(&memory)).unwrap(), memory);
    }
}
