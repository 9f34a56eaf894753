//! Holds and pruning.
//!
//! Shard 0 decides between changes of one hold. From there a change spreads, by its version, to the other shards and
//! the operator's folder, so any command carries on what another has left, and none can take a hold back in time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::{BadInput, PublicKey};
use alibi_log::calls::{
    Doomed, EndPrune, FindPrunable, HeldSessions, IdleHolds, Refusal, Reply, Retain, Retained, Spare,
};
use alibi_log::{Filter, Hold, Pruned, is_archived};
use alibi_records::receipts::Day;
use alibi_records::roster::Role;
use alibi_replica::Group;
use alibi_rpc::Call;
use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use tokio::time::timeout;

use crate::strays::{advice, started};
use crate::{Folder, Session};

const CALL_TIME: Duration = Duration::from_secs(120);
/// After this, the folder's own list of shards will do.
const DIRECTORY_TIME: Duration = Duration::from_secs(3);
const MOST_HOLDS: usize = 200;
pub(crate) const ADVICE_ON_LOST_HOLDS: &str = "Every receipt is held until you have repeated any hold that `alibi \
     retention show` lacks, and run `alibi retention release lost-holds`";

type Holds = BTreeMap<String, Hold>;

/// The log, as one command of the operator's sees it.
pub struct Retention<'a> {
    session: &'a Session,
    shards: Vec<Group>,
}

impl Session {
    pub async fn retention(&self) -> anyhow::Result<Retention<'_>> {
        let known = Vec::from_iter(self.folder.groups()?.into_iter().skip(1));
        // A shard starts only once it is listed, so these are read first.
        let mut started = started(&self.witnesses()?.read_all(CALL_TIME).await.context("cannot read the witnesses")?);
        let (listed, is_by_directory) =
            match timeout(if known.is_empty() { CALL_TIME } else { DIRECTORY_TIME }, self.log_groups()).await {
                Ok(Ok(listed)) => (listed, true),
                Ok(Err(why)) if known.is_empty() => return Err(why),
                _ => (known, false),
            };
        let mut shards = Vec::from_iter(listed.into_iter().map(|shard| shard.members));
        let strays = started.split_off(&(shards.len() as u16));
        for (&shard, voters) in &strays {
            let listed = shards.len() as u16;
            // Another copy of the folder may have added it.
            let may_be_listed = !is_by_directory && shard == listed;
            ensure!(may_be_listed, "this needs log-{shard} too: {}", advice(&strays, shard, listed));
            shards.push(voters.clone());
        }
        ensure!(!shards.is_empty(), "the directory lists no log");
        Ok(Retention {
            session: self,
            shards: shards.iter().map(|replicas| Group::new(&self.node, replicas)).collect(),
        })
    }
}

