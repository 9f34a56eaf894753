//! How a sealed segment, or a piece of the tree, lies in the archive.
//!
//! An *object* is a row of blocks of one size: the first says what it holds, and each file follows from a new block.
//! Each block is encrypted and authenticated alone, so a reader fetches only what it needs. A store keeps the blocks
//! in *chunks*, each of which is written, checked and repaired in one call.
//!
//! An object's key is made from the shard's and from the object's hash, and a block's nonce is its number. So no nonce
//! meets two texts, no block passes for another, and whoever writes a chunk writes the same bytes.

use std::ops::Range;
use std::{fmt, io};

use alibi_base::{Hash, Identity, Private, PublicKey, codec};
use alibi_records::receipts::Day;
use alibi_replica::Files;
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use super::{Cut, Segment};

pub const BLOCK_BYTES: u64 = 16 << 10;
pub const SEALED_BYTES: u64 = BLOCK_BYTES + 16;
pub const CHUNK_BLOCKS: u64 = 256;
const FORMAT: u32 = 1;

/// What it takes to find a shard's objects in a store, and to open them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    pub folder: Folder,
    secret: Private<Hash>,
}

/// A shard's own folder in each store. Networks may share a store, even if they share a name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folder {
    network: Hash,
    shard: u16,
}

impl Key {
    /// The operator's folder keeps every signing key, so this can be made again although no replica or backup is left.
    pub fn new(first_log_key: Option<&PublicKey>, signing_key: &Identity, shard: u16) -> Self {
        let folder = Folder { network: Hash::of("alibi archive", &first_log_key), shard };
        Self { folder, secret: Hash::of("alibi archive key", &(signing_key.seed(), shard)).into() }
    }

    /// One that nobody else can work out.
    pub fn hash(&self, domain: &str, value: &impl Serialize) -> Hash {
        Hash::of(domain, &(self.secret, value))
    }
}

impl Folder {
    pub fn path(&self, within: &str) -> String {
        format!("alibi-{:.16}/log-{}/{within}", self.network, self.shard)
    }
}

/// By its first leaf.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectId {
    Segment(u64),
    Tree(u64),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    Segment(Segment),
    /// The lower hashes over these leaves.
    Tree(Range<u64>),
    /// The object of this segment, which the shard has adopted from another leaf on. Its files are named by that.
    Moved(Segment, u64),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub contents: Contents,
    /// Of the shard's secret, and of the hashes of its chunks before they are encrypted.
    ///
    /// A restored shard may begin its archive anew under another secret. It must not write over the earlier objects.
    pub hash: Hash,
}

impl Contents {
    /// As the object itself has it.
    pub fn segment(&self) -> Option<&Segment> {
        match self {
            Self::Segment(segment) | Self::Moved(segment, _) => Some(segment),
            Self::Tree(_) => None,
        }
    }

    pub fn id(&self) -> ObjectId {
        match self {
            Self::Segment(segment) => ObjectId::Segment(segment.leaves.start),
            Self::Moved(_, start) => ObjectId::Segment(*start),
            Self::Tree(leaves) => ObjectId::Tree(leaves.start),
        }
    }

    /// Each with its length.
    pub fn files(&self) -> Vec<(String, u64)> {
        match self {
            Self::Segment(segment) => segment.files().into(),
            Self::Moved(segment, start) => segment.moved_to(*start).files().into(),
            Self::Tree(leaves) => vec![(Cut::file(leaves.start), Cut::piece_bytes(leaves))],
        }
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Segment(segment) | Self::Moved(segment, _) => segment.bytes(),
            Self::Tree(leaves) => Cut::piece_bytes(leaves),
        }
    }

    /// Each file with its bytes' place in the object.
    pub fn places(&self) -> impl Iterator<Item = (String, Range<u64>)> {
        self.files().into_iter().scan(BLOCK_BYTES, |next, (name, len)| {
            let start = std::mem::replace(next, *next + len.next_multiple_of(BLOCK_BYTES));
            Some((name, start..start + len))
        })
    }

    pub fn blocks(&self) -> u64 {
        self.places().last().map_or(1, |(_, place)| place.end.div_ceil(BLOCK_BYTES))
    }

    pub fn chunks(&self) -> Range<u64> {
        0..self.blocks().div_ceil(CHUNK_BLOCKS)
    }

    pub fn blocks_of(&self, chunk: u64) -> Range<u64> {
        chunk * CHUNK_BLOCKS..self.blocks().min((chunk + 1) * CHUNK_BLOCKS)
    }

    fn plain_chunk(&self, files: &Files, chunk: u64) -> io::Result<Vec<u8>> {
        let blocks = self.blocks_of(chunk);
        let (start, end) = (blocks.start * BLOCK_BYTES, blocks.end * BLOCK_BYTES);
        let mut plain = if chunk == 0 { self.heading() } else { Vec::new() };
        for (name, place) in self.places().filter(|(_, place)| place.start < end && start < place.end) {
            let (from, to) = (place.start.max(start), place.end.min(end));
            plain.resize((from - start) as usize, 0);
            plain.extend(files.read(&name, from - place.start, (to - from) as usize)?);
        }
        plain.resize((end - start) as usize, 0);
        Ok(plain)
    }

    /// An object's first block, less its padding.
    pub fn heading(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, self.segment().cloned().map_or_else(|| self.clone(), Self::Segment)))
    }

    /// What an object's first block says.
    pub fn in_block(block: &[u8]) -> Option<Self> {
        let ((format, contents), _) = codec::decode_prefix::<(u32, Self)>(block).ok()?;
        (format == FORMAT).then_some(contents)
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(segment) | Self::Moved(segment, _) => write!(f, "receipts of {}", segment.day),
            Self::Tree(leaves) => write!(f, "the hashes of records {} to {}", leaves.start, leaves.end - 1),
        }
    }
}

