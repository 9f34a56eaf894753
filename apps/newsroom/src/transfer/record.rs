//! What her home keeps of one upload: its tag, and the bureau at which it began.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;

use alibi_base::{Hash, Home, system};
use alibi_client::{read_home_file, write_home_file};
use alibi_proof::Waiver;
use alibi_records::item::Past;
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
    #[serde(default)]
    pub past: Past,
    /// For each choice of bureaus, where the upload began, and so must end.
    pub bureaus: BTreeMap<String, String>,
}

impl Kept {
    /// What a new tag of this upload must own to, if it stands for this waiver.
    pub fn past_under(&self, waived: &Waiver, never_twice: bool) -> Past {
        match waived {
            // The log has refused its first day, so nothing left under it.
            same if *same == self.waived => self.past,
            more if more.and(&self.waived) == *more && !never_twice => self.past.max(Past::Proved),
            _ => Past::NotKnown,
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_went_under_another_waiver_stays_proved_only_if_this_one_has_grown_from_it() {
        let of = |codes: &[&str]| Waiver {
            never: codes.iter().map(|it| it.parse().unwrap()).collect(),
            ..Waiver::default()
        };
        let after = |past, now: &[&str], never_twice| {
            let kept = Kept { tag: ItemTag([0; 16]), first_day: Day(1), waived: of(&["GB"]), past, bureaus: [].into() };
            kept.past_under(&of(now), never_twice)
        };
        let waivers = [&["GB"][..], &["GB", "CN"], &["CN"], &[]];
        let pasts = waivers.map(|now| after(Past::Nothing, now, false));
        assert_eq!(pasts, [Past::Nothing, Past::Proved, Past::NotKnown, Past::NotKnown]);
        assert_eq!(after(Past::Nothing, waivers[1], true), Past::NotKnown);
        assert_eq!(waivers.map(|now| after(Past::NotKnown, now, false)), [Past::NotKnown; 4]);
    }
}
