//! A queue of bytes that never moves more than a piece at once.
//!
//! The endpoint's timed threads wait for a stream's lock, so nothing under it may copy or grow a whole window.

use std::collections::VecDeque;
use std::ops::Range;

use crate::PIECE_BYTES;

#[derive(Default)]
pub struct Queue {
    chunks: VecDeque<Vec<u8>>,
    /// How much of the first chunk was discarded.
    skipped: usize,
    len: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, bytes: Vec<u8>) {
        self.len += bytes.len();
        match self.chunks.back_mut() {
            // Otherwise single bytes would each cost an allocation.
            Some(last) if last.len() + bytes.len() <= PIECE_BYTES => last.extend(bytes),
            _ => self.chunks.extend((!bytes.is_empty()).then_some(bytes)),
        }
    }

    /// Some of the first bytes; empty only if the queue is.
    pub fn front(&self) -> &[u8] {
        self.chunks.front().map_or(&[], |first| &first[self.skipped..])
    }

    pub fn discard(&mut self, count: usize) {
        (self.len, self.skipped) = (self.len - count, self.skipped + count);
        while let Some(first) = self.chunks.pop_front_if(|first| first.len() <= self.skipped) {
            self.skipped -= first.len();
        }
    }

    pub fn copy(&self, range: Range<usize>) -> Vec<u8> {
        let (mut bytes, mut skip) = (Vec::with_capacity(range.len()), self.skipped + range.start);
        for chunk in &self.chunks {
            if bytes.len() == range.len() {
                break;
            }
            let rest = &chunk[skip.min(chunk.len())..];
            bytes.extend(&rest[..rest.len().min(range.len() - bytes.len())]);
            skip = skip.saturating_sub(chunk.len());
        }
        bytes
    }
}
