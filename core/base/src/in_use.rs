//! A cache whose memory follows what is in use, and not all that ever was.

use std::hash::Hash;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use quick_cache::sync::Cache;

/// Threads may share it. Its owner divides time into numbered periods, and an entry that goes unused for a whole one is
/// forgotten.
pub struct InUse<K, V> {
    /// Each with the period in which it was last used.
    entries: Cache<K, (V, u32)>,
    period: AtomicU32,
}

impl<K: Eq + Hash + Clone, V: Clone> InUse<K, V> {
    pub fn new(most: usize) -> Self {
        Self { entries: Cache::new(most), period: AtomicU32::new(0) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        let (value, used_in) = self.entries.get(key)?;
        if used_in != self.period.load(Relaxed) {
            self.insert(key.clone(), value.clone());
        }
        Some(value)
    }

    /// Threads that miss the same key wait for the first to make its value.
    pub fn get_or_insert_with<E>(&self, key: &K, make: impl FnOnce() -> Result<V, E>) -> Result<V, E> {
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        let (value, _) = self.entries.get_or_insert_with(key, || Ok((make()?, self.period.load(Relaxed))))?;
        Ok(value)
    }

    pub fn insert(&self, key: K, value: V) {
        self.entries.insert(key, (value, self.period.load(Relaxed)));
    }

    pub fn remove(&self, key: &K) {
        self.entries.remove(key);
    }

    /// Costs nothing unless the period is new.
    pub fn enter_period(&self, period: u32) {
        if period > self.period.load(Relaxed) {
            let ended = self.period.fetch_max(period, Relaxed);
            if ended < period {
                self.entries.retain(|_, (_, used_in)| *used_in >= ended);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_what_was_used_in_this_period_or_the_last() {
        let cache = InUse::new(1000);
        cache.insert(u32::MAX, "busy");
        for period in 0..50 {
            cache.enter_period(period);
            cache.enter_period(period.saturating_sub(1));
            cache.insert(period, "used once");
            assert_eq!(cache.get(&u32::MAX), Some("busy"));
            assert_eq!(cache.entries.len(), if period == 0 { 2 } else { 3 });
        }
    }
}
