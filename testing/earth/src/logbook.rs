//! Where each round trip's payload cells have been, until somebody asks.
//!
//! A hostile relay may send a cell more than once, so a cell's ways form a tree. An end takes one and declines the
//! rest, which makes that one the payload and the others copies, whichever left first. It is the first to arrive
//! intact, unless the end declined that too, as it does a cell that hundreds have overtaken.
//!
//! The wire cannot see into an end, but it sees when the end acts: the endpoint by answering, and the client by handing
//! on the reply. If by then an end had declined all that had come of a cell, its word is not taken.

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::node::Site;
use crate::tag::{LAST_CELL, MOST_STEPS, Payload};
use crate::{NodeId, Place};

const SHARDS: usize = 256;
/// A round trip of one cell each way crosses eight links.
const USUAL_STEPS: usize = 8;

/// One way over one link.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Hop {
    pub from: (NodeId, Site),
    pub to: (NodeId, Site),
    /// Where the cell had entered the sender, if that is not where it left.
    pub entered: Option<Site>,
    pub via: Option<Place>,
    /// What the first cell to take this way was delayed by.
    pub delay_us: u32,
    /// The link's delay with no jitter or queue.
    pub floor_us: u32,
}

/// A hop, as the continuation of one way from an end. Cells that go the same way share their steps.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Step {
    /// `None` for the hop that leaves an end.
    after: Option<u16>,
    hop: Hop,
    /// By number, the cells that took it and were not a relay's extra copy.
    originals: u128,
}

/// An intact cell's coming to the far end.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Arrival {
    cell: u8,
    step: u16,
    /// When the end's host handed it over.
    at_ns: u64,
    /// The end has said that it did not take it.
    declined: bool,
    /// It had come when the end acted on the round trip.
    in_hand: bool,
}

/// All that one host knows of one round trip.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    steps: Vec<Step>,
    arrivals: Vec<Arrival>,
    /// Whether the entry sends to the client by TCP. Its kernel's copies are then judged too, since it must report them.
    pub is_by_tcp: bool,
}

impl Page {
    /// The site at which a cell reached the node that holds it. `None` if the page has been forgotten since.
    pub fn site_reached(&self, cell: Payload, node: NodeId) -> Option<Site> {
        self.steps.get(usize::from(cell.step)).filter(|step| step.hop.to.0 == node).map(|step| step.hop.to.1)
    }

    /// The number of the next cell that an end sends.
    pub fn next_cell(&self, end: NodeId) -> u8 {
        let first_steps = self.steps.iter().filter(|step| step.hop.from.0 == end);
        (first_steps.fold(0, |sent, step| sent | step.originals).count_ones() as u8).min(LAST_CELL)
    }

    /// Writes down a cell's next hop, and returns the cell as it is afterwards. `None` if the page is full.
    pub fn extend(&mut self, cell: Payload, after: Option<u16>, hop: Hop) -> Option<Payload> {
        let step = self.add(Step { after, hop, originals: u128::from(!cell.copied) << cell.cell })?;
        Some(Payload { step, ..cell })
    }

    /// Notes that a cell is handed to the far end. A late copy whose way back to an end was forgotten does not count.
    pub fn arrive(&mut self, payload: Payload, end: NodeId, at_ns: u64, is_end: impl Fn(NodeId) -> bool) {
        let Payload { cell, step, spoiled, .. } = payload;
        let has_whole_way = self.site_reached(payload, end).is_some() && self.sender(step).is_some_and(is_end);
        if has_whole_way && !spoiled && cell != LAST_CELL {
            self.arrivals.push(Arrival { cell, step, at_ns, declined: false, in_hand: false });
        }
    }

    /// Notes that an end did not take a cell that was handed to it. Those with one number and one way are alike.
    pub fn decline(&mut self, Payload { cell, step, spoiled, .. }: Payload) {
        let is_it = |arrival: &&mut Arrival| (arrival.cell, arrival.step, arrival.declined) == (cell, step, false);
        if let Some(arrival) = self.arrivals.iter_mut().rfind(is_it).filter(|_| !spoiled) {
            arrival.declined = true;
        }
    }

    /// Notes that an end has acted on what had been handed to it by that time.
    pub fn act(&mut self, end: NodeId, by_ns: u64) {
        for arrival in &mut self.arrivals {
            arrival.in_hand |= self.steps[usize::from(arrival.step)].hop.to.0 == end && arrival.at_ns <= by_ns;
        }
    }

    /// The end that sent the first cell.
    pub fn asker(&self) -> Option<NodeId> {
        self.steps.first().map(|step| step.hop.from.0)
    }

