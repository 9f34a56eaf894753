//! How clients share the memory of an endpoint's streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Once an endpoint's streams hold this much, each gets only the least window.
pub const AMPLE_BYTES: usize = 256 << 20;
/// A client leaves free this many times what she holds. Alone, she can fill one stream's widest window both ways.
const LEFT_FREE: usize = 3;

/// The bytes that all streams hold, and one client's part of them. Each of her streams has a clone.
#[derive(Clone, Default)]
pub struct Share {
    all: Arc<AtomicUsize>,
    hers: Arc<AtomicUsize>,
}

impl Share {
    pub fn of(all: Arc<AtomicUsize>) -> Self {
        Self { all, hers: Arc::default() }
    }

    /// Whoever holds most is the first to find that it is not.
    pub fn is_ample(&self) -> bool {
        self.all.load(Relaxed) + LEFT_FREE * self.hers.load(Relaxed) < AMPLE_BYTES
    }

    /// One of her streams held `before`, and holds `now`.
    pub fn change(&self, before: usize, now: usize) {
        for held in [&self.all, &self.hers] {
            held.fetch_add(now.wrapping_sub(before), Relaxed);
        }
    }
}
