//! The one string with which a reporter joins.

use std::fmt;
use std::str::FromStr;

use alibi_base::{BadInput, Hash, Identity, codec};
use alibi_records::Network;
use base64::alphabet::URL_SAFE;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

use crate::{Contacts, MixedContacts};

const PREFIX: &str = "alibi1-";
const CHECK_BYTES: usize = 4;
/// In bytes. Each length up to this is tried.
const LONGEST_AMONG_WORDS: usize = 16 << 10;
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

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, sum) = bytes.split_last_chunk()?;
        if *sum == check(FORMAT, body) {
            let ((seed, network), rest) = codec::decode_prefix(body).ok()?;
            return Some(Self { seed, network, contacts: Contacts::from_bytes(rest)? });
        }
        let (seed, network, mixed): (_, _, MixedContacts) = codec::decode(body).ok()?;
        (*sum == check(b"", body)).then(|| Self { seed, network, contacts: mixed.into() })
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

    /// All but its own alphabet is ignored, since mail programs fold, quote and bracket long lines. So are the words around it.
    fn from_str(text: &str) -> Result<Self, BadInput> {
        let text: String = text.chars().filter(|c| c.is_ascii_alphanumeric() || "-_".contains(*c)).collect();
        let (_, encoded) = text.split_once(PREFIX).ok_or(BadInput(format!("an invitation starts with {PREFIX}")))?;
        if encoded.contains(PREFIX) {
            return Err(BadInput::new("that is more than one invitation; copy only your own"));
        }
        // Later words may end anywhere in a byte, and only the check shows where they begin.
        let lenient = GeneralPurpose::new(&URL_SAFE, NO_PAD.with_decode_allow_trailing_bits(true));
        let bytes = lenient.decode(&encoded[..encoded.len() - usize::from(encoded.len() % 4 == 1)]).unwrap_or_default();
        let mut ends = [bytes.len()].into_iter().chain(0..bytes.len().min(LONGEST_AMONG_WORDS));
        let invitation = ends.find_map(|end| Self::from_bytes(&bytes[..end]));
        invitation.ok_or_else(|| BadInput::new("the invitation is cut short or damaged; copy all of it"))
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Peer, PublicKey};
    use alibi_proof::{Disc, Point};
    use alibi_records::DirectoryReplica;

    use super::*;
    use crate::Bureau;

    #[test]
    fn an_invitation_to_a_large_network_fits_a_qr_code_and_names_hosts_that_lie_apart() {
        let key = |number: u32| PublicKey(Hash::of("key", &number).0);
        let peer = |number: u32| Peer { key: key(number), address: ([203, 0, 113, number as u8], 54_321).into() };
        let second = |number| Peer { address: "[2001:db8::1]:54321".parse().unwrap(), ..peer(number) };
        let [paris, sydney] = ["48.8566,2.3522", "-33.8688,151.2093"].map(|place| place.parse::<Point>().unwrap());
        let place = |number: u32| if number % 24 == 23 { sydney } else { paris };
        let bureau = |it| Bureau { name: format!("bureau-{it}"), peer: peer(it), place: Disc::new(place(it), 20_000) };
        let all = Contacts {
            volunteers: (0..24).map(|it| (peer(it), place(it))).chain((0..12).map(|it| (second(it), paris))).collect(),
            landmarks: (42..48).map(|it| (peer(it), place(it))).collect(),
            bureaus: (100..200).map(bureau).collect(),
            operators: (0..24).map(|it| (key(it), u32::MAX - it)).collect(),
            snapshot: 1 << 24,
        };
        let replica = |it| DirectoryReplica { key: key(it), address: peer(it).address, registry: peer(it).address };
        let network = Network {
            format: 1,
            name: "the fenwater cooperative".into(),
            operator_keys: vec![key(1)],
            snapshot_keys: vec![key(2), key(3)],
            log_keys: vec![key(4), key(5)],
            directory: (6..9).map(replica).collect(),
            witnesses: None,
            retired: Vec::new(),
        };
        let invite = |contacts| Invitation::new(&Identity::generate(), network.clone(), contacts).to_string();
        let (long, short) = (invite(all.clone()), invite(all.clone().abridged()));
        // The bytes in a QR code of version 32 at level L. None holds over 2,953.
        assert!(short.len() <= 1_952 && long.len() > 2_953, "{} and {}", short.len(), long.len());
        assert!(long.parse::<Invitation>().is_ok_and(|it| it.contacts == all && !it.contacts.may_be_abridged()));
        let few = short.parse::<Invitation>().unwrap().contacts;
        assert!(few.may_be_abridged() && few.volunteers.iter().any(|(relay, _)| relay.address.is_ipv6()));
        assert!([&few.volunteers, &few.landmarks].iter().all(|relays| relays.iter().any(|it| it.1 == sydney)));
        assert!(few.bureaus.iter().any(|it| it.place.centre == sydney));
    }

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
        for after in (0..9).map(|end| &"xyz\n\nSent from my phone"[..end]) {
            assert!(format!("Hello Ana,\n{text}{after}").parse::<Invitation>().is_ok_and(|read| read == invitation));
            assert!(format!("{}\n{after}", &text[..text.len() - 3]).parse::<Invitation>().is_err());
        }
        assert!(text.repeat(2).parse::<Invitation>().is_err_and(|why| why.0.contains("more than one")));
        assert!((0..text.len()).all(|cut| text[..cut].parse::<Invitation>().is_err()));
    }
}
