//! Where creates wait, so that open circuits go first.
//!
//! A handshake costs as much as a hundred cells, and anyone may ask for one. A thread does one at a time, and reads
//! its socket in between. So however many creates come, a cell waits for one handshake at most.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::relay::Source;
use alibi_onion::{Incoming, LinkId};

/// About a third of a second's handshakes.
const MOST_CREATES: usize = 2048;
/// A create, and all the early cells that may follow it.
const MOST_CELLS: usize = 9;
/// Sources share this many lines, by a hash of their address. The lines take turns.
const LINES: usize = 64;
/// A client does better to hear of a refusal than to wait longer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// While its socket is never empty, a thread still does one handshake in this long.
const GAP_WHILE_BEHIND: Duration = Duration::from_millis(2);

pub struct Porch {
    waiting: HashMap<LinkId, Visitor>,
    lines: [VecDeque<LinkId>; LINES],
    hasher: RandomState,
    /// The line that was served last, and when.
    served: (usize, Stamp),
}

pub struct Visitor {
    pub id: LinkId,
    pub from: SocketAddr,
    came: Stamp,
    cells: Vec<Vec<u8>>,
}

/// What became of a datagram.
pub enum Held {
    /// It is for no circuit that waits here.
    No,
    Yes,
    /// There is no more room for this one.
    InPlaceOf(Visitor),
}

impl Visitor {
    pub fn packets(&mut self) -> impl Iterator<Item = Incoming<'_>> {
        self.cells.iter_mut().map(|bytes| Incoming { from: self.from, bytes, tag: 0 })
    }

    pub fn is_overdue(&self, now: Stamp) -> bool {
        self.came + LONGEST_WAIT < now
    }
}

impl Default for Porch {
    fn default() -> Self {
        let (waiting, hasher, served) = Default::default();
        Self { waiting, lines: [const { VecDeque::new() }; LINES], hasher, served }
    }
}

impl Porch {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn hold(&mut self, now: Stamp, packet: &Incoming<'_>) -> Held {
        if let Some(visitor) = packet.as_early().and_then(|id| self.waiting.get_mut(&id)) {
            visitor.cells.extend((visitor.cells.len() < MOST_CELLS).then(|| packet.bytes.to_vec()));
            return Held::Yes;
        }
        let Some(id) = packet.as_create() else { return Held::No };
        self.waiting.entry(id).or_insert_with(|| {
            self.lines[self.hasher.hash_one(Source::from(packet.from)) as usize % LINES].push_back(id);
            Visitor { id, from: packet.from, came: now, cells: vec![packet.bytes.to_vec()] }
        });
        if self.waiting.len() <= MOST_CREATES {
            return Held::Yes;
        }
        let last_of_longest = self.lines.iter_mut().max_by_key(|line| line.len()).and_then(VecDeque::pop_back);
        last_of_longest.and_then(|id| self.waiting.remove(&id)).map_or(Held::Yes, Held::InPlaceOf)
    }

    /// The one to take in this turn, if any. The thread `is_behind` if more datagrams wait in its socket.
    pub fn next(&mut self, now: Stamp, is_behind: bool) -> Option<Visitor> {
        let (last, at) = self.served;
        if self.is_empty() || is_behind && now < at + GAP_WHILE_BEHIND {
            return None;
        }
        let line = (1..=LINES).map(|step| (last + step) % LINES).find(|&line| !self.lines[line].is_empty())?;
        self.served = (line, now);
        self.waiting.remove(&self.lines[line].pop_front()?)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::version::CELLS;
    use alibi_onion::CELL_BYTES;

    use super::*;

    const CREATE: u8 = CELLS << 4;
    const FORWARD: u8 = CREATE + 2;
    const EARLY: u8 = CREATE + 9;

    fn host(number: u8) -> SocketAddr {
        ([192, 0, 2, number], 7400).into()
    }

    fn hold(porch: &mut Porch, from: u8, kind: u8, id: u64) -> Held {
        let mut bytes = [&[kind][..], &id.to_be_bytes()].concat();
        bytes.resize(CELL_BYTES, 0);
        porch.hold(Stamp::default(), &Incoming { from: host(from), bytes: &mut bytes, tag: 0 })
    }

    #[test]
    fn a_create_waits_once_with_its_early_cells_and_no_other_cell_waits() {
        let porch = &mut Porch::default();
        let cells = [(EARLY, 1), (CREATE, 1), (EARLY, 1), (CREATE, 1), (FORWARD, 1), (EARLY, 2), (EARLY, 1)];
        let held = cells.map(|(kind, id)| matches!(hold(porch, 1, kind, id), Held::Yes));
        assert_eq!(held, [false, true, true, true, false, false, true]);
        let mut visitor = porch.next(Stamp::default(), false).unwrap();
        assert!(visitor.packets().map(|packet| packet.bytes[0]).eq([CREATE, EARLY, EARLY]) && porch.is_empty());
    }

    #[test]
    fn one_sources_flood_is_bounded_and_holds_up_another_by_one_handshake() {
        let porch = &mut Porch::default();
        let line = |number| porch.hasher.hash_one(Source::from(host(number))) as usize % LINES;
        let other = (2..).find(|&number| line(number) != line(1)).unwrap();
        let ousted = (1..=10_000).filter(|&id| matches!(hold(porch, 1, CREATE, id), Held::InPlaceOf(_))).count();
        assert_eq!(ousted, 10_000 - MOST_CREATES);
        assert!(matches!(hold(porch, other, CREATE, 0), Held::InPlaceOf(visitor) if visitor.from == host(1)));
        assert!([(); 2].map(|()| porch.next(Stamp::default(), false).unwrap().id).contains(&LinkId(0)));
    }

    #[test]
    fn a_thread_that_is_behind_does_few_handshakes_but_some() {
        let porch = &mut Porch::default();
        (0..1_000).for_each(|id| _ = hold(porch, 1, CREATE, id));
        let turns = (1..=1_000).map(|turn| Stamp::default() + Duration::from_micros(100 * turn));
        assert_eq!(turns.filter_map(|now| porch.next(now, true)).count(), 50);
    }
}
