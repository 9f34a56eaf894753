//! What the leader tells the operator of the archive.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use alibi_replica::Unavailable;
use alibi_rpc::Call;
use alibi_stores::Ground;
use metrics::gauge;
use serde::{Deserialize, Serialize};

use super::Keeper;
use super::looking::Mark;
use crate::reading::Reading;
use crate::store::{Custody, ObjectId};

/// A server's error may be a whole page.
const MOST_LETTERS: usize = 400;

/// What the leader has found of one store.
#[derive(Default)]
pub(super) struct Found {
    /// Whether it gave any mark.
    pub answers: bool,
    /// Whether copies in it count.
    pub counts: bool,
    /// How often either of those has changed, or it may have had another disk.
    pub breaks: u64,
    /// Whether a listing has shown what it lacks, since the last of those.
    pub is_listed: bool,
    /// What its echo may be: the last that it had, and one that is being written.
    pub echoes: [Option<Mark>; 2],
    /// The last echo that another leader had written, and when it was first read.
    foreign: Option<(Mark, Instant)>,
    /// Whether another leader has written since this one first looked.
    pub has_rival: bool,
    /// Whether it may be another [history](super::owning)'s, and so is given nothing.
    pub is_anothers: bool,
    pub ground: Option<Ground>,
    /// An earlier store that the same failure would take.
    pub counts_with: Option<usize>,
    pub trouble: Option<String>,
    pub unswept: Option<String>,
    /// Its `breaks`, and how many outlines were due, when it last had them all.
    pub outlines: (u64, usize),
    /// Whether the replicas keep more than they should, for want of a store that syncs.
    pub holds_back: bool,
    /// Each with the reason, once a repair has failed.
    pub lacking: BTreeMap<ObjectId, Option<String>>,
    pub repaired: u64,
}

impl Found {
    pub fn note_break(&mut self) {
        (self.breaks, self.is_listed) = (self.breaks + 1, false);
    }

    /// The store has this echo. Returns how long no other leader has been seen to write there.
    pub fn overhear(&mut self, echo: Option<Mark>) -> Duration {
        if let Some(new) =
            echo.filter(|it| !self.echoes.contains(&echo) && self.foreign.is_none_or(|(last, _)| last != *it))
        {
            self.has_rival |= self.echoes[1].is_some() && self.foreign.is_some();
            self.foreign = Some((new, Instant::now()));
        }
        self.foreign.map_or(Duration::MAX, |(_, since)| since.elapsed())
    }

    /// The store has this echo, and is about to get the next.
    pub fn hear(&mut self, echo: Option<Mark>, next: Mark) {
        self.overhear(echo);
        if echo.is_none() || !self.echoes.contains(&echo) {
            self.note_break();
        }
        self.echoes = [echo, Some(next)];
    }
}

/// From the operator to the leader. The reply is `None` if the shard has no archive.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetCondition;

impl Call for GetCondition {
    const NAME: &'static str = "log.archive";
    type Reply = Result<Option<Condition>, Unavailable>;
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Condition {
    /// What has been copied to the archive, and how much of that the replicas no longer have.
    pub archived_bytes: u64,
    pub dropped_bytes: u64,
    /// There are none if the leader has no `archive.toml`.
    pub stores: Vec<StoreCondition>,
    /// How many objects are sound in no store, and the path of the first.
    pub lost: u64,
    pub first_lost: Option<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StoreCondition {
    pub store: String,
    /// What is wrong with it as a whole, in words that follow its name.
    pub trouble: Option<String>,
    /// How many objects it has no sound copy of, and why one could not be given to it.
    pub lacking: u64,
    pub refusal: Option<String>,
    /// How many it was found to lack and was given, since the leader took the lead.
    pub repaired: u64,
}

impl Condition {
    pub(super) fn of(log: &Reading, keeper: Option<&Keeper>) -> Result<Option<Self>, Unavailable> {
        let stores = keeper.map(Keeper::store_conditions).unwrap_or_default();
        let Some(catalogue) = log.replica.local(|log| log.catalogue().cloned())? else {
            return Ok(keeper.map(|_| Self { stores, ..Self::default() }));
        };
        Ok(Some(Self {
            archived_bytes: catalogue.entries.values().map(|entry| entry.object.contents.bytes()).sum(),
            dropped_bytes: catalogue.dropped().map(|object| object.contents.bytes()).sum(),
            stores,
            lost: catalogue.in_custody(Custody::Lost).count() as u64,
            first_lost: catalogue.in_custody(Custody::Lost).next().map(|object| object.path()),
        })
        .filter(|it| keeper.is_some() || it.dropped_bytes > 0))
    }

    pub(super) fn publish(&self) {
        let sum = |each: fn(&StoreCondition) -> u64| self.stores.iter().map(each).sum::<u64>() as f64;
        gauge!("alibi_archive_bytes").set(self.archived_bytes as f64);
        gauge!("alibi_archive_stores_down").set(sum(|store| store.trouble.is_some().into()));
        gauge!("alibi_archive_lacking_copies").set(sum(|store| store.lacking));
        gauge!("alibi_archive_lost_objects").set(self.lost as f64);
    }
}

impl Keeper {
    fn store_conditions(&self) -> Vec<StoreCondition> {
        let short = |words: &str| String::from_iter(words.chars().take(MOST_LETTERS).filter(|it| !it.is_control()));
        let condition = |(found, store): (&Found, &alibi_stores::Store)| {
            let unseen = (!found.counts).then_some("has yet to be seen by a majority of the replicas");
            let unlisted = (!found.is_listed).then_some("has yet to be listed");
            let twin = found.counts_with.map(|twin| {
                let twin = &self.archive.stores[twin].label;
                format!("shares its disk or server with {twin}, so the two count as one: move either elsewhere")
            });
            let unsynced = found.holds_back.then_some(
                "may answer before it syncs, as may every other that works, so the replicas drop nothing: list a folder, or give \
                 `syncs = true` or `settle_s`",
            );
            let shared = (found.is_anothers && found.has_rival).then_some(
                "is in use by another history of this shard, so it is given nothing: rehearse on a copy of it",
            );
            StoreCondition {
                store: store.label.clone(),
                trouble: found
                    .trouble
                    .as_deref()
                    .or(unseen)
                    .or(found.unswept.as_deref())
                    .or(shared)
                    .or(unlisted)
                    .or(twin.as_deref())
                    .or(unsynced)
                    .map(short),
                lacking: found.lacking.len() as u64,
                refusal: found.lacking.values().find_map(|why| why.as_deref()).map(short),
                repaired: found.repaired,
            }
        };
        self.found.lock().iter().zip(&self.archive.stores).map(condition).collect()
    }
}
