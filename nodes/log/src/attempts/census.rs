//! Finding every attempt at an item: the witnesses name them, and the shards say what became of each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alibi_directory::Follower;
use alibi_records::receipts::{ItemMark, SessionId};
use alibi_records::witness::GroupName;
use alibi_replica::{Group, Witnesses};
use alibi_rpc::Node;
use tokio::task::JoinSet;

use super::handover::{HANDOVERS, handover_of, is_lasting};
use super::{FindAttempts, Trace};

const WITNESS_TIME: Duration = Duration::from_secs(5);
/// Several elections long.
const SHARD_TIME: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Census {
    node: Node,
    pub(super) directory: Follower,
    witnesses: Witnesses,
    /// It stays so, since a shard that is added later never meets a lone witness.
    is_handed_over: Arc<AtomicBool>,
}

impl Census {
    pub fn new(node: Node, directory: Follower, witnesses: Witnesses) -> Self {
        let set = witnesses.set();
        let needs_no_handover = set.generation == 0 && is_lasting(&set);
        Self { node, directory, witnesses, is_handed_over: Arc::new(needs_no_handover.into()) }
    }

    /// `known` are the attempts that the asker remembers. `None` if no quorum of the witnesses answers.
    pub async fn take(&self, question: FindAttempts, known: &[SessionId]) -> Option<Trace> {
        self.take_with(question, known, None).await
    }

    /// The same, if one of those is still `running`, and has made so many round trips.
    pub async fn take_with(
        &self,
        question: FindAttempts,
        known: &[SessionId],
        running: Option<(SessionId, u64)>,
    ) -> Option<Trace> {
        let mark = ItemMark::new(&question.client, question.item);
        // This comes first, or the attempts could be read before a handover that it then sees done.
        let is_handed_over = self.is_handed_over().await?;
        let (set, named) = self.witnesses.attempts_at(mark, WITNESS_TIME).await.ok()?;
        let founded = set.founded_on();
        let others = named.iter().chain(known).copied().filter(|session| Some(*session) != question.own);
        // Witnesses that lack the very attempt which asks are not the ones that the log writes to.
        let is_named = question.own.map_or(!named.is_empty(), |own| named.contains(&own));
        let mut trace = Trace::expecting(others, founded, is_named && is_handed_over && is_lasting(&set));
        trace.own = question.own;
        running.into_iter().for_each(|(session, trips)| trace.expect_count(session, trips));
        if trace.is_whole() {
            return Some(trace);
        }
        let ask = |shard: Group| async move { shard.call(&question, SHARD_TIME).await.ok() };
        let mut answers = JoinSet::from_iter(self.shards().await?.map(|(_, shard)| ask(shard)));
        while !trace.is_whole()
            && let Some(answer) = answers.join_next().await
        {
            trace.add(answer.ok().flatten());
        }
        Some(trace)
    }

    async fn is_handed_over(&self) -> Option<bool> {
        if !self.is_handed_over.load(Relaxed) {
            let (set, done) = self.witnesses.attempts_at(HANDOVERS, WITNESS_TIME).await.ok()?;
            let is_done = |(group, _)| matches!(group, GroupName::Shard(shard) if done.contains(&handover_of(shard)));
            self.is_handed_over
                .fetch_or(is_lasting(&set) && !done.is_empty() && self.shards().await?.all(is_done), Relaxed);
        }
        Some(self.is_handed_over.load(Relaxed))
    }

    /// The registers name those that a restored directory has forgotten, and the directory those that new witnesses lack.
    async fn shards(&self) -> Option<impl Iterator<Item = (GroupName, Group)>> {
        let registers = self.witnesses.read_all(WITNESS_TIME).await.ok()?.groups();
        let roster = self.directory.view().roster.clone();
        let started = (0..roster.log_shards()).filter(|shard| roster.has_started(*shard));
        let mut shards =
            BTreeMap::from_iter(started.map(|shard| (GroupName::Shard(shard), roster.log_replicas(shard))));
        shards.extend(registers.into_iter().map(|(group, held)| (group, held.voters())));
        shards.remove(&GroupName::Directory);
        Some(shards.into_iter().map(|(group, replicas)| (group, Group::new(&self.node, &replicas))))
    }
}
