//! What a follower's news rests on: a quorum-confirmed read, and for a lease a recent write too.
//!
//! A follower counts its lease from when it asked, so any confirmation that began after its call arrived will do. A
//! replica thus asks the quorum about once a second, however many nodes follow it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_replica::{Group, GroupError, Replica, Unavailable};
use tokio::sync::Mutex;

use crate::calls::WriteNothing;
use crate::state::State;

/// A write is tried again once the last is this old, and callers wait for it once the last is that old.
const WRITE_EVERY: Duration = Duration::from_secs(2);
const WRITE_GOOD_FOR: Duration = Duration::from_secs(5);
/// As long as any command may take, so that slow disks still count.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Reads {
    reads: Shared,
    writes: Shared,
    writing_since: parking_lot::Mutex<Option<Instant>>,
}

/// The moment that the latest try to succeed vouches for, and the turn to make another.
#[derive(Default)]
struct Shared {
    succeeded: parking_lot::Mutex<Option<Instant>>,
    /// Holds when the latest failure began, so that those who waited behind it do not each wait for their own.
    turn: Mutex<Option<(Instant, Unavailable)>>,
}

impl Reads {
    /// Returns once the replica holds everything that was committed before `arrived`.
    pub async fn confirm(&self, replica: &Replica<State>, arrived: Instant) -> Result<(), Unavailable> {
        let read = async {
            let begun = Instant::now();
            replica.read(|_| begun).await
        };
        self.reads.ensure(|begun| begun > arrived, read).await
    }

    /// Returns once the group has lately recorded something. One that cannot would keep listing what it should drop,
    /// so its newest snapshot is not fresh. The read that follows must begin after the moment that this returns.
    pub async fn confirm_writes(self: &Arc<Self>, group: &Group, arrived: Instant) -> Result<Instant, Unavailable> {
        let within = |age| move |ended: Instant| ended.elapsed() < age;
        // The first write after a break may have called the roll.
        let read_after = || self.writing_since.lock().map_or(arrived, |since| since.max(arrived));
        if self.writes.holds(within(WRITE_EVERY)) {
            return Ok(read_after());
        }
        let (this, group) = (self.clone(), group.clone());
        let renewal = tokio::spawn(async move {
            let write = async {
                group.call(&WriteNothing, WRITE_TIMEOUT).await.map_err(|error| match error {
                    GroupError::Unavailable(why) => why,
                    GroupError::Rpc(_) => Unavailable::NoQuorum,
                })?;
                if !this.writes.holds(within(WRITE_GOOD_FOR)) {
                    *this.writing_since.lock() = Some(Instant::now());
                }
                Ok(Instant::now())
            };
            this.writes.ensure(within(WRITE_EVERY), write).await
        });
        if !self.writes.holds(within(WRITE_GOOD_FOR)) {
            renewal.await.or(Err(Unavailable::NoQuorum))??;
        }
        Ok(read_after())
    }
}

impl Shared {
    fn holds(&self, is_recent: impl Fn(Instant) -> bool) -> bool {
        self.succeeded.lock().is_some_and(is_recent)
    }

    async fn ensure(
        &self,
        is_recent: impl Fn(Instant) -> bool + Copy,
        attempt: impl Future<Output = Result<Instant, Unavailable>>,
    ) -> Result<(), Unavailable> {
        if self.holds(is_recent) {
            return Ok(());
        }
        let queued = Instant::now();
        let mut failure = self.turn.lock().await;
        match &*failure {
            _ if self.holds(is_recent) => return Ok(()),
            Some((begun, why)) if *begun > queued => return Err(why.clone()),
            _ => {}
        }
        let begun = Instant::now();
        let vouched = attempt.await.inspect_err(|why| *failure = Some((begun, why.clone())))?;
        *self.succeeded.lock() = Some(vouched);
        Ok(())
    }
}
