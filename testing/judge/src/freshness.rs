//! P5 from the outside: when the directory could truly be read, and which snapshot was truly current.

use std::collections::BTreeMap;
use std::ops::Range;

use alibi_world::{Action, Node, Which, World};
use foldhash::{HashMap, HashSet};

use crate::{Fault, Sent};

pub(crate) const LEASE_MS: u32 = 30_000;
/// A lease, and half a second for packets in flight and the lab's own time stamps.
const GRACE_US: i64 = LEASE_MS as i64 * 1000 + 500_000;

/// A lease starts from a read that a majority of the directory confirmed and that reached the client's endpoint.
pub(crate) struct Freshness {
    replicas: usize,
    /// The replicas and instances that events have named.
    processes: HashMap<Node, Process>,
    /// Links cut in at least one direction. None at the far end means everyone.
    cuts: HashSet<(Node, Option<Node>)>,
    /// For each instance of each endpoint, the times when no such read was possible.
    outages: Vec<Vec<Vec<Range<i64>>>>,
    /// When each snapshot is known to have existed. Times rise with the numbers.
    first_used_us: BTreeMap<u64, i64>,
}

#[derive(Clone, Default)]
struct Process {
    dead: bool,
    paused: bool,
}

impl Freshness {
    pub fn new(world: &World) -> Self {
        Self {
            replicas: world.settings.infrastructure.replicas,
            processes: HashMap::default(),
            cuts: HashSet::default(),
            outages: vec![vec![Vec::new(); world.settings.infrastructure.endpoint_instances]; world.endpoints.len()],
            first_used_us: BTreeMap::new(),
        }
    }

    pub fn apply(&mut self, at_us: i64, action: &Action) {
        match *action {
            Action::Kill(node) | Action::PowerLoss(node) => self.change(node, |process| process.dead = true),
            Action::Start(node) => self.change(node, |process| process.dead = false),
            Action::Wipe(node) | Action::Rollback(node) | Action::Corrupt(node) => {
                self.change(node, |process| *process = Process::default());
            }
            Action::Pause(node) => self.change(node, |process| process.paused = true),
            Action::Resume(node) => self.change(node, |process| process.paused = false),
            Action::Cut { node, from, .. } => self.cuts.extend(self.links(node, from)),
            Action::Heal { node, from } => {
                for (node, from) in self.links(node, from) {
                    let ends = |near, far| near == Some(node) && from.is_none_or(|from| far == Some(from));
                    self.cuts.retain(|&(a, b)| !ends(Some(a), b) && !ends(b, Some(a)));
                }
            }
            _ => return,
        }
        for instance in Vec::from_iter((0..self.outages.len()).flat_map(|index| self.members(Node::Endpoint(index)))) {
            let (readable, Node::Instance(endpoint, number)) = (self.readable(instance), instance) else { continue };
            let outages = &mut self.outages[endpoint][number];
            match outages.last_mut().filter(|outage| outage.end == i64::MAX) {
                Some(outage) if readable => outage.end = at_us,
                None if !readable => outages.push(at_us..i64::MAX),
                _ => {}
            }
        }
    }

    /// The replicas or instances that a target names, or else the target itself.
    fn members(&self, node: Node) -> Vec<Node> {
        match node {
            Node::Directory(Which::All) => (0..self.replicas).map(replica).collect(),
            Node::Endpoint(index) => (0..self.outages[index].len()).map(|it| Node::Instance(index, it)).collect(),
            _ => vec![node],
        }
    }

    fn links(&self, node: Node, from: Option<Node>) -> Vec<(Node, Option<Node>)> {
        let far: Vec<_> = from.map_or(vec![None], |from| self.members(from).into_iter().map(Some).collect());
        self.members(node).into_iter().flat_map(|near| far.iter().map(move |&far| (near, far))).collect()
    }

    fn change(&mut self, node: Node, change: impl Fn(&mut Process)) {
        for member in self.members(node) {
            if let Node::Directory(Which::Number(_)) | Node::Instance(..) = member {
                let process = self.processes.entry(member).or_default();
                process.paused &= !process.dead;
                change(process);
            }
        }
    }

    /// Whether the endpoint runs, and reaches a replica that is, or reaches, one in touch with a majority.
    fn readable(&self, endpoint: Node) -> bool {
        let runs = |node: &Node| self.processes.get(node).is_none_or(|process| !process.dead && !process.paused);
        let up = || (0..self.replicas).map(replica).filter(runs);
        let cut = |a, b| self.cuts.contains(&(a, None)) || self.cuts.contains(&(a, Some(b)));
        let linked = |a, b| a == b || !cut(a, b) && !cut(b, a);
        let leads = |leader| 2 * up().filter(|&other| linked(leader, other)).count() > self.replicas;
        runs(&endpoint)
            && up().any(|asked| linked(endpoint, asked) && up().any(|leader| linked(asked, leader) && leads(leader)))
    }

    /// Notes that a snapshot existed, and says why the round trip could not honestly have been Proved, if so.
    pub fn check(&mut self, endpoint: usize, sent: &Sent) -> Option<Fault> {
        if self.first_used_us.range(sent.snapshot..).next().is_none_or(|(_, &known)| known > sent.sent_us) {
            self.first_used_us.retain(|&number, known| number > sent.snapshot || *known < sent.sent_us);
            self.first_used_us.insert(sent.snapshot, sent.sent_us);
        }
        let ended_us = sent.replied_us.unwrap_or(sent.sent_us);
        let is_stale =
            |outages: &Vec<Range<i64>>| outages.iter().any(|it| (it.start + GRACE_US..it.end).contains(&ended_us));
        // A client may hold a lease that one instance gave while she sends to another.
        if self.outages[endpoint].iter().all(is_stale) {
            return Some(Fault::DirectoryUnreachable);
        }
        let (_, replaced_us) = self.first_used_us.range(sent.snapshot + 1..).next()?;
        (sent.sent_us > replaced_us + GRACE_US).then_some(Fault::SnapshotSuperseded)
    }
}

fn replica(number: usize) -> Node {
    Node::Directory(Which::Number(number))
}
