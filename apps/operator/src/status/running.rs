//! What each node and inbox runs, which keys it uses, and what it is refused.

use std::collections::BTreeMap;
use std::time::SystemTime;

use alibi_base::version::RELEASE;
use alibi_base::{Peer, PublicKey};
use alibi_directory::View;
use alibi_directory::running::AskNodes;
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_records::roster::Role;
use alibi_rpc::Error;
use alibi_witness::{GetRunning, Running};
use futures_util::future::join_all;

use super::{Cause, Problem, TIMEOUT};
use crate::Session;
use crate::replicas::log_groups;

const COPY: &str = "copy network.toml and any signing.key from its home in your folder to its host, and restart it";
const NO_NOTES: &str = "it runs a release that keeps no notes, so it counts toward no quorum for items: upgrade it";
const EARLIER: &str = "an earlier release";

/// A node that is down is left to the other checks.
#[derive(Default)]
pub(super) struct Findings {
    pub problems: Vec<Problem>,
    pub notes: Vec<String>,
    /// Those that run another release than this program's, by that.
    releases: BTreeMap<String, Vec<String>>,
    /// Those that still have time to take up the keys, by their last day.
    outdated: BTreeMap<Day, Vec<String>>,
}

impl Session {
    pub(super) async fn running(&self, view: &View) -> anyhow::Result<Findings> {
        let witnesses = self.witnesses()?;
        let groups = log_groups(&view.roster).into_iter().chain([self.directory_group()]);
        let replicas = groups.flat_map(|group| {
            Vec::from_iter(group.members.iter().map(|it| (format!("{group} replica {}", it.address), *it)))
        });
        let named =
            Vec::from_iter(witnesses.set().members.into_iter().map(|it| (format!("witness {}", it.address), it)));
        let ask = async |(name, peer): (String, Peer)| match self.node.call(peer, &GetRunning, TIMEOUT).await {
            Ok(running) => Some((name, Some(running))),
            Err(why) => (why == Error::UnknownCall).then_some((name, None)),
        };
        let lacks = async |(name, peer): &(String, Peer)| {
            witnesses.lacks_notes(*peer, TIMEOUT).await.then(|| Cause::OtherRelease.of(name, NO_NOTES))
        };
        let (direct, others, too_old) = tokio::join!(
            join_all(replicas.chain(named.clone()).map(ask)),
            self.ask_through_directory(view),
            join_all(named.iter().map(lacks))
        );
        let mut findings = Findings { problems: too_old.into_iter().flatten().collect(), ..Findings::default() };
        for (name, running) in direct.into_iter().flatten().chain(others) {
            findings.take(name, running, &self.folder.network, view);
        }
        for (release, names) in &findings.releases {
            findings.notes.push(format!("this program is {RELEASE}, and {release} runs on {}", names.join(", ")));
        }
        for (last_day, names) in &findings.outdated {
            let names = names.join(", ");
            findings.notes.push(format!(
                "these lack the files of your last change of keys: {names}. For each, by the end of {last_day}, {COPY}"
            ));
        }
        Ok(findings)
    }

    async fn ask_through_directory(&self, view: &View) -> Vec<(String, Option<Running>)> {
        let names = BTreeMap::from_iter(view.roster.nodes().filter_map(|node| match node.role {
            Role::Endpoint { .. } => Some((node.key, format!("bureau {} ({:?})", node.name, node.key))),
            Role::Landmark { .. } => Some((node.key, format!("landmark {} ({:?})", node.name, node.key))),
            Role::Planner { address } => Some((node.key, format!("planner {address}"))),
            _ => None,
        }));
        let (keys, replicas) = (Vec::from_iter(names.keys().copied()), self.directory_group().members);
        let calls = Vec::from_iter(keys.chunks(AskNodes::MOST).map(|keys| AskNodes(keys.into())));
        let ask =
            |call| replicas.iter().map(move |replica| self.node.call(*replica, call, AskNodes::TIME + TIMEOUT / 2));
        let answers = join_all(calls.iter().flat_map(ask)).await.into_iter().flatten().flatten().flatten();
        let named = |(key, running)| Some((names.get(&key)?.clone(), running));
        BTreeMap::<PublicKey, _>::from_iter(answers).into_iter().filter_map(named).collect()
    }
}

impl Findings {
    fn take(&mut self, name: String, running: Option<Running>, own: &Network, view: &View) {
        let Some(Running { release, network, signs_with, inbox, refusals }) = running else {
            return self.runs(name, None);
        };
        self.runs(name.clone(), Some(release));
        inbox.into_iter().for_each(|release| self.runs(format!("the inbox of {name}"), release));
        let cause = if signs_with.is_some() { Cause::CosignerRefuses } else { Cause::OtherRelease };
        self.problems.extend(refusals.iter().map(|refusal| cause.of(&name, refusal)));

        let lists = |it: &Network| [it.operator_keys.clone(), it.snapshot_keys.clone(), it.log_keys.clone()];
        let is_within = |(its, own): (Vec<_>, Vec<_>)| its.iter().all(|key| own.contains(key));
        if network.name != own.name || !lists(&network).into_iter().zip(lists(own)).all(is_within) {
            let why = format!(
                "its network.toml has a name or keys that yours lacks. Unless yours is the one at fault, {COPY}"
            );
            return self.problems.push(Cause::OtherNetworkFile.of(name, why));
        }
        let obeys = network.operator_keys.last().map(|listed| view.roster.operator_after(*listed));
        let last_day = signs_with.iter().chain(network.log_keys.last()).filter_map(|key| own.last_day_of(key)).min();
        let today = Day::of(SystemTime::now());
        match last_day {
            _ if obeys.as_slice() != own.operator_key_in_force() => {
                self.problems
                    .push(Cause::KeyRetired.of(name, format!("it obeys a key that you have overruled: {COPY}")));
            }
            Some(last) if signs_with.is_some() || last < today => {
                let does = if signs_with.is_some() { "signs with" } else { "goes by" };
                let why = format!("it {does} a retired key, which vouches for nothing after {last}: {COPY}");
                match last < today {
                    true => self.problems.push(Cause::KeyRetired.of(name, why)),
                    false => self.notes.push(format!("{name}: {why}")),
                }
            }
            Some(last) => self.outdated.entry(last).or_default().push(name),
            None => {}
        }
    }

    fn runs(&mut self, name: String, release: Option<String>) {
        if release.as_deref() != Some(RELEASE) {
            self.releases.entry(release.unwrap_or(EARLIER.into())).or_default().push(name);
        }
    }
}
