//! Letting other keys open the items that this one can. It reads only their [locks](alibi_protocol::mail::lock).

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_directory::desk::GetKeyholders;
use alibi_parcel::{CoverKey, Unopened};
use alibi_protocol::mail::{Ask, Failure, Held, ItemId, Kind, Search, Shelf};
use alibi_records::receipts::check_story;
use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};

use crate::bureau::Bureau;
use crate::desk::{Connection, DIRECTORY_TIME};
use crate::{Desk, Unreached};

const ITEMS_AT_ONCE: usize = 8;

#[derive(Debug, Default)]
pub struct Handed {
    /// Those that the holders can now open.
    pub items: BTreeSet<ItemId>,
    /// Those that this key cannot open itself.
    pub closed: BTreeSet<ItemId>,
    /// Why there may be more.
    pub troubles: Vec<anyhow::Error>,
}

impl Desk {
    /// Returns the names of the story's other editors too. Their spares get what they do. It may be repeated.
    pub async fn hand_over(&self, story: &str) -> anyhow::Result<(Vec<String>, Handed)> {
        check_story(story)?;
        let (connection, own) = (self.connect(Vec::new()).await?, self.identity.public());
        let told = connection.shards.directory.call_any(&GetKeyholders(story.into()), DIRECTORY_TIME).await;
        let holders = told.context("cannot read the directory")?.with_context(|| {
            format!("this key does not have the story {story:?}; the spare of an editor who had it can hand it over")
        })?;
        ensure!(
            holders.are_signed(story, &self.network),
            "the story's editors are not signed as they must be; ask the operator for the present network.toml"
        );
        let names = Vec::from_iter(holders.editors.iter().filter(|it| it.key != own).map(|it| it.name.clone()));
        ensure!(!names.is_empty(), "no other editor has the story {story:?}; the operator must first give it to one");
        let keys = Vec::from_iter(holders.keys().into_iter().filter(|key| *key != own));
        Ok((names, self.hand_to(&keys, Some(&[story.to_owned()]), &connection).await))
    }

    /// `None` is every story.
    pub(crate) async fn hand_to(&self, holders: &[PublicKey], stories: Option<&[String]>, to: &Connection) -> Handed {
        let mut handed = Handed::default();
        for bureau in &to.bureaus {
            match self.hand_at(bureau, holders, stories, &mut handed).await {
                Ok(()) | Err(Unreached::Inbox(Failure::NoInbox)) => {}
                Err(why) => handed
                    .troubles
                    .push(anyhow::Error::new(why).context(format!("cannot ask the bureau {}", bureau.name))),
            }
        }
        handed.closed = &handed.closed - &handed.items;
        handed
    }

    async fn hand_at(
        &self,
        bureau: &Bureau,
        holders: &[PublicKey],
        stories: Option<&[String]>,
        handed: &mut Handed,
    ) -> Result<(), Unreached> {
        let shelves = stories.map(|given| given.iter().map(|story| Shelf::of_story(story)).collect());
        let parcels = bureau.list(Search::Stories(shelves)).await?;
        let mut keys = BTreeMap::<_, Vec<_>>::from_iter(parcels.iter().map(|it| (it.label.id, Vec::new())));
        for held in bureau.list_items(&Vec::from_iter(keys.keys().copied())).await? {
            keys.entry(held.label.id).or_default().extend((held.label.kind == Kind::Key).then_some(held));
        }
        let keys = &keys;
        let each = parcels
            .into_iter()
            .map(|it| async move { (it.label.id, self.hand_parcel(bureau, it, &keys[&it.label.id], holders).await) });
        let mut each = stream::iter(Vec::from_iter(each)).buffer_unordered(ITEMS_AT_ONCE);
        while let Some((id, outcome)) = each.next().await {
            match outcome {
                Ok(()) => _ = handed.items.insert(id),
                Err(why) if matches!(why.downcast_ref(), Some(Unopened::NotYours)) => _ = handed.closed.insert(id),
                Err(why) => handed.troubles.push(why.context(format!("{id} is not handed over at {}", bureau.name))),
            }
        }
        Ok(())
    }

    async fn hand_parcel(
        &self,
        bureau: &Bureau,
        parcel: Held,
        keys: &[Held],
        holders: &[PublicKey],
    ) -> anyhow::Result<()> {
        let labelled = holders.iter().map(|holder| (*holder, parcel.key_label(&self.identity, holder)));
        let lacking = Vec::from_iter(labelled.filter(|(_, label)| keys.iter().all(|key| key.label != *label)));
        if lacking.is_empty() {
            return Ok(());
        }
        let (story, own) = (parcel.label.shelf, self.identity.public());
        let lock = bureau.read(Ask::ReadLock { story, file: parcel.file }).await?;
        let key = CoverKey::of(&lock, &self.identity, &bureau.keys_to(parcel, &own, keys).await?)?;
        for (holder, label) in lacking {
            bureau.put_key(story, label, key.seal_to(holder)?).await?;
        }
        Ok(())
    }
}
