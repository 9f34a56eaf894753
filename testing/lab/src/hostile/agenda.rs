//! What a hostile relay means to send, and when.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use alibi_base::Stamp;
use alibi_earth::{EXTRA_COPY, TAG_BITS};
use alibi_onion::relay::Passing;
use alibi_onion::{Direction, LinkId, Outgoing, Purpose};
use alibi_relay::Controls;

/// The part of a tag that names a round trip. The rest is the Earth's.
pub const TRIP_MASK: u64 = (1 << TAG_BITS) - 1;

/// A cell's inner layers, to be sealed for a neighbour.
#[derive(Clone)]
pub struct Cell {
    pub circuit: LinkId,
    pub direction: Direction,
    pub tag: u64,
    pub layers: Vec<u8>,
}

impl Cell {
    /// The cell itself, whose way still counts as its round trip's.
    pub fn taken(cell: &Passing<'_>) -> Self {
        let Passing { circuit, direction, tag, .. } = *cell;
        Self { circuit, direction, tag, layers: cell.layers.to_vec() }
    }

    /// An extra copy, whose way counts only if it is the first to reach the far end.
    pub fn copied(cell: &Passing<'_>) -> Self {
        Self { tag: cell.tag | EXTRA_COPY, ..Self::taken(cell) }
    }
}

enum Deed {
    Inject(Cell),
    Send { to: SocketAddr, bytes: Vec<u8>, tag: u64, purpose: Purpose },
}

#[derive(Default)]
pub struct Agenda {
    deeds: BTreeMap<(Stamp, u64), Deed>,
    count: u64,
}

impl Agenda {
    pub fn inject(&mut self, at: Stamp, cell: Cell) {
        self.add(at, Deed::Inject(cell));
    }

    pub fn send(&mut self, at: Stamp, Outgoing { to, bytes, tag, purpose }: Outgoing<'_>) {
        self.add(at, Deed::Send { to, bytes: bytes.to_vec(), tag, purpose });
    }

    fn add(&mut self, at: Stamp, deed: Deed) {
        self.count += 1;
        self.deeds.insert((at, self.count), deed);
    }

    pub fn deadline(&self) -> Option<Stamp> {
        self.deeds.first_key_value().map(|((at, _), _)| *at)
    }

    pub fn carry_out(&mut self, now: Stamp, controls: &mut Controls<'_>) {
        while let Some(due) = self.deeds.first_entry().filter(|first| first.key().0 <= now) {
            match due.remove() {
                Deed::Send { to, bytes, tag, purpose } => controls.send(Outgoing { to, bytes: &bytes, tag, purpose }),
                Deed::Inject(Cell { circuit, direction, tag, mut layers }) => {
                    // The relay knows its own depth on the circuit.
                    controls.inject(Passing { circuit, depth: 0, direction, tag, layers: &mut layers });
                }
            }
        }
    }
}
