//! How a relay follows the addresses at which the directory lists nodes.
//!
//! Each replica keeps a log of the addresses that came and went, and a relay reads on from where it stopped. A question
//! names no address, so the directory learns no hop of any circuit. No answer is longer than its question.

use std::collections::HashSet;
use std::net::SocketAddr;

use alibi_base::{Hash, codec};
use serde::{Deserialize, Serialize};

/// The most changes in one answer.
pub const PAGE: usize = 85;
/// No cell, challenge or registration begins like these.
const QUESTION_MARK: &[u8] = b"\xffalibi listed?";
const ANSWER_MARK: &[u8] = b"\xffalibi listed!";
const QUESTION_BYTES: usize = 1160;

/// The hash of an address and port. It is too long for anyone to list an address whose print is a stranger's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Print([u8; 12]);

impl From<SocketAddr> for Print {
    fn from(address: SocketAddr) -> Self {
        Self(*Hash::of("alibi listed address 1", &address).0.first_chunk().expect("a hash is longer"))
    }
}

/// A place in one replica's log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Names the log.
    pub edition: u64,
    pub offset: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Echoed in the answer, so that only someone on the path could forge one.
    pub nonce: u64,
    pub from: Cursor,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub nonce: u64,
    /// The start of the log, if the question named another edition.
    pub from: Cursor,
    /// Each with whether the address came, or went.
    pub changes: Vec<(Print, bool)>,
    /// How many changes follow these.
    pub left: usize,
}

impl Question {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [QUESTION_MARK, &codec::encode(self)].concat();
        bytes.resize(QUESTION_BYTES, 0);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let body = bytes.strip_prefix(QUESTION_MARK).filter(|_| bytes.len() == QUESTION_BYTES)?;
        Some(codec::decode_prefix(body).ok()?.0)
    }
}

impl Answer {
    pub fn encode(&self) -> Vec<u8> {
        [ANSWER_MARK, &codec::encode(self)].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes.strip_prefix(ANSWER_MARK)?).ok()
    }
}

/// A replica's side. It is kept in memory only.
pub struct Log {
    edition: u64,
    listed: HashSet<Print>,
    changes: Vec<(Print, bool)>,
}

impl Log {
    /// The edition must be random, so that no relay takes this log for another.
    pub fn new(edition: u64) -> Self {
        Self { edition, listed: HashSet::new(), changes: Vec::new() }
    }

    /// Takes the addresses of a snapshot. A log that has grown to twice their number begins anew.
    pub fn follow(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let before = std::mem::replace(&mut self.listed, addresses.into_iter().map(Print::from).collect());
        self.changes.extend(before.symmetric_difference(&self.listed).map(|print| (*print, !before.contains(print))));
        if self.changes.len() > 2 * self.listed.len() + PAGE {
            self.changes = self.listed.iter().map(|print| (*print, true)).collect();
            self.edition = self.edition.wrapping_add(1);
        }
    }

    pub fn answer(&self, Question { nonce, from }: Question) -> Answer {
        let offset = if from.edition == self.edition { from.offset.min(self.changes.len()) } else { 0 };
        let changes = Vec::from_iter(self.changes[offset..].iter().take(PAGE).copied());
        let (from, left) = (Cursor { edition: self.edition, offset }, self.changes.len() - offset - changes.len());
        Answer { nonce, from, changes, left }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_volunteer_cannot_recover_the_listed_addresses() {
        let (mut log, at) = (Log::new(1), |host| SocketAddr::from(([192, 0, 2, host], 7400)));
        log.follow([at(77)]);
        let told = log.answer(Question { nonce: 0, from: Cursor::default() }).changes;
        assert_eq!((0..=255).find(|&host| told.contains(&(at(host).into(), true))), None, "a known issue");
    }

    #[test]
    fn no_question_whole_or_mangled_draws_more_bytes_than_it_has() {
        let (mut log, mut random) = (Log::new(u64::MAX), StdRng::seed_from_u64(1));
        log.follow((0..200_000).map(|number| (std::net::Ipv4Addr::from_bits(number), 7400).into()));
        let question = Question { nonce: u64::MAX, from: Cursor { edition: u64::MAX, offset: 100_000 } };
        let mut is_answered = || {
            let mut bytes = question.encode();
            match random.random_range(0..3) {
                0 => bytes.resize(random.random_range(0..1_300), 0),
                1 => bytes[random.random_range(0..50)] = random.random(),
                _ => {}
            }
            let Some(answer) = Question::decode(&bytes).map(|question| log.answer(question)) else { return false };
            assert!(answer.encode().len() <= bytes.len() && Answer::decode(&answer.encode()) == Some(answer));
            true
        };
        assert!((0..5_000).filter(|_| is_answered()).count() > 2_000);
    }
}
