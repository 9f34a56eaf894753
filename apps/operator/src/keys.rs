//! Changing the keys that sign snapshots and checkpoints.
//!
//! Each change leaves an empty order in the directory, whose id shows any copy of the folder whether it has those keys.
//!
//! No command hands out a `network.toml`, or changes what one lists, before it has made that check. One that must work while
//! the directory is down asks the witnesses, whose register has those ids. Where they are lost or new, a copy of the directory
//! and the replicas that still run may know.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use alibi_base::{BadInput, Identity, Peer, PublicKey, files};
use alibi_directory::{Legacy, ListedKeys, Order, View, key_changes};
use alibi_records::Network;
use alibi_records::witness::GroupName;
use anyhow::Context;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::session::UNREAD;
use crate::{Folder, Session};

/// Is there from the start of a change until its command ends.
const CHANGING: &str = "changing-keys.toml";
/// Is there from a restore that had to put earlier keys back to use until the next change.
const PUT_BACK: &str = "keys/put-back";
/// A new network's keys, and their spares.
const FIRST_PAIRS: usize = 2;
/// For those who may be down.
const ASK_TIME: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Changing {
    /// How many pairs of keys `network.toml` listed before.
    from: usize,
    /// The boot in which she was told of it. Only a power cut leaves such a mark of a command that has ended.
    told_in: Option<String>,
}

fn outdated() -> BadInput {
    BadInput::new("another copy of this folder has changed the keys: copy its `keys` and `network.toml` here")
}

impl Session {
    /// The `network.toml` to hand out, and the directory's view. A folder that has missed a change of keys is refused.
    pub(crate) async fn present_keys(&self) -> anyhow::Result<(Network, View)> {
        loop {
            let (view, ledger) = self.read_and_record().await?;
            let (network, id) = self.folder.keys_unless_outdated(&ledger.done)?;
            if network.log_keys.len() <= FIRST_PAIRS || ledger.done.contains(&id) {
                return Ok((network, view));
            }
            self.give(Order { id, turn: Some(ledger.turn), enrolled: Vec::new(), removed: Vec::new() }).await?;
        }
    }

    /// The check alone. It needs no more of the directory than a change of its members does.
    pub(crate) async fn check_keys(&self) -> anyhow::Result<()> {
        let (ledger, _) = self.directory.ledger().await.context(UNREAD)?;
        Ok(self.folder.keys_unless_outdated(&ledger.done).map(drop)?)
    }

    /// The same, for a command without which the directory may never answer. Silence says nothing.
    pub(crate) async fn check_keys_by(&self, copy: Option<&Path>, replicas: &[Peer]) -> anyhow::Result<()> {
        let ask = async |replica: &Peer| self.node.call(*replica, &ListedKeys, ASK_TIME).await.ok();
        let witnesses = self.witnesses()?;
        let (answers, lists) = tokio::join!(witnesses.each(ASK_TIME), join_all(replicas.iter().map(ask)));
        for register in answers.iter().filter_map(|(_, answer)| answer.as_ref().ok()?.held(GroupName::Directory)) {
            self.folder.keys_unless_outdated(&Legacy::of(register)?.key_changes)?;
        }
        if let Some(ledger) =
            copy.and_then(|copy| alibi_directory::ledger_in(copy, &self.folder.backup_keys().ok()?).ok())
        {
            self.folder.keys_unless_outdated(&ledger.done)?;
        }
        let own = Network::of(self.folder.home())?.log_keys;
        Ok(lists.iter().flatten().all(|listed| own.starts_with(listed)).then_some(()).ok_or_else(outdated)?)
    }

