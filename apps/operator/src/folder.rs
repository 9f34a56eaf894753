//! The operator's folder: the operator's key, the groups' signing keys, and a home for every node.

use std::path::{Path, PathBuf};
use std::{fs, io};

use alibi_base::{BadInput, Home, Identity, Peer, PublicKey, files};
use alibi_records::Network;
use alibi_records::witness::WitnessSet;
use anyhow::Context;

use crate::homes::Program;
use crate::unfinished::is_unfinished;

/// Laid out as `identity.key`, `network.toml`, `volunteers.toml`, `orders`, `keys/PUBLIC.key` and `hosts/IP/ROLE-PORT/`.
pub struct Folder {
    home: Home,
    pub network: Network,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self, BadInput> {
        if !path.exists() {
            return Err(files::blame(path, "no such folder; give the one that `alibi init` made with --home"));
        }
        if is_unfinished(path) {
            return Err(files::blame(path, "the command that makes it was cut short; run that again"));
        }
        let home = Home::new(path);
        let network = Network::of(&home)?;
        if !network.operator_keys.contains(&home.identity()?.public()) {
            return Err(files::blame(path, "is not the operator's folder"));
        }
        let folder = Self { home, network };
        folder.take_up_key().map_err(|why| files::blame(path, format!("{why:#}")))?;
        Ok(folder)
    }

    /// Makes `identity.key` the last of `operator_keys`, if `keys` has that. The one before stays, to open older backups.
    pub(crate) fn take_up_key(&self) -> anyhow::Result<()> {
        let own = self.home.identity()?;
        let last = self.network.operator_keys.last().filter(|last| **last != own.public());
        if let Some(new) =
            last.and_then(|last| Identity::read(&self.key_path(last)).ok().filter(|it| it.public() == *last))
        {
            own.write(&self.key_path(&own.public()))?;
            new.write(&self.home.identity_path())?;
        }
        Ok(())
    }

    pub(crate) fn is_retired(&self) -> Result<bool, BadInput> {
        Ok(self.network.operator_keys.last() != Some(&self.home.identity()?.public()))
    }

    /// Fills an unfinished folder with new keys. `network` gets them, and a spare of each signing key.
    pub(crate) fn create(path: &Path, mut network: Network, witnesses: Vec<Peer>) -> anyhow::Result<Self> {
        for left in ["keys", "hosts"].map(|name| fs::remove_dir_all(path.join(name))) {
            left.or_else(|why| if why.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(why) })?;
        }
        let (home, operator) = (Home::new(path), Identity::generate());
        operator.write(&home.identity_path())?;
        network.operator_keys.push(operator.public());
        network.witnesses = Some(WitnessSet::first(&operator, witnesses));
        let mut folder = Self { home, network };
        for [snapshot, log] in [folder.new_signing_keys()?, folder.new_signing_keys()?] {
            folder.network.snapshot_keys.push(snapshot);
            folder.network.log_keys.push(log);
        }
        folder.expect_sealed_backups()?;
        folder.write_for_volunteers()?;
        files::write_toml(&folder.home.network_path(), &folder.network)?;
        Ok(folder)
    }

    /// What a relay of any release reads. Release 0.8 refuses a file that retires keys, and would trust them if it did not.
    pub(crate) fn write_for_volunteers(&self) -> anyhow::Result<()> {
        let path = self.home.path().join("volunteers.toml");
        files::write_toml(&path, &self.network.unretired().abridged()).with_context(|| path.display().to_string())
    }

    pub(crate) fn home(&self) -> &Home {
        &self.home
    }

    pub(crate) fn key_path(&self, key: &PublicKey) -> PathBuf {
        self.home.path().join(format!("keys/{key}.key"))
    }

    /// It may not, if it is an old copy that was given only the present `network.toml`.
    pub(crate) fn has_keys_in_use(&self) -> bool {
        let lists = [&self.network.snapshot_keys, &self.network.log_keys];
        lists.into_iter().filter_map(|keys| in_use(keys)).all(|key| self.key_path(key).exists())
    }

    pub(crate) fn has_later_keys_than(&self, home: &Home) -> bool {
        let Some((_, earlier @ [_, ..])) = self.network.operator_keys.split_last() else { return false };
        self.has_keys_in_use()
            && Network::of(home).is_ok_and(|its| its.operator_keys.last().is_some_and(|key| earlier.contains(key)))
    }

    /// Writes `network.toml` into a node's home, and the signing key in use and `archive.toml` if it needs them.
    pub(crate) fn furnish(&self, home: &Home) -> anyhow::Result<()> {
        let blame = || home.path().display().to_string();
        let name = home.path().file_name().unwrap_or_default().to_string_lossy();
        for (program, keys) in
            [(Program::Directory, &self.network.snapshot_keys), (Program::Log, &self.network.log_keys)]
        {
            if let (Some(in_use), true) = (in_use(keys), name.starts_with(program.name())) {
                Identity::read(&self.key_path(in_use))?.write(&home.signing_key_path()).with_context(blame)?;
            }
        }
        if name.starts_with(Program::Directory.name()) {
            self.furnish_vouched(home)?;
        }
        self.furnish_archive(home)?;
        // It comes last, since it shows whether the home has the present keys.
        files::write_toml(&home.network_path(), &self.network).with_context(blame)
    }
}

/// The last is the spare, or the same again.
pub(crate) fn in_use(keys: &[PublicKey]) -> Option<&PublicKey> {
    keys.iter().nth_back(1)
}
