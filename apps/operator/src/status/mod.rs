//! `alibi status`: one look at the whole network.

mod archive;
mod bureaus;
mod groups;
pub(crate) mod landmarks;
mod listing;
mod problem;
mod running;
mod waiting;
mod witnesses;

use std::fmt;
use std::time::Duration;

use alibi_directory::calls::Extract;
use alibi_records::keyholders::in_words;
use bureaus::Instance;
use futures_util::future::join_all;
use groups::GroupState;
use listing::Listing;
use problem::{Cause, Problem};
use serde::Serialize;
use witnesses::WitnessStates;

use crate::editors::newly_signed;
use crate::replicas::log_groups;
use crate::session::{Denied, GoneBack};
use crate::strays::{advice, strays};
use crate::{Folder, Session};

const TIMEOUT: Duration = Duration::from_secs(3);
const CLOSED: &str = "it may have lost orders, and admits nobody: compare `alibi admin members` with what you ordered, \
                      repeat what it lacks, and run `alibi admin confirm-members`";
const RETIRED: &str = "it signs with a retired key, which reporters refuse: copy network.toml and signing.key to its hosts \
                       and restart them, or run `alibi admin change-keys`";
const UNLISTED: &str = "its network.toml lacks keys that another copy made, so what those signed does not verify: run `alibi \
                        admin change-keys`";

/// What the network is doing, and what needs the operator.
#[derive(Default, Serialize)]
pub struct Status {
    pub healthy: bool,
    problems: Vec<Problem>,
    /// What could be better, and is no problem.
    notes: Vec<String>,
    witnesses: WitnessStates,
    groups: Vec<GroupState>,
    bureaus: Vec<Instance>,
    /// `None` if the directory cannot be read.
    listing: Option<Listing>,
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.groups.iter().try_for_each(|group| write!(f, "{group}"))?;
        write!(f, "{}", self.witnesses)?;
        self.bureaus.iter().try_for_each(|instance| writeln!(f, "{instance}"))?;
        self.listing.iter().try_for_each(|listing| write!(f, "{listing}"))?;
        self.notes.iter().try_for_each(|note| writeln!(f, "Note: {note}."))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "PROBLEM: {problem}"))?;
        if self.healthy { writeln!(f, "All is well.") } else { Ok(()) }
    }
}

impl Session {
    pub async fn status(&self) -> Status {
        let mut folder_fault = None;
        let beyond = self.beyond_directory(&mut folder_fault);
        let (directory, witnesses, rest) =
            tokio::join!(self.group_state(self.directory_group()), self.witness_states(), beyond);
        let mut status = rest.unwrap_or_else(|why| {
            let problem = if why.is::<GoneBack>() {
                Cause::DirectoryGoneBack.of("the directory", why)
            } else if why.is::<Denied>() {
                Cause::FolderUnusable.of("the operator's folder", format!("{why:#}"))
            } else {
                Cause::DirectoryUnread
                    .of("the directory", "it cannot be read, so no bureau, relay or planner can be found")
            };
            Status { problems: vec![problem], ..Status::default() }
        });
        if status.listing.is_none() && directory.leader.is_none() {
            let shards = self.folder.groups().unwrap_or_default().into_iter().filter(|group| group.shard.is_some());
            status.groups = join_all(shards.map(|shard| self.group_state(shard))).await;
        }
        if status.groups.iter().any(|shard| shard.leader.is_some()) && folder_fault.is_none() {
            status.notes.extend(self.delete_spent_copies(Folder::try_lock).await.err().map(|why| format!("{why:#}")));
        }
        if self.folder.network.has_retired_keys() && folder_fault.is_none() {
            // The advice on a retired key rests on the homes, which this brings up to date. So does a command that holds the folder.
            drop(self.folder.try_lock());
        }
        let unreadable = self.folder.unreadable_old_data().unwrap_or_default();
        status.notes.extend(unreadable.iter().map(|data| format!("{} {}", data.display(), Folder::ADVICE_ON_OLD_DATA)));
        status.groups.insert(0, directory);
        status.notes.extend(status.groups.iter().filter_map(GroupState::warning));
        status.notes.extend(witnesses.notes(status.groups.iter().flat_map(GroupState::addresses)));
        status.problems.extend(witnesses.problems());
        status.problems.extend(status.bureaus.iter().flat_map(|instance| witnesses.cut_off_from(instance)));
        status.witnesses = witnesses;
        let Status { problems, notes, groups, bureaus, listing, .. } = &mut status;
        problems.extend(folder_fault.map(|why| Cause::FolderUnusable.of("the operator's folder", format!("{why:#}"))));
        problems.extend(groups.iter().flat_map(GroupState::problems));
        problems.extend(bureaus.iter().flat_map(|instance| instance.problems(groups)));
        problems.extend(listing.iter().flat_map(Listing::problems));
        problems.extend(listing.iter().flat_map(|listing| listing.obstacles(bureaus)));
        notes.extend(listing.iter().flat_map(|listing| listing.notes.clone()));
        status.healthy = status.problems.is_empty();
        status
    }

