//! Locking her home. Her items and replies are sealed to her key, so a passphrase on that one file covers them all.
//!
//! A locked key file is an age file that holds the plain one. One rename turns either into the other.

use std::fs::{self, File};
use std::io::{self, Write};

use age::secrecy::SecretString;
use age::{DecryptError, scrypt};
use alibi_base::system::{self, AtOffset};
use alibi_base::{BadInput, Home, Identity, codec, files};
use anyhow::Context;
use unicode_normalization::UnicodeNormalization;

const AGE_MARK: &[u8] = b"age-encryption.org/";
const DRAFT: &str = "new";
const LEAST_CHARACTERS: usize = 12;
/// A guess costs 256 MiB. age would choose by timing, and so lock weakly or refuse to unlock on a busy machine.
const WORK_FACTOR: u8 = 18;
const MOST_WORK_FACTOR: u8 = 20;

pub fn is_locked(home: &Home) -> bool {
    fs::read(home.identity_path()).is_ok_and(|bytes| bytes.starts_with(AGE_MARK))
}

/// Reads the key of a locked home, which stays locked.
pub fn unlock(home: &Home, passphrase: &str) -> Result<Identity, BadInput> {
    let (path, mut opener) = (home.identity_path(), scrypt::Identity::new(normal(passphrase)));
    if let Some(draft) = path.canonicalize().ok().map(|key| key.with_extension(DRAFT)).filter(|it| it.exists()) {
        let destroyed = take_turn(home).and_then(|_alone| Ok(destroy_draft(home)?));
        destroyed.map_err(|why| files::blame(&draft, format!("it may hold your key unlocked; delete it: {why}")))?;
    }
    opener.set_max_work_factor(MOST_WORK_FACTOR);
    match age::decrypt(&opener, &fs::read(&path).map_err(|why| files::blame(&path, why))?) {
        Ok(plain) => codec::from_hex(String::from_utf8_lossy(&plain).trim()).map(Identity::from_seed),
        Err(DecryptError::DecryptionFailed) => Err(BadInput::new("that is not the passphrase")),
        Err(_) => Err(files::blame(&path, "the locked key is damaged")),
    }
}

/// Locks the home that has this key, or changes its passphrase. With `None`, it takes the lock off.
pub fn set(home: &Home, key: &Identity, passphrase: Option<&str>) -> anyhow::Result<()> {
    let mut bytes = key.key_file().into_bytes();
    if let Some(passphrase) = passphrase {
        if passphrase.nfc().count() < LEAST_CHARACTERS {
            let advice =
                format!("a passphrase needs {LEAST_CHARACTERS} characters or more; five random words make a good one");
            return Err(BadInput(advice).into());
        }
        if passphrase.contains(char::is_control) {
            return Err(BadInput::new(
                "a passphrase may have no tab or other control character, which no prompt takes",
            )
            .into());
        }
        let mut sealer = scrypt::Recipient::new(normal(passphrase));
        sealer.set_work_factor(WORK_FACTOR);
        bytes = age::encrypt(&sealer, &bytes)?;
    }
    let _alone = take_turn(home)?;
    let replaced = replace_key(home, &bytes);
    replaced.and(destroy_draft(home)).with_context(|| home.identity_path().display().to_string())
}

fn take_turn(home: &Home) -> anyhow::Result<File> {
    Ok(files::take_turn(&home.path().join("locking"))?)
}

/// A draft that an error or a kill has left may hold the plain key.
fn destroy_draft(home: &Home) -> io::Result<()> {
    let path = home.identity_path().canonicalize()?.with_extension(DRAFT);
    match File::options().write(true).open(&path) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(()),
        draft => fs::remove_file(path).and_then(|()| wipe(&draft?)),
    }
}

fn replace_key(home: &Home, bytes: &[u8]) -> io::Result<()> {
    // A link is followed, or the plain key would stay at its other end.
    let path = home.identity_path().canonicalize()?;
    let draft_path = path.with_extension(DRAFT);
    let old = File::options().write(true).open(&path)?;
    let mut draft = system::open_private(File::options().write(true).create(true).truncate(true), &draft_path)?;
    draft.write_all(bytes).and_then(|()| draft.sync_all())?;
    let mut old = Some(old);
    match fs::rename(&draft_path, &path) {
        // Windows can replace an open file only on NTFS. Elsewhere the old key is freed without being wiped.
        Err(_) if cfg!(windows) => {
            old = None;
            system::rename(draft_path, &path)?
        }
        renamed => renamed?,
    }
    system::sync(files::folder_of(&path))?;
    old.iter().try_for_each(wipe)
}

/// A file that still has a name is part of a backup, and is left as it is.
fn wipe(old: &File) -> io::Result<()> {
    if system::link_count(old)? == 0 {
        old.write_all_at(&vec![0; old.metadata()?.len() as usize], 0).and_then(|()| old.sync_all())?;
    }
    Ok(())
}

/// Keyboards differ in how they make an accented letter.
fn normal(passphrase: &str) -> SecretString {
    passphrase.nfc().collect::<String>().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_draft_does_not_outlast_the_next_use_of_a_locked_home() {
        let (folder, key, words) = (tempfile::tempdir().unwrap(), Identity::generate(), "five random words go here");
        let home = Home::new(folder.path());
        key.write(&home.identity_path()).unwrap();
        assert!(set(&home, &key, Some(&words.replace(' ', "\t"))).is_err() && !is_locked(&home));
        set(&home, &key, Some(words)).unwrap();
        let draft = home.identity_path().with_extension("new");
        fs::write(&draft, key.key_file()).unwrap();
        assert!(unlock(&home, words).unwrap().public() == key.public() && !draft.exists());
    }
}
