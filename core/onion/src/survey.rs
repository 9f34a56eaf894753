//! The stateless challenge by which surveyors time a relay or endpoint, and its answer.
//!
//! A plain [`Challenge`] names the node's identity key, and anyone who sees it could answer. What it shows is advice,
//! and no proof rests on it. Anchors challenge each other by a [`Bond`], which only the holder of a circuit key can answer.
//! An answer is no longer than a challenge.

pub mod sign;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, PublicKey, codec};
use aws_lc_rs::{constant_time, hmac};
use serde::{Deserialize, Serialize};

use crate::NodeKeys;
use crate::packet::{CELL_BYTES, Cell, HEADER_BYTES, Kind, LinkId, parse_header, write_header};

/// The length of a challenge, and of an answer.
pub const SURVEY_BYTES: usize = 64;

/// What a node says of itself. An endpoint counts no packets or circuits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The packets a second that it has been sending lately.
    pub packets_per_s: u32,
    pub circuits: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Challenge {
    pub node: PublicKey,
    /// Fresh and unpredictable, so that no answer can be early.
    pub nonce: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Answer {
    pub nonce: u64,
    /// To a [`Bond`]'s challenge it is a seal of the nonce instead.
    pub circuit_key: [u8; 32],
    pub load: Load,
}

/// What two circuit keys share. A seal shows the one which did not make it that the other did.
pub struct Bond {
    key: hmac::Key,
    own: [u8; 32],
    other: [u8; 32],
}

/// Has a node answer a [`Bond`]'s challenge, which costs it a key agreement. Only anchors tell theirs, to each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass([u8; 16]);

impl Pass {
    pub fn of(keys: &NodeKeys) -> Self {
        Self(*Hash::of("alibi survey pass 1", &keys.pair(false).secret).0.first_chunk().expect("a hash is longer"))
    }
}

impl Bond {
    const ANSWER: &str = "alibi survey answer 1";

    /// `None` if the other is no usable key.
    pub fn new(keys: &NodeKeys, other: [u8; 32]) -> Option<Self> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &keys.pair(false).agree(&other)?);
        Some(Self { key, own: keys.circuit_key(), other })
    }

    pub fn seal(&self, purpose: &str, message: &impl Serialize) -> [u8; 32] {
        self.tag(&(purpose, self.own, self.other, message))
    }

    /// Whether the other sealed this.
    #[must_use]
    pub fn opens(&self, purpose: &str, message: &impl Serialize, seal: &[u8; 32]) -> bool {
        constant_time::verify_slices_are_equal(&self.tag(&(purpose, self.other, self.own, message)), seal).is_ok()
            || planted(Fault::SealUnchecked)
    }

    /// The nonce must be fresh and unpredictable.
    pub fn challenge(&self, pass: Pass, nonce: u64) -> [u8; SURVEY_BYTES] {
        encode(Kind::Challenge, nonce, &(self.own, pass))
    }

    #[must_use]
    pub fn is_answered_by(&self, answer: &Answer) -> bool {
        self.opens(Self::ANSWER, &answer.nonce, &answer.circuit_key)
    }

    fn tag(&self, all: &impl Serialize) -> [u8; 32] {
        *hmac::sign(&self.key, &codec::encode(all)).as_ref().first_chunk().expect("an HMAC is as long")
    }
}

impl Challenge {
    pub fn encode(&self) -> [u8; SURVEY_BYTES] {
        encode(Kind::Challenge, self.nonce, &self.node)
    }

    /// The same, as long as a cell. So is its answer, which shows a client that her network passes cells both ways.
    pub fn encode_in_full(&self) -> [u8; CELL_BYTES] {
        let mut cell = [0; CELL_BYTES];
        cell[..SURVEY_BYTES].copy_from_slice(&self.encode());
        cell
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        decode(Kind::Challenge, datagram).map(|(nonce, node)| Self { node, nonce })
    }
}

impl Answer {
    pub fn encode(&self) -> [u8; SURVEY_BYTES] {
        encode(Kind::Answer, self.nonce, &(self.circuit_key, self.load))
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        decode(Kind::Answer, datagram).map(|(nonce, (circuit_key, load))| Self { nonce, circuit_key, load })
    }
}

