//! The whole network, and the loop that moves its time on.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_directory::PUBLISH_INTERVAL;
use alibi_earth::{Courier, NodeId};
use alibi_engine::DriverState;
use alibi_engine::{Kept, Slot};
use alibi_lab::parts::{Arrivals, Cue, News, Part, Recorder, Scenery, Timeline, What};
use alibi_onion::CELL_BYTES;
use alibi_planner::NEWS_EVERY;
use alibi_protocol::Contacts;
use alibi_world::{Node, Place};
use foldhash::HashMap;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clients::{self, Client, Home};
use crate::clock::Clock;
use crate::directory::Directory;
use crate::endpoints::Endpoint;
use crate::host::{Host, Input, State};
use crate::log::Log;
use crate::machines::Original;
use crate::network::{Due, Network};
use crate::planners::Planners;
use crate::processor::Processor;
use crate::queue::{Queue, nanos};
use crate::relays::Relay;
use crate::tunnels::{Transit, Tunnels};

/// The machines have been up for this long when the run begins.
const UPTIME: Duration = Duration::from_secs(1_000);
/// Before the warm-up: the network comes up, the clients start one by one, and they build their circuits.
const OPENING: Duration = Duration::from_secs(5);
const RAMP: Duration = Duration::from_secs(4);
const SETTLING: Duration = Duration::from_secs(4);
/// How many seconds the clients may take, after the load, to have their last receipts saved.
const DRAINING_S: u32 = 15;
/// How many different invitations the clients start from.
const CONTACT_LISTS: u64 = 256;
/// How often the routes of stray cells are forgotten.
const SWEEP_EVERY: Duration = Duration::from_secs(10);

/// Just within what the proof allows.
const DRIFT_PPM: f64 = 199.0;

/// What runs on a host. Replicas and planners have no program of their own.
pub enum Program {
    Relay(Box<Relay>),
    Endpoint(Box<Endpoint>),
    Client(Box<Client>),
}

impl Program {
    /// Whether it is an anchor that has noticed a suspend.
    pub fn has_slept(&self) -> bool {
        match self {
            Self::Relay(relay) => relay.has_slept(),
            Self::Endpoint(endpoint) => endpoint.has_slept(),
            Self::Client(_) => false,
        }
    }
}

pub struct Simulation<'a> {
    pub scenery: &'a Scenery,
    pub timeline: Timeline,
    ramp: Duration,
    settling: Duration,
    pub network: Network,
    pub random: StdRng,
    pub recorder: Recorder<'a>,
    /// The first failure to write the history.
    recorded: io::Result<()>,

    /// By node id.
    pub hosts: Vec<Host>,
    pub programs: Vec<Option<Program>>,
    pub directory: Directory,
    pub log: Log,
    pub planners: Planners,
    /// For each relay, the place that its settings name.
    pub claimed: Vec<Place>,
    /// For `log:leader` and `directory:leader`: the replicas that events took it to mean.
    pub deposed: HashMap<Node, Vec<NodeId>>,
    /// Those that the world's freeze has paused.
    pub frozen: Vec<NodeId>,
    /// How many reboots there have been.
    pub boots: u32,
    pub originals: HashMap<NodeId, Original>,

    /// By client.
    pub homes: Vec<Home>,
    pub shared: DriverState,
    pub contacts: Vec<Arc<Contacts>>,
    pub arrivals: Arrivals,
    offers: u64,
}

