//! The one way to the disk for every write, and the seam where tests make it slow, full or faulty.
//!
//! Each write is repeatable from memory and ends in its own sync. So a failed one is simply done again, whole, until it
//! works: after a failed `fsync` the kernel may have dropped the pages, but writing them again makes them dirty again.

use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::system::{self, AtOffset};
use parking_lot::Mutex;

use super::blocks;
use super::cipher::{Cipher, released};
use super::host;
use super::watchdog::Watchdog;
use crate::Unavailable;
use crate::disks::VOUCHER;

/// Commands are refused with less room than this, which is kept for saves, elections and what is in flight.
const RESERVE_BYTES: u64 = 256 << 20;
const UNCACHE_STEP: u64 = 256 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a disk counts as failing after it has not given back what was just written.
const UNREADABLE_FOR: Duration = Duration::from_secs(30);
const HANG_POLL: Duration = Duration::from_millis(200);
/// Where a replica's data gathers while it is being set aside.
pub const GOING_ASIDE: &str = "aside";
/// Names a file that holds the fault to act out, if any.
const FAULTS_VARIABLE: &str = "ALIBI_DISK_FAULTS";

pub struct Disk {
    folder: PathBuf,
    /// If it is an encrypted backup.
    cipher: Option<Cipher>,
    /// A shared lock on the folder, which shows that it is in use.
    _in_use: Option<File>,
    patient: AtomicBool,
    failing_writes: AtomicUsize,
    writes: Watchdog,
    reads: Watchdog,
    unreadable_at: Mutex<Option<Instant>>,
    free_bytes: AtomicU64,
    fault_file: Option<PathBuf>,
    fault: Mutex<Option<Fault>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Full,
    /// Only the reserve is left.
    NearlyFull,
    Slow(Duration),
    /// A write reports an error, and did nothing.
    FailBefore,
    /// A write reports an error, but landed.
    FailAfter,
    /// Each read of the machine's files reports an error.
    FailReads,
}

