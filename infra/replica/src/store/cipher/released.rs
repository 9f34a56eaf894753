//! Reading a backup that release 0.8.0 encrypted. Only its blob is authenticated.
//!
//! Each sector of a file is encrypted alone, by AES-CBC from a secret IV that its place gives. The blob is sealed whole,
//! beside the backup's key, which is masked once for each holder.

use alibi_base::system::AtOffset;
use std::fs::File;
use std::io;
use std::path::Path;

use alibi_base::{Hash, Identity, codec};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_256, DecryptingKey, DecryptionContext, UnboundCipherKey};
use bytes::Bytes;
use serde::Deserialize;

use crate::store::blocks::BLOCK as SECTOR;

/// Starts a sealed blob.
pub const MARK: &[u8] = b"\x7fsealed 2";
/// Holds the files of a backup that was begun in the clear.
pub const APART: &str = "encrypted";
const AES_BLOCK: usize = 16;

#[derive(Clone, Copy)]
pub struct Cipher {
    key: Hash,
    pub is_apart: bool,
}

#[derive(Deserialize)]
struct Sealed {
    nonce: [u8; 12],
    keys: Vec<Hash>,
    is_apart: bool,
    blob: Vec<u8>,
}

impl Cipher {
    /// Takes what follows the mark, and returns the machine's blob too.
    pub fn unseal(sealed: &[u8], holders: &[Identity]) -> Option<(Self, Option<Bytes>)> {
        let Sealed { nonce, keys, is_apart, blob } = codec::decode(sealed).ok()?;
        let masks = holders.iter().map(|holder| Hash::of("alibi backup key", &(holder.seed(), nonce)));
        let mut keys =
            masks.flat_map(|mask| keys.iter().map(move |key| Hash(std::array::from_fn(|at| key.0[at] ^ mask.0[at]))));
        keys.find_map(|key| {
            let own = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &Hash::of("alibi backup blob", &key).0).ok()?);
            let mut blob = blob.clone();
            let plain = own.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut blob).ok()?;
            Some((Self { key, is_apart }, codec::decode(plain).ok()?))
        })
    }

    pub fn read(self, path: &Path, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let (first, before) = (offset / SECTOR, (offset % SECTOR) as usize);
        let mut all = vec![0; (before + bytes.len()).next_multiple_of(AES_BLOCK)];
        File::open(path)?.read_exact_at(&mut all, first * SECTOR)?;
        let key = UnboundCipherKey::new(&AES_256, &Hash::of("alibi backup files", &self.key).0);
        let key = key.and_then(DecryptingKey::cbc).expect("a hash is as long as a key");
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        for (number, sector) in (first..).zip(all.chunks_mut(SECTOR as usize)) {
            let iv = Hash::of("alibi backup sector", &(self.key, name, number));
            let iv: &[u8; AES_BLOCK] = iv.0.first_chunk().expect("a hash is longer");
            key.decrypt(sector, DecryptionContext::Iv128(iv.into())).expect("it has whole blocks");
        }
        bytes.copy_from_slice(&all[before..][..bytes.len()]);
        Ok(())
    }
}
