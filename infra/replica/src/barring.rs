//! Going on without a voter that a [survey](crate::recovery) would wait for in vain.
//!
//! Its removal cannot be committed while the others wait, so it is *barred* in the register. Its disk then counts as
//! lost. The others refuse its messages before they give the reports that count, so it can commit nothing that those
//! lack. The next leader removes it, and its key never returns in that epoch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_records::witness::Held;
use alibi_rpc::Call;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::changing::{Change, Edit};
use crate::member::Member;
use crate::raft;
use crate::recovery::{ASK_TIMEOUT, Ask, Electorate};

/// The fewest voters of which one is barred unasked. One more disk may then be lost.
const FEWEST_VOTERS: usize = 5;
const LOOK_EVERY: Duration = Duration::from_millis(250);
const BAR_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks whether a replica gets an answer from another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reaches(pub Peer);

impl Call for Reaches {
    const NAME: &'static str = "replica.reaches";
    type Reply = bool;
}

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
    pub async fn bar_the_silent(&self) {
        let mut silent_since = None::<(Peer, Instant)>;
        loop {
            sleep(LOOK_EVERY).await;
            let is_waiting = self.raft().is_err() || !self.may_stand() && !self.status().has_quorum;
            let asked = Instant::now();
            let found = if is_waiting { self.lone_silent().await } else { None };
            let Some((silent, others, may_go_on)) = found else {
                silent_since = None;
                continue;
            };
            silent_since = silent_since.filter(|(peer, _)| *peer == silent).or(Some((silent, asked)));
            if !may_go_on || silent_since.is_some_and(|(_, since)| since.elapsed() < self.tuning.bar_after) {
                continue;
            }
            let ask = async |peer| self.node.call(peer, &Reaches(silent), 3 * ASK_TIMEOUT).await;
            if join_all(others.into_iter().map(ask)).await.into_iter().all(|reaches| reaches == Ok(false)) {
                match self.bar(Bar(vec![silent.key])).await {
                    Ok(_) => {
                        tracing::warn!(replica = %silent.address, "the group goes on without a replica that stays silent")
                    }
                    Err(error) => tracing::warn!(%error, "cannot bar a replica that stays silent"),
                }
            }
        }
    }

    /// The one voter that is silent, the others, and whether the group could go on without it. It may be the only one
    /// that holds what the register does.
    async fn lone_silent(&self) -> Option<(Peer, Vec<Peer>, bool)> {
        let (held, own) = (self.held()?, self.report());
        let ask = async |peer| Some((peer, self.node.call(peer, &Ask, ASK_TIMEOUT).await.ok()?));
        let voters = self.roll.electorate(&held, &[&own]).voters;
        let heard = join_all(voters.iter().copied().filter(|voter| voter.key != self.roll.own).map(ask)).await;
        let (others, reports): (Vec<_>, Vec<_>) = heard.into_iter().flatten().unzip();
        let reports = Vec::from_iter(reports.iter().chain([&own]));
        let Electorate { sets, voters, floor } = self.roll.electorate(&held, &reports);
        let silent =
            Vec::from_iter(voters.iter().filter(|voter| voter.key != self.roll.own && !others.contains(voter)));
        let [&silent] = silent[..] else { return None };
        let is_whole = |set: &Vec<Peer>| set.len() >= FEWEST_VOTERS && set.iter().all(|voter| voters.contains(voter));
        let disks = Vec::from_iter(reports.iter().filter(|report| report.epoch == Some(held.epoch)));
        let may_go_on = voters.len() >= FEWEST_VOTERS
            && voters.iter().any(|voter| voter.key == self.roll.own)
            && sets.iter().all(|set| is_whole(set) || !set.contains(&silent))
            && 2 * disks.len() > voters.len()
            && disks.iter().any(|report| report.last >= floor);
        Some((silent, others, may_go_on))
    }

    /// The register, or an empty one of this disk's epoch if the witnesses have none.
    fn held(&self) -> Option<Held> {
        self.roll.sighting()?.held.or(self.roll.epoch().map(|epoch| Held { epoch, ..Held::default() }))
    }

    /// It is refused if no majority would be left, since a bar cannot be taken back.
    pub async fn bar(&self, Bar(dead): Bar) -> Result<BTreeSet<PublicKey>, String> {
        let held = self.held().ok_or("no quorum of the witnesses has answered")?;
        let Electorate { sets, voters, .. } = self.roll.electorate(&held, &[&self.report()]);
        let remains = |voter: &&Peer| voters.contains(voter) && !dead.contains(&voter.key);
        if sets.is_empty() || sets.iter().any(|set| 2 * set.iter().filter(remains).count() <= set.len()) {
            return Err("no majority of the replicas would be left: restore the group".into());
        }
        let mut known = self.roll.to_pass_on(held.epoch);
        known.barred.extend(voters.iter().map(|voter| voter.key).filter(|key| dead.contains(key)));
        self.register.bar(&known, BAR_TIMEOUT).await.map(|held| held.barred).map_err(|why| why.to_string())
    }

    /// As leader.
    pub async fn remove_the_barred(self: &Arc<Self>) {
        loop {
            sleep(LOOK_EVERY).await;
            let (Some(epoch), Ok(_), members) = (self.roll.epoch(), self.own_term(), self.state.members()) else {
                continue;
            };
            if let Some(barred) = raft::nodes(&members).find(|peer| self.roll.is_barred(epoch, &peer.key)) {
                let _ = self.change(Change { edit: Edit::Remove(barred.key), expected: *members.log_id() }).await;
            }
        }
    }
}
