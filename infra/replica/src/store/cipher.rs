//! Encrypting a backup.
//!
//! A file is encrypted as a disk is: each sector alone, by AES-CBC from a secret IV that its place gives. That has no key
//! stream, so two texts at one place, as after a restore, show only where they begin to differ. Every byte stays where a
//! replica has it. A file's last AES block is padded, and when the file grows, its old bytes read the same from the old
//! block and from the new.
//!
//! The machine's blob is sealed whole. The backup's random key lies beside that, once for each *holder*: a secret key of
//! the network's, any one of which opens it.

use std::io;
use std::ops::Range;
use std::path::Path;

use alibi_base::{Hash, Identity, codec};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{
    AES_256, DecryptingKey, DecryptionContext, EncryptingKey, EncryptionContext, UnboundCipherKey,
};
use serde::{Deserialize, Serialize};

use super::blocks::BLOCK as SECTOR;
use super::manifest::Manifest;

/// Starts a sealed blob. An earlier release takes it for a format that it cannot read.
const SEALED: &[u8] = b"\x7fsealed 2";
const AES_BLOCK: u64 = 16;

#[derive(Clone, Copy)]
pub struct Cipher {
    key: Hash,
    /// Whether the backup was begun in the clear. Its encrypted files then have a folder of their own.
    pub is_apart: bool,
}

#[derive(Serialize, Deserialize)]
struct Sealed {
    nonce: [u8; 12],
    keys: Vec<Hash>,
    is_apart: bool,
    blob: Vec<u8>,
}

impl Cipher {
    fn random(is_apart: bool) -> Self {
        Self { key: Hash(rand::random()), is_apart }
    }

    /// The key of a backup that has no manifest yet. It waits in a file, sealed in an empty save, so that a run which broke
    /// off can go on. If that cannot be opened, a new key costs only the copying.
    pub fn kept_in(path: &Path, holders: &[Identity], is_apart: bool) -> io::Result<Self> {
        if let Ok(Some(mut kept)) = Manifest::read(path)
            && let Ok(Some(cipher)) = Self::unseal(&mut kept, holders)
        {
            return Ok(Self { is_apart, ..cipher });
        }
        let (cipher, mut empty) = (Self::random(is_apart), Manifest::default());
        cipher.seal(&mut empty, holders);
        alibi_base::files::write_durably(path, &empty.encode()).map(|()| cipher)
    }

    /// The encrypted bytes that it takes to read a range of a file.
    pub fn covering(range: Range<u64>) -> Range<u64> {
        range.start / SECTOR * SECTOR..range.end.next_multiple_of(AES_BLOCK)
    }

    /// Pads and encrypts bytes that reach from the start of a sector to the end of one, or of their file.
    pub fn encrypt(self, file: &Path, offset: u64, bytes: &mut Vec<u8>) {
        bytes.resize(bytes.len().next_multiple_of(AES_BLOCK as usize), 0);
        let key = EncryptingKey::cbc(self.file_key()).expect("it is an AES key");
        for (sector, iv) in bytes.chunks_mut(SECTOR as usize).zip(self.ivs(file, offset)) {
            key.less_safe_encrypt(sector, EncryptionContext::Iv128(iv.into())).expect("it is padded");
        }
    }

    /// For the bytes of a range that [`Self::covering`] gave.
    pub fn decrypt(self, file: &Path, offset: u64, bytes: &mut [u8]) {
        let key = DecryptingKey::cbc(self.file_key()).expect("it is an AES key");
        for (sector, iv) in bytes.chunks_mut(SECTOR as usize).zip(self.ivs(file, offset)) {
            key.decrypt(sector, DecryptionContext::Iv128(iv.into())).expect("it has whole blocks");
        }
    }

    fn file_key(self) -> UnboundCipherKey {
        let key = UnboundCipherKey::new(&AES_256, &Hash::of("alibi backup files", &self.key).0);
        key.expect("a hash is as long as a key")
    }

    /// Those of a file's sectors from this offset on.
    fn ivs(self, file: &Path, offset: u64) -> impl Iterator<Item = [u8; AES_BLOCK as usize]> {
        assert!(offset.is_multiple_of(SECTOR), "{offset} is within a sector");
        let name = file.file_name().unwrap_or_default().as_encoded_bytes();
        let hashes = (offset / SECTOR..).map(move |sector| Hash::of("alibi backup sector", &(self.key, name, sector)));
        hashes.map(|hash| *hash.0.first_chunk().expect("a hash is longer"))
    }

