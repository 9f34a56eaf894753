//! Where creates wait, so that open circuits go first.
//!
//! A handshake costs as much as a hundred cells, and anyone may ask for one. A thread does one at a time, and reads
//! its socket in between. So however many creates come, a cell waits for one handshake at most.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::endpoint::Limits;
use alibi_onion::relay::Source;
use alibi_onion::{Incoming, LinkId, Pacer};

/// About half a second's handshakes.
const MOST_CREATES: usize = 2048;
/// A create, and all the early cells that may follow it.
const MOST_CELLS: usize = 9;
/// A client does better to hear of a refusal than to wait longer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// While its socket is never empty, a thread still does one handshake in this long.
const GAP_WHILE_BEHIND: Duration = Duration::from_millis(2);
/// During a flood, for all who are no listed relay. A relay's packets may leave from another address than it lists.
const STRANGERS_PER_S: u32 = 100;

pub struct Porch {
    /// The listed relays, while a flood lasts.
    pub favoured: Option<Arc<HashSet<Source>>>,
    strangers: Pacer,
    waiting: HashMap<LinkId, Visitor>,
    /// None is empty.
    lines: HashMap<Source, VecDeque<LinkId>>,
    /// The sources of those lines, in the order in which they are served.
    turns: VecDeque<Source>,
    ration: Pacer,
    served: Stamp,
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
    /// There is no room for this one, which is the newcomer or has made way for it.
    TurnedAway(Visitor),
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
        let (favoured, waiting, lines, turns, served) = Default::default();
        // It stays within the circuits' own ration, which refuses whoever comes next.
        Self {
            favoured,
            strangers: Pacer::per_second(STRANGERS_PER_S),
            waiting,
            lines,
            turns,
            ration: Pacer::per_second(Limits::default().creates_per_s * 9 / 10),
            served,
        }
    }
}

impl Porch {
    fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Once it is full, a source that has less than its share takes a place from the one that has the most.
    pub fn hold(&mut self, now: Stamp, packet: &Incoming<'_>) -> Held {
        if let Some(visitor) = packet.as_early().and_then(|id| self.waiting.get_mut(&id)) {
            visitor.cells.extend((visitor.cells.len() < MOST_CELLS).then(|| packet.bytes.to_vec()));
            return Held::Yes;
        }
        let Some(id) = packet.as_create() else { return Held::No };
        if self.waiting.contains_key(&id) {
            return Held::Yes;
        }
        let (source, mut visitor) =
            (Source::from(packet.from), Visitor { id, from: packet.from, came: now, cells: Vec::new() });
        if self.favoured.as_ref().is_some_and(|relays| !relays.contains(&source)) && !self.strangers.take(now) {
            return Held::TurnedAway(visitor);
        }
        let is_full = self.waiting.len() >= MOST_CREATES;
        if is_full && self.lines.get(&source).map_or(0, VecDeque::len) + 1 >= MOST_CREATES / self.lines.len() {
            return Held::TurnedAway(visitor);
        }
        let ousted = is_full.then(|| self.lines.values_mut().max_by_key(|line| line.len())?.pop_back()).flatten();
        visitor.cells.push(packet.bytes.to_vec());
        self.waiting.insert(id, visitor);
        let line = self.lines.entry(source).or_default();
        self.turns.extend(line.is_empty().then_some(source));
        line.push_back(id);
        ousted.and_then(|id| self.waiting.remove(&id)).map_or(Held::Yes, Held::TurnedAway)
    }

    /// The one to take in this turn, if any. The thread `is_behind` if more datagrams wait in its socket.
    pub fn next(&mut self, now: Stamp, is_behind: bool) -> Option<Visitor> {
        if self.is_empty() || is_behind && now < self.served + GAP_WHILE_BEHIND || !self.ration.take(now) {
            return None;
        }
        self.served = now;
        let source = self.turns.pop_front()?;
        let mut line = self.lines.remove(&source)?;
        let first = line.pop_front()?;
        if !line.is_empty() {
            self.lines.insert(source, line);
            self.turns.push_back(source);
        }
        self.waiting.remove(&first)
    }

    /// When the next is due, if any waits.
    pub fn deadline(&self) -> Option<Stamp> {
        (!self.is_empty()).then(|| self.ration.ready_at())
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

    fn host(number: u16) -> SocketAddr {
        let [high, low] = number.to_be_bytes();
        ([198, 18, high, low], 7400).into()
    }

    fn hold(porch: &mut Porch, from: u16, kind: u8, id: u64) -> Held {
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
    fn a_flood_is_bounded_and_holds_up_a_newcomer_by_one_handshake_for_each_source() {
        for sources in [1, 7, 200] {
            let porch = &mut Porch::default();
            let mut flood = |id: u64| hold(porch, 1 + (id % sources) as u16, CREATE, id);
            assert_eq!(
                (1..=10_000).filter(|&id| matches!(flood(id), Held::TurnedAway(_))).count(),
                10_000 - MOST_CREATES
            );
            assert!(matches!(hold(porch, 0, CREATE, 0), Held::TurnedAway(visitor) if visitor.from != host(0)));
            let served = Vec::from_iter(std::iter::from_fn(|| porch.next(Stamp::default(), false)).map(|it| it.id));
            assert!(served.len() == MOST_CREATES && served[..=sources as usize].contains(&LinkId(0)));
        }
    }

    #[test]
    fn a_flood_from_strangers_costs_few_handshakes_and_keeps_no_relay_out() {
        for sources in [1, 3_000] {
            let porch = &mut Porch { favoured: Some(Arc::new([host(0).into()].into())), ..Porch::default() };
            (1..=10_000).for_each(|id| _ = hold(porch, 1 + id % sources, CREATE, id.into()));
            assert!(
                porch.waiting.len() <= STRANGERS_PER_S as usize + 1 && matches!(hold(porch, 0, CREATE, 0), Held::Yes)
            );
        }
    }

    /// A create does not show that its sender owns its address.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_flood_from_the_forged_addresses_of_thousands_of_relays_keeps_no_newcomer_out() {
        let relays = (0..=3_000).map(|number| host(number).into()).collect();
        let porch = &mut Porch { favoured: Some(Arc::new(relays)), ..Porch::default() };
        (1..=3_000).for_each(|forged| _ = hold(porch, forged, CREATE, forged.into()));
        let held = hold(porch, 0, CREATE, 0);
        assert!(!matches!(held, Held::TurnedAway(visitor) if visitor.from == host(0)), "a known issue");
    }

    #[test]
    fn a_thread_that_is_behind_does_few_handshakes_but_some() {
        let porch = &mut Porch::default();
        (0..1_000).for_each(|id| _ = hold(porch, 1, CREATE, id));
        let turns = (1..=1_000).map(|turn| Stamp::default() + Duration::from_micros(100 * turn));
        assert_eq!(turns.filter_map(|now| porch.next(now, true)).count(), 50);
    }
}
