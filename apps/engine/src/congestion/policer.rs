//! Telling a link that drops what is too fast, and queues nothing, from one that loses cells at random.

use std::collections::VecDeque;
use std::mem::replace;

use super::pacer::Ticket;

/// The share of cells that a link may lose at random, the cells that chance may add to that, and how often others must get
/// through between them, or it is an outage. The second of each holds once a policer is known.
const RANDOM_SHARE: [f64; 2] = [0.12, 0.05];
const BY_CHANCE: [f64; 2] = [8.0, 2.0];
const LEAST_BREAKS: [u32; 2] = [5, 2];
/// Between two losses that are further apart she may have sent nothing.
const LONGEST_GAP_S: f64 = 0.5;
/// How long arrivals are remembered, before a policer is known and after. Its bucket may hold over a second's worth.
const REMEMBERED_S: [f64; 2] = [4.0, 30.0];
/// A spell that comes this soon after another is measured together with it.
const SOON_S: f64 = 2.0;
/// The share that she takes of that rate.
const SHARE: f64 = 0.9;
/// Resends of what it dropped before take its rate too, so a later spell leaves at least this share of that.
const LEAST_KEPT: f64 = 0.7;
/// How long she takes to try twice that rate, at first and at most.
const DOUBLING_S: [f64; 2] = [8.0, 128.0];

#[derive(Debug, Default)]
pub struct Policer {
    /// When each recent round trip left, and its cells that are known to have arrived.
    arrived: VecDeque<(f64, u32)>,
    spell: Option<Spell>,
    known: Option<Known>,
    /// When the latest round trip left that a stall or a queue held.
    held_s: f64,
}

#[derive(Debug, Clone, Copy)]
struct Known {
    /// Cells a second.
    rate: f64,
    least: f64,
    /// When the two lost round trips left between which that was measured.
    since_s: f64,
    lost_s: f64,
    /// When it was last met, and the pacer's place then.
    met_s: f64,
    place: u64,
    doubling_s: f64,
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
    pub fn arrived(&mut self, ticket: &Ticket, cells: u32) {
        let oldest_s = ticket.at_s - REMEMBERED_S[usize::from(self.is_known(ticket.at_s))];
        while self.arrived.pop_front_if(|(at_s, _)| *at_s < oldest_s).is_some() {}
        self.arrived.extend(ticket.is_bulk.then_some((ticket.at_s, cells)));
    }

    /// Takes a round trip that came far too late. Those around it may be taken for lost, but no policer dropped them.
    pub fn held(&mut self, ticket: &Ticket) {
        (self.held_s, self.spell) = (ticket.at_s, None);
        // Word of those losses can come first.
        self.known.take_if(|it| it.least == 0.0 && (ticket.at_s - it.lost_s).abs() <= LONGEST_GAP_S);
    }

