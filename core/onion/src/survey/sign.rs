//! Asking a volunteer's relay for a *sign*: the directory's word on where one endpoint is.
//!
//! The relay asks the directory in the same way. No answer is longer than its question.

use alibi_base::PublicKey;

use crate::packet::{HEADER_BYTES, Kind, LinkId, parse_header, write_header};

/// Shorter than a cell, so that it goes wherever those do, and passes for none.
const QUESTION_BYTES: usize = 1190;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Question {
    /// The volunteer's, whether it is asked or asks. A stranger who lacks it cannot find relays by this question.
    pub relay: PublicKey,
    pub nonce: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Answer<'a> {
    pub nonce: u64,
    pub sign: &'a [u8],
}

impl Question {
    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = encode(Kind::Way, self.nonce, &self.relay.0);
        datagram.resize(QUESTION_BYTES, 0);
        datagram
    }

    #[inline]
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (nonce, body) = (datagram.len() == QUESTION_BYTES).then(|| decode(Kind::Way, datagram))??;
        Some(Self { relay: PublicKey(*body.first_chunk()?), nonce })
    }
}

impl<'a> Answer<'a> {
    /// `None` if it would be longer than a question.
    pub fn encode(&self) -> Option<Vec<u8>> {
        Some(encode(Kind::Sign, self.nonce, self.sign)).filter(|datagram| datagram.len() <= QUESTION_BYTES)
    }

    pub fn decode(datagram: &'a [u8]) -> Option<Self> {
        decode(Kind::Sign, datagram)
            .filter(|_| datagram.len() <= QUESTION_BYTES)
            .map(|(nonce, sign)| Self { nonce, sign })
    }
}

fn encode(kind: Kind, nonce: u64, body: &[u8]) -> Vec<u8> {
    let mut datagram = [&[0; HEADER_BYTES], body].concat();
    write_header(&mut datagram, kind, LinkId(nonce));
    datagram
}

fn decode(kind: Kind, datagram: &[u8]) -> Option<(u64, &[u8])> {
    let (found, LinkId(nonce)) = parse_header(datagram)?;
    (found == kind).then(|| (nonce, &datagram[HEADER_BYTES..]))
}
