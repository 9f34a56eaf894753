//! A parcel at a bureau, read as if it were a file.

use std::collections::BTreeMap;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;

use alibi_protocol::mail::{Answer, Ask, Held, SPAN_BYTES};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::Unreached;
use crate::bureau::Bureau;

const SPANS_AHEAD: u64 = 8;

/// It blocks, and so is for a thread outside the runtime's own.
pub struct Remote {
    bureau: Arc<Bureau>,
    held: Held,
    /// Reading fails once this file has appeared.
    until: Option<PathBuf>,
    runtime: Handle,
    position: u64,
    /// The span that was last read from, after its number.
    in_hand: Option<(u64, Vec<u8>)>,
    coming: BTreeMap<u64, JoinHandle<Result<Answer, Unreached>>>,
}

impl Remote {
    pub fn new(bureau: Arc<Bureau>, held: Held, until: Option<PathBuf>) -> Self {
        Self { bureau, held, until, runtime: Handle::current(), position: 0, in_hand: None, coming: BTreeMap::new() }
    }

    fn fetch(&mut self, number: u64) -> io::Result<Vec<u8>> {
        if self.until.as_ref().is_some_and(|path| path.exists()) {
            return Err(io::Error::other("another fetch has written it"));
        }
        for next in number..self.held.size.div_ceil(SPAN_BYTES).min(number + SPANS_AHEAD) {
            let (bureau, Held { label, file, .. }) = (self.bureau.clone(), self.held);
            let ask = Ask::ReadItem { story: label.shelf, file, offset: next * SPAN_BYTES };
            self.coming.entry(next).or_insert_with(|| self.runtime.spawn(async move { bureau.ask(ask).await }));
        }
        let coming = self.coming.remove(&number).expect("the position is within the parcel");
        match self.runtime.block_on(coming)?.map_err(io::Error::other)? {
            Answer::Bytes(bytes) if bytes.len() as u64 == SPAN_BYTES.min(self.held.size - number * SPAN_BYTES) => {
                Ok(bytes)
            }
            other => Err(io::Error::other(other.into_failure())),
        }
    }
}

impl Read for Remote {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position >= self.held.size {
            return Ok(0);
        }
        let number = self.position / SPAN_BYTES;
        let bytes = match self.in_hand.take() {
            Some((held, bytes)) if held == number => bytes,
            _ => self.fetch(number)?,
        };
        let count = (&bytes[(self.position % SPAN_BYTES) as usize..]).read(buffer)?;
        (self.position, self.in_hand) = (self.position + count as u64, Some((number, bytes)));
        Ok(count)
    }
}

impl Seek for Remote {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(step) => self.held.size.checked_add_signed(step),
            SeekFrom::Current(step) => self.position.checked_add_signed(step),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.coming.values().for_each(JoinHandle::abort);
    }
}
