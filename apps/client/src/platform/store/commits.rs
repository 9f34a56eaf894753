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

/// The values after a file's last whole commit, or `None` if the file has another format.
pub fn replay(bytes: Vec<u8>) -> Option<Values> {
    Replay { unread: bytes, is_past_header: false }.advance()
}

/// Reads a file that may still be growing.
#[derive(Default)]
pub struct Replay {
    pub unread: Vec<u8>,
    is_past_header: bool,
}

impl Replay {
    /// What the whole commits among the unread bytes have set, or `None` if the file has another format. A damaged
    /// file reads as an old one, which is safe: a client trusts no disk to be current.
    pub fn advance(&mut self) -> Option<Values> {
        let (mut rest, mut values) = (&self.unread[..], Values::default());
        if !self.is_past_header {
            match checksummed::take_version(&mut rest) {
                Some(VERSION) => {}
                Some(_) => return None,
                None => return Some(values),
            }
        }
        while let Some(commit) = checksummed::take(&mut rest) {
            for (key, value) in codec::decode::<Vec<(_, Option<ByteBuf>)>>(commit).ok()? {
                apply(&mut values, key, value.map(ByteBuf::into_vec));
            }
        }
        (self.unread, self.is_past_header) = (rest.to_vec(), true);
        Some(values)
    }
}
