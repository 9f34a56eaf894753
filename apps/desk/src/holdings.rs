//! What the bureaus list of some stories: each item's parcels, the keys to them, and editors' word on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alibi_protocol::mail::custody::Custody;
use alibi_protocol::mail::{Failure, Held, ItemId, Kind, Search, Shelf, any_parcel_of};
use futures_util::{StreamExt, stream};

use crate::{Bureau, Unreached};

/// A replica of the directory takes 32 calls at once from one caller.
const BUREAUS_AT_ONCE: usize = 24;

#[derive(Default)]
pub struct Holdings {
    items: BTreeMap<ItemId, Vec<Filed>>,
    /// The bureaus that have an inbox, and answered.
    pub listed: BTreeSet<String>,
    /// Those that may have one, and did not.
    pub silent: BTreeMap<String, Unreached>,
}

/// All that one bureau has under one item's id.
pub struct Filed {
    pub bureau: Arc<Bureau>,
    pub held: Vec<Held>,
}

impl Filed {
    pub fn parcels(&self) -> impl Iterator<Item = Custody<'_>> {
        let parcels = self.held.iter().filter(|it| it.label.kind == Kind::Item);
        parcels.map(|parcel| Custody { parcel: *parcel, listed: &self.held })
    }
}

impl Holdings {
    /// `None` is every story. It also has what is left of the `expected` items.
    pub async fn list(bureaus: &[Arc<Bureau>], stories: Option<&[String]>, expected: &[ItemId]) -> Self {
        let list = async |bureau: &Bureau| {
            let shelves = stories.map(|given| given.iter().map(|story| Shelf::of_story(story)).collect());
            let mut held = bureau.list(Search::Stories(shelves)).await?;
            let ids = BTreeSet::from_iter(held.iter().map(|it| it.label.id).chain(expected.iter().copied()));
            let about = bureau.list_items(&Vec::from_iter(ids)).await?;
            held.extend(about.into_iter().filter(|it| !matches!(it.label.kind, Kind::Item | Kind::Reply)));
            Ok(held)
        };
        let each = Vec::from_iter(bureaus.iter().map(|bureau| list(bureau)));
        let listings: Vec<_> = stream::iter(each).buffered(BUREAUS_AT_ONCE).collect().await;
        let mut holdings = Self::default();
        for (bureau, listing) in bureaus.iter().zip(listings) {
            match listing {
                Ok(held) => holdings.add(bureau, held),
                Err(Unreached::Inbox(Failure::NoInbox)) => {}
                Err(why) => _ = holdings.silent.insert(bureau.name.clone(), why),
            }
        }
        holdings
    }

    fn add(&mut self, bureau: &Arc<Bureau>, listing: Vec<Held>) {
        let mut by_item = BTreeMap::<_, Vec<_>>::new();
        listing.into_iter().for_each(|held| by_item.entry(held.label.id).or_default().push(held));
        for (id, held) in by_item {
            self.items.entry(id).or_default().push(Filed { bureau: bureau.clone(), held });
        }
        self.listed.insert(bureau.name.clone());
    }

    /// The items of which some bureau has a parcel.
    pub fn ids(&self) -> impl Iterator<Item = ItemId> {
        self.items.keys().copied().filter(|id| self.has(*id))
    }

    pub fn has(&self, id: ItemId) -> bool {
        self.parcels(id).next().is_some()
    }

    pub fn of(&self, id: ItemId) -> &[Filed] {
        self.items.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn parcels(&self, id: ItemId) -> impl Iterator<Item = (&Arc<Bureau>, Custody<'_>)> {
        self.of(id).iter().flat_map(|filed| filed.parcels().map(|parcel| (&filed.bureau, parcel)))
    }

    pub fn custody(&self, id: ItemId) -> Vec<Custody<'_>> {
        self.parcels(id).map(|(_, custody)| custody).collect()
    }

    pub(crate) fn of_kind(&self, kind: Kind) -> Vec<(&Arc<Bureau>, &Held)> {
        let all = self.items.values().flatten().flat_map(|filed| filed.held.iter().map(|held| (&filed.bureau, held)));
        all.filter(|(_, held)| held.label.kind == kind).collect()
    }

    pub(crate) fn troubles(&self) -> impl Iterator<Item = anyhow::Error> {
        let trouble = |(name, why): (&String, &Unreached)| {
            anyhow::Error::new(why.clone()).context(format!("cannot ask the bureau {name}"))
        };
        self.silent.iter().map(trouble)
    }

    /// For an item of which no bureau has a parcel: whether one has removed that on purpose.
    ///
    /// A release names the parcel. Without one, the item's `own` bureau is asked by its id, if an editor has fetched it.
    pub(crate) async fn was_removed(&self, id: ItemId, own: &str) -> Result<bool, Unreached> {
        let mut is_named = false;
        for Filed { bureau, held } in self.of(id) {
            for parcel in held.iter().filter_map(Held::releases) {
                is_named = true;
                if bureau.has_removed(parcel).await? {
                    return Ok(true);
                }
            }
        }
        let has_word =
            |filed: &&Filed| filed.bureau.name == own && filed.held.iter().any(|it| it.label.kind == Kind::Fetched);
        match self.of(id).iter().find(has_word).filter(|_| !is_named) {
            Some(filed) => filed.bureau.has_removed(any_parcel_of(id)).await,
            None => Ok(false),
        }
    }
}
