//! Keeping the marks of an endpoint's items at the witnesses, so that losing the whole site hides no loss.
//!
//! No sender hears "stored" until both the roll and the witnesses have her item. Each roll call gives either what only the
//! other has, and [`alibi_directory::marks`] says what the witnesses keep.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_directory::Marker;
use alibi_directory::marks::{Doubt, Item, Mark, Note, sum_of};
use alibi_inbox::Name;
use alibi_inbox::roll::Roll;
use futures_util::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

const AT_ONCE: usize = 1024;

type Accounts = Vec<(PublicKey, Arc<BTreeSet<Note>>)>;

/// Whoever keeps the marks.
pub trait Keeper: Send + Sync {
    /// Each account for which this endpoint answers.
    fn read(&self) -> BoxFuture<'_, io::Result<Accounts>>;

    /// `None` is its own account.
    fn add(&self, account: Option<PublicKey>, notes: Vec<Note>) -> BoxFuture<'_, io::Result<()>>;
}

impl Keeper for Marker {
    fn read(&self) -> BoxFuture<'_, io::Result<Accounts>> {
        Box::pin(async { Marker::read(self).await.map_err(unreached) })
    }

    fn add(&self, account: Option<PublicKey>, notes: Vec<Note>) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { Marker::add(self, account.unwrap_or(self.endpoint()), &notes).await.map_err(unreached) })
    }
}

fn unreached(why: alibi_directory::Error) -> io::Error {
    io::Error::other(format!("the directory and the witnesses, which know of its items, cannot be asked: {why}"))
}

pub struct OffSite {
    keeper: Arc<dyn Keeper>,
    roll: Arc<Roll>,
    waiting: mpsc::Sender<(Name, oneshot::Sender<Result<(), String>>)>,
}

/// What the witnesses and the roll held at one time.
pub struct Held {
    accounts: Accounts,
    /// The roll, which has every item that stands in an account.
    pub names: Vec<Name>,
}

impl OffSite {
    /// Needs a tokio runtime. Items that come together share one call.
    pub fn new(keeper: Arc<dyn Keeper>, roll: Arc<Roll>) -> Self {
        let (waiting, mut queue) = mpsc::channel(AT_ONCE);
        let off_site = Self { keeper: keeper.clone(), roll: roll.clone(), waiting };
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, AT_ONCE).await > 0 {
                let (names, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                let notes = names.iter().map(|name| Note::Stored(Item::new(name.mark(), 1))).collect();
                let roll = roll.clone();
                let rolled = async { spawn_blocking(move || roll.note(&names)).await? };
                let noted = tokio::try_join!(rolled, keeper.add(None, notes)).map(drop).map_err(|why| why.to_string());
                senders.into_iter().for_each(|sender| drop(sender.send(noted.clone())));
            }
        });
        off_site
    }

    /// Returns once both the witnesses and the roll have the item.
    pub async fn note(&self, name: Name) -> io::Result<()> {
        let (done, noted) = oneshot::channel();
        self.waiting.send((name, done)).await.map_err(io::Error::other)?;
        noted.await.map_err(io::Error::other)?.map_err(io::Error::other)
    }

    /// Gives the roll each mark that only the witnesses have.
    pub async fn read(&self) -> io::Result<Held> {
        let (accounts, roll) = (self.keeper.read().await?, self.roll.clone());
        let read = move || {
            let mut held = Held { accounts, names: roll.read()? };
            let mut known = BTreeSet::from_iter(held.names.iter().map(Name::mark));
            let marks = held.items([0; 8]..=[u8::MAX; 8]).map(|(_, item)| item.mark).filter(|mark| known.insert(*mark));
            let lacking = Vec::from_iter(marks.map(Name::of_mark));
            if !lacking.is_empty() {
                roll.note(&lacking)?;
            }
            held.names.extend(lacking);
            Ok(held)
        };
        spawn_blocking(read).await?
    }

    /// Tells the witnesses what they lack of the roll, whose items so many inboxes were `found` to have.
    pub async fn mend(&self, held: &Held, found: impl Fn(&Name) -> u8) -> io::Result<()> {
        let lacking = held.names.iter().filter_map(|name| {
            let (mark, found) = (name.mark(), found(name));
            // A lost item that was given up stays so, whatever an old roll says.
            let is_news = found > held.inboxes_with(mark) || !held.has_ever_had(mark);
            is_news.then(|| Note::Stored(Item::new(mark, found.max(1))))
        });
        self.keeper.add(None, lacking.collect()).await
    }

    /// Takes back all that was noted of these items, but that so many inboxes still have each.
    pub async fn give_up(&self, held: &Held, items: &BTreeMap<Mark, u8>) -> io::Result<()> {
        let left =
            items.iter().filter(|(_, left)| **left > 0).map(|(mark, left)| Note::Stored(Item::new(*mark, *left)));
        self.keeper.add(None, left.collect()).await?;
        let noted = items.keys().flat_map(|mark| held.items(*mark..=*mark));
        self.add_to_each(noted.map(|(account, item)| (account, Note::GivenUp(item))).collect()).await
    }

    /// The witnesses must have all of the roll.
    pub async fn settle_doubts(&self, held: &Held) -> io::Result<()> {
        self.add_to_each(held.doubts().map(|(account, doubt)| (account, Note::Settled(doubt))).collect()).await
    }

    async fn add_to_each(&self, mut notes: Vec<(PublicKey, Note)>) -> io::Result<()> {
        notes.sort_unstable();
        for same in notes.chunk_by(|one, next| one.0 == next.0) {
            self.keeper.add(Some(same[0].0), same.iter().map(|(_, note)| *note).collect()).await?;
        }
        Ok(())
    }
}

