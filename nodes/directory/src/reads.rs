//! What a follower's news rests on: a read that a quorum and the witnesses confirm, and for a lease a recent write too.
//!
//! A follower counts its lease from when it asked, so any confirmation that began after its call arrived will do. A
//! replica thus asks the quorum about once a second, however many nodes follow it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use alibi_replica::{Group, GroupError, Replica, Unavailable, gathering};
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
    /// The furthest position of the view that is known to have been witnessed.
    witnessed: AtomicU64,
}

/// The moment that the latest try to succeed vouches for, and the turn to make another.
#[derive(Default)]
struct Shared {
    succeeded: parking_lot::Mutex<Option<Instant>>,
    /// Holds when the latest failure began, so that those who waited behind it do not each wait for their own.
    turn: Mutex<Option<(Instant, Unavailable)>>,
    /// How many have asked since the latest try began, and until when the next gathers more.
    callers: AtomicUsize,
    due: parking_lot::Mutex<Option<Instant>>,
}

impl Reads {
    /// Returns once the replica holds everything that was committed before `arrived`.
    pub async fn confirm(&self, replica: &Replica<State>, arrived: Instant) -> Result<(), Unavailable> {
        let read = async {
            let begun = Instant::now();
            self.witnessed.fetch_max(replica.read_witnessed(|state| state.view.position).await?, Ordering::Relaxed);
            Ok(begun)
        };
        self.reads.ensure(|begun| begun > arrived, read).await
    }

    /// Reads this replica's state, and returns once the witnesses hold its view. So no fork can ever take back what is told.
    ///
    /// It says nothing of how fresh that is: [`Self::confirm`] first.
    pub async fn tell<T>(&self, replica: &Replica<State>, read: impl FnOnce(&State) -> T) -> Result<T, Unavailable> {
        let (told, position) = replica.local(|state| (read(state), state.view.position))?;
        if self.witnessed.load(Ordering::Relaxed) < position {
            replica.witnessed().await?;
            self.witnessed.fetch_max(position, Ordering::Relaxed);
        }
        Ok(told)
    }

    /// As [`Self::confirm`], and after a recent write.
    pub async fn confirm_for_lease(
        self: &Arc<Self>,
        replica: &Replica<State>,
        group: &Group,
        arrived: Instant,
    ) -> Result<(), Unavailable> {
        self.confirm_writes(group).await?;
        self.confirm(replica, arrived).await
    }

    /// Returns once the group has lately recorded something. One that cannot would keep listing what it should drop,
    /// so its newest snapshot is not fresh.
    async fn confirm_writes(self: &Arc<Self>, group: &Group) -> Result<(), Unavailable> {
        let within = |age: Duration| move |ended: Instant| ended.elapsed() < age;
        if self.writes.holds(within(WRITE_EVERY)) {
            return Ok(());
        }
        let (this, group) = (self.clone(), group.clone());
        let renewal = tokio::spawn(async move {
            let write = async {
                group.call(&WriteNothing, WRITE_TIMEOUT).await.map_err(|error| match error {
                    GroupError::Unavailable(why) => why,
                    GroupError::Rpc(_) => Unavailable::NoQuorum,
                })?;
                Ok(Instant::now())
            };
            this.writes.ensure(within(WRITE_EVERY), write).await
        });
        if !self.writes.holds(within(WRITE_GOOD_FOR)) {
            renewal.await.or(Err(Unavailable::NoQuorum))??;
        }
        Ok(())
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
        self.callers.fetch_add(1, Ordering::Relaxed);
        let mut failure = self.turn.lock().await;
        match &*failure {
            _ if self.holds(is_recent) => return Ok(()),
            Some((begun, why)) if *begun > queued => return Err(why.clone()),
            _ => {}
        }
        let due = self.due.lock().filter(|due| *due > Instant::now());
        if let Some(due) = due {
            tokio::time::sleep_until(due.into()).await;
        }
        let begun = Instant::now();
        *self.due.lock() = Some(begun + gathering(self.callers.swap(0, Ordering::Relaxed)));
        let vouched = attempt.await.inspect_err(|why| *failure = Some((begun, why.clone())))?;
        *self.succeeded.lock() = Some(vouched);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Identity, Peer};
    use alibi_replica::{GroupName, Options, Witnesses};
    use alibi_rpc::Node;
    use tokio::time::sleep;

    use super::*;

    const AGAIN: Duration = Duration::from_millis(20);

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn no_lease_rests_on_a_round_of_the_witnesses_from_before_the_others_restarted() {
        // No other test takes a port on this address, and the kernel hands out none so low.
        let ip = [127, 252, rand::random(), rand::random_range(1..255)];
        let identity = |host: u8| Identity::from_seed([host; 32]);
        let peers =
            [0, 1, 2].map(|host| Peer { key: identity(host).public(), address: (ip, 7000 + u16::from(host)).into() });
        let folder = tempfile::tempdir().unwrap();
        let (witness, network) = alibi_witness::trial(&folder.path().join("witness"), &identity(9)).await.unwrap();
        let data = |host: u8| folder.path().join(host.to_string());
        let start = async |host: u8, data| {
            // A closed node gives up its port a moment later.
            let node = loop {
                match Node::bind(&identity(host), peers[usize::from(host)].address) {
                    Err(why) if why.kind() == std::io::ErrorKind::AddrInUse => sleep(AGAIN).await,
                    bound => break bound.unwrap(),
                }
            };
            node.serve(|_| true, move |_, WriteNothing| std::future::ready(Ok(())));
            let (witnesses, signer) = (Witnesses::new(&node, &network).unwrap(), identity(9));
            let (group, operator) = (GroupName::Directory, signer.public());
            let options = Options { data, members: peers.into(), operator, group, witnesses, signer };
            (Replica::<State>::start(&node, options, ()).await.unwrap(), Group::new(&node, &peers))
        };
        (0..5).for_each(|disk| alibi_replica::create(&data(disk), &peers).unwrap());
        let ((running, group), reads) = (start(0, data(0)).await, Arc::<Reads>::default());
        let others = [start(1, data(1)).await.0, start(2, data(2)).await.0];
        let lease = async || reads.confirm_for_lease(&running, &group, Instant::now()).await;
        while lease().await.is_err() {
            sleep(AGAIN).await;
        }

        for other in others {
            other.stop().await;
        }
        let _on_first_disks = [start(1, data(3)).await, start(2, data(4)).await];
        while running.read(|_| ()).await.is_err() {
            sleep(AGAIN).await;
        }
        while lease().await.is_err() {
            sleep(AGAIN).await;
        }
        drop(witness);
        assert!(lease().await.is_err());
    }
}
