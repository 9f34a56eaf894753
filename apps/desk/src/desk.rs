//! An editor's home, and her line to the network.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, PublicKey, files};
use alibi_directory::desk::{GetNewsroom, Newsroom};
use alibi_log::Shards;
use alibi_parcel::make_folder;
use alibi_protocol::mail::{ItemId, Shelf};
use alibi_records::{Disowned, Network};
use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bureau::Bureau;
use crate::twice;

pub(crate) const ABOUT: &str = "item.json";
pub(crate) const DIRECTORY_TIME: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Desk {
    pub(crate) home: Home,
    pub(crate) identity: Identity,
    pub(crate) network: Arc<Network>,
    pub(crate) data: PathBuf,
    /// The newest list of disowned anchors that she has seen.
    disowned: PathBuf,
}

/// What `item.json` says of an item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub id: ItemId,
    pub story: String,
    /// What the operator called the sender when she sent it.
    pub sender: String,
    pub sender_key: PublicKey,
    pub bureau: String,
    /// By the sender's clock, in milliseconds since 1970.
    pub written_ms: u64,
    pub files: usize,
    pub files_bytes: u64,
    /// Those to whom it is sealed.
    pub editors: Vec<String>,
}

/// An item that she has fetched, and what answering it takes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub item: Item,
    pub mailbox: Shelf,
    pub fetched: Shelf,
    /// When the fetch that first brought it began. Releases up to 0.9.0 kept none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fetched_ms: Option<u64>,
}

pub(crate) struct Connection {
    pub shards: Shards,
    pub newsroom: Newsroom,
    pub bureaus: Vec<Arc<Bureau>>,
}

impl Desk {
    /// It uses no network.
    pub fn open(home: &Home) -> Result<Self, BadInput> {
        Ok(Self {
            home: home.clone(),
            identity: home.identity()?,
            network: Network::of(home)?.into(),
            data: home.data().join("desk"),
            disowned: Disowned::path_beside(&home.network_path()),
        })
    }

    /// With her network.toml as it is now, which a desk that runs for long must follow.
    pub(crate) fn reopened(&self) -> Result<Self, BadInput> {
        Ok(Self { network: Network::of(&self.home)?.into(), ..self.clone() })
    }

    /// Its folder in `out` stands in for a record that is damaged.
    pub(crate) fn item(&self, id: ItemId, out: &Path) -> Option<Item> {
        let written = || read_json(&out.join(id.to_string()).join(ABOUT)).ok()?.filter(|item: &Item| item.id == id);
        self.record(id).map(|record| record.item).or_else(written)
    }

    pub(crate) fn ids(&self) -> anyhow::Result<Vec<ItemId>> {
        let ids = |ending| alibi_parcel::ids_in(&self.data, ending).with_context(|| self.data.display().to_string());
        let copied = format!(".json.{}", twice::COPY);
        Ok(BTreeSet::from_iter([ids(".json")?, ids(&copied)?].concat()).into_iter().collect())
    }

    /// One that cannot be read is made again by the next fetch, if a bureau still has the item.
    pub(crate) fn record(&self, id: ItemId) -> Option<Record> {
        twice::read(&self.data.join(format!("{id}.json"))).ok().flatten()
    }

    /// All that she has fetched, and why any record cannot be read.
    pub(crate) fn items(&self) -> anyhow::Result<(BTreeMap<ItemId, Item>, Vec<anyhow::Error>)> {
        let (mut items, mut unread) = (BTreeMap::new(), Vec::new());
        for id in self.ids()? {
            match twice::read::<Record>(&self.data.join(format!("{id}.json"))) {
                Ok(record) => items.extend(record.map(|record| (id, record.item))),
                Err(why) => unread.push(why.into()),
            }
        }
        Ok((items, unread))
    }

    pub(crate) fn keep(&self, record: &Record) -> anyhow::Result<()> {
        twice::write(&self.data.join(format!("{}.json", record.item.id)), record)
    }

    /// Gives each record that can be read both of its files.
    pub(crate) async fn mend_records(&self) -> anyhow::Result<()> {
        let desk = self.clone();
        let mend = move || desk.ids()?.into_iter().filter_map(|id| desk.record(id)).try_for_each(|it| desk.keep(&it));
        tokio::task::spawn_blocking(mend).await?
    }