    /// Takes a round trip that lost so many cells, when the pacer is at this `place`. Returns a rate just below the
    /// policer's if that shows one, and whether that is news. A spell that is shorter than `least_s` is an outage.
    pub fn lost(&mut self, ticket: Ticket, cells: u32, least_s: f64, place: u64, now_s: f64) -> Option<(f64, bool)> {
        ((ticket.at_s - self.held_s).abs() > LONGEST_GAP_S).then_some(())?;
        self.known.take_if(|known| known.is_gone(ticket.at_s));
        let met = self.known.map_or(0, |known| known.place);
        let (is_news, level) = (ticket.place >= met, usize::from(self.known.is_some()));
        let earlier = self.spell.filter(|spell| (spell.first.place >= met) == is_news);
        let spell = *self.spell.insert(Spell::after(earlier, ticket, cells, RANDOM_SHARE[level]));
        (spell.excess(RANDOM_SHARE[level]) > BY_CHANCE[level] && spell.breaks >= LEAST_BREAKS[level] && ticket.is_bulk)
            .then_some(())?;
        // Its bucket is empty at each loss, so what got through between two is at most its rate.
        let since_s = match self.known {
            None => spell.first.at_s,
            Some(known) if is_news && now_s > known.met_s + SOON_S => known.lost_s,
            Some(known) => known.since_s.min(spell.first.at_s),
        };
        let (lost_s, span) = (spell.last.at_s, since_s.max(spell.last.at_s - REMEMBERED_S[1])..spell.last.at_s);
        (span.end - span.start >= least_s).then_some(())?;
        let through: u32 = self.arrived.iter().filter(|(at_s, _)| span.contains(at_s)).map(|(_, cells)| cells).sum();
        let least = self.known.map_or(0.0, |known| if is_news { LEAST_KEPT * known.rate } else { known.least });
        let rate = (f64::from(through) / (span.end - span.start)).max(self.fastest_start(&spell, least_s));
        let rate = least.max(SHARE * rate);
        let new = Known { rate, least, since_s, lost_s, met_s: now_s, place, doubling_s: DOUBLING_S[0] };
        self.known = Some(match self.known {
            None => new,
            Some(known) if !is_news => Known { rate, since_s, lost_s, ..known },
            Some(known) if now_s < known.met_s + SOON_S => Known { doubling_s: known.doubling_s, ..new },
            Some(known) => Known { doubling_s: DOUBLING_S[1].min(4.0 * known.doubling_s), ..new },
        });
        Some((rate, is_news))
    }

    /// The most cells a second that arrived from a spell's first loss on, over at least so long. Later on, her resends take
    /// the policer's rate unseen, and its bucket overflows while she waits.
    fn fastest_start(&self, Spell { first, last, .. }: &Spell, least_s: f64) -> f64 {
        let mut within =
            Vec::from_iter(self.arrived.iter().filter(|(at_s, _)| first.at_s < *at_s && *at_s <= last.at_s));
        within.sort_by(|one, other| one.0.total_cmp(&other.0));
        let before = within.iter().scan(0, |sum, (at_s, cells)| Some((at_s - first.at_s, replace(sum, *sum + cells))));
        before.filter(|(span_s, _)| *span_s >= least_s).map(|(span_s, sum)| f64::from(sum) / span_s).fold(0.0, f64::max)
    }

    pub fn is_known(&self, now_s: f64) -> bool {
        self.known.is_some_and(|known| !known.is_gone(now_s))
    }

    /// The most that a rate may rise to. Trains pass a policer, so only loss can tell if it is still there.
    pub fn limit(&self, now_s: f64) -> f64 {
        self.known
            .filter(|it| !it.is_gone(now_s))
            .map_or(f64::MAX, |it| it.rate.max(1.0) * ((now_s - it.met_s) / it.doubling_s).exp2())
    }
}

impl Known {
    /// Whether she has been free to send at eight times its rate, and has not met it.
    fn is_gone(&self, now_s: f64) -> bool {
        now_s > self.met_s + 3.0 * self.doubling_s
    }
}

impl Spell {
    fn after(spell: Option<Self>, ticket: Ticket, lost: u32, random_share: f64) -> Self {
        let new = Self { first: ticket, last: ticket, lost: lost.into(), breaks: (lost < ticket.cells).into() };
        let spell =
            spell.filter(|it| (it.first.at_s - LONGEST_GAP_S..it.last.at_s + LONGEST_GAP_S).contains(&ticket.at_s));
        let longer = spell.map(|Self { first, last, lost, breaks }| Self {
            first: if ticket.place < first.place { ticket } else { first },
            last: if ticket.place > last.place { ticket } else { last },
            lost: lost + new.lost,
            breaks: breaks + new.breaks.max((ticket.place > last.place + u64::from(last.cells)).into()),
        });
        longer.filter(|longer| longer.excess(random_share) > new.excess(random_share)).unwrap_or(new)
    }

    fn cells(&self) -> f64 {
        (self.last.place - self.first.place) as f64 + f64::from(self.last.cells)
    }

    fn excess(&self, random_share: f64) -> f64 {
        self.lost - random_share * self.cells()
    }
}
