//! How a round trip's cells got through, for pacing. It mixes two clocks, and no proof rests on it.

/// Each time is a request cell's way out and a reply cell's way back, in microseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Passage {
    pub first_us: i64,
    pub last_us: i64,
    pub least_us: i64,
    /// From the arrival of the first cell to that of the last, in the direction that had more.
    pub spread_us: i64,
    /// The cells that are known to have arrived at the first try, in that direction.
    pub arrived: u32,
}

/// The cells of one direction. Their delays include the difference between the two clocks.
#[derive(Default)]
pub struct Crossing {
    first: Cell,
    last: Cell,
    least_us: Option<i64>,
    pub arrived: u32,
}

#[derive(Clone, Copy, Default)]
struct Cell {
    index: usize,
    came_us: u64,
    delay_us: i64,
}

impl Crossing {
    pub fn note(&mut self, index: usize, left_us: u64, came_us: u64) {
        let cell = Cell { index, came_us, delay_us: came_us.wrapping_sub(left_us).cast_signed() };
        self.least_us = Some(self.least_us.map_or(cell.delay_us, |least_us| least_us.min(cell.delay_us)));
        if index == 0 {
            self.first = cell;
        }
        if index >= self.last.index {
            self.last = cell;
        }
    }

    pub fn and_back(&self, back: &Self) -> Passage {
        let longer = if self.last.index > back.last.index { self } else { back };
        Passage {
            first_us: self.first.delay_us + back.first.delay_us,
            last_us: self.last.delay_us + back.last.delay_us,
            least_us: self.least_us.unwrap_or(0) + back.least_us.unwrap_or(0),
            spread_us: longer.last.came_us.wrapping_sub(longer.first.came_us).cast_signed(),
            arrived: self.arrived.max(back.arrived),
        }
    }
}
