//! Early cells, which follow a create without waiting for its answer. They carry control messages and nothing else.
//!
//! ```text
//! kind, link id | each relay: note | endpoint: frames
//! ```
//!
//! No handshake has finished yet, so each layer's key comes from the create, and has no forward secrecy. Each early cell
//! lets one backward cell pass before the client has shown that she receives at her address.

use std::collections::VecDeque;

use alibi_base::Hash;

use crate::channel::{Channel, Seed};
use crate::layer::{CELL, Note};
use crate::link::Onward;
use crate::packet::{Cell, Kind, get, write_header};
use crate::{CELL_BYTES, Direction, LinkId, Outgoing, Purpose};

/// The most that one circuit has.
const MOST_CELLS: u8 = 8;
/// The most cells that a node holds for all its circuits, because they came too soon.
const MOST_HELD: usize = 32;

pub fn layer(secret: &Seed, sends: Direction) -> Channel {
    Channel::new(&Hash::of("alibi early layer 1", secret).0, sends)
}

pub fn send(cell: &mut Cell, to: &Onward, out: &mut impl FnMut(Outgoing<'_>)) {
    write_header(cell, Kind::Early, to.id);
    out(Outgoing::untagged(to.peer, cell, Purpose::Setup));
}

/// The latest cells that overtook a create or its answer. Nobody can check them yet, so a flood pushes them out, and
/// the client then asks again.
#[derive(Default)]
pub struct Overtakers(VecDeque<Box<Cell>>);

impl Overtakers {
    #[cold]
    pub fn hold(&mut self, cell: &Cell) {
        self.0.truncate(MOST_HELD - 1);
        self.0.push_front(Box::new(*cell));
    }

    /// The oldest of one link's.
    pub fn take(&mut self, id: LinkId) -> Option<Box<Cell>> {
        self.0.remove(self.0.iter().rposition(|cell| LinkId::of(&cell[..]) == Some(id))?)
    }
}

/// The client's side.
pub struct Sender {
    /// One for each hop, the entry's first.
    secrets: Vec<Seed>,
    /// Empty until the first cell leaves, since most circuits have none.
    layers: Vec<Channel>,
    sent: u8,
}

impl Sender {
    pub fn new(secrets: Vec<Seed>) -> Self {
        Self { secrets, layers: Vec::new(), sent: 0 }
    }

    /// How many more cells may leave.
    pub fn room(&self) -> u8 {
        MOST_CELLS - self.sent
    }

    /// Sends a cell whose plaintext for the endpoint is in place.
    pub fn send(&mut self, cell: &mut Cell, entry: &Onward, out: &mut impl FnMut(Outgoing<'_>)) -> Option<()> {
        (self.room() > 0).then(|| self.sent += 1)?;
        self.layers.extend(self.secrets.drain(..).map(|secret| layer(&secret, Direction::Forward)));
        let (endpoint, relays) = self.layers.split_last_mut()?;
        endpoint.seal(&[], CELL.span(cell, relays.len()))?;
        relays.iter_mut().enumerate().rev().try_for_each(|(depth, layer)| CELL.wrap(cell, depth, layer, Note::Pass))?;
        send(cell, entry, out);
        Some(())
    }
}

/// One hop's side.
pub struct Receiver {
    secret: Seed,
    layer: Option<Box<Channel>>,
    taken: u8,
    answered: u8,
}

impl Receiver {
    pub fn new(secret: Seed) -> Self {
        Self { secret, layer: None, taken: 0, answered: 0 }
    }

    /// This hop's plaintext, if the cell is authentic, new and not one too many.
    pub fn open<'a>(&mut self, cell: &'a mut Cell, depth: usize) -> Option<&'a [u8]> {
        (self.taken < MOST_CELLS).then_some(())?;
        let layer = self.layer.get_or_insert_with(|| layer(&self.secret, Direction::Backward).into());
        let text = layer.open(&[], CELL.span(cell, depth))?;
        self.taken += 1;
        Some(text)
    }

    /// Removes a relay's layer, and passes on only what was inside it.
    pub fn pass(
        &mut self,
        cell: &mut Cell,
        depth: usize,
        next: &Onward,
        out: &mut impl FnMut(Outgoing<'_>),
    ) -> Option<()> {
        (get(self.open(cell, depth)?) == Some(Note::Pass)).then_some(())?;
        let (mut passed, inside) = ([0; CELL_BYTES], CELL.extent(depth + 1));
        passed[inside.clone()].copy_from_slice(&cell[inside]);
        send(&mut passed, next, out);
        Some(())
    }

    pub fn owes_cell(&self) -> bool {
        self.answered < self.taken
    }

    /// Counts a backward cell, if one may pass.
    pub fn answer(&mut self) -> Option<()> {
        self.owes_cell().then(|| self.answered += 1)
    }
}
