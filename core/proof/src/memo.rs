//! A bounded, shared memory of costly results.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};

pub struct Memo<K, V> {
    most: usize,
    known: Mutex<HashMap<K, Arc<[V]>>>,
}

impl<K: Eq + Hash, V> Memo<K, V> {
    /// When `most` results are remembered, all are forgotten.
    pub fn new(most: usize) -> Self {
        Self { most, known: Mutex::default() }
    }

    /// Computes outside the lock, so one thread's miss holds up no other.
    pub fn get(&self, key: K, compute: impl FnOnce() -> Arc<[V]>) -> Arc<[V]> {
        let known = || self.known.lock().expect("nothing panics under this lock");
        if let Some(value) = known().get(&key) {
            return value.clone();
        }
        let value = compute();
        let mut known = known();
        if known.len() >= self.most {
            known.clear();
        }
        known.insert(key, value.clone());
        value
    }
}
