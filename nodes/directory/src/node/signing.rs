//! The key with which a replica signs, and how it takes up a new one while it runs.
//!
//! A reporter who has seen the new key believes no earlier one, so the replicas cannot wait for their new files. The operator
//! hands the key to one, which hands it to the others. One that was down asks for it.
//!
//! It is never in the replicated state, or in an answer: it goes only to the address at which the group lists a replica.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, PublicKey};
use alibi_records::Network;
use alibi_records::succession::Succession;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Callers, Server};

const ASK_TIME: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// From the operator or a replica: the secret of the key that the last succession names.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeKey(pub [u8; 32]);

impl Call for TakeKey {
    const NAME: &'static str = "directory.take-key";
    type Reply = Result<(), Unavailable>;
}

/// From a replica that lacks that.
#[derive(Serialize, Deserialize)]
struct WantKey;

impl Call for WantKey {
    const NAME: &'static str = "directory.want-key";
    type Reply = Result<(), Unavailable>;
}

pub(super) struct Signer {
    /// Its `signing.key`.
    own: Identity,
    handed: Mutex<Option<Identity>>,
    /// Where that one is kept.
    path: PathBuf,
    /// Its `network.toml` after these successions, which saves checking them for each signature.
    followed: Mutex<Option<(Vec<Succession>, Arc<Network>)>>,
}

impl Signer {
    pub fn of(home: &Home) -> Result<Self, BadInput> {
        let path = home.data().join("handed.key");
        // If it is damaged, another replica has it.
        Ok(Self {
            own: home.signing_key()?,
            handed: Identity::read(&path).ok().into(),
            path,
            followed: Mutex::default(),
        })
    }

    /// The later of its two in the list. So a `network.toml` that overrules a succession overrules its key too.
    fn key(&self, listed: &[PublicKey]) -> Identity {
        let place = |key: &Identity| listed.iter().rposition(|it| *it == key.public());
        self.handed.lock().clone().filter(|handed| place(handed) > place(&self.own)).unwrap_or_else(|| self.own.clone())
    }
}

impl Server {
    /// Its `network.toml`, with the keys that have succeeded those.
    pub(super) fn keys(&self) -> Arc<Network> {
        let successions = self.replica.unchecked(|state| state.view.roster.successions()).unwrap_or_default();
        let mut followed = self.signer.followed.lock();
        followed.take_if(|(known, _)| *known != successions);
        followed.get_or_insert_with(|| (successions.clone(), self.network.following(&successions).into())).1.clone()
    }

    pub(super) fn signing_key(&self) -> Identity {
        self.signer.key(&self.keys().snapshot_keys)
    }

    fn has_key_in_force(&self) -> bool {
        self.keys().snapshot_keys_in_force().contains(&self.signing_key().public())
    }

    fn others(&self) -> impl Iterator<Item = Peer> {
        self.replica.status().voters.into_iter().filter(|voter| voter.key != self.node.peer().key)
    }

    pub(super) fn serve_keys(&self) {
        self.serve(Callers::Replicas, Self::take_key);
        self.serve(Callers::Replicas, |server, caller, WantKey| async move {
            if server.has_key_in_force() {
                server.hand_to(server.others().filter(|it| it.key == caller)).await;
            }
            Ok(())
        });
    }

    async fn take_key(self, caller: PublicKey, TakeKey(seed): TakeKey) -> Result<(), Unavailable> {
        let (key, path) = (Identity::from_seed(seed), self.signer.path.clone());
        if !self.keys().snapshot_keys_in_force().contains(&key.public()) {
            return Err(Unavailable::CatchingUp);
        }
        if key.public() != self.signing_key().public() {
            *self.signer.handed.lock() = Some(key.clone());
            tracing::info!("it signs with a new key");
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || key.write(&path)).await {
                tracing::warn!(%error, "cannot keep the new signing key; after a restart it asks for it again");
            }
        }
        if caller == self.operator() {
            self.hand_to(self.others()).await;
        }
        Ok(())
    }

    async fn hand_to(&self, replicas: impl Iterator<Item = Peer>) {
        let call = TakeKey(self.signing_key().seed());
        join_all(replicas.map(|replica| self.node.call(replica, &call, ASK_TIME))).await;
    }

    pub(super) async fn keep_key_in_force(self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if !self.has_key_in_force() {
                join_all(self.others().map(|replica| self.node.call(replica, &WantKey, ASK_TIME))).await;
            }
        }
    }
}
