//! Founding a network, and adding or moving its nodes.

use std::net::SocketAddr;
use std::path::Path;

use alibi_base::{BadInput, Hash, Home, Identity, Peer};
use alibi_directory::View;
use alibi_records::Network;
use alibi_records::roster::{Member, Role, Roster};
use anyhow::ensure;

use crate::homes::{Homes, Program};
use crate::instances::check_one_inbox;
use crate::layout::check_reach;
use crate::peers::{directory_replica, log_member, new_keys};
use crate::session::Change;
use crate::strays::{Started, started, strays, taken_back};
use crate::unfinished::Unfinished;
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
    layout.addresses().try_for_each(|address| layout.addresses().try_for_each(|other| check_reach(address, other)))?;
    check_one_inbox(&layout.instances(), &[])?;
    let replicas = new_keys(&layout.directory);
    let directory = replicas.iter().map(|(_, peer)| directory_replica(*peer)).collect();
    let name = layout.name.clone().unwrap_or_default();
    let [operator_keys, snapshot_keys, log_keys] = Default::default();
    let network = Network {
        format: Network::FORMAT,
        name,
        operator_keys,
        snapshot_keys,
        log_keys,
        directory,
        witnesses: None,
        retired: Vec::new(),
    };
    let unfinished = Unfinished::begin(path)?;
    let witnesses = new_keys(&layout.witnesses());
    let folder = Folder::create(path, network, witnesses.iter().map(|(_, peer)| *peer).collect())?;
    let Made { members, mut homes } = make(&folder.hosts(), layout, 0)?;
    let config = alibi_directory::Config { founders: members, ..Default::default() };
    for (identity, peer) in &replicas {
        let home = folder.hosts().add(Program::Directory, peer.address, identity, &config)?;
        alibi_directory::create(&home)?;
        homes.push(home);
    }
    for (identity, peer) in &witnesses {
        homes.push(folder.hosts().add_witness(peer.address, identity, &folder.network)?);
    }
    unfinished.finish()?;
    Ok(homes)
}

/// Writes the homes of all of a layout's nodes but the directory's.
fn make(homes: &Homes, layout: &Layout, first_shard: u16) -> anyhow::Result<Made> {
    let mut made = Made::default();
    for (shard, addresses) in (first_shard..).zip(&layout.log_shards) {
        let replicas = new_keys(addresses);
        let peers: Vec<Peer> = replicas.iter().map(|(_, peer)| *peer).collect();
        for (identity, peer) in &replicas {
            let home = homes.add_log_replica(shard, peer.address, identity)?;
            alibi_replica::create(&home.data(), &peers)?;
            made.homes.push(home);
            made.members.push(log_member(shard, *peer, false, layout.name.is_some()));
        }
    }
    for (identity, Peer { key, address }) in new_keys(&layout.planners) {
        made.homes.push(homes.add(Program::Planner, address, &identity, &alibi_planner::Config::default())?);
        made.members.push(Member { key, name: address.to_string(), role: Role::Planner { address } });
    }
    for site in &layout.landmarks {
        let (identity, role) =
            (Identity::generate(), Role::Landmark { surveyed: site.surveyed(), steady: site.steady });
        let config = alibi_relay::Config {
            tcp_443: false,
            outside_port: None,
            ask_router: false,
            listen: site.address,
            position: site.place,
            capacity: LANDMARK_CAPACITY,
            endorsement: None,
            landmark: true,
            retired: Default::default(),
            caps: Default::default(),
        };
        made.homes.push(homes.add(Program::Relay, site.address, &identity, &config)?);
        made.members.push(Member { key: identity.public(), name: site.name.clone(), role });
    }
    for site in &layout.endpoints {
        let (identity, role) =
            (Identity::generate(), Role::Endpoint { surveyed: site.surveyed(), steady: site.steady });
        let (services, web_exit_ports) = (site.services.clone(), site.web_exit_ports.clone());
        let config = alibi_endpoint::Config {
            listen: site.address,
            position: site.place,
            threads: None,
            web_exit_ports,
            services,
        };
        made.homes.push(homes.add(Program::Endpoint, site.address, &identity, &config)?);
        made.members.push(Member { key: identity.public(), name: site.name.clone(), role });
    }
    Ok(made)
}

/// The replicas of a shard that is sure to have saved nothing.
fn unstarted(roster: &Roster, started: &Started, shard: u16) -> anyhow::Result<Vec<Peer>> {
    ensure!(shard < roster.log_shards(), BadInput(format!("there is no log-{shard}")));
    ensure!(
        !roster.has_started(shard) && !started.contains_key(&shard),
        BadInput(format!(
            "log-{shard} may hold receipts: it has started. Replace \
             its replicas. If most are gone for good, `alibi admin restore BACKUP --group log-{shard}`, with `--replace \
             OLD=NEW` for each lost address, gives up what the backup lacks, and audits of those days then fail"
        ))
    );
    Ok(roster.log_replicas(shard))
}

