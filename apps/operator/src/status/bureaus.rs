//! Whether a receipt can be saved through each instance of each bureau, which the instance finds out by trying.

use std::fmt;
use std::future::ready;
use std::io;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_directory::{Checkup, Examine, View};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role};
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::listing::{Standings, why_unlisted};
use super::{Cause, GroupState, Problem};
use crate::Session;

/// A replica of the directory takes 32 calls at once from one caller, and a call that waits would time out.
const EXAMINED_AT_ONCE: usize = 24;
const LONGEST_SEARCH: Duration = Duration::from_secs(600);
const ASKING_GAP: Duration = Duration::from_millis(500);

#[derive(Serialize)]
pub struct Instance {
    name: String,
    key: PublicKey,
    answers: bool,
    carries_payload: bool,
    /// The shards to which its write went through.
    saves_to: Vec<u16>,
    #[serde(skip)]
    pub(super) checkup: Option<Checkup>,
    #[serde(skip)]
    unlisted: Option<(Cause, String)>,
    #[serde(skip)]
    out_of_reach: Option<String>,
}

impl Session {
    pub(super) async fn instances(&self, view: &View, standings: &Standings) -> io::Result<Vec<Instance>> {
        let instance = async |node: &Member| {
            let (checkup, unlisted) = (self.examine_fully(node.key).await, why_unlisted(&node.key, view, standings));
            let shards = checkup.iter().flat_map(|checkup| (0..).zip(&checkup.shards));
            Instance {
                name: node.name.clone(),
                key: node.key,
                answers: checkup.is_some(),
                carries_payload: node.role.is_steady()
                    && view.anchors.get(&node.key).is_some_and(|entry| entry.is_steady())
                    && checkup.as_ref().is_some_and(|checkup| checkup.in_place),
                saves_to: shards.filter(|(_, tried)| tried.is_ok()).map(|(shard, _)| shard).collect(),
                checkup,
                unlisted,
                out_of_reach: None,
            }
        };
        let endpoints = view.roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. }));
        let (mut instances, out_of_reach): (Vec<_>, _) = tokio::join!(
            stream::iter(endpoints.map(instance)).buffer_unordered(EXAMINED_AT_ONCE).collect(),
            self.out_of_reach(view, |entry| entry.endpoint_name().is_some())
        );
        let mut out_of_reach = out_of_reach?;
        instances.iter_mut().for_each(|instance| instance.out_of_reach = out_of_reach.remove(&instance.key));
        instances.sort_by(|one, other| (&one.name, one.key).cmp(&(&other.name, other.key)));
        Ok(instances)
    }

    /// Waits until the endpoint has also looked through its inbox's stores.
    async fn examine_fully(&self, endpoint: PublicKey) -> Option<Checkup> {
        let (call, began) = (Examine { endpoint, nonce: rand::random() }, Instant::now());
        loop {
            let checkup = self.ask_for_checkup(call).await?;
            let can_end = checkup.reads_directory && !checkup.inbox_down && began.elapsed() < LONGEST_SEARCH;
            if checkup.stores.is_some() || !can_end {
                return Some(checkup);
            }
            sleep(ASKING_GAP).await;
        }
    }

    async fn ask_for_checkup(&self, call: Examine) -> Option<Checkup> {
        let ask = async |replica| self.node.call(replica, &call, Examine::TIMEOUT).await.ok()?.ok()?;
        let answers: FuturesUnordered<_> = self.directory_group().members.into_iter().map(ask).collect();
        answers.filter_map(ready).next().await
    }
}

impl Instance {
    /// Its bureau and its key, unless it has a problem that keeps it from listing an inbox's items.
    pub(super) fn with_inbox(&self) -> Option<(&str, PublicKey)> {
        let is_sound =
            |it: &Checkup| !it.inbox_down && it.stores.as_ref().is_some_and(|stores| stores.faults.is_empty());
        self.checkup.as_ref().is_some_and(is_sound).then_some((&self.name, self.key))
    }

