//! Sealing a backup, with age.
//!
//! Each chunk of a file is an age file of its own, a *part*, so a backup grows and is mended by replacing whole parts. The
//! save is sealed whole, with the backup's random key, to each *holder*: a secret key of the network's.
//!
//! age shows who wrote a file only if its recipient is secret. So every recipient here is worked out from a secret:
//! a holder's own, or the backup's key and the part's place.

pub mod released;

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use age::Decryptor;
use alibi_base::{Hash, Identity, codec, files};
use serde::{Deserialize, Serialize};

use super::blocks::{self, CHUNK};
use super::manifest::Manifest;

/// Starts a sealed blob. An earlier release takes it for a format that it cannot read.
const MARK: &[u8] = b"\x7fsealed 3";
const PART: u64 = blocks::stored_len(CHUNK);
const CLOSED: &str =
    "the backup is damaged, or this folder has neither the operator's key nor the log's key of its time";

/// The keys to a backup.
#[derive(Clone, Default)]
pub struct Holders {
    /// Those that it is sealed to. With none it stays in the clear.
    pub current: Vec<Identity>,
    /// Those that may open the backup which it replaces.
    pub all: Vec<Identity>,
}

#[derive(Clone, Copy)]
pub enum Cipher {
    Age(Seal),
    Released(released::Cipher),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seal {
    key: Hash,
    /// Of those who know the key.
    holders: Hash,
}

impl Cipher {
    pub fn is_authenticated(save: &Manifest) -> bool {
        save.blob.as_ref().is_some_and(|blob| blob.starts_with(MARK))
    }

    /// Gives a save its own blob again. `None` if that was not sealed.
    pub fn unseal(save: &mut Manifest, holders: &[Identity]) -> io::Result<Option<Self>> {
        let blob = save.blob.clone().unwrap_or_default();
        let opened = if let Some(sealed) = blob.strip_prefix(MARK) {
            let is_same = |inner: &Manifest| *save == Manifest { blob: save.blob.clone(), ..inner.clone() };
            Seal::open(sealed, holders)
                .filter(|(_, inner)| is_same(inner))
                .map(|(it, inner)| (Self::Age(it), inner.blob))
        } else if let Some(sealed) = blob.strip_prefix(released::MARK) {
            released::Cipher::unseal(sealed, holders).map(|(it, blob)| (Self::Released(it), blob))
        } else {
            return Ok(None);
        };
        let (cipher, blob) = opened.ok_or_else(|| io::Error::other(CLOSED))?;
        save.blob = blob;
        Ok(Some(cipher))
    }

    /// The seal with which a backup may go on: one whose key only these holders know.
    pub fn for_holders(self, holders: &[Identity]) -> Option<Seal> {
        if let Self::Age(seal) = self { Some(seal).filter(|it| it.holders == fingerprint(holders)) } else { None }
    }
}

impl Seal {
    /// That of a backup which has no manifest with it yet. It waits in a file, sealed in an empty save, so that a run which
    /// broke off can go on. If that cannot be opened, a new key costs only the copying.
    pub fn kept_in(path: &Path, holders: &[Identity]) -> io::Result<Self> {
        let kept = Manifest::read(path).ok().flatten().and_then(|mut kept| Cipher::unseal(&mut kept, holders).ok()?);
        if let Some(seal) = kept.and_then(|cipher| cipher.for_holders(holders)) {
            return Ok(seal);
        }
        let (seal, mut empty) =
            (Self { key: Hash(rand::random()), holders: fingerprint(holders) }, Manifest::default());
        seal.close(&mut empty, holders)?;
        files::write_durably(path, &empty.encode()).map(|()| seal)
    }

    /// The rest of the save stays readable, but can no longer be changed unnoticed.
    pub fn close(self, save: &mut Manifest, holders: &[Identity]) -> io::Result<()> {
        let recipients = Vec::from_iter(holders.iter().map(|holder| recipient(holder).public()));
        let sealed = alibi_seal::seal(&recipients, &codec::encode(&(self, save.encode())))?;
        save.blob = Some([MARK, &sealed].concat().into());
        Ok(())
    }

    fn open(sealed: &[u8], holders: &[Identity]) -> Option<(Self, Manifest)> {
        let opened =
            holders.iter().find_map(|holder| age::decrypt(&alibi_seal::secret(&recipient(holder)), sealed).ok())?;
        let (seal, save): (Self, Vec<u8>) = codec::decode(&opened).ok()?;
        Some((seal, Manifest::decode(&save)?))
    }

    pub fn read(self, file: &Path, mut offset: u64, mut bytes: &mut [u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let ((path, key), within) = (self.part(file, offset), offset % PART);
            let (here, rest) = bytes.split_at_mut(bytes.len().min((PART - within) as usize));
            let sealed = Decryptor::new_buffered(BufReader::new(File::open(path)?));
            let opened = sealed.and_then(|it| it.decrypt([&alibi_seal::secret(&key) as _].into_iter()));
            let mut part = opened.map_err(io::Error::other)?;
            part.seek(SeekFrom::Start(within))?;
            part.read_exact(here)?;
            (offset, bytes) = (offset + here.len() as u64, rest);
        }
        Ok(())
    }