impl Object {
    /// The folder of its chunks, within its shard's.
    pub fn path(&self) -> String {
        match &self.contents {
            Contents::Segment(Segment { day, leaves, .. }) | Contents::Moved(Segment { day, leaves, .. }, _) => {
                format!("{day}/{}-{}-{}", leaves.start, leaves.end, self.hash)
            }
            Contents::Tree(leaves) => format!("tree/{}-{}-{}", leaves.start, leaves.end, self.hash),
        }
    }

    /// As much as its path says of a segment's object, which is enough to read its first block.
    pub fn of_path(path: &str) -> Option<Self> {
        let (day, name) = path.split_once('/')?;
        let [start, end, hash] = Vec::from_iter(name.split('-')).try_into().ok()?;
        let (day, leaves): (Day, _) = (day.parse().ok()?, start.parse().ok()?..end.parse().ok()?);
        let contents = Contents::Segment(Segment { day, leaves, ..Segment::default() });
        Some(Self { contents, hash: hash.parse().ok()? }).filter(|object| object.path() == path)
    }
}

/// An object with its key.
pub struct Keyed {
    pub object: Object,
    folder: Folder,
    key: LessSafeKey,
}

impl Keyed {
    pub fn new(object: Object, key: &Key) -> Self {
        let own = UnboundKey::new(&AES_256_GCM, &key.hash("alibi archived object", &object.hash).0);
        Self { object, folder: key.folder, key: LessSafeKey::new(own.expect("a hash is as long as a key")) }
    }

    /// Where its chunks lie in a store.
    pub fn path(&self) -> String {
        self.folder.path(&self.object.path())
    }

    pub fn chunk_path(&self, chunk: u64) -> String {
        format!("{}/{chunk}", self.path())
    }

    /// `None` if it is damaged.
    pub fn open(&self, number: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        let mut block = sealed.to_vec();
        let len = self.key.open_in_place(nonce(number), Aad::empty(), &mut block).ok()?.len();
        block.truncate(len);
        Some(block)
    }

    /// The blocks must be this object's own.
    pub(crate) fn seal<'a>(&self, chunk: u64, blocks: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
        let numbers = self.object.contents.blocks_of(chunk);
        let mut sealed = Vec::with_capacity(((numbers.end - numbers.start) * SEALED_BYTES) as usize);
        for (number, block) in numbers.zip(blocks) {
            let start = sealed.len();
            sealed.extend_from_slice(block);
            let tag = self.key.seal_in_place_separate_tag(nonce(number), Aad::empty(), &mut sealed[start..]);
            sealed.extend_from_slice(tag.expect("a block is short").as_ref());
        }
        sealed
    }

    /// A sound chunk, if each of its blocks is sound in one of these copies.
    pub fn piece_together(&self, chunk: u64, copies: &[&[u8]]) -> Option<Vec<u8>> {
        let sound = |(place, number): (usize, u64)| {
            let mut blocks = copies.iter().filter_map(|copy| copy.chunks(SEALED_BYTES as usize).nth(place));
            blocks.find(|block| self.open(number, block).is_some())
        };
        self.object.contents.blocks_of(chunk).enumerate().map(sound).collect::<Option<Vec<_>>>().map(|all| all.concat())
    }
}

fn nonce(block: u64) -> Nonce {
    Nonce::assume_unique_for_key(*u128::from(block).to_le_bytes().first_chunk().expect("a nonce is shorter"))
}

/// Makes an object's chunks from a replica's files.
pub struct Packer {
    pub keyed: Keyed,
    files: Files,
    hashes: Vec<Hash>,
}

impl Packer {
    /// Reads the files through.
    pub fn new(files: &Files, contents: Contents, key: &Key) -> io::Result<Self> {
        let hash = |chunk| contents.plain_chunk(files, chunk).map(|plain| Hash::of_parts(&[&plain]));
        let hashes = contents.chunks().map(hash).collect::<io::Result<Vec<_>>>()?;
        let object = Object { contents, hash: key.hash("alibi archived chunks", &hashes) };
        Ok(Self { keyed: Keyed::new(object, key), files: files.clone(), hashes })
    }

    /// `None` if the files are gone, or are no longer those that were hashed, as when the replica was refilled.
    pub fn chunk(&self, chunk: u64) -> Option<Vec<u8>> {
        let is_same = |plain: &Vec<u8>| Hash::of_parts(&[plain]) == self.hashes[chunk as usize];
        let plain = self.keyed.object.contents.plain_chunk(&self.files, chunk).ok().filter(is_same)?;
        Some(self.keyed.seal(chunk, plain.chunks(BLOCK_BYTES as usize)))
    }

    /// The chunks of a known object. The files are read only once one is asked for.
    pub fn when_needed(files: &Files, object: &Object, key: &Key) -> impl Fn(u64) -> Option<Vec<u8>> {
        let packer = std::cell::LazyCell::new(|| Self::new(files, object.contents.clone(), key).ok());
        move |chunk| packer.as_ref().filter(|packer| packer.keyed.object == *object)?.chunk(chunk)
    }
}
