//! How old the copies are. Some S3 servers answer before they sync, and reading a copy back cannot show that.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::store::ObjectId;

pub(super) struct Settling {
    time: Duration,
    /// An earlier leader may have written any object until then.
    began: Instant,
    written: BTreeMap<ObjectId, Instant>,
}

impl Settling {
    pub fn new(time: Duration) -> Self {
        Self { time, began: Instant::now(), written: BTreeMap::new() }
    }

    pub fn note_write(&mut self, id: ObjectId) {
        self.written.retain(|_, at| at.elapsed() < self.time);
        self.written.insert(id, Instant::now());
    }

    pub fn is_over(&self, id: ObjectId) -> bool {
        self.written.get(&id).unwrap_or(&self.began).elapsed() >= self.time
    }
}
