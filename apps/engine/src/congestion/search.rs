//! When cells leave in trains, which show whether the path would carry more.
//!
//! Trains follow each other while they raise the rate. On a full link they use up slack, so each *try* that shows nothing
//! puts the next one off for longer.

/// A link that has widened is found within this time, or as so many cells leave.
const LONGEST_LULL_S: f64 = 1.5;
const LULL_CELLS: f64 = 400.0;
/// So many tries in a row that show nothing end a search.
const VAIN_TRIES: u32 = 2;

#[derive(Debug, Default)]
pub struct Search {
    /// Those that have begun since the rate last rose well.
    tries: u32,
    ends_s: f64,
    next_s: f64,
}

impl Search {
    /// Whether the rate is still rising.
    pub fn is_on(&self) -> bool {
        self.tries < VAIN_TRIES
    }

    pub fn has_trains(&self, now_s: f64) -> bool {
        self.is_on() || now_s < self.ends_s
    }

    /// Begins a try if one is due. Its answers take so much longer than it lasts.
    pub fn try_if_due(&mut self, lasts_s: f64, answers_s: f64, rate: f64, now_s: f64) {
        if now_s < self.next_s {
            return;
        }
        self.tries += 1;
        let round_s = lasts_s + answers_s;
        let lull_s = (f64::from(self.tries) * round_s).min(LONGEST_LULL_S.max(LULL_CELLS / rate).max(2.0 * round_s));
        (self.ends_s, self.next_s) = (now_s + lasts_s, now_s + lull_s);
    }

    /// One with no trains until then.
    pub fn put_off(until_s: f64) -> Self {
        Self { tries: VAIN_TRIES, ends_s: 0.0, next_s: until_s }
    }
}