    /// Puts the spare signing keys to use, and lists new spares. `tell` hears whether that finished an earlier change.
    ///
    /// A key is listed one change before it signs, so that everyone's `network.toml` has it by then. So a change that
    /// was cut short must not be followed by a second. With `only_spares`, the keys in use stay so, and are listed again
    /// before the new spares.
    pub async fn change_signing_keys(&self, only_spares: bool, tell: impl FnOnce(bool)) -> anyhow::Result<()> {
        let mut folder = self.folder.lock()?;
        self.present_keys().await?;
        let (mark, pairs) = (folder.home().path().join(CHANGING), folder.network.snapshot_keys.len());
        let boot = alibi_net::clock::boot_id()?;
        let earlier = mark.exists().then(|| files::read_toml::<Changing>(&mark)).transpose()?;
        let earlier = earlier.filter(|it| it.told_in.as_ref().is_none_or(|told_in| *told_in == boot));
        let from = earlier.as_ref().map_or(pairs, |it| it.from);
        if from == pairs {
            let to_use = folder.keys_to_use(only_spares)?;
            files::write_toml(&mark, &Changing { from, told_in: None })?;
            let spares = folder.new_signing_keys()?;
            folder.publish(|network| {
                let lists = [&mut network.snapshot_keys, &mut network.log_keys];
                for ((list, to_use), spare) in lists.into_iter().zip(to_use).zip(spares) {
                    list.extend(only_spares.then_some(to_use).into_iter().chain([spare]));
                }
            })?;
        }
        let _ = fs::remove_file(folder.home().path().join(PUT_BACK));
        self.present_keys().await?;
        tell(earlier.is_some());
        files::write_toml(&mark, &Changing { from, told_in: Some(boot) })?;
        // From here on the same command is a new order, so nothing may follow, not even a sync.
        Ok(fs::remove_file(mark)?)
    }
}

impl Folder {
    /// Its `network.toml`, and the id of the change that made those keys.
    pub(crate) fn keys_unless_outdated(&self, orders: &BTreeSet<u64>) -> Result<(Network, u64), BadInput> {
        // It is read after the orders, since a change writes the file before it gives its order.
        let network = Network::of(self.home())?;
        let (id, mut changes) =
            (key_changes::change_to(&network), key_changes::changes_from(network.log_keys.len(), orders));
        changes.all(|change| change == id).then_some((network, id)).ok_or_else(outdated)
    }

    /// The spares, or else the keys in use. A copy of the folder that missed a change has no secret for the former.
    fn keys_to_use(&self, only_spares: bool) -> Result<Vec<PublicKey>, BadInput> {
        let advice = match only_spares {
            true => "is missing: it is the `signing.key` of a replica of the directory or the log, so copy that here",
            false => {
                "is missing: copy `keys` from the folder that last changed the keys, or if that is lost, list new \
                 spares with `alibi admin change-keys --only-spares`"
            }
        };
        let lists = [&self.network.snapshot_keys, &self.network.log_keys];
        let held = |key: &PublicKey| Identity::read(&self.key_path(key)).is_ok_and(|secret| secret.public() == *key);
        let may_be_earlier = only_spares && self.home().path().join(PUT_BACK).exists();
        let to_use = |keys: &Vec<PublicKey>| {
            let mut older = keys.iter().rev().skip(usize::from(only_spares)).copied();
            let key = older.next()?;
            let found = Some(key).filter(held).or_else(|| older.find(held).filter(|_| may_be_earlier));
            Some(found.ok_or_else(|| files::blame(&self.key_path(&key), advice)))
        };
        lists.into_iter().filter_map(to_use).collect()
    }

    /// For a restore by a folder that lacks the keys in use. Returns what to tell the operator.
    pub(crate) fn put_back_keys(&self) -> std::io::Result<String> {
        files::write_durably(&self.home().path().join(PUT_BACK), &[])?;
        Ok("This folder lacks the signing keys in use, so these replicas keep their earlier ones. To retire those again, run \
            `alibi admin change-keys --only-spares`, hand out network.toml, and run `alibi admin change-keys`."
            .into())
    }

    /// One for snapshots and one for checkpoints.
    pub(crate) fn new_signing_keys(&self) -> anyhow::Result<[PublicKey; 2]> {
        fs::create_dir_all(self.home().path().join("keys"))?;
        let pair = [Identity::generate(), Identity::generate()];
        pair.iter().try_for_each(|key| key.write(&self.key_path(&key.public())))?;
        Ok(pair.map(|key| key.public()))
    }
}
