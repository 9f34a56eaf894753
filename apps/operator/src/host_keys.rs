//! The keys that the directory's replicas have made on their hosts, to which a new signing key is sealed.
//!
//! The folder keeps the first that it sees of each. Only a replica with a later signing key can show another, and a former
//! operator has none.

use std::collections::BTreeMap;
use std::path::PathBuf;

use alibi_base::{BadInput, Peer, PublicKey, files};
use alibi_directory::GetHostKey;
use alibi_rpc::Error;
use anyhow::Context;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::keys::ASK_TIME;
use crate::{Folder, Session};

const FILE: &str = "keys/hosts.toml";

/// By the replica's own key.
type Hosts = BTreeMap<PublicKey, Host>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Host {
    key: PublicKey,
    /// The latest signing key that it is known to have.
    signer: PublicKey,
}

impl Session {
    /// Asks each replica. Returns why a change of keys must wait, if it must.
    pub(crate) async fn learn_host_keys(&self) -> anyhow::Result<Result<(), BadInput>> {
        let network = &self.folder.network;
        let ask = async |replica: Peer| (replica, self.node.call(replica, &GetHostKey, ASK_TIME).await);
        let answers = join_all(network.directory_peers().into_iter().map(ask)).await;
        let hosts = self.folder.change_hosts(|hosts| {
            for (replica, answer) in &answers {
                let Ok(Ok(Some(shown))) = answer else { continue };
                let Some(signer) = shown.signer(replica.key, &network.snapshot_keys) else { continue };
                let is_in_force = |key| network.snapshot_keys_in_force().contains(key);
                if hosts.get(&replica.key).is_none_or(|known| !is_in_force(&known.signer) && is_in_force(&signer)) {
                    hosts.insert(replica.key, Host { key: shown.key, signer });
                }
            }
        })?;
        let is_old = |(replica, answer): &&(Peer, _)| {
            matches!(answer, Err(Error::UnknownCall)) && !hosts.contains_key(&replica.key)
        };
        let why = |(replica, _): &(Peer, _)| {
            format!("the replica at {} runs an earlier release: upgrade it first", replica.address)
        };
        Ok(answers.iter().find(is_old).map_or(Ok(()), |old| Err(BadInput(why(old)))))
    }
}

impl Folder {
    fn hosts_path(&self) -> PathBuf {
        self.home().path().join(FILE)
    }

    fn change_hosts(&self, change: impl Fn(&mut Hosts)) -> anyhow::Result<Hosts> {
        let path = self.hosts_path();
        let changed = || {
            let before: Hosts = path.try_exists()?.then(|| files::read_toml(&path)).transpose()?.unwrap_or_default();
            let mut hosts = before.clone();
            change(&mut hosts);
            hosts.retain(|replica, _| self.network.directory.iter().any(|it| it.key == *replica));
            anyhow::Ok((hosts == before, hosts))
        };
        if let (true, hosts) = changed()? {
            return Ok(hosts);
        }
        let write = || {
            let (_turn, (_, hosts)) = (files::take_turn(&path.with_extension("lock"))?, changed()?);
            anyhow::Ok(files::write_toml(&path, &hosts).map(|()| hosts)?)
        };
        write().with_context(|| path.display().to_string())
    }

    /// Seals the directory's signing key in use to the hosts.
    pub(crate) fn seal_to_hosts(&self, secret: &alibi_base::Identity) -> anyhow::Result<Vec<u8>> {
        let hosts = self.change_hosts(|_| {})?;
        // Her own makes sure of one recipient.
        let keys = Vec::from_iter(hosts.values().map(|host| host.key).chain([self.home().identity()?.public()]));
        Ok(alibi_seal::seal(&keys, &secret.seed())?)
    }

    /// For replicas that get whole new homes.
    pub(crate) fn forget_hosts(&self) -> anyhow::Result<()> {
        self.change_hosts(Hosts::clear).map(drop)
    }
}