impl Held {
    /// Every note of an item with one of these marks, with its account, and whether it stands.
    fn noted(&self, marks: RangeInclusive<Mark>) -> impl Iterator<Item = (PublicKey, Item, bool)> {
        let first = Note::Stored(Item { mark: *marks.start(), tag: 0, inboxes: 0 });
        let last = Note::Stored(Item { mark: *marks.end(), tag: u32::MAX, inboxes: u8::MAX });
        self.accounts.iter().flat_map(move |(account, notes)| {
            notes.range(first..=last).filter_map(move |note| match *note {
                Note::Stored(item) => Some((*account, item, !notes.contains(&Note::GivenUp(item)))),
                _ => None,
            })
        })
    }

    fn items(&self, marks: RangeInclusive<Mark>) -> impl Iterator<Item = (PublicKey, Item)> {
        self.noted(marks).filter_map(|(account, item, stands)| stands.then_some((account, item)))
    }

    fn has_ever_had(&self, mark: Mark) -> bool {
        self.noted(mark..=mark).next().is_some()
    }

    /// How many inboxes must have an item.
    pub fn inboxes_with(&self, mark: Mark) -> u8 {
        self.items(mark..=mark).map(|(_, item)| item.inboxes).max().unwrap_or(0)
    }

    /// Those that are not settled.
    pub fn doubts(&self) -> impl Iterator<Item = (PublicKey, Doubt)> {
        self.accounts.iter().flat_map(|(account, notes)| {
            let doubts = notes.iter().rev().take_while(|note| matches!(note, Note::Doubt(_) | Note::Settled(_)));
            doubts.filter_map(move |note| match *note {
                Note::Doubt(doubt) if !notes.contains(&Note::Settled(doubt)) => Some((*account, doubt)),
                _ => None,
            })
        })
    }

    /// Whether the roll has all that the directory of an earlier release had only a sum of. Later items follow those.
    pub fn has_the_unnamed(&self) -> bool {
        let Some(sums) = self.doubts().map(|(_, doubt)| doubt.unnamed).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let is_unnamed = |mark: &Mark| self.noted(*mark..=*mark).all(|(_, item, _)| item.tag != 0);
        let (wanted, mut sum) = (sum_of(&sums), Mark::default());
        sum == wanted
            || self.names.iter().map(Name::mark).filter(is_unnamed).any(|mark| {
                sum = sum_of([&sum, &mark]);
                sum == wanted
            })
    }
}

#[cfg(test)]
pub mod tests {
    use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

    use parking_lot::Mutex;

    use super::*;

    const OWN: PublicKey = PublicKey([1; 32]);
    pub const FORMER: PublicKey = PublicKey([2; 32]);

    #[derive(Default)]
    pub struct InMemory {
        accounts: Mutex<BTreeMap<PublicKey, Arc<BTreeSet<Note>>>>,
        /// It goes down after so many calls that add something.
        pub calls_left: AtomicI32,
    }

    impl InMemory {
        pub fn new() -> Arc<Self> {
            Arc::new(Self { calls_left: i32::MAX.into(), ..Self::default() })
        }
    }

    impl Keeper for InMemory {
        fn read(&self) -> BoxFuture<'_, io::Result<Accounts>> {
            Box::pin(async { Ok(self.accounts.lock().clone().into_iter().collect()) })
        }

        fn add(&self, account: Option<PublicKey>, notes: Vec<Note>) -> BoxFuture<'_, io::Result<()>> {
            Box::pin(async move {
                if !notes.is_empty() && self.calls_left.fetch_sub(1, Relaxed) <= 0 {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                Arc::make_mut(self.accounts.lock().entry(account.unwrap_or(OWN)).or_default()).extend(notes);
                Ok(())
            })
        }
    }
}
