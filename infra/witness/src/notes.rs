//! The notes: a set that only grows, for what no restore may lose and no head has room for.
//!
//! A note is confirmed once a quorum has it on disk. Any later quorum shares two witnesses with that one, and one of
//! those has never gone back. No epoch matters, since nothing is ever taken out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Peer, PublicKey, codec};
use alibi_records::witness::{GroupName, Standing, WitnessSet};
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::calls::Pass;
use crate::quorum::Reply;
use crate::{Error, MAX_NOTE, Witnesses};

/// A call has about this many bytes of notes, or fewer.
pub(crate) const BATCH_BYTES: usize = 256 << 10;

/// What some notes are about. Anyone may read them. A witness stores a topic by its place in this list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// Every endpoint that there has been, and the bookmarks that former ones have left.
    Bureaus,
    /// The items that were stored through this endpoint.
    Marks(PublicKey),
    /// This shard's finished days.
    Days(u16),
}

impl Topic {
    /// All that the log has signed for readers. It is filed under a shard that no network has, so any shard's key may add to it.
    pub const SIGNED: Self = Self::Days(u16::MAX);

    /// The only group that may add to it.
    pub fn group(self) -> GroupName {
        match self {
            Self::Bureaus | Self::Marks(_) => GroupName::Directory,
            Self::Days(shard) => GroupName::Shard(shard),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub topic: Topic,
    pub notes: Vec<Vec<u8>>,
}

/// It is answered with the witness's standing after the write, and whether that was allowed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Add {
    pub pass: Option<Pass>,
    pub batch: Batch,
}

impl Call for Add {
    const NAME: &'static str = "witness.add";
    const MAX_REQUEST: usize = 2 * (BATCH_BYTES + MAX_NOTE);
    type Reply = (Standing, bool);
}

/// How far a caller has read one witness. It holds only for one process, since the next may be on an old disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub process: u64,
    pub offset: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Wanted {
    Topic(Topic),
    /// For a member of this set.
    All(WitnessSet),
}

/// It is answered with the witness's standing before the read.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recall {
    pub wanted: Wanted,
    pub from: Cursor,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub batches: Vec<Batch>,
    pub next: Cursor,
    pub is_last: bool,
}

impl Call for Recall {
    const NAME: &'static str = "witness.notes";
    const MAX_REPLY: usize = 64 << 20;
    type Reply = (Standing, Page);
}

/// Reads one topic again and again, and fetches only what is new.
pub struct Reader<T> {
    witnesses: Witnesses,
    topic: Topic,
    read: Arc<Mutex<Read<T>>>,
}

struct Read<T> {
    notes: Arc<BTreeSet<T>>,
    cursors: BTreeMap<PublicKey, Cursor>,
    founded: Option<u64>,
    /// How often it has begun afresh, so as not to pass a note that the witnesses may have lost for one that they hold.
    starts: u64,
}

impl Witnesses {
    /// Whether this witness answers, and its release keeps no notes.
    pub async fn lacks_notes(&self, witness: Peer, timeout: Duration) -> bool {
        let recall = Recall { wanted: Wanted::Topic(Topic::Marks(witness.key)), from: Cursor::default() };
        matches!(self.node.call(witness, &recall, timeout).await, Err(alibi_rpc::Error::UnknownCall))
    }

    /// One [read](Reader::read) of a topic.
    pub async fn recall<T: Note>(&self, topic: Topic, timeout: Duration) -> Result<Vec<T>, Error> {
        Ok(Reader::<T>::new(self, topic).read(timeout).await?.iter().cloned().collect())
    }
}

/// What the notes of a topic are read as.
pub trait Note: Clone + Ord + DeserializeOwned + Send + Sync + 'static {}

impl<T: Clone + Ord + DeserializeOwned + Send + Sync + 'static> Note for T {}

impl<T: Note> Reader<T> {
    pub fn new(witnesses: &Witnesses, topic: Topic) -> Self {
        let read =
            Read { notes: Arc::default(), cursors: BTreeMap::new(), founded: witnesses.set().founded, starts: 0 };
        Self { witnesses: witnesses.clone(), topic, read: Arc::new(read.into()) }
    }

    /// Every note that was confirmed before this call, and perhaps some that never were.
    pub async fn read(&self, timeout: Duration) -> Result<Arc<BTreeSet<T>>, Error> {
        let (deadline, topic) = (Instant::now() + timeout, self.topic);
        loop {
            let (node, read, starts) = (self.witnesses.node.clone(), self.read.clone(), self.read.lock().starts);
            let ask = move |peer| read_to_end(node.clone(), peer, topic, read.clone(), timeout);
            let (set, _) = self.witnesses.gather(deadline - Instant::now(), ask).await?;
            let mut read = self.read.lock();
            if std::mem::replace(&mut read.founded, set.founded) != set.founded {
                read.start_afresh();
            } else if read.starts == starts {
                return Ok(read.notes.clone());
            }
        }
    }
}

async fn read_to_end<T: Note>(
    node: Node,
    peer: Peer,
    topic: Topic,
    read: Arc<Mutex<Read<T>>>,
    timeout: Duration,
) -> Reply<()> {
    loop {
        let (starts, from) = {
            let read = read.lock();
            (read.starts, read.cursors.get(&peer.key).copied())
        };
        let recall = Recall { wanted: Wanted::Topic(topic), from: from.unwrap_or_default() };
        let (standing, page) = match node.call(peer, &recall, timeout).await {
            Ok(answer) => answer,
            Err(why) => return (None, Err(why.to_string())),
        };
        let notes = page.batches.iter().flat_map(|batch| &batch.notes).map(|note| codec::decode::<T>(note));
        let Ok(notes) = notes.collect::<Result<Vec<_>, _>>() else {
            return (Some(standing), Err("it holds a note that this program cannot read".into()));
        };
        let mut read = read.lock();
        if read.starts != starts {
            continue;
        }
        if from.is_some_and(|from| from.process != page.next.process) {
            read.start_afresh();
            continue;
        }
        read.cursors.insert(peer.key, page.next);
        if !notes.is_empty() {
            Arc::make_mut(&mut read.notes).extend(notes);
        }
        if page.is_last {
            return (Some(standing), Ok(()));
        }
    }
}

impl<T> Read<T> {
    fn start_afresh(&mut self) {
        (self.notes, self.cursors, self.starts) = (Arc::default(), BTreeMap::new(), self.starts + 1);
    }
}
