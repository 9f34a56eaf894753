//! The page's downloads. Each fetch leaves those that are unfinished to the next, so that they hold up no later item.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::plural::counted;
use alibi_protocol::mail::ItemId;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::take::Taken;

/// With so many running, another begins only if it is under half the size of each. So a few dozen run at the very most.
const CROWD: usize = 16;
pub const POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub struct UnderWay(Arc<Mutex<BTreeMap<ItemId, Download>>>);

struct Download {
    bytes: u64,
    task: JoinHandle<anyhow::Result<Taken>>,
}

/// The items that a fetch has left to the next.
#[derive(Debug, thiserror::Error)]
pub struct Left(pub Vec<ItemId>);

impl std::fmt::Display for Left {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.0[..] {
            [id] => write!(f, "the item {id} is still on its way"),
            all => write!(f, "{} are still on their way", counted(all.len(), "item")),
        }
    }
}

impl UnderWay {
    /// Begins this download once there is room, unless the item has one. `None` if that has not ended by the deadline.
    pub async fn outcome(
        &self,
        id: ItemId,
        bytes: u64,
        download: impl Future<Output = anyhow::Result<Taken>> + Send + 'static,
        deadline: Instant,
    ) -> Option<anyhow::Result<Taken>> {
        let mut download = Some(download);
        loop {
            let mut all = self.0.lock().await;
            let running = || all.values().filter(|other| !other.task.is_finished());
            let has_room = running().count() < CROWD || running().all(|other| bytes < other.bytes / 2);
            if let Some(download) = download.take_if(|_| has_room && !all.contains_key(&id)) {
                all.insert(id, Download { bytes, task: tokio::spawn(download) });
            }
            let ended = all.extract_if(id..=id, |_, own| own.task.is_finished()).next();
            drop(all);
            match ended {
                Some((_, own)) => return Some(own.task.await.unwrap_or_else(|why| Err(why.into()))),
                None if Instant::now() < deadline => sleep(POLL).await,
                None => return None,
            }
        }
    }

    pub async fn has(&self, id: ItemId) -> bool {
        self.0.lock().await.contains_key(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn in_a_crowd_only_a_far_smaller_download_begins() {
        let (under_way, mut begun) = (UnderWay::default(), Vec::new());
        for (number, bytes) in (0..).zip([1000; 100].into_iter().chain([500, 400, 400, 2000, 100])) {
            let id = ItemId([number; 16]);
            assert!(under_way.outcome(id, bytes, std::future::pending(), Instant::now()).await.is_none());
            begun.extend(under_way.has(id).await.then_some(bytes));
        }
        assert_eq!(begun, [&[1000; CROWD][..], &[400, 100]].concat());
    }
}
