//! Authenticated encryption between two parties, in place, over a medium that loses, reorders and replays.
//!
//! A sealed span is a 4-byte number, the ciphertext and a 16-byte tag. The nonce is the direction and the number.
//! A sender counts for itself and never takes a number from a peer, so no input can make it use a nonce twice.

// Not AWS-LC's AES-GCM: ring's keys lie inline and its code is smaller, which counts with a thousand keys in use.
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::Direction;

pub const NUMBER_BYTES: usize = 4;
pub const TAG_BYTES: usize = 16;

pub type Secret = [u8; 32];
/// A random value in a create, from which keys are derived. A create has no room for longer ones.
pub type Seed = [u8; 16];

/// One party's side of a link or of an onion layer.
pub struct Channel {
    key: LessSafeKey,
    sends: Direction,
    sent: u32,
    seen: ReplayWindow,
}

impl Channel {
    pub fn new(secret: &Secret, sends: Direction) -> Self {
        Self { key: aes_gcm(secret), sends, sent: 0, seen: ReplayWindow::default() }
    }

    pub fn sends(&self) -> Direction {
        self.sends
    }

    /// Skips numbers, so that the next span gets the same one as the other channel's next.
    pub fn catch_up(&mut self, other: &Self) {
        self.sent = self.sent.max(other.sent);
    }

    /// The highest number of a span that has opened, and how many have.
    pub fn arrivals(&self) -> (u32, u32) {
        (self.seen.highest, self.seen.marked)
    }

    /// Seals a span whose plaintext is in place. `None` means that the channel has used up its numbers.
    #[must_use]
    pub fn seal(&mut self, clear: &[u8], span: &mut [u8]) -> Option<()> {
        self.sent = self.sent.checked_add(1).filter(|sent| *sent < u32::MAX)?;
        self.seal_as(self.sent, clear, span)
    }

    /// Seals under a number that [`Self::seal`] never uses. Every channel with this key must give it the same bytes.
    #[must_use]
    pub fn seal_fixed(&self, clear: &[u8], span: &mut [u8]) -> Option<()> {
        self.seal_as(u32::MAX, clear, span)
    }

    fn seal_as(&self, sent: u32, clear: &[u8], span: &mut [u8]) -> Option<()> {
        let (number, text, tag) = parts(span);
        *number = sent.to_be_bytes();
        let made = self.key.seal_in_place_separate_tag(nonce(self.sends, *number), Aad::from(clear), text).ok()?;
        tag.copy_from_slice(made.as_ref());
        Some(())
    }

    /// Opens a span that is authentic and new. Any other leaves the channel as it was.
    #[must_use]
    pub fn open<'a>(&mut self, clear: &[u8], span: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let (number, text, tag) = parts(span);
        let (nonce, number) = (nonce(self.sends.reversed(), *number), u32::from_be_bytes(*number));
        self.seen.is_new(number).then_some(())?;
        let text = self.key.open_in_place_separate_tag(nonce, Aad::from(clear), (*tag).into(), text, 0..).ok()?;
        self.seen.mark(number);
        Some(text)
    }
}

pub fn aes_gcm(secret: &Secret) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, secret).expect("the key has the cipher's length"))
}

/// Where a span's plaintext lies.
pub fn plaintext(span: &mut [u8]) -> &mut [u8] {
    parts(span).1
}

fn parts(span: &mut [u8]) -> (&mut [u8; NUMBER_BYTES], &mut [u8], &mut [u8; TAG_BYTES]) {
    let (number, rest) = span.split_first_chunk_mut().expect("spans are fixed parts of a whole cell");
    let (text, tag) = rest.split_last_chunk_mut().expect("spans are fixed parts of a whole cell");
    (number, text, tag)
}

fn nonce(direction: Direction, number: [u8; NUMBER_BYTES]) -> Nonce {
    let mut nonce = [0; 12];
    nonce[0] = direction as u8;
    nonce[12 - NUMBER_BYTES..].copy_from_slice(&number);
    Nonce::assume_unique_for_key(nonce)
}

const WORDS: u32 = 8;

/// The numbers seen lately, as a ring of bits. One that is too old to be remembered counts as seen.
#[derive(Default)]
struct ReplayWindow {
    newest_word: u32,
    highest: u32,
    marked: u32,
    bits: [u64; WORDS as usize],
}

impl ReplayWindow {
    fn is_new(&self, number: u32) -> bool {
        let word = number / 64;
        match self.newest_word.checked_sub(word) {
            None => true,
            Some(age) => age < WORDS && self.bits[(word % WORDS) as usize] & (1 << (number % 64)) == 0,
        }
    }

    fn mark(&mut self, number: u32) {
        let word = number / 64;
        for entered in (self.newest_word + 1..=word).take(WORDS as usize) {
            self.bits[(entered % WORDS) as usize] = 0;
        }
        (self.newest_word, self.highest) = (self.newest_word.max(word), self.highest.max(number));
        self.marked += 1;
        self.bits[(word % WORDS) as usize] |= 1 << (number % 64);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_window_passes_no_number_twice_and_every_recent_one_once() {
        let (mut rng, mut window) = (StdRng::seed_from_u64(1), ReplayWindow::default());
        let (mut seen, mut newest) = (std::collections::HashSet::new(), 1000u32);
        for _ in 0..200_000 {
            let leap = if rng.random_ratio(1, 500) { 2000 } else { 8 };
            let number = newest + rng.random_range(0..600 + leap) - 600;
            if window.is_new(number) {
                assert!(seen.insert(number), "{number} passed twice");
                window.mark(number);
                newest = newest.max(number);
            } else {
                assert!(seen.contains(&number) || newest - number > 64 * (WORDS - 1), "{number} was refused");
            }
        }
    }

    #[test]
    fn a_span_cannot_be_reflected_and_numbers_never_wrap() {
        let mut near = Channel::new(&[7; 32], Direction::Forward);
        let mut span = [0; 40];
        near.sent = u32::MAX - 2;
        near.seal(&[], &mut span).unwrap();
        assert!(near.open(&[], &mut span.clone()).is_none());
        assert!(Channel::new(&[7; 32], Direction::Backward).open(&[], &mut span).is_some());
        assert!(near.seal(&[], &mut span).is_none());
    }
}
