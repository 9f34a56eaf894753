//! Holds and pruning. Each is one entry in the directory's ledger.
//!
//! Every command first merges the copies that the directory, the shards and her folder have, so it carries on what
//! another has left, and whatever a restore took from one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use alibi_base::{BadInput, Identity, PublicKey};
use alibi_directory::retention::{Body, Entry, Ledger, Prune, Reach};
use alibi_log::calls::{
    Followed, GetLegacy, GiveCut, HeldSessions, IdleHolds, Outlasting, Refusal, Reply, Retain, Retained,
};
use alibi_log::released::Hold;
use alibi_log::{Filter, Pruned, with_eve};
use alibi_records::receipts::{Day, SessionId};
use alibi_records::roster::Role;
use alibi_replica::Group;
use alibi_rpc::Call;
use anyhow::{Context, bail, ensure};
use futures_util::future::{join_all, try_join_all};

use crate::strays::{advice, started};
use crate::{Folder, Session};

const CALL_TIME: Duration = Duration::from_secs(120);
const LOOK_TIME: Duration = Duration::from_secs(5);
const MOST_HOLDS: usize = 200;
/// So many fit in one entry.
const MOST_FOLLOWED: usize = 100_000;
/// Each of release 0.8's prunes becomes an entry with all of these.
const MOST_FOLLOWED_BY_CONVERTED: usize = 1000;
const UNSURE: &str = "the directory did not confirm the order, but may have carried it out: run the command again";

/// The log, as one command of the operator's sees it.
pub struct Retention<'a> {
    pub(crate) session: &'a Session,
    pub(crate) shards: Vec<Group>,
}

/// What to tell the operator of a prune that was carried out.
#[derive(Debug)]
pub struct Pruning {
    pub notes: Vec<String>,
    /// Each place where receipts stay that she meant to delete.
    pub left: Vec<String>,
}

impl Session {
    pub async fn retention(&self) -> anyhow::Result<Retention<'_>> {
        // A shard starts only once it is listed, so these are read first.
        let mut started = started(&self.witnesses()?.read_all(CALL_TIME).await.context("cannot read the witnesses")?);
        let shards = Vec::from_iter(self.log_groups().await?.iter().map(|it| Group::new(&self.node, &it.members)));
        let (strays, listed) = (started.split_off(&(shards.len() as u16)), shards.len() as u16);
        if let Some(&shard) = strays.keys().next() {
            bail!("this needs log-{shard} too: {}", advice(&strays, shard, listed));
        }
        ensure!(!shards.is_empty(), "the directory lists no log");
        Ok(Retention { session: self, shards })
    }

    /// Gives a restored directory what the running shards have of the ledger. They cannot give it what a retired key signed.
    pub(crate) async fn gather_ledgers(&self) -> anyhow::Result<()> {
        let (groups, known) = (self.log_groups().await?, self.extract().await?.retention);
        let look = async |members| Group::new(&self.node, members).call(&Retain::Look, LOOK_TIME).await;
        let (mut all, keys) = (known.clone(), &self.folder.network.operator_keys);
        // A restored shard answers only once the directory is open, and has no more than her folder.
        for state in join_all(groups.iter().map(|group| look(&group.members))).await.into_iter().flatten().flatten() {
            all.add(state.ledger.entries().filter(|entry| !known.has(entry.id) && entry.is_signed(keys)).cloned());
        }
        self.merge_ledger(&all, &known).await.map(drop)
    }

    /// Gives the directory the entries that it lacks. Returns whether there were any.
    async fn merge_ledger(&self, all: &Ledger, known: &Ledger) -> anyhow::Result<bool> {
        let (news, operator) = (all.batches_beyond(known), self.folder.home().identity()?);
        for entries in &news {
            let refused = "the directory refuses entries of the ledger: its network.toml lacks an operator key";
            ensure!(self.directory.merge(signed_again(entries, &operator)).await.context(UNSURE)?, refused);
        }
        Ok(!news.is_empty())
    }
}

