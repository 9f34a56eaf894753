//! A reader's line to every shard.

mod whole;

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, files};
use alibi_directory::calls::GetLogShards;
use alibi_directory::{Follower, vouching};
use alibi_net::tcp::WEB_PORT;
use alibi_records::succession::Succession;
use alibi_records::vouched::Vouched;
use alibi_records::witness::{GroupName, Held, Reading, WitnessSet};
use alibi_records::{DirectoryReplica, Network};
use alibi_replica::{Group, GroupError, Unavailable, Witnesses};
use alibi_rpc::{Call, Error, Gateway, Node};
use anyhow::{Context, bail};
use tokio::time::{Instant, sleep};

pub use self::whole::Pinned;
use crate::calls::{GetWitnesses, Reply};

/// Long enough for a page of receipts over a slow line.
const CALL_TIME: Duration = Duration::from_secs(120);
const DIRECTORY_TIME: Duration = Duration::from_secs(20);
const WITNESS_TIME: Duration = Duration::from_secs(10);
/// Witnesses that are silent for so long may all have been replaced.
const ASK_A_SHARD_AFTER: Duration = Duration::from_secs(1);
const _: () = assert!(2 * ASK_A_SHARD_AFTER.as_millis() < WITNESS_TIME.as_millis());

#[derive(Debug, thiserror::Error)]
#[error("cannot find the log (is the directory up, and network.toml up to date?)")]
struct NoMajority;

/// Every shard that the witnesses or the directory knew of when they were asked.
#[derive(Clone)]
pub struct Shards {
    /// Each with its register, unless it has yet to write one.
    shards: Vec<(Group, Option<Held>)>,
    /// The one that the witnesses name.
    pub directory: Group,
    /// Those that gave the registers.
    pub witnesses: WitnessSet,
    node: Node,
    network: Network,
}

impl Shards {
    /// Needs a tokio runtime, and a key that is an editor's, a client's or the operator's.
    ///
    /// It asks the witnesses first, so that no host which has been replaced can pass for the directory or a shard.
    pub async fn find(network: &Network, identity: &Identity) -> anyhow::Result<Self> {
        Self::find_awaiting_witnesses(network, identity, WITNESS_TIME).await
    }

    /// The same, giving so long to silent witnesses of whose successors no shard tells.
    pub async fn find_awaiting_witnesses(
        network: &Network,
        identity: &Identity,
        patience: Duration,
    ) -> anyhow::Result<Self> {
        let (node, file, mut network) = (roaming_caller(network, identity)?, network, network.clone());
        let mut has_asked_again = false;
        loop {
            let told_by_a_shard = async {
                sleep(ASK_A_SHARD_AFTER).await;
                let listed =
                    listed_shards(&node, &Group::new(&node, &network.directory_peers()), BTreeMap::new()).await;
                let (shards, successions) = listed.ok()?;
                newer_witnesses(&shards, file, &network.following(&successions), None).await
            };
            let reading = tokio::select! {
                reading = read_registers(&node, &network, patience) => reading,
                Some(set) = told_by_a_shard => {
                    network.witnesses = Some(set);
                    continue;
                }
            };
            let mut registers = reading.as_ref().map(Reading::groups).unwrap_or_default();
            let directory = registers.remove(&GroupName::Directory).map(|held| held.voters());
            let directory = Group::new(&node, &directory.unwrap_or(network.directory_peers()));
            let (shards, successions) = match listed_shards(&node, &directory, registers).await {
                Err(why) if network.witnesses.is_none() || why.is::<NoMajority>() => return Err(why),
                Err(why) => return reading.and(Err(why)),
                Ok(listed) => listed,
            };
            network = network.with_history(&successions);
            match newer_witnesses(&shards, file, &network, reading.as_ref().ok()).await {
                Some(set) => network.witnesses = Some(set),
                // They may have come back with the directory, while she waited for that.
                None if reading.is_err() && !std::mem::replace(&mut has_asked_again, true) => {}
                None => return Ok(Self { witnesses: reading?.set, shards, directory, node, network }),
            }
        }
    }

    /// The same, trying for so long while the directory has no majority. Witnesses may be down with it, so each try asks them too.
    pub async fn find_within(network: &Network, identity: &Identity, patience: Duration) -> anyhow::Result<Self> {
        let deadline = Instant::now() + patience;
        loop {
            match Self::find(network, identity).await {
                Err(why) if why.is::<NoMajority>() && Instant::now() < deadline => {}
                found => return found,
            }
        }
    }

    /// For a node, which follows the directory and the witnesses itself. It leaves out a shard that has yet to start.
    pub(crate) async fn for_node(
        node: &Node,
        network: Network,
        witnesses: &Witnesses,
        follower: &Follower,
    ) -> anyhow::Result<Self> {
        let (reading, refreshed) = tokio::join!(witnesses.read_all(WITNESS_TIME), follower.refresh());
        let (reading, roster) = (reading?, refreshed.map(|()| follower.view().roster.clone())?);
        let mut registers = reading.groups();
        registers.remove(&GroupName::Directory);
        let has_begun = |shard: &u16| roster.has_started(*shard) || registers.contains_key(&GroupName::Shard(*shard));
        let count = (0..roster.log_shards()).rfind(has_begun).map_or(0, |last| last + 1);
        let shards = with_registers(node, (0..count).map(|shard| roster.log_replicas(shard)).collect(), registers)?;
        let directory = Group::new(node, &network.directory_peers());
        Ok(Self { shards, directory, witnesses: reading.set, node: node.clone(), network })
    }

