//! The other way back into the group, which waits for no dead peer.
//!
//! A starting replica asks the leader to commit a new entry, and takes no part until that is done. So a majority
//! committed it without this replica, and everything that the replica promised before it started is now void:
//!
//! - Any log that it voted for lacks the entry, so no candidate of a later term can win with that vote.
//! - Any entry that it acknowledged, and that can still be committed, comes before the new one.
//!
//! It then adopts the entry's term with its vote spent, and the entry as its floor, as after a [survey](crate::recovery).

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::Call;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::member::{COMMIT_TIMEOUT, Member};
use crate::raft::{self, LogId};
use crate::report::Report;
use crate::{Epoch, Unavailable};

const ASK_AGAIN: Duration = Duration::from_millis(100);

/// Asks a leader for the id of an entry that it made after this call arrived, and committed in the same term.
#[derive(Serialize, Deserialize)]
pub(crate) struct Rejoin;

impl Call for Rejoin {
    const NAME: &'static str = "replica.rejoin.4";
    type Reply = Result<(LogId, Report), Unavailable>;
}

impl Member {
    /// Asks each member that is known by then, since any may lead. Raft must not have started here.
    pub async fn rejoin(&self) -> (Epoch, LogId) {
        let ask = async |peer| loop {
            if let Ok(Ok((entry, report))) = self.node.call(peer, &Rejoin, COMMIT_TIMEOUT).await
                && let Some(epoch) = report.epoch.filter(|epoch| self.may_follow(peer, *epoch))
            {
                self.roll.hear(&report);
                return (epoch, entry);
            }
            sleep(ASK_AGAIN).await;
        };
        let (mut asking, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            calls.extend(self.roll.everyone().into_iter().filter(|peer| asking.insert(*peer)).map(ask));
            tokio::select! {
                Some(entry) = calls.next() => return entry,
                () = sleep(ASK_AGAIN) => {}
            }
        }
    }

    /// A leader that a restore has fenced may not know that yet, so only the register moves a disk to another epoch.
    fn may_follow(&self, leader: Peer, epoch: Epoch) -> bool {
        self.roll.registered_epoch().or(self.roll.epoch_of_disk()).is_none_or(|own| own == epoch)
            && [leader.key, self.roll.own].iter().all(|key| !self.roll.is_barred(epoch, key))
    }

    /// The caller adopts the entry's term, so that must be the term in which the majority took it.
    pub async fn let_rejoin(&self) -> <Rejoin as Call>::Reply {
        let term = self.wal.suffix().term();
        let entry = self.commit_blank().await?;
        let is_one_term = raft::term_of(entry) == term && self.wal.suffix().term() == term;
        is_one_term.then(|| (entry, self.report())).ok_or(Unavailable::NoQuorum)
    }
}
