//! Which key a replica takes for the operator's: the last in `network.toml`, or one that the directory says has succeeded it.

use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_records::roster::Role;
use tokio::sync::broadcast::error::RecvError;

use crate::reading::Reading;

impl Reading {
    pub fn operator(&self) -> Option<PublicKey> {
        self.directory.operator(&self.network)
    }

    /// For the calls that only she may make.
    pub fn is_operator(&self) -> impl Fn(&PublicKey) -> bool + Clone + use<> {
        self.directory.is_operator(&self.network)
    }

    /// She may give the shard what it lacks, and so may its own replicas.
    pub fn may_salvage(&self) -> impl Fn(&PublicKey) -> bool + Clone + use<> {
        let (is_operator, directory, own) = (self.is_operator(), self.directory.clone(), self.shard);
        move |key| {
            is_operator(key)
                || matches!(directory.view().roster.role(key), Some(Role::Log { shard, .. }) if *shard == own)
        }
    }

    pub async fn follow_operator(self: Arc<Self>) {
        let mut updates = self.directory.subscribe();
        loop {
            self.operator().into_iter().for_each(|key| self.replica.obey(key));
            if let Err(RecvError::Closed) = updates.recv().await {
                return;
            }
        }
    }
}
