//! Telling a link that drops what is too fast, and queues nothing, from one that loses cells at random.

use super::pacer::Ticket;

/// No link that is worth using loses this share at random, and chance adds no more than so many cells to it.
pub const RANDOM_SHARE: f64 = 0.12;
const BY_CHANCE: f64 = 8.0;
const LEAST_BREAKS: u32 = 5;
/// Between two losses that are further apart she may have sent nothing, so what got through would be no policer's rate.
const LONGEST_GAP_S: f64 = 0.5;
/// How long she stays below a policer's rate, at first and at most.
const HEEDED_S: [f64; 2] = [30.0, 240.0];

#[derive(Debug, Default)]
pub struct Policer {
    /// Cells a second, once one has been met.
    rate: Option<f64>,
    /// The pacer's place when it was last met.
    met: u64,
    heeded_s: f64,
    until_s: f64,
    spell: Option<Spell>,
}

/// The cells from one that was lost to the latest, while they have lost more than the random share.
#[derive(Debug, Clone, Copy)]
struct Spell {
    first: Ticket,
    last: Ticket,
    lost: f64,
    /// How often cells got through between two losses.
    breaks: u32,
}

impl Policer {
    /// Takes a round trip that lost so many cells. Returns a rate just below the policer's if that shows one, and whether that is news.
    /// A spell that is shorter than `least_s`, or that has few breaks, is an outage.
    pub fn lost(&mut self, ticket: Ticket, cells: u32, least_s: f64, place: u64, now_s: f64) -> Option<(f64, bool)> {
        let is_news = ticket.place >= self.met;
        let earlier = self.spell.filter(|spell| (spell.first.place >= self.met) == is_news);
        let spell = self.spell.insert(Spell::after(earlier, ticket, cells));
        let (seconds, through) = (spell.last.at_s - spell.first.at_s, 1.0 - spell.lost / spell.cells());
        (spell.excess() > BY_CHANCE && seconds >= least_s && spell.breaks >= LEAST_BREAKS).then_some(())?;
        if is_news {
            self.heeded_s = self.rate.map_or(HEEDED_S[0], |_| (2.0 * self.heeded_s).min(HEEDED_S[1]));
            (self.met, self.until_s) = (place, now_s + self.heeded_s);
        }
        // Its bucket is empty at each loss, so what got through between two is its rate.
        Some((
            *self
                .rate
                .insert((1.0 - RANDOM_SHARE / 2.0) * through * (spell.last.place - spell.first.place) as f64 / seconds),
            is_news,
        ))
    }

    /// The most that a rate may rise to. Trains pass a policer, so near its rate only loss can tell.
    pub fn limit(&mut self, rate: f64, now_s: f64) -> f64 {
        self.rate.take_if(|policed| rate > 8.0 * *policed);
        match self.rate {
            None => f64::INFINITY,
            Some(policed) if now_s < self.until_s => policed,
            Some(_) => rate * (1.0 + RANDOM_SHARE / 3.0),
        }
    }
}

impl Spell {
    fn after(spell: Option<Self>, ticket: Ticket, lost: u32) -> Self {
        let new = Self { first: ticket, last: ticket, lost: lost.into(), breaks: (lost < ticket.cells).into() };
        let spell =
            spell.filter(|it| (it.first.at_s - LONGEST_GAP_S..it.last.at_s + LONGEST_GAP_S).contains(&ticket.at_s));
        let longer = spell.map(|Self { first, last, lost, breaks }| Self {
            first: if ticket.place < first.place { ticket } else { first },
            last: if ticket.place > last.place { ticket } else { last },
            lost: lost + new.lost,
            breaks: breaks + new.breaks.max((ticket.place > last.place + u64::from(last.cells)).into()),
        });
        longer.filter(|longer| longer.excess() > new.excess()).unwrap_or(new)
    }

    fn cells(&self) -> f64 {
        (self.last.place - self.first.place) as f64 + f64::from(self.last.cells)
    }

    fn excess(&self) -> f64 {
        self.lost - RANDOM_SHARE * self.cells()
    }
}
