//! Finding every attempt at an item, by asking every shard once each is found whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{Home, PublicKey};
use alibi_directory::Follower;
use alibi_records::Network;
use alibi_records::receipts::{Day, ItemTag};
use alibi_replica::Witnesses;
use alibi_rpc::Node;
use futures_util::future::try_join_all;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::{FindAttempts, Trace};
use crate::calls::Losses;
use crate::{Pinned, Shards};

/// Several elections long.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Census {
    node: Node,
    /// Its `network.toml` may gain keys at any time.
    home: Home,
    pub(super) directory: Follower,
    witnesses: Witnesses,
    /// A check may wait seconds for a bureau that is down, so questions share the latest if they can.
    latest: Arc<Mutex<Option<Arc<Check>>>>,
    /// The earliest day that a question has asked for since a check last began, so that the next serves all that wait.
    earliest: Arc<AtomicU16>,
}

/// What an audit from one day on would have found of the log as a whole.
struct Check {
    begun: Instant,
    from: Day,
    shards: Shards,
    pinned: Vec<Pinned>,
    /// The last day of which the log may lack receipts.
    lacks_until: Option<Day>,
    /// Whether an endpoint that has served since `from` could not be asked about that.
    has_unheard: bool,
}

impl Census {
    pub fn new(node: Node, home: Home, directory: Follower, witnesses: Witnesses) -> Self {
        Self { node, home, directory, witnesses, latest: Arc::default(), earliest: Arc::new(u16::MAX.into()) }
    }

    /// The item must have been stored for at least its `age`. `None` unless the directory, the witnesses and every shard answer.
    pub async fn take(&self, client: PublicKey, item: ItemTag, first_day: Day, age: Duration) -> Option<Trace> {
        let (stored, mut since) = (Instant::now().checked_sub(age).unwrap_or_else(Instant::now), first_day);
        let take = async {
            loop {
                let shared = self.check(since, stored).await?;
                let mut trace = shared.trace(client, item, since).await?;
                // An endpoint that left before this item's first day knows nothing of it.
                if shared.from < since && trace.total().awaits_a_bureau() {
                    trace = self.examine(since).await?.trace(client, item, since).await?;
                }
                // The log's date may have gone back since it took an opening.
                match trace.evidence.days {
                    Some((first, _)) if first < since => since = first,
                    _ => return anyhow::Ok(trace),
                }
            }
        };
        let taken = timeout(PATIENCE, take).await.ok()?;
        taken.inspect_err(|why| tracing::debug!("cannot count an item's attempts: {why:#}")).ok()
    }

    async fn check(&self, from: Day, after: Instant) -> anyhow::Result<Arc<Check>> {
        self.earliest.fetch_min(from.0, Relaxed);
        let mut latest = self.latest.lock().await;
        if let Some(check) = latest.as_ref().filter(|it| it.begun >= after && it.from <= from) {
            return Ok(check.clone());
        }
        let from = from.min(Day(self.earliest.swap(u16::MAX, Relaxed)));
        Ok(latest.insert(self.examine(from).await?.into()).clone())
    }

    pub(super) async fn shards(&self) -> anyhow::Result<Shards> {
        let home = self.home.clone();
        let network = spawn_blocking(move || Network::of(&home)).await??;
        Shards::for_node(&self.node, network, &self.witnesses, &self.directory).await
    }

    async fn examine(&self, from: Day) -> anyhow::Result<Check> {
        let (begun, shards) = (Instant::now(), self.shards().await?);
        let pinned = shards.pin().await?;
        let (losses, silent) = shards.losses(Losses { from: Some(from), to: None }).await?;
        let lacks_until = losses.into_iter().map(|(_, loss)| loss).chain(shards.forgotten()).map(|loss| loss.to).max();
        Ok(Check { begun, from, shards, pinned, lacks_until, has_unheard: !silent.is_empty() })
    }
}

impl Check {
    async fn trace(&self, client: PublicKey, item: ItemTag, since: Day) -> anyhow::Result<Trace> {
        let find = async |it: &Pinned| self.shards.read(it.shard, &FindAttempts { client, item, whole: it.tree }).await;
        let mut trace = Trace::since(since, self.lacks_until >= Some(since));
        trace.has_unheard = self.has_unheard;
        try_join_all(self.pinned.iter().map(find)).await?.into_iter().for_each(|shards| trace.add(shards));
        Ok(trace)
    }
}
