//! What a file's sender and the inbox say. Each ask is one message, and may be repeated at any time.

use std::io::{self, Read};
use std::ops::Range;

use alibi_base::Hash;
use alibi_base::codec::{self, Malformed};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub const MAX_FILE_BYTES: u64 = 8_000_000_000;
pub const MAX_NAME_BYTES: usize = 255;
/// With its envelopes, a piece fills 32 cells.
pub const PIECE_BYTES: u64 = 32_640;
/// An ask starts with these bytes, which no text does. The last is the protocol's version.
const MARK: &[u8] = b"\0\xffalibi-upload\0\x01";

alibi_base::byte_string!(
    /// Names one sender's upload of one file. Only she can work it out.
    UploadId,
    16
);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// As the sender has it. It is text, and never a path.
    pub name: String,
    pub size: u64,
    pub sha256: Hash,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    /// Starts or resumes an upload, or learns how it ended.
    Offer { secret: Hash, manifest: Manifest },
    Piece {
        id: UploadId,
        index: u64,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The first ranges of pieces that it lacks, and how many bytes it has.
    Missing {
        pieces: Vec<Range<u64>>,
        held_bytes: u64,
    },
    /// The piece is on disk.
    Taken,
    /// No such upload is under way, so the file must be offered again.
    Unknown,
    /// It has every piece, and is checking the hash.
    Checking,
    /// The file is on disk with the manifest's hash, at this path in the inbox.
    Stored(String),
    /// The pieces did not add up to the manifest's hash, and were thrown away.
    Damaged,
    Refused(String),
}

impl Manifest {
    pub fn id(&self, secret: &Hash) -> UploadId {
        UploadId(*Hash::of("alibi upload", &(secret, self)).0.first_chunk().expect("a hash is longer than an id"))
    }

    pub fn pieces(&self) -> u64 {
        self.size.div_ceil(PIECE_BYTES)
    }

    /// Where in the file these pieces lie.
    pub fn span(&self, pieces: Range<u64>) -> Range<u64> {
        let offset = |index: u64| index.saturating_mul(PIECE_BYTES).min(self.size);
        offset(pieces.start)..offset(pieces.end)
    }
}

impl Ask {
    pub fn encode(&self) -> Vec<u8> {
        [MARK, &codec::encode(self)].concat()
    }

    /// `None` for an ordinary message.
    pub(crate) fn decode(body: &[u8]) -> Option<Result<Self, Malformed>> {
        let unversioned = &MARK[..MARK.len() - 1];
        body.starts_with(unversioned).then(|| codec::decode(body.strip_prefix(MARK).ok_or(Malformed)?))
    }
}

/// The length and SHA-256 of all that can be read.
pub fn measure(mut source: impl Read) -> io::Result<(u64, Hash)> {
    let (mut size, mut digest, mut buffer) = (0, Sha256::new(), vec![0; 1 << 18]);
    loop {
        match source.read(&mut buffer)? {
            0 => return Ok((size, Hash(digest.finalize().into()))),
            count => {
                digest.update(&buffer[..count]);
                size += count as u64;
            }
        }
    }
}
