//! Reads on disks that take no write, and so can hold no election.
//!
//! Whatever was committed is synced on a majority. So a replica that has applied all that some majority has synced lacks
//! nothing. And a state that a quorum of the witnesses holds is as well off as after a round.

use std::time::Duration;

use alibi_base::Peer;
use alibi_records::witness::Answer;
use alibi_rpc::Call;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::Unavailable;
use crate::epoch::Within;
use crate::member::Member;
use crate::raft::{self, LogId};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks for the last entry that a replica may have acknowledged.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastSynced;

impl Call for LastSynced {
    const NAME: &'static str = "replica.last-synced";
    type Reply = Result<Option<LogId>, Unavailable>;
}

impl Member {
    /// Succeeds as soon as either way does. The second is tried only while this replica's disk takes no command.
    pub async fn by_leader_or(
        &self,
        led: impl Future<Output = Result<(), Unavailable>>,
        leaderless: impl Future<Output = Option<()>>,
    ) -> Result<(), Unavailable> {
        let mut failure = Unavailable::NoQuorum;
        tokio::select! {
            biased;
            Ok(()) = async { led.await.map_err(|why| failure = why) } => Ok(()),
            Some(()) = leaderless, if !self.disk.takes_commands() && self.is_caught_up() => Ok(()),
            else => Err(failure),
        }
    }

    /// Until a replica has caught up, its disk may have forgotten some.
    pub fn last_synced(&self) -> Result<Option<LogId>, Unavailable> {
        let last = self.is_caught_up().then(|| self.wal.last_synced().max(self.state.position()));
        last.filter(|_| self.is_caught_up()).ok_or(Unavailable::CatchingUp)
    }

    /// Whether this replica has applied all that was committed before the call.
    pub async fn lacks_nothing(&self) -> Option<()> {
        let epoch = self.roll.epoch()?;
        let (applied, members) = self.state.inspect(|_, applied, members| (applied, members.clone()))?;
        let ask = async |voter: Peer| {
            let synced = match voter.key == self.roll.own {
                true => self.last_synced().ok()?,
                false => self.node.call(voter, &Within(epoch, LastSynced), ASK_TIMEOUT).await.ok()?.ok()?,
            };
            (synced <= applied && synced.next_index() <= applied.next_index()).then_some(voter)
        };
        let (mut answers, mut no_further) = (FuturesUnordered::from_iter(raft::voters(&members).map(ask)), Vec::new());
        while raft::sets(&members)
            .iter()
            .any(|set| 2 * set.iter().filter(|it| no_further.contains(*it)).count() <= set.len())
        {
            no_further.extend(answers.next().await?);
        }
        Some(())
    }

    /// Whether a quorum of the witnesses holds just this replica's state.
    pub async fn is_registered(&self) -> Option<()> {
        let (epoch, applied) = (self.roll.epoch()?, self.state.position().map(raft::entry_id));
        let head = self.state.inspect(|machine, _, _| machine.account())?;
        let has_it = |answer: &Answer| {
            let held = answer.held(self.register.group()).filter(|held| held.epoch == epoch);
            held.is_some_and(
                |held| matches!(&held.now[..], [value] if value.committed == applied && value.head == head),
            )
        };
        self.register.read(ASK_TIMEOUT).await.ok()?.answers.iter().all(has_it).then_some(())
    }
}