impl Disk {
    /// Makes the folders if need be. A failed write is an error until [`Disk::set_patient`] is called.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let disk = Self::as_it_is(folder);
        disk.make_folders()?;
        sync(&folder.join(".."))?;
        disk.measure();
        Ok(Self { _in_use: Some(File::open(folder)?).filter(|folder| folder.lock_shared().is_ok()), ..disk })
    }

    /// Whether it is sure that nobody has [opened](Self::open) it.
    pub fn is_unused(&self) -> bool {
        File::open(&self.folder).is_ok_and(|folder| folder.try_lock().is_ok())
    }

    /// For reading only. The disk may take no write, and no sync.
    pub fn as_it_is(folder: &Path) -> Self {
        let disk = Self {
            folder: folder.into(),
            cipher: None,
            _in_use: None,
            patient: false.into(),
            failing_writes: 0.into(),
            writes: Watchdog::default(),
            reads: Watchdog::default(),
            unreadable_at: None.into(),
            free_bytes: 0.into(),
            fault_file: std::env::var_os(FAULTS_VARIABLE).map(PathBuf::from),
            fault: None.into(),
        };
        disk.measure();
        disk
    }

    pub fn under(self, cipher: Option<Cipher>) -> Self {
        Self { cipher, ..self }
    }

    pub fn make_folders(&self) -> io::Result<()> {
        for inner in [self.files(), self.wal()] {
            system::ensure_private_folder(inner)?;
        }
        sync(&self.folder)
    }

    /// Leaves the disk empty, with all that it held in a new folder, which a restore can take. Returns that.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        let free = (1..).map(|n| self.folder.join(format!("{GOING_ASIDE}-{n}"))).find(|path| !path.exists());
        let (going, gone) = (self.folder.join(GOING_ASIDE), free.expect("there is no end to the names"));
        self.persist(|| {
            system::ensure_private_folder(&going)?;
            sync(&self.folder)?;
            for part in [self.manifest(), self.wal(), self.files()] {
                let moved = going.join(part.file_name().unwrap_or_default());
                if part.exists() && !moved.exists() {
                    fs::rename(part, moved)?;
                }
            }
            let voucher = self.folder.join(VOUCHER);
            if voucher.exists() {
                fs::copy(voucher, going.join(VOUCHER))?;
            }
            sync(&going)?;
            self.make_folders()
        })?;
        self.persist(|| if going.exists() { fs::rename(&going, &gone) } else { Ok(()) }.and(sync(&self.folder)))?;
        Ok(gone)
    }

    /// For a start, since a crash may have cut that short.
    pub fn finish_setting_aside(&self) -> io::Result<()> {
        if self.folder.join(GOING_ASIDE).exists() { self.set_aside().map(drop) } else { Ok(()) }
    }

    pub fn manifest(&self) -> PathBuf {
        self.folder.join("manifest")
    }

    /// An empty file, which says that the group has had a register.
    pub fn registered(&self) -> PathBuf {
        self.folder.join("registered")
    }

    pub fn files(&self) -> PathBuf {
        let is_apart = matches!(self.cipher, Some(Cipher::Released(cipher)) if cipher.is_apart);
        self.folder.join(if is_apart { released::APART } else { "files" })
    }

    /// The machine's file that an entry of that folder holds, or holds a part of.
    pub fn file_of<'a>(&self, entry: &'a str) -> Option<&'a str> {
        if let Some(Cipher::Age(seal)) = self.cipher { seal.file_of(entry) } else { Some(entry) }
    }

    pub fn wal(&self) -> PathBuf {
        self.folder.join("wal")
    }

    /// Whether failed work is tried again, as it is for as long as a replica runs.
    pub fn set_patient(&self, patient: bool) {
        self.patient.store(patient, Relaxed);
    }

    /// Waits before another try, or returns the error if there is to be none.
    pub fn pause_after(&self, error: io::Error) -> io::Result<()> {
        if !self.patient.load(Relaxed) {
            return Err(error);
        }
        std::thread::sleep(RETRY_PAUSE);
        Ok(())
    }

    /// Reads the free space, and the fault to act out. A mount that hangs here takes no write either.
    pub fn measure(&self) {
        self.writes.watch(|| self.read_space());
    }

    fn read_space(&self) {
        let fault = self.fault_file.as_ref().and_then(|path| Fault::parse(&fs::read_to_string(path).ok()?));
        *self.fault.lock() = fault;
        let free = host::free_bytes(&self.folder);
        self.free_bytes.store(if matches!(fault, Some(Fault::Full | Fault::NearlyFull)) { 0 } else { free }, Relaxed);
    }

    pub fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    pub fn takes_commands(&self) -> bool {
        !self.is_nearly_full() && self.is_writing()
    }

    /// Whether it takes an entry that holds nothing. Those leave half of the reserve to the commands that free room.
    pub fn takes_blanks(&self) -> bool {
        self.free_bytes() >= RESERVE_BYTES / 2 && self.is_writing()
    }

    pub fn is_nearly_full(&self) -> bool {
        self.free_bytes() < RESERVE_BYTES
    }

    /// Whether no write is failing or hung.
    pub fn is_writing(&self) -> bool {
        self.failing_writes.load(Relaxed) == 0 && !self.writes.is_hung()
    }

    /// Whether no read is hung, and no repair has lately failed to read back.
    pub fn is_reading(&self) -> bool {
        !self.reads.is_hung() && self.unreadable_at.lock().is_none_or(|at| at.elapsed() >= UNREADABLE_FOR)
    }

    /// `None` if the read fails.
    pub fn watch_read(&self, read: impl FnOnce() -> Option<()>) -> Option<()> {
        self.reads.watch(read).filter(|()| *self.fault.lock() != Some(Fault::FailReads))
    }

    pub fn reads(&self) -> &Watchdog {
        &self.reads
    }

    pub fn note_unreadable(&self) {
        *self.unreadable_at.lock() = Some(Instant::now());
    }

    /// Gives up on work that reads the disk, once a read hangs.
    pub async fn unless_reads_hang<T>(&self, work: impl Future<Output = T>) -> Result<T, Unavailable> {
        let hang = async {
            while !self.reads.is_hung() {
                tokio::time::sleep(HANG_POLL).await;
            }
        };
        tokio::select! {
            biased;
            () = hang => Err(Unavailable::DiskFull),
            done = work => Ok(done),
        }
    }

    /// Fills `bytes` from one of the machine's files. A missing, short or unreadable file is damage like any other.
    pub fn read_stored(&self, path: &Path, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        match self.cipher {
            None => File::open(path)?.read_exact_at(bytes, offset),
            Some(Cipher::Age(seal)) => seal.read(path, offset, bytes),
            Some(Cipher::Released(cipher)) => cipher.read(path, offset, bytes),
        }
    }

    /// Durably puts whole blocks where [`Self::read_stored`] finds them. For a backup they are one chunk's.
    pub fn write_stored(&self, path: &Path, offset: u64, mut bytes: Vec<u8>) -> io::Result<()> {
        match self.cipher {
            None => self.write_at(path, offset, &bytes),
            Some(Cipher::Age(seal)) => {
                // That is sealed with the next chunk.
                blocks::cut_next_crc(&mut bytes);
                self.persist(|| seal.write(path, offset, &bytes))
            }
            Some(Cipher::Released(_)) => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
        }
    }

    /// Durably puts bytes at an offset of a file, making it if need be.
    pub fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_parts_at(path, offset, &[bytes])
    }

    /// The same for bytes that lie apart in memory.
    pub fn write_parts_at(&self, path: &Path, offset: u64, parts: &[impl AsRef<[u8]>]) -> io::Result<()> {
        self.persist(|| {
            let mut file = BufWriter::new(File::options().write(true).create(true).truncate(false).open(path)?);
            file.seek(SeekFrom::Start(offset))?;
            parts.iter().try_for_each(|part| file.write_all(part.as_ref()))?;
            let file = file.into_inner()?;
            file.sync_data()?;
            uncache(&file, offset..offset + parts.iter().map(|part| part.as_ref().len() as u64).sum::<u64>());
            // Whoever writes a file's start also makes its name durable.
            if offset == 0 { path.parent().map_or(Ok(()), sync) } else { Ok(()) }
        })
    }

    /// Runs a repeatable write until it works.
    pub fn persist(&self, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let Err(mut error) = self.attempt(&write) else { return Ok(()) };
        tracing::error!(%error, "a write failed; nothing that depends on it is confirmed until it works");
        self.failing_writes.fetch_add(1, Relaxed);
        loop {
            self.pause_after(error)?;
            self.measure();
            match self.attempt(&write) {
                Ok(()) => break,
                Err(again) => error = again,
            }
        }
        self.failing_writes.fetch_sub(1, Relaxed);
        tracing::info!("the failed write has now worked");
        Ok(())
    }

    fn attempt(&self, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let fault = *self.fault.lock();
        self.writes.watch(|| match fault {
            None | Some(Fault::FailReads | Fault::NearlyFull) => write(),
            Some(Fault::Full) => Err(io::Error::from_raw_os_error(host::FULL)),
            Some(Fault::FailBefore) => Err(io::Error::from_raw_os_error(host::FAILED)),
            Some(Fault::FailAfter) => write().and(Err(io::Error::from_raw_os_error(host::FAILED))),
            Some(Fault::Slow(delay)) => {
                std::thread::sleep(delay);
                write()
            }
        })
    }
}

impl Fault {
    fn parse(text: &str) -> Option<Self> {
        match text.trim() {
            "full" => Some(Self::Full),
            "nearly-full" => Some(Self::NearlyFull),
            "fail-before" => Some(Self::FailBefore),
            "fail-after" => Some(Self::FailAfter),
            "fail-reads" => Some(Self::FailReads),
            other => Some(Self::Slow(Duration::from_millis(other.strip_prefix("slow ")?.parse().ok()?))),
        }
    }
}

/// Frees the pages of what was synced, up to the last whole step. Little of it is read soon, and the next write
/// costs less in these pages than in ones that were never touched.
fn uncache(file: &File, written: Range<u64>) {
    let [start, end] = [written.start, written.end].map(|at| at - at % UNCACHE_STEP);
    if let Some(len) = NonZero::new(end - start) {
        let _ = host::uncache(file, start, Some(len));
    }
}

/// Syncs a file or a folder.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Syncs a file that another process wrote, and has the next reads come from the disk.
///
/// Linux reports a failed sync only once. The pages then stay readable, and no later sync writes them.
pub fn sync_and_uncache(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_all()?;
    host::uncache(&file, 0, None)
}
