//! A share of one batch of cells, which another thread can carry.
//!
//! A lot owns the circuits of its cells until the relay takes them back. So no two threads ever hold one circuit's keys
//! and numbers, and a circuit's cells keep their order.

use std::collections::hash_map::Entry;

use alibi_base::{Stamp, prefetch};
use foldhash::HashMap;

use super::circuit::{Circuit, Context, Fate};
use super::{Host, Relay};
use crate::packet::Cell;
use crate::{CELL_BYTES, Direction, Incoming, LinkId};

/// `T` is what the caller wants to remember of each cell.
pub struct Lot<'a, T> {
    places: HashMap<LinkId, usize>,
    circuits: Vec<(LinkId, Box<Circuit>, Fate)>,
    cells: Vec<Dealt<'a, T>>,
    /// How many circuits the relay has in all.
    beside: usize,
}

struct Dealt<'a, T> {
    place: usize,
    direction: Direction,
    cell: &'a mut Cell,
    tag: u64,
    note: T,
}

impl Relay {
    /// Empty lots, each with room for so many cells.
    pub fn lots<'a, T>(&self, count: usize, room: usize) -> Vec<Lot<'a, T>> {
        let lot = |_| Lot {
            places: HashMap::with_capacity_and_hasher(room, Default::default()),
            circuits: Vec::with_capacity(room),
            cells: Vec::with_capacity(room),
            beside: self.circuits.len(),
        };
        (0..count).map(lot).collect()
    }

    /// Puts a built circuit's cell in its lot. Any other datagram comes back, for [`Self::receive`] once the lots are back too.
    pub fn deal<'a, T>(&mut self, lots: &mut [Lot<'a, T>], packet: Incoming<'a>, note: T) -> Option<Incoming<'a>> {
        let Some((id, direction)) = self.addressee(packet.bytes).filter(|_| packet.bytes.len() == CELL_BYTES) else {
            return Some(packet);
        };
        let lot = &mut lots[id.0 as usize % lots.len()];
        let place = match lot.places.entry(id) {
            Entry::Occupied(place) => *place.get(),
            Entry::Vacant(place) => {
                match self.circuits.entry(id) {
                    Entry::Occupied(it) if !it.get().awaits_created() => {
                        lot.circuits.push((id, it.remove(), Fate::Lives))
                    }
                    _ => return Some(packet),
                }
                *place.insert(lot.circuits.len() - 1)
            }
        };
        let cell = packet.bytes.try_into().expect("its length was checked");
        lot.cells.push(Dealt { place, direction, cell, tag: packet.tag, note });
        None
    }

    pub fn take_back<T>(&mut self, lot: Lot<'_, T>) {
        for (id, circuit, fate) in lot.circuits {
            self.circuits.insert(id, circuit);
            if fate == Fate::Ends {
                self.remove(id);
            }
        }
    }
}

impl<T> Lot<'_, T> {
    /// Handles the cells as [`Relay::receive`] would. `begin` is given each one's note first.
    pub fn carry<H: Host>(&mut self, now: Stamp, host: &mut H, begin: impl Fn(&mut H, T)) {
        let mut cells = self.cells.drain(..).peekable();
        while let Some(Dealt { place, direction, cell, tag, note }) = cells.next() {
            if let Some(next) = cells.peek() {
                prefetch::<Circuit>(&self.circuits[next.place].1);
            }
            if let (_, circuit, fate @ Fate::Lives) = &mut self.circuits[place] {
                begin(host, note);
                let cx = &mut Context { now, circuits: self.beside, host };
                *fate = circuit.receive(cx, direction, cell, tag).unwrap_or(Fate::Lives);
            }
        }
    }
}
