//! The home folder of each node. Nothing here is synced: a host that lost power writes its homes again.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZero;

use alibi_earth::NodeId;
use alibi_endpoint::{Protocol, Service};
use alibi_proof::Disc;
use alibi_records::registration::Endorsement;
use alibi_records::roster::{self, Role};
use alibi_world::Place;

use super::addresses::{NODE_PORT, SERVICE_PORT};
use super::cast::{Member, Part};
use super::network::{LOG_KEY, OPERATOR_KEY, SNAPSHOT_KEY};
use super::scenery::Scenery;
use super::{Stage, cores, echo, point};

/// How exactly the cooperative knows where its landmarks and endpoints stand.
const SURVEYED_RADIUS_M: u32 = 1_000;
/// Of the load that may go to any bureau, the most that one is expected to get.
const ANY_BUREAU_SHARE: f64 = 0.25;
const ROUND_TRIPS_AN_ENDPOINT_THREAD: f64 = 6_000.0;

impl Stage {
    pub(super) fn write_home(&self, id: NodeId) -> anyhow::Result<()> {
        let (home, member) = (self.home(id), self.cast.member(id));
        fs::create_dir_all(home.data())?;
        fs::write(home.identity_path(), self.cast.identity(id).key_file())?;
        fs::write(home.network_path(), toml::to_string(&self.network)?)?;
        if member.part.is_replica() {
            // A host that resumes may have missed the end of a disk fault.
            fs::write(self.disk_faults(id), "")?;
        }
        match member.part {
            Part::Directory(_) => fs::write(home.signing_key_path(), self.cast.shared_key(SNAPSHOT_KEY).key_file())?,
            Part::Log { .. } => fs::write(home.signing_key_path(), self.cast.shared_key(LOG_KEY).key_file())?,
            _ => {}
        }
        let claimed =
            if let Part::Relay(index) = member.part { self.world.relays[index].claimed } else { member.place };
        self.configure(id, claimed)
    }

    /// Writes a node's settings, in which it claims to be at the given place.
    pub fn configure(&self, id: NodeId, claimed: Place) -> anyhow::Result<()> {
        let (member, position) = (self.cast.member(id), point(claimed));
        let listen = member.at(NODE_PORT);
        let settings = match member.part {
            Part::Relay(index) => toml::to_string(&self.relay_config(index, claimed))?,
            Part::Endpoint(index) => {
                let service = Service { address: member.at(SERVICE_PORT).to_string(), protocol: Protocol::Framed };
                let mut services = BTreeMap::from([(echo::SERVICE.to_owned(), service)]);
                let local = |port| Service { address: format!("127.0.0.1:{port}"), protocol: Protocol::Plain };
                services.extend(self.local_services.iter().map(|&(name, port)| (name.to_owned(), local(port))));
                let (threads, web_exit_ports) = (self.threads(index), Vec::new());
                toml::to_string(&alibi_endpoint::Config { listen, position, threads, web_exit_ports, services })?
            }
            Part::Planner(_) => toml::to_string(&alibi_planner::Config::default())?,
            Part::Directory(_) | Part::Log { .. } | Part::Client(_) | Part::Witness(_) | Part::Runner => String::new(),
        };
        Ok(fs::write(self.home(id).config_path(), settings)?)
    }

    /// An endpoint would take every core, but here it shares the machine with all the others.
    fn threads(&self, endpoint: usize) -> Option<NonZero<usize>> {
        let rates = self.world.clients.iter().zip(self.world.peak_rates());
        let share = |wanted: Option<usize>| wanted.map_or(ANY_BUREAU_SHARE, |wanted| f64::from(wanted == endpoint));
        let per_second: f64 = rates.map(|(client, rate)| share(client.endpoint) * rate).sum();
        let each = per_second / self.world.settings.infrastructure.endpoint_instances as f64;
        NonZero::new((1 + (each / ROUND_TRIPS_AN_ENDPOINT_THREAD) as usize).min(cores()))
    }
}

impl Scenery {
    /// A relay's settings, in which it claims to be at the given place.
    pub fn relay_config(&self, index: usize, claimed: Place) -> alibi_relay::Config {
        let (relay, member) = (&self.world.relays[index], self.cast.member(self.cast.relay(index)));
        let operator = self.cast.shared_key(&format!("operator {}", relay.operator));
        alibi_relay::Config {
            tcp_443: false,
            outside_port: None,
            ask_router: false,
            listen: member.at(NODE_PORT),
            position: point(claimed),
            capacity: relay.claimed_capacity,
            endorsement: Some(Endorsement::new(&operator, &member.key)),
            landmark: relay.landmark,
            retired: Default::default(),
            caps: Default::default(),
        }
    }

    /// A member's line in the roster. A volunteer has none.
    pub fn enrolment(&self, member: &Member) -> Option<roster::Member> {
        let (surveyed, address) = (Disc::new(point(member.place), SURVEYED_RADIUS_M), member.at(NODE_PORT));
        let steady = member.part.node().is_some_and(|node| self.world.is_steady(node));
        let role = match member.part {
            Part::Relay(index) => self.world.relays[index].landmark.then_some(Role::Landmark { surveyed, steady })?,
            Part::Endpoint(_) => Role::Endpoint { surveyed, steady },
            Part::Client(_) => Role::Client,
            Part::Log { shard, .. } => Role::Log { shard: shard as u16, address, full: false, started: true },
            Part::Planner(_) => Role::Planner { address },
            Part::Runner => {
                roster::Member::editor(member.key, member.name.clone(), None, &self.cast.shared_key(OPERATOR_KEY)).role
            }
            Part::Directory(_) | Part::Witness(_) => return None,
        };
        let name =
            if let Part::Endpoint(index) = member.part { &self.world.endpoints[index].name } else { &member.name };
        Some(roster::Member { key: member.key, name: name.clone(), role })
    }
}
