//! Keeping the marks of an endpoint's newest items in the directory, so that losing the whole site hides no loss.
//!
//! No sender hears "stored" until the directory has her item's mark and the witnesses know of that. Stores that are lost or
//! go back always lack their newest items, so the newest marks are enough to show that. A mark is dropped only when its
//! item has been found and many later ones have too, or when its loss is accepted. [`alibi_directory::marks`] says how
//! a list of them is known to be whole.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use alibi_directory::Marker;
use alibi_directory::marks::{Account, Change, Mark, sum_of};
use futures_util::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};

/// That is 128 kB of the directory for each endpoint.
const KEPT: usize = 16_384;
const AT_ONCE: usize = 1024;

/// Whoever keeps the marks.
pub trait Keeper: Send + Sync {
    fn read(&self) -> BoxFuture<'_, io::Result<Account>>;

    fn change(&self, change: Change) -> BoxFuture<'_, io::Result<()>>;
}

impl Keeper for Marker {
    fn read(&self) -> BoxFuture<'_, io::Result<Account>> {
        Box::pin(async { Marker::read(self).await.map_err(unreached) })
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
    waiting: mpsc::Sender<(Mark, oneshot::Sender<Result<(), String>>)>,
}

impl OffSite {
    /// Needs a tokio runtime. Marks that come together share one call.
    pub fn new(keeper: Arc<dyn Keeper>) -> Self {
        let (waiting, mut queue) = mpsc::channel(AT_ONCE);
        let off_site = Self { keeper: keeper.clone(), waiting };
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, AT_ONCE).await > 0 {
                let (marks, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                let added = keeper.change(Change::Add(marks)).await.map_err(|why| why.to_string());
                senders.into_iter().for_each(|sender| drop(sender.send(added.clone())));
            }
        });
        off_site
    }

    pub async fn add(&self, mark: Mark) -> io::Result<()> {
        let (done, added) = oneshot::channel();
        self.waiting.send((mark, done)).await.map_err(io::Error::other)?;
        added.await.map_err(io::Error::other)?.map_err(io::Error::other)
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
            Some(rest) => self.change(Change::Recall, &rest[rest.len().saturating_sub(KEPT)..]).await?,
            None => {}
        }
        let newest_found = held.marks.iter().rev().filter(|mark| !missing.contains(*mark));
        self.change(Change::Drop, &Vec::from_iter(newest_found.skip(KEPT).copied())).await
    }

    /// Gives up the `lost` items, and any that neither the directory nor the `roll` names.
    pub async fn accept(&self, lost: &[Mark], roll: &[Mark]) -> io::Result<()> {
        self.change(Change::Drop, lost).await?;
        let others = self.keeper.read().await?.lacks(roll);
        self.keeper.change(Change::Accept(sum_of(&others))).await
    }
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
    async fn no_flood_pushes_out_a_lost_items_mark_and_a_restored_directory_gets_the_newest_again() {
        let (keeper, roll) = (InMemory::new(), Vec::from_iter((1..=KEPT as u64 + 10).map(u64::to_be_bytes)));
        let (off_site, held) = (OffSite::new(keeper.clone()), || keeper.0.lock().clone().unwrap());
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
        assert_eq!(held().rest_in(&roll[5..20]).unwrap(), roll[5..9]);
    }
}
