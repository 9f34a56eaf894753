//! Opening an age file that may be anybody's work.

use std::io::{BufRead, Cursor, Read};

use age::{DecryptError, Decryptor};
use alibi_protocol::mail::lock::{MAX_LOCK_BYTES, lock_of};
pub use alibi_seal::{seal, sealing, secret};

pub fn opening<R: BufRead>(key: &dyn age::Identity, mut sealed: R) -> Result<impl Read + use<R>, DecryptError> {
    let mut start = Vec::new();
    (&mut sealed).take(MAX_LOCK_BYTES as u64).read_to_end(&mut start)?;
    lock_of(&start).ok_or(DecryptError::InvalidHeader)?;
    Decryptor::new_buffered(Cursor::new(start).chain(sealed))?.decrypt([key].into_iter())
}
