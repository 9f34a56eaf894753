//! Performs a world's events on time. Every host changes its own Earth's view of all nodes, and acts on the
//! processes and disks that it holds.

use std::collections::BTreeMap;
use std::fs;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use alibi_earth::NodeId;
use alibi_net::clock;
use alibi_world::{Action, Node, Place, Which};
use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::disks;
use crate::load::Crews;
use crate::load::talk::Change;
use crate::minority::BadDisks;
use crate::run::recorder::Input;
use crate::stage::cast::Part;
use crate::stage::physics::degrees;
use crate::stage::scenery::{Cue, lasts_s};
use crate::stage::{Stage, point};
use crate::timeline::Timeline;

/// How long an event waits for a group that is between leaders.
const ELECTION: Duration = Duration::from_secs(3);

pub struct Director<'a> {
    stage: &'a Stage,
    pub crews: Crews<'a>,
    timeline: Timeline,
    judge: Sender<Input>,
    /// The next is last.
    cues: Vec<Cue>,
    /// Cues before this time passed while the host was down, and leave its processes and disks alone.
    present_s: f64,
    /// For `log:leader` and `directory:leader`: the replicas that events took it to mean, and have not yet restored.
    deposed: foldhash::HashMap<Node, Vec<NodeId>>,
    /// For each event that lasts: whom it began on.
    lasting: BTreeMap<usize, Vec<NodeId>>,
    /// Where travelling clients truly are.
    travellers: BTreeMap<usize, Place>,
    random: SmallRng,
    /// Events that found no leader to act on.
    pub missed: usize,
    pub bad_disks: BadDisks,
}

impl<'a> Director<'a> {
    pub fn new(stage: &'a Stage, crews: Crews<'a>, timeline: Timeline, judge: Sender<Input>, resumed: bool) -> Self {
        let mut cues = Cue::all(&stage.world);
        cues.reverse();
        let present_s = if resumed { timeline.now_s() } else { f64::NEG_INFINITY };
        let (deposed, lasting, travellers, bad_disks) = Default::default();
        let random = SmallRng::seed_from_u64(stage.world.settings.seed);
        Self {
            stage,
            crews,
            timeline,
            judge,
            cues,
            present_s,
            deposed,
            lasting,
            travellers,
            random,
            missed: 0,
            bad_disks,
        }
    }

    /// Performs every event before `end_s`, each at its time, and returns at `end_s`.
    pub fn run_until(&mut self, end_s: f64) -> anyhow::Result<()> {
        while let Some(cue) = self.cues.pop_if(|cue| cue.at_s < end_s) {
            self.timeline.sleep_until(cue.at_s);
            let action = &self.stage.world.events[cue.event].action;
            tracing::debug!(late_s = self.timeline.now_s() - cue.at_s, ending = cue.ending, "{action:?}");
            self.perform(cue, action).with_context(|| format!("cannot perform {action:?} at {} s", cue.at_s))?;
        }
        self.timeline.sleep_until(end_s);
        Ok(())
    }

    /// Brings back every replica that events left down, so that the log can be read.
    pub fn restore_replicas(&mut self) -> anyhow::Result<()> {
        let stage = self.stage;
        stage.processes.set_frozen(false)?;
        for id in stage.cast.directory.clone().chain(stage.cast.logs.clone()) {
            self.tell(Action::Heal { node: self.node(id), from: None });
            self.tell(Action::Wipe(self.node(id)));
            stage.earth.node(id).heal(None);
            if stage.is_here(id) {
                fs::write(stage.disk_faults(id), "")?;
                stage.processes.set_paused(id, false)?;
                stage.launch(id)?;
            }
        }
        Ok(())
    }

