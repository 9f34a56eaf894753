//! Stores in memory, which fail as they are told to.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Cursor, ErrorKind, Read};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Hash;
use alibi_protocol::upload::Manifest;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::Name;
use crate::stores::medium::Medium;

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub enum Mode {
    #[default]
    Up,
    Full,
    /// It reads as empty, and takes no write.
    Unmounted,
    Down,
    Hung,
    /// It goes down as an item is read from it.
    Dying,
    /// The process can open no more files, which only reading needs.
    Starved,
}

/// Each with its version. A rotten one has no bytes: it is listed, but fails as a bucket's does.
pub type Objects = BTreeMap<String, (u64, Option<Vec<u8>>)>;

#[derive(Clone, Default)]
pub struct Disk(pub Arc<Mutex<State>>);

#[derive(Default)]
pub struct State {
    pub mode: Mode,
    pub objects: Objects,
    /// It has no room for an item of this kind.
    pub refuses: Option<&'static str>,
    /// It cannot list what is under this path.
    pub hides: Option<&'static str>,
    pub syncs_late: bool,
    /// What each call takes.
    pub delay: Duration,
    /// The paths that were listed.
    pub listed: Vec<String>,
    /// And those that were removed.
    pub removed: Vec<String>,
    /// Happens just before its first note of removal is written.
    pub before_note: Option<Box<dyn FnOnce() + Send>>,
    bare: Objects,
    writes: u64,
}

impl Disk {
    pub fn set(&self, mode: Mode) {
        self.0.lock().mode = mode;
    }

    pub fn mode(&self) -> Mode {
        self.0.lock().mode
    }

    /// Whatever its mode.
    pub fn bytes(&self, path: &str) -> Option<Vec<u8>> {
        self.0.lock().objects.get(path)?.1.clone()
    }

    /// Keeps its version, as decay does.
    pub fn spoil(&self, path: &str, bytes: Option<&[u8]>) {
        self.0.lock().objects.entry(path.into()).and_modify(|object| object.1 = bytes.map(Vec::from));
    }

    fn objects(&self) -> io::Result<MappedMutexGuard<'_, Objects>> {
        let delay = self.0.lock().delay;
        std::thread::sleep(delay);
        while self.mode() == Mode::Hung {
            std::thread::sleep(Duration::from_millis(10));
        }
        match self.mode() {
            Mode::Down => Err(ErrorKind::TimedOut.into()),
            Mode::Unmounted => Ok(MutexGuard::map(self.0.lock(), |state| &mut state.bare)),
            _ => Ok(MutexGuard::map(self.0.lock(), |state| &mut state.objects)),
        }
    }
}

impl Medium for Disk {
    fn place(&self) -> String {
        format!("{:p}", self.0)
    }

    fn syncs(&self) -> bool {
        !self.0.lock().syncs_late
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        if self.0.lock().hides.is_some_and(|it| path.starts_with(it)) {
            return Err(io::Error::other("Input/output error"));
        }
        self.0.lock().listed.push(path.into());
        let objects = self.objects()?;
        let under = if path.is_empty() { String::new() } else { format!("{path}/") };
        let inside = objects.keys().filter_map(|key| key.strip_prefix(&under)?.split('/').next());
        Ok(BTreeSet::from_iter(inside).into_iter().map(str::to_owned).collect())
    }

    fn open(&self, path: &str) -> io::Result<Box<dyn Read + '_>> {
        if self.mode() == Mode::Dying && Name::at(path).is_some() {
            self.set(Mode::Down);
        }
        if self.mode() == Mode::Starved && path != "format" {
            return Err(rustix::io::Errno::MFILE.into());
        }
        let (_, bytes) = self.objects()?.get(path).ok_or(ErrorKind::NotFound)?.clone();
        Ok(Box::new(Cursor::new(bytes.ok_or_else(|| io::Error::other("500 Internal Server Error"))?)))
    }

    fn version(&self, path: &str) -> io::Result<Hash> {
        Ok(Hash::of("test", &self.objects()?.get(path).ok_or(ErrorKind::NotFound)?.0))
    }

    fn read_span(&self, path: &str, span: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; span.end as usize];
        self.open(path)?.read_exact(&mut bytes).map(|()| bytes.split_off(span.start as usize))
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        drop(self.objects()?);
        let event = self.0.lock().before_note.take_if(|_| path.starts_with("taken/files/"));
        event.into_iter().for_each(|event| event());
        let state = &mut *self.0.lock();
        if matches!(state.mode, Mode::Full | Mode::Unmounted) || state.refuses.is_some_and(|it| path.starts_with(it)) {
            return Err(ErrorKind::StorageFull.into());
        }
        state.writes += 1;
        state.objects.insert(path.into(), (state.writes, Some(bytes.into())));
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.lock().removed.push(path.into());
        self.objects().map(|mut objects| objects.retain(|key, _| key != path && !key.starts_with(&format!("{path}/"))))
    }

    fn write_item(&self, name: &Name, manifest: &Manifest, source: &mut dyn Read) -> io::Result<()> {
        let mut bytes = Vec::new();
        source.read_to_end(&mut bytes).and_then(|_| self.write(&name.path(manifest), &bytes))
    }

    fn try_writing(&self) -> io::Result<()> {
        self.write("trial", b"")
    }
}
