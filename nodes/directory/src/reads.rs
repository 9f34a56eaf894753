//! What a follower's news rests on: a quorum-confirmed read, and for a lease a recent write too.
//!
//! A follower counts its lease from when it asked, so any confirmation that began after its call arrived will do. A
//! replica thus asks the quorum about once a second, however many nodes follow it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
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
    /// [`Replica::peer_starts`] before the last write began.
    written_after: AtomicU64,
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

    /// The same, and after a write that no other replica's start has followed. Most may have come back on old disks,
    /// and a write calls the roll then.
    pub async fn confirm_for_lease(
        self: &Arc<Self>,
        replica: &Replica<State>,
        group: &Group,
        arrived: Instant,
    ) -> Result<(), Unavailable> {
        loop {
            let starts = replica.peer_starts();
            self.confirm(replica, self.confirm_writes(group, arrived, starts).await?).await?;
            if replica.peer_starts() == starts {
                return Ok(());
            }
        }
    }

    /// Returns once the group has lately recorded something. One that cannot would keep listing what it should drop,
    /// so its newest snapshot is not fresh. The read that follows must begin after the moment that this returns.
    async fn confirm_writes(
        self: &Arc<Self>,
        group: &Group,
        arrived: Instant,
        starts: u64,
    ) -> Result<Instant, Unavailable> {
        // The first write after a break may have called the roll.
        let read_after = || self.writing_since.lock().map_or(arrived, |since| since.max(arrived));
        if self.writes.holds(self.within(WRITE_EVERY, starts)) {
            return Ok(read_after());
        }
        let (this, group) = (self.clone(), group.clone());
        let renewal = tokio::spawn(async move {
            let write = async {
                group.call(&WriteNothing, WRITE_TIMEOUT).await.map_err(|error| match error {
                    GroupError::Unavailable(why) => why,
                    GroupError::Rpc(_) => Unavailable::NoQuorum,
                })?;
                if !this.writes.holds(this.within(WRITE_GOOD_FOR, starts)) {
                    *this.writing_since.lock() = Some(Instant::now());
                }
                this.written_after.fetch_max(starts, SeqCst);
                Ok(Instant::now())
            };
            this.writes.ensure(this.within(WRITE_EVERY, starts), write).await
        });
        if !self.writes.holds(self.within(WRITE_GOOD_FOR, starts)) {
            renewal.await.or(Err(Unavailable::NoQuorum))??;
        }
        Ok(read_after())
    }

    fn within(&self, age: Duration, starts: u64) -> impl Fn(Instant) -> bool + Copy {
        move |ended| ended.elapsed() < age && self.written_after.load(SeqCst) >= starts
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use alibi_base::{Identity, Peer};
    use alibi_replica::Options;
    use alibi_rpc::Node;
    use tokio::time::{sleep, timeout};

    use super::*;

    const AGAIN: Duration = Duration::from_millis(20);

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn no_lease_rests_on_a_write_from_before_the_others_restarted() {
        // No other test takes a port on this address, and the kernel hands out none so low.
        let ip = [127, 252, rand::random(), rand::random_range(1..255)];
        let identity = |host: u8| Identity::from_seed([host; 32]);
        let peers =
            [0, 1, 2].map(|host| Peer { key: identity(host).public(), address: (ip, 7000 + u16::from(host)).into() });
        let (folder, takes_writes) = (tempfile::tempdir().unwrap(), Arc::new(AtomicBool::new(true)));
        let data = |host: u8| folder.path().join(host.to_string());
        let start = async |host: u8, data| {
            // A closed node gives up its port a moment later.
            let node = loop {
                match Node::bind(&identity(host), peers[usize::from(host)].address) {
                    Err(why) if why.kind() == std::io::ErrorKind::AddrInUse => sleep(AGAIN).await,
                    bound => break bound.unwrap(),
                }
            };
            let takes_writes = takes_writes.clone();
            let write = move || if takes_writes.load(SeqCst) { Ok(()) } else { Err(Unavailable::NoQuorum) };
            node.serve(|_| true, move |_, WriteNothing| std::future::ready(write()));
            let options = Options { data, members: peers.into(), oldest_first: true, operator: identity(9).public() };
            (Replica::<State>::start(&node, options, ()).await.unwrap(), Group::new(&node, &peers))
        };
        (0..5).for_each(|disk| alibi_replica::create(&data(disk), &peers).unwrap());
        let ((running, group), reads) = (start(0, data(0)).await, Arc::<Reads>::default());
        let others = [start(1, data(1)).await.0, start(2, data(2)).await.0];
        let lease = async || reads.confirm_for_lease(&running, &group, Instant::now()).await;
        while lease().await.is_err() {
            sleep(AGAIN).await;
        }

        takes_writes.store(false, SeqCst);
        for other in others {
            other.stop().await;
        }
        let _on_first_disks = [start(1, data(3)).await, start(2, data(4)).await];
        while running.read(|_| ()).await.is_err() {
            sleep(AGAIN).await;
        }
        assert_ne!(timeout(Duration::from_secs(1), lease()).await, Ok(Ok(())));
        takes_writes.store(true, SeqCst);
        while lease().await.is_err() {
            sleep(AGAIN).await;
        }
    }
}
