//! Learning from the network of the keys that another copy of the folder made, so that all which they signed or sealed opens.

use std::collections::BTreeSet;

use alibi_base::{Identity, Peer, PublicKey};
use alibi_directory::{Legacy, Successions, key_changes};
use alibi_log::signing_keys::GetRetired;
use alibi_records::succession::Succession;
use alibi_records::witness::GroupName;
use alibi_records::{Network, in_force};
use futures_util::future::join_all;

use crate::keys::ASK_TIME;
use crate::{Folder, Session};

/// The changes of keys that the network knows of.
pub(crate) struct History {
    pub successions: Vec<Succession>,
    /// Among them are the ids that those changes left.
    pub orders: BTreeSet<u64>,
}

impl History {
    /// For a file that has just been given new keys. Its lists end up longer than any other's, which shows it to be the newest.
    pub fn add_to(&self, network: &mut Network) {
        *network = network.with_history(&self.successions);
        while key_changes::changes_from(network.log_keys.len(), &self.orders).next().is_some() {
            for keys in [&mut network.snapshot_keys, &mut network.log_keys] {
                keys.extend(in_force(keys).to_vec());
            }
        }
    }
}

impl Session {
    /// From every replica and witness that answers. A retired key may ask.
    pub(crate) async fn history(&self) -> anyhow::Result<History> {
        let replicas = self.folder.groups()?.into_iter().flat_map(|group| group.members);
        let ask = async |replica: Peer| self.node.call(replica, &Successions, ASK_TIME).await;
        let witnesses = self.witnesses()?;
        let (told, answers) = tokio::join!(join_all(replicas.map(ask)), witnesses.each(ASK_TIME));
        let mut orders = BTreeSet::new();
        for register in answers.iter().filter_map(|(_, answer)| answer.as_ref().ok()?.held(GroupName::Directory)) {
            orders.extend(Legacy::of(register)?.key_changes);
        }
        Ok(History { successions: told.into_iter().flatten().flatten().collect(), orders })
    }

    /// Takes from the log's replicas those of its earlier keys that the folder lacks.
    pub(crate) async fn gather_log_keys(&self) -> anyhow::Result<()> {
        let lacking = self.folder.lacking_log_keys()?;
        if lacking.is_empty() {
            return Ok(());
        }
        let shards = self.folder.groups()?.into_iter().filter(|group| group.shard.is_some());
        let ask = async |replica: Peer| self.node.call(replica, &GetRetired, ASK_TIME).await;
        let told = join_all(shards.flat_map(|shard| shard.members).map(ask)).await;
        for seed in BTreeSet::from_iter(told.into_iter().flatten().flatten()) {
            let key = Identity::from_seed(seed);
            if lacking.contains(&key.public()) {
                key.write(&self.folder.key_path(&key.public()))?;
            }
        }
        Ok(())
    }
}

impl Folder {
    /// Those that it has of these keys.
    pub(crate) fn secrets<'a>(&self, keys: impl IntoIterator<Item = &'a PublicKey>) -> anyhow::Result<Vec<Identity>> {
        let mut secrets = Vec::new();
        for path in keys.into_iter().map(|key| self.key_path(key)) {
            secrets.extend(path.try_exists()?.then(|| Identity::read(&path)).transpose()?);
        }
        Ok(secrets)
    }

    pub(crate) fn lacking_log_keys(&self) -> anyhow::Result<BTreeSet<PublicKey>> {
        let has = BTreeSet::from_iter(self.secrets(&self.network.log_keys)?.iter().map(Identity::public));
        Ok(&BTreeSet::from_iter(self.network.log_keys.iter().copied()) - &has)
    }
}