impl<'a> Simulation<'a> {
    pub fn new(scenery: &'a Scenery, courier: Courier, transit: Transit, mut recorder: Recorder<'a>) -> Self {
        let (world, nodes) = (&scenery.world, scenery.cast.members.len());
        let mut random = StdRng::seed_from_u64(world.settings.seed);
        let [ramp, settling] = if transit.at_once { Default::default() } else { [RAMP, SETTLING] };
        let timeline = Timeline::through(nanos(UPTIME + OPENING + ramp + settling), -world.settings.warmup_s);
        recorder.timeline = timeline;
        let scored_ns = timeline.raw_ns(0.0)..timeline.raw_ns(world.settings.duration_s);
        let home = |index: usize| {
            let reporter = scenery.reporter(index);
            let credential =
                crate::directory::admission(scenery, &alibi_base::Identity::from_seed(reporter.key_seed).public())
                    .credential;
            let disk = Kept::from_iter([(Slot::Credential, alibi_base::codec::encode(&credential))]);
            Home { reporter, disk, backup: Kept::default() }
        };
        Self {
            scenery,
            timeline,
            ramp,
            settling,
            network: Network {
                queue: Queue::new(nanos(UPTIME)),
                courier,
                tunnels: Tunnels::new(transit, timeline, world.settings.seed),
                processor: Processor::new(transit, world.settings.seed),
                packets: Default::default(),
                census: Default::default(),
                scored_ns,
            },
            recorder,
            recorded: Ok(()),
            hosts: (0..)
                .zip(&scenery.cast.members)
                .map(|(id, member)| Host::new(id, clock(member.part, &mut random), member.place))
                .collect(),
            programs: (0..nodes).map(|_| None).collect(),
            directory: Directory::new(scenery),
            log: Log::new(scenery),
            planners: Planners::new(scenery, transit.plans_per_s, &mut random),
            claimed: world.relays.iter().map(|relay| relay.claimed).collect(),
            deposed: HashMap::default(),
            frozen: Vec::new(),
            boots: 0,
            originals: HashMap::default(),
            homes: (0..world.clients.len()).map(home).collect(),
            shared: DriverState::new(scenery.network.snapshot_keys.clone(), StdRng::from_rng(&mut random)),
            contacts: Vec::new(),
            arrivals: Arrivals::new(world.clients.len(), random.random()),
            offers: 0,
            random,
        }
    }

    pub fn run(&mut self) -> io::Result<()> {
        let (scenery, clients) = (self.scenery, self.homes.len());
        let nodes = (0..).zip(&scenery.cast.members).filter(|(_, member)| scenery.starts_up(member.part));
        nodes.for_each(|(id, _)| self.start(id));
        self.review_groups();
        self.network.queue.after(PUBLISH_INTERVAL, Due::Publish);
        self.network.queue.after(NEWS_EVERY, Due::News);
        self.run_for(OPENING);

        let entries = &self.directory.view.entries;
        self.contacts = (0..CONTACT_LISTS).map(|salt| Arc::new(Contacts::sample(entries.values(), salt))).collect();
        for client in 0..clients {
            let wait = self.ramp.mul_f64(client as f64 / clients as f64);
            self.network.queue.after(wait, Due::Start(scenery.cast.client(client)));
        }
        self.run_for(self.ramp + self.settling);

        Cue::all(&scenery.world).into_iter().for_each(|cue| {
            self.network.queue.at(self.timeline.raw_ns(cue.at_s), Due::Cue(cue));
        });
        (0..clients).for_each(|client| self.set_rate(client));
        self.offer_load();

        self.restore_replicas();
        (0..clients).for_each(|client| self.order(client, clients::Input::Close));
        for _ in 0..DRAINING_S {
            let is_open = |program: &Program| matches!(program, Program::Client(client) if !client.is_closed());
            if self.programs.iter().flatten().any(is_open) {
                self.run_for(Duration::from_secs(1));
            }
        }
        std::mem::replace(&mut self.recorded, Ok(()))
    }

    /// Offers each round trip when it falls due, until the scored time ends.
    fn offer_load(&mut self) {
        let (end_ns, mut sweep_ns) = (self.network.scored_ns.end, 0);
        while self.network.queue.now_ns < end_ns {
            // An event may change a rate, and with it the next arrival.
            match self.network.queue.pop(self.arrivals.next_ns().unwrap_or(end_ns).min(end_ns)) {
                Some(due) => self.handle(due),
                None => {
                    if let Some((at_ns, client)) = self.arrivals.pop(self.network.queue.now_ns) {
                        self.offers += 1;
                        self.order(client, clients::Input::Offer { tag: self.offers, at_ns });
                    }
                }
            }
            if sweep_ns <= self.network.queue.now_ns {
                self.recorder.forget_strays(self.network.queue.now_ns - nanos(SWEEP_EVERY));
                sweep_ns = self.network.queue.now_ns + nanos(SWEEP_EVERY);
            }
        }
    }

    fn run_for(&mut self, time: Duration) {
        let end_ns = self.network.queue.now_ns + nanos(time);
        while let Some(due) = self.network.queue.pop(end_ns) {
            self.handle(due);
        }
    }

