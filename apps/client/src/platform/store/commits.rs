//! The bytes of a ledger: a [checksummed] record for each commit.

use alibi_base::{PublicKey, checksummed, codec};
use foldhash::HashMap;
use serde_bytes::{ByteBuf, Bytes};

use super::slot::Slot;

const VERSION: u32 = 1;

pub type Values = HashMap<(PublicKey, Slot), Vec<u8>>;

/// A file whose one commit sets these.
pub fn whole(values: &Values) -> Vec<u8> {
    [checksummed::header(VERSION), encode(values.iter().map(|(key, value)| (key, Some(&value[..]))))].concat()
}

/// `None` removes the value.
pub fn encode<'a>(changes: impl Iterator<Item = (&'a (PublicKey, Slot), Option<&'a [u8]>)>) -> Vec<u8> {
    let mut bytes = Vec::new();
    checksummed::put(&mut bytes, &Vec::from_iter(changes.map(|(key, value)| (key, value.map(Bytes::new)))));
    bytes
}

pub fn apply(values: &mut Values, key: (PublicKey, Slot), value: Option<Vec<u8>>) {
    match value {
        Some(value) => values.insert(key, value),
        None => values.remove(&key),
    };
}

/// What a ledger holds.
#[derive(Debug, Default, PartialEq)]
pub struct Replayed {
    /// What its sound commits set. Without some of them it is like an old file, and a client trusts no disk to be current.
    pub values: Values,
    /// Whether it has bytes that are neither a sound commit, nor the start of a last one that a crash cut short.
    pub is_damaged: bool,
}

/// `None` if the file has another format.
pub fn replay(bytes: Vec<u8>) -> Option<Replayed> {
    Replay { unread: bytes, is_past_header: false }.advance()
}

/// The bytes from the next place where a sound commit begins.
pub fn next_sound(bytes: &[u8], begins_sound: impl Fn(&[u8]) -> bool) -> Option<&[u8]> {
    (0..bytes.len()).map(|skipped| &bytes[skipped..]).find(|rest| begins_sound(rest))
}

/// Reads a file that may still be growing.
#[derive(Default)]
pub struct Replay {
    pub unread: Vec<u8>,
    is_past_header: bool,
}

impl Replay {
    /// What the unread bytes hold, or `None` if the file has another format.
    pub fn advance(&mut self) -> Option<Replayed> {
        let (mut rest, mut found) = (&self.unread[..], Replayed::default());
        if !self.is_past_header {
            match checksummed::take_version(&mut rest) {
                Some(VERSION) => self.is_past_header = true,
                Some(_) => return None,
                None => rest = &self.unread,
            }
        }
        let decode = |commit: &[u8]| codec::decode::<Vec<((PublicKey, Slot), Option<ByteBuf>)>>(commit).ok();
        loop {
            while self.is_past_header
                && let Some(commit) = checksummed::take(&mut rest)
            {
                for (key, value) in decode(commit)? {
                    apply(&mut found.values, key, value.map(ByteBuf::into_vec));
                }
            }
            let Some(next) = next_sound(rest, |mut it| checksummed::take(&mut it).and_then(decode).is_some()) else {
                break;
            };
            (rest, found.is_damaged, self.is_past_header) = (next, true, true);
        }
        found.is_damaged |= !checksummed::is_torn(rest);
        self.unread = rest.to_vec();
        Some(found)
    }
}
