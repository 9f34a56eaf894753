//! Telling an editor what her stories' reporters have done since she last asked, in a size that does not grow with that.
//!
//! It is the log's bare word, for watching. An audit is what checks it.

mod suspense;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_proof::{Reason, Verdict, Waiver};
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Body, Claim, ClaimId, Context, Day, Shift, Times};
use alibi_records::roster::Role;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

pub use self::suspense::Suspense;
use crate::Filter;
use crate::calls::{Read, Reply, Stored};
use crate::reading::{Reading, narrow};
use crate::store::{TILE_LEAVES, View};

/// One call searches for about this long.
const READING_TIME: Duration = Duration::from_millis(500);
/// The most stories, records for alerts, and circuits in one reply.
const MOST_STORIES: usize = 10_000;
const MOST_RECORDS: usize = 4_000;
const MOST_CIRCUITS: usize = 200;

/// Asks what came next in all the stories that this key may read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadActivity {
    /// The `next` of an earlier reply in this epoch. `None` is the start of the day `since`, or else of the shard's present day.
    pub from: Option<u64>,
    /// That reply's `tree`. If the shard has lost it, `from` counts as `None`.
    pub seen: Option<TreeHead>,
    pub since: Option<Day>,
}

impl Call for ReadActivity {
    const NAME: &'static str = "log.activity.2";
    const MAX_REPLY: usize = Read::MAX_REPLY;
    type Reply = Reply<Activity>;
}

/// A story's label, and a reporter.
pub type Byline = (Option<String>, PublicKey);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Activity {
    /// Each story's Proved and Unproved receipts.
    pub counts: BTreeMap<Option<String>, [u64; 2]>,
    /// What was waived for any of those.
    pub waived: BTreeMap<Option<String>, Waiver>,
    /// Each byline's latest round trip that has times.
    pub latest: BTreeMap<Byline, (Context, Vec<u32>)>,
    /// Every record that may raise an alert, in the log's order.
    pub signs: Vec<(Context, Day, Sign)>,
    /// The round trips of every all-clear.
    pub cleared: Vec<Vec<ClaimId>>,
    /// Whether a sender has said that an item is stored.
    pub has_delivery: bool,
    /// Whether it begins at a day's start, and so may tell of old things.
    pub is_anew: bool,
    pub next: u64,
    pub tree: Option<TreeHead>,
    /// Whether that was all that had been saved before the call.
    pub is_last: bool,
    /// The shard's date as the call began, if its replicas agree on one.
    pub today: Option<Day>,
}

/// What a record shows of a diversion.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Sign {
    Shift(Shift),
    Outage {
        seq: u64,
    },
    /// Those of a session whose client signs all-clears.
    Unproved(Vec<(Claim, Reason)>),
}

impl Sign {
    pub fn of(context: &Context, body: &Body, verdicts: &[Verdict]) -> Option<Self> {
        match *body {
            Body::Shift(ref shift) => return Some(Self::Shift(shift.clone())),
            Body::Outage { seq } => return Some(Self::Outage { seq }),
            _ => {}
        }
        let receipts = body.claims().iter().zip(verdicts).filter(|_| context.session.signs_all_clears());
        let unproved = Vec::from_iter(receipts.filter_map(|(claim, verdict)| Some((*claim, verdict.reason()?))));
        (!unproved.is_empty()).then_some(Self::Unproved(unproved))
    }
}

impl Activity {
    fn take(&mut self, context: &Context, day: Day, stored: &Stored) {
        let byline = (context.session.story.clone(), context.session.client);
        self.has_delivery |= stored.body == Body::DELIVERY;
        if !stored.verdicts.is_empty() && has_room(&self.counts, &byline.0, MOST_STORIES) {
            let counts = self.counts.entry(byline.0.clone()).or_default();
            stored.verdicts.iter().for_each(|verdict| counts[usize::from(!verdict.is_proved())] += 1);
            if let Some(waived) = context.session.waived.if_any() {
                let all = self.waived.entry(byline.0.clone()).or_default();
                *all = all.and(waived);
            }
        }
        let latest = stored.body.claims().iter().rev().find_map(|claim| claim.measured.ok());
        if let Some(Times::Stages(timings)) = latest.filter(|_| has_room(&self.latest, &byline, MOST_CIRCUITS)) {
            self.latest.insert(byline, (context.clone(), timings.stages.to_vec()));
        }
        self.signs.extend(Sign::of(context, &stored.body, &stored.verdicts).map(|sign| (context.clone(), day, sign)));
        if let Body::AllClear(all_clear) = &stored.body {
            self.cleared.push(all_clear.ids(context.session.id()).collect());
        }
    }

    fn is_full(&self) -> bool {
        self.signs.len() + self.cleared.len() >= MOST_RECORDS
    }
}

fn has_room<K: Ord, V>(table: &BTreeMap<K, V>, key: &K, most: usize) -> bool {
    table.len() < most || table.contains_key(key)
}

pub(crate) async fn read(log: Arc<Reading>, reader: PublicKey, role: Role, asked: ReadActivity) -> Reply<Activity> {
    let (today, share) = (log.calendar.today().await, log.share_of(reader).acquire_owned().await);
    let (tree, is_kept) = log.tree_after(asked.seen).await?;
    let from = asked.from.filter(|_| is_kept);
    let first = from.is_none().then(|| today.clone().map(|day| day.min(asked.since.unwrap_or(day)))).transpose()?;
    let filter = match narrow(Filter { from: first, ..Filter::default() }, reader, &role) {
        Ok(scope) => scope,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let (size, from, is_anew) = (tree.size, from.unwrap_or(0), from.is_none());
    let search = move |view: &mut View| {
        // A search starts at a tile's first leaf.
        let (_share, began, mut leaf, mut found) =
            (share, Instant::now(), from - from % TILE_LEAVES, Activity::default());
        // The reply ends with the record that fills it.
        let (at, end) = (Cell::new(0), Cell::new(size));
        let is_wanted = |leaf: u64, _: &Body| {
            at.set(leaf);
            (from..end.get()).contains(&leaf)
        };
        while leaf.max(from) < end.get() && began.elapsed() < READING_TIME {
            leaf = view.find(is_wanted, &filter, leaf..size, |context, day, stored| {
                found.take(context, day, stored);
                if found.is_full() {
                    end.set(at.get() + 1);
                }
            })?;
        }
        let next = leaf.max(from).min(end.get());
        Ok(Activity { is_anew, next, tree: Some(tree), is_last: next == size, today: today.ok(), ..found })
    };
    log.with_view(size, search).await
}
