//! Cutting a request or reply into chunks, one a cell, and putting it together again.

use serde::{Deserialize, Serialize};

use crate::MAX_MESSAGE_BYTES;
use crate::shape::Shape;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk<'a> {
    pub index: u8,
    pub count: u8,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

impl<'a> Chunk<'a> {
    pub fn of(message: &'a [u8], index: u8, shape: Shape) -> Self {
        let bytes = message.chunks(shape.chunk_bytes()).nth(index.into()).unwrap_or_default();
        Self { index, count: chunk_count(message, shape), bytes }
    }

    fn is_well_formed(&self, shape: Shape) -> bool {
        let (whole, index, count) = (shape.chunk_bytes(), usize::from(self.index), usize::from(self.count));
        let least = if index + 1 == count { 0 } else { whole };
        index < count
            && count <= MAX_MESSAGE_BYTES.div_ceil(whole)
            && (least..=whole.min(MAX_MESSAGE_BYTES - index * whole)).contains(&self.bytes.len())
    }
}

/// An empty message takes one chunk too.
pub fn chunk_count(message: &[u8], shape: Shape) -> u8 {
    message.len().div_ceil(shape.chunk_bytes()).max(1) as u8
}

/// A set of one message's chunks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunks(u128);

impl Chunks {
    pub const EVERY: Self = Self(u128::MAX);

    pub fn all_of(message: &[u8], shape: Shape) -> Self {
        Self((1 << chunk_count(message, shape)) - 1)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn remove(&mut self, index: usize) {
        self.0 &= !(1 << index);
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn shared_with(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    pub fn pop_first(&mut self) -> Option<u8> {
        let first = (!self.is_empty()).then(|| self.0.trailing_zeros() as u8)?;
        self.0 &= self.0 - 1;
        Some(first)
    }
}

/// A message that is arriving. It takes room only for what has come, whatever a chunk says of its place.
#[derive(Default)]
pub struct Assembly {
    count: u8,
    received: Chunks,
    /// The chunks before the first that is missing.
    bytes: Vec<u8>,
    /// Those after it, the last first.
    early: Vec<(u8, Box<[u8]>)>,
}

impl Assembly {
    /// Whether the chunk was new, and fits those before it.
    #[must_use]
    pub fn add(&mut self, chunk: Chunk<'_>, shape: Shape) -> bool {
        let agrees = self.received.is_empty() || chunk.count == self.count;
        if !chunk.is_well_formed(shape) || !agrees || self.received.0 & (1 << chunk.index) != 0 {
            return false;
        }
        (self.count, self.received.0) = (chunk.count, self.received.0 | 1 << chunk.index);
        let missing = self.received.0.trailing_ones();
        if u32::from(chunk.index) > missing {
            let place = self.early.partition_point(|(index, _)| *index > chunk.index);
            self.early.insert(place, (chunk.index, chunk.bytes.into()));
        } else {
            self.bytes.extend_from_slice(chunk.bytes);
            while let Some((_, bytes)) = self.early.pop_if(|(index, _)| u32::from(*index) < missing) {
                self.bytes.extend_from_slice(&bytes);
            }
        }
        true
    }

    pub fn received(&self) -> Chunks {
        self.received
    }

    pub fn is_whole(&self) -> bool {
        !self.received.is_empty() && self.received.0.count_ones() == self.count.into()
    }

    pub fn buffered_bytes(&self) -> usize {
        self.bytes.capacity() + self.early.iter().map(|early| size_of_val(early) + early.1.len()).sum::<usize>()
    }

    /// Gives up the bytes, and goes on refusing the chunks that made them.
    pub fn take(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;
    use crate::CHUNK_BYTES;

    #[test]
    fn chunks_in_any_order_make_the_message_and_take_little_more_room_than_their_own() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let lengths = [0, 1, CHUNK_BYTES, 3 * CHUNK_BYTES + 7, MAX_MESSAGE_BYTES];
        for (shape, length) in Shape::all().flat_map(|shape| lengths.map(|length| (shape, length))) {
            let message = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let (mut order, mut assembly) = (Vec::from_iter(0..chunk_count(&message, shape)), Assembly::default());
            order.shuffle(&mut random);
            for (before, index) in order.into_iter().enumerate() {
                assert!(!assembly.is_whole() && assembly.add(Chunk::of(&message, index, shape), shape));
                assert!(assembly.buffered_bytes() <= 2 * (before + 1) * CHUNK_BYTES);
            }
            assert!(assembly.is_whole() && assembly.take() == message);
        }
    }
}
