//! What her home keeps of one upload: its tag, and the bureau at which it began.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;

use alibi_base::{Hash, Home, system};
use alibi_client::{read_home_file, write_home_file};
use alibi_proof::Waiver;
use alibi_records::receipts::{Day, ItemTag};
use anyhow::Context;
use serde::{Deserialize, Serialize};

pub const FOLDER: &str = "uploads";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub tag: ItemTag,
    pub first_day: Day,
    /// What its tag stands for. It is no consent.
    #[serde(default, skip_serializing_if = "Waiver::is_empty")]
    pub waived: Waiver,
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
    /// `name` stands for the file and its terms. A record that cannot be read is as good as lost.
    pub fn open(home: &Home, name: Hash) -> anyhow::Result<Self> {
        let path = folder(home)?.join(format!("upload-{name:.32}.toml"));
        let lock = path.with_extension("lock");
        let lock = File::create(&lock).with_context(|| lock.display().to_string())?;
        lock.try_lock().ok().context("another command is sending this file")?;
        Ok(Self { kept: read_home_file(&path).ok(), path, _lock: lock })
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
