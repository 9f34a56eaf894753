//! Which key a replica takes for the operator's: the last in `network.toml`, or one that the directory says has succeeded it.

use std::sync::Arc;

use alibi_base::PublicKey;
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
