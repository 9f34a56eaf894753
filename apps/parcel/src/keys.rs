//! Sealing to an Alibi key with age, by the key's X25519 form.
//!
//! So every enrolled key can be sealed to as it is. age would rather have post-quantum keys, which no public key
//! yields. See `journal/sealed-items.md`.
#![expect(deprecated)]

use std::io::{self, BufRead, Cursor, Read, Write};

use age::stream::StreamWriter;
use age::{DecryptError, Decryptor, Encryptor, x25519};
use alibi_base::{Identity, PublicKey};
use alibi_protocol::mail::lock::{MAX_LOCK_BYTES, lock_of};
use bech32::{Bech32, Hrp};

const RECIPIENT: Hrp = Hrp::parse_unchecked("age");
const SECRET: Hrp = Hrp::parse_unchecked("age-secret-key-");

pub fn sealing<W: Write>(recipients: &[PublicKey], out: W) -> io::Result<StreamWriter<W>> {
    let recipient = |key: &PublicKey| {
        let key = key.point().filter(|point| !point.is_weak()).and(key.x25519())?;
        bech32::encode::<Bech32>(RECIPIENT, &key).ok()?.parse::<x25519::Recipient>().ok()
    };
    let recipients: Option<Vec<_>> = recipients.iter().map(recipient).collect();
    let recipients = recipients.ok_or_else(|| io::Error::other("nothing can be sealed to a recipient's key"))?;
    Encryptor::with_recipients(recipients.iter().map(|it| it as _)).map_err(io::Error::other)?.wrap_output(out)
}

pub fn secret(identity: &Identity) -> impl age::Identity + use<> {
    let secret = bech32::encode_upper::<Bech32>(SECRET, &identity.x25519()).expect("a key is short");
    secret.parse::<x25519::Identity>().expect("any 32 bytes are a key")
}

pub fn opening<R: BufRead>(key: &dyn age::Identity, mut sealed: R) -> Result<impl Read + use<R>, DecryptError> {
    let mut start = Vec::new();
    (&mut sealed).take(MAX_LOCK_BYTES as u64).read_to_end(&mut start)?;
    lock_of(&start).ok_or(DecryptError::InvalidHeader)?;
    Decryptor::new_buffered(Cursor::new(start).chain(sealed))?.decrypt([key].into_iter())
}
