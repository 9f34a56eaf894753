//! Removing an item. That and sending it exclude each other, and she is told which came first.

use std::collections::BTreeSet;

use alibi_parcel::discard;
use alibi_protocol::mail::ItemId;

use super::{Fetched, Item, Outbox, Record, entry};

/// How far an item had got when it was removed. The nearest is first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    NeverLeft,
    /// Some of it has left, but not the cover, without which nobody can open it.
    Begun,
    MayHaveArrived,
    /// An editor has it.
    Fetched,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub struct Removed {
    /// The last that it had.
    pub id: ItemId,
    pub reach: Reach,
}

impl Outbox<'_> {
    /// Destroys her copy of the item whose id starts or once started so, and her note and record of it. A bureau keeps what it has.
    pub fn remove(&self, typed: &str) -> anyhow::Result<Removed> {
        let (fetched, record) = (Fetched::of(self.reporter), Record::of(self.reporter));
        let mut known = BTreeSet::from_iter(record.slips()?.iter().map(|slip| slip.id).chain(fetched.ids()?));
        for id in self.ids()? {
            known.extend(entry::former_ids(&self.folder.join(id.to_string()))?.into_iter().chain([id]));
        }
        let removed = self.remove_copy(ItemId::pick(typed, known, "in the outbox")?, true)?;
        record.forget(removed.id)?;
        fetched.forget(removed.id).map(|()| removed)
    }

    /// Destroys only her copy. It fails if an editor can get the item, unless she knows that it `has_left`.
    pub fn remove_copy(&self, id: ItemId, has_left: bool) -> anyhow::Result<Removed> {
        let seized = entry::seize(&self.folder, id)?;
        let id = seized.as_ref().map_or(id, |(id, _)| *id);
        let folder = self.folder.join(id.to_string());
        let reach = match seized.as_ref().map(|_| Item::read(&folder)) {
            _ if Fetched::of(self.reporter).ids()?.contains(&id) => Reach::Fetched,
            Some(Ok(item)) if !item.has_left() => Reach::NeverLeft,
            Some(Ok(item)) if !entry::may_have_arrived(&item, &folder) => Reach::Begun,
            // Nothing is known of one whose entry is damaged, or that another command has removed.
            _ => Reach::MayHaveArrived,
        };
        anyhow::ensure!(
            has_left || reach < Reach::MayHaveArrived,
            "nothing was removed: the item has left meanwhile, so its editors can get it"
        );
        seized.iter().try_for_each(|_| discard(&folder))?;
        Ok(Removed { id, reach })
    }
}