    /// Durably replaces the part that starts at this offset.
    pub fn write(self, file: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert!(offset.is_multiple_of(PART) && bytes.len() as u64 <= PART, "{offset} starts no chunk");
        let (path, key) = self.part(file, offset);
        files::write_durably(&path, &alibi_seal::seal(&[key.public()], bytes)?)
    }

    /// The machine's file of which this names a part.
    pub fn file_of(self, part: &str) -> Option<&str> {
        Some(part.strip_suffix(&self.ending())?.rsplit_once('.')?.0)
    }

    fn part(self, file: &Path, offset: u64) -> (PathBuf, Identity) {
        let (name, number) = (file.file_name().unwrap_or_default().to_string_lossy(), offset / PART);
        let key = Identity::from_seed(Hash::of("alibi backup's part 1", &(self.key, &name, number)).0);
        (file.with_file_name(format!("{name}.{number}{}", self.ending())), key)
    }

    /// So the parts under a new key replace none that the last manifest needs.
    fn ending(self) -> String {
        format!(".{:.8}.age", Hash::of("alibi backup's name 1", &self.key))
    }
}

fn recipient(holder: &Identity) -> Identity {
    Identity::from_seed(Hash::of("alibi backup's holder 1", &holder.seed()).0)
}

fn fingerprint(holders: &[Identity]) -> Hash {
    Hash::of("alibi backup's holders 1", &Vec::from_iter(holders.iter().map(Identity::public)))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::tempdir;

    use super::*;

    #[test]
    fn any_one_holder_and_nobody_else_opens_a_save_and_none_of_it_can_be_changed() {
        let (holders, folder) = ([(); 3].map(|()| Identity::generate()), tempdir().unwrap());
        let seal = Seal::kept_in(&folder.path().join("key"), &holders[1..]).unwrap();
        let plain = Manifest { blob: Some("harbour".into()), rules: 1, ..Manifest::default() };
        let mut sealed = plain.clone();
        seal.close(&mut sealed, &holders[1..]).unwrap();
        assert!(Cipher::unseal(&mut sealed.clone(), &holders[..1]).is_err());
        for holder in holders[1..].chunks(1) {
            let mut save = sealed.clone();
            let cipher = Cipher::unseal(&mut save, holder).unwrap().unwrap();
            assert!(
                save == plain && cipher.for_holders(&holders[1..]).is_some() && cipher.for_holders(holder).is_none()
            );
        }
        assert!(Cipher::unseal(&mut Manifest { rules: 2, ..sealed }, &holders).is_err());

        let to_public_key = alibi_seal::seal(&[holders[1].public()], &codec::encode(&(seal, plain.encode()))).unwrap();
        let mut forged = Manifest { blob: Some([MARK, &to_public_key].concat().into()), ..plain };
        assert!(Cipher::unseal(&mut forged, &holders).is_err());
    }

    #[test]
    fn any_range_reads_back_and_a_part_that_is_changed_cut_or_moved_does_not() {
        let folder = tempdir().unwrap();
        let seal = Seal::kept_in(&folder.path().join("key"), &[Identity::generate()]).unwrap();
        let (file, text) = (folder.path().join("0.runs"), Vec::from_iter((0..=250).cycle().take(PART as usize + 9001)));
        (0..).zip(text.chunks(PART as usize)).for_each(|(at, part)| seal.write(&file, at * PART, part).unwrap());
        let read = |file: &Path, offset: u64, len: usize| {
            let mut bytes = vec![0; len];
            seal.read(file, offset, &mut bytes).ok().map(|()| assert!(bytes == text[offset as usize..][..len]))
        };
        assert!([(16, 90), (PART - 70_000, 79_001), (PART, 1)].iter().all(|&(at, len)| read(&file, at, len).is_some()));
        assert_eq!(read(&file, PART, 9002), None);

        let [first, last] = [0, PART].map(|offset| seal.part(&file, offset).0);
        assert_eq!(seal.file_of(last.file_name().unwrap().to_str().unwrap()), Some("0.runs"));
        let sound = fs::read(&last).unwrap();
        assert!(sound.windows(8).all(|bytes| bytes != &text[..8]), "the file is in the clear");
        let mut changed = sound.clone();
        changed[4000] ^= 1;
        for unsound in [&changed, &sound[..sound.len() - 1], &fs::read(first).unwrap()] {
            fs::write(&last, unsound).unwrap();
            assert_eq!(read(&file, PART, 1), None);
        }
        let other = folder.path().join("1.runs");
        fs::write(seal.part(&other, PART).0, sound).unwrap();
        assert_eq!(read(&other, PART, 1), None);
    }
}
