//! The simulator: runs a lab world in one thread, on virtual time, and has the lab's judge check it.
//!
//! Clients, relays, endpoints, surveyors and the planner are the product's own cores, and packets cross the lab's own
//! Earth. The directory and the log are stand-ins around the product's listing, signing and judging. All randomness
//! comes from the world's seed, so a run replays exactly.

mod census;
mod clients;
mod clock;
mod directory;
mod endpoints;
mod events;
mod groups;
mod host;
mod log;
mod machines;
mod network;
mod packets;
mod planners;
mod processor;
mod queue;
mod relays;
mod search;
mod simulation;
mod surveyors;
mod tcp;
mod tunnels;

use std::path::Path;
use std::time::Instant;

use alibi_judge::{Costs, Report, Summary};
use alibi_lab::parts::{Output, Recorder, Scenery};
use alibi_proof::Reason;
use alibi_records::receipts::Shift;
use alibi_world::World;

pub use census::{Tallies, Tally};
pub use packets::Packets;
pub use search::Search;
use simulation::Simulation;
pub use tunnels::Transit;

/// What a run showed.
pub struct Findings {
    pub summary: Summary,
    /// Those sent in the scored time.
    pub packets: Packets,
    pub census: Tallies,
    pub alerts: Vec<Alert>,
}

/// A record for which a desk raises an alert, unless that reporter has just had one.
#[derive(Debug, serde::Serialize)]
pub struct Alert {
    /// An index into the world's clients.
    pub client: usize,
    pub due_s: f64,
    pub cause: Cause,
}

#[derive(Debug, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Shift(Shift),
    Outage,
    /// A round trip that got no all-clear.
    Unproved(Reason),
}

/// Runs a world. With a folder, it writes the history and receipts of that share of the clients there.
pub fn simulate(world: &World, out: Option<(&Path, f64)>) -> anyhow::Result<Findings> {
    simulate_split(world, Transit::default(), out)
}

/// The same, as if on several hosts.
pub fn simulate_split(world: &World, transit: Transit, out: Option<(&Path, f64)>) -> anyhow::Result<Findings> {
    let (scenery, courier) = Scenery::on_virtual_time(world.clone())?;
    let Output { kept, history, export } = match out {
        Some((folder, keep_clients)) => Output::create(&scenery, folder, keep_clients)?,
        None => Output::none(&scenery),
    };
    let mut simulation = Simulation::new(&scenery, courier, transit, Recorder::new(&scenery, history, &kept));
    simulation.run()?;
    let Simulation { mut recorder, mut log, directory, network, .. } = simulation;

    recorder.end()?;
    let key = |client| scenery.cast.member(scenery.cast.client(client)).key;
    let clients = foldhash::HashMap::from_iter((0..world.clients.len()).map(|client| (key(client), client)));
    let alerts = Vec::from_iter(log.take_alerts().into_iter().map(|(key, due_ns, cause)| Alert {
        client: clients[&key],
        due_s: recorder.timeline.micros(due_ns) as f64 / 1e6,
        cause,
    }));
    log.read_back(&scenery, &directory, &mut recorder.judge, &kept, export)?;
    let census = network.census.finish(&scenery, &directory.view);
    Ok(Findings { summary: recorder.judge.finish(), packets: network.packets, census, alerts })
}

impl Findings {
    /// Works out the ceiling too, on every core.
    pub fn report(&self, world: &World) -> anyhow::Result<Report> {
        let mut report = Report::new(world, &self.summary, Costs::default())?;
        report.cpu_us_per_round_trip = None;
        let each = self.packets.for_each_of(report.offered - report.refused);
        report.more.insert("packets_per_round_trip".into(), serde_json::to_value(each)?);
        report.more.insert("census".into(), serde_json::to_value(&self.census)?);
        report.more.insert("alerts".into(), serde_json::to_value(&self.alerts)?);
        Ok(report)
    }
}

/// `lab sim`: writes a run's folder, prints its report, and returns whether every promise held.
pub fn run(world: &World, folder: &Path, keep_clients: f64, transit: Transit) -> anyhow::Result<bool> {
    let (start, findings) = (Instant::now(), simulate_split(world, transit, Some((folder, keep_clients)))?);
    tracing::info!("simulated in {:.1?}", start.elapsed());
    let report = findings.report(world)?;
    report.write(folder)?;
    let each = findings.packets.for_each_of(report.offered - report.refused);
    let each: Vec<_> = each.iter().map(|(kind, count)| format!("{kind} {count:.2}")).collect();
    print!("Packets for each round trip sent: {}\n{report}", each.join(", "));
    Ok(report.broken_promises.is_empty())
}
