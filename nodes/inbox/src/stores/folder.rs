//! A store in a folder.
//!
//! It does not go through `object_store`, whose local store makes files that every user can read, and cannot make a
//! file's folder appear whole.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use alibi_base::files::mount_of;
use alibi_base::{Hash, files};
use parking_lot::Mutex;

use super::medium::Medium;
use super::member::{BUFFER_BYTES, FORMAT_FILE, verify};
use crate::abandoned::{self, SAFE};
use crate::disk::{RESERVED_BYTES, free_bytes, make_folder, set_aside, sync, try_writing_in};
use crate::item::{FILES, MESSAGES, Name};
use crate::partial::{MANIFEST, unless_gone};
use alibi_protocol::upload::{Manifest, file_name};

/// Holds copies of files while they are being made.
const INCOMING: &str = "incoming";

pub struct Folder {
    root: PathBuf,
    mount: Mutex<Option<PathBuf>>,
}

impl Folder {
    pub fn new(root: PathBuf) -> Self {
        Self { root, mount: None.into() }
    }

    /// Fails at a bare mount point.
    fn check_mount(&self) -> io::Result<()> {
        if self.root.join(FORMAT_FILE).try_exists()? {
            return Ok(());
        }
        let known = self.mount.lock().clone();
        match (known, mount_of(&self.root)?) {
            (Some(known), now) if known != now && known.starts_with(&now) => Err(io::Error::other(format!(
                "no disk is mounted at {} any more: mount one, or list another folder in its place",
                known.display()
            ))),
            _ => Ok(()),
        }
    }

    fn file(&self, path: &str) -> io::Result<File> {
        let path = self.root.join(path);
        // Opening a pipe would wait for ever.
        if !path.metadata()?.is_file() {
            return Err(ErrorKind::NotFound.into());
        }
        File::open(path)
    }

    /// Makes way for an item, and returns whether it is still needed. What is in its place may be an editor's work.
    fn make_way(&self, name: &Name, manifest: &Manifest) -> io::Result<bool> {
        let place = self.root.join(name.to_string());
        if !place.try_exists()? {
            return Ok(true);
        }
        if verify(self, name, manifest).is_ok() {
            // Whoever put it there may not have synced it yet.
            return sync(files::folder_of(&place)).map(|()| false);
        }
        unless_gone(set_aside(&place)).map(|_| true)
    }

    fn write_file(&self, name: &Name, manifest: &Manifest, source: &mut dyn Read) -> io::Result<()> {
        make_folder(&self.root.join(INCOMING))?;
        if free_bytes(&self.root)? < manifest.size.saturating_add(RESERVED_BYTES) {
            return Err(ErrorKind::StorageFull.into());
        }
        let private = fs::Permissions::from_mode(0o700);
        let draft = tempfile::Builder::new()
            .prefix(&draft_prefix(name.to_string().as_ref()))
            .permissions(private)
            .tempdir_in(self.root.join(INCOMING))?;
        let mut file = File::create(draft.path().join(file_name(&manifest.name)))?;
        io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, source), &mut file)?;
        file.sync_all()?;
        files::write_toml(&draft.path().join(MANIFEST), manifest)?;
        make_folder(&self.root.join(FILES))?;
        if self.make_way(name, manifest)?
            && let Err(error) = fs::rename(draft.path(), self.root.join(name.to_string()))
        {
            // Another inbox may have just brought the same file.
            verify(self, name, manifest).or(Err(error))?;
        }
        sync(&self.root.join(FILES))
    }
}

/// A draft is named after its item, so that it is destroyed with that.
fn draft_prefix(item: &Path) -> String {
    format!(".{}~", item.file_name().unwrap_or_default().display())
}

fn remove_whole(path: &Path) -> io::Result<()> {
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    unless_gone(removed.and_then(|()| sync(files::folder_of(path)))).map(drop)
}

impl Medium for Folder {
    fn syncs(&self) -> bool {
        true
    }

    fn place(&self) -> String {
        let resolved = |known: &Path| Some(known.canonicalize().ok()?.join(self.root.strip_prefix(known).ok()?));
        let path = self.root.ancestors().find_map(resolved).unwrap_or_else(|| self.root.clone());
        PathBuf::from_iter(path.components()).display().to_string()
    }

    fn folder(&self) -> Option<&Path> {
        Some(&self.root)
    }

    fn mount(&self) -> Option<&Mutex<Option<PathBuf>>> {
        Some(&self.mount)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let entries = unless_gone(self.root.join(path).read_dir())?.into_iter().flatten();
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, path: &str) -> io::Result<Box<dyn Read + '_>> {
        Ok(Box::new(self.file(path)?))
    }

    fn read_span(&self, path: &str, span: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (span.end - span.start) as usize];
        self.file(path)?.read_exact_at(&mut bytes, span.start).map(|()| bytes)
    }

    fn version(&self, path: &str) -> io::Result<Hash> {
        let file = self.root.join(path).metadata()?;
        Ok(Hash::of("alibi file version", &(file.ino(), file.len(), file.ctime(), file.ctime_nsec())))
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.check_mount()?;
        let path = self.root.join(path);
        make_folder(files::folder_of(&path))?;
        files::write_durably(&path, bytes)
    }

    fn make_place(&self, path: &str) -> io::Result<()> {
        self.check_mount()?;
        make_folder(&self.root.join(path))
    }

    fn remove_drafts(&self, names: &[Name]) -> io::Result<()> {
        let prefixes = BTreeSet::from_iter(names.iter().map(|name| draft_prefix(name.to_string().as_ref())));
        let is_theirs = |draft: &&String| draft.split_inclusive('~').next().is_some_and(|it| prefixes.contains(it));
        for folder in [MESSAGES, INCOMING] {
            self.list(folder)?
                .iter()
                .filter(is_theirs)
                .try_for_each(|it| remove_whole(&self.root.join(folder).join(it)))?;
        }
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        remove_whole(&self.root.join(path))
    }

    fn write_item(&self, name: &Name, manifest: &Manifest, source: &mut dyn Read) -> io::Result<()> {
        self.check_mount()?;
        if name.is(FILES) {
            return self.write_file(name, manifest, source);
        }
        let mut bytes = Vec::new();
        source.read_to_end(&mut bytes)?;
        if !self.make_way(name, manifest)? {
            return Ok(());
        }
        let path = self.root.join(name.to_string());
        let folder = files::folder_of(&path);
        make_folder(folder)?;
        let mut draft = tempfile::NamedTempFile::with_prefix_in(draft_prefix(&path), folder)?;
        draft.write_all(&bytes).and_then(|()| draft.as_file().sync_all())?;
        draft.persist(&path)?;
        sync(folder)
    }

    fn try_writing(&self) -> io::Result<()> {
        self.make_place(MESSAGES)?;
        try_writing_in(&self.root.join(MESSAGES))
    }

    fn tidy(&self) {
        let drafts = abandoned::by_idleness(&self.root.join(INCOMING)).unwrap_or_default();
        drafts.iter().filter(|(idle, _)| *idle >= SAFE).for_each(|(_, draft)| drop(fs::remove_dir_all(draft)));
    }
}
