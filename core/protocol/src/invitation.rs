//! The one string with which a reporter joins, and the contacts that a client starts from.

use std::fmt;
use std::str::FromStr;

use alibi_base::{BadInput, Hash, Identity, Peer, codec};
use alibi_proof::{Disc, Point};
use alibi_records::Network;
use alibi_records::snapshot::{Entry, Kind};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

const PREFIX: &str = "alibi1-";
const CHECK_BYTES: usize = 4;

/// A way in for a client that has no snapshot: good for payload-free circuits only.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contacts {
    /// Each with the place that it claims, so that a client can start through near ones.
    pub relays: Vec<(Peer, Point)>,
    /// Several instances may share a name.
    pub bureaus: Vec<Bureau>,
}

/// One instance of an endpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bureau {
    pub name: String,
    pub peer: Peer,
    pub place: Disc,
}

impl Contacts {
    const RELAYS: usize = 16;

    /// Every endpoint, and a few relays: half of them landmarks, which outlast volunteers. `salt` picks which.
    pub fn sample<'a>(entries: impl Iterator<Item = &'a Entry>, salt: u64) -> Self {
        let (mut bureaus, mut landmarks, mut volunteers) = (Vec::new(), Vec::new(), Vec::new());
        for entry in entries {
            match &entry.kind {
                Kind::Endpoint { name, surveyed, .. } => {
                    bureaus.push(Bureau { name: name.clone(), peer: entry.peer(), place: *surveyed });
                }
                Kind::Landmark { .. } => landmarks.push(entry),
                Kind::Volunteer { .. } => volunteers.push(entry),
            }
        }
        for relays in [&mut landmarks, &mut volunteers] {
            relays.sort_by_cached_key(|entry| Hash::of_parts(&[&salt.to_le_bytes(), &entry.key.0]));
        }
        landmarks.truncate((Self::RELAYS / 2).max(Self::RELAYS.saturating_sub(volunteers.len())));
        let relays = landmarks.into_iter().chain(volunteers).take(Self::RELAYS);
        Self { relays: relays.map(|entry| (entry.peer(), entry.place())).collect(), bureaus }
    }
}

/// A secret until it is redeemed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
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

fn check(body: &[u8]) -> [u8; CHECK_BYTES] {
    *Hash::of_parts(&[body]).0.first_chunk().expect("a hash is longer")
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = codec::encode(self);
        bytes.extend(check(&bytes));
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
        let whole = bytes.split_last_chunk().filter(|(body, sum)| check(body) == **sum);
        let invitation = whole.and_then(|(body, _)| codec::decode(body).ok());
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
        let network =
            Network { format: 1, name, operator_keys, snapshot_keys: vec![], log_keys: vec![], directory: vec![] };
        let invitation = Invitation::new(&key, network, Contacts::default());
        let text = invitation.to_string();
        let folded = format!("\u{feff}> <{}\r\n> {}>.\n", &text[..40], &text[40..]);
        assert!(folded.parse::<Invitation>().is_ok_and(|read| read == invitation));
        assert!((0..text.len()).all(|cut| text[..cut].parse::<Invitation>().is_err()));
    }
}
