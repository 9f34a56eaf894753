//! Telling an editor what her stories' reporters have done since she last asked, in a size that does not grow with that.
//!
//! It is the log's bare word, for watching. An audit is what checks it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Body, Context, Day, Shift, Times};
use alibi_records::roster::Role;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::Filter;
use crate::calls::{Read, Reply, Stored};
use crate::reading::{Reading, narrow};
use crate::store::{TILE_LEAVES, View};

/// One call searches for about this long.
const READING_TIME: Duration = Duration::from_millis(500);
/// The most stories, shifts and circuits in one reply.
const MOST_STORIES: usize = 10_000;
const MOST_SHIFTS: usize = 1_000;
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
    /// Each byline's latest round trip that has times.
    pub latest: BTreeMap<Byline, (Context, Vec<u32>)>,
    /// Every shift, in the log's order.
    pub shifts: Vec<(Byline, (Context, Day, Shift))>,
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

impl Activity {
    fn take(&mut self, context: &Context, day: Day, stored: &Stored) {
        let byline = (context.session.story.clone(), context.session.client);
        self.has_delivery |= stored.body == Body::DELIVERY;
        if !stored.verdicts.is_empty() && has_room(&self.counts, &byline.0, MOST_STORIES) {
            let counts = self.counts.entry(byline.0.clone()).or_default();
            stored.verdicts.iter().for_each(|verdict| counts[usize::from(!verdict.is_proved())] += 1);
        }
        let latest = stored.body.claims().iter().rev().find_map(|claim| claim.measured.ok());
        match (&stored.body, latest) {
            (Body::Shift(shift), _) => self.shifts.push((byline, (context.clone(), day, shift.clone()))),
            (_, Some(Times::Stages(timings))) if has_room(&self.latest, &byline, MOST_CIRCUITS) => {
                self.latest.insert(byline, (context.clone(), timings.stages.to_vec()));
            }
            _ => {}
        }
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
        // The reply ends before the first shift that it has no room for.
        let (shifts, end) = (Cell::new(0), Cell::new(size));
        let is_wanted = |at: u64, body: &Body| {
            if at >= from && matches!(body, Body::Shift(_)) && shifts.replace(shifts.get() + 1) == MOST_SHIFTS {
                end.set(at);
            }
            (from..end.get()).contains(&at)
        };
        while leaf.max(from) < end.get() && began.elapsed() < READING_TIME {
            leaf = view.find(is_wanted, &filter, leaf..size, |context, day, it| found.take(context, day, it))?;
        }
        let next = leaf.max(from).min(end.get());
        Ok(Activity { is_anew, next, tree: Some(tree), is_last: next == size, today: today.ok(), ..found })
    };
    log.with_view(size, search).await
}