    fn perform(&mut self, cue: Cue, action: &Action) -> anyhow::Result<()> {
        let stage = self.stage;
        if let Action::Kill(node)
        | Action::Pause(node)
        | Action::PowerLoss(node)
        | Action::Wipe(node)
        | Action::Rollback(node)
        | Action::Corrupt(node)
        | Action::Cut { node, .. } = *action
            && matches!(node, Node::Log(_) | Node::Directory(_))
        {
            self.bad_disks.review(stage, cue.at_s);
        }
        if matches!(action, Action::Rollback(Node::Witnesses)) {
            stage.forget_directory()?;
        }
        match *action {
            Action::Sneak { .. }
            | Action::Twin { .. }
            | Action::Delay { .. }
            | Action::Congest { .. }
            | Action::Hijack(_) => {
                stage.change_links(cue, clock::raw_ns());
            }
            Action::Freeze { .. } => stage.processes.set_frozen(!cue.ending)?,
            Action::Rate { client, factor } => self.crews.change(client, Change::Rate(factor)),
            Action::Policy { client, policy } => self.crews.change(Some(client), Change::Policy(policy)),
            Action::Travel { client, to } => {
                let traveller = stage.earth.node(stage.cast.client(client));
                traveller.travel(degrees(to));
                self.travellers.insert(client, to);
                self.crews.change(Some(client), Change::Travel(traveller.address()));
            }
            Action::Hurry { .. } => anyhow::bail!("clients share their runner's clocks, so `hurry` needs `lab sim`"),
            Action::Sleep { .. } => anyhow::bail!("no real process can be put to sleep, so `sleep` needs `lab sim`"),
            Action::Clone { .. } => anyhow::bail!("a node is one process here, so `clone` needs `lab sim`"),
            Action::Confirm { client } => {
                let place = self.travellers.get(&client).unwrap_or(&stage.world.clients[client].place);
                self.crews.change(Some(client), Change::Confirm(point(*place)));
            }
            Action::Move { relay, to } => self.relocate(stage.cast.relay(relay), to, true)?,
            Action::Displace { node, to, ms } => {
                for id in stage.cast.named(node) {
                    stage.earth.node(id).set_added_delay(Duration::from_secs_f64(ms / 1e3));
                    self.relocate(id, to, false)?;
                }
            }
            Action::Cut { node, from, one_way } => {
                for (id, peer) in self.pairs(cue, node, from, false) {
                    stage.earth.node(id).cut(peer, one_way);
                    self.tell(Action::Cut { node: self.node(id), from: peer.map(|peer| self.node(peer)), one_way });
                }
            }
            Action::Heal { node, from } => {
                for (id, peer) in self.pairs(cue, node, from, true) {
                    self.tell(Action::Heal { node: self.node(id), from: peer.map(|peer| self.node(peer)) });
                    stage.earth.node(id).heal(peer);
                }
            }
            Action::Join { relay } => self.act_on(cue, Node::Relay(relay), action)?,
            Action::Leave { relay } => self.act_on(cue, Node::Relay(relay), action)?,
            Action::Clock { node, .. }
            | Action::SlowDisk { node, .. }
            | Action::FullDisk { node, .. }
            | Action::Kill(node)
            | Action::Start(node)
            | Action::Pause(node)
            | Action::Resume(node)
            | Action::Wipe(node)
            | Action::Backup(node)
            | Action::Rollback(node)
            | Action::PowerLoss(node)
            | Action::Corrupt(node) => self.act_on(cue, node, action)?,
        }
        Ok(())
    }

    /// Reboots a node at a new place, which it `announces` or not.
    fn relocate(&mut self, id: NodeId, to: Place, announces: bool) -> anyhow::Result<()> {
        let stage = self.stage;
        stage.processes.kill(id)?;
        stage.earth.catch_up()?;
        stage.earth.node(id).go(degrees(to), clock::raw_ns());
        // It may have been dead or paused.
        self.tell(Action::Wipe(self.node(id)));
        if stage.is_here(id) {
            stage.reboot(id)?;
            if announces {
                stage.configure(id, to)?;
            }
            stage.launch(id)?;
        }
        Ok(())
    }

    /// The judge hears of a fault just after it takes hold, and of its end just before.
    fn tell(&self, action: Action) {
        let _recorder_failed = self.judge.send(Input::Applied(clock::raw_ns(), action));
    }

    fn node(&self, id: NodeId) -> Node {
        self.stage.cast.node(id).expect("no event names a runner")
    }

    fn pairs(&mut self, cue: Cue, node: Node, from: Option<Node>, restoring: bool) -> Vec<(NodeId, Option<NodeId>)> {
        let ids = self.resolve(cue, node, restoring, true);
        let peers = match from {
            Some(from) => self.resolve(cue, from, restoring, true).into_iter().map(Some).collect(),
            None => vec![None],
        };
        ids.into_iter().flat_map(|id| peers.iter().map(move |&peer| (id, peer))).collect()
    }

    /// The members that a target means now. Only its own host can tell that a replica leads, and only that host
    /// needs to, since an Earth checks what comes in as well as what goes out.
    fn resolve(&mut self, cue: Cue, node: Node, restoring: bool, deposing: bool) -> Vec<NodeId> {
        let mut ids = self.stage.cast.named(node);
        if !matches!(node, Node::Log(Which::Leader) | Node::Directory(Which::Leader)) {
            return ids;
        }
        if restoring || cue.at_s < self.present_s {
            return self.deposed.get(&node).cloned().unwrap_or_default();
        }
        let (group, start) = (ids.len(), Instant::now());
        ids.retain(|&id| self.stage.is_here(id));
        let mut leader = self.stage.leader(&ids);
        // A host that waited might take a new leader for the one that another host has just struck.
        while leader.is_none() && ids.len() == group && start.elapsed() < ELECTION {
            std::thread::sleep(ELECTION / 100);
            leader = self.stage.leader(&ids);
        }
        self.missed += usize::from(leader.is_none() && ids.len() == group);
        if deposing {
            self.deposed.entry(node).or_default().extend(leader);
        }
        leader.into_iter().collect()
    }

