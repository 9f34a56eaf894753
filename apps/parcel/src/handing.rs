//! Handing the key of a parcel's cover to another holder. See [`alibi_protocol::mail::lock`].

use std::cell::Cell;
use std::io::{self, Read};

use age::secrecy::ExposeSecret;
use age::{DecryptError, Decryptor};
use age_core::format::{FILE_KEY_BYTES, FileKey, Stanza};
use alibi_base::{Hash, Identity, PublicKey};

use crate::{Contents, Unopened, keys};

/// Opens one cover. It has no `Debug`.
#[derive(Clone, Copy)]
pub struct CoverKey([u8; FILE_KEY_BYTES]);

/// Keeps the key that age gets from it.
struct Noting<'a>(&'a dyn age::Identity, Cell<Option<CoverKey>>);

impl age::Identity for Noting<'_> {
    fn unwrap_stanza(&self, stanza: &Stanza) -> Option<Result<FileKey, DecryptError>> {
        Some(self.0.unwrap_stanza(stanza)?.inspect(|key| self.1.set(Some(CoverKey(*key.expose_secret())))))
    }
}

impl age::Identity for CoverKey {
    fn unwrap_stanza(&self, _: &Stanza) -> Option<Result<FileKey, DecryptError>> {
        Some(Ok(FileKey::new(self.0.into())))
    }
}

impl CoverKey {
    /// That of this lock, if it is sealed to the holder or is among the keys that she was `handed`.
    pub fn of(lock: &[u8], holder: &Identity, handed: &[Vec<u8>]) -> Result<Self, Unopened> {
        let fitting = |key: &dyn age::Identity| {
            let noting = Noting(key, Cell::default());
            Decryptor::new_buffered(lock)?.decrypt([&noting as _].into_iter())?;
            noting.1.get().ok_or(DecryptError::NoMatchingKeys)
        };
        let mut handed = handed.iter().filter_map(|sealed| Self::unseal(sealed, holder));
        Ok(fitting(&keys::secret(holder)).or_else(|why| handed.find_map(|key| fitting(&key).ok()).ok_or(why))?)
    }

    pub fn seal_to(&self, holder: PublicKey) -> io::Result<Vec<u8>> {
        keys::seal(&[holder], &self.0)
    }

    fn unseal(sealed: &[u8], holder: &Identity) -> Option<Self> {
        let mut key = [0; FILE_KEY_BYTES];
        keys::opening(&keys::secret(holder), sealed).ok()?.read_exact(&mut key).ok().map(|()| Self(key))
    }
}

impl Contents {
    /// An item's cover is sealed to this key too. So its sender can hand it over for as long as she keeps her copy, and no longer.
    pub fn senders_key(&self) -> Identity {
        Identity::from_seed(Hash::of("alibi sender's key to a cover 1", &self.body_key).0)
    }
}
