//! When each node and area is next challenged.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_planner::Area;
use foldhash::HashMap;
use rand::Rng;
use rand::rngs::StdRng;

/// A turn comes between these shares of its period.
const EARLIEST: f32 = 0.75;
const LATEST: f32 = 1.25;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Task {
    Node(PublicKey),
    /// Any one volunteer there.
    Area(Area),
}

/// Each task is in it at most once.
#[derive(Debug)]
pub(crate) struct Schedule {
    queue: BTreeSet<(Stamp, Task)>,
    due: HashMap<Task, Stamp>,
    random: StdRng,
}

impl Schedule {
    pub fn new(random: StdRng) -> Self {
        Self { queue: BTreeSet::new(), due: HashMap::default(), random }
    }

    /// Has a task done by this time, if not before.
    pub fn by(&mut self, due: Stamp, task: Task) {
        let earliest = self.due.entry(task).or_insert(due);
        self.queue.remove(&(*earliest, task));
        *earliest = due.min(*earliest);
        self.queue.insert((*earliest, task));
    }

    /// The same, at a random moment of a period that starts now.
    pub fn within(&mut self, now: Stamp, period: Duration, task: Task) {
        let share = self.random.random();
        self.by(now + period.mul_f32(share), task);
    }

    /// The same, unless it is already due within that period. Drawing again would only ever bring it forward.
    pub fn once_within(&mut self, now: Stamp, period: Duration, task: Task) {
        if !self.is_within(now, period, task) {
            self.within(now, period, task);
        }
    }

    /// The same, after about one period. The jitter keeps a relay from knowing when to be on its best behaviour.
    pub fn after(&mut self, now: Stamp, period: Duration, task: Task) {
        let share = self.random.random_range(EARLIEST..LATEST);
        self.by(now + period.mul_f32(share), task);
    }

    /// Whether a task is due within about one period.
    pub fn is_within(&self, now: Stamp, period: Duration, task: Task) -> bool {
        self.due.get(&task).is_some_and(|due| *due <= now + period.mul_f32(LATEST))
    }

    pub fn next(&self) -> Option<Stamp> {
        self.queue.first().map(|&(due, _)| due)
    }

    pub fn take(&mut self, now: Stamp) -> Option<Task> {
        let (_, task) = self.next().filter(|&due| due <= now).and_then(|_| self.queue.pop_first())?;
        self.due.remove(&task);
        Some(task)
    }
}