    /// It carries on past a fault of the operator's own folder.
    async fn beyond_directory(&self, folder_fault: &mut Option<anyhow::Error>) -> anyhow::Result<Status> {
        let registers = self.registers().await;
        let orders = self.folder.orders().unwrap_or_default();
        let (leapt_to, extract) = (orders.leapt_to, self.read(orders).await?);
        *folder_fault = self.keep(&extract, leapt_to).await.and(self.gather_log_keys().await).err();
        let Extract { view, headcount, .. } = extract;
        let shards = log_groups(&view.roster);
        let standings = self.directory.standings().await?.into_iter().collect();
        let saving = async {
            // The bureaus' writes come first, so that a follower that is stuck lags even in an idle shard.
            let bureaus = self.instances(&view, &standings).await;
            (bureaus, join_all(shards.into_iter().map(|shard| self.group_state(shard))).await)
        };
        let ((bureaus, groups), listing, running, hosts) = tokio::join!(
            saving,
            self.listing(&view, &standings, headcount),
            self.running(&view),
            self.learn_host_keys()
        );
        *folder_fault = folder_fault.take().or(hosts.err());
        let strays = registers.map(|registers| strays(&registers, &view.roster)).unwrap_or_default();
        let listed = view.roster.log_shards();
        let forgotten = |&shard: &u16| Cause::ShardForgotten.of(format!("log-{shard}"), advice(&strays, shard, listed));
        let closed = self.directory.is_closed().await?.then(|| Cause::DirectoryClosed.of("the directory", CLOSED));
        let mut problems: Vec<_> =
            closed.into_iter().chain(strays.keys().map(forgotten)).chain(self.unwitnessed(&groups).await).collect();
        let is_by = |keys| view.head.is_some_and(|head| head.verify(keys).is_ok());
        if !is_by(self.folder.network.snapshot_keys_in_force()) && is_by(&self.folder.network.snapshot_keys) {
            problems.push(Cause::KeyRetired.of("the directory", RETIRED));
        }
        if self.folder.network.with_history(&view.roster.successions()) != self.folder.network {
            problems.push(Cause::KeyRetired.of("the operator's folder", UNLISTED));
        }
        let unsigned = newly_signed(&view.roster, &self.folder.home().identity()?).next().is_some();
        let mut notes = Vec::from_iter(
            unsigned.then(|| "some editors get no items until you run `alibi admin sign-editors`".into()),
        );
        notes.extend(Some(in_words(&view.roster.stories_with_one_key())).filter(|it| !it.is_empty()).map(|stories| {
            format!(
                "only one key opens the items of {stories}, so the senders of new ones keep a copy: have the editor run \
                 `alibi desk spare`, or give the story a second editor"
            )
        }));
        notes.extend(Some(self.folder.nodes_with_earlier_keys()?).filter(|it| !it.is_empty()).map(|homes| {
            format!(
                "copies of this folder from before `change-keys` have the own keys of {}: to shut out whoever kept one, \
                 replace those nodes",
                homes.join(", ")
            )
        }));
        let running = running?;
        problems.extend(running.problems);
        notes.extend(running.notes);
        let bureaus = bureaus?;
        let shortfalls = self.shortfalls_at(&view.roster, bureaus.iter().filter_map(Instance::with_inbox)).await;
        problems.extend(shortfalls.problems.iter().map(|(subject, why)| Cause::ItemsAtRisk.of(subject, why)));
        notes.extend(shortfalls.notes);
        Ok(Status { problems, notes, groups, bureaus, listing: Some(listing?), ..Status::default() })
    }
}
