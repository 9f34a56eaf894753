//! Keeping the marks of an endpoint's newest items in the directory, so that losing the whole site hides no loss.
//!
//! No sender hears "stored" until the directory has her item's mark and the witnesses know of that. Stores that are lost or
//! go back always lack their newest items, so the newest marks are enough to show that. A mark is dropped only when its
//! item has been found and many later ones have too, or when its loss is accepted.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use alibi_directory::Marker;
use alibi_directory::marks::{Change, Mark};
use futures_util::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};

/// That is 128 kB of the directory for each endpoint.
const KEPT: usize = 16_384;
/// So many of the roll's newest are given again to a directory that lacks them, as one does after its restore.
const RENEWED: usize = 1024;
const AT_ONCE: usize = 1024;

/// Whoever keeps the marks.
pub trait Keeper: Send + Sync {
    /// The newest is last.
    fn read(&self) -> BoxFuture<'_, io::Result<Vec<Mark>>>;

    fn change(&self, change: fn(Vec<Mark>) -> Change, marks: Vec<Mark>) -> BoxFuture<'_, io::Result<()>>;
}

impl Keeper for Marker {
    fn read(&self) -> BoxFuture<'_, io::Result<Vec<Mark>>> {
        Box::pin(async { Marker::read(self).await.map_err(unreached) })
    }

    fn change(&self, change: fn(Vec<Mark>) -> Change, marks: Vec<Mark>) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { Marker::change(self, change, &marks).await.map_err(unreached) })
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
                let added = keeper.change(Change::Add, marks).await.map_err(|why| why.to_string());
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

    /// Takes what a roll call found of the marks that were `held`, and of those on the `roll`.
    pub async fn tidy(&self, held: &[Mark], roll: &[Mark], missing: &BTreeSet<Mark>) -> io::Result<()> {
        let newest_found =
            |marks: &[Mark]| Vec::from_iter(marks.iter().rev().filter(|it| !missing.contains(*it)).copied());
        let known = BTreeSet::from_iter(held);
        // All after the first that it lacks are given again, since the witnesses keep those that were given last.
        let forgotten =
            newest_found(roll).into_iter().take(RENEWED).rev().skip_while(|mark| known.contains(mark)).collect();
        self.keeper.change(Change::Add, forgotten).await?;
        self.keeper.change(Change::Drop, newest_found(held).into_iter().skip(KEPT).collect()).await
    }
}

#[cfg(test)]
pub mod tests {
    use parking_lot::Mutex;

    use super::*;

    /// `None` while it is down.
    pub struct InMemory(pub Mutex<Option<Vec<Mark>>>);

    impl InMemory {
        pub fn new() -> Arc<Self> {
            Arc::new(Self(Some(Vec::new()).into()))
        }
    }

    impl Keeper for InMemory {
        fn read(&self) -> BoxFuture<'_, io::Result<Vec<Mark>>> {
            Box::pin(async { self.0.lock().clone().ok_or(io::ErrorKind::TimedOut.into()) })
        }

        fn change(&self, change: fn(Vec<Mark>) -> Change, marks: Vec<Mark>) -> BoxFuture<'_, io::Result<()>> {
            Box::pin(async move {
                let mut held = self.0.lock();
                let held = held.as_mut().ok_or(io::ErrorKind::TimedOut)?;
                match change(marks) {
                    Change::Add(marks) => held.extend(marks),
                    Change::Drop(marks) => held.retain(|mark| !marks.contains(mark)),
                }
                Ok(())
            })
        }
    }

    #[tokio::test]
    async fn no_flood_pushes_out_a_lost_items_mark_and_a_restored_directory_gets_the_newest_again() {
        let (keeper, roll) = (InMemory::new(), Vec::from_iter((0..KEPT as u64 + 10).map(u64::to_be_bytes)));
        let off_site = OffSite::new(keeper.clone());
        *keeper.0.lock() = Some(roll.clone());
        off_site.tidy(&roll, &roll, &[roll[3]].into()).await.unwrap();
        assert_eq!(keeper.read().await.unwrap(), [&roll[3..4], &roll[10..]].concat());

        *keeper.0.lock() = Some(Vec::new());
        off_site.tidy(&[], &roll, &BTreeSet::new()).await.unwrap();
        assert_eq!(keeper.read().await.unwrap(), roll[roll.len() - RENEWED..]);
    }
}
