//! Going on without a voter that a [survey](crate::recovery) would wait for in vain.
//!
//! Its removal cannot be committed while the others wait, so it is *barred* in the register. Its disk then counts as
//! lost. The others refuse its messages before they give the reports that count, so it can commit nothing that those
//! lack. The next leader removes it, and its key never returns in that epoch.
//!
//! If the barred and one more voter are a majority, that one's old disk would hide what only they had committed. Nothing
//! shows whether its disk is old, so the group then records that it may have lost commands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_records::witness::Held;
use alibi_rpc::{Call, next_beat};
use futures_util::future::join_all;
use openraft::async_runtime::watch::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::changing::{Change, Edit};
use crate::member::Member;
use crate::recovery::{ASK_TIMEOUT, Electorate};
use crate::report::{Ask, HasQuorum, Reaches, Report};
use crate::{Unavailable, raft};

/// The fewest voters of which one is barred unasked. One more disk may then be lost.
const FEWEST_VOTERS: usize = 5;
const LOOK_EVERY: Duration = Duration::from_millis(200);
const BAR_TIMEOUT: Duration = Duration::from_secs(3);

/// The operator's word that these replicas are gone for good. The reply names all that are barred by then.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bar(pub Vec<PublicKey>);

impl Call for Bar {
    const NAME: &'static str = "replica.bar";
    type Reply = Result<BTreeSet<PublicKey>, String>;
}

impl Member {
    pub async fn reaches(&self, peer: Peer) -> bool {
        self.roll.everyone().contains(&peer) && self.node.call(peer, &Ask, ASK_TIMEOUT).await.is_ok()
    }

    /// While this replica waits for a survey, bars one voter of five that stays silent to all the others.
    ///
    /// A group with a leader waits for nobody, whatever keeps this replica from rejoining it. So that time does not count.
    pub async fn bar_the_silent(&self) {
        let mut silent_since = BTreeMap::<Peer, Instant>::new();
        loop {
            next_beat(LOOK_EVERY).await;
            let is_waiting = self.raft().is_err() || !self.may_stand() && !self.status().has_quorum;
            let Some(held) = self.held().filter(|_| is_waiting) else {
                silent_since.clear();
                continue;
            };
            let (asked, own) = (Instant::now(), self.report());
            let mut others = self.roll.electorate(&held, &[&own]).voters;
            others.retain(|voter| voter.key != self.roll.own);
            let ask = async |peer: &Peer| Some((*peer, self.node.call(*peer, &Ask, ASK_TIMEOUT).await.ok()?));
            let heard = BTreeMap::from_iter(join_all(others.iter().map(ask)).await.into_iter().flatten());
            let ask = async |peer: &Peer| self.node.call(*peer, &HasQuorum, ASK_TIMEOUT).await;
            let is_led = join_all(heard.keys().map(ask)).await.contains(&Ok(true));
            let silent = others.iter().filter(|peer| !is_led && !heard.contains_key(peer));
            silent_since = silent.map(|peer| (*peer, silent_since.get(peer).copied().unwrap_or(asked))).collect();
            let [(&silent, since)] = Vec::from_iter(&silent_since)[..] else { continue };
            let reports = Vec::from_iter(heard.values().chain([&own]));
            if since.elapsed() < self.tuning.bar_after || !self.may_go_on_without(silent, &held, &reports) {
                continue;
            }
            let ask = async |peer: &Peer| self.node.call(*peer, &Reaches(silent), 3 * ASK_TIMEOUT).await;
            if join_all(heard.keys().map(ask)).await.into_iter().all(|reaches| reaches == Ok(false)) {
                match self.bar(Bar(vec![silent.key])).await {
                    Ok(_) => tracing::warn!(replica = %silent.address, "the group goes on without a silent replica"),
                    Err(error) => tracing::warn!(%error, "cannot bar a silent replica"),
                }
            }
        }
    }

    /// By the reports of all the other voters. The silent one may be the only one that holds what the register does.
    fn may_go_on_without(&self, silent: Peer, held: &Held, reports: &[&Report]) -> bool {
        let Electorate { sets, voters, floor } = self.roll.electorate(held, reports);
        let is_whole = |set: &Vec<Peer>| set.len() >= FEWEST_VOTERS && set.iter().all(|voter| voters.contains(voter));
        let disks = Vec::from_iter(reports.iter().filter(|report| report.epoch == Some(held.epoch)));
        voters.len() >= FEWEST_VOTERS
            && voters.len() == reports.len() + 1
            && voters.iter().any(|voter| voter.key == self.roll.own)
            && sets.iter().all(|set| is_whole(set) || !set.contains(&silent))
            && 2 * disks.len() > voters.len()
            && disks.iter().any(|report| report.last >= floor)
    }

