//! Which stores one failure would take together: folders on one file system, and buckets on one server.
//!
//! Their copies count as one. But if that file system has most of the replicas too, as in a trial on one machine, their
//! own copies are no safer, and keeping them would gain nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::Call;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::Keeper;

const CALL_TIME: Duration = Duration::from_secs(4);

/// From the leader to another replica: whether the store of this name is on the file system of that replica's own data.
#[derive(Serialize, Deserialize)]
pub(super) struct IsBeside(String);

impl Call for IsBeside {
    const NAME: &'static str = "log.is-beside";
    type Reply = bool;
}

impl IsBeside {
    pub async fn answer(self, keeper: Option<Arc<Keeper>>) -> bool {
        let Some(keeper) = keeper else { return false };
        let Some(store) = keeper.archive.stores.iter().position(|store| store.label == self.0) else { return false };
        let ground = keeper.with_archive(move |archive| archive.stores[store].ground()).await;
        matches!(ground, Ok(Ok(ground)) if ground == keeper.own_ground)
    }
}

impl Keeper {
    /// Notes, of each store, the first other one with which it counts as one.
    pub(super) async fn compare_grounds(&self, others: &[Peer], voters: usize) {
        let grounds =
            Vec::from_iter(self.found.lock().iter().map(|found| found.ground.clone().filter(|_| found.counts)));
        for (store, ground) in grounds.iter().enumerate() {
            let mut twin = grounds[..store].iter().position(|other| other.is_some() && other == ground);
            if twin.is_some() && ground.as_ref() == Some(&self.own_ground) {
                let call = IsBeside(self.archive.stores[store].label.clone());
                let mut answers =
                    FuturesUnordered::from_iter(others.iter().map(|&it| self.node.call(it, &call, CALL_TIME)));
                let mut beside = 1;
                while 2 * beside <= voters
                    && let Some(answer) = answers.next().await
                {
                    beside += usize::from(answer == Ok(true));
                }
                twin = twin.filter(|_| 2 * beside <= voters);
            }
            self.found.lock()[store].counts_with = twin;
        }
    }

    /// How many failures it would take to lose all these stores.
    pub(super) fn apart(&self, stores: impl IntoIterator<Item = usize>) -> usize {
        let found = self.found.lock();
        BTreeSet::from_iter(stores.into_iter().map(|store| found[store].counts_with.unwrap_or(store))).len()
    }
}
