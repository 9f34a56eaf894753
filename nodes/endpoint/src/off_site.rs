//! Keeping the marks of an endpoint's newest items in the directory, so that losing the whole site hides no loss.
//!
//! No sender hears "stored" until the directory has her item's mark and the witnesses know of that. Stores that are lost or
//! go back always lack their newest items, so the newest marks are enough to show that. A mark is dropped only when its
//! item has been found and many later ones have too, or when its loss is accepted. [`alibi_directory::marks`] says how
//! a list of them is known to be whole.
//!
//! For that the roll and the directory must name the same items, once each. So a batch reaches the directory, and then the
//! roll, before the next begins. After a crash or a failure, the roll first takes what reached only the directory.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use alibi_directory::Marker;
use alibi_directory::marks::{Account, Change, Mark, sum_of};
use alibi_inbox::Name;
use alibi_inbox::roll::Roll;
use futures_util::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

/// That is 128 kB of the directory for each endpoint.
const KEPT: usize = 16_384;
const AT_ONCE: usize = 1024;

/// Whoever keeps the marks.
pub trait Keeper: Send + Sync {
    fn read(&self) -> BoxFuture<'_, io::Result<Account>>;

    /// Those of the bureau's other instances.
    fn read_others(&self) -> BoxFuture<'_, io::Result<Vec<Mark>>>;

    fn change(&self, change: Change) -> BoxFuture<'_, io::Result<()>>;
}

impl Keeper for Marker {
    fn read(&self) -> BoxFuture<'_, io::Result<Account>> {
        Box::pin(async { Marker::read(self).await.map_err(unreached) })
    }

    fn read_others(&self) -> BoxFuture<'_, io::Result<Vec<Mark>>> {
        Box::pin(async { Marker::read_others(self).await.map_err(unreached) })
    }

    fn change(&self, change: Change) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { Marker::change(self, change).await.map_err(unreached) })
    }
}

fn unreached(why: alibi_directory::Error) -> io::Error {
    io::Error::other(format!("the directory, which knows of the newest items, cannot be asked: {why}"))
}

pub struct OffSite {
    pub keeper: Arc<dyn Keeper>,
    waiting: mpsc::Sender<(Name, oneshot::Sender<Result<(), String>>)>,
}

/// Gives the roll each mark that only the directory has. Returns what both then hold.
pub async fn catch_up(keeper: &dyn Keeper, roll: Arc<Roll>) -> io::Result<(Account, Vec<Name>, Vec<Mark>)> {
    let held = keeper.read().await?;
    let read = move || {
        let mut names = roll.read()?;
        let mut marks = Vec::from_iter(names.iter().map(Name::mark));
        let (mut known, count) = (BTreeSet::from_iter(marks.iter().copied()), names.len());
        marks.extend(held.marks.iter().filter(|mark| known.insert(**mark)));
        names.extend(marks[count..].iter().copied().map(Name::of_mark));
        if names.len() > count {
            roll.note(&names[count..])?;
        }
        Ok((held, names, marks))
    };
    spawn_blocking(read).await?
}

struct Scribe {
    keeper: Arc<dyn Keeper>,
    roll: Arc<Roll>,
    /// The roll's marks, and perhaps some whose loss has been accepted since. `None` unless the last batch went well.
    seen: Option<BTreeSet<Mark>>,
}

impl Scribe {
    async fn note(&mut self, names: Vec<Name>) -> io::Result<()> {
        let mut marks = Vec::from_iter(names.iter().map(Name::mark));
        let mut seen = match self.seen.take() {
            Some(seen) if !marks.iter().any(|mark| seen.contains(mark)) => seen,
            _ => BTreeSet::from_iter(catch_up(&*self.keeper, self.roll.clone()).await?.2),
        };
        marks.retain(|mark| seen.insert(*mark));
        self.keeper.change(Change::Add(marks)).await?;
        let roll = self.roll.clone();
        spawn_blocking(move || roll.note(&names)).await??;
        self.seen = Some(seen);
        Ok(())
    }
}

