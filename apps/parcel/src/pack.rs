//! Writing a parcel's body.

use std::io::{self, Read, Write};
use std::path::Path;
use std::time::SystemTime;

use alibi_base::{BadInput, Hash, Home, Identity, PublicKey, files};
use alibi_records::item::{Listed, Statement};
use alibi_records::receipts::ItemTag;
use sha2::{Digest, Sha256};

use crate::stages::writing_behind;
use crate::{Contents, MAX_FILES_BYTES, OwnKey, keys};

/// Seals one file, given its path in the parcel, the path to blame, and its bytes. It returns their number.
pub type Sealer<'a> = dyn FnMut(&str, &Path, &mut dyn Read) -> anyhow::Result<u64> + 'a;

/// A message and files.
pub trait Packable {
    /// Their sender's.
    fn home(&self) -> &Home;

    /// Hands over each file, and returns the message.
    fn feed(self, seal: &mut Sealer<'_>) -> anyhow::Result<String>;
}

/// Reads each file once, so what is listed is what was sealed, even of a file that is changing.
/// It refuses whatever holds the sender's key.
pub fn pack(
    sources: impl Packable,
    story: &str,
    sender: &Identity,
    out: impl Write + Send,
) -> anyhow::Result<Contents> {
    pack_without(Vec::new(), sources, story, sender, out)
}

/// The same, but it also refuses these spares of hers.
pub fn pack_without(
    spares: Vec<PublicKey>,
    sources: impl Packable,
    story: &str,
    sender: &Identity,
    mut out: impl Write + Send,
) -> anyhow::Result<Contents> {
    let (body_key, own_key) = (Identity::generate(), OwnKey::new(sender, sources.home()).and_spares(spares));
    let (message, listed) = writing_behind(&mut out, |sealed| {
        let mut body = keys::sealing(&[body_key.public()], sealed)?;
        let read = writing_behind(&mut body, |plain| read_all(sources, &own_key, plain))?;
        Ok(body.finish().map(|_| read)?)
    })?;
    out.flush()?;
    Ok(Contents {
        statement: Statement::new(sender, story.into(), ItemTag(rand::random()), &listed),
        listed,
        message,
        written_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        body_key: body_key.seed(),
    })
}

/// Writes the files' bytes one after another, and returns the message and the list.
fn read_all(sources: impl Packable, own_key: &OwnKey, out: &mut impl Write) -> anyhow::Result<(String, Vec<Listed>)> {
    let (mut listed, mut room, mut buffer) = (Vec::new(), MAX_FILES_BYTES, vec![0; BUFFER_BYTES]);
    let message = sources.feed(&mut |path, source, file| {
        let blame = |why| anyhow::Error::from(files::blame(source, why));
        let mut file = own_key.guard(file.take(room + 1));
        let (size, sha256) = copy(|buffer| file.read(buffer).map_err(blame), out, &mut buffer)?;
        room = room.checked_sub(size).ok_or_else(too_large)?;
        listed.push(Listed { path: path.into(), size, sha256 });
        Ok(size)
    })?;
    own_key.check_message(message.as_bytes())?;
    listed.insert(0, Contents::list_message(&message));
    Ok((message, listed))
}

pub(crate) fn too_large() -> BadInput {
    BadInput(format!("the files of one item hold at most {MAX_FILES_BYTES} bytes; send them as several"))
}

/// One of age's chunks.
pub(crate) const BUFFER_BYTES: usize = 1 << 16;

/// Returns the length and SHA-256 of what it copied.
pub(crate) fn copy<E: From<io::Error>>(
    mut read: impl FnMut(&mut [u8]) -> Result<usize, E>,
    out: &mut impl Write,
    buffer: &mut [u8],
) -> Result<(u64, Hash), E> {
    let (mut size, mut digest) = (0, Sha256::new());
    loop {
        let count = read(buffer)?;
        if count == 0 {
            return Ok((size, Hash(digest.finalize().into())));
        }
        digest.update(&buffer[..count]);
        out.write_all(&buffer[..count])?;
        size += count as u64;
    }
}
