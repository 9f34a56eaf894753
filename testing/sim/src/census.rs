//! What each role handles and holds. Set side by side for several scales, it shows what grows faster than the load.

use std::collections::BTreeMap;

use alibi_base::{PublicKey, codec};
use alibi_directory::View;
use alibi_earth::NodeId;
use alibi_lab::parts::{Part, Scenery};
use alibi_protocol::Contacts;
use foldhash::{HashMap, HashSet};
use serde::Serialize;

#[derive(Default)]
pub struct Census {
    handled: HashMap<(&'static str, NodeId), u64>,
    /// Whom each node has called, by kind.
    called: HashSet<(&'static str, NodeId, NodeId)>,
}

/// One figure, over the nodes of one role.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Tally {
    /// How many have any.
    pub nodes: u32,
    pub sum: f64,
    /// The busiest node's.
    pub most: f64,
}

/// By role, and then by what is counted.
pub type Tallies = BTreeMap<&'static str, BTreeMap<String, Tally>>;

impl Census {
    pub fn count(&mut self, node: NodeId, what: &'static str, count: usize) {
        *self.handled.entry((what, node)).or_default() += count as u64;
    }

    /// A connection outlasts its calls, so those before the scored time count too.
    pub fn call(&mut self, caller: NodeId, whom: &'static str, callee: NodeId) {
        self.called.insert((whom, caller, callee));
    }

    pub fn finish(&self, scenery: &Scenery, view: &View) -> Tallies {
        let mut figures = BTreeMap::<(NodeId, String), f64>::new();
        for (&(what, node), &count) in &self.handled {
            figures.insert((node, format!("{what} a second")), count as f64 / scenery.world.settings.duration_s);
        }
        for &(whom, caller, _) in &self.called {
            *figures.entry((caller, format!("{whom} called"))).or_default() += 1.0;
        }
        let anyone = PublicKey([0; 32]);
        let contacts = codec::encode(&Contacts::sample(view.entries.values(), 0).sent_to(&anyone, &anyone)).len();
        let [roster, entries] = [codec::encode(&view.roster), codec::encode(&view.entries)].map(|bytes| bytes.len());
        for (node, member) in (0..).zip(&scenery.cast.members) {
            let held: &[_] = match member.part {
                Part::Client(_) => &[("contacts", contacts)],
                Part::Endpoint(_) | Part::Log { .. } => &[("roster", roster), ("snapshot", entries)],
                Part::Planner(_) => &[("snapshot", entries)],
                _ => &[],
            };
            figures.extend(held.iter().map(|&(what, bytes)| ((node, format!("bytes of {what}")), bytes as f64)));
        }
        let mut tallies = Tallies::new();
        for ((node, what), figure) in figures {
            let role = match scenery.cast.member(node).part {
                Part::Relay(index) if scenery.world.relays[index].landmark => "landmark",
                part => part.role(),
            };
            let tally = tallies.entry(role).or_default().entry(what).or_default();
            *tally = Tally { nodes: tally.nodes + 1, sum: tally.sum + figure, most: tally.most.max(figure) };
        }
        tallies
    }
}
