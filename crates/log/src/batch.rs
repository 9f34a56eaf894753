//! Batching that costs a lone item no time.

use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// How batches are cut.
pub struct Pace<T> {
    /// With `n` batches under way, the next leaves `n` steps after the last. So an item that finds none under way
    /// leaves at once, and a busy queue's added wait is only about the square root of a step times a batch's time.
    pub step: Duration,
    /// A batch is full once its items weigh this much.
    pub full: usize,
    pub weight: fn(&T) -> usize,
}

/// Hands the queue's items to `handle` in batches, many at a time, until the queue is closed.
pub async fn run<T, F>(mut queue: UnboundedReceiver<T>, pace: Pace<T>, handle: impl Fn(Vec<T>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let mut under_way = JoinSet::new();
    let mut last = Instant::now();
    while let Some(first) = queue.recv().await {
        while under_way.try_join_next().is_some() {}
        while !under_way.is_empty() {
            tokio::select! {
                () = sleep_until(last + pace.step * under_way.len() as u32) => break,
                _ = under_way.join_next() => {}
            }
        }
        last = Instant::now();
        let waiting = queue.len();
        let mut items = std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok()).take(waiting));
        loop {
            let (mut batch, mut weight) = (Vec::new(), 0);
            while let Some(item) = (weight < pace.full).then(|| items.next()).flatten() {
                weight += (pace.weight)(&item);
                batch.push(item);
            }
            if batch.is_empty() {
                break;
            }
            under_way.spawn(handle(batch));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lone_item_leaves_at_once_and_a_crowd_leaves_in_full_batches() {
        let (send, queue) = tokio::sync::mpsc::unbounded_channel();
        let (report, mut batches) = tokio::sync::mpsc::unbounded_channel();
        let start = Instant::now();
        tokio::spawn(run(queue, Pace { step: Duration::from_millis(5), full: 3, weight: |_| 1 }, move |batch| {
            report.send((start.elapsed().as_millis(), batch)).unwrap();
            tokio::time::sleep(Duration::from_millis(100))
        }));
        send.send(0).unwrap();
        assert_eq!(batches.recv().await, Some((0, vec![0])));
        (1..=4).for_each(|item| send.send(item).unwrap());
        assert_eq!(batches.recv().await, Some((5, vec![1, 2, 3])));
        assert_eq!(batches.recv().await, Some((5, vec![4])));
    }
}