impl OffSite {
    /// Needs a tokio runtime. Items that come together share one call.
    pub fn new(keeper: Arc<dyn Keeper>, roll: Arc<Roll>) -> Self {
        let (waiting, mut queue) = mpsc::channel(AT_ONCE);
        let off_site = Self { keeper: keeper.clone(), waiting };
        tokio::spawn(async move {
            let (mut scribe, mut batch) = (Scribe { keeper, roll, seen: None }, Vec::new());
            while queue.recv_many(&mut batch, AT_ONCE).await > 0 {
                let (names, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                let noted = scribe.note(names).await.map_err(|why| why.to_string());
                senders.into_iter().for_each(|sender| drop(sender.send(noted.clone())));
            }
        });
        off_site
    }

    /// Returns once both the directory and the roll have the item.
    pub async fn note(&self, name: Name) -> io::Result<()> {
        let (done, noted) = oneshot::channel();
        self.waiting.send((name, done)).await.map_err(io::Error::other)?;
        noted.await.map_err(io::Error::other)?.map_err(io::Error::other)
    }

    async fn change(&self, change: fn(Vec<Mark>) -> Change, marks: &[Mark]) -> io::Result<()> {
        for some in marks.chunks(AT_ONCE) {
            self.keeper.change(change(some.to_vec())).await?;
        }
        Ok(())
    }

    /// Takes what a roll call found of the marks that were `held`, and the `rest` if the roll has them all.
    pub async fn tidy(&self, held: &Account, rest: Option<&[Mark]>, missing: &BTreeSet<Mark>) -> io::Result<()> {
        match rest.filter(|_| held.has_gap) {
            Some([]) => self.keeper.change(Change::Recall(Vec::new())).await?,
            Some(rest) => self.change(Change::Recall, newest(rest)).await?,
            None => {}
        }
        let newest_found = held.marks.iter().rev().filter(|mark| !missing.contains(*mark));
        self.change(Change::Drop, &Vec::from_iter(newest_found.skip(KEPT).copied())).await
    }

    /// Gives up the `lost` items, and any that neither the directory nor the `roll` names. The directory gets the
    /// roll's newest marks, and only the last step closes a gap.
    pub async fn accept(&self, lost: &[Mark], roll: &[Mark]) -> io::Result<()> {
        self.change(Change::Add, &self.keeper.read().await?.lacks(newest(roll))).await?;
        self.change(Change::Drop, lost).await?;
        let others = self.keeper.read().await?.lacks(roll);
        self.keeper.change(Change::Accept(sum_of(&others))).await
    }
}

fn newest(marks: &[Mark]) -> &[Mark] {
    &marks[marks.len().saturating_sub(KEPT)..]
}

#[cfg(test)]
pub mod tests {
    use parking_lot::Mutex;

    use super::*;

    /// `None` while it is down.
    pub struct InMemory(pub Mutex<Option<Account>>);

    impl InMemory {
        pub fn new() -> Arc<Self> {
            Arc::new(Self(Some(Account::default()).into()))
        }
    }

    impl Keeper for InMemory {
        fn read(&self) -> BoxFuture<'_, io::Result<Account>> {
            Box::pin(async { self.0.lock().clone().ok_or(io::ErrorKind::TimedOut.into()) })
        }

        fn read_others(&self) -> BoxFuture<'_, io::Result<Vec<Mark>>> {
            Box::pin(async { Ok(Vec::new()) })
        }

        fn change(&self, change: Change) -> BoxFuture<'_, io::Result<()>> {
            Box::pin(async move {
                let mut held = self.0.lock();
                let held = held.as_mut().ok_or(io::ErrorKind::TimedOut)?;
                // A call whose answer is lost is made again.
                held.change(&change);
                held.change(&change);
                Ok(())
            })
        }
    }

    #[tokio::test]
    async fn the_roll_makes_up_the_sum_after_a_crash_before_it_was_written_and_after_a_file_is_sent_again() {
        let (keeper, folder) = (InMemory::new(), tempfile::tempdir().unwrap());
        let roll = Arc::new(Roll::in_folder(folder.path()));
        let [cut_off, file] = ["files/ab", "files/cd"].map(|name| Name::at(name).unwrap());
        keeper.change(Change::Add(vec![cut_off.mark()])).await.unwrap();
        let off_site = OffSite::new(keeper.clone(), roll.clone());
        for name in [&file, &file, &cut_off] {
            off_site.note(name.clone()).await.unwrap();
            keeper.change(Change::Drop(vec![cut_off.mark(), file.mark()])).await.unwrap();
            let marks = Vec::from_iter(roll.read().unwrap().iter().map(Name::mark));
            assert_eq!((marks.len(), keeper.read().await.unwrap().rest_in(&marks)), (2, Some(marks)));
        }
    }

    #[tokio::test]
    async fn no_flood_pushes_out_a_lost_items_mark_and_a_restored_directory_gets_the_newest_again() {
        let (keeper, roll) = (InMemory::new(), Vec::from_iter((1..=KEPT as u64 + 10).map(u64::to_be_bytes)));
        let unused = Roll::in_folder("unused".as_ref()).into();
        let (off_site, held) = (OffSite::new(keeper.clone(), unused), || keeper.0.lock().clone().unwrap());
        off_site.change(Change::Add, &roll).await.unwrap();
        off_site.tidy(&held(), Some(&[]), &[roll[3]].into()).await.unwrap();
        assert_eq!(held().marks, [&roll[3..4], &roll[10..]].concat());
        assert!(held().rest_in(&roll).is_some() && held().rest_in(&roll[1..]).is_none());

        *keeper.0.lock() =
            Some(Account { marks: roll[roll.len() - 1..].to_vec(), sum: Some(sum_of(&roll)), has_gap: true });
        off_site.tidy(&held(), held().rest_in(&roll[1..]).as_deref(), &BTreeSet::new()).await.unwrap();
        assert!(held().has_gap);
        off_site.tidy(&held(), held().rest_in(&roll).as_deref(), &BTreeSet::new()).await.unwrap();
        assert_eq!(held(), Account { marks: roll[9..].to_vec(), sum: Some(sum_of(&roll)), has_gap: false });

        off_site.accept(&roll[20..], &roll[5..20]).await.unwrap();
        assert_eq!(held().marks, [&roll[9..20], &roll[5..9]].concat());
        assert_eq!(held().sum, Some(sum_of(&roll[5..20])));
    }
}
