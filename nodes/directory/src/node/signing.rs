//! The key with which a replica signs, and how it takes up a new one while it runs.
//!
//! A reporter who has seen the new key believes no earlier one, so the replicas cannot wait for their new files. The operator
//! hands the key to one, which hands it to the others. One that was down asks for it.
//!
//! A former operator has each replica's own key, and can pose as it. So the new one travels sealed to the *host keys* that the
//! operator has seen before.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, PublicKey, Signature, codec, files};
use alibi_records::Network;
use alibi_records::succession::Succession;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{Callers, Server};

const HOST: &str = "alibi host key 1";
const ASK_TIME: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// From the operator or a replica: the secret of the key that the last succession names, sealed to the hosts' keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeKey(pub Vec<u8>);

impl Call for TakeKey {
    const NAME: &'static str = "directory.take-key.2";
    type Reply = Result<(), Unavailable>;
}

/// From the operator. `None` if the replica cannot keep one.
#[derive(Serialize, Deserialize)]
pub struct GetHostKey;

impl Call for GetHostKey {
    const NAME: &'static str = "directory.host-key";
    type Reply = Result<Option<HostKey>, Unavailable>;
}

#[derive(Serialize, Deserialize)]
pub struct HostKey {
    pub key: PublicKey,
    signature: Signature,
}

impl HostKey {
    /// The key with which that replica signs, if it is among these.
    pub fn signer(&self, replica: PublicKey, listed: &[PublicKey]) -> Option<PublicKey> {
        let signed = codec::encode(&(replica, self.key));
        listed.iter().copied().rfind(|key| key.verifies(HOST, &signed, &self.signature))
    }
}

/// From a replica that lacks that.
#[derive(Serialize, Deserialize)]
struct WantKey;

impl Call for WantKey {
    const NAME: &'static str = "directory.want-key.2";
    type Reply = Result<(), Unavailable>;
}

pub(super) struct Signer {
    /// Its `signing.key`.
    own: Identity,
    handed: Mutex<Option<Identity>>,
    /// Where that one is kept.
    path: PathBuf,
    host: Option<Identity>,
    /// The last that it was handed was not sealed to its host.
    is_passed_over: AtomicBool,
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
            host: host_key(home).inspect_err(|error| tracing::error!(%error, "it has no host key")).ok(),
            is_passed_over: false.into(),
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
            let path = sealed_beside(&server.signer.path);
            if server.has_key_in_force()
                && let Ok(Ok(sealed)) = spawn_blocking(move || std::fs::read(path)).await
            {
                server.hand_to(server.others().filter(|it| it.key == caller), sealed).await;
            }
            Ok(())
        });
        self.serve(Callers::Operator, |server, _, GetHostKey| async move {
            let sign = |key| server.signing_key().sign(HOST, &codec::encode(&(server.node.peer().key, key)));
            Ok(server.signer.host.as_ref().map(Identity::public).map(|key| HostKey { key, signature: sign(key) }))
        });
    }

    async fn take_key(self, caller: PublicKey, TakeKey(sealed): TakeKey) -> Result<(), Unavailable> {
        let opened = self.signer.host.as_ref().and_then(|host| alibi_seal::open(host, &sealed).ok());
        let key = opened.and_then(|seed| Some(Identity::from_seed(seed.try_into().ok()?)));
        if key.as_ref().is_some_and(|key| !self.keys().snapshot_keys_in_force().contains(&key.public())) {
            return Err(Unavailable::CatchingUp);
        }
        if let Some(key) = key.clone().filter(|key| key.public() != self.signing_key().public()) {
            *self.signer.handed.lock() = Some(key);
            tracing::info!("it signs with a new key");
        }
        self.signer.is_passed_over.store(key.is_none(), Relaxed);
        let (path, kept) = (self.signer.path.clone(), sealed.clone());
        let keep =
            move |key: Identity| key.write(&path).and_then(|()| files::write_durably(&sealed_beside(&path), &kept));
        if let Ok(Err(error)) = spawn_blocking(move || key.map_or(Ok(()), keep)).await {
            tracing::warn!(%error, "cannot keep the new signing key; after a restart it asks for it again");
        }
        if caller == self.operator() {
            self.hand_to(self.others(), sealed).await;
        }
        Ok(())
    }

    async fn hand_to(&self, replicas: impl Iterator<Item = Peer>, sealed: Vec<u8>) {
        let call = TakeKey(sealed);
        join_all(replicas.map(|replica| self.node.call(replica, &call, ASK_TIME))).await;
    }

    /// One that cannot get the key, although others have it, leaves the lead to them.
    pub(super) async fn keep_key_in_force(self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let lacks = !self.has_key_in_force();
            self.replica.set_cut_off(lacks && self.signer.is_passed_over.load(Relaxed));
            if lacks {
                join_all(self.others().map(|replica| self.node.call(replica, &WantKey, ASK_TIME))).await;
            }
        }
    }
}

fn sealed_beside(handed: &Path) -> PathBuf {
    handed.with_extension("sealed")
}

/// It is made on the host, so no copy of the operator's folder has it.
fn host_key(home: &Home) -> anyhow::Result<Identity> {
    let path = home.path().join("host.key");
    if !path.try_exists()? {
        files::write_if_missing(&path, Identity::generate().key_file().as_bytes())?;
    }
    Ok(Identity::read(&path)?)
}
