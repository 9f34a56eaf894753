//! Serving editors, and clients their own receipts. Any replica that has caught up does this.

mod answering;

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak};

use alibi_base::{Hash, Identity, PublicKey};
use alibi_directory::Follower;
use alibi_records::Network;
use alibi_records::receipts::tree::{Nodes, TreeHead};
use alibi_records::receipts::{Checkpoint, Day, Permit};
use alibi_records::roster::Role;
use alibi_replica::{Phase, Replica, Unavailable, Witnesses};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::calendar::Calendar;
use crate::calls::{AskScope, Consistency, Losses, Page, Read, Refusal, Reply};
use crate::head::Bookmark;
use crate::keeping::Deleting;
use crate::machine::Log;
use crate::released_mark::ReleasedMark;
use crate::store::{Ahead, Archive, Dictionaries, READS_AT_ONCE, ReadError, View};
use crate::{Filter, Loss, Pruned};

/// An audit asks each shard for one page at a time. A reader's further reads wait behind her own, and not before others'.
const READS_A_READER: usize = 2;

pub struct Reading {
    pub shard: u16,
    pub network: Network,
    pub signing_key: Identity,
    pub kept_keys: Vec<Identity>,
    pub directory: Follower,
    pub replica: Replica<Log>,
    pub calendar: Calendar,
    pub archive: Option<Arc<Archive>>,
    pub deleting: Deleting,
    ahead: Arc<Ahead>,
    /// With the history that they were read from.
    dictionaries: Mutex<(u64, Arc<Dictionaries>)>,
    turns: Arc<Semaphore>,
    shares: Mutex<HashMap<PublicKey, Weak<Semaphore>>>,
}

impl Reading {
    pub fn new(
        shard: u16,
        network: Network,
        (signing_key, kept_keys): (Identity, Vec<Identity>),
        directory: Follower,
        replica: Replica<Log>,
        calendar: Calendar,
        archive: Option<Arc<Archive>>,
    ) -> Self {
        let (dictionaries, turns) = (Mutex::default(), Arc::new(Semaphore::new(READS_AT_ONCE)));
        Self {
            shard,
            network,
            signing_key,
            kept_keys,
            directory,
            replica,
            calendar,
            archive,
            deleting: Deleting::default(),
            ahead: Arc::default(),
            dictionaries,
            turns,
            shares: Mutex::default(),
        }
    }

    /// A restored shard serves nobody until it has taken back what continues its copy.
    pub fn in_service(&self) -> Result<(), Unavailable> {
        self.replica.local(|log| log.resuming().is_none())?.then_some(()).ok_or(Unavailable::CatchingUp)
    }

