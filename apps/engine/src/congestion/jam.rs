//! Telling that her link has fallen far below her rate.
//!
//! Hardly a round trip is then whole and timed, so no queue is seen to stand. But they are spoiled in a row, and each is
//! later than the one before, until a full buffer drops them. Those that a stall has held are ever less late.

use std::ops::Range;

use super::pacer::Ticket;
use super::path::Path;

/// A row shows a jam once one of it is later than its first by these jitters, beyond the time between two round trips.
const GROWTH_JITTERS: f64 = 8.0;
/// It also does at a loss, if its untimed ones had so many cells and half an RTT's, and if it goes on at the pace after she knew of it.
const LEAST_LOST: f64 = 32.0;

/// How a round trip of bulk ended.
#[derive(Debug, Clone, Copy)]
pub enum End {
    /// It was in time, or no later than jitter explains.
    Prompt,
    /// It took so many seconds more than usual.
    Held(f64),
    /// It lacks an echo, as after a long stall too.
    Unechoed,
    Lost,
}

#[derive(Debug, Default)]
pub struct Jam {
    /// The pacer's place from which round trips count.
    from: u64,
    /// Of the spoiled ones since then: the place of the first that was held and for how long, and the cells of the others.
    first: Option<(u64, f64)>,
    lost: u32,
    /// The pacer's place when the first of them ended.
    known: Option<u64>,
    /// The places that left at the rate before the latest jam, from the one that showed it on, and that rate.
    undo: Option<(Range<u64>, f64)>,
}

pub enum News {
    Jammed,
    /// A later round trip at this rate was prompt, so the link still carries it.
    Mistaken(f64),
}

impl Jam {
    /// Takes a round trip that ends when the pacer is at this `place`.
    pub fn take(&mut self, ticket: &Ticket, end: End, path: &Path, place: u64) -> Option<News> {
        let is_jammed = match end {
            End::Prompt => {
                if ticket.place >= self.from {
                    *self = Self { from: ticket.place, undo: self.undo.take(), ..Self::default() };
                }
                let undone = self.undo.take_if(|(places, _)| places.contains(&ticket.place));
                return undone.map(|(_, rate)| News::Mistaken(rate));
            }
            _ if ticket.place < self.from => false,
            _ if ticket.place >= *self.known.get_or_insert(place) && ticket.was_held => true,
            End::Unechoed => {
                self.lost += ticket.cells;
                false
            }
            End::Held(held_s) => {
                self.first.take_if(|(place, _)| *place > ticket.place);
                let growth_s = held_s - self.first.get_or_insert((ticket.place, held_s)).1;
                growth_s > f64::from(ticket.cells) / ticket.rate + GROWTH_JITTERS * path.jitter_s
            }
            End::Lost => {
                self.lost += ticket.cells;
                self.lost > ticket.cells
                    && f64::from(self.lost) >= (ticket.rate * path.least_rtt_s / 2.0).max(LEAST_LOST)
            }
        };
        is_jammed.then(|| {
            *self = Self { from: place, undo: Some((ticket.place..place, ticket.rate)), ..Self::default() };
            News::Jammed
        })
    }
}
