//! Reading an upload's asks out of the pieces in which they come, each under a key that follows it.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use alibi_protocol::upload::{Ask, read_frame};
use alibi_stream::keyed::{Opener, Piece};

/// While all uploads together hold more than this, one that holds over [`SHARE_BYTES`] is cut off, and resumes.
const MOST_BYTES: usize = 256 << 20;
const SHARE_BYTES: usize = 512 << 10;

/// The bytes that all uploads hold of pieces that cannot be read yet.
#[derive(Clone, Default)]
pub struct Unread(Arc<AtomicUsize>);

/// One connection's.
pub struct Asks {
    opener: Opener,
    all: Unread,
    readable: Vec<u8>,
    /// How much of that was asks that have been taken.
    taken: usize,
}

impl Asks {
    pub fn new(all: Unread) -> Self {
        Self { opener: Opener::default(), all, readable: Vec::new(), taken: 0 }
    }

    pub fn add(&mut self, piece: Piece) -> io::Result<()> {
        self.all.0.fetch_sub(self.opener.held_bytes(), Relaxed);
        let (readable, held) = (self.opener.take(piece), self.opener.held_bytes());
        if self.all.0.fetch_add(held, Relaxed) + held > MOST_BYTES && held > SHARE_BYTES {
            return Err(ErrorKind::OutOfMemory.into());
        }
        self.readable.extend(readable.ok_or(ErrorKind::InvalidData)?);
        Ok(())
    }

    /// `None` if it takes another piece. It never waits.
    pub async fn next(&mut self) -> io::Result<Option<Ask>> {
        let mut rest = &self.readable[self.taken..];
        match read_frame(&mut rest).await {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                // This also gives back the room that a whole window may have taken.
                self.readable = self.readable[std::mem::take(&mut self.taken)..].to_vec();
                Ok(None)
            }
            ask => {
                self.taken = self.readable.len() - rest.len();
                ask.map(Some)
            }
        }
    }
}

impl Drop for Asks {
    fn drop(&mut self) {
        self.all.0.fetch_sub(self.opener.held_bytes(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use alibi_stream::PIECE_BYTES;
    use alibi_stream::keyed::Sealer;

    use super::*;

    /// Sends up to so many bytes, and no key. Returns the connection, unless it was cut off.
    fn withhold(all: &Unread, bytes: usize) -> Option<Asks> {
        let (mut asks, mut sealer) = (Asks::new(all.clone()), Sealer::default());
        for _ in 0..bytes / PIECE_BYTES {
            let (frame, _) = sealer.seal(&mut vec![0; PIECE_BYTES], PIECE_BYTES);
            asks.add(alibi_base::codec::decode(&frame[4..]).unwrap()).ok()?;
        }
        Some(asks)
    }

    #[test]
    fn senders_who_withhold_their_keys_fill_only_so_much_memory_and_leave_another_her_share() {
        let all = Unread::default();
        let greedy = Vec::from_iter((0..100).map_while(|_| withhold(&all, 16_000_000)));
        let modest = Vec::from_iter((0..100).map_while(|_| withhold(&all, 2 * SHARE_BYTES)));
        assert!(greedy.len() == 16 && modest.len() < 100 && all.0.load(Relaxed) <= MOST_BYTES);
        assert!(Vec::from_iter((0..4).map(|_| withhold(&all, SHARE_BYTES))).iter().all(Option::is_some));
        drop((greedy, modest));
        assert_eq!(all.0.load(Relaxed), 0);
    }
}
