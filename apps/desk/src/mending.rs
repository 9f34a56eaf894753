//! Keeping each item of hers [safe](alibi_protocol::mail::custody) at its bureaus, and naming those that are not.
//!
//! Unasked, she gives a key only to the spare that she made, and to an editor to whom the sender sealed the item. The
//! operator can enrol any key, and must not get her earlier items by that.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, Mutex};

use alibi_base::PublicKey;
use alibi_directory::desk::{GetKeepers, GetKeyholders};
use alibi_log::Shards;
use alibi_parcel::Parcel;
use alibi_protocol::mail::custody::{Custody, RELEASE, Shortfall};
use alibi_protocol::mail::{Held, ItemId, Kind};
use alibi_records::keyholders::Keepers;
use alibi_records::receipts::story_key;
use anyhow::Context;
use serde::Serialize;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::desk::DIRECTORY_TIME;
use crate::holdings::Holdings;
use crate::remote::Remote;
use crate::spare::Moved;
use crate::{Bureau, Desk, Item};

/// An item that she has, and that the loss of her machine would lose.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct AtRisk {
    pub id: ItemId,
    pub story: String,
    pub risk: Risk,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Risk {
    OneKey,
    /// No bureau has it any more, and none says that it removed it.
    LastCopy,
}

impl fmt::Display for Risk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::OneKey => {
                "only one key opens it, and its sender may have dropped her copy; run `alibi desk spare`, or `alibi desk \
                 hand-over` to a second editor"
            }
            Self::LastCopy => "its bureau has lost it, so your folder may have the last copy; copy that to another machine",
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Whom {
    /// The story's editors and their spares, by whom senders go. If she is not among them, it is all.
    Present,
    All,
}

type Told = Arc<OnceCell<Result<Option<Arc<Keepers>>, alibi_directory::Error>>>;

pub struct Mender<'a> {
    desk: &'a Desk,
    shards: &'a Shards,
    spare: Moved,
    keepers: Mutex<BTreeMap<(String, Whom), Told>>,
    shared: Mutex<BTreeMap<PublicKey, [u8; 32]>>,
}

impl<'a> Mender<'a> {
    pub fn new(desk: &'a Desk, shards: &'a Shards, spare: Moved) -> Self {
        Self { desk, shards, spare, keepers: Default::default(), shared: Default::default() }
    }

    /// For an item that is on her disk. Returns what it could not mend.
    pub async fn mend(&self, item: &Item, is_new: bool, holdings: &Holdings) -> anyhow::Result<Option<AtRisk>> {
        let (mut mended, mut failure) = (Vec::new(), None);
        if !holdings.has(item.id) {
            return Ok(None);
        }
        let keepers = self.keepers(&item.story, Whom::Present).await?;
        for (bureau, custody) in holdings.parcels(item.id) {
            let mut listed = custody.listed.to_vec();
            let outcome = self.mend_parcel(item, is_new, bureau, custody.parcel, &mut listed, &keepers).await;
            failure = failure.or(outcome.err().filter(|why| !crate::handing::is_closed(why)));
            mended.push((custody.parcel, listed));
        }
        let parcels = Vec::from_iter(mended.iter().map(|(parcel, listed)| Custody { parcel: *parcel, listed }));
        // A parcel that does not open costs nothing beside one that does.
        if let Some(why) = failure.filter(|_| parcels.iter().all(|it| it.shortfall(&keepers).is_some())) {
            return Err(why);
        }
        if Shortfall::of_released(&parcels, &keepers).is_none() {
            return Ok(None);
        }
        let keepers = self.keepers(&item.story, Whom::All).await?;
        let at_risk = |_| AtRisk { id: item.id, story: item.story.clone(), risk: Risk::OneKey };
        Ok(Shortfall::of_released(&parcels, &keepers).map(at_risk))
    }

