//! Changing the keys that sign snapshots and checkpoints.
//!
//! Each change leaves an empty order in the directory, whose id shows any copy of the folder whether it has those keys.

use std::fs;
use std::ops::RangeInclusive;

use alibi_base::{BadInput, Hash, Identity, PublicKey, files};
use alibi_directory::{Order, View};
use alibi_records::Network;
use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::{Folder, Session};

/// Is there from the start of a change until the operator has been told of it.
const CHANGING: &str = "changing-keys.toml";
/// A new network's keys, and their spares.
const FIRST_PAIRS: usize = 2;
/// How far ahead of a folder's keys others are looked for. A release before 0.6 left no order for its changes.
const LATER_PAIRS: usize = 100;
/// The part of an id that tells apart keys which two copies made.
const WHICH_KEYS: u64 = (1 << 20) - 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Changing {
    /// How many pairs of keys `network.toml` listed before.
    from: usize,
}

/// The ids of the changes after which so many pairs are listed.
fn ids_for(pairs: usize) -> RangeInclusive<u64> {
    let first = id_of(&(pairs as u64)) & !WHICH_KEYS;
    first..=first | WHICH_KEYS
}

fn id_of(what: &impl Serialize) -> u64 {
    u64::from_le_bytes(*Hash::of("alibi change of keys", what).0.first_chunk().expect("a hash is longer"))
}

impl Session {
    /// The `network.toml` to hand out, and the directory's view. A folder that has missed a change of keys is refused.
    pub(crate) async fn present_keys(&self) -> anyhow::Result<(Network, View)> {
        loop {
            let (view, ledger) = self.read_and_record().await?;
            // A change writes the file before it gives its order.
            let network = Folder::open(self.folder.home().path())?.network;
            let pairs = network.log_keys.len();
            let id = ids_for(pairs).start() | id_of(&network.log_keys) & WHICH_KEYS;
            let mut changes = (pairs..pairs + LATER_PAIRS).flat_map(|pairs| ledger.done.range(ids_for(pairs)));
            let outdated = "another copy of this folder has changed the keys: copy its `keys` and `network.toml` here";
            ensure!(changes.all(|change| *change == id), BadInput::new(outdated));
            if pairs <= FIRST_PAIRS || ledger.done.contains(&id) {
                return Ok((network, view));
            }
            self.give(Order { id, turn: Some(ledger.turn), enrolled: Vec::new(), removed: Vec::new() }).await?;
        }
    }

    /// Puts the spare signing keys to use, and lists new spares. `tell` hears whether that finished an earlier change.
    ///
    /// A key is listed one change before it signs, so that everyone's `network.toml` has it by then. So a change that
    /// was cut short must not be followed by a second.
    pub async fn change_signing_keys(&self, tell: impl FnOnce(bool)) -> anyhow::Result<()> {
        let mut folder = self.folder.lock()?;
        self.present_keys().await?;
        let (mark, pairs) = (folder.home().path().join(CHANGING), folder.network.snapshot_keys.len());
        let resumed = mark.exists();
        if !resumed {
            files::write_toml(&mark, &Changing { from: pairs })?;
        }
        if files::read_toml::<Changing>(&mark)?.from == pairs {
            let [snapshot, log] = folder.new_signing_keys()?;
            folder.publish(|network| {
                network.snapshot_keys.push(snapshot);
                network.log_keys.push(log);
            })?;
        }
        self.present_keys().await?;
        tell(resumed);
        // Nothing may follow that could fail, or take long enough to be interrupted.
        Ok(fs::remove_file(mark)?)
    }
}

impl Folder {
    /// One for snapshots and one for checkpoints.
    pub(crate) fn new_signing_keys(&self) -> anyhow::Result<[PublicKey; 2]> {
        fs::create_dir_all(self.home().path().join("keys"))?;
        let pair = [Identity::generate(), Identity::generate()];
        pair.iter().try_for_each(|key| key.write(&self.key_path(&key.public())))?;
        Ok(pair.map(|key| key.public()))
    }
}
