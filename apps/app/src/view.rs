//! What the page shows. `page/view.js` has the same shapes.

use std::collections::{BTreeMap, BTreeSet};

use alibi_client::{Refusal, Reporter, passphrase};
use alibi_newsroom::mail::{Fallen, Fetched, Item, Mailbox, Outbox, Reply, Shown};
use alibi_places::describe;
use alibi_proof::{Country, Policy, Waiver};
use alibi_protocol::mail::ItemId;
use alibi_records::Disowned;
use serde::Serialize;

use crate::record;

/// So much of an item's message tells her which item it is.
const OPENING_BYTES: usize = 200;

#[derive(Clone, Default, PartialEq, Serialize)]
pub struct View {
    pub stage: Stage,
    pub home: Option<Stored>,
    /// The items for which a route is being sought.
    pub connecting: Vec<ItemId>,
    /// Why the outbox's last round broke off.
    pub stall: Option<String>,
    /// Why the bureau of a stored item has not said whether it still has it.
    pub unanswered: BTreeMap<ItemId, String>,
    /// What asking after her items has waived, by her consent for them, since the app started.
    pub waived_for_items: Option<Waiver>,
    /// The items that are leaving.
    pub sending: Vec<Sending>,
    /// Those that an editor has fetched since the app started. She may keep no record of them.
    pub fetched: Vec<Posted>,
    /// How much has come of what the page is posting.
    pub sealed_bytes: u64,
    pub asking: Asking,
    /// Whether a landmark might name hosts in place of those that no longer answer.
    pub is_stranded: bool,
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    #[default]
    New,
    Locked,
    Open,
}

/// What her home holds.
#[derive(Clone, PartialEq, Serialize)]
pub struct Stored {
    network: String,
    key: String,
    town: Option<String>,
    has_passphrase: bool,
    pub policy: Avoided,
    /// That of her latest item, if she has saved none.
    pub replies_policy: Avoided,
    pub items: Vec<Posted>,
    pub fallen: Vec<Fallen>,
    record: record::Shown,
    replies: Vec<Reply>,
    /// When she posted each answered item that has left her outbox.
    answered_ms: BTreeMap<ItemId, u64>,
    /// Items whose entries cannot be read, each with why.
    unreadable: Vec<(ItemId, String)>,
    damaged: Vec<String>,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct Avoided {
    never: BTreeSet<Country>,
    /// The parts that only a command can set, in words.
    more: String,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct Posted {
    pub id: ItemId,
    story: String,
    posted_ms: u64,
    files: usize,
    files_bytes: u64,
    pub opening: String,
    policy: Avoided,
    anyway: bool,
    waived: Option<Waiver>,
    would_waive: Option<Waiver>,
    state: Shown,
    /// Whether it waits because nothing answered.
    is_offline: bool,
    has_left: bool,
    is_unasked: bool,
    /// Why her copy stays, although an editor has it.
    kept: Option<String>,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct Sending {
    pub id: ItemId,
    pub editors: Vec<String>,
    pub bytes: u64,
    pub held_bytes: u64,
    pub unproved_round_trips: u64,
    pub trouble: Option<String>,
}

/// The latest asking for replies.
#[derive(Clone, Default, PartialEq, Serialize)]
pub struct Asking {
    pub is_under_way: bool,
    /// At her `--stop-after`, so the app asks no more by itself.
    pub has_stopped: bool,
    pub passed_over: Vec<String>,
    /// All that her asking for replies has waived since the app started.
    pub waived: Option<Waiver>,
    /// What asking anyway would waive, if a bureau could not be asked for want of that.
    pub would_waive: Option<Waiver>,
    /// When every bureau last answered, in milliseconds since 1970.
    pub answered_ms: Option<u64>,
    /// Of all asking since the app started.
    pub unproved_round_trips: u64,
    pub trouble: Option<String>,
}

impl Avoided {
    pub fn of(policy: Option<&Policy>) -> Self {
        let mut rest = policy.cloned().unwrap_or_default();
        Self { never: std::mem::take(&mut rest.never), more: describe(&rest) }
    }

    pub fn for_replies(reporter: &Reporter) -> Self {
        Self::of(Mailbox::of(reporter).settings().unwrap_or_default().policy.as_ref())
    }
}

impl Posted {
    pub fn of(item: &Item, opening: String, disowned: Option<&Disowned>) -> Self {
        let Item { id, story, posted_ms, files, files_bytes, .. } = item.clone();
        let state = item.state_to_show(disowned);
        let is_offline = state == Shown::Waiting { trouble: Some(Refusal::NoRelayAnswers.to_string()) };
        Self {
            id,
            story,
            posted_ms,
            files,
            files_bytes,
            opening,
            policy: Avoided::of(item.policy()),
            anyway: item.anyway,
            waived: item.waived().if_any().cloned(),
            would_waive: item.would_waive().cloned(),
            state,
            is_offline,
            has_left: item.has_left(),
            is_unasked: item.is_unasked,
            kept: item.keeping().map(|why| why.to_string()),
        }
    }
}

impl Stored {
    /// It opens no seal that it opened for the `last`.
    pub fn read(reporter: &Reporter, last: Option<Self>, record_rows: usize) -> anyhow::Result<Self> {
        let (outbox, mailbox) = (Outbox::of(reporter), Mailbox::of(reporter));
        let (items, record, mut replies) = last.map(|last| (last.items, last.record, last.replies)).unwrap_or_default();
        let mut openings = BTreeMap::from_iter(items.into_iter().map(|item| (item.id, item.opening)));
        let listing = outbox.list()?;
        let (record, mut unreadable) = record.renewed(reporter, record_rows, &listing)?;
        unreadable.extend(listing.damaged.iter().map(|why| (why.id, why.to_string())));
        let mut damaged = Vec::from_iter(reporter.damage());
        if BTreeSet::from_iter(mailbox.ids()?) != replies.iter().map(|reply| reply.id).collect() {
            match mailbox.replies() {
                Ok(all) => replies = all,
                Err(why) => damaged.push(format!("{why:#}")),
            }
        }
        let mut answered_ms = BTreeMap::from_iter(Fetched::of(reporter).times()?);
        let answered = BTreeSet::from_iter(replies.iter().filter_map(|reply| reply.item));
        answered_ms.retain(|id, _| answered.contains(id));
        let opening = |id| outbox.message(id).map(shortened).unwrap_or_default();
        let posted = |item: &Item| {
            Posted::of(item, openings.remove(&item.id).unwrap_or_else(|| opening(item.id)), listing.disowned.as_ref())
        };
        Ok(Self {
            network: reporter.network.name.clone(),
            key: reporter.identity.public().to_string(),
            town: reporter.town()?.map(|town| town.name.0),
            has_passphrase: passphrase::is_locked(&reporter.home),
            policy: Avoided::of(reporter.settings.policy.as_ref()),
            replies_policy: Avoided::for_replies(reporter),
            items: listing.kept.iter().chain(&listing.items).map(posted).collect(),
            fallen: Fetched::of(reporter).fallen()?,
            record,
            replies,
            answered_ms,
            unreadable,
            damaged,
        })
    }
}

pub fn shortened(message: String) -> String {
    if message.len() > OPENING_BYTES {
        format!("{}…", &message[..message.floor_char_boundary(OPENING_BYTES)])
    } else {
        message
    }
}