fn encode(kind: Kind, nonce: u64, body: &impl Serialize) -> [u8; SURVEY_BYTES] {
    let (mut datagram, body) = ([0; SURVEY_BYTES], codec::encode(body));
    write_header(&mut datagram, kind, LinkId(nonce));
    datagram[HEADER_BYTES..][..body.len()].copy_from_slice(&body);
    datagram
}

fn decode<T: serde::de::DeserializeOwned>(expected: Kind, datagram: &[u8]) -> Option<(u64, T)> {
    let (_, LinkId(nonce)) = parse_header(datagram).filter(|(kind, _)| *kind == expected)?;
    let body = datagram.get(HEADER_BYTES..).filter(|_| datagram.len() == SURVEY_BYTES)?;
    codec::decode_prefix(body).ok().map(|(body, _)| (nonce, body))
}

/// The answer to a datagram, if it is a challenge to this node.
pub fn answer(keys: &NodeKeys, datagram: &[u8], load: impl FnOnce() -> Load) -> Option<[u8; SURVEY_BYTES]> {
    if let Some(Challenge { nonce, .. }) = Challenge::decode(datagram).filter(|plain| plain.node == keys.identity) {
        return Some(Answer { nonce, circuit_key: keys.circuit_key(), load: load() }.encode());
    }
    let (nonce, (timer, pass)) = decode::<(_, Pass)>(Kind::Challenge, datagram)?;
    let bond = (pass == Pass::of(keys)).then(|| Bond::new(keys, timer))??;
    Some(Answer { nonce, circuit_key: bond.seal(Bond::ANSWER, &nonce), load: Load::default() }.encode())
}

/// Turns a plain challenge that is as long as a cell into its answer, if it is to this node.
pub(crate) fn answer_in_full(keys: &NodeKeys, cell: &mut Cell) -> bool {
    let challenge = Challenge::decode(&cell[..SURVEY_BYTES]).filter(|plain| plain.node == keys.identity);
    challenge.map(|Challenge { nonce, .. }| write_header(cell, Kind::Answer, LinkId(nonce))).is_some()
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Runs of one identity, as a clone's would be.
    fn runs() -> [NodeKeys; 3] {
        [0, 1, 2].map(|seed| NodeKeys::new(&Identity::from_seed([1; 32]), &mut StdRng::seed_from_u64(seed)))
    }

    #[test]
    fn a_seal_opens_only_for_its_purpose_its_message_and_its_direction() {
        let [one, other, third] = runs();
        let bond = |own, other: &NodeKeys| Bond::new(own, other.circuit_key()).unwrap();
        let (seal, opener) = (bond(&one, &other).seal("this", &7), bond(&other, &one));
        assert!(opener.opens("this", &7, &seal));
        assert!(!opener.opens("that", &7, &seal) && !opener.opens("this", &8, &seal));
        assert!(!bond(&one, &other).opens("this", &7, &seal), "it was sent back to its maker");
        assert!(!opener.opens("this", &7, &bond(&third, &other).seal("this", &7)));
    }

    #[test]
    fn no_changed_bit_of_a_challenge_or_its_answer_answers_another_nonce() {
        let [timer, target, _] = runs();
        let bond = Bond::new(&timer, target.circuit_key()).unwrap();
        let answered = |bytes: &[u8]| Answer::decode(bytes).filter(|it| bond.is_answered_by(it)).map(|it| it.nonce);
        let challenge = bond.challenge(Pass::of(&target), 5);
        let reply = answer(&target, &challenge, Load::default).unwrap();
        assert_eq!(answered(&reply), Some(5));
        for bit in 0..8 * SURVEY_BYTES {
            let [mut challenge, mut reply] = [challenge, reply];
            [&mut challenge, &mut reply].into_iter().for_each(|bytes| bytes[bit / 8] ^= 1 << (bit % 8));
            assert!(answered(&reply).is_none_or(|nonce| nonce == 5), "bit {bit}");
            let asked = parse_header(&challenge).map(|(_, LinkId(nonce))| nonce);
            let got = answer(&target, &challenge, Load::default).and_then(|reply| answered(&reply));
            assert!(got.is_none() || got == asked, "bit {bit}");
        }
    }
}