    /// Performs an action on a target's processes or disks.
    fn act_on(&mut self, cue: Cue, node: Node, action: &Action) -> anyhow::Result<()> {
        let restoring = matches!(action, Action::Start(_) | Action::Resume(_));
        let deposing = matches!(action, Action::Kill(_) | Action::Pause(_) | Action::PowerLoss(_));
        let mut ids = match self.lasting.remove(&cue.event) {
            Some(begun_on) => begun_on,
            None => self.resolve(cue, node, restoring, deposing),
        };
        if !cue.ending && lasts_s(action).is_some() {
            self.lasting.insert(cue.event, ids.clone());
        }
        if self.stage.world.settings.infrastructure.keep_majority
            && matches!(node, Node::Log(_) | Node::Directory(_))
            && matches!(action, Action::Wipe(_) | Action::Rollback(_) | Action::Corrupt(_))
        {
            ids.retain(|&id| self.bad_disks.admit(self.stage, id, cue.at_s));
        }
        let named: Vec<_> = ids.iter().map(|&id| self.node(id)).collect();
        match action {
            Action::Resume(_) => named.iter().for_each(|&node| self.tell(Action::Resume(node))),
            Action::Start(_) => named.iter().for_each(|&node| self.tell(Action::Start(node))),
            Action::Wipe(_) | Action::Rollback(_) | Action::Corrupt(_) => {
                named.iter().for_each(|&node| self.tell(Action::Wipe(node)))
            }
            _ => {}
        }
        ids.retain(|&id| self.stage.is_here(id) && (cue.at_s >= self.present_s || matches!(node, Node::Relay(_))));
        if matches!(action, Action::PowerLoss(_)) {
            // They all stop at one moment, rather than one after another.
            ids.iter().try_for_each(|&id| self.stage.processes.set_paused(id, true).map(drop))?;
        }
        ids.into_iter().try_for_each(|id| self.act(id, action, cue.ending))?;
        let fault = if matches!(action, Action::Pause(_)) { Action::Pause } else { Action::Kill };
        named.into_iter().filter(|_| deposing).for_each(|node| self.tell(fault(node)));
        Ok(())
    }

    fn act(&mut self, id: NodeId, action: &Action, ending: bool) -> anyhow::Result<()> {
        let (stage, processes) = (self.stage, &self.stage.processes);
        let (data, backup) = (stage.home(id).data(), stage.home(id).path().join("backup"));
        let is_client = matches!(stage.cast.member(id).part, Part::Client(_));
        match *action {
            Action::Leave { .. } | Action::Kill(_) | Action::PowerLoss(_) => processes.kill(id)?,
            Action::Pause(_) | Action::Resume(_) => drop(processes.set_paused(id, matches!(action, Action::Pause(_)))?),
            Action::Backup(_) => {
                // Paused, so that the copy is of one moment, like a disk's snapshot.
                let was_paused = processes.set_paused(id, true)?;
                disks::copy(&data, &backup)?;
                processes.set_paused(id, was_paused)?;
            }
            Action::Clock { step_ms, slew_ppm, stop_ms, .. } if is_client => {
                anyhow::ensure!(
                    stop_ms == 0.0,
                    "clients share their runner's clocks, so stopping one's needs `lab sim`"
                );
                self.crews.adjust_clock(id, step_ms as i64, slew_ppm as i64);
            }
            Action::Clock { step_ms, slew_ppm, stop_ms, .. } => {
                stage.adjust_clock(id, step_ms as i64, slew_ppm as i64, stop_ms as u16)?
            }
            Action::SlowDisk { .. } | Action::FullDisk { .. } if is_client => {}
            Action::SlowDisk { .. } | Action::FullDisk { .. } if ending => fs::write(stage.disk_faults(id), "")?,
            Action::SlowDisk { ms, .. } => fs::write(stage.disk_faults(id), format!("slow {}", ms as u64))?,
            Action::FullDisk { .. } => fs::write(stage.disk_faults(id), "full")?,
            _ => {
                if !matches!(action, Action::Start(_) | Action::Join { .. }) {
                    processes.kill(id)?;
                }
                match action {
                    Action::Wipe(_) => disks::empty(&data)?,
                    Action::Rollback(_) => disks::copy(&backup, &data)?,
                    Action::Corrupt(_) => disks::corrupt(&data, &mut self.random)?,
                    _ => {}
                }
                match is_client {
                    true if processes.is_running(id) => {}
                    true => self.crews.launch(id)?,
                    false => stage.launch(id)?,
                }
            }
        }
        Ok(())
    }
}