impl Retention<'_> {
    async fn call<T, C: Call<Reply = Reply<T>>>(&self, shard: usize, call: &C) -> anyhow::Result<T> {
        let reply = self.shards[shard].call(call, CALL_TIME).await;
        Ok(reply.with_context(|| format!("log shard {shard} did not take the order"))??)
    }

    /// Each shard's state, and the newest version of each hold. The folder keeps all that the shards have done.
    pub async fn look(&self) -> anyhow::Result<(Vec<Retained>, Holds)> {
        let states = try_join_all((0..self.shards.len()).map(|shard| self.call(shard, &Retain::Look))).await?;
        let holds = self.session.folder.record(|orders| {
            orders.log.learn(&states);
            orders.log.holds.clone()
        })?;
        Ok((states, holds))
    }

    /// The same, and every shard then has those holds or newer. The states are from before that.
    async fn spread(&self) -> anyhow::Result<(Vec<Retained>, Holds)> {
        let (states, holds) = self.look().await?;
        for (shard, state) in states.iter().enumerate() {
            for (name, hold) in holds.iter().filter(|(name, hold)| state.holds.get(*name) != Some(hold)) {
                self.call(shard, &Retain::Hold { name: name.clone(), hold: hold.clone() }).await?;
            }
        }
        Ok((states, holds))
    }

    /// Changes a hold, if `check` allows that of the log as it finds it.
    async fn change(
        &self,
        name: &str,
        filter: Option<Filter>,
        check: impl Fn(&[Retained], &Holds) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        loop {
            let (states, holds) = self.spread().await?;
            check(&states, &holds)?;
            let hold = Hold { version: holds.get(name).map_or(0, |old| old.version) + 1, filter: filter.clone() };
            let decided = self.call(0, &Retain::Hold { name: name.into(), hold: hold.clone() }).await?.holds;
            if decided.get(name) == Some(&hold) {
                return self.spread().await.map(drop);
            }
            // Otherwise this order may have been carried out before the other, and must not be again after it.
            let lost = decided.get(name).is_some_and(|other| other.version == hold.version);
            ensure!(lost, "another command changed the hold {name:?} at the same time: see `alibi retention show`");
        }
    }

    /// It must keep something that is known, unless the operator says that she means receipts as yet `unseen`.
    pub async fn hold(&self, name: &str, filter: Filter, unseen: bool) -> anyhow::Result<()> {
        if !unseen {
            self.check_meant(&filter).await?;
        }
        let check = |_: &[Retained], holds: &Holds| match holds.get(name).and_then(|hold| hold.filter.as_ref()) {
            Some(held) if *held != filter => {
                Err(BadInput(format!("the hold {name:?} is already on {held}; choose another name")).into())
            }
            None if holds.values().filter(|hold| hold.filter.is_some()).count() >= MOST_HOLDS => {
                Err(Refusal::TooManyHolds.into())
            }
            _ => Ok(()),
        };
        self.change(name, Some(filter.clone()), check).await
    }

    /// A mistyped story, key or day would keep nothing. Each story and each key is checked by itself.
    async fn check_meant(&self, hold: &Filter) -> anyhow::Result<()> {
        let of_story = |story: &String| Filter { stories: Some([story.clone()].into()), ..hold.clone() };
        let mut idle = match &hold.stories {
            Some(stories) => stories.iter().map(of_story).collect(),
            None => Vec::from_iter(hold.from.or(hold.to).map(|_| hold.clone())),
        };
        // A reporter who was revoked is known by her receipts.
        let hers = |key| Filter { clients: Some([key].into()), ..Filter::default() };
        idle.extend(self.unknown_reporters(hold.clients.clone().unwrap_or_default()).await?.into_iter().map(hers));
        let mut unsure = None;
        for shard in 0..self.shards.len() {
            if idle.is_empty() {
                break;
            }
            match self.call(shard, &IdleHolds(idle.clone())).await {
                Ok(left) => idle = left,
                Err(why) => unsure = Some(why),
            }
        }
        let advice = "If it is meant as typed, add --unseen";
        match (idle.first(), unsure) {
            (None, _) => Ok(()),
            (Some(_), Some(why)) => {
                Err(why.context(format!("nothing was held, since the log cannot say what the hold keeps. {advice}")))
            }
            (Some(idle), None) => bail!(BadInput(format!(
                "nothing was held: the log finds none when it looks for {idle}. Check each label, key and day. {advice}"
            ))),
        }
    }

    async fn unknown_reporters(&self, mut keys: BTreeSet<PublicKey>) -> anyhow::Result<BTreeSet<PublicKey>> {
        if !keys.is_empty() {
            // The folder or the log may know her without the directory.
            let _ = timeout(DIRECTORY_TIME, self.session.extract()).await;
            if let Ok(table) = self.session.folder.table(&self.session.folder.orders()?.book) {
                keys.retain(|key| table.get(key).is_none_or(|member| member.role != Role::Client));
            }
        }
        Ok(keys)
    }

    pub async fn release(&self, name: &str) -> anyhow::Result<()> {
        let check = |states: &[Retained], holds: &Holds| {
            // A release that was cut short has reached only some shards.
            let mut everywhere = states.iter().map(|state| &state.holds).chain([holds]);
            let is_held = everywhere.any(|holds| holds.get(name).is_some_and(|hold| hold.filter.is_some()));
            is_held.then_some(()).ok_or(BadInput(format!("there is no hold called {name:?}")).into())
        };
        self.change(name, None, check).await
    }

    /// Deletes every segment from before that day which no hold needs. With `keep_days`, it must also be that much
    /// older than today by the clocks of most of its shard's replicas.
    pub async fn prune(
        &self,
        before: Day,
        keep_days: Option<u16>,
        mut done: impl FnMut(&Pruned),
    ) -> anyhow::Result<()> {
        for shard in 0..self.shards.len() {
            while !self.prune_shard(shard, &FindPrunable { before, keep_days }, &mut done).await? {}
        }
        self.session.delete_spent_copies(Folder::lock).await?;
        self.session.folder.delete_pruned_copies()
    }

    /// A session goes on in another shard when its own is full or silent, so every shard has a say.
    async fn prunable(&self, shard: usize, age: &FindPrunable, holds: &Holds) -> anyhow::Result<Vec<Doomed>> {
        let mut doomed = self.call(shard, age).await?;
        let holds = Vec::from_iter(holds.values().filter_map(|hold| hold.filter.clone()));
        for other in (0..self.shards.len()).filter(|other| *other != shard) {
            doomed = match self.sparing(other, &holds, shard, doomed.clone()).await {
                // What it cannot read may have had any session that a hold takes.
                Err(why) if is_archived(&why) => {
                    let (from, to) = (doomed.iter().map(|it| it.day).min(), doomed.iter().map(|it| it.day).max());
                    let unbounded = Vec::from_iter(holds.iter().map(|hold| Filter { from, to, ..hold.clone() }));
                    self.sparing(shard, &unbounded, shard, doomed).await?
                }
                left => left?,
            };
        }
        Ok(doomed)
    }

    /// Those of a shard's `doomed` that have none of the sessions which the holds keep in the shard `of`.
    async fn sparing(
        &self,
        of: usize,
        holds: &[Filter],
        shard: usize,
        mut doomed: Vec<Doomed>,
    ) -> anyhow::Result<Vec<Doomed>> {
        let (mut after, mut has_more) = (None, true);
        while has_more && !doomed.is_empty() {
            let held = self.call(of, &HeldSessions { holds: holds.into(), after }).await?;
            (after, has_more) = (held.last().copied(), held.len() == HeldSessions::MOST);
            if !held.is_empty() {
                doomed = self.call(shard, &Spare { sessions: held.into_iter().collect(), doomed }).await?;
            }
        }
        Ok(doomed)
    }

    /// Returns false if it stopped because a hold has changed.
    async fn prune_shard(
        &self,
        shard: usize,
        age: &FindPrunable,
        done: &mut impl FnMut(&Pruned),
    ) -> anyhow::Result<bool> {
        let (_, holds) = self.spread().await?;
        ensure!(!Hold::stands_in(&holds), "the log may have lost a hold. {ADVICE_ON_LOST_HOLDS}");
        let doomed = self.prunable(shard, age, &holds).await?.into_iter();
        let orders = doomed.map(|doomed| (Some(doomed.leaves.start), Retain::Prune(doomed)));
        for (start, order) in orders.chain([(None, Retain::PruneStrays(*age))]) {
            // The other shards were asked about these holds only. And one that was placed without the directory may
            // not have reached a new shard.
            if self.shards.len() > 1 && self.call(0, &Retain::Look).await?.holds != holds {
                return Ok(false);
            }
            let state = match self.call(shard, &order).await {
                Err(why) if why.downcast_ref() == Some(&Refusal::Changed) => return Ok(false),
                other => other?,
            };
            self.session.folder.record(|orders| orders.log.learn(std::slice::from_ref(&state)))?;
            let records = state.pruned.iter().map(|it| &it.record);
            records.filter(|pruned| Some(pruned.leaves.start) == start).for_each(&mut *done);
        }
        self.session.folder.note_prune(self.call(shard, &EndPrune(*age)).await?)?;
        Ok(true)
    }
}
