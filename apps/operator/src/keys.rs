//! Changing the keys that sign snapshots and checkpoints.

use std::fs;

use alibi_base::{Identity, PublicKey, files};
use serde::{Deserialize, Serialize};

use crate::Folder;

/// Is there from the start of a change until the operator has been told of it.
const CHANGING: &str = "changing-keys.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Changing {
    /// How many pairs of keys `network.toml` listed before.
    from: usize,
}

impl Folder {
    /// Puts the spare signing keys to use, and lists new spares. `tell` hears whether that finished an earlier change.
    ///
    /// A key is listed one change before it signs, so that everyone's `network.toml` has it by then. So a change that
    /// was cut short must not be followed by a second.
    pub fn change_signing_keys(&self, tell: impl FnOnce(bool)) -> anyhow::Result<()> {
        let mut folder = self.lock()?;
        let (mark, pairs) = (self.home().path().join(CHANGING), folder.network.snapshot_keys.len());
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
        tell(resumed);
        // Nothing may follow that could fail, or take long enough to be interrupted.
        Ok(fs::remove_file(mark)?)
    }

    /// One for snapshots and one for checkpoints.
    pub(crate) fn new_signing_keys(&self) -> anyhow::Result<[PublicKey; 2]> {
        fs::create_dir_all(self.home().path().join("keys"))?;
        let pair = [Identity::generate(), Identity::generate()];
        pair.iter().try_for_each(|key| key.write(&self.key_path(&key.public())))?;
        Ok(pair.map(|key| key.public()))
    }
}
