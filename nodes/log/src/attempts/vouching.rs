//! Giving an editor the log's word on an item.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::{Filter, ItemTag, MOST_ATTEMPTS, SessionId};
use alibi_records::roster::Role;
use alibi_records::word::{SignedWord, Word};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_blocking};

use super::evidence::Evidence;
use super::{Census, FindAttempts};
use crate::Shards;
use crate::calls::{Refusal, Reply};
use crate::reading::{Reading, narrow};

/// The next shard is asked too after this long.
const STAGGER: Duration = Duration::from_secs(3);

/// From a reader to any replica of any shard, which asks the others. The reply is `None` if the log has no record of
/// the item.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Vouch {
    pub client: PublicKey,
    pub item: ItemTag,
    /// Up to [`MOST_ATTEMPTS`] that the reader has seen. They count even if the witnesses lack them.
    pub known: Vec<SessionId>,
    /// The fewest round trips that could have carried what the reader has of the item. If the log has fewer, it lacks an attempt.
    pub least_trips: u64,
}

impl Call for Vouch {
    const NAME: &'static str = "log.vouch.2";
    const MAX_REQUEST: usize = 20 * MOST_ATTEMPTS;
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
        let Vouch { client, item, known, least_trips } = call;
        let Ok(scope) = narrow(Filter { clients: Some([client].into()), ..Filter::default() }, reader, &role) else {
            return Ok(Err(Refusal::NotYours));
        };
        let trace = self.take(FindAttempts { client, item, own: None }, &known).await.ok_or(Unavailable::NoQuorum)?;
        let mut attempts = trace.total();
        let may_lack_its_start = trace.may_lack_its_start() || attempts.proved + attempts.unproved < least_trips;
        let Evidence { mut terms, days, circuits, left_out, rests_on } = trace.evidence;
        if !terms.iter().all(|(story, _)| scope.matcher().takes_story(story.as_deref())) {
            return Ok(Err(Refusal::NotYours));
        }
        // Its records may all be in a shard or an archive that is down, which must not pass for their absence.
        if terms.is_empty() && attempts.is_unanswered && attempts.lost > 0 {
            return Err(Unavailable::NoQuorum);
        }
        let Some(((story, policy), (first_day, last_day))) = terms.pop().zip(days) else { return Ok(Ok(None)) };
        // What was Proved under other terms says nothing of these.
        attempts.is_partial |= !terms.is_empty();
        let mut word = Word {
            sender: client,
            given_on: log.calendar.today().await?,
            sender_name: self.directory.look_up(client).await.or(Err(Unavailable::CatchingUp))?.map(|it| it.name),
            item,
            story,
            first_day,
            last_day,
            content_proved: attempts.content().is_proved() && !may_lack_its_start,
            policy,
            attempts,
            circuits,
            left_out,
            rests_on: (!may_lack_its_start).then_some(rests_on),
        };
        (word.content_proved, word.rests_on) = (word.content().is_proved(), word.anchors().cloned());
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
