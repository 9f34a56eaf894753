//! Sealing to an Alibi key with [age], by the key's X25519 form.
//!
//! So every enrolled key can be sealed to as it is. age would rather have post-quantum keys, which no public key
//! yields. See `journal/sealed-items.md`.
#![expect(deprecated)]

use std::io::{self, Write};

use age::stream::StreamWriter;
use age::{Encryptor, x25519};
use alibi_base::{Identity, PublicKey};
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

pub fn seal(recipients: &[PublicKey], bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut sealing = sealing(recipients, Vec::new())?;
    sealing.write_all(bytes)?;
    sealing.finish()
}

/// For her own short files. It fails for any that is damaged.
pub fn open(identity: &Identity, sealed: &[u8]) -> io::Result<Vec<u8>> {
    age::decrypt(&secret(identity), sealed).map_err(io::Error::other)
}

/// Opens what is sealed to this key.
pub fn secret(identity: &Identity) -> impl age::Identity + use<> {
    let secret = bech32::encode_upper::<Bech32>(SECRET, &identity.x25519()).expect("a key is short");
    secret.parse::<x25519::Identity>().expect("any 32 bytes are a key")
}