    /// The reader's `network.toml`, with the keys that have succeeded its own.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Writes those into her file, so that it verifies what she is given from now on.
    ///
    /// The operator's list of what the retired ones signed goes beside it, if the directory has a later one.
    pub async fn keep_keys(&self, home: &Home) -> anyhow::Result<()> {
        let witnesses = Some(self.witnesses.clone().knowing(self.witnesses.generation));
        (Network { witnesses, ..self.network.clone() }.keep_keys_in(home))
            .with_context(|| format!("cannot write the network's new keys to {}", home.network_path().display()))?;
        let (path, operator) = (Vouched::path_beside(&home.network_path()), self.network.operator_key_in_force());
        if self.network.has_retired_keys()
            && !matches!(Vouched::read(&path, operator), Ok(Some(_)))
            && let Some((file, _)) = vouching::fetch(&self.node, &self.directory.members(), operator).await
        {
            files::write_durably(&path, &file).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    pub fn numbers(&self) -> std::ops::Range<u16> {
        0..self.shards.len() as u16
    }

    pub fn register(&self, shard: u16) -> Option<&Held> {
        self.shards[usize::from(shard)].1.as_ref()
    }

    /// Every register once more, as of now.
    pub async fn registers_now(&self) -> anyhow::Result<BTreeMap<GroupName, Held>> {
        let witnesses = Some(self.witnesses.clone().knowing(self.witnesses.generation));
        Ok(read_registers(&self.node, &Network { witnesses, ..self.network.clone() }, WITNESS_TIME).await?.groups())
    }

    /// Asks any replica of a shard. A [`Refusal`](crate::calls::Refusal) can be had by downcasting the error.
    pub async fn read<T, C: Call<Reply = Reply<T>>>(&self, shard: u16, call: &C) -> anyhow::Result<T> {
        let reply = self.shards[usize::from(shard)].0.call_any(call, CALL_TIME).await;
        Ok(reply.with_context(|| format!("cannot read log shard {shard}"))??)
    }
}

/// Whether [`Shards::read`] failed because no replica could read the archive.
pub fn is_archived(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(GroupError::Unavailable(Unavailable::Archived(_))))
}

async fn read_registers(node: &Node, network: &Network, patience: Duration) -> anyhow::Result<Reading> {
    let witnesses =
        Witnesses::new(node, network).ok().context("no witnesses are known: ask for the present network.toml")?;
    let reading = witnesses.read_all(patience).await;
    reading.context("cannot read the witnesses, so receipts could be missed (is network.toml up to date?)")
}

/// A set that a shard tells of need not be in force yet, so each is tried only once.
///
/// Until the shard has been handed the new keys, it tells of one that her `file`'s last key has signed.
async fn newer_witnesses(
    shards: &[(Group, Option<Held>)],
    file: &Network,
    network: &Network,
    read: Option<&Reading>,
) -> Option<WitnessSet> {
    let in_force = read.map(|Reading { set, .. }| set.clone().knowing(set.generation));
    let told = shards.first()?.0.call_soonest(&GetWitnesses, WITNESS_TIME).await.ok()?;
    let is_newer = in_force.iter().chain(&network.witnesses).all(|known| told.is_news_beside(known));
    (is_newer && (told.is_named_by(network) || told.is_named_by(file))).then_some(told)
}

async fn listed_shards(
    node: &Node,
    directory: &Group,
    registers: BTreeMap<GroupName, Held>,
) -> anyhow::Result<(Vec<(Group, Option<Held>)>, Vec<Succession>)> {
    let listed = directory.call_any(&GetLogShards, DIRECTORY_TIME).await;
    let (listed, successions) = match listed {
        Err(GroupError::Rpc(Error::Denied)) => listed.context("cannot find the log (is this key enrolled?)"),
        Err(
            GroupError::Rpc(Error::TooLarge | Error::Malformed)
            | GroupError::Unavailable(Unavailable::Closed | Unavailable::NoWitnesses),
        ) => listed.context("cannot find the log"),
        _ => listed.context(NoMajority),
    }?;
    Ok((with_registers(node, listed, registers)?, successions))
}

fn with_registers(
    node: &Node,
    listed: Vec<Vec<Peer>>,
    mut registers: BTreeMap<GroupName, Held>,
) -> anyhow::Result<Vec<(Group, Option<Held>)>> {
    let shard = |(shard, listed)| {
        let held = registers.remove(&GroupName::Shard(shard));
        (Group::new(node, &held.as_ref().map_or(listed, Held::voters)), held)
    };
    let shards = (0..).zip(listed).map(shard).collect();
    if let Some(shard) = registers.keys().next() {
        bail!(
            "the directory has forgotten log {shard}, so receipts could be missed: have the operator run `alibi status`"
        );
    }
    Ok(shards)
}

/// A port from which to call the directory and the log.
pub(crate) fn caller(network: &Network, identity: &Identity) -> anyhow::Result<Node> {
    let directory = network.directory.first().ok_or(BadInput::new("network.toml lists no directory"))?;
    Ok(Node::caller(identity, directory.address)?)
}

/// The same for a person, whose network may pass no UDP, or only port 443.
pub fn roaming_caller(network: &Network, identity: &Identity) -> anyhow::Result<Node> {
    let node = caller(network, identity)?;
    let ports = |it: &DirectoryReplica| {
        [it.registry.port(), WEB_PORT].map(|port| Peer { key: it.key, address: (it.registry.ip(), port).into() })
    };
    let gateways = Vec::from_iter(network.directory.iter().filter(|it| Gateway::is_of_use(it.address)).flat_map(ports));
    if !gateways.is_empty() {
        node.fall_back_on(gateways)?;
    }
    Ok(node)
}
