//! Telling a link that drops what is too fast, and queues nothing, from one that loses cells at random.

use super::pacer::Ticket;

/// No link that is worth using loses this share at random, and chance adds no more than so many cells to it.
const RANDOM_SHARE: f64 = 0.12;
const BY_CHANCE: f64 = 8.0;

/// The cells from one that was lost to the latest, while they have lost more than the random share.
#[derive(Debug, Clone, Copy)]
pub struct Spell {
    pub first: Ticket,
    last: Ticket,
    lost: f64,
}

impl Spell {
    /// The spell after a round trip has lost so many cells.
    pub fn after(spell: Option<Self>, ticket: Ticket, lost: u32) -> Self {
        let new = Self { first: ticket, last: ticket, lost: lost.into() };
        let longer = spell.map(|Self { first, last, lost }| Self {
            first: if ticket.place < first.place { ticket } else { first },
            last: if ticket.place > last.place { ticket } else { last },
            lost: lost + new.lost,
        });
        longer.filter(|longer| longer.excess() > new.excess()).unwrap_or(new)
    }

    fn cells(&self) -> f64 {
        (self.last.place - self.first.place) as f64 + f64::from(self.last.cells)
    }

    fn excess(&self) -> f64 {
        self.lost - RANDOM_SHARE * self.cells()
    }

    /// The cells a second that got through, if the rest were policed. A policer's bucket is empty at each loss, so
    /// that is its rate. A spell that is shorter than `least_s`, or that let next to nothing through, is an outage.
    pub fn policed_rate(&self, least_s: f64) -> Option<f64> {
        let (seconds, through) = (self.last.at_s - self.first.at_s, 1.0 - self.lost / self.cells());
        let is_policed = self.excess() > BY_CHANCE && seconds >= least_s && through > RANDOM_SHARE / 4.0;
        is_policed.then(|| through * (self.last.place - self.first.place) as f64 / seconds)
    }
}
