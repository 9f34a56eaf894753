//! The layout of a folder that takes uploads, and changes to folders that survive a power loss.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use crate::item::{FILES, Name};
use crate::stores::{OWN, SPENT, Stores, TAKEN};
use alibi_base::{Hash, codec};
use alibi_protocol::upload::{Answer, UploadId};

pub const FAILURES: &str = "alibi_inbox_failures_total";
/// Files leave this much of the disk for messages. If something else fills the disk, pieces stop at half of it.
pub const RESERVED_BYTES: u64 = 100_000_000;

pub const PARTIAL: &str = "partial";
pub const CHECKED: &str = "checked";
pub const SPARE: &str = "spare-";

/// The folder that this inbox has to itself in each of the other stores.
pub fn spare_folder(stores: &Stores) -> String {
    format!("{SPARE}{}", codec::to_hex(&Hash::of("alibi inbox folder 1", &stores.member(OWN).label).0[..8]))
}

/// Where an inbox keeps a file, at each of its stages.
#[derive(Clone)]
pub struct Folders {
    /// Its place among the stores.
    pub store: usize,
    pub root: PathBuf,
    /// Has the unfinished uploads. Another store may be another inbox's own folder, so there they are kept apart.
    work: PathBuf,
}

impl Folders {
    /// The inbox's own folder, and then each other store that is one.
    pub fn of(stores: &Stores) -> impl Iterator<Item = Self> {
        let spare = spare_folder(stores);
        stores.all().filter_map(move |store| {
            let root = stores.member(store).medium.folder()?.to_owned();
            Some(Self { store, work: if store == OWN { root.clone() } else { root.join(&spare) }, root })
        })
    }

    pub fn uploads(&self) -> PathBuf {
        self.work.join(PARTIAL)
    }

    pub fn all_checked(&self) -> PathBuf {
        self.work.join(CHECKED)
    }

    pub fn files(&self) -> PathBuf {
        self.root.join(FILES)
    }

    pub fn upload(&self, id: UploadId) -> PathBuf {
        self.uploads().join(id.to_string())
    }

    pub fn checked(&self, id: UploadId) -> PathBuf {
        self.all_checked().join(id.to_string())
    }

    /// The first of a file's names whose removal is not noted here.
    pub fn name(&self, id: UploadId) -> Name {
        let mut names = std::iter::successors(Some(Name::of_file(id)), |name| Some(name.again()));
        names
            .find(|name| ![TAKEN, SPENT].iter().any(|notes| self.root.join(format!("{notes}/{name}")).exists()))
            .expect("they never end")
    }

    pub fn stored(&self, id: UploadId) -> PathBuf {
        self.root.join(self.name(id).to_string())
    }
}

/// A folder cannot take an upload. This is what to tell the sender if no other can.
#[derive(Clone)]
pub struct Unfit(pub Answer);

impl From<io::Error> for Unfit {
    fn from(error: io::Error) -> Self {
        Self(refusal(error))
    }
}

/// Tells the sender only the kind of failure, since the whole error may show the bureau's paths.
pub fn refusal(error: io::Error) -> Answer {
    tracing::warn!(%error, "cannot store a file");
    metrics::counter!(FAILURES).increment(1);
    match error.kind() {
        // A stall may pass, so she is to offer the file again.
        io::ErrorKind::TimedOut => Answer::Unknown,
        kind => Answer::Refused(format!("its disk failed ({kind})")),
    }
}

/// Makes a private folder, and any above it, so that it survives a power loss. One may vanish at any time.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent() else { return Ok(()) };
    if !parent.exists() {
        make_folder(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    sync(parent)
}

/// Renames what has taken an item's place, since it may be an editor's work.
pub fn set_aside(path: &Path) -> io::Result<()> {
    std::fs::rename(path, path.with_added_extension(format!("changed-{:08x}", rand::random::<u32>())))
}

/// It leaves nothing behind.
pub fn try_writing_in(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(b"trial")?;
    file.sync_all()
}

pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