    pub(super) fn subject(&self) -> String {
        format!("bureau {} ({:?})", self.name, self.key)
    }

    /// Leaves out what follows from a problem of one of the groups.
    pub fn problems(&self, groups: &[GroupState]) -> Vec<Problem> {
        let own = |(cause, message): (Cause, String)| cause.of(self.subject(), message);
        let Some(checkup) = &self.checkup else {
            return vec![Cause::BureauDown.of(self.subject(), "this instance is down, or cut off from the directory")];
        };
        let in_doubt = (!checkup.in_place).then(|| (Cause::PlaceUnconfirmed, Standing::Unconfirmed.to_string()));
        let unlisted = self.unlisted.clone();
        // The directory may know why its place is in doubt.
        let explained = unlisted.clone().filter(|(cause, _)| *cause == Cause::PlaceUnconfirmed);
        let mut problems = Vec::from_iter(explained.or(in_doubt).or(unlisted).map(own));
        if !checkup.reads_directory {
            problems
                .push(own((Cause::CutOffFromDirectory, "it cannot read the directory, so it gives no leases".into())));
        }
        if let Some(rate) = checkup.flood_per_s {
            let why = format!(
                "it is flooded with set-ups, of which {rate} a second come to nothing. Open circuits go first, but new \
                 ones may be refused: block the senders at its firewall, or add an instance"
            );
            problems.push(own((Cause::SetUpFlood, why)));
        }
        problems.extend(self.out_of_reach.clone().map(|why| own((Cause::BureauDown, why))));
        if checkup.is_lossy {
            let why = "it loses packets on its way to several of your hosts, which costs proofs; check its link";
            problems.push(own((Cause::LosesPackets, why.into())));
        }
        if let Some(fault) = &checkup.roll_fault {
            let why = format!("it cannot write to its home, so it confirms no message or file: {fault}");
            problems.push(own((Cause::DiskFull, why)));
        }
        let unfinished = ["it has not finished looking through its inbox's stores".to_owned()];
        if !checkup.inbox_down {
            let faults = checkup.stores.as_ref().map_or(&unfinished[..], |stores| &stores.faults);
            problems.extend(faults.iter().map(|fault| own((Cause::StoreNotWhole, fault.clone()))));
        }
        if let Some(count @ 1..) = checkup.stores.as_ref().map(|stores| stores.missing) {
            let why = format!(
                "{count} messages or files that were stored are in no store that can be read; bring back a store, or at \
                 the bureau run `alibi inbox restore`, or else `alibi inbox lost --accept`"
            );
            problems.push(own((Cause::ItemsLost, why)));
        }
        if checkup.stores.as_ref().is_some_and(|stores| stores.may_be_more) {
            let why = "it may have stored items that it cannot name, so it cannot tell whether those are lost or sound; \
                       check the stores, and run `alibi inbox lost --accept` at the bureau";
            problems.push(own((Cause::ItemsUnknown, why.into())));
        }
        for group in groups {
            let tried = group.shard.and_then(|shard| checkup.shards.get(usize::from(shard)));
            if let (Some(Err(why)), Some(_)) = (tried, group.leader) {
                problems.push(own((Cause::CannotSave, format!("it cannot save receipts to {}: {why}", group.name))));
            }
            for replica in group.up().filter(|replica| checkup.unreached.contains(replica)) {
                problems.push(
                    Cause::CutOffFromBureau.of(group.name_of(replica), format!("cut off from {}", self.subject())),
                );
            }
        }
        problems
    }
}

impl fmt::Display for Instance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(checkup) = &self.checkup else { return write!(f, "{} does not answer", self.subject()) };
        let payload = if self.carries_payload { "" } else { ", but carries no payload" };
        write!(f, "{} saves to {} of {} shards{payload}", self.subject(), self.saves_to.len(), checkup.shards.len())
    }
}