    pub fn share_of(&self, reader: PublicKey) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        shares.retain(|_, share| share.strong_count() > 0);
        let share =
            shares.get(&reader).and_then(Weak::upgrade).unwrap_or_else(|| Semaphore::new(READS_A_READER).into());
        shares.insert(reader, Arc::downgrade(&share));
        share
    }

    /// No disk can go back behind a tree that the witnesses hold, so no two checkpoints of one epoch contradict each other.
    pub async fn latest(self: Arc<Self>) -> Reply<Checkpoint> {
        if matches!(self.replica.status().phase, Phase::Behind | Phase::Divided) {
            return Ok(Err(Refusal::Behind(self.shard)));
        }
        self.in_service()?;
        let (epoch, tree) = (self.replica.epoch(), self.replica.read_witnessed(Log::tree).await?);
        let epoch = epoch.filter(|_| epoch == self.replica.epoch()).ok_or(Unavailable::CatchingUp)?;
        Ok(Ok(Checkpoint::sign_in(epoch, &self.network, self.shard, &tree, &self.signing_key)))
    }

    pub async fn losses(
        self: Arc<Self>,
        witnesses: Witnesses,
        Losses { from, to }: Losses,
    ) -> Reply<(Vec<Loss>, BTreeSet<String>)> {
        self.in_service()?;
        let days = Filter { from, to, ..Filter::default() };
        // Hosts that were replaced hear from no endpoint. While they wait for one, their witnesses are told so.
        let (answers, mut unheard) = self.directory.canvass(self.shard).await;
        let ((mut losses, mut spans), size) =
            self.replica.read_witnessed(|log| (log.recorded_losses(), log.tree().size)).await?;
        let (mut bookmarks, former) = (self.doubts(), self.former().await?);
        bookmarks.extend(former.bookmarks.into_iter().map(|(_, bookmark)| bookmark));
        let has_served = |last_day: &Option<Day>| last_day.is_none_or(|last| from <= Some(last));
        unheard.extend(former.unheard.into_iter().filter(|(_, last_day)| has_served(last_day)).map(|(name, _)| name));
        for answer in answers {
            bookmarks.extend(alibi_base::codec::decode::<Vec<Bookmark>>(&answer).or(Err(Unavailable::CatchingUp))?);
        }
        bookmarks.retain(|bookmark| bookmark.head.spans.iter().any(|span| span.days().touches(&days)));
        for bookmark in bookmarks {
            spans.extend(self.lacking(&bookmark, Some(answering::ARCHIVE_TIME)).await?);
        }
        spans.retain(|span| span.days().touches(&days));
        losses.extend(self.days_of(&witnesses, spans, size).await);
        let marks = self.directory.released_marks(self.shard).await.or(Err(Unavailable::CatchingUp))?;
        for mark in marks {
            let Ok(mark) = alibi_base::codec::decode::<ReleasedMark>(&mark) else { continue };
            let days = days.clone();
            match self.with_view(size, move |view| mark.losses(&days, size, view)).await? {
                Ok(earlier) => losses.extend(earlier),
                Err(refusal) => return Ok(Err(refusal)),
            }
        }
        losses.retain(|loss| loss.touches(&days));
        Ok(Ok((Loss::joined(losses), unheard)))
    }

    pub async fn consistency(self: Arc<Self>, Consistency { old, new }: Consistency) -> Reply<(Hash, Vec<Hash>)> {
        if old > new {
            return Ok(Err(Refusal::OutOfRange));
        }
        self.with_view(new, move |view| Ok((view.root(0..old)?, view.consistency(old, new)?))).await
    }

    /// The present tree, and whether a place that a reader took in the tree she has `seen` is still the same place.
    ///
    /// A shard that goes back with its witnesses keeps its epoch, and saves other records where it had the lost ones.
    pub(crate) async fn tree_after(&self, seen: Option<TreeHead>) -> Result<(TreeHead, bool), Unavailable> {
        let tree = self.replica.read(Log::tree).await?;
        let Some(seen) = seen.filter(|seen| seen.size < tree.size) else {
            return Ok((tree, seen.is_none_or(|seen| seen == tree)));
        };
        // If the end of her tree is pruned, reading again costs little.
        let root = self.with_view(tree.size, move |view| view.root(0..seen.size)).await?;
        Ok((tree, root.is_ok_and(|root| root == seen.root)))
    }

    pub async fn scope(
        self: Arc<Self>,
        reader: PublicKey,
        role: Role,
        asked: AskScope,
    ) -> Reply<(Filter, Option<Permit>)> {
        let today = self.calendar.today().await?;
        Ok(narrow(asked.filter, reader, &role).map(|scope| {
            let sign = || Permit::sign(reader, &scope, today, asked.checkpoints, &self.signing_key);
            let permit = matches!(role, Role::Editor { .. }).then(sign);
            (scope, permit)
        }))
    }

    pub async fn read(
        self: Arc<Self>,
        reader: PublicKey,
        role: Role,
        Read { filter, size, cursor }: Read,
    ) -> Reply<Page> {
        match narrow((*filter).clone(), reader, &role) {
            Ok(scope) if scope == *filter => {}
            other => return Ok(Err(other.err().unwrap_or(Refusal::NotYours))),
        }
        let share = self.share_of(reader).acquire_owned().await;
        let page = move |view: &mut View| {
            view.given = given_to(&role);
            (view.page(&filter, size, cursor), share).0
        };
        let signed = |(page, pruned): (Page, Option<Pruned>)| Page {
            pruned: pruned.map(|it| it.sign(&self.signing_key)),
            ..page
        };
        Ok(self.with_view(size, page).await?.map(signed))
    }

    fn dictionaries(&self) -> Arc<Dictionaries> {
        let (filling, mut cached) = (self.replica.fillings(), self.dictionaries.lock());
        if cached.0 != filling {
            *cached = (filling, Arc::default());
        }
        cached.1.clone()
    }

    /// Works, off the async threads, on a view that has at least `size` leaves.
    pub async fn with_view<T: Send + 'static>(
        &self,
        size: u64,
        work: impl FnOnce(&mut View) -> Result<T, ReadError> + Send + 'static,
    ) -> Reply<T> {
        self.with_view_among(&self.turns, size, work).await
    }

    /// The same for work that has `turns` of its own.
    pub(crate) async fn with_view_among<T: Send + 'static>(
        &self,
        turns: &Arc<Semaphore>,
        size: u64,
        work: impl FnOnce(&mut View) -> Result<T, ReadError> + Send + 'static,
    ) -> Reply<T> {
        self.in_service()?;
        let turn = self.replica.unless_reads_hang(turns.clone().acquire_owned()).await?;
        let view = |log: &Log| (log.tree().size >= size).then(|| (log.view(self.dictionaries()), log.ledger().clone()));
        let view = match self.replica.local(view)? {
            Some(view) => Some(view),
            None => self.replica.read(view).await?,
        };
        let Some((view, ledger)) = view else { return Ok(Err(Refusal::OutOfRange)) };
        let view = view.under(ledger.joined(&self.directory.known_ledger()), self.shard);
        let mut view = view.with_archive(self.archive.clone(), self.ahead.clone());
        let work = move || (work(&mut view), turn).0;
        match self
            .replica
            .unless_reads_hang(tokio::task::spawn_blocking(work))
            .await?
            .map_err(|_| Unavailable::CatchingUp)?
        {
            Ok(done) => Ok(Ok(done)),
            Err(ReadError::OutOfRange) => Ok(Err(Refusal::OutOfRange)),
            Err(ReadError::Pruned(segment)) => {
                let record = segment.pruning(self.shard).ok_or(Unavailable::CatchingUp)?;
                Ok(Err(Refusal::Pruned(record.sign(&self.signing_key).into())))
            }
            Err(ReadError::LacksSnapshots) => Err(Unavailable::CatchingUp),
            Err(ReadError::Io(why)) => {
                tracing::warn!(%why, "could not read the log; the reader will try another replica");
                Err(unavailable(&why))
            }
        }
    }
}

