//! One thread's runs on their way to the log. A repeat of one costs the log nothing, by whichever circuit it comes.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_records::receipts::{NotSaved, RunId, Saved};
use foldhash::HashMap;

/// A client repeats a run within this time if its notice was lost, or is still on its way.
const REMEMBERED_FOR: Duration = Duration::from_secs(8);
const MOST_REMEMBERED: usize = 65_536;
/// A client that keeps changing circuits hears by her newest.
const MOST_ASKERS: usize = 4;

pub struct Saves<Asker> {
    under_way: HashMap<RunId, UnderWay<Asker>>,
    saved: HashMap<RunId, Saved>,
    /// The same runs, with when each was saved.
    order: VecDeque<(Stamp, RunId)>,
}

struct UnderWay<Asker> {
    began: Stamp,
    /// When it leaves at the latest.
    leaves: Stamp,
    first: Asker,
    later: VecDeque<Asker>,
}

#[derive(Debug, PartialEq)]
pub enum Asked<Asker> {
    /// Submit it, and call [`Saves::settle`].
    New,
    Joined,
    Saved(Asker, Saved),
}

impl<Asker> Default for Saves<Asker> {
    fn default() -> Self {
        Self { under_way: HashMap::default(), saved: HashMap::default(), order: VecDeque::new() }
    }
}

impl<Asker> Saves<Asker> {
    pub fn ask(&mut self, run: RunId, asker: Asker, now: Stamp, patience: Duration) -> Asked<Asker> {
        self.forget(now);
        if let Some(saved) = self.saved.get(&run) {
            return Asked::Saved(asker, saved.clone());
        }
        match self.under_way.entry(run) {
            Entry::Occupied(mut known) => {
                let later = &mut known.get_mut().later;
                later.truncate(MOST_ASKERS - 2);
                later.push_front(asker);
                Asked::Joined
            }
            Entry::Vacant(place) => {
                place.insert(UnderWay { began: now, leaves: now + patience, first: asker, later: VecDeque::new() });
                Asked::New
            }
        }
    }

    /// Returns how long it took, and who must be told.
    pub fn settle(
        &mut self,
        run: RunId,
        outcome: &Result<Saved, NotSaved>,
        now: Stamp,
    ) -> Option<(Duration, impl Iterator<Item = Asker> + use<Asker>)> {
        let UnderWay { began, first, later, .. } = self.under_way.remove(&run)?;
        if let Ok(saved) = outcome {
            self.saved.insert(run, saved.clone());
            self.order.push_back((now, run));
        }
        Some((now.at_least_since(began), [first].into_iter().chain(later)))
    }

    pub fn count(&self) -> usize {
        self.under_way.len()
    }

    /// Whether the log has had any run for so long.
    pub fn any_takes(&self, time: Duration, now: Stamp) -> bool {
        self.under_way.values().any(|run| run.leaves + time <= now)
    }

    fn forget(&mut self, now: Stamp) {
        let is_full = |saved: &HashMap<_, _>| saved.len() > MOST_REMEMBERED;
        while let Some((_, run)) =
            self.order.pop_front_if(|(at, _)| *at + REMEMBERED_FOR <= now || is_full(&self.saved))
        {
            self.saved.remove(&run);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_goes_to_the_log_again_only_after_a_failure_or_a_long_while() {
        let (mut saves, run, at) = (Saves::default(), RunId([1; 16]), |s| Stamp::default() + Duration::from_secs(s));
        let saved = Saved::committed(run, Default::default());
        for outcome in [Err(NotSaved::Unreachable), Ok(saved.clone())] {
            assert_eq!(saves.ask(run, 0, at(0), Duration::from_secs(1)), Asked::New);
            assert!((1..10).all(|circuit| saves.ask(run, circuit, at(1), Duration::ZERO) == Asked::Joined));
            assert_eq!([1, 2].map(|s| saves.any_takes(Duration::from_secs(1), at(s))), [false, true]);
            assert_eq!(Vec::from_iter(saves.settle(run, &outcome, at(2)).unwrap().1), [0, 9, 8, 7]);
        }
        assert_eq!(saves.ask(run, 10, at(9), Duration::ZERO), Asked::Saved(10, saved));
        assert_eq!(saves.ask(run, 11, at(10), Duration::ZERO), Asked::New);
    }
}
