//! What each of a world's faults cost the clients that it hit.

use alibi_world::{Action, Event, Node, Which, World};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::Sent;
use crate::measures::{Durations, Tally};
use crate::offer::Offer;

/// A fault answers for the offers of this long after it, or until the next fault.
const AFTERMATH_US: i64 = 10_000_000;
/// A world with more is a search for broken promises, in which no fault can be told from the next.
const MOST_BLOWS: usize = 16;
/// An instance is taken to have held the requests that were sent to it this shortly before it died.
const HELD_US: i64 = 1_000_000;

/// The faults of one instant.
pub(crate) struct Blow {
    pub at_us: i64,
    until_us: i64,
    /// `None` is everyone.
    pub struck: Vec<Option<Node>>,
    clients: HashMap<usize, Client>,
}

#[derive(Default)]
struct Client {
    /// When her last round trip before the fault was sent, and whether it used a struck node.
    before: Option<(i64, bool)>,
    used_after: bool,
    cost: Cost,
}

/// What became of the offers in a fault's aftermath.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub clients: u64,
    pub tally: Tally,
    pub unanswered: u64,
    /// From offer to saved.
    pub waits: Durations,
    /// From offer to first sending.
    pub holds: Durations,
}

impl Cost {
    pub fn merge(&mut self, other: Self) {
        self.clients += other.clients;
        self.tally += other.tally;
        self.unanswered += other.unanswered;
        self.waits.merge(other.waits);
        self.holds.merge(other.holds);
    }
}

impl Blow {
    /// A world's faults in order, if it has few enough. Ordinary churn and clients' own mishaps are none.
    pub fn all(world: &World) -> Vec<Self> {
        let mut blows: Vec<Self> = Vec::new();
        for event in world.events.iter().filter(|event| event.at_s >= 0.0) {
            let node = match event.action {
                Action::Kill(node) | Action::Pause(node) | Action::PowerLoss(node) | Action::Cut { node, .. } => {
                    Some(node)
                }
                Action::Delay { node, ms } if ms > 0.0 => Some(node),
                Action::Rate { client: None, factor } if factor > 1.0 => None,
                Action::Freeze { .. } => None,
                _ => continue,
            };
            let at_us = (event.at_s * 1e6) as i64;
            match blows.last_mut() {
                _ if matches!(node, Some(Node::Client(_))) => {}
                Some(last) if last.at_us == at_us => last.struck.extend((!last.struck.contains(&node)).then_some(node)),
                last => {
                    last.into_iter().for_each(|last| last.until_us = last.until_us.min(at_us));
                    let (until_us, clients) = (at_us + AFTERMATH_US, HashMap::default());
                    blows.push(Self { at_us, until_us, struck: vec![node], clients });
                }
            }
        }
        if blows.len() > MOST_BLOWS { Vec::new() } else { blows }
    }

    fn is_used_by(&self, sent: &Sent) -> bool {
        self.struck.iter().any(|node| match *node {
            Some(Node::Relay(relay)) => sent.relays.contains(&relay),
            Some(node @ (Node::Endpoint(_) | Node::Instance(..))) => sent.went_to(node),
            Some(Node::Log(Which::Leader)) => sent.shard == 0,
            Some(Node::Shard(shard)) => sent.shard == shard,
            _ => true,
        })
    }

    pub fn note(&mut self, offer: Offer) {
        let (at_us, first) = (self.at_us, offer.first());
        if first.offered_us >= self.until_us {
            return;
        }
        let uses: Vec<_> = offer.attempts().map(|sent| (sent.sent_us, self.is_used_by(sent))).collect();
        let client = self.clients.entry(first.client).or_default();
        client.before = client.before.max(uses.iter().copied().filter(|used| used.0 < at_us).max());
        client.used_after |= uses.iter().any(|&(sent_us, used)| used && sent_us >= at_us);
        // An offer that was still under way counts too.
        let saved_us = offer.saved_us();
        if first.offered_us >= at_us || first.sent.is_some() && saved_us.is_none_or(|saved_us| saved_us >= at_us) {
            client.cost.tally += Tally::of(offer);
            client.cost.unanswered += u64::from(offer.is_unanswered());
            first.sent.iter().for_each(|sent| client.cost.holds.add(sent.sent_us - first.offered_us));
            saved_us.into_iter().for_each(|saved_us| client.cost.waits.add(saved_us - first.offered_us));
        }
    }

    /// It hit a client whose last round trip before it, or any in its aftermath, used a node that it struck.
    pub fn cost(self) -> Cost {
        let mut total = Cost::default();
        let hit = self.clients.into_values().filter(|it| it.used_after || it.before.is_some_and(|(_, used)| used));
        hit.for_each(|client| total.merge(Cost { clients: 1, ..client.cost }));
        total
    }
}

/// Whether a request may have died with the bureau's instance that had it.
pub(crate) fn died_with_instance(world: &World, sent: &Sent) -> bool {
    let from = world.events.partition_point(|event| event.at_s * 1e6 < sent.sent_us as f64);
    let mut soon = world.events[from..].iter().take_while(|event| event.at_s * 1e6 < (sent.sent_us + HELD_US) as f64);
    soon.any(|event| matches!(event.action, Action::Kill(node) | Action::PowerLoss(node) if sent.went_to(node)))
}

/// Whether a request left for a bureau's instance that never held it, since it was dead by the time that it could arrive.
pub(crate) fn found_instance_dead(world: &World, sent: &Sent) -> bool {
    let Some((bureau, instance)) = sent.meant_for else { return false };
    let is_it = |node| node == Node::Endpoint(bureau) || node == Node::Instance(bureau, instance);
    let is_dead = |event: &Event| match event.action {
        Action::Kill(node) | Action::PowerLoss(node) if is_it(node) => Some(true),
        Action::Start(node) if is_it(node) => Some(false),
        _ => None,
    };
    let earlier = world.events.partition_point(|event| event.at_s * 1e6 < (sent.sent_us + HELD_US) as f64);
    world.events[..earlier].iter().rev().find_map(is_dead) == Some(true) && !died_with_instance(world, sent)
}
