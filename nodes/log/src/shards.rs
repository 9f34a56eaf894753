//! A reader's line to every shard.

use std::time::Duration;

use alibi_base::{BadInput, Identity, Peer};
use alibi_records::Network;
use alibi_replica::{Group, GroupError};
use alibi_rpc::{Call, Node};
use anyhow::Context;

use crate::Status;
use crate::calls::{AllShards, GetStatus, Reply};

/// Long enough for a page of receipts over a slow line.
const CALL_TIME: Duration = Duration::from_secs(120);
const STATUS_TIME: Duration = Duration::from_secs(3);
/// The lists also differ for a moment while the operator changes a shard.
const TRIES: usize = 4;
const TRY_PAUSE: Duration = Duration::from_millis(300);

/// The shards that the directory listed when it was asked.
#[derive(Clone)]
pub struct Shards {
    node: Node,
    shards: Vec<(Vec<Peer>, Group)>,
}

impl Shards {
    /// Needs a tokio runtime, and a key that is an editor's, a client's or the operator's.
    pub async fn find(network: &Network, identity: &Identity) -> anyhow::Result<Self> {
        let node = caller(network, identity)?;
        let listed = alibi_directory::log_shards(&node, network)
            .await
            .context("cannot find the log (is this key enrolled, and the directory up?)")?;
        let shards = listed.into_iter().map(|members| (members.clone(), Group::new(&node, &members))).collect();
        Ok(Self { node, shards })
    }

    /// The same for a reader, once each shard has listed the same ones.
    ///
    /// Her `network.toml` may name a directory that was replaced and has come back, with shards that were replaced too.
    /// Any shard that follows the present one then says otherwise.
    pub async fn find_all(network: &Network, identity: &Identity) -> anyhow::Result<Self> {
        let mut tries = 1;
        loop {
            let shards = Self::find(network, identity).await?;
            let Some(shard) = shards.dissenter().await? else { return Ok(shards) };
            anyhow::ensure!(
                tries < TRIES,
                "log shard {shard} knows of other shards or replicas than your directory lists, so receipts could be \
                 missed: ask the operator for the present network.toml"
            );
            tries += 1;
            tokio::time::sleep(TRY_PAUSE).await;
        }
    }

    async fn dissenter(&self) -> anyhow::Result<Option<u16>> {
        for shard in self.numbers() {
            if !self.read(shard, &AllShards).await?.iter().eq(self.shards.iter().map(|(members, _)| members)) {
                return Ok(Some(shard));
            }
        }
        Ok(None)
    }

    pub fn numbers(&self) -> std::ops::Range<u16> {
        0..self.shards.len() as u16
    }

    /// Asks any replica of a shard. A [`Refusal`](crate::calls::Refusal) can be had by downcasting the error.
    pub async fn read<T, C: Call<Reply = Reply<T>>>(&self, shard: u16, call: &C) -> anyhow::Result<T> {
        let reply = self.shards[usize::from(shard)].1.call_any(call, CALL_TIME).await;
        Ok(reply.with_context(|| format!("cannot read log shard {shard}"))??)
    }

    /// For the operator: every replica's counters, or why it gave none.
    pub async fn statuses(&self) -> Vec<(Peer, Result<Status, GroupError>)> {
        let ask = |&peer: &Peer| {
            let node = self.node.clone();
            (peer, tokio::spawn(async move { Ok(node.call(peer, &GetStatus, STATUS_TIME).await??) }))
        };
        let asked: Vec<_> = self.shards.iter().flat_map(|(members, _)| members).map(ask).collect();
        let mut statuses = Vec::new();
        for (peer, answer) in asked {
            statuses.push((peer, answer.await.unwrap_or(Err(alibi_rpc::Error::TimedOut.into()))));
        }
        statuses
    }
}

/// A port from which to call the directory and the log.
pub(crate) fn caller(network: &Network, identity: &Identity) -> anyhow::Result<Node> {
    let directory = network.directory.first().ok_or(BadInput::new("network.toml lists no directory"))?;
    Ok(Node::caller(identity, directory.address)?)
}