    /// The register, or an empty one of this disk's epoch if the witnesses have none.
    fn held(&self) -> Option<Held> {
        self.roll.sighting()?.held.or(self.roll.epoch().map(|epoch| Held { epoch, ..Held::default() }))
    }

    /// A bar cannot be taken back, so it must leave a majority, and a disk that has all that the witnesses hold.
    pub async fn bar(&self, Bar(dead): Bar) -> Result<BTreeSet<PublicKey>, String> {
        let held = self.held().ok_or("no quorum of the witnesses has answered")?;
        let Electorate { sets, voters, floor } = self.roll.electorate(&held, &[&self.report()]);
        let remains = |voter: &&Peer| voters.contains(voter) && !dead.contains(&voter.key);
        if sets.is_empty() || sets.iter().any(|set| 2 * set.iter().filter(remains).count() <= set.len()) {
            return Err("no majority of the replicas would be left: restore the group".into());
        }
        let is_whole = |report: Report| report.epoch == Some(held.epoch) && report.last >= floor;
        let others = voters.iter().filter(remains).filter(|voter| voter.key != self.roll.own);
        let ask = |peer: &Peer| self.node.call(*peer, &Ask, ASK_TIMEOUT);
        if !is_whole(self.report()) && !join_all(others.map(ask)).await.into_iter().flatten().any(is_whole) {
            return Err(
                "none of the other replicas that answer has all that the group had saved: start every replica \
                        that has its disk, or else restore the group from the newest copy"
                    .into(),
            );
        }
        let mut known = self.roll.to_pass_on(held.epoch);
        known.barred.extend(voters.iter().map(|voter| voter.key).filter(|key| dead.contains(key)));
        // A leader that a majority follows just now has all that was committed.
        if self.is_caught_up() && self.read_index().await.is_ok() {
            self.answered_for.lock().await.extend(&known.barred);
        }
        self.register.bar(&known, BAR_TIMEOUT).await.map(|held| held.barred).map_err(|why| why.to_string())
    }

    /// As leader, before any read and any removal: commits the machine's [record](crate::Machine::doubt), if one is due.
    pub async fn answer_for_the_barred(&self) -> Result<(), Unavailable> {
        let barred = self.roll.epoch().map(|epoch| self.roll.barred(epoch)).unwrap_or_default();
        if barred.is_empty() {
            return Ok(());
        }
        let (raft, mut answered_for) = (self.raft()?, self.answered_for.lock().await);
        if !barred.is_subset(&answered_for) {
            self.own_term()?;
            let sets = raft::sets(&raft.server_metrics().borrow_watched().membership_config);
            let may_hide = |set: &Vec<Peer>| {
                let lost = set.iter().filter(|voter| barred.contains(&voter.key)).count();
                lost > 0 && 2 * (lost + 1) > set.len()
            };
            if sets.iter().any(may_hide)
                && let Some(command) = self.state.inspect(|it, _, _| it.confession()).ok_or(Unavailable::CatchingUp)?
            {
                let written = timeout(BAR_TIMEOUT, raft.client_write(raft::Command(command.into()))).await;
                written.ok().and_then(Result::ok).ok_or(Unavailable::NoQuorum)?;
                tracing::warn!("replicas were forced out, so the group may have lost what only they had");
            }
            *answered_for = barred;
        }
        Ok(())
    }

    /// As leader.
    pub async fn remove_the_barred(self: &Arc<Self>) {
        loop {
            next_beat(LOOK_EVERY).await;
            let (Some(epoch), Ok(_), members) = (self.roll.epoch(), self.own_term(), self.state.members()) else {
                continue;
            };
            if let Some(barred) = raft::nodes(&members).find(|peer| self.roll.is_barred(epoch, &peer.key))
                && self.answer_for_the_barred().await.is_ok()
            {
                let _ = self.change(Change { edit: Edit::Remove(barred.key), expected: *members.log_id() }).await;
            }
        }
    }
}
