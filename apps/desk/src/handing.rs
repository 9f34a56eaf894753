//! Letting other keys open the items that this one can. It reads only their [locks](alibi_protocol::mail::lock).

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_directory::desk::GetKeyholders;
use alibi_parcel::Unopened;
use alibi_protocol::mail::ItemId;
use alibi_protocol::mail::custody::Custody;
use alibi_records::receipts::{check_story, same_story};
use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};

use crate::desk::DIRECTORY_TIME;
use crate::memory::Memory;
use crate::{Bureau, Desk, Holdings};

const ITEMS_AT_ONCE: usize = 8;

#[derive(Debug, Default)]
pub struct Handed {
    /// Those that the holders can now open.
    pub items: BTreeSet<ItemId>,
    /// Those that this key cannot open itself.
    pub closed: BTreeSet<ItemId>,
    /// Those that the story's editors are left without, and why. No sender will make up for that.
    pub lacking: BTreeMap<ItemId, &'static str>,
    /// Whether the story's other editors and their spares are only one key.
    pub has_one_key: bool,
    /// Why there may be more.
    pub troubles: Vec<anyhow::Error>,
}

const LOST: &str = "No bureau has it any more. Your folder may have the last copy, so pass that on by hand";
const SHUT: &str = "No editor of the story has a key to it. Another earlier editor, or her spare, must hand it over";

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
        let (mut hers, mut unread) = self.items()?;
        hers.retain(|_, item| same_story(&item.story, story));
        let expected = Vec::from_iter(hers.keys().copied());
        let holdings = Holdings::list(&connection.bureaus, Some(&[story.to_owned()]), &expected).await;
        let mut handed = self.hand_to(&keys, &holdings).await?;
        handed.troubles.append(&mut unread);
        let is_others = |key: &PublicKey| *key != own && connection.newsroom.spare.is_none_or(|it| it.key != *key);
        handed.has_one_key = !holders.are_two(is_others);

        for id in &handed.closed {
            let parcels = holdings.custody(*id);
            let opens = |it: &Custody| holders.editors.iter().any(|card| it.opens_for(&card.key));
            if parcels.iter().any(Custody::is_released) && !parcels.iter().any(opens) {
                handed.lacking.insert(*id, SHUT);
            }
        }
        for (id, item) in hers.into_iter().filter(|(id, _)| holdings.silent.is_empty() && !holdings.has(*id)) {
            match holdings.was_removed(id, &item.bureau).await {
                Ok(is_removed) => handed.lacking.extend((!is_removed && !self.is_removed(id)).then_some((id, LOST))),
                Err(why) => handed.troubles.push(anyhow::Error::new(why).context(format!("cannot ask after {id}"))),
            }
        }
        let dismissed = Memory::dismissed(self)?;
        handed.lacking.retain(|id, _| !dismissed.contains(id));
        Ok((names, handed))
    }

    /// An item that she has dismissed is no trouble.
    pub(crate) async fn hand_to(&self, holders: &[PublicKey], holdings: &Holdings) -> anyhow::Result<Handed> {
        let (mut handed, dismissed) = (Handed::default(), Memory::dismissed(self)?);
        let each = holdings.ids().flat_map(|id| holdings.parcels(id)).map(|(bureau, custody)| async move {
            (custody.parcel.label.id, &bureau.name, self.hand_parcel(bureau, custody, holders).await)
        });
        let (mut each, mut failed) = (stream::iter(Vec::from_iter(each)).buffer_unordered(ITEMS_AT_ONCE), Vec::new());
        while let Some((id, bureau, outcome)) = each.next().await {
            match outcome {
                Ok(()) => _ = handed.items.insert(id),
                Err(why) if is_closed(&why) => _ = handed.closed.insert(id),
                Err(why) => failed.push((id, why.context(format!("{id} is not handed over at {bureau}")))),
            }
        }
        handed.closed = &handed.closed - &handed.items;
        failed.retain(|(id, _)| !dismissed.contains(id) && !handed.items.contains(id));
        Memory::note_troubled(self, failed.iter().map(|(id, _)| *id).collect()).await?;
        handed.troubles = holdings.troubles().chain(failed.into_iter().map(|(_, why)| why)).collect();
        Ok(handed)
    }

    async fn hand_parcel(&self, bureau: &Bureau, custody: Custody<'_>, holders: &[PublicKey]) -> anyhow::Result<()> {
        let labelled = holders.iter().map(|holder| (*holder, custody.parcel.key_label(&self.identity, holder)));
        let lacking = Vec::from_iter(labelled.filter(|(_, label)| !custody.has(*label)));
        if lacking.is_empty() {
            return Ok(());
        }
        let key = self.cover_key(bureau, custody).await?;
        for (holder, label) in lacking {
            bureau.put_key(custody.parcel.label.shelf, label, key.seal_to(holder)?).await?;
        }
        Ok(())
    }
}

pub(crate) fn is_closed(why: &anyhow::Error) -> bool {
    matches!(why.downcast_ref(), Some(Unopened::NotYours))
}