/// What a caller is told of a read that failed.
pub fn unavailable(why: &std::io::Error) -> Unavailable {
    why.get_ref().and_then(|why| why.downcast_ref()).cloned().unwrap_or(Unavailable::CatchingUp)
}

fn given_to(role: &Role) -> Filter {
    let stories = if let Role::Editor { stories, .. } = role { stories.as_ref() } else { None };
    Filter { stories: stories.map(|given| given.iter().cloned().collect()), ..Filter::default() }
}

/// Confines a filter to what the reader may see. Asking for more by name is refused, so that it never looks empty.
pub fn narrow(mut filter: Filter, reader: PublicKey, role: &Role) -> Result<Filter, Refusal> {
    let given = if let Role::Editor { stories: Some(given), .. } = role { given.len() } else { 0 };
    if filter.stories.as_ref().is_some_and(|asked| asked.len() > Filter::MOST_STORIES + given) {
        return Err(Refusal::OutOfRange);
    }
    match role {
        Role::Editor { stories: None, .. } => {}
        Role::Editor { stories: Some(given), .. } => {
            let asked = filter.stories.get_or_insert_with(|| given.iter().cloned().collect());
            let given = given_to(role).matcher();
            if let Some(story) = asked.iter().find(|story| !given.takes_story(Some(story))) {
                return Err(Refusal::NotYourStory(story.clone()));
            }
        }
        Role::Client if *filter.clients.get_or_insert_with(|| [reader].into()) == [reader].into() => {}
        _ => return Err(Refusal::NotYours),
    }
    Ok(filter)
}
