//! A steady landmark's stamps: when each cell passed it, by its own raw clock.
//!
//! A forward stamp takes the place of the tag of the layer that the landmark has just removed. It is authenticated to
//! the endpoint, together with the cell's number, which the client makes the same in every layer. A backward stamp is
//! the note in the landmark's own layer.

use alibi_base::{Hash, Stamp};
use alibi_proof::MOST_RELAYS;
use aws_lc_rs::constant_time::verify_slices_are_equal;
use ring::hmac;
use tinyvec::ArrayVec;

use crate::channel::{NUMBER_BYTES, Seed, TAG_BYTES};
use crate::layer::CELL;
use crate::packet::Cell;
use crate::question::Questions;
use crate::shape::Shape;
use crate::timing::{Reading, has_slept, raw_us};

/// What the client gives one landmark, for one hop of one circuit.
pub type StampKey = [u8; 16];
/// When one cell passed each landmark, from the client on. The entry is a volunteer's.
pub type Stamps = ArrayVec<[Reading; MOST_RELAYS - 1]>;

/// The endpoint derives each landmark's key from the circuit's nonce, which no relay can read.
pub fn key(nonce: &Seed, depth: usize) -> StampKey {
    *Hash::of("alibi stamp key 1", &(nonce, depth as u8)).0.first_chunk().expect("a hash is longer")
}

/// One landmark's key on one circuit.
struct Seal(hmac::Key);

impl Seal {
    fn new(key: &StampKey) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, key))
    }

    /// The reading, and an HMAC in the remaining 96 bits.
    fn stamp(&self, number: [u8; NUMBER_BYTES], reading: Reading) -> [u8; TAG_BYTES] {
        let mac = hmac::sign(&self.0, [number, reading].as_flattened());
        let mut stamp = [0; TAG_BYTES];
        let (front, back) = stamp.split_at_mut(reading.len());
        front.copy_from_slice(&reading);
        back.copy_from_slice(&mac.as_ref()[..back.len()]);
        stamp
    }
}

/// A landmark's side of one circuit.
pub struct Stamper {
    seal: Seal,
    built: Stamp,
    pub questions: Questions,
}

impl Stamper {
    pub fn new(key: &StampKey, now: Stamp) -> Self {
        Self { seal: Seal::new(key), built: now, questions: Questions::default() }
    }

    /// `None` once the host has been suspended, since its raw clock stood still meanwhile.
    pub fn read(&self, now: Stamp) -> Option<Reading> {
        (!has_slept(now, self.built)).then_some((raw_us(now) as u32).to_be_bytes())
    }

    /// Stamps a forward cell whose layer at `depth` has just opened.
    pub fn stamp(&self, cell: &mut Cell, depth: usize, reading: Reading) {
        *CELL.tag(cell, depth) = self.seal.stamp(CELL.number(cell, depth), reading);
    }
}

/// The endpoint's side of one circuit: each landmark's depth and key.
pub struct Checker {
    depth: usize,
    seals: Box<[(usize, Seal)]>,
}

impl Checker {
    pub fn new(shape: Shape, nonce: &Seed) -> Self {
        let seals = shape.landmarks().map(|depth| (depth, Seal::new(&key(nonce, depth)))).collect();
        Self { depth: shape.relays(), seals }
    }

    /// The stamps on a cell whose innermost layer has opened, unless one is missing or was made for another cell.
    pub fn check(&self, cell: &mut Cell) -> Option<Stamps> {
        let (number, mut stamps) = (CELL.number(cell, self.depth), Stamps::default());
        for (depth, seal) in &self.seals {
            let found = CELL.tag(cell, *depth);
            let reading = *found.first_chunk()?;
            verify_slices_are_equal(found, &seal.stamp(number, reading)).ok()?;
            stamps.push(reading);
        }
        Some(stamps)
    }
}
