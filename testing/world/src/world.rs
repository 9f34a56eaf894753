//! A whole world, and its folder.

use std::path::Path;

use foldhash::HashSet;

use crate::events::Names;
use crate::table::{self, Row, WorldError};
use crate::{Action, Client, Endpoint, Event, Node, Place, Relay, Settings, Which, landmarks};

#[derive(Debug, Clone, Default, PartialEq)]
pub struct World {
    pub settings: Settings,
    /// The volunteers' relays in their table's order, then the landmarks.
    pub relays: Vec<Relay>,
    pub endpoints: Vec<Endpoint>,
    pub clients: Vec<Client>,
    /// In order of time, and in their table's order at equal times.
    pub events: Vec<Event>,
}

impl World {
    pub fn read(folder: &Path) -> Result<Self, WorldError> {
        let mut settings = read_settings(&folder.join("world.toml"))?;
        settings.network.pings = settings.network.pings.map(|pings| folder.join(pings));

        let listed = folder.join("landmarks.csv");
        let events = folder.join("events.csv");
        let landmarks = match listed.exists() {
            true => table::read(&listed, |row| Relay::read(row, Relay::landmark))?,
            false => {
                // Any fault in this file is reported when it is read as a table.
                let events = std::fs::read_to_string(&events).unwrap_or_default();
                landmarks::built_in_and_named(settings.infrastructure.landmarks, &events)
            }
        };
        let mut taken: HashSet<_> = landmarks.iter().map(|landmark| landmark.name.clone()).collect();
        if taken.len() < landmarks.len() {
            return Err(WorldError::in_file(&listed, "two landmarks have one name"));
        }
        let mut claim = |row: &Row| match row.name()? {
            name if name == "*" || name.contains(':') => Err(format!("the name `{name}` would read as a group")),
            name => taken.replace(name).map_or(Ok(()), |name| Err(format!("another node is named `{name}` too"))),
        };
        let mut relays = table::read(&folder.join("relays.csv"), |row| claim(row).and(Relay::read(row, Relay::new)))?;
        relays.extend(landmarks);
        let endpoints = table::read(&folder.join("endpoints.csv"), |row| claim(row).and(Endpoint::read(row)))?;
        let clients = table::read(&folder.join("clients.csv"), |row| claim(row).and(Client::read(row, &endpoints)))?;

        let mut world = Self { settings, relays, endpoints, clients, events: Vec::new() };
        if events.exists() {
            let names = Names::new(&world);
            world.events = table::read(&events, |row| names.event(row))?;
            world.sort_events();
        }
        Ok(world)
    }

    /// Creates the folder if need be, and replaces any world in it.
    pub fn write(&self, folder: &Path) -> Result<(), WorldError> {
        std::fs::create_dir_all(folder).map_err(|why| WorldError::in_file(folder, why))?;
        let path = folder.join("world.toml");
        let settings = toml::to_string(&self.settings).map_err(|why| WorldError::in_file(&path, why))?;
        std::fs::write(&path, settings).map_err(|why| WorldError::in_file(&path, why))?;

        let listed = folder.join("landmarks.csv");
        if !self.landmarks().cloned().eq(landmarks::built_in(self.settings.infrastructure.landmarks)) {
            table::write(&listed, self.landmarks(), Relay::cells)?;
        } else if listed.exists() {
            std::fs::remove_file(&listed).map_err(|why| WorldError::in_file(&listed, why))?;
        }
        table::write(&folder.join("relays.csv"), self.relays.iter().filter(|relay| !relay.landmark), Relay::cells)?;
        table::write(&folder.join("endpoints.csv"), &self.endpoints, Endpoint::cells)?;
        table::write(&folder.join("clients.csv"), &self.clients, |client| client.cells(&self.endpoints))?;
        table::write(&folder.join("events.csv"), &self.events, |event| event.cells(self))
    }

    pub fn landmarks(&self) -> impl Iterator<Item = &Relay> {
        self.relays.iter().filter(|relay| relay.landmark)
    }

    /// Whether the operator says of a node that nothing pauses or migrates its machine. The steady landmarks and
    /// endpoints are spread evenly over their lists.
    pub fn is_steady(&self, node: Node) -> bool {
        let number = match node {
            Node::Relay(index) if self.relays[index].landmark => index,
            Node::Endpoint(index) | Node::Instance(index, _) => index,
            _ => return false,
        };
        let among = |count: usize| (count as f64 * self.settings.infrastructure.steady_share).ceil();
        among(number + 1) > among(number)
    }

    /// Where directory replica, log replica or planner `number` stands.
    pub fn data_centre(&self, number: usize) -> Place {
        let cities = self.settings.infrastructure.replicas.clamp(3, landmarks::DATA_CENTRES.len());
        landmarks::DATA_CENTRES[number % cities]
    }

    /// A node's name, as `events.csv` spells it.
    pub fn name(&self, node: Node) -> String {
        let member = |group: &str, which| match which {
            Which::Number(number) => format!("{group}:{number}"),
            Which::All => format!("{group}:*"),
            Which::Leader => format!("{group}:leader"),
        };
        match node {
            Node::Relay(index) => self.relays[index].name.clone(),
            Node::Endpoint(index) => self.endpoints[index].name.clone(),
            Node::Instance(index, instance) => format!("{}:{instance}", self.endpoints[index].name),
            Node::Shard(shard) => format!("shard:{shard}"),
            Node::Client(index) => self.clients[index].name.clone(),
            Node::Log(which) => member("log", which),
            Node::Directory(which) => member("directory", which),
            Node::Planner(which) => member("planner", which),
            Node::Witnesses => member("witness", Which::All),
        }
    }

    /// For each client, the most round trips a second that the events ever have it offer.
    pub fn peak_rates(&self) -> Vec<f64> {
        let mut factors = vec![1.0_f64; self.clients.len()];
        for event in &self.events {
            if let Action::Rate { client, factor } = event.action {
                let changed = client.map_or(0..factors.len(), |client| client..client + 1);
                factors[changed].iter_mut().for_each(|most| *most = most.max(factor));
            }
        }
        self.clients.iter().zip(factors).map(|(client, factor)| client.per_minute * factor / 60.0).collect()
    }

    /// For each relay, whether it ever lies, delays, misbehaves, sneaks or shares its keys.
    pub fn hostile_relays(&self) -> Vec<bool> {
        let by_row = |relay: &Relay| {
            relay.claimed != relay.place
                || relay.claimed_capacity > relay.capacity
                || relay.added_delay_ms > 0.0
                || !relay.behaviours.is_empty()
        };
        let mut hostile: Vec<_> = self.relays.iter().map(by_row).collect();
        for event in &self.events {
            if let Action::Sneak { relay, .. }
            | Action::Twin { relay, .. }
            | Action::Delay { node: Node::Relay(relay), .. } = event.action
            {
                hostile[relay] = true;
            }
        }
        hostile.into_iter().zip(&self.relays).map(|(hostile, relay)| hostile && !relay.landmark).collect()
    }

    pub(crate) fn sort_events(&mut self) {
        self.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    }
}

fn read_settings(path: &Path) -> Result<Settings, WorldError> {
    let text = std::fs::read_to_string(path).map_err(|why| WorldError::in_file(path, why))?;
    let settings: Settings = toml::from_str(&text).map_err(|why| WorldError::in_file(path, why))?;
    settings.check().map_err(|why| WorldError::in_file(path, why))?;
    Ok(settings)
}
