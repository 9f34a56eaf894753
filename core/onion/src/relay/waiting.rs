//! The cells that wait for an end's token, in slots that all of a relay's circuits share.

use std::time::Duration;

use alibi_base::Stamp;
use rand::prelude::*;

use crate::link::Nonce;
use crate::packet::Cell;
use crate::{Direction, LinkId};

/// When all are taken, the oldest cell is dropped, so a circuit that withholds tokens mostly hurts itself.
const MAX_SLOTS: usize = 2048;
const LONGEST_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct WaitingRoom {
    slots: Vec<Waiting>,
    free: Vec<usize>,
}

pub struct Waiting {
    /// The only token that releases it; `None` in a free slot.
    key: Option<(Nonce, LinkId, Direction)>,
    pub since: Stamp,
    pub tag: u64,
    pub cell: Cell,
}

impl WaitingRoom {
    /// Keeps a cell, and returns its doorbell's value, whose low bits name its slot.
    pub fn hold(
        &mut self,
        now: Stamp,
        rng: &mut StdRng,
        id: LinkId,
        toward: Direction,
        cell: &Cell,
        tag: u64,
    ) -> Nonce {
        let unused = || (self.slots.len() < MAX_SLOTS).then_some(self.slots.len());
        let oldest = || (0..self.slots.len()).min_by_key(|&slot| self.slots[slot].since).unwrap_or_default();
        let slot = self.free.pop().or_else(unused).unwrap_or_else(oldest);
        let bell = (rng.random::<u64>() / MAX_SLOTS as u64 * MAX_SLOTS as u64 + slot as u64).to_be_bytes();
        let waiting = Waiting { key: Some((bell, id, toward)), since: now, tag, cell: *cell };
        match self.slots.get_mut(slot) {
            Some(slot) => *slot = waiting,
            None => self.slots.push(waiting),
        }
        bell
    }

    /// Gives up a cell, once.
    pub fn release(&mut self, bell: Nonce, id: LinkId, toward: Direction) -> Option<&mut Waiting> {
        let slot = (u64::from_be_bytes(bell) % MAX_SLOTS as u64) as usize;
        let waiting = self.slots.get_mut(slot)?;
        waiting.key.take_if(|key| *key == (bell, id, toward))?;
        self.free.push(slot);
        Some(waiting)
    }

    pub fn sweep(&mut self, now: Stamp) {
        for (slot, waiting) in self.slots.iter_mut().enumerate() {
            if waiting.since + LONGEST_WAIT <= now && waiting.key.take().is_some() {
                self.free.push(slot);
            }
        }
    }
}
