//! Giving an editor the log's word on an item.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::{Day, Filter, ItemTag};
use alibi_records::roster::Role;
use alibi_records::word::{SignedWord, Word};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_blocking};

use super::Census;
use super::evidence::Evidence;
use crate::Shards;
use crate::calls::{Refusal, Reply};
use crate::reading::{Reading, narrow};

/// The next shard is asked too after this long.
const STAGGER: Duration = Duration::from_secs(3);

/// From a reader, or an endpoint for its client, to any replica of any shard, which asks the others. The reply is `None` if the log has no record of
/// the item.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Vouch {
    pub client: PublicKey,
    pub item: ItemTag,
    /// As its sender has stated it.
    pub first_day: Day,
    /// The item has been stored for at least this long.
    pub age: Duration,
    /// How many of its sessions the log has shown the reader. If it has fewer now, it has lost some.
    pub sessions_seen: u64,
    /// Whether to leave out its sender's name.
    pub is_nameless: bool,
}

impl Call for Vouch {
    const NAME: &'static str = "log.vouch.2";
    type Reply = Reply<Option<SignedWord>>;
}

impl Census {
    pub async fn vouch(
        self,
        log: Arc<Reading>,
        reader: PublicKey,
        role: Role,
        call: Vouch,
    ) -> Reply<Option<SignedWord>> {
        let Vouch { client, item, first_day, age, sessions_seen, is_nameless } = call;
        let (reader, role) =
            if matches!(role, Role::Endpoint { .. }) { (client, Role::Client) } else { (reader, role) };
        let Ok(scope) = narrow(Filter { clients: Some([client].into()), ..Filter::default() }, reader, &role) else {
            return Ok(Err(Refusal::NotYours));
        };
        let mut trace = self.take(client, item, first_day, age).await.ok_or(Unavailable::NoQuorum)?;
        trace.expect(sessions_seen);
        trace.expect_delivery();
        let (attempts, rests_on) = (trace.total(), trace.grounds().anchors);
        let Evidence { mut terms, waived, days, circuits, left_out, .. } = trace.evidence;
        if !terms.iter().all(|(story, _)| scope.matcher().takes_story(story.as_deref())) {
            return Ok(Err(Refusal::NotYours));
        }
        let Some(((story, policy), (first_day, last_day))) = terms.pop().zip(days) else { return Ok(Ok(None)) };
        let sender = self.directory.look_up(client).await.or(Err(Unavailable::CatchingUp))?;
        let word = Word {
            sender: client,
            given_on: log.calendar.today().await?,
            sender_name: sender.filter(|_| !is_nameless).map(|it| it.name),
            item,
            story,
            first_day,
            last_day,
            policy,
            waived,
            since: trace.since,
            attempts,
            circuits,
            left_out,
            rests_on,
        };
        spawn_blocking(move || Ok(Some(word.sign(&log.signing_key)))).await.or(Err(Unavailable::CatchingUp))
    }
}

impl Shards {
    /// The log's word on an item, from whichever shard gives it first.
    pub async fn vouch(&self, call: Vouch) -> anyhow::Result<Option<SignedWord>> {
        let ask = |shard: u16| {
            let (shards, call) = (self.clone(), call.clone());
            async move {
                tokio::time::sleep(STAGGER * u32::from(shard)).await;
                shards.read(shard, &call).await
            }
        };
        let (mut answers, mut last) = (JoinSet::from_iter(self.numbers().map(ask)), Ok(None));
        while let Some(answer) = answers.join_next().await {
            last = answer?;
            if last.as_ref().err().is_none_or(anyhow::Error::is::<Refusal>) {
                break;
            }
        }
        last
    }
}
