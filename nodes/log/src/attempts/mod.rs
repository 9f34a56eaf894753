//! What became of a reporter's attempts at an item.
//!
//! The log is their only memory. A piece's key leaves only once its round trip is saved as Proved, and no session is opened
//! before its item's first day. So a log that is whole since that day has the receipt of every piece that anyone can read,
//! whatever became of the sender, her home or the inbox. The [`Census`] checks that each shard is whole, as an audit does.

mod census;
mod evidence;
mod inquiries;
mod locating;
mod trace;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{ItemMark, ItemTag, SessionId};
use alibi_replica::{Files, Unavailable};
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub use self::census::Census;
pub use self::inquiries::Inquiries;
pub use self::locating::Locate;
pub use self::trace::Trace;
pub use self::vouching::Vouch;
use crate::calls::{Refusal, Reply};
use crate::reading::Reading;
use crate::store::items;
use crate::store::{ReadError, View};

const ARCHIVED_AT_ONCE: usize = 16;

/// From an endpoint or another shard to any replica: what has this shard saved, before this call, of a client's sessions for an item?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FindAttempts {
    client: PublicKey,
    item: ItemTag,
    /// A tree that was found whole. The call is refused unless the shard's begins with it.
    whole: TreeHead,
}

impl Call for FindAttempts {
    const NAME: &'static str = "log.attempts";
    const MAX_REPLY: usize = Trace::MOST_BYTES;
    type Reply = Reply<Trace>;
}

/// All questions together use one thread, for one read of `items` or one segment at a time, and in turn. So none can
/// hold up writes, audits, or another reporter's question for more than such a step.
///
/// A step in the archive is nearly all waiting, for several reads in a row, so those go side by side.
#[derive(Clone)]
pub struct Finder {
    log: Arc<Reading>,
    turn: Arc<Semaphore>,
    archived: Arc<Semaphore>,
}

impl Finder {
    pub fn new(log: Arc<Reading>) -> Self {
        Self { log, turn: Semaphore::new(1).into(), archived: Semaphore::new(ARCHIVED_AT_ONCE).into() }
    }

    pub async fn find(self, FindAttempts { client, item, whole }: FindAttempts) -> Reply<Trace> {
        let _share = self.log.share_of(client).acquire_owned().await;
        let (TreeHead { size, .. }, true) = self.log.tree_after(Some(whole)).await? else {
            return Ok(Err(Refusal::OutOfRange));
        };
        let (files, mark) = (self.log.replica.local(|log| log.files().clone())?, ItemMark::new(&client, item));
        let (mut trace, mut segments) = (Trace::default(), BTreeMap::<u64, (bool, BTreeSet<SessionId>)>::new());
        for offset in items::reads(&files) {
            for (segment, is_away, session) in self.rows(size, files.clone(), mark, offset).await? {
                let (was_away, sessions) = segments.entry(segment).or_default();
                *was_away = is_away;
                sessions.insert(session);
            }
        }
        for (segment, (is_away, sessions)) in segments {
            let follow = move |view: &mut View| trace.follow(view, segment, sessions).map(|()| trace);
            trace = self.step(size, is_away, follow).await?;
        }
        Ok(Ok(trace))
    }

    /// The item's sessions in one read of `items`, each after its segment, and whether that is in the archive.
    async fn rows(
        &self,
        size: u64,
        files: Files,
        mark: ItemMark,
        offset: u64,
    ) -> Result<Vec<(u64, bool, SessionId)>, Unavailable> {
        let find = move |view: &mut View| {
            let rows = items::find(&files, mark, offset)?.into_iter().filter(|(segment, _)| *segment < size);
            Ok(Vec::from_iter(rows.map(|(segment, session)| (segment, view.is_away(segment), session))))
        };
        self.step(size, false, find).await
    }

    async fn step<T: Send + 'static>(
        &self,
        size: u64,
        is_away: bool,
        work: impl FnOnce(&mut View) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Unavailable> {
        if is_away {
            return self.log.with_view_among(&self.archived, size, work).await?.or(Err(Unavailable::CatchingUp));
        }
        let turn = self.turn.clone().acquire_owned().await;
        self.log.with_view(size, move |view| (work(view), turn).0).await?.or(Err(Unavailable::CatchingUp))
    }
}
