//! The world's clients: which process runs each, and what they are told.

pub mod arrivals;
pub mod crew;
pub(crate) mod reporter;
pub mod talk;
pub mod uploads;

use std::collections::BTreeMap;
use std::io::BufReader;
use std::process::{ChildStdin, Stdio};
use std::sync::mpsc::Sender;
use std::time::Duration;

use alibi_earth::NodeId;
use alibi_protocol::Contacts;
use alibi_world::{Action, Node, World};
use anyhow::Context;
use rayon::prelude::*;
use talk::{Change, Order, Reporter, Setup};

use crate::run::recorder::Input;
use crate::stage::{Stage, cores};

/// What one crew's thread carries with time to spare. More and quieter crews would spend their time in being woken.
const ROUND_TRIPS_A_CREW: f64 = 4_500.0;
const CLIENTS_A_CREW: usize = 4_500;
/// Real clients don't all start in one instant. At this pace 30,000 take 19 s on 32 cores.
const STARTS_A_CORE_SECOND: f64 = 50.0;
/// How many different invitations a crew's clients start from.
const CONTACT_LISTS: usize = 32;

/// One host's crews. Each goes by the node id of its first client.
pub struct Crews<'a> {
    stage: &'a Stage,
    crews: BTreeMap<NodeId, Crew>,
    by_client: foldhash::HashMap<usize, NodeId>,
    news: Sender<Input>,
    load: Option<Order>,
}

struct Crew {
    number: u16,
    mortal: bool,
    starts: u64,
    reporters: Vec<Reporter>,
    contacts: Vec<Contacts>,
    orders: Option<ChildStdin>,
}

impl<'a> Crews<'a> {
    /// Starts all of this host's clients. They build circuits at once, and get load after [`Self::offer_load`].
    pub fn start(stage: &'a Stage, news: Sender<Input>) -> anyhow::Result<Self> {
        let here = deal(stage).into_iter().zip(0..).filter(|((_, host, _), _)| *host == stage.host);
        let crew = |((clients, _, mortal), number): ((Vec<usize>, _, _), u16)| {
            let lists = clients.par_iter().take(CONTACT_LISTS);
            let contacts = lists.map(|&client| stage.contacts(client as u64)).collect();
            let reporters = clients.iter().map(|&client| stage.reporter(client)).collect();
            (stage.cast.client(clients[0]), Crew { number, mortal, starts: 0, reporters, contacts, orders: None })
        };
        let crews: BTreeMap<_, _> = here.map(crew).collect();
        let by_client = crews.iter().flat_map(|(&id, crew)| crew.reporters.iter().map(move |one| (one.client, id)));
        let mut crews = Self { stage, by_client: by_client.collect(), crews, news, load: None };
        crews.ids().into_iter().try_for_each(|id| crews.launch(id))?;
        Ok(crews)
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.crews.keys().copied().collect()
    }

    pub fn clients(&self) -> usize {
        self.by_client.len()
    }

    /// The time over which the clients start.
    pub fn ramp(&self) -> Duration {
        Duration::from_secs_f64(self.clients() as f64 / STARTS_A_CORE_SECOND / cores() as f64)
    }

    /// Starts a crew's process, on whatever its data folder holds.
    pub fn launch(&mut self, id: NodeId) -> anyhow::Result<()> {
        let ramp = self.ramp();
        let (stage, crew) = (self.stage, self.crews.get_mut(&id).context("no such crew")?);
        let mut command = stage.command(id)?;
        command.args(["lab", "crew"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = stage.seating.ahead(|| command.spawn())?;
        let (mut output, news) = (BufReader::new(child.stdout.take().context("piped")?), self.news.clone());
        std::thread::spawn(
            move || while talk::read(&mut output).is_some_and(|some| news.send(Input::News(some)).is_ok()) {},
        );
        crew.starts += 1;
        let setup = Setup {
            network: stage.network.clone(),
            data: stage.home(id).data(),
            number: crew.number,
            seed: stage.world.settings.seed ^ u64::from(crew.number) << 32 ^ crew.starts << 48,
            mortal: crew.mortal,
            start_gap_ns: ramp.as_nanos() as u64 / crew.reporters.len() as u64,
            contacts: crew.contacts.clone(),
            reporters: crew.reporters.clone(),
        };
        talk::write(crew.orders.insert(child.stdin.take().context("piped")?), &setup)?;
        stage.processes.adopt(id, "client", child);
        self.load.iter().for_each(|load| crew.tell(load));
        Ok(())
    }

    /// Both times are readings of the raw clock.
    pub fn offer_load(&mut self, from_ns: u64, until_ns: u64) {
        let load = self.load.insert(Order::Load { from_ns, until_ns });
        self.crews.values_mut().for_each(|crew| crew.tell(load));
    }

    /// Changes one client, if this host runs it, or all of them.
    pub fn change(&mut self, client: Option<usize>, change: Change) {
        let own = client.map(|client| self.by_client.get(&client));
        for (_, crew) in self.crews.iter_mut().filter(|(id, _)| own.is_none_or(|own| own == Some(id))) {
            let meant = crew.reporters.iter_mut().filter(|reporter| client.is_none_or(|one| one == reporter.client));
            meant.for_each(|reporter| reporter.apply(change));
            crew.tell(&Order::Change { client, change });
        }
    }

    pub fn adjust_clock(&mut self, id: NodeId, step_ms: i64, slew_ppm: i64) {
        self.crews.get_mut(&id).into_iter().for_each(|crew| crew.tell(&Order::Clock { step_ms, slew_ppm }));
    }
}

impl Crew {
    /// A crew that is down misses the order, and is told how things stand when it starts.
    fn tell(&mut self, order: &Order) {
        self.orders.take_if(|orders| talk::write(orders, order).is_err());
    }
}

/// Every host's crews: their clients in order, their host, and whether the one client must have a process to itself.
fn deal(stage: &Stage) -> Vec<(Vec<usize>, usize, bool)> {
    let (rates, alone) = (stage.world.peak_rates(), loners(&stage.world));
    let host = |client: usize| stage.cast.member(stage.cast.client(client)).host;
    let mut crews: Vec<_> = (0..rates.len()).filter(|&n| alone[n]).map(|n| (vec![n], host(n), true)).collect();
    let mut by_host = BTreeMap::<_, Vec<_>>::new();
    (0..rates.len()).filter(|&n| !alone[n]).for_each(|n| by_host.entry(host(n)).or_default().push(n));
    for (host, mut sharing) in by_host {
        sharing.sort_by(|&a, &b| rates[b].total_cmp(&rates[a]));
        let per_second = sharing.iter().map(|&n| rates[n]).sum::<f64>();
        let count = ((per_second / ROUND_TRIPS_A_CREW) as usize).max(sharing.len() / CLIENTS_A_CREW) + 1;
        for first in 0..count.min(sharing.len()) {
            let mut dealt: Vec<_> = sharing.iter().copied().skip(first).step_by(count).collect();
            dealt.sort_unstable();
            crews.push((dealt, host, false));
        }
    }
    crews
}

/// For each client, whether an event acts on its process, disk or clock.
fn loners(world: &World) -> Vec<bool> {
    use Action::*;
    let mut alone = vec![false; world.clients.len()];
    for event in &world.events {
        if let Kill(node)
        | Start(node)
        | Pause(node)
        | Resume(node)
        | Wipe(node)
        | Backup(node)
        | Rollback(node)
        | PowerLoss(node)
        | Corrupt(node)
        | Clock { node, .. } = event.action
            && let Node::Client(client) = node
        {
            alone[client] = true;
        }
    }
    alone
}
