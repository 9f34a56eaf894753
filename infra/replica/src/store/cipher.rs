//! Encrypting a backup.
//!
//! Each file has a key of its own and only grows, so AES-CTR by offset never meets two texts, and leaves every byte where
//! a replica has it. The machine's blob is sealed whole. The backup's random key lies beside that, once for each *holder*:
//! a secret key of the network's, any one of which opens it.

use std::io;
use std::path::Path;

use alibi_base::{Hash, Identity, codec};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;

/// Starts a sealed blob. An earlier release takes it for a format that it cannot read.
const SEALED: &[u8] = b"\x7fsealed 1";
const AES_BLOCK: u64 = 16;

#[derive(Clone, Copy)]
pub struct Cipher(Hash);

#[derive(Serialize, Deserialize)]
struct Sealed {
    nonce: [u8; 12],
    keys: Vec<Hash>,
    blob: Vec<u8>,
}

impl Cipher {
    fn random() -> Self {
        Self(Hash(rand::random()))
    }

    /// The key of a backup that has no manifest yet. It waits in a file, sealed in an empty save, so that a run which broke
    /// off can go on. If that cannot be opened, a new key costs only the copying.
    pub fn kept_in(path: &Path, holders: &[Identity]) -> io::Result<Self> {
        if let Ok(Some(mut kept)) = Manifest::read(path)
            && let Ok(Some(cipher)) = Self::unseal(&mut kept, holders)
        {
            return Ok(cipher);
        }
        let (cipher, mut empty) = (Self::random(), Manifest::default());
        cipher.seal(&mut empty, holders);
        alibi_base::files::write_durably(path, &empty.encode()).map(|()| cipher)
    }

    /// Encrypts or decrypts the bytes at an offset of a file.
    pub fn apply(self, file: &Path, offset: u64, bytes: &mut [u8]) {
        let name = file.file_name().unwrap_or_default().as_encoded_bytes();
        let key = UnboundCipherKey::new(&AES_256, &Hash::of("alibi backup file", &(self.0, name)).0);
        let counter = EncryptionContext::Iv128(u128::from(offset / AES_BLOCK).to_be_bytes().into());
        let before = (offset % AES_BLOCK) as usize;
        let mut blocks = [&[0; AES_BLOCK as usize][..before], bytes].concat();
        let applied = key.and_then(EncryptingKey::ctr).and_then(|key| key.less_safe_encrypt(&mut blocks, counter));
        applied.expect("a hash is as long as a key");
        bytes.copy_from_slice(&blocks[before..]);
    }

    pub fn seal(self, save: &mut Manifest, holders: &[Identity]) {
        let (nonce, mut blob) = (rand::random(), codec::encode(&save.blob));
        let sealed =
            self.blob_key().seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut blob);
        sealed.expect("a blob is far under 64 GiB");
        let keys = holders.iter().map(|holder| masked(self.0, holder, nonce)).collect();
        save.blob = Some([SEALED, &codec::encode(&Sealed { nonce, keys, blob })].concat().into());
    }

    /// Gives a save its own blob again. `None` if that was not sealed.
    pub fn unseal(save: &mut Manifest, holders: &[Identity]) -> io::Result<Option<Self>> {
        let Some(sealed) = save.blob.as_deref().and_then(|blob| blob.strip_prefix(SEALED)) else { return Ok(None) };
        let Sealed { nonce, keys, blob } = codec::decode(sealed).map_err(io::Error::other)?;
        let open = |cipher: Self| {
            let mut blob = blob.clone();
            let plain = cipher.blob_key().open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut blob);
            Some((cipher, codec::decode(plain.ok()?).ok()?))
        };
        let mut ciphers = holders.iter().flat_map(|holder| keys.iter().map(|key| Self(masked(*key, holder, nonce))));
        let why = "the backup is encrypted, and this folder has neither the operator's key nor a log key of that time";
        let (cipher, blob) = ciphers.find_map(open).ok_or_else(|| io::Error::other(why))?;
        save.blob = blob;
        Ok(Some(cipher))
    }

    fn blob_key(self) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, &Hash::of("alibi backup blob", &self.0).0);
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
    use super::*;

    #[test]
    fn any_one_holder_and_nobody_else_opens_a_save_and_any_range_of_its_files() {
        let (holders, cipher) = ([(); 3].map(|()| Identity::generate()), Cipher::random());
        let plain = Manifest { blob: Some("harbour".into()), ..Manifest::default() };
        let (mut sealed, mut file) = (plain.clone(), [7; 100]);
        cipher.seal(&mut sealed, &holders[1..]);
        cipher.apply("here/0.runs".as_ref(), 0, &mut file);
        assert!(Cipher::unseal(&mut sealed.clone(), &holders[..1]).is_err() && file != [7; 100]);
        for (holder, start) in holders[1..].chunks(1).zip([16, 37]) {
            let (mut save, mut part) = (sealed.clone(), file[start..90].to_vec());
            let cipher = Cipher::unseal(&mut save, holder).unwrap().unwrap();
            cipher.apply("moved/0.runs".as_ref(), start as u64, &mut part);
            assert!(save == plain && part.iter().all(|byte| *byte == 7));
        }
    }
}
