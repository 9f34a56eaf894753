//! A steady landmark's stamps: when each cell passed it, by its own raw clock.
//!
//! A forward stamp takes the place of the tag of the layer that the landmark has just removed. It is authenticated to
//! the endpoint, together with the cell's number, which the client makes the same in every layer. A backward stamp is
//! the note in the landmark's own layer.

use alibi_base::Stamp;
use aws_lc_rs::constant_time::verify_slices_are_equal;
use ring::hmac;

use crate::RELAYS;
use crate::channel::{NUMBER_BYTES, TAG_BYTES};
use crate::layer::CELL;
use crate::packet::Cell;

/// The hops that can stamp: all relays but the entry, which is a volunteer's.
pub const STAMPERS: usize = RELAYS - 1;

/// What the client gives one landmark and the endpoint, for one circuit.
pub type StampKey = [u8; 16];
/// A landmark's clock in microseconds. It wraps after 71 minutes, which the client's own clock would show.
pub type Reading = [u8; 4];
/// When one cell passed the middle and the exit. Zero for a hop that does not stamp.
pub type Stamps = [u32; STAMPERS];

/// One landmark's key on one circuit.
pub struct Seal(hmac::Key);

impl Seal {
    pub fn new(key: &StampKey) -> Self {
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
}

impl Stamper {
    pub fn new(key: &StampKey, now: Stamp) -> Self {
        Self { seal: Seal::new(key), built: now }
    }

    /// `None` once the host has been suspended, since its raw clock stood still meanwhile.
    pub fn read(&self, now: Stamp) -> Option<Reading> {
        (!now.slept_since(self.built)).then_some(((now.raw_ns / 1000) as u32).to_be_bytes())
    }

    /// Stamps a forward cell whose layer at `depth` has just opened.
    pub fn stamp(&self, cell: &mut Cell, depth: usize, reading: Reading) {
        *CELL.tag(cell, depth) = self.seal.stamp(CELL.number(cell, depth), reading);
    }
}

/// The stamps on a cell whose innermost layer has opened, unless one is missing or was made for another cell.
pub fn check(seals: &[Option<Seal>; STAMPERS], cell: &mut Cell) -> Option<Stamps> {
    let (number, mut stamps) = (CELL.number(cell, RELAYS), Stamps::default());
    for (index, seal) in seals.iter().enumerate() {
        let Some(seal) = seal else { continue };
        let found = CELL.tag(cell, index + 1);
        let reading = *found.first_chunk()?;
        verify_slices_are_equal(found, &seal.stamp(number, reading)).ok()?;
        stamps[index] = u32::from_be_bytes(reading);
    }
    Some(stamps)
}
