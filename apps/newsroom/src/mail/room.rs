//! How many items may be on their way at once; no I/O.
//!
//! A short item is nearly all waiting, so many fit on a link. But each has a client of its own, which paces only itself,
//! and a queue that they make together leaves their round trips Unproved. See `journal/items-side-by-side.md`.

/// A session takes about as much of her link as so many bytes of an item do.
const SESSION_BYTES: u64 = 128 << 10;
/// The most sessions' worth that is on its way.
const MOST: u64 = 48;
/// What each item that went in time adds, for each session's worth of it, until company has made items late. Then it adds one.
const GROWTH: f64 = 3.0;
/// What each late one takes off. So the room halves if all that it holds are late, and a machine's hiccup costs little.
const SHRINKING: f64 = 0.5;
/// Nothing is added while company has made more than one item in so many late, not counting the first.
const ITEMS_PER_LATE: u64 = 10;
/// An item does not wait for one that is so many times as large. That one's pace leaves room for a little more.
const DWARFS: u64 = 8;

/// What an item asks of her link.
#[derive(Debug, Clone, Copy)]
pub struct Load {
    pub sessions: u64,
    /// An Unproved round trip costs it more than time.
    is_wary: bool,
}

impl Load {
    pub fn new(bytes: u64, is_wary: bool) -> Self {
        Self { sessions: 1 + bytes / SESSION_BYTES, is_wary }
    }
}

/// Stands for an item on its way.
pub struct Place {
    load: Load,
    is_alone: bool,
}

pub struct Room {
    sessions: f64,
    /// Those that had the room to themselves show how often her link makes items late anyway.
    alone: Arrivals,
    in_company: Arrivals,
}

#[derive(Default)]
struct Arrivals {
    all: u64,
    late: u64,
}

impl Default for Room {
    fn default() -> Self {
        Self { sessions: 1.0, alone: Arrivals::default(), in_company: Arrivals::default() }
    }
}

impl Room {
    /// Whether an item may start beside those that are `moving`.
    pub fn fits(&self, item: Load, moving: &[Load]) -> bool {
        let peers = moving.iter().map(|it| it.sessions).filter(|sessions| *sessions < DWARFS * item.sessions);
        let taken: u64 = peers.sum();
        let is_wary = item.is_wary || moving.iter().any(|it| it.is_wary);
        taken == 0 || !is_wary && taken + item.sessions <= self.sessions()
    }

    pub fn place(&self, load: Load) -> Place {
        Place { load, is_alone: self.sessions() <= load.sessions }
    }

    /// Takes whether a queue may have held up a round trip of an item.
    pub fn arrived(&mut self, Place { load: item, is_alone }: Place, was_late: bool) {
        // A long upload has a few late pieces on any link.
        if item.sessions > MOST {
            return;
        }
        let arrivals = if is_alone { &mut self.alone } else { &mut self.in_company };
        (arrivals.all, arrivals.late) = (arrivals.all + 1, arrivals.late + u64::from(was_late));
        let change = if was_late { -SHRINKING } else { self.growth() };
        self.sessions = (self.sessions + change * item.sessions as f64).clamp(1.0, MOST as f64);
    }

    /// The sessions' worth that may be on its way.
    pub fn sessions(&self) -> u64 {
        self.sessions as u64
    }

    fn growth(&self) -> f64 {
        let Self { alone, in_company, .. } = self;
        let late_anyway = (in_company.all * alone.late).div_ceil(alone.all.max(1));
        match in_company.late.saturating_sub(late_anyway + 1) {
            0 => GROWTH,
            made_late => f64::from(made_late * ITEMS_PER_LATE <= alone.all + in_company.all),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(bytes: u64) -> Load {
        Load::new(bytes, false)
    }

    /// Sends 200 notes in rounds, over a link on which more than `most` at once are all late. Returns the rounds, and the late notes.
    fn send_notes(most: usize, note: Load) -> (usize, usize) {
        let (mut room, mut left, mut rounds, mut late) = (Room::default(), 200, 0, 0);
        while left > 0 {
            let mut moving = Vec::new();
            while moving.len() < left && room.fits(note, &moving) {
                moving.push(note);
            }
            let was_late = moving.len() > most;
            let places = Vec::from_iter(moving.iter().map(|note| room.place(*note)));
            places.into_iter().for_each(|place| room.arrived(place, was_late));
            (left, rounds, late) = (left - moving.len(), rounds + 1, late + usize::from(was_late) * moving.len());
        }
        (rounds, late)
    }

    #[test]
    fn notes_fill_a_fast_link_and_seldom_crowd_a_slow_one() {
        assert_eq!(send_notes(100, load(500)), (7, 0));
        for most in [1, 3, 10] {
            let (_, late) = send_notes(most, load(500));
            assert!(late <= 40, "{late} are late where {most} fit");
        }
    }

    #[test]
    fn a_link_that_makes_items_late_anyway_still_carries_many() {
        let (mut room, mut sent, mut rounds) = (Room::default(), 0, 0);
        while sent < 200 {
            for place in Vec::from_iter((0..room.sessions()).map(|_| room.place(load(500)))) {
                sent += 1;
                room.arrived(place, sent % 4 == 1);
            }
            rounds += 1;
        }
        assert!(rounds <= 10, "{rounds} rounds");
    }

    #[test]
    fn wary_notes_go_one_at_a_time() {
        assert_eq!(send_notes(1, Load::new(500, true)), (200, 0));
        let room = Room { sessions: MOST as f64, ..Room::default() };
        assert!(!room.fits(load(500), &[Load::new(1 << 30, true), load(500)]));
    }

    #[test]
    fn an_item_passes_only_those_that_dwarf_it() {
        let (room, [note, photo, video]) = (Room::default(), [500, 5 << 20, 500 << 20].map(load));
        assert!(room.fits(note, &[video, photo]) && room.fits(photo, &[video]));
        assert!(!room.fits(video, &[video]) && !room.fits(video, &[note]) && !room.fits(note, &[video, note]));
    }
}
