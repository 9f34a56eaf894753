//! Batching that costs a lone item no time.
//!
//! A call or a commit costs as much CPU as hundreds of runs in it, so few batches should leave, and large ones.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// When batches leave. An item that comes after a quiet spell leaves at once.
#[derive(Clone, Copy)]
pub struct Pace {
    /// The least time between batches that nobody is waiting for.
    pub gather: Duration,
    /// With `n` batches under way, one that somebody waits for leaves `n` steps after the last.
    pub step: Duration,
    /// A batch is full, and leaves, once its items weigh this much.
    pub full: usize,
}

/// The sending side of a queue. When it is dropped, so are the batches under way.
pub struct Batcher<T> {
    shared: Arc<Shared<T>>,
    task: tokio::task::AbortHandle,
}

struct Shared<T> {
    pace: Pace,
    open: Mutex<Open<T>>,
    /// Rung only when the time to leave may have changed, so that most items wake nobody.
    changed: Notify,
}

struct Open<T> {
    full: Vec<Vec<T>>,
    items: Vec<T>,
    weight: usize,
    urgent: bool,
}

impl<T: Send + 'static> Batcher<T> {
    /// Hands items to `handle` in batches, many at a time.
    pub fn start<F>(pace: Pace, handle: impl Fn(Vec<T>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let open = Mutex::new(Open { full: Vec::new(), items: Vec::new(), weight: 0, urgent: false });
        let shared = Arc::new(Shared { pace, open, changed: Notify::new() });
        Self { task: tokio::spawn(shared.clone().run(handle)).abort_handle(), shared }
    }

    pub fn push(&self, item: T, weight: usize, urgent: bool) {
        let mut open = self.shared.open.lock();
        let mut changed = open.items.is_empty() || (urgent && !open.urgent);
        open.items.push(item);
        open.weight += weight;
        open.urgent |= urgent;
        if open.weight >= self.shared.pace.full {
            let batch = open.take();
            open.full.push(batch);
            changed = true;
        }
        drop(open);
        if changed {
            self.shared.changed.notify_one();
        }
    }
}

impl<T> Drop for Batcher<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl<T> Open<T> {
    fn take(&mut self) -> Vec<T> {
        (self.weight, self.urgent) = (0, false);
        std::mem::take(&mut self.items)
    }
}

impl<T> Shared<T> {
    async fn run<F: Future<Output = ()> + Send + 'static>(self: Arc<Self>, handle: impl Fn(Vec<T>) -> F) {
        let (mut under_way, mut last) = (JoinSet::new(), None);
        loop {
            let (batches, due) = self.leaving(last, under_way.len());
            for batch in batches {
                under_way.spawn(handle(batch));
                last = Some(Instant::now());
            }
            tokio::select! {
                () = self.changed.notified() => {}
                Some(_) = under_way.join_next() => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
    }

    /// The batches that leave now, and when to look again for the rest.
    fn leaving(&self, last: Option<Instant>, under_way: usize) -> (Vec<Vec<T>>, Option<Instant>) {
        let (mut open, now, Pace { gather, step, .. }) = (self.open.lock(), Instant::now(), self.pace);
        let mut batches = std::mem::take(&mut open.full);
        let wait = if open.urgent { gather.min(step * (under_way + batches.len()) as u32) } else { gather };
        let due = if batches.is_empty() { last } else { Some(now) }.map_or(now, |last| last + wait);
        if due <= now && !open.items.is_empty() {
            batches.push(open.take());
        }
        (batches, (!open.items.is_empty()).then_some(due))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_batch_leaves_when_it_is_alone_full_urgent_or_due() {
        let ((report, mut left), start) = (tokio::sync::mpsc::unbounded_channel(), Instant::now());
        let pace = Pace { gather: Duration::from_millis(50), step: Duration::from_millis(5), full: 3 };
        let batcher = Batcher::start(pace, move |batch| {
            report.send((start.elapsed().as_millis(), batch)).unwrap();
            tokio::time::sleep(Duration::from_millis(20))
        });
        batcher.push(0, 1, false);
        assert_eq!(left.recv().await, Some((0, vec![0])));
        (1..=4).for_each(|item| batcher.push(item, 1, false));
        assert_eq!(left.recv().await, Some((0, vec![1, 2, 3])));
        assert_eq!(left.recv().await, Some((50, vec![4])));
        batcher.push(5, 1, false);
        batcher.push(6, 1, true);
        assert_eq!(left.recv().await, Some((55, vec![5, 6])));
        tokio::time::sleep(Duration::from_millis(25)).await;
        batcher.push(7, 1, true);
        assert_eq!(left.recv().await, Some((80, vec![7])));
    }
}
