//! The registers on disk. No answer tells of anything that is not synced.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alibi_base::{checksummed, files};
use parking_lot::Mutex;

use crate::registers::Registers;

const FORMAT: u32 = 1;

pub(crate) struct Store {
    path: PathBuf,
    /// With the number of changes since the start.
    registers: Mutex<(Registers, u64)>,
    /// How many of those are on disk. Whoever holds it writes, so one sync covers all that were waiting.
    synced: Mutex<u64>,
}

impl Store {
    pub fn create(data: &Path, registers: &Registers) -> io::Result<()> {
        std::fs::create_dir_all(data)?;
        let path = path_in(data);
        if path.exists() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, format!("{} exists", path.display())));
        }
        files::write_durably(&path, &checksummed::encode(FORMAT, registers))
    }

    pub fn open(data: &Path) -> io::Result<Self> {
        let path = path_in(data);
        let lost = |why: &dyn std::fmt::Display| {
            let advice = "A witness that has lost its registers cannot be mended: replace it";
            io::Error::other(format!("{}: {why}. {advice}", path.display()))
        };
        let bytes = std::fs::read(&path).map_err(|why| lost(&why))?;
        let registers = checksummed::decode(FORMAT, &bytes).map_err(|why| lost(&why))?;
        // A process that was killed may have left its last write unsynced, so that counts as a change.
        Ok(Self { path, registers: (registers, 1).into(), synced: 0.into() })
    }

    /// Deletes a disk that holds no register.
    pub fn discard_if_blank(data: &Path) -> io::Result<()> {
        let is_blank = |store: Self| store.registers.lock().0.read(None).is_empty();
        if Self::open(data).is_ok_and(is_blank) { std::fs::remove_file(path_in(data)) } else { Ok(()) }
    }

    /// Returns once what `work` has seen or done is on disk.
    pub async fn with<T>(self: &Arc<Self>, work: impl FnOnce(&mut Registers) -> T) -> io::Result<T> {
        let (result, changes) = {
            let (registers, changes) = &mut *self.registers.lock();
            let before = registers.clone();
            let result = work(registers);
            *changes += u64::from(*registers != before);
            (result, *changes)
        };
        if self.synced.try_lock().is_none_or(|synced| *synced < changes) {
            let store = self.clone();
            tokio::task::spawn_blocking(move || store.sync(changes)).await??;
        }
        Ok(result)
    }

    fn sync(&self, needed: u64) -> io::Result<()> {
        let mut synced = self.synced.lock();
        if *synced < needed {
            let (registers, changes) = self.registers.lock().clone();
            let began = std::time::Instant::now();
            files::write_durably(&self.path, &checksummed::encode(FORMAT, &registers))?;
            metrics::histogram!("alibi_witness_sync_seconds").record(began.elapsed());
            *synced = changes;
        }
        Ok(())
    }
}

fn path_in(data: &Path) -> PathBuf {
    data.join("registers")
}