impl Folder {
    /// Refuses an address that a new node could not have. Another copy of the folder may have given it away.
    pub(crate) fn check_new_address(&self, roster: &Roster, new: SocketAddr) -> Result<(), BadInput> {
        self.network.directory.iter().try_for_each(|replica| check_reach(new, replica.address))?;
        self.check_free(new)?;
        let has_it = |node: &&Member| matches!(node.role, Role::Log { address, .. } | Role::Planner { address } if address == new);
        roster
            .nodes()
            .find(has_it)
            .map_or(Ok(()), |node| Err(BadInput(format!("{new} is already the address of {:?}", node.key))))
    }

    /// The addresses of those who are `leaving` may be used again.
    fn check_addition(&self, roster: &Roster, layout: &Layout, leaving: &[Peer]) -> anyhow::Result<()> {
        let mut new = layout.addresses().filter(|address| leaving.iter().all(|peer| peer.address != *address));
        new.try_for_each(|address| self.check_new_address(roster, address))?;
        let mut running = Vec::new();
        for node in roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. })) {
            if let Some(home) = self.find_home(&node.key)? {
                running.push((&*node.name, home.config::<alibi_endpoint::Config>()?));
            }
        }
        let running: Vec<_> = running.iter().map(|(name, config)| (*name, config.listen, &config.services)).collect();
        Ok(check_one_inbox(&layout.instances(), &running)?)
    }
}

impl Session {
    /// Enrols a layout's nodes in the running network, and `tell`s their homes.
    ///
    /// Its one shard may be `instead_of` one that has never started, or one that the directory has forgotten, which has its homes.
    pub async fn add(
        &self,
        layout: &Layout,
        instead_of: Option<u16>,
        tell: impl FnOnce(&[Home]),
    ) -> anyhow::Result<()> {
        if layout.name.is_some() || !layout.directory.is_empty() || !layout.witnesses.is_empty() {
            let advice = "list only the new nodes; `add-replica` adds to the directory, and `add-witnesses` to those";
            return Err(BadInput::new(advice).into());
        }
        let one_shard = instead_of.is_none() || layout.log_shards.len() == 1;
        ensure!(one_shard, BadInput::new("with --instead-of, the layout must list one shard"));
        let folder = self.folder.lock()?;
        let (registers, (_, view)) = (self.registers().await?, self.present_keys().await?);
        let (strays, started) = (strays(&registers, &view.roster), started(&registers));
        let next = instead_of.unwrap_or(view.roster.log_shards());
        if let Some(replicas) = taken_back(&strays, next, view.roster.log_shards(), layout)? {
            let is_missing = |view: &View| view.roster.log_shards() == next;
            let change = |view: &View| Change::enrol(if is_missing(view) { replicas.clone() } else { Vec::new() });
            return self.order(|view| Ok((change(view), ()))).await.map(|()| tell(&[]));
        }
        let pending = folder.pending(&format!("{:.16}", Hash::of("alibi layout", &(layout, instead_of))));
        self.order(|view| {
            let (roster, first_shard) = (&*view.roster, instead_of.unwrap_or(view.roster.log_shards()));
            folder.settle()?;
            if pending.drafted().is_some_and(|members| members.iter().all(|member| roster.is_node(&member.key))) {
                return Ok((Change::default(), ()));
            }
            let leaving = instead_of.map(|shard| unstarted(roster, &started, shard)).transpose()?.unwrap_or_default();
            folder.check_addition(roster, layout, &leaving)?;
            let fit = |members: &[Member]| !matches!(members[0].role, Role::Log { shard, .. } if shard != first_shard);
            let members = pending.draft(roster, fit, |homes| Ok(make(homes, layout, first_shard)?.members))?;
            Ok((Change { enrolled: members, removed: leaving.iter().map(|peer| peer.key).collect() }, ()))
        })
        .await?;
        folder.settle()?;
        tell(&Vec::from_iter(layout.addresses().filter_map(|address| folder.hosts().at(address))));
        pending.discard()
    }

    /// Takes out the last shard, if it has never started.
    pub async fn remove_shard(&self, shard: u16) -> anyhow::Result<()> {
        let started = started(&self.registers().await?);
        let removed = self.order(|view| {
            let replicas = unstarted(&view.roster, &started, shard)?;
            let advice = format!("give it other addresses with `alibi admin add LAYOUT --instead-of log-{shard}`");
            ensure!(
                shard + 1 == view.roster.log_shards(),
                BadInput(format!("log-{shard} is not the last shard: {advice}"))
            );
            Ok((Change::remove(replicas.iter().map(|peer| peer.key).collect()), ()))
        });
        let removed = removed.await;
        self.folder.lock()?;
        removed
    }
}
