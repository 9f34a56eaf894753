//! Closing counts that outlive a killed client.
//!
//! **The rule.** While a session is at rest, its signed count stands in the machine's memory. Its client destroys the count
//! before any more payload can leave. So a count that is found after its client has ended is true, and her next client sends it.
//!
//! It never reaches her home: a copy of a disk could bring back a count that is too low, and hide the round trips after it.
//! See `journal/counts-that-outlive-a-kill.md`.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use alibi_base::{Hash, Home, Identity};
use alibi_prover::SignedClaim;
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use rustix::fs::{Mode, OFlags};

const MEMORY: &str = "/dev/shm";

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
        let (prefix, entries) = (counts.prefix(), fs::read_dir(MEMORY).into_iter().flatten().flatten());
        let names = entries.filter_map(|it| it.file_name().into_string().ok()).filter(|it| it.starts_with(&prefix));
        let found = names.filter_map(|name| counts.take_over(name)).collect();
        Ok((counts, found))
    }

    pub fn put(&mut self, count: &SignedClaim) -> io::Result<()> {
        let name = format!("{}{:032x}", self.prefix(), rand::random::<u128>());
        let sealed = self.crypt(&name, count.encode());
        let file = File::options().write(true).create_new(true).mode(0o600).open(Path::new(MEMORY).join(&name))?;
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
            fs::remove_file(Path::new(MEMORY).join(name)).ok();
        }
        Ok(())
    }

    fn take_over(&mut self, name: String) -> Option<SignedClaim> {
        let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::open(Path::new(MEMORY).join(&name), flags, Mode::empty()).ok()?);
        let (about, mut bytes) = (file.metadata().ok()?, Vec::new());
        // Any user can make a file there. The maker of an empty one may be about to lock it.
        (about.uid() == rustix::process::geteuid().as_raw() && about.len() > 0).then_some(())?;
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
