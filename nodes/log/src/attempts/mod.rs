//! What became of a reporter's attempts at an item.
//!
//! **The rule.** The witnesses name the attempts, and the count is whole only if the log has each one's signed closing
//! count, and a receipt for every round trip within it.
//!
//! A session's opening names its item. No payload leaves until the log confirms that opening, and the log first has a quorum
//! of the witnesses note it. So every attempt that sent a byte is named, whatever becomes of her home, the directory or any
//! shard. An attempt that the log has lost is then seen to be lost, and an item with no other attempt needs no shard at all.
//!
//! The witnesses name every attempt only if they were several from the start, or once each shard has made its [`handover`].
//! Otherwise every shard must answer, and name those that it has. Her home names those that it has in any case.
//! Each attempt also [names the one before it](alibi_records::receipts::Lineage), which shows one that all the others have forgotten.

mod census;
mod evidence;
mod handover;
mod locating;
mod trace;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_records::receipts::{ItemMark, ItemTag, SessionId};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub use self::census::Census;
pub use self::handover::hand_over;
pub use self::locating::Locate;
pub use self::trace::Trace;
pub use self::vouching::Vouch;
use crate::reading::Reading;
use crate::store::items;
use crate::store::{ReadError, View};

/// From an endpoint to any replica: what has this shard saved, before this call, of a client's sessions for an item?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FindAttempts {
    /// The one whose circuit brought the question.
    pub client: PublicKey,
    pub item: ItemTag,
    /// The session that is asking, which is left out.
    pub own: Option<SessionId>,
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
        let (files, size) = self.log.replica.read(|log| (log.files().clone(), log.tree().size)).await?;
        let (mark, mut trace) = (ItemMark::new(&client, item), Trace::default());
        let mut segments = BTreeMap::<u64, BTreeSet<SessionId>>::new();
        for offset in items::reads(&files) {
            let files = files.clone();
            for (segment, session) in self.step(size, move |_| Ok(items::find(&files, mark, offset)?)).await? {
                if Some(session) != own && segment < size && trace.admits(session) {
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
