//! Trying all that saving a receipt needs, when the operator asks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_directory::{Checkup, Examine, StoresFound};
use alibi_net::clock;
use alibi_records::DirectoryReplica;
use alibi_rpc::Node;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use quick_cache::sync::Cache;
use tokio::time::timeout;

use crate::backend::Backend;
use crate::config::Service;
use crate::inboxes;

const KEPT_CHECKUPS: usize = 64;

/// A roll call, which at a large inbox outlasts the question that began it.
type Search = Shared<BoxFuture<'static, StoresFound>>;

struct Examinee {
    backend: Arc<Backend>,
    services: BTreeMap<String, Service>,
    /// By nonce. A question waits only for its own checkup, since one can take most of the time allowed.
    checkups: Cache<u64, (Checkup, Search)>,
}

/// Answers the directory's replicas, which pass on the operator's question.
pub fn serve(node: &Node, backend: Arc<Backend>, services: BTreeMap<String, Service>) {
    let examinee = Arc::new(Examinee { backend, services, checkups: Cache::new(KEPT_CHECKUPS) });
    let gate = examinee.clone();
    let is_replica = move |key: &PublicKey| gate.backend.is_replica(key);
    node.serve(is_replica, move |_, Examine { nonce, .. }| {
        let examinee = examinee.clone();
        async move { Ok(Some(examinee.answer(nonce).await)) }
    });
}

impl Examinee {
    async fn answer(&self, nonce: u64) -> Checkup {
        let Ok((checkup, search)) =
            self.checkups.get_or_insert_async(&nonce, async { Ok::<_, Infallible>(self.check().await) }).await;
        Checkup { stores: search.now_or_never(), ..checkup }
    }

    async fn check(&self) -> (Checkup, Search) {
        let search = self.backend.stored.clone().find().boxed().shared();
        tokio::spawn(search.clone());
        let Backend { directory, log, confirmation, .. } = &*self.backend;
        let roster = directory.view().roster.clone();
        let of_directory = Vec::from_iter(self.backend.replicas.read().iter().map(DirectoryReplica::peer));
        let shards = 0..roster.log_shards();
        let replicas = shards.clone().flat_map(|shard| roster.log_replicas(shard)).chain(of_directory);
        let others = replicas.chain(roster.planners());
        let (read, shards, unreached, (_, witnesses), inbox_down, stores, noted) = tokio::join!(
            timeout(Examine::TRYING, directory.refresh()),
            join_all(shards.map(|shard| log.try_saving(shard, Examine::TRYING))),
            self.backend.unreached(others.collect()),
            self.backend.unreached_witnesses(),
            inboxes::any_is_down(&self.services, Examine::TRYING),
            timeout(Examine::TRYING, search.clone()),
            timeout(Examine::TRYING, self.backend.stored.try_noting()),
        );
        let checkup = Checkup {
            in_place: confirmation.is_confirmed(clock::now()),
            reads_directory: matches!(read, Ok(Ok(()))),
            shards,
            inbox_down,
            roll_fault: noted.unwrap_or_else(|late| Err(late.into())).err().map(|why| why.to_string()),
            stores: stores.ok(),
            is_lossy: self.backend.ailments.is_lossy(),
            flood_per_s: self.backend.failed_setups.lock().flood_per_s(clock::now()),
            unreached: [unreached, witnesses].concat(),
        };
        (checkup, search)
    }
}