    fn handle(&mut self, due: Due) {
        let now_ns = self.network.queue.now_ns;
        match due {
            Due::Packet(frame, bytes) => {
                if let Some(node) = self.network.courier.deliver(&frame, now_ns) {
                    if frame.sent_ns < self.hosts[node as usize].addressed_since_ns {
                        return self.network.courier.decline(&frame);
                    }
                    self.network.count(node, if bytes.len() == CELL_BYTES { "cells" } else { "small packets" }, 1);
                    self.give(node, Input::Packet(frame, bytes));
                }
            }
            Due::Input { node, run, input } => {
                let host = &self.hosts[node as usize];
                if host.run == run && (!matches!(input, Input::Wake) || host.awaits(now_ns)) {
                    self.give(node, input);
                }
            }
            Due::Start(node) => self.start(node),
            Due::Cue(cue) if now_ns < self.network.scored_ns.end => self.perform(cue),
            Due::Cue(_) => {}
            Due::Publish => self.publish(),
            Due::News => {
                self.planners.take_news(&mut self.directory, &self.hosts, &mut self.network);
                self.network.queue.after(NEWS_EVERY, Due::News);
            }
        }
    }

    fn publish(&mut self) {
        self.directory.publish(&mut self.network);
        for ((id, host), program) in (0..).zip(&self.hosts).zip(&mut self.programs) {
            let survey = match program {
                Some(Program::Relay(relay)) => relay.survey.as_deref_mut(),
                Some(Program::Endpoint(endpoint)) => Some(&mut endpoint.survey),
                _ => None,
            };
            if let Some(survey) = survey.filter(|_| host.is_running()) {
                self.directory.feed(id, host, &mut survey.follower, &mut self.network);
            }
        }
        self.network.queue.after(PUBLISH_INTERVAL, Due::Publish);
    }

    /// Starts a node's program, unless it has one.
    pub fn start(&mut self, id: NodeId) {
        let part = self.scenery.cast.member(id).part;
        if !matches!(self.hosts[id as usize].state, State::Down) {
            return;
        }
        if let Part::Planner(_) = part {
            self.planners.starting(&self.hosts);
        }
        self.hosts[id as usize].start();
        let now = self.hosts[id as usize].now(&self.network);
        self.programs[id as usize] = Some(match part {
            Part::Relay(index) => Program::Relay(Relay::start(index, self).into()),
            Part::Endpoint(index) => Program::Endpoint(Endpoint::start(id, index, self).into()),
            Part::Client(index) => Program::Client(Client::start(id, index, now, self).into()),
            _ => return,
        });
        self.give(id, Input::Wake);
    }

    pub fn give(&mut self, id: NodeId, input: Input) {
        let host = &mut self.hosts[id as usize];
        match &mut host.state {
            State::Down => return,
            State::Paused(waiting) => return waiting.push(input),
            State::Running => {}
        }
        let now = host.now(&self.network);
        let Some(mut program) = self.programs[id as usize].take() else {
            if let Input::Packet(frame, bytes) = input {
                self.directory.register(id, &frame, &bytes, &mut self.network);
            }
            return;
        };
        let due = match &mut program {
            Program::Relay(relay) => relay.take(id, now, input, self),
            Program::Endpoint(endpoint) => endpoint.take(now, input, self),
            Program::Client(client) => client.take(now, input, self),
        };
        self.programs[id as usize] = Some(program);
        self.hosts[id as usize].wake_by(due, &mut self.network);
    }

    pub fn order(&mut self, client: usize, input: clients::Input) {
        self.give(self.scenery.cast.client(client), Input::Client(input.into()));
    }

    pub fn set_rate(&mut self, client: usize) {
        let reporter = &self.homes[client].reporter;
        self.arrivals.set_rate(client, reporter.per_minute * reporter.rate_factor, self.network.queue.now_ns);
    }

    pub fn review_groups(&mut self) {
        let groups = self.log.shards.iter_mut().map(|shard| &mut shard.group).chain([&mut self.directory.group]);
        groups.for_each(|group| group.review(&self.hosts, &mut self.network));
    }

    /// Records what a client has just done or been told.
    pub fn tell(&mut self, client: usize, what: What) {
        self.tell_of(self.network.queue.now_ns, client, what);
    }

    pub fn tell_of(&mut self, at_ns: u64, client: usize, what: What) {
        let recorded = self.recorder.hear(News { client, at_ns, what });
        if self.recorded.is_ok() {
            self.recorded = recorded;
        }
    }
}

/// A client's raw clock does not drift, since the history has readings of it. Every other is fast or slow.
fn clock(part: Part, random: &mut StdRng) -> Clock {
    let drift_ppm = if random.random() { DRIFT_PPM } else { -DRIFT_PPM };
    Clock::new(if matches!(part, Part::Client(_)) { 0.0 } else { drift_ppm })
}
