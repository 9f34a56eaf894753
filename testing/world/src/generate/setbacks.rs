//! An ordinary day on which failures come one at a time, so that the report can say what each one cost.

use foldhash::HashMap;

use super::builder::Builder;
use super::fenwater;
use crate::{Action, Node, Place, Which};

const FREEZE_S: f64 = 2.0;
const BURST: f64 = 8.0;
/// Longer than a lease.
const DIRECTORY_DOWN_S: f64 = 45.0;

/// Nothing that dies comes back.
pub(super) fn deaths(builder: &mut Builder) {
    fenwater::usual(builder);
    builder.world.settings.infrastructure.endpoint_instances = 3;
    let [largest, landmarks, site] = doomed_relays(builder);
    let leaders = vec![Node::Log(Which::Leader), Node::Directory(Which::Leader)];
    kill_in_turn(builder, &[largest, landmarks, site, vec![Node::Instance(0, 0)], leaders]);
}

/// The largest twentieth of the relays, the landmarks by the two busiest bureaus, and the largest site's relays.
pub(super) fn doomed_relays(builder: &mut Builder) -> [Vec<Node>; 3] {
    let (reliable, relays) = (builder.reliable_relays(), &builder.world.relays);
    let mut largest = reliable.clone();
    largest.sort_by_key(|&relay| std::cmp::Reverse(relays[relay].capacity));
    let others = largest.split_off(relays.iter().filter(|relay| relay.starts_up).count().div_ceil(20));
    let mut sites = HashMap::<Place, Vec<usize>>::default();
    others.into_iter().for_each(|relay| sites.entry(relays[relay].place).or_default().push(relay));
    let site = sites.into_values().max_by_key(|site| (site.len(), site[0])).unwrap_or_default();

    builder.add_landmarks();
    let relays = |relays: Vec<usize>| relays.into_iter().map(Node::Relay).collect();
    [relays(largest), (0..2).filter_map(|bureau| builder.landmark_near(bureau)).collect(), relays(site)]
}

pub(super) fn kill_in_turn(builder: &mut Builder, turns: &[Vec<Node>]) {
    let step_s = builder.duration_s() / (turns.len() + 1) as f64;
    for (at_s, nodes) in builder.beats(step_s, step_s).zip(turns) {
        nodes.iter().for_each(|&node| builder.at(at_s, Action::Kill(node)));
    }
}

/// The longer routes stay. Each of the log's troubles lasts half of the time until the next.
pub(super) fn outages(builder: &mut Builder) {
    fenwater::usual(builder);
    let run = &mut builder.world.settings.infrastructure;
    run.shards = run.shards.max(2);
    builder.add_landmarks();
    let (step_s, leader) = (builder.duration_s() / 6.0, Node::Log(Which::Leader));
    if let Some(node) = builder.landmark_near(0) {
        builder.at(step_s, Action::Delay { node, ms: 3.0 });
    }
    builder.at(2.0 * step_s, Action::Delay { node: Node::Endpoint(0), ms: 2.0 });
    let endpoints = (0..builder.world.endpoints.len()).map(Node::Endpoint).collect();
    for (turn, peers) in [(3.0, endpoints), (4.0, vec![Node::Directory(Which::All)])] {
        for from in peers {
            builder.at(turn * step_s, Action::Cut { node: leader, from: Some(from), one_way: false });
        }
        builder.at((turn + 0.5) * step_s, Action::Heal { node: leader, from: None });
    }
    builder.at(5.0 * step_s, Action::Kill(Node::Shard(1)));
    builder.at(5.5 * step_s, Action::Start(Node::Shard(1)));
}

pub(super) fn storms(builder: &mut Builder) {
    fenwater::usual(builder);
    let (step_s, directory) = (builder.duration_s() / 18.0, Node::Directory(Which::All));
    builder.at(step_s, Action::Freeze { for_s: FREEZE_S });
    builder.at(5.0 * step_s, Action::Rate { client: None, factor: BURST });
    builder.at(6.0 * step_s, Action::Rate { client: None, factor: 1.0 });
    builder.at(9.0 * step_s, Action::Kill(directory));
    builder.at(9.0 * step_s + DIRECTORY_DOWN_S.min(4.5 * step_s), Action::Start(directory));
}

impl Builder {
    fn landmark_near(&self, bureau: usize) -> Option<Node> {
        let (place, relays) = (self.world.endpoints[bureau].place, self.world.relays.iter().enumerate());
        let nearest =
            relays.filter(|(_, relay)| relay.landmark).min_by_key(|(_, it)| it.place.distance_m(place) as u64);
        nearest.map(|(relay, _)| Node::Relay(relay))
    }
}
