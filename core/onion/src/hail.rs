//! How a relay learns that a node is at an address, before it sends there any byte that a client chose.
//!
//! A hail is a blank forward cell of a circuit that does not exist. Every node rejects that, and its reject shows the
//! cell's random id, which only the receiver has seen.

use crate::packet::{Cell, HEADER_BYTES, Kind, write_header};
use crate::{CELL_BYTES, LinkId};

pub fn hail(id: LinkId) -> Cell {
    let mut cell = [0; CELL_BYTES];
    write_header(&mut cell, Kind::Forward, id);
    cell
}

pub fn is_hail(cell: &Cell) -> bool {
    cell[HEADER_BYTES..].iter().all(|byte| *byte == 0)
}
