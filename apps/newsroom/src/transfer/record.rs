//! What her home keeps of one upload: when and where it began, and what it has waived.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;

use alibi_base::{Hash, Home, system};
use alibi_client::{read_home_file, write_home_file};
use alibi_proof::Waiver;
use alibi_records::item::Past;
use alibi_records::receipts::{Day, ItemTag};
use anyhow::{Context, anyhow};
use serde::{Deserialize, Serialize};

pub const FOLDER: &str = "uploads";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    /// Release 0.9.0 drew it at random.
    pub tag: ItemTag,
    pub first_day: Day,
    /// All that any attempt has waived. It is no consent.
    #[serde(default, skip_serializing_if = "Waiver::is_empty")]
    pub waived: Waiver,
    /// That release drew another tag for each waiver.
    #[serde(default)]
    pub past: Past,
    /// For each choice of bureaus, where the upload began, and so must end.
    pub bureaus: BTreeMap<String, String>,
}

/// No other command has it meanwhile.
pub struct Record {
    path: PathBuf,
    kept: Option<Kept>,
    _lock: File,
}

/// Makes it if need be.
pub fn folder(home: &Home) -> anyhow::Result<PathBuf> {
    let folder = home.path().join(FOLDER);
    system::ensure_private_folder(&folder).with_context(|| folder.display().to_string())?;
    Ok(folder)
}

impl Record {
    /// `name` stands for the file and its terms.
    pub fn open(home: &Home, name: Hash) -> anyhow::Result<Self> {
        let path = folder(home)?.join(format!("upload-{name:.32}.toml"));
        let lock = path.with_extension("lock");
        let lock = File::create(&lock).with_context(|| lock.display().to_string())?;
        lock.try_lock().ok().context("another command is sending this file")?;
        let is_there = path.try_exists().with_context(|| path.display().to_string())?;
        let kept = is_there.then(|| read_home_file(&path)).transpose();
        let kept =
            kept.map_err(|why| anyhow!("your home's record of an earlier attempt at it cannot be read: {why}"))?;
        Ok(Self { kept, path, _lock: lock })
    }

    pub fn kept(&self) -> Option<&Kept> {
        self.kept.as_ref()
    }

    pub fn keep(&mut self, kept: Kept) -> anyhow::Result<()> {
        if self.kept() != Some(&kept) {
            write_home_file(&self.path, &kept).context("cannot record what is being sent")?;
            self.kept = Some(kept);
        }
        Ok(())
    }
}