    pub(crate) fn disowned(&self) -> anyhow::Result<Option<Disowned>> {
        let list: Option<Disowned> =
            self.disowned.try_exists()?.then(|| files::read_toml(&self.disowned)).transpose()?;
        // Another command may have written it under a new key, which that put in her file first.
        let is_genuine = match &list {
            Some(list) => list.is_of(&self.network) || list.is_of(&Network::of(&self.home)?),
            None => true,
        };
        anyhow::ensure!(is_genuine, files::blame(&self.disowned, "it was changed, or is not this network's"));
        Ok(list)
    }

    pub(crate) async fn learn_disowned(&self, shards: &Shards) -> anyhow::Result<()> {
        let list = alibi_directory::disowned(&shards.directory).await?;
        let network = Network::of(&self.home)?;
        anyhow::ensure!(list.is_of(&network), "your network.toml lacks the key that signed the list");
        Ok(list.keep_at(&self.disowned, &network)?)
    }

    /// Waits for the lock of this name.
    pub(crate) async fn turn(&self, name: &str) -> anyhow::Result<File> {
        let (data, path) = (self.data.clone(), self.data.join(name));
        let take = move || {
            if !data.exists() {
                make_folder(&data).with_context(|| data.display().to_string())?;
            }
            Ok(files::take_turn(&path)?)
        };
        tokio::task::spawn_blocking(take).await?
    }

    /// Its newsroom says which of these `reporters` are enrolled.
    pub(crate) async fn connect(&self, reporters: Vec<PublicKey>) -> anyhow::Result<Connection> {
        let shards = Shards::find(&self.network, &self.identity).await?;
        shards.keep_keys(&self.home).await?;
        let (newsroom, replicas) = (newsroom(&shards, reporters).await?, shards.directory.members());
        let node = alibi_log::roaming_caller(&self.network, &self.identity)?;
        let bureau =
            |(name, instances): (&String, &Vec<_>)| Bureau::new(name.clone(), instances, &replicas, node.clone());
        Ok(Connection { bureaus: newsroom.bureaus.iter().map(bureau).collect(), shards, newsroom })
    }
}

pub(crate) async fn newsroom(shards: &Shards, reporters: Vec<PublicKey>) -> anyhow::Result<Newsroom> {
    let told = shards.directory.call_any(&GetNewsroom(reporters), DIRECTORY_TIME).await;
    told.context("cannot read the directory")?.context("this key is not an editor's")
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, BadInput> {
    match std::fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map_err(|why| files::blame(path, why)),
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
        Err(why) => Err(files::blame(path, why)),
    }
}

pub(crate) fn json_text(value: &impl Serialize) -> serde_json::Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    files::write_durably(path, json_text(value)?.as_bytes()).with_context(|| path.display().to_string())
}

#[cfg(test)]
mod tests {
    use alibi_records::succession::NewKeys;

    use super::*;

    #[test]
    fn a_list_that_another_command_has_written_under_a_new_key_is_not_called_changed() {
        let (folder, [old, new]) = (tempfile::tempdir().unwrap(), [1, 2].map(|it| Identity::from_seed([it; 32])));
        let (home, (name, [operator_keys, log_keys], directory, witnesses, retired)) =
            (Home::new(folder.path()), Default::default());
        let snapshot_keys = vec![old.public()];
        let mut network =
            Network { format: 1, name, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired };
        old.write(&home.identity_path()).and_then(|()| files::write_toml(&home.network_path(), &network)).unwrap();
        let desk = Desk::open(&home).unwrap();
        let list = Disowned::sign(&new, std::time::SystemTime::now(), 1, &Default::default());
        files::write_toml(&desk.disowned, &list).unwrap();
        assert!(desk.disowned().is_err());
        network.succeed(
            new.public(),
            NewKeys { directory: new.public(), log: new.public(), last_day: Default::default() },
        );
        files::write_toml(&home.network_path(), &network).unwrap();
        assert!(desk.disowned().unwrap().is_some());
    }
}
