//! The stateless challenge by which surveyors time a relay or endpoint, and its answer.
//!
//! Neither is signed: what they show is advice, and no proof rests on it. A node answers only a challenge that
//! names its identity key, and an answer is no longer than a challenge.

use alibi_base::{PublicKey, codec};
use serde::{Deserialize, Serialize};

use crate::NodeKeys;
use crate::packet::{HEADER_BYTES, Kind, LinkId, parse_header, write_header};

/// The length of a challenge, and of an answer.
pub const SURVEY_BYTES: usize = 64;

/// What a node says of itself. An endpoint counts no packets or circuits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The packets a second that it has been sending lately.
    pub packets_per_s: u32,
    pub circuits: u32,
    /// For an anchor: the least that its own times to the anchors around it have risen.
    pub rise_us: u32,
    /// For a landmark: its raw clock, by which steady anchors check theirs. It is 0 from any other node.
    pub clock_us: u64,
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
    pub circuit_key: [u8; 32],
    pub load: Load,
}

impl Challenge {
    pub fn encode(&self) -> [u8; SURVEY_BYTES] {
        encode(Kind::Challenge, self.nonce, &self.node)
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
pub(crate) fn answer(keys: &NodeKeys, datagram: &[u8], load: impl FnOnce() -> Load) -> Option<[u8; SURVEY_BYTES]> {
    let Challenge { nonce, .. } = Challenge::decode(datagram).filter(|challenge| challenge.node == keys.identity)?;
    Some(Answer { nonce, circuit_key: keys.circuit_key(), load: load() }.encode())
}