impl Retention<'_> {
    pub(crate) async fn call<T, C: Call<Reply = Reply<T>>>(&self, shard: usize, call: &C) -> anyhow::Result<T> {
        let reply = self.shards[shard].call(call, CALL_TIME).await;
        Ok(reply.with_context(|| format!("log shard {shard} did not take the order"))??)
    }

    async fn call_all<T, C: Call<Reply = Reply<T>>>(&self, call: &C) -> anyhow::Result<Vec<T>> {
        try_join_all((0..self.shards.len()).map(|shard| self.call(shard, call))).await
    }

    /// Each shard's state, and the ledger. The directory, her folder and every shard then have all of that.
    pub async fn look(&self) -> anyhow::Result<(Vec<Retained>, Ledger)> {
        let (states, Session { folder, .. }) = (self.call_all(&Retain::Look).await?, self.session);
        let mut ledger = self.session.extract().await?.retention;
        let (orders, mut all) = (folder.orders()?, ledger.clone());
        for copy in states.iter().map(|state| &state.ledger).chain([&orders.ledger]) {
            let news = copy.entries().filter(|entry| !ledger.has(entry.id));
            all.add(news.filter(|entry| entry.is_signed(&folder.network.operator_keys)).cloned());
        }
        let operator = folder.home().identity()?;
        let unconverted = (0..self.shards.len()).filter(|shard| !all.has_converted(*shard as u16));
        let legacies = try_join_all(unconverted.map(|shard| self.call(shard, &GetLegacy))).await?;
        if !legacies.is_empty() {
            folder.record(|orders| legacies.iter().for_each(|shard| orders.released.note_forked_prunings(shard)))?;
            let (finished, today) = (folder.finished_prunes()?, Day::of(SystemTime::now()));
            let (mut followed, mut most) = (Vec::new(), MOST_FOLLOWED_BY_CONVERTED);
            for hold in orders.released.dated_holds(&legacies, &finished) {
                // No order waits for a shard that cannot say. That hold then keeps more.
                if let Ok(Some(sessions)) = self.followed(&with_eve(&hold), today, most).await {
                    most -= sessions.len();
                    followed.push((hold, sessions));
                }
            }
            all = all.joined(&orders.released.convert(&legacies, (&finished, &followed), today, &operator));
        }
        if self.session.merge_ledger(&all, &ledger).await? {
            ledger = self.session.extract().await?.retention;
        }
        for (shard, state) in states.iter().enumerate() {
            for entries in ledger.batches_beyond(&state.ledger) {
                self.call(shard, &Retain::Learn(signed_again(&entries, &operator))).await?;
            }
        }
        Ok((states, ledger))
    }

    /// Returns false if the holds are no longer as in that ledger. Otherwise every copy has the entry.
    async fn enter(&self, body: Body, ledger: &Ledger) -> anyhow::Result<bool> {
        let entry = Entry::sign(rand::random(), body, &self.session.folder.home().identity()?);
        let is_entered = self.session.directory.enter(entry, ledger.holds_mark()).await.context(UNSURE)?;
        if is_entered {
            let unrecorded =
                "the order was carried out, but a restore could undo it until `alibi retention show` succeeds";
            self.session.extract().await.context(unrecorded)?;
            self.look().await.context("the order was carried out, and each shard will learn of it")?;
        }
        Ok(is_entered)
    }

    /// It must keep something that is known, unless the operator says that she means receipts as yet `unseen`.
    pub async fn hold(&self, name: &str, filter: Filter, unseen: bool) -> anyhow::Result<()> {
        if !unseen {
            self.check_meant(&filter).await?;
        }
        loop {
            let (_, ledger) = self.look().await?;
            let namesakes =
                Vec::from_iter(ledger.holds().filter(|(_, other, _)| *other == name).map(|(.., held)| held));
            if namesakes.contains(&&filter) {
                return Ok(());
            }
            if let Some(held) = namesakes.first() {
                bail!(BadInput(format!("the hold {name:?} is already on {held}; choose another name")));
            }
            ensure!(ledger.holds().count() < MOST_HOLDS, Refusal::TooManyHolds);
            if self.enter(Body::Hold { name: name.into(), filter: filter.clone() }, &ledger).await? {
                return Ok(());
            }
        }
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
        idle.extend(self.unknown_reporters(hold.clients.clone().unwrap_or_default())?.into_iter().map(hers));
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

    /// Her folder has just heard of all from the directory.
    fn unknown_reporters(&self, mut keys: BTreeSet<PublicKey>) -> anyhow::Result<BTreeSet<PublicKey>> {
        if !keys.is_empty() {
            let table = self.session.folder.table(&self.session.folder.orders()?.book)?;
            keys.retain(|key| table.get(key).is_none_or(|member| member.role != Role::Client));
        }
        Ok(keys)
    }

    /// It ends each hold of that name that stands as it begins. Returns false if all had ended before.
    pub async fn release(&self, name: &str) -> anyhow::Result<bool> {
        loop {
            let (_, ledger) = self.look().await?;
            let holds = Vec::from_iter(ledger.holds().filter(|(_, other, _)| *other == name).map(|(id, ..)| id));
            let Some(&hold) = holds.first() else {
                let is_it = |it: &Arc<Entry>| matches!(&it.body, Body::Hold { name: other, .. } if other == name);
                ensure!(ledger.entries().any(is_it), BadInput(format!("there is no hold called {name:?}")));
                return Ok(false);
            };
            if self.enter(Body::Release { hold }, &ledger).await? && holds.len() == 1 {
                return Ok(true);
            }
        }
    }

    /// Prunes every receipt from before that day which no hold keeps. With `keep_days`, it must also be that much
    /// older than today by the clocks of most of each shard's replicas.
    ///
    /// `deleted` hears of each segment that is gone.
    pub async fn prune(
        &self,
        before: Day,
        keep_days: Option<u16>,
        mut deleted: impl FnMut(&Pruned),
    ) -> anyhow::Result<Pruning> {
        let (earlier, mut ledger) = self.look().await?;
        let dates = earlier.iter().map(|state| state.today.clone()).collect::<Result<BTreeSet<_>, _>>()?;
        let (&first, &date) = dates.first().zip(dates.last()).context("the directory lists no log")?;
        let before = keep_days.map_or(before, |days| before.min(Day(first.0.saturating_sub(days))));
        let (cuts, by) =
            (self.call_all(&GiveCut { before, date }).await?, self.session.folder.home().identity()?.public());
        let reach = Reach::Before { day: before, cuts: BTreeMap::from_iter((0..).zip(cuts.clone())) };
        let mut notes = loop {
            let closed = "the directory may have lost a hold, and takes no prune until you have repeated any that `alibi \
                          retention show` lacks, and run `alibi admin confirm-members`";
            ensure!(!self.session.directory.is_closed().await.context(crate::session::UNREAD)?, closed);
            ensure!(
                ledger.holds().all(|(_, name, _)| name != Hold::STAND_IN),
                "a restore may have lost a hold, so nothing is pruned until you have repeated any that `alibi retention \
                 show` lacks, and run `alibi retention release lost-holds`"
            );
            let (keeps, undated) = self.keeps(&ledger, before).await?;
            if self.enter(Body::Prune(Prune { by, date, reach: reach.clone(), keeps }), &ledger).await? {
                let note = |name| {
                    format!(
                        "The hold {name:?} keeps its receipts of every day, since the log cannot tell which sessions began or went on outside its dates."
                    )
                };
                break Vec::from_iter(undated.into_iter().map(note));
            }
            ledger = self.look().await?.1;
        };
        for (shard, earlier) in earlier.iter().enumerate() {
            let mut state = self.call(shard, &Retain::Delete).await?;
            while !state.is_done {
                state = self.call(shard, &Retain::Delete).await?;
            }
            let had = BTreeSet::from_iter(earlier.deleted.iter().map(|it| it.leaves.start));
            state.deleted.iter().filter(|it| !had.contains(&it.leaves.start)).for_each(&mut deleted);
        }
        self.session.delete_spent_copies(Folder::lock).await?;
        let mut left = self.salvage_old_data(|note| notes.push(note)).await?;
        left.extend(self.clear_set_aside().await?);
        for (shard, cut) in cuts.iter().enumerate() {
            let days = self.call(shard, &Outlasting { before, date, cut: cut.time }).await;
            let days = days.context("the prune is done, but what it has left is not known")?;
            if let Some(((first, _), (last, _))) = days.first().zip(days.last()) {
                let later = days.iter().map(|(_, later)| *later).fold(before, Day::max);
                left.push(format!(
                    "shard {shard} keeps receipts dated {first} to {last}. It had already filed some under {later}, so its \
                     date was once wrong, and they may be that new. They go with the first prune that takes {later}"
                ));
            }
        }
        Ok(Pruning { notes, left })
    }

    /// What the holds keep of the days before that one, and the names of those that had to lose their dates.
    async fn keeps(&self, ledger: &Ledger, before: Day) -> anyhow::Result<(Vec<Filter>, Vec<String>)> {
        let (mut keeps, mut undated, mut followed) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (_, name, hold) in ledger.holds() {
            let mut keep = with_eve(hold);
            if hold.from.or(hold.to).is_some() {
                match self.followed(&keep, before, MOST_FOLLOWED - followed.len()).await? {
                    Some(sessions) => followed.extend(sessions),
                    None => (undated.push(name.into()), (keep.from, keep.to) = (None, None)).0,
                }
            }
            keeps.push(keep);
        }
        keeps.extend((!followed.is_empty()).then(|| Filter { sessions: Some(followed), ..Filter::default() }));
        Ok((keeps, undated))
    }

    /// The sessions that an audit of a hold's days would follow to others. `None` if they are unknown, or too many.
    ///
    /// A session goes on in another shard when its own is full or silent, so every shard has a say.
    async fn followed(&self, hold: &Filter, before: Day, most: usize) -> anyhow::Result<Option<BTreeSet<SessionId>>> {
        let mut followed = BTreeSet::new();
        for shard in 0..self.shards.len() {
            let (mut after, mut has_more) = (None, true);
            while has_more {
                let Some(held) = self.call(shard, &HeldSessions { hold: hold.clone(), after }).await? else {
                    return Ok(None);
                };
                (after, has_more) = (held.last().copied(), held.len() == HeldSessions::MOST);
                if !held.is_empty() {
                    let hold = Filter { sessions: Some(held.into_iter().collect()), ..hold.clone() };
                    followed.extend(self.call_all(&Followed { hold, before }).await?.into_iter().flatten());
                }
                if followed.len() > most {
                    return Ok(None);
                }
            }
        }
        Ok(Some(followed))
    }
}

/// The directory and the shards take an entry only under her present key.
fn signed_again(entries: &[Arc<Entry>], operator: &Identity) -> Vec<Arc<Entry>> {
    entries.iter().map(|it| Entry::sign(it.id, it.body.clone(), operator)).collect()
}
