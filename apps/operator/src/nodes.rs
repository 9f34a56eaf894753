//! Founding a network, and adding or moving its nodes.

use std::net::SocketAddr;
use std::path::Path;

use alibi_base::{BadInput, Home, Identity, Peer, files};
use alibi_proof::{Disc, Point};
use alibi_records::roster::{Member, Role};
use alibi_records::{DirectoryReplica, Network};

use crate::folder::Program;
use crate::instances::check_one_inbox;
use crate::layout::registry_of;
use crate::{Folder, Layout, Session};

/// The packets a second that a landmark offers, until its `node.toml` says otherwise.
const LANDMARK_CAPACITY: u32 = 50_000;

/// Nodes whose homes were written, and who must yet be enrolled.
#[derive(Default)]
struct Made {
    members: Vec<Member>,
    homes: Vec<Home>,
}

/// Makes the operator's folder for a new network, and returns its nodes' homes. They may start in any order.
pub fn init(layout: &Layout, path: &Path) -> anyhow::Result<Vec<Home>> {
    let needs = [
        (layout.name.is_none(), "name"),
        (layout.directory.is_empty(), "directory"),
        (layout.log_shards.is_empty(), "log_shards"),
        (layout.planners.is_empty(), "planners"),
        (layout.endpoints.is_empty(), "[[endpoint]]"),
    ];
    if let Some((_, missing)) = needs.iter().find(|(missing, _)| *missing) {
        return Err(BadInput(format!("a new network's layout needs `{missing}`")).into());
    }
    check_one_inbox(&layout.instances(), &[])?;
    let replicas = new_keys(&layout.directory);
    let directory = replicas.iter().map(|(_, peer)| directory_replica(*peer)).collect();
    let name = layout.name.clone().unwrap_or_default();
    let [operator_keys, snapshot_keys, log_keys] = Default::default();
    let network = Network { format: Network::FORMAT, name, operator_keys, snapshot_keys, log_keys, directory };
    let folder = Folder::create(path, network)?;
    let Made { members, mut homes } = make(&folder, layout, 0)?;
    let config = alibi_directory::Config { founders: members };
    for (identity, peer) in &replicas {
        let home = folder.add_node(Program::Directory, peer.address, identity, &config)?;
        alibi_directory::create(&home)?;
        homes.push(home);
    }
    Ok(homes)
}

pub(crate) fn directory_replica(Peer { key, address }: Peer) -> DirectoryReplica {
    DirectoryReplica { key, address, registry: registry_of(address) }
}

pub(crate) fn log_member(shard: u16, Peer { key, address }: Peer) -> Member {
    Member { key, name: address.to_string(), role: Role::Log { shard, address, full: false } }
}

fn new_keys(addresses: &[SocketAddr]) -> Vec<(Identity, Peer)> {
    let new = |&address| {
        let identity = Identity::generate();
        let key = identity.public();
        (identity, Peer { key, address })
    };
    addresses.iter().map(new).collect()
}

/// Writes the homes of all of a layout's nodes but the directory's.
fn make(folder: &Folder, layout: &Layout, first_shard: u16) -> anyhow::Result<Made> {
    let mut made = Made::default();
    for (shard, addresses) in (first_shard..).zip(&layout.log_shards) {
        let replicas = new_keys(addresses);
        let peers: Vec<Peer> = replicas.iter().map(|(_, peer)| *peer).collect();
        for (identity, peer) in &replicas {
            let home = folder.add_log_replica(shard, peer.address, identity)?;
            alibi_replica::create(&home.data(), &peers)?;
            made.homes.push(home);
            made.members.push(log_member(shard, *peer));
        }
    }
    for (identity, Peer { key, address }) in new_keys(&layout.planners) {
        made.homes.push(folder.add_node(Program::Planner, address, &identity, &alibi_planner::Config::default())?);
        made.members.push(Member { key, name: address.to_string(), role: Role::Planner { address } });
    }
    for site in &layout.landmarks {
        let (identity, role) =
            (Identity::generate(), Role::Landmark { surveyed: site.surveyed(), steady: site.steady });
        let config = alibi_relay::Config {
            listen: site.address,
            position: site.place,
            capacity: LANDMARK_CAPACITY,
            endorsement: None,
            landmark: true,
            retired: Default::default(),
            caps: Default::default(),
        };
        made.homes.push(folder.add_node(Program::Relay, site.address, &identity, &config)?);
        made.members.push(Member { key: identity.public(), name: site.name.clone(), role });
    }
    for site in &layout.endpoints {
        let (identity, role) =
            (Identity::generate(), Role::Endpoint { surveyed: site.surveyed(), steady: site.steady });
        let services = site.services.clone();
        let config = alibi_endpoint::Config { listen: site.address, position: site.place, threads: None, services };
        made.homes.push(folder.add_node(Program::Endpoint, site.address, &identity, &config)?);
        made.members.push(Member { key: identity.public(), name: site.name.clone(), role });
    }
    Ok(made)
}

impl Session {
    /// Enrols a layout's nodes in the running network, and returns their homes.
    pub async fn add(&self, layout: &Layout) -> anyhow::Result<Vec<Home>> {
        if layout.name.is_some() || !layout.directory.is_empty() {
            return Err(BadInput::new("list only the new nodes; `add-replica` adds to the directory").into());
        }
        layout.addresses().try_for_each(|address| self.folder.check_free(address))?;
        let (roster, mut running) = (self.view().await?.roster, Vec::new());
        for node in roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. })) {
            if let Some(home) = self.folder.find_home(&node.key)? {
                running.push((&*node.name, home.config::<alibi_endpoint::Config>()?));
            }
        }
        let running: Vec<_> = running.iter().map(|(name, config)| (*name, config.listen, &config.services)).collect();
        check_one_inbox(&layout.instances(), &running)?;
        let Made { members, homes } = make(&self.folder, layout, roster.log_shards())?;
        self.enrol(members).await?;
        Ok(homes)
    }

    /// Records an anchor's surveyed place, which lifts any suspension, and its radius or steadiness if given.
    /// Returns the disc that was recorded, and its home, with the new place.
    pub async fn resurvey(
        &self,
        who: &str,
        position: Point,
        radius_m: Option<u32>,
        steady: Option<bool>,
    ) -> anyhow::Result<(Disc, Option<Home>)> {
        let member = match &self.find(who).await?[..] {
            [member] => member.clone(),
            _ => return Err(BadInput(format!("several members are called {who:?}: give the key of one")).into()),
        };
        let home = self.folder.find_home(&member.key)?;
        let surveyed = |old: Disc| Disc::new(position, radius_m.unwrap_or(old.radius_m));
        let (disc, role) = match member.role {
            Role::Landmark { surveyed: old, steady: was } => {
                if let Some(home) = &home {
                    files::write_toml(&home.config_path(), &alibi_relay::Config { position, ..home.config()? })?;
                }
                (surveyed(old), Role::Landmark { surveyed: surveyed(old), steady: steady.unwrap_or(was) })
            }
            Role::Endpoint { surveyed: old, steady: was } => {
                if let Some(home) = &home {
                    files::write_toml(&home.config_path(), &alibi_endpoint::Config { position, ..home.config()? })?;
                }
                (surveyed(old), Role::Endpoint { surveyed: surveyed(old), steady: steady.unwrap_or(was) })
            }
            _ => return Err(BadInput(format!("{who:?} is neither a landmark nor an endpoint")).into()),
        };
        self.enrol(vec![Member { role, ..member }]).await?;
        Ok((disc, home))
    }
}
