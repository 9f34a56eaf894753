//! Opening a parcel, which may be anybody's work.

use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};

use age::DecryptError;
use alibi_base::system::{create_private, create_private_folder};
use alibi_base::{Hash, Identity};
use alibi_protocol::mail::lock::{TRAILER_BYTES, cover_by, lock_of};

use crate::cover::MARK;
use crate::pack::{BUFFER_BYTES, copy};
use crate::placing::Placer;
use crate::{Cover, CoverKey, Draft, Heading, MESSAGE, keys};

type ReadInto<'a> = dyn FnMut(&mut dyn Write) -> Result<(), Unopened> + 'a;

#[derive(Debug, thiserror::Error)]
pub enum Unopened {
    #[error("it was not sealed to this key")]
    NotYours,
    #[error("it is damaged, or is not a sealed item")]
    Damaged,
    #[error("its signatures do not show that it is what it says")]
    Forged,
    #[error("it has a file name that is not safe, is past a limit, or does not hold what it lists")]
    Malformed,
    /// Its source failed, or the folder that it is unpacked into.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A parcel whose cover is signed by its sender, is addressed or handed over to the one who opened it, and has only safe names.
pub struct Parcel<R> {
    cover: Cover,
    source: R,
    body_bytes: u64,
}

impl<R: Read + Seek> Parcel<R> {
    /// Reads only the cover. The source's own errors must not be `InvalidData` or `UnexpectedEof`, which age gives for damage.
    pub fn open(source: R, recipient: &Identity) -> Result<Self, Unopened> {
        Self::open_with(source, recipient, &[])
    }

    /// The same for one who was `handed` these sealed keys, any of which may be to it.
    pub fn open_with(mut source: R, holder: &Identity, handed: &[Vec<u8>]) -> Result<Self, Unopened> {
        let ((body_bytes, sealed), mut opened) = (sealed_cover(&mut source)?, Vec::new());
        let key = CoverKey::of(lock_of(&sealed).ok_or(Unopened::Damaged)?, holder, handed)?;
        keys::opening(&key, &sealed[..])?.read_to_end(&mut opened).map_err(unread)?;
        let cover = Cover::check(&opened)?;
        // An item is addressed to a story, whoever edits that by now.
        let is_hers = matches!(cover.heading, Heading::Item(_)) || cover.recipients.contains(&holder.public());
        is_hers.then_some(Self { cover, source, body_bytes }).ok_or(Unopened::Forged)
    }

    /// This cover on the body that another source starts with, as its sender has them.
    pub fn on_body<B>(self, source: B, body_bytes: u64) -> Parcel<B> {
        Parcel { cover: self.cover, source, body_bytes }
    }

    pub fn cover(&self) -> &Cover {
        &self.cover
    }

    pub fn into_cover(self) -> Cover {
        self.cover
    }

    /// Writes `message.txt` and `files/`, and checks each file's hash. After an error the draft must be dropped.
    ///
    /// Every entry is made anew and none is a link, so nothing can be written outside the draft.
    pub fn unpack(&mut self, draft: &Draft) -> Result<(), Unopened> {
        let contents = &self.cover.contents;
        create_private(draft.path().join(MESSAGE))?.write_all(contents.message.as_bytes())?;
        let folders = Vec::from_iter(contents.folders().ok_or(Unopened::Malformed)?.into_iter().map(str::to_owned));
        let listed = folders.iter().chain(contents.files().iter().map(|file| &file.path));
        let mut placer = Placer::new(draft.path(), listed.cloned());
        for folder in &folders {
            placer.make(folder, create_private_folder)?;
        }
        self.read_body(|path, read| read(&mut placer.make(path, create_private)?))?;
        Ok(placer.finish()?)
    }

    /// The same checks, with nothing written.
    pub fn check(&mut self) -> Result<(), Unopened> {
        self.read_body(|_, read| read(&mut io::sink()))
    }

    /// The same, but the file of this path is written to `out`.
    pub fn write_file(&mut self, wanted: &str, out: &mut impl Write) -> Result<(), Unopened> {
        self.read_body(|path, read| if path == wanted { read(out) } else { read(&mut io::sink()) })
    }

    /// The same, but all are written to `out`, one after another.
    pub fn write_files(&mut self, out: &mut impl Write) -> Result<(), Unopened> {
        self.read_body(|_, read| read(out))
    }

    /// Gives `each` every file's path, and a function that it must call to have that file read.
    fn read_body(
        &mut self,
        mut each: impl FnMut(&str, &mut ReadInto<'_>) -> Result<(), Unopened>,
    ) -> Result<(), Unopened> {
        let contents = &self.cover.contents;
        self.source.rewind()?;
        let sealed = BufReader::with_capacity(BUFFER_BYTES, (&mut self.source).take(self.body_bytes));
        let mut body = match keys::opening(&keys::secret(&Identity::from_seed(contents.body_key)), sealed) {
            Err(DecryptError::NoMatchingKeys) => return Err(Unopened::Damaged),
            opened => opened?,
        };
        let mut buffer = vec![0; BUFFER_BYTES];
        for file in contents.files() {
            let mut bytes = (&mut body).take(file.size);
            each(&file.path, &mut |mut out| {
                let found = copy(|buffer| bytes.read(buffer).map_err(unread), &mut out, &mut buffer)?;
                if found == (file.size, file.sha256) { Ok(()) } else { Err(Unopened::Malformed) }
            })?;
        }
        if body.read(&mut buffer).map_err(unread)? == 0 { Ok(()) } else { Err(Unopened::Malformed) }
    }
}

/// The lock of a parcel. It takes no key.
pub fn lock_in(mut source: impl Read + Seek) -> Result<Vec<u8>, Unopened> {
    Ok(lock_of(&sealed_cover(&mut source)?.1).ok_or(Unopened::Damaged)?.to_vec())
}

/// After the length of the body.
fn sealed_cover(source: &mut (impl Read + Seek)) -> Result<(u64, Vec<u8>), Unopened> {
    let (size, mut trailer) = (source.seek(SeekFrom::End(0))?, [0; TRAILER_BYTES]);
    source.seek(SeekFrom::Start(size.checked_sub(TRAILER_BYTES as u64).ok_or(Unopened::Damaged)?))?;
    source.read_exact(&mut trailer).map_err(unread)?;
    let (place, hash) = cover_by(&trailer, size).filter(|_| trailer.ends_with(MARK)).ok_or(Unopened::Damaged)?;
    let mut sealed = vec![0; (place.end - place.start) as usize];
    source.seek(SeekFrom::Start(place.start))?;
    source.read_exact(&mut sealed).map_err(unread)?;
    (Hash::of_parts(&[&sealed]) == hash).then_some((place.start, sealed)).ok_or(Unopened::Damaged)
}

fn unread(error: io::Error) -> Unopened {
    match error.kind() {
        ErrorKind::InvalidData | ErrorKind::UnexpectedEof => Unopened::Damaged,
        _ => error.into(),
    }
}

impl From<DecryptError> for Unopened {
    fn from(error: DecryptError) -> Self {
        match error {
            DecryptError::NoMatchingKeys => Self::NotYours,
            DecryptError::Io(error) => unread(error),
            _ => Self::Damaged,
        }
    }
}