    /// Takes in another host's page, and returns what each of its steps is called here.
    pub fn merge(&mut self, theirs: &Self) -> Option<Vec<u16>> {
        let mut names: Vec<u16> = Vec::with_capacity(theirs.steps.len());
        for step in &theirs.steps {
            let after = step.after.and_then(|after| names.get(usize::from(after)).copied());
            names.push(self.add(Step { after, ..*step })?);
        }
        for arrival in &theirs.arrivals {
            let arrival = Arrival { step: *names.get(usize::from(arrival.step))?, ..*arrival };
            let name = |arrival: &Arrival| (arrival.cell, arrival.step, arrival.at_ns);
            match self.arrivals.iter_mut().find(|known| name(known) == name(&arrival)) {
                Some(known) => {
                    known.declined |= arrival.declined;
                    known.in_hand |= arrival.in_hand;
                }
                None => self.arrivals.push(arrival),
            }
        }
        Some(names)
    }

    fn add(&mut self, step: Step) -> Option<u16> {
        let way = |step: &Step| (step.after, step.hop.from, step.hop.to, step.hop.via);
        let index = self.steps.iter().position(|known| way(known) == way(&step)).unwrap_or(self.steps.len());
        match self.steps.get_mut(index) {
            Some(known) => known.originals |= step.originals,
            None if index < MOST_STEPS => self.steps.push(step),
            None => return None,
        }
        Some(index as u16)
    }

    /// A step, and those before it back to the end that it started from.
    fn way_to(&self, step: u16) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(step), |&step| self.steps[usize::from(step)].after).map(usize::from)
    }

    fn sender(&self, step: u16) -> Option<NodeId> {
        self.way_to(step).last().map(|first| self.steps[first].hop.from.0)
    }

    /// Whether an end declined this, and yet acted before it had taken that cell from any other arrival.
    fn is_belied(&self, arrival: &Arrival) -> bool {
        let name = |arrival: &Arrival| (arrival.cell, self.sender(arrival.step));
        let stands_in = |other: &Arrival| other.in_hand && !other.declined && name(other) == name(arrival);
        arrival.declined && arrival.in_hand && !self.arrivals.iter().any(stands_in)
    }

    /// The payload's hops. For each cell they are the way of the first that arrived intact and was not declined, or if
    /// there is none, every way that it took; and the way of any that its end must have used. Also whether any cell did
    /// not arrive.
    pub fn payload_hops(mut self) -> (Vec<Hop>, bool) {
        let (mut arrived, mut taken) = (foldhash::HashMap::<_, u128>::default(), vec![false; self.steps.len()]);
        for arrival in self.arrivals.iter().filter(|arrival| self.is_belied(arrival)) {
            self.way_to(arrival.step).for_each(|step| taken[step] = true);
        }
        for (step, taken) in self.steps.iter().zip(&mut taken).filter(|_| self.is_by_tcp) {
            *taken |= step.originals != 0 && Some(step.hop.to.0) == self.asker();
        }
        self.arrivals.retain(|arrival| !arrival.declined);
        self.arrivals.sort_by_key(|arrival| arrival.at_ns);
        for &Arrival { cell, step, .. } in &self.arrivals {
            let cells = arrived.entry(self.sender(step)).or_default();
            if *cells & 1 << cell == 0 {
                *cells |= 1 << cell;
                self.way_to(step).for_each(|step| taken[step] = true);
            }
        }
        let stranded = |index: u16, step: &Step| step.originals & !arrived.get(&self.sender(index)).unwrap_or(&0) != 0;
        let judged = (0..).zip(&self.steps).filter(|&(index, step)| taken[usize::from(index)] || stranded(index, step));
        (judged.map(|(_, step)| step.hop).collect(), (0..).zip(&self.steps).any(|(index, step)| stranded(index, step)))
    }
}

pub(crate) struct Logbook {
    /// Each page, with when it was opened.
    shards: Vec<Mutex<foldhash::HashMap<u64, (u64, Page)>>>,
}

impl Default for Logbook {
    fn default() -> Self {
        Self { shards: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }
}

impl Logbook {
    fn shard(&self, trip: u64) -> MutexGuard<'_, foldhash::HashMap<u64, (u64, Page)>> {
        self.shards[trip as usize % SHARDS].lock()
    }

    pub fn page(&self, trip: u64, now_ns: u64) -> MappedMutexGuard<'_, Page> {
        let blank = || (now_ns, Page { steps: Vec::with_capacity(USUAL_STEPS), ..Page::default() });
        MutexGuard::map(self.shard(trip), |shard| &mut shard.entry(trip).or_insert_with(blank).1)
    }

    pub fn take(&self, trip: u64) -> Page {
        self.shard(trip).remove(&trip).unwrap_or_default().1
    }

    pub fn sweep(&self, before_ns: u64, wanted: impl Fn(u64) -> bool) {
        for shard in &self.shards {
            shard.lock().retain(|&trip, (opened_ns, _)| *opened_ns >= before_ns || wanted(trip));
        }
    }
}