    /// Adds what it stores to `listed`.
    async fn mend_parcel(
        &self,
        item: &Item,
        is_new: bool,
        bureau: &Arc<Bureau>,
        parcel: Held,
        listed: &mut Vec<Held>,
        keepers: &Keepers,
    ) -> anyhow::Result<()> {
        let (own, editor, before) = (&self.desk.identity, self.desk.identity.public(), listed.clone());
        let custody = Custody { parcel, listed: &before };
        let is_two = |more: &[PublicKey]| {
            keepers.places(|key| *key == editor || more.contains(key) || custody.opens_for(key)) > 1
        };
        let mut others = Vec::from_iter(self.spare.key);
        if !is_two(&others) && keepers.places(|_| true) > 1 {
            others.extend(self.recipients(bureau, custody).await?.into_iter().find(|key| is_two(&[*key])));
        }
        let own_key = parcel.own_key_label(&editor, &self.shared_with(item.sender_key));
        let is_released = self.desk.has_seen_release(custody)?
            || is_two(&others)
            || !is_new && !custody.has(own_key) && self.had_two(item, custody)
            || custody.has(own_key) && self.was_handed_on(custody);
        // Her own key lets the sender drop her copy, and ends the doubt about an earlier release's item. So it comes last.
        let mut due = Vec::from_iter(others.iter().map(|holder| (Some(*holder), parcel.key_label(own, holder))));
        due.extend(is_released.then_some((None, parcel.release_label())));
        due.push((Some(editor), own_key));
        due.retain(|(_, label)| !custody.has(*label));
        if due.is_empty() {
            return Ok(());
        }
        let key = self.desk.cover_key(bureau, custody).await?;
        if !custody.has(own_key) && custody.opens_for(&editor) {
            self.desk.keep_key(parcel, key).await?;
        }
        for (holder, label) in due {
            let sealed = holder.map(|holder| key.seal_to(holder)).transpose()?;
            bureau.put_key(parcel.label.shelf, label, sealed.unwrap_or(RELEASE.into())).await?;
            listed.push(Held { label, ..parcel });
        }
        Ok(())
    }

    fn shared_with(&self, sender: PublicKey) -> [u8; 32] {
        let mut shared = self.shared.lock().expect("no holder panics");
        *shared.entry(sender).or_insert_with(|| self.desk.identity.shared_with(&sender))
    }

    /// Whether two keys may once have opened an item that an earlier release fetched, or whose bureau has gone back.
    fn had_two(&self, item: &Item, custody: Custody) -> bool {
        let people = BTreeSet::from_iter(item.editors.iter().map(|name| story_key(name)));
        let is_anothers = |it: &Held| {
            it.label.kind == Kind::Key && !custody.parcel.is_opened_by(&it.label, &self.desk.identity.public())
        };
        self.spare.has_ever_left || people.len() > 1 || custody.listed.iter().any(is_anothers)
    }

    /// Whether somebody else was handed a key. A sender of release 0.9.0 then drops her copy, and leaves no release.
    fn was_handed_on(&self, custody: Custody) -> bool {
        let hers = Vec::from_iter(self.spare.key.into_iter().chain([self.desk.identity.public()]));
        custody.is_handed_beyond(&hers)
    }

    async fn recipients(&self, bureau: &Arc<Bureau>, custody: Custody<'_>) -> anyhow::Result<Vec<PublicKey>> {
        let (desk, parcel) = (self.desk.clone(), custody.parcel);
        let keys = desk.keys_to(bureau, custody).await;
        let remote = Remote::new(bureau.clone(), parcel, None);
        let read = move || keys.open(|keys| Parcel::open_with(remote, &desk.identity, keys));
        Ok(spawn_blocking(read).await??.into_cover().recipients)
    }

    /// An answer is kept, and so is a failure, which no other item of the story then waits for. Stories are asked
    /// about side by side.
    async fn keepers(&self, story: &str, whom: Whom) -> anyhow::Result<Arc<Keepers>> {
        let known = self.keepers.lock().expect("no holder panics").entry((story.into(), whom)).or_default().clone();
        let directory = &self.shards.directory;
        let ask = async || {
            if whom == Whom::Present
                && let Some(holders) = directory.call_any(&GetKeyholders(story.into()), DIRECTORY_TIME).await?
            {
                return Ok(Some(holders.keepers().into()));
            }
            Ok(directory.call_any(&GetKeepers(story.into()), DIRECTORY_TIME).await?.map(Arc::new))
        };
        let told = known.get_or_init(ask).await.clone();
        told.context("cannot read the directory")?.context("you no longer have its story")
    }
}
