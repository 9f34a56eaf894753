//! Batching that costs a lone item no time.
//!
//! A call or a commit costs as much CPU as hundreds of runs in it, so few batches should leave, and large ones. Few are
//! under way at once, so a receiver that slows down gets fewer and larger batches, and catches up.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// Beyond so many under way, only a full batch leaves.
const AT_ONCE: usize = 3;

/// When batches leave. An item that comes after a quiet spell leaves at once.
#[derive(Clone, Copy)]
pub struct Pace {
    /// After a batch, the next gathers for this long for each unit of its weight, and for `longest` at most.
    pub each: Duration,
    pub longest: Duration,
    /// A batch is full, and leaves, once its items weigh this much.
    pub full: usize,
}

/// The sending side of a queue. When it is dropped, so are the batches under way.
pub struct Batcher<T> {
    queue: Arc<Queue<T>>,
    task: tokio::task::AbortHandle,
}

struct Queue<T> {
    pace: Pace,
    open: Mutex<Open<T>>,
    /// Rung only when the time to leave may have changed, so that most items wake nobody.
    changed: Notify,
}

struct Open<T> {
    full: Vec<Vec<T>>,
    items: Vec<T>,
    weight: usize,
    /// When the patience of the first of those items runs out.
    wanted: Option<Instant>,
}

impl<T: Send + 'static> Batcher<T> {
    /// Hands items to `handle` in batches, many at a time.
    pub fn start<F>(pace: Pace, handle: impl Fn(Vec<T>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let open = Mutex::new(Open { full: Vec::new(), items: Vec::new(), weight: 0, wanted: None });
        let queue = Arc::new(Queue { pace, open, changed: Notify::new() });
        Self { task: tokio::spawn(queue.clone().run(handle)).abort_handle(), queue }
    }

    pub fn push(&self, item: T, weight: usize) {
        self.push_patient(item, weight, Duration::ZERO);
    }

    /// For so long, no batch leaves for this item's sake. It joins any that leaves for another's.
    pub fn push_patient(&self, item: T, weight: usize, patience: Duration) {
        let mut open = self.queue.open.lock();
        let wanted = Instant::now() + patience;
        let mut changed = open.wanted.is_none_or(|soonest| wanted < soonest);
        if changed {
            open.wanted = Some(wanted);
        }
        open.items.push(item);
        open.weight += weight;
        if open.weight >= self.queue.pace.full {
            let batch = open.take();
            open.full.push(batch);
            changed = true;
        }
        drop(open);
        if changed {
            self.queue.changed.notify_one();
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
        (self.weight, self.wanted) = (0, None);
        std::mem::take(&mut self.items)
    }
}

impl<T> Queue<T> {
    async fn run<F: Future<Output = ()> + Send + 'static>(self: Arc<Self>, handle: impl Fn(Vec<T>) -> F) {
        let (mut under_way, mut due) = (JoinSet::new(), Instant::now());
        loop {
            let (batches, next) = self.leaving(&mut due, under_way.len() < AT_ONCE);
            batches.into_iter().for_each(|batch| drop(under_way.spawn(handle(batch))));
            tokio::select! {
                () = self.changed.notified() => {}
                Some(_) = under_way.join_next() => {}
                () = sleep_until(next.unwrap_or(due)), if next.is_some() => {}
            }
        }
    }

    /// The batches that leave now, and when the items that are left will.
    fn leaving(&self, due: &mut Instant, has_room: bool) -> (Vec<Vec<T>>, Option<Instant>) {
        let (mut open, now, Pace { each, longest, .. }) = (self.open.lock(), Instant::now(), self.pace);
        let mut batches = std::mem::take(&mut open.full);
        if !batches.is_empty() {
            *due = now + longest;
        } else if has_room && open.wanted.is_some_and(|wanted| wanted.max(*due) <= now) {
            *due = now + longest.min(each * open.weight as u32);
            batches.push(open.take());
        }
        (batches, open.wanted.filter(|_| has_room).map(|wanted| wanted.max(*due)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_patient_item_leaves_with_a_prompt_one_or_when_the_first_patience_ends() {
        let ((report, mut left), start) = (tokio::sync::mpsc::unbounded_channel(), Instant::now());
        let pace = Pace { each: Duration::from_millis(5), longest: Duration::from_millis(50), full: 9 };
        let batcher = Batcher::start(pace, move |batch| {
            report.send((start.elapsed().as_millis(), batch)).unwrap();
            async {}
        });
        for (at_ms, patience_ms) in [(0, 250), (100, 0), (200, 250), (300, 50), (310, 250)] {
            sleep_until(start + Duration::from_millis(at_ms)).await;
            batcher.push_patient(at_ms, 1, Duration::from_millis(patience_ms));
        }
        assert_eq!(left.recv().await, Some((100, vec![0, 100])));
        assert_eq!(left.recv().await, Some((350, vec![200, 300, 310])));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_receiver_gets_few_batches_and_every_item() {
        let (report, mut left) = tokio::sync::mpsc::unbounded_channel();
        let pace = Pace { each: Duration::from_millis(5), longest: Duration::from_millis(50), full: 1000 };
        let batcher = Batcher::start(pace, move |batch| {
            report.send(batch).unwrap();
            tokio::time::sleep(Duration::from_secs(1))
        });
        for item in 0..500 {
            batcher.push(item, 1);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        let batches = Vec::from_iter(std::iter::from_fn(|| left.try_recv().ok()));
        assert!(batches.len() <= 6 * AT_ONCE, "{}", batches.len());
        assert_eq!(batches.concat(), Vec::from_iter(0..500));
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_leaves_when_it_is_alone_full_or_due() {
        let ((report, mut left), start) = (tokio::sync::mpsc::unbounded_channel(), Instant::now());
        let pace = Pace { each: Duration::from_millis(5), longest: Duration::from_millis(50), full: 3 };
        let batcher = Batcher::start(pace, move |batch| {
            report.send((start.elapsed().as_millis(), batch)).unwrap();
            tokio::time::sleep(Duration::from_millis(20))
        });
        batcher.push(0, 1);
        assert_eq!(left.recv().await, Some((0, vec![0])));
        (1..=5).for_each(|item| batcher.push(item, 1));
        assert_eq!(left.recv().await, Some((0, vec![1, 2, 3])));
        assert_eq!(left.recv().await, Some((50, vec![4, 5])));
        batcher.push(6, 1);
        assert_eq!(left.recv().await, Some((60, vec![6])));
        tokio::time::sleep(Duration::from_millis(8)).await;
        batcher.push(7, 1);
        assert_eq!(left.recv().await, Some((68, vec![7])));
    }
}
