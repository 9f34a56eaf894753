//! Asking a bureau's inbox, by way of any replica of the directory and any of the bureau's instances.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Seek;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::system::AtOffset;
use alibi_base::{Peer, PublicKey};
use alibi_directory::desk::AskInbox;
use alibi_protocol::mail::{Answer, Ask, Failure, Held, ItemId, Label, MOST_SOUGHT, SPAN_BYTES, Search, Shelf};
use alibi_protocol::upload::{UploadId, measure};
use alibi_rpc::Node;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

const PROBE_TIME: Duration = Duration::from_secs(10);
/// How long a read waits while her line brings nothing.
const READ_TIME: Duration = Duration::from_secs(300);
/// Enough for an election in the directory, or a restart of the inbox.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(500);
/// A parcel starts again if its instance fails and the next has an inbox of its own.
const MOST_SETBACKS: usize = 3;
/// Those that wait together at the inbox share one look at its stores.
const LISTS_AT_ONCE: usize = 4;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unreached {
    #[error("none of its instances answers, through any replica of the directory")]
    Silent,
    #[error("an instance that may have its inbox does not answer")]
    PartlySilent,
    #[error(transparent)]
    Inbox(#[from] Failure),
}

type Way = (Peer, PublicKey);

pub struct Bureau {
    pub name: String,
    node: Node,
    ways: Vec<Way>,
    /// The way that last worked, or why she has given the bureau up.
    found: Mutex<Option<Result<Way, Unreached>>>,
}

impl Bureau {
    pub fn new(name: String, instances: &[PublicKey], replicas: &[Peer], node: Node) -> Arc<Self> {
        let ways = replicas.iter().flat_map(|replica| instances.iter().map(|instance| (*replica, *instance))).collect();
        Arc::new(Self { name, node, ways, found: Mutex::default() })
    }

    pub async fn list(&self, search: Search) -> Result<Vec<Held>, Unreached> {
        match self.ask(Ask::List(search)).await? {
            Answer::Listed(held) => Ok(held),
            other => Err(other.into_failure().into()),
        }
    }

    pub async fn list_items(&self, ids: &[ItemId]) -> Result<Vec<Held>, Unreached> {
        let lists = Vec::from_iter(ids.chunks(MOST_SOUGHT).map(|some| self.list(Search::Items(some.to_vec()))));
        stream::iter(lists).buffered(LISTS_AT_ONCE).try_concat().await
    }

    /// Returns once the parcel is in a majority of the stores, and on the endpoint's roll. With no file it is empty.
    pub async fn put(&self, story: &str, label: Label, parcel: Option<&File>) -> anyhow::Result<()> {
        parcel.map(|mut parcel| parcel.rewind()).transpose()?;
        let (size, sha256) = parcel.map_or_else(|| measure(std::io::empty()), measure)?;
        let (mut offset, mut setbacks) = (0, 0);
        loop {
            let mut bytes = vec![0; SPAN_BYTES.min(size - offset) as usize];
            parcel.map(|parcel| parcel.read_exact_at(&mut bytes, offset)).transpose()?;
            match self.ask(Ask::Put { story: Shelf::of_story(story), label, size, sha256, offset, bytes }).await? {
                Answer::Stored(_) => return Ok(()),
                Answer::Lacks(next) if next < size && setbacks < MOST_SETBACKS => {
                    (offset, setbacks) = (next, setbacks + usize::from(next <= offset));
                }
                other => return Err(other.into_failure().into()),
            }
        }
    }

    /// For an ask whose answer is bytes.
    pub async fn read(&self, ask: Ask) -> Result<Vec<u8>, Unreached> {
        match self.ask(ask).await? {
            Answer::Bytes(bytes) => Ok(bytes),
            other => Err(other.into_failure().into()),
        }
    }

    /// Whether it has removed this parcel, which it does not list, on purpose.
    pub(crate) async fn has_removed(&self, parcel: UploadId) -> Result<bool, Unreached> {
        match self.ask(Ask::Inspect(parcel)).await? {
            Answer::Failed(Failure::Removed) => Ok(true),
            Answer::Failed(Failure::NoCopy) | Answer::Inspected => Ok(false),
            other => Err(other.into_failure().into()),
        }
    }

    /// Returns as [`Self::put`] does.
    pub async fn put_key(&self, story: Shelf, label: Label, key: Vec<u8>) -> Result<(), Unreached> {
        match self.ask(Ask::put_key(story, label, key)).await? {
            Answer::Stored(_) => Ok(()),
            other => Err(other.into_failure().into()),
        }
    }

    pub async fn has_no_inbox(&self) -> bool {
        self.way().await == Err(Failure::NoInbox.into())
    }

    /// Every ask may be repeated, so one that fails on its way is made once more, by a way that answers then.
    pub async fn ask(&self, ask: Ask) -> Result<Answer, Unreached> {
        let way = self.way().await?;
        if let Ok(answer) = self.ask_by(way, ask.clone()).await {
            return Ok(answer);
        }
        self.found.lock().await.take_if(|found| *found == Ok(way));
        self.ask_by(self.way().await?, ask).await
    }

    async fn way(&self) -> Result<Way, Unreached> {
        let (mut found, give_up) = (self.found.lock().await, Instant::now() + PATIENCE);
        while found.is_none() {
            match self.probe().await {
                Err(why) if why != Failure::NoInbox.into() && Instant::now() < give_up => sleep(RETRY_GAP).await,
                outcome => *found = Some(outcome),
            }
        }
        found.clone().expect("the loop has ended")
    }

    /// The way that answers first. It takes every instance's word to show that there is no inbox.
    async fn probe(&self) -> Result<Way, Unreached> {
        let probe = |way: Way| async move {
            let answer = timeout(PROBE_TIME, self.ask_by(way, Ask::List(Search::Items(Vec::new())))).await;
            (way, answer.unwrap_or(Err(Unreached::Silent)))
        };
        let (mut probes, mut why) = (FuturesUnordered::from_iter(self.ways.iter().copied().map(probe)), None);
        let mut without = BTreeSet::new();
        while let Some((way @ (_, instance), outcome)) = probes.next().await {
            match outcome {
                Ok(_) => return Ok(way),
                Err(Unreached::Silent) => {}
                Err(Unreached::Inbox(Failure::NoInbox)) => _ = without.insert(instance),
                Err(told) => why = Some(told),
            }
        }
        Err(why.unwrap_or(match self.ways.iter().all(|(_, instance)| without.contains(instance)) {
            _ if without.is_empty() => Unreached::Silent,
            true => Failure::NoInbox.into(),
            false => Unreached::PartlySilent,
        }))
    }

    async fn ask_by(&self, (replica, endpoint): Way, ask: Ask) -> Result<Answer, Unreached> {
        let patience = if matches!(ask, Ask::ReadItem { .. } | Ask::List(_)) { READ_TIME } else { AskInbox::TIMEOUT };
        match self.node.download(replica, &AskInbox { endpoint, ask }, patience).await {
            Ok(Ok(Some(Answer::Failed(why @ (Failure::NoInbox | Failure::InboxDown))))) => Err(why.into()),
            Ok(Ok(Some(answer))) => Ok(answer),
            _ => Err(Unreached::Silent),
        }
    }
}
