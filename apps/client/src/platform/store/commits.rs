//! The bytes of a ledger: a [checksummed] record for each commit.

use std::io::{self, Read, Seek, SeekFrom};

use alibi_base::{PublicKey, checksummed, codec, system};
use foldhash::HashMap;
use serde_bytes::{ByteBuf, Bytes};

use super::Slot;

const VERSION: u32 = 1;
/// No commit comes near this, and nearly every length in noise is over it.
const LONGEST_COMMIT: usize = 1 << 28;
/// What a disk reads or fails as one.
const SECTOR_BYTES: u64 = 4096;

pub type Values = HashMap<(PublicKey, Slot), Vec<u8>>;

type Commit = Vec<((PublicKey, Slot), Option<ByteBuf>)>;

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

/// Reads to the end, and returns how much that was. A sector that the disk cannot give reads as zeros, and so as damage.
pub fn read_past_bad_sectors(file: &mut (impl Read + Seek), bytes: &mut Vec<u8>) -> io::Result<usize> {
    let before = bytes.len();
    while let Err(why) = file.read_to_end(bytes) {
        let (at, end) = (file.stream_position()?, file.seek(SeekFrom::End(0))?);
        if at >= end || !system::is_bad_sector(&why) {
            return Err(why);
        }
        let next = file.seek(SeekFrom::Start(end.min((at + 1).next_multiple_of(SECTOR_BYTES))))?;
        bytes.resize(bytes.len() + (next - at) as usize, 0);
    }
    Ok(bytes.len() - before)
}

/// Whether these last bytes can be the start of a commit. Noise too has a length that runs past the end.
fn is_cut_short(bytes: &[u8]) -> bool {
    let begins_a_commit = |(len, body): (usize, &[u8])| {
        // Its first key comes after its own length, and any other length would pass for one that is cut short.
        let has_key =
            codec::decode_prefix::<(usize, usize)>(body).map_or(true, |((_, key), _)| key == size_of::<PublicKey>());
        len < LONGEST_COMMIT && has_key && codec::is_start_of::<Commit>(body)
    };
    checksummed::is_torn(bytes) && checksummed::unchecked(bytes).is_none_or(begins_a_commit)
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
        let decode = |commit: &[u8]| codec::decode::<Commit>(commit).ok();
        // Decoding fails far sooner than a checksum.
        let begins_sound = |mut it: &[u8]| {
            checksummed::unchecked(it).and_then(|(len, rest)| decode(rest.get(..len)?)).is_some()
                && checksummed::take(&mut it).is_some()
        };
        loop {
            while self.is_past_header
                && let Some(commit) = checksummed::take(&mut rest)
            {
                for (key, value) in decode(commit)? {
                    apply(&mut found.values, key, value.map(ByteBuf::into_vec));
                }
            }
            let Some(next) = next_sound(rest, begins_sound) else {
                break;
            };
            (rest, found.is_damaged, self.is_past_header) = (next, true, true);
        }
        found.is_damaged |=
            !if self.is_past_header { is_cut_short(rest) } else { checksummed::header(VERSION).starts_with(rest) };
        self.unread = rest.to_vec();
        Some(found)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn commit(client: u8, bytes: usize) -> Vec<u8> {
        encode([(&(PublicKey([client; 32]), Slot::Contacts), Some(&vec![1; bytes][..]))].into_iter())
    }

    #[test]
    fn noise_is_damage_however_much_there_is() {
        let mut rng = StdRng::seed_from_u64(1);
        for length in (50..400).chain([32 << 20]) {
            let mut noise = vec![0; length];
            rng.fill_bytes(&mut noise);
            assert!(replay([&checksummed::header(VERSION), &commit(1, 9), &noise[..]].concat()).unwrap().is_damaged);
            assert!(replay(noise).unwrap().is_damaged);
        }
    }

    /// Its second sector is bad.
    struct Failing(io::Cursor<Vec<u8>>);

    impl Read for Failing {
        fn read(&mut self, to: &mut [u8]) -> io::Result<usize> {
            match self.0.position() / SECTOR_BYTES {
                1 => Err(rustix::io::Errno::IO.into()),
                _ => self.0.read(&mut to[..1]),
            }
        }
    }

    impl Seek for Failing {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }

    #[test]
    fn a_bad_sector_costs_only_its_own_commits() {
        let sound = [checksummed::header(VERSION), commit(1, 9), commit(2, 9_000), commit(3, 9)].concat();
        let mut bytes = Vec::new();
        read_past_bad_sectors(&mut Failing(io::Cursor::new(sound)), &mut bytes).unwrap();
        let Replayed { values, is_damaged } = replay(bytes).unwrap();
        assert!(is_damaged && values.len() == 2 && values.keys().all(|(client, _)| client.0[0] != 2));
    }
}
