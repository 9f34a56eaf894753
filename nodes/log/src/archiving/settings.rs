//! `archive.toml`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::{BadInput, Home, files};
use alibi_stores::{Bucket, Store};
use serde::Deserialize;

/// So many stores must have all of a segment before the replicas drop it.
pub const COPIES: usize = 2;
const MOST_STORES: usize = 8;
const MOST_CHECK_DAYS: f64 = 3650.0;
/// Linux writes out what nobody syncs after about 35 s, and hosts that are tuned to save power after 10 minutes.
const BUCKET_SETTLE_S: u16 = 900;

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub folders: Vec<PathBuf>,
    bucket: Vec<Bucket>,
    /// What a replica keeps of its shard.
    disk_gb: f64,
    /// How long the leader takes to read every copy through.
    check_days: f64,
    /// How old a copy must be before the replicas drop their own. It is the operator's word that every server syncs by then.
    settle_s: Option<u16>,
}

impl Default for Settings {
    /// A new replica copies this much in under a minute at 42 MB/s, which a link of 100 ms allows.
    fn default() -> Self {
        Self { folders: Vec::new(), bucket: Vec::new(), disk_gb: 2.0, check_days: 30.0, settle_s: None }
    }
}

impl Settings {
    /// In a replica's home, or in the operator's folder.
    pub fn path_in(home: &Home) -> PathBuf {
        home.path().join("archive.toml")
    }

    pub fn of(home: &Home) -> Result<Option<Self>, BadInput> {
        let path = Self::path_in(home);
        path.try_exists().map_err(|why| files::blame(&path, why))?.then(|| Self::read(&path)).transpose()
    }

    /// No store is asked anything.
    pub fn read(path: &Path) -> Result<Self, BadInput> {
        let settings: Self = alibi_stores::read_list(path)?;
        settings.check().map(|()| settings).map_err(|why| files::blame(path, why))
    }

    fn check(&self) -> Result<(), BadInput> {
        let unless = |holds: bool, why: String| holds.then_some(()).ok_or(BadInput(why));
        unless(self.disk_gb > 0.0, "disk_gb must be above 0".into())?;
        let is_sane = self.check_days > 0.0 && self.check_days <= MOST_CHECK_DAYS;
        unless(is_sane, format!("check_days must be above 0, and {MOST_CHECK_DAYS} at most"))?;
        let count = self.folders.len() + self.bucket.len();
        let why = format!("an archive has {COPIES} to {MOST_STORES} stores, and this names {count}");
        unless((COPIES..=MOST_STORES).contains(&count), why)?;
        for folder in &self.folders {
            unless(folder.is_absolute(), format!("the folder {} must start with /", folder.display()))?;
        }
        let stores = self.open()?;
        for (place, store) in stores.iter().enumerate() {
            let mut others = stores[..place].iter().chain(&stores[place + 1..]);
            let is_apart = others.all(|other| !Path::new(&store.label).starts_with(&other.label));
            unless(is_apart, format!("{} is named twice, or lies in another store", store.label))?;
        }
        Ok(())
    }

    /// The names by which a leader reports its stores.
    pub fn labels(&self) -> Vec<String> {
        let folders = self.folders.iter().map(|folder| folder.display().to_string());
        folders.chain(self.bucket.iter().map(Bucket::place)).collect()
    }

    /// The folders, and then the buckets.
    pub(crate) fn open(&self) -> Result<Vec<Store>, BadInput> {
        let folders = self.folders.iter().map(|folder| Store::in_folder(folder));
        folders.chain(self.bucket.iter().map(Store::in_bucket)).collect()
    }

    pub(super) fn disk_bytes(&self) -> u64 {
        (self.disk_gb * 1e9) as u64
    }

    pub(super) fn check_time(&self) -> Duration {
        Duration::from_hours(24).mul_f64(self.check_days)
    }

    /// Whether a copy that has settled there is known to be on a disk.
    pub(super) fn vouches_for(&self, store: &Store) -> bool {
        store.syncs() || self.settle_s.is_some()
    }

    /// The log syncs a folder itself.
    pub(super) fn settle_time(&self) -> Duration {
        Duration::from_secs(
            self.settle_s.unwrap_or(if self.bucket.iter().all(|it| it.syncs) { 0 } else { BUCKET_SETTLE_S }).into(),
        )
    }
}
