//! Closing counts that outlive a killed client.
//!
//! **The rule.** While a session is at rest, its signed count stands in the machine's memory. Its client destroys the count
//! before any more payload can leave. So a count that is found after its client has ended is true, and her next client sends it.
//!
//! It never reaches her home: a copy of a disk could bring back a count that is too low, and hide the round trips after it.
//! See `journal/counts-that-outlive-a-kill.md`.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use alibi_base::{Hash, Home, Identity, system};
use alibi_prover::SignedClaim;
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};

/// Only Linux has a folder that is kept in memory. Elsewhere a kill loses the count, as a power cut does.
const MEMORY: Option<&str> = if cfg!(target_os = "linux") { Some("/dev/shm") } else { None };

pub struct StandingCounts {
    /// Names and encrypts the files, so that they show nothing of her once her key is gone.
    secret: Hash,
    /// Each with its lock, which shows that a running client answers for it.
    held: Vec<(String, File)>,
}

impl StandingCounts {
    /// Takes over the counts of this home's clients that have ended. Dropping it leaves them to the next.
    pub fn inherit(identity: &Identity, home: &Home) -> io::Result<(Self, Vec<SignedClaim>)> {
        let place = home.path().canonicalize()?;
        let secret = Hash::of("alibi standing count 1", &(identity.seed(), place.as_os_str().as_encoded_bytes()));
        let mut counts = Self { secret, held: Vec::new() };
        let (prefix, entries) = (counts.prefix(), MEMORY.into_iter().flat_map(fs::read_dir).flatten().flatten());
        let names = entries.filter_map(|it| it.file_name().into_string().ok()).filter(|it| it.starts_with(&prefix));
        let found = names.filter_map(|name| counts.take_over(name)).collect();
        Ok((counts, found))
    }

    pub fn put(&mut self, count: &SignedClaim) -> io::Result<()> {
        let name = format!("{}{:032x}", self.prefix(), rand::random::<u128>());
        let sealed = self.crypt(&name, count.encode());
        let file = system::create_private(path_of(&name)?)?;
        file.try_lock()?;
        let written = (&file).write_all(&sealed);
        self.held.push((name, file));
        written
    }

    /// No payload may leave unless this succeeds.
    pub fn destroy(&mut self) -> io::Result<()> {
        for (name, file) in self.held.drain(..) {
            // The file may have lost its name, or have another.
            file.set_len(0)?;
            path_of(&name).and_then(fs::remove_file).ok();
        }
        Ok(())
    }

    fn take_over(&mut self, name: String) -> Option<SignedClaim> {
        let (mut file, mut bytes) = (open_own(&path_of(&name).ok()?)?, Vec::new());
        // The maker of an empty one may be about to lock it.
        (file.metadata().ok()?.len() > 0).then_some(())?;
        file.try_lock().ok()?;
        file.read_to_end(&mut bytes).ok()?;
        let count = SignedClaim::restore(&self.crypt(&name, bytes));
        self.held.push((name, file));
        count
    }

    fn prefix(&self) -> String {
        format!("{:.32}", Hash::of("alibi standing count's name 1", &self.secret).to_string())
    }

    /// Each file is written once, under a key of its own.
    fn crypt(&self, name: &str, mut bytes: Vec<u8>) -> Vec<u8> {
        let key = Hash::of("alibi standing count's key 1", &(self.secret, name));
        ChaCha20::new((&key.0).into(), &Default::default()).apply_keystream(&mut bytes);
        bytes
    }
}

fn path_of(name: &str) -> io::Result<PathBuf> {
    Ok(Path::new(MEMORY.ok_or(io::ErrorKind::Unsupported)?).join(name))
}

/// Any user can make a file there.
#[cfg(unix)]
fn open_own(path: &Path) -> Option<File> {
    use rustix::fs::{Mode, OFlags};
    let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = rustix::fs::open(path, flags, Mode::empty()).ok()?;
    (rustix::fs::fstat(&file).ok()?.st_uid == rustix::process::geteuid().as_raw()).then(|| file.into())
}

#[cfg(not(unix))]
fn open_own(_: &Path) -> Option<File> {
    None
}
