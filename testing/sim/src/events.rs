//! Performing a world's events.

use std::time::Duration;

use alibi_earth::NodeId;
use alibi_lab::parts::{Change, Cue, Part, degrees, point};
use alibi_world::{Action, Node, Which};

use crate::clients;
use crate::host::{Input, State};
use crate::simulation::Simulation;

impl Simulation<'_> {
    pub fn perform(&mut self, cue: Cue) {
        let (scenery, now_ns) = (self.scenery, self.network.queue.now_ns);
        let action = &scenery.world.events[cue.event].action;
        scenery.change_links(cue, now_ns);
        match *action {
            Action::Rate { client, factor } => {
                for client in client.map_or(0..self.homes.len(), |client| client..client + 1) {
                    self.homes[client].reporter.apply(Change::Rate(factor));
                    self.set_rate(client);
                }
            }
            Action::Policy { client, policy } => self.change(client, Change::Policy(policy)),
            Action::Travel { client, to } => {
                let traveller = scenery.earth.node(scenery.cast.client(client));
                traveller.travel(degrees(to));
                self.hosts[scenery.cast.client(client) as usize].place = to;
                self.change(client, Change::Travel(traveller.address()));
            }
            Action::Hurry { client, ms, for_s } => {
                let (id, for_ns) = (scenery.cast.client(client), (for_s * 1e9) as u64);
                self.hosts[id as usize].clock.bend(now_ns, for_ns, for_ns + (ms * 1e6) as u64);
                // Its deadlines have come nearer.
                return self.give(id, Input::Wake);
            }
            Action::Sleep { node, for_s, to } => {
                for id in scenery.cast.named(node) {
                    if cue.ending { self.wake(id) } else { self.sleep(id, for_s, to) }
                }
            }
            Action::Displace { node, to, ms } => {
                for id in scenery.cast.named(node) {
                    scenery.earth.node(id).set_added_delay(Duration::from_secs_f64(ms / 1e3));
                    self.reboot(id, to);
                }
            }
            Action::Clone { node, at, .. } => {
                for id in scenery.cast.named(node) {
                    if cue.ending { self.restore_original(id) } else { self.boot_clone(id, at) }
                }
            }
            Action::Confirm { client } => {
                let place = self.hosts[scenery.cast.client(client) as usize].place;
                self.change(client, Change::Confirm(point(place)));
            }
            Action::Freeze { .. } if cue.ending => {
                std::mem::take(&mut self.frozen).into_iter().for_each(|id| self.resume(id))
            }
            Action::Freeze { .. } => {
                let running: Vec<_> =
                    (0..).zip(&self.hosts).filter(|(_, host)| host.is_running()).map(|(id, _)| id).collect();
                running.iter().for_each(|&id| self.pause(id));
                self.frozen.extend(running);
            }
            Action::Join { relay } => self.start(scenery.cast.relay(relay)),
            Action::Leave { relay } => self.kill(scenery.cast.relay(relay)),
            Action::Move { relay, to } => {
                let id = scenery.cast.relay(relay);
                self.kill(id);
                scenery.earth.node(id).go(degrees(to), now_ns);
                self.claimed[relay] = to;
                self.start(id);
            }
            Action::Cut { node, from, one_way } => {
                for (id, peer) in self.pairs(node, from, false) {
                    scenery.earth.node(id).cut(peer, one_way);
                    self.applied(Action::Cut { node: self.node(id), from: peer.map(|peer| self.node(peer)), one_way });
                }
            }
            Action::Heal { node, from } => {
                self.pairs(node, from, true).into_iter().for_each(|(id, peer)| self.heal(id, peer));
            }
            Action::Start(node) | Action::Resume(node) => {
                self.resolve(node, true).into_iter().for_each(|id| self.act(id, action));
            }
            Action::Clock { node, .. }
            | Action::Kill(node)
            | Action::PowerLoss(node)
            | Action::Pause(node)
            | Action::Wipe(node)
            | Action::Backup(node)
            | Action::Rollback(node)
            | Action::Corrupt(node) => self.resolve(node, false).into_iter().for_each(|id| self.act(id, action)),
            // The Earth has changed already, and the stand-ins have no disks to slow or fill.
            _ => return,
        }
        self.review_groups();
    }

    /// Brings back every replica that events left down, so that the last receipts can be saved.
    pub fn restore_replicas(&mut self) {
        std::mem::take(&mut self.frozen).into_iter().for_each(|id| self.resume(id));
        for id in self.scenery.cast.directory.clone().chain(self.scenery.cast.logs.clone()) {
            self.heal(id, None);
            self.act(id, &Action::Resume(self.node(id)));
            self.act(id, &Action::Start(self.node(id)));
        }
        self.review_groups();
    }

    fn act(&mut self, id: NodeId, action: &Action) {
        let (node, now_ns) = (self.node(id), self.network.queue.now_ns);
        let home = if let Part::Client(client) = self.scenery.cast.member(id).part { Some(client) } else { None };
        let home = home.map(|client| &mut self.homes[client]);
        match *action {
            Action::Clock { slew_ppm, stop_ms, .. } => {
                self.hosts[id as usize].clock.slew(now_ns, slew_ppm);
                self.hosts[id as usize].clock.bend(now_ns, (stop_ms * 1e6) as u64, 0);
            }
            Action::Backup(_) => home.into_iter().for_each(|home| home.backup = home.disk.clone()),
            Action::Kill(_) | Action::PowerLoss(_) => {
                self.kill(id);
                self.applied(Action::Kill(node));
            }
            Action::Start(_) => {
                self.applied(Action::Start(node));
                self.start(id);
            }
            Action::Pause(_) => {
                self.pause(id);
                self.applied(Action::Pause(node));
            }
            Action::Resume(_) => {
                self.applied(Action::Resume(node));
                self.resume(id);
            }
            _ => {
                if let Some(home) = home {
                    let emptied = matches!(action, Action::Wipe(_));
                    home.disk = if emptied { Default::default() } else { home.backup.clone() };
                }
                self.kill(id);
                self.review_groups();
                self.applied(Action::Wipe(node));
                self.start(id);
            }
        }
    }

    pub fn kill(&mut self, id: NodeId) {
        (self.hosts[id as usize].state, self.programs[id as usize]) = (State::Down, None);
    }

    pub fn pause(&mut self, id: NodeId) {
        let host = &mut self.hosts[id as usize];
        if host.is_running() {
            host.state = State::Paused(Vec::new());
        }
    }

    pub fn resume(&mut self, id: NodeId) {
        let host = &mut self.hosts[id as usize];
        if let State::Paused(waiting) = &mut host.state {
            let waiting = std::mem::take(waiting);
            host.state = State::Running;
            waiting.into_iter().chain([Input::Wake]).for_each(|input| self.give(id, input));
        }
    }

    fn heal(&mut self, id: NodeId, peer: Option<NodeId>) {
        self.applied(Action::Heal { node: self.node(id), from: peer.map(|peer| self.node(peer)) });
        self.scenery.earth.node(id).heal(peer);
    }

    fn change(&mut self, client: usize, change: Change) {
        self.homes[client].reporter.apply(change);
        self.order(client, clients::Input::Change(change));
    }

    pub fn applied(&mut self, action: Action) {
        self.recorder.judge.applied(self.timeline.micros(self.network.queue.now_ns), &action);
    }

    pub fn node(&self, id: NodeId) -> Node {
        self.scenery.cast.node(id).expect("no event names a runner")
    }

    fn pairs(&mut self, node: Node, from: Option<Node>, restoring: bool) -> Vec<(NodeId, Option<NodeId>)> {
        let peers = from.map_or(vec![None], |from| self.resolve(from, restoring).into_iter().map(Some).collect());
        self.resolve(node, restoring).into_iter().flat_map(|id| peers.iter().map(move |&peer| (id, peer))).collect()
    }

    /// The members that a target means now.
    fn resolve(&mut self, node: Node, restoring: bool) -> Vec<NodeId> {
        let group = match node {
            Node::Directory(Which::Leader) => &self.directory.group,
            Node::Log(Which::Leader) => &self.log.shards[0].group,
            _ => return self.scenery.cast.named(node),
        };
        let (deposed, leader) = (self.deposed.entry(node).or_default(), group.leader.map(|(leader, _)| leader));
        if restoring {
            return deposed.clone();
        }
        deposed.extend(leader);
        leader.into_iter().collect()
    }
}