    pub fn seal(self, save: &mut Manifest, holders: &[Identity]) {
        let (nonce, mut blob) = (rand::random(), codec::encode(&save.blob));
        let sealed =
            self.blob_key().seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut blob);
        sealed.expect("a blob is far under 64 GiB");
        let keys = holders.iter().map(|holder| masked(self.key, holder, nonce)).collect();
        let sealed = Sealed { nonce, keys, is_apart: self.is_apart, blob };
        save.blob = Some([SEALED, &codec::encode(&sealed)].concat().into());
    }

    /// Gives a save its own blob again. `None` if that was not sealed.
    pub fn unseal(save: &mut Manifest, holders: &[Identity]) -> io::Result<Option<Self>> {
        let Some(sealed) = save.blob.as_deref().and_then(|blob| blob.strip_prefix(SEALED)) else { return Ok(None) };
        let Sealed { nonce, keys, is_apart, blob } = codec::decode(sealed).map_err(io::Error::other)?;
        let open = |cipher: Self| {
            let mut blob = blob.clone();
            let plain = cipher.blob_key().open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut blob);
            Some((cipher, codec::decode(plain.ok()?).ok()?))
        };
        let keys = holders.iter().flat_map(|holder| keys.iter().map(|key| masked(*key, holder, nonce)));
        let mut ciphers = keys.map(|key| Self { key, is_apart });
        let why = "the backup is encrypted, and this folder has neither the operator's key nor a log key of that time";
        let (cipher, blob) = ciphers.find_map(open).ok_or_else(|| io::Error::other(why))?;
        save.blob = blob;
        Ok(Some(cipher))
    }

    fn blob_key(self) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, &Hash::of("alibi backup blob", &self.key).0);
        LessSafeKey::new(key.expect("a hash is as long as a key"))
    }
}

/// Doing it twice gives the key again.
fn masked(key: Hash, holder: &Identity, nonce: [u8; 12]) -> Hash {
    let mask = Hash::of("alibi backup key", &(holder.seed(), nonce));
    Hash(std::array::from_fn(|place| key.0[place] ^ mask.0[place]))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs;

    use tempfile::tempdir;

    use super::*;
    use crate::store::disk::Disk;

    #[test]
    fn any_one_holder_and_nobody_else_opens_a_save_and_any_range_of_its_files() {
        let (holders, cipher) = ([(); 3].map(|()| Identity::generate()), Cipher::random(false));
        let plain = Manifest { blob: Some("harbour".into()), ..Manifest::default() };
        let (mut sealed, folder, moved) = (plain.clone(), tempdir().unwrap(), tempdir().unwrap());
        let (file, text) = (moved.path().join("0.runs"), Vec::from_iter((0..=250).cycle().take(9001)));
        cipher.seal(&mut sealed, &holders[1..]);
        disk(folder.path(), cipher).write_stored(&folder.path().join("0.runs"), 0, text.clone()).unwrap();
        fs::rename(folder.path().join("0.runs"), &file).unwrap();
        assert!(Cipher::unseal(&mut sealed.clone(), &holders[..1]).is_err());
        assert!(fs::read(&file).unwrap().windows(8).all(|bytes| bytes != &text[..8]), "the file is in the clear");
        for (holder, range) in holders[1..].chunks(1).zip([16..90, 4133..9001]) {
            let (mut save, mut part) = (sealed.clone(), vec![0; range.len()]);
            let cipher = Cipher::unseal(&mut save, holder).unwrap().unwrap();
            disk(moved.path(), cipher).read_stored(&file, range.start as u64, &mut part).unwrap();
            assert!(save == plain && part == text[range]);
        }
    }

    #[test]
    fn one_text_shows_nothing_of_another_that_was_written_at_its_place() {
        let (folder, cipher) = (tempdir().unwrap(), Cipher::random(false));
        let file = folder.path().join("0.runs");
        let [first, second] = [0, 7].map(|byte| {
            disk(folder.path(), cipher).write_stored(&file, 0, [vec![0; 100], vec![byte; 9000]].concat()).unwrap();
            fs::read(&file).unwrap()
        });
        let difference = Vec::from_iter(first.iter().zip(second).map(|(first, second)| first ^ second));
        assert!(difference.windows(8).all(|bytes| bytes != [7; 8]));
        assert_eq!(BTreeSet::from_iter(first.chunks(16)).len(), first.len().div_ceil(16), "a block repeats");
    }

    fn disk(folder: &Path, cipher: Cipher) -> Disk {
        Disk::as_it_is(folder).under(Some(cipher))
    }
}
