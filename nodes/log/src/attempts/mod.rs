//! Telling a reporter, through her endpoint, what became of her other attempts at an item.
//!
//! A session's opening names its item, and is saved before any payload leaves. So the log knows of every attempt, whatever
//! has become of her home. A session's records may lie in any shard, so each gives its [`Trace`], and the endpoint adds them up.

mod trace;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_records::receipts::{ItemTag, SessionId};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub use self::trace::Trace;
use crate::reading::Reading;
use crate::store::items::{self, Mark};
use crate::store::{ReadError, View};

/// From an endpoint to any replica: what has this shard saved, before this call, of a client's sessions for an item?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FindAttempts {
    /// The one whose circuit brought the question.
    pub client: PublicKey,
    pub item: ItemTag,
    /// The session that is asking, which is left out.
    pub own: SessionId,
}

impl Call for FindAttempts {
    const NAME: &'static str = "log.attempts";
    const MAX_REPLY: usize = Trace::MOST_BYTES;
    type Reply = Result<Trace, Unavailable>;
}

/// All questions together use one thread, for one read of `items` or one segment at a time, and in turn. So none can
/// hold up writes, audits, or another reporter's question for more than such a step.
#[derive(Clone)]
pub struct Finder {
    log: Arc<Reading>,
    turn: Arc<Semaphore>,
}

impl Finder {
    pub fn new(log: Arc<Reading>) -> Self {
        Self { log, turn: Semaphore::new(1).into() }
    }

    pub async fn find(self, FindAttempts { client, item, own }: FindAttempts) -> Result<Trace, Unavailable> {
        let _share = self.log.share_of(client).acquire_owned().await;
        let (files, size, lost_until) = (self.log.replica)
            .read(|log| (log.files().clone(), log.tree().size, log.losses().map(|loss| loss.to).max()))
            .await?;
        let (mark, mut trace) = (Mark::new(&client, item), Trace::new(lost_until));
        let mut segments = BTreeMap::<u64, BTreeSet<SessionId>>::new();
        for offset in items::reads(&files) {
            let files = files.clone();
            for (segment, session) in self.step(size, move |_| Ok(items::find(&files, mark, offset)?)).await? {
                if session != own && segment < size && trace.admits(session) {
                    segments.entry(segment).or_default().insert(session);
                }
            }
        }
        for (segment, sessions) in segments {
            trace = self.step(size, move |view| trace.follow(view, segment, sessions).map(|()| trace)).await?;
        }
        Ok(trace)
    }

    async fn step<T: Send + 'static>(
        &self,
        size: u64,
        work: impl FnOnce(&mut View) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let turn = self.turn.clone().acquire_owned().await;
        self.log.with_view(size, move |view| (work(view), turn).0).await?.or(Err(Unavailable::CatchingUp))
    }
}
