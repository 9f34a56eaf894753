//! The one string with which a reporter joins.

use std::fmt;
use std::str::FromStr;

use alibi_base::{BadInput, Hash, Identity, codec};
use alibi_records::Network;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

use crate::{Contacts, MixedContacts};

const PREFIX: &str = "alibi1-";
const CHECK_BYTES: usize = 4;
/// The check covers the format, and so tells it. An invitation with [`MixedContacts`] has none.
const FORMAT: &[u8] = b"2";

/// A secret until it is redeemed.
#[derive(Clone, PartialEq, Eq)]
pub struct Invitation {
    seed: [u8; 32],
    pub network: Network,
    pub contacts: Contacts,
}

impl Invitation {
    pub fn new(key: &Identity, network: Network, contacts: Contacts) -> Self {
        Self { seed: key.seed(), network, contacts }
    }

    /// The key that the operator enrolled for this invitation.
    pub fn identity(&self) -> Identity {
        Identity::from_seed(self.seed)
    }
}

fn check(format: &[u8], body: &[u8]) -> [u8; CHECK_BYTES] {
    *Hash::of_parts(&[format, body]).0.first_chunk().expect("a hash is longer")
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = [codec::encode(&(self.seed, &self.network)), self.contacts.to_bytes()].concat();
        bytes.extend(check(FORMAT, &bytes));
        write!(f, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Invitation {
    type Err = BadInput;

    /// All but its own alphabet is ignored, since mail programs fold, quote and bracket long lines.
    fn from_str(text: &str) -> Result<Self, BadInput> {
        let text: String = text.chars().filter(|c| c.is_ascii_alphanumeric() || "-_".contains(*c)).collect();
        let encoded = text.strip_prefix(PREFIX).ok_or(BadInput(format!("an invitation starts with {PREFIX}")))?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).unwrap_or_default();
        let invitation = bytes.split_last_chunk().and_then(|(body, sum)| {
            if *sum == check(FORMAT, body) {
                let ((seed, network), rest) = codec::decode_prefix(body).ok()?;
                return Some(Self { seed, network, contacts: Contacts::from_bytes(rest)? });
            }
            let (seed, network, mixed): (_, _, MixedContacts) = codec::decode(body).ok()?;
            (*sum == check(b"", body)).then(|| Self { seed, network, contacts: mixed.into() })
        });
        invitation.ok_or_else(|| BadInput::new("the invitation is cut short or damaged; copy all of it"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invitation_survives_folding_but_not_truncation() {
        let key = Identity::from_seed([3; 32]);
        let (operator_keys, name) = (vec![key.public()], "test".to_owned());
        let network = Network {
            format: 1,
            name,
            operator_keys,
            snapshot_keys: vec![],
            log_keys: vec![],
            directory: vec![],
            witnesses: None,
            retired: Vec::new(),
        };
        let invitation = Invitation::new(&key, network, Contacts { snapshot: 300, ..Contacts::default() });
        let text = invitation.to_string();
        let folded = format!("\u{feff}> <{}\r\n> {}>.\n", &text[..40], &text[40..]);
        assert!(folded.parse::<Invitation>().is_ok_and(|read| read == invitation));
        assert!((0..text.len()).all(|cut| text[..cut].parse::<Invitation>().is_err()));
    }
}
