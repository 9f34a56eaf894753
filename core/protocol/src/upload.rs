//! What a file's sender and the inbox say. An upload's connection starts with [`MARK`], and then carries asks one
//! way, in pieces that each have a key, and their answers, in order, the other. No answer shows the file's contents or name.
//! An ask may be repeated at any time, on any connection.

use std::io::{self, Read};
use std::ops::Range;

use alibi_base::{Hash, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::io::{AsyncRead, AsyncReadExt};

pub const MAX_FILE_BYTES: u64 = 8_000_000_000;
/// A file's name has at most 255 bytes, and each that is not UTF-8 is sent as a character of three.
pub const MAX_NAME_BYTES: usize = 3 * 255;
/// What the inbox writes, and marks as held, at a time.
pub const PIECE_BYTES: u64 = 32_640;
/// No text starts with these bytes. The last is the protocol's version.
pub const MARK: &[u8] = b"\0\xffalibi-upload\0\x04";
/// How the name of a stored file begins.
pub const FILE_PREFIX: &str = "file-";
const SHOWN_NAME_BYTES: usize = 160;
pub const MAX_FRAME_BYTES: u32 = 1 << 16;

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
    /// It has every piece, and has read this many bytes to check the hash.
    Checking(u64),
    /// The file is in a majority of the stores with the manifest's hash, in this folder of the inbox.
    Stored(String),
    /// The pieces did not add up to the manifest's hash, and were thrown away.
    Damaged,
    Refused(String),
}

impl Manifest {
    pub fn id(&self, secret: &Hash) -> UploadId {
        UploadId(*Hash::of("alibi upload", &(secret, self)).0.first_chunk().expect("a hash is longer than an id"))
    }

    /// Where the file lies, once it is stored in this folder.
    pub fn path_in(&self, folder: &str) -> String {
        format!("{folder}/{}", file_name(&self.name))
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

/// A name that still tells an editor what the file is, and that no shell or file system reads as anything else.
pub fn file_name(sent: &str) -> String {
    let tame: String = sent.chars().map(|c| if c.is_alphanumeric() || "._-".contains(c) { c } else { '_' }).collect();
    // A long name keeps its end, which has the extension.
    format!("{FILE_PREFIX}{}", &tame[tame.ceil_char_boundary(tame.len().saturating_sub(SHOWN_NAME_BYTES))..])
}

/// An ask or an answer, after its length.
pub fn frame(value: &impl Serialize) -> Vec<u8> {
    let bytes = wire::write(value);
    [&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()
}

/// Reads what [`frame`] made. Anything else is `InvalidData`.
pub async fn read_frame<T: DeserializeOwned>(source: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let length = Some(source.read_u32().await?).filter(|length| *length <= MAX_FRAME_BYTES);
    let mut bytes = vec![0; length.ok_or(io::ErrorKind::InvalidData)? as usize];
    source.read_exact(&mut bytes).await?;
    wire::read(&bytes).or(Err(io::ErrorKind::InvalidData.into()))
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
