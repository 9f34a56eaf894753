//! The sender's half.

use std::collections::BTreeMap;

use alibi_base::planted::{Fault, planted};
use alibi_protocol::upload::frame;

use super::{Key, Piece, WINDOW_BYTES};

/// The most that a frame adds to its piece's bytes, without keys and for each key.
const HEAD_BYTES: usize = 20;
const KEY_BYTES: usize = 42;

/// Cuts bytes into pieces, and keeps each one's key and bytes until its verdict.
#[derive(Default)]
pub struct Sealer {
    /// What goes before the first frame, as it is.
    preamble: &'static [u8],
    /// The offset of the first byte that no piece has had.
    fresh: u64,
    /// These three are by offset.
    unjudged: BTreeMap<u64, (Key, Vec<u8>)>,
    proved: BTreeMap<u64, Key>,
    unproved: BTreeMap<u64, Vec<u8>>,
}

/// Stands for one piece, which gets one verdict.
#[derive(Debug)]
pub struct Ticket(u64);

impl Sealer {
    pub fn new(preamble: &'static [u8]) -> Self {
        Self { preamble, ..Self::default() }
    }

    /// The most that a frame would now take of this `room`, with so many new bytes waiting. It is 0 if none is called for.
    pub fn wanted(&self, unsent: usize, room: usize) -> usize {
        let bytes = self.unproved.values().next().map_or(unsent.min(self.window()), Vec::len);
        let size = self.preamble.len() + HEAD_BYTES + self.proved.len() * KEY_BYTES + bytes;
        // Each round trip costs a receipt, so keys that have no piece to ride on wait for the others.
        let are_keys_due = !self.proved.is_empty() && (self.unjudged.is_empty() || size >= room);
        if bytes > 0 || are_keys_due { size.min(room) } else { 0 }
    }

    /// Whether the next frame repeats the bytes of an Unproved piece. New bytes cannot make that one any longer.
    pub fn repeats(&self) -> bool {
        !self.unproved.is_empty()
    }

    /// Makes the next frame, which must travel alone in one round trip. It has a ticket unless it holds only keys.
    pub fn seal(&mut self, unsent: &mut Vec<u8>, room: usize) -> (Vec<u8>, Option<Ticket>) {
        let (preamble, again) = (std::mem::take(&mut self.preamble), self.unproved.pop_first());
        let room = room - preamble.len();
        // Keys would push the end of a repeated piece into a round trip of its own.
        let most_keys =
            room.saturating_sub(HEAD_BYTES + again.as_ref().map_or(0, |(_, bytes)| bytes.len())) / KEY_BYTES;
        let keys = std::iter::from_fn(|| self.proved.pop_first()).take(most_keys).collect();
        let offset = again.as_ref().map_or(self.fresh, |(offset, _)| *offset);
        let mut piece = Piece { keys, offset, sealed: Vec::new() };
        // The length of the bytes takes one more byte for each seven bits.
        let left = room - frame(&piece).len();
        let left = left - (left.max(1).ilog2() / 7) as usize;
        let plain = match again {
            Some((_, mut bytes)) => {
                if bytes.len() > left {
                    self.unproved.insert(offset + left as u64, bytes.split_off(left));
                }
                bytes
            }
            None => {
                let count = left.min(unsent.len()).min(self.window());
                self.fresh += count as u64;
                unsent.drain(..count).collect()
            }
        };
        let ticket = (!plain.is_empty()).then(|| {
            let mut key = Key::fresh();
            if planted(Fault::KeyReused) {
                *key.0 = alibi_base::Hash::of("planted", &offset).0;
            }
            piece.sealed.clone_from(&plain);
            key.apply(0, &mut piece.sealed);
            self.unjudged.insert(offset, (key, plain));
            Ticket(offset)
        });
        ([preamble, &frame(&piece)].concat(), ticket)
    }

    /// A piece that was sent more than once is not Proved.
    pub fn judge(&mut self, Ticket(offset): Ticket, is_proved: bool) {
        let (key, plain) = self.unjudged.remove(&offset).expect("a ticket is for a piece with no verdict");
        if is_proved || planted(Fault::KeyOfUnproved) {
            self.proved.insert(offset, key);
        } else {
            self.unproved.insert(offset, plain);
        }
    }

    /// The frames for some bytes, on a way that needs no proof.
    pub fn seal_openly(&mut self, bytes: &[u8]) -> Vec<u8> {
        let (mut unsent, mut frames) = (bytes.to_vec(), Vec::new());
        while self.wanted(unsent.len(), crate::PIECE_BYTES) > 0 {
            let (frame, ticket) = self.seal(&mut unsent, crate::PIECE_BYTES);
            frames.extend(frame);
            ticket.into_iter().for_each(|ticket| self.judge(ticket, true));
        }
        frames
    }

    /// Whether a key has left for every byte that it took.
    pub fn is_idle(&self) -> bool {
        self.first_unreadable() == self.fresh
    }

    fn first_unreadable(&self) -> u64 {
        let firsts = [self.unjudged.keys().next(), self.proved.keys().next(), self.unproved.keys().next()];
        *firsts.into_iter().flatten().min().unwrap_or(&self.fresh)
    }

    /// How many more new bytes the opener would hold.
    fn window(&self) -> usize {
        (self.first_unreadable() + WINDOW_BYTES - self.fresh) as usize
    }
}
