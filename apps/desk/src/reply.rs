//! Answering an item's sender, and storing the answer again if its bureau loses it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Seek, Write};
use std::time::{Duration, SystemTime};

use alibi_base::BadInput;
use alibi_parcel::{Cover, Draft, Heading, ReplyHeading, Sources, ids_in, pack};
use alibi_protocol::mail::{ItemId, Kind, Label};
use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::bureau::Bureau;
use crate::desk::{Connection, Record, read_json, write_json};
use crate::{Desk, Item};

/// Has a folder for each recent reply, which she cannot open herself.
const REPLIES: &str = "replies";
const PARCEL: &str = "reply.sealed";
const ADDRESS: &str = "address.json";
/// Nothing tells an editor when a reporter has her reply.
const KEPT_FOR: Duration = Duration::from_secs(90 * 24 * 3600);

#[derive(Serialize, Deserialize)]
struct Address {
    bureau: String,
    label: Label,
    /// The item that it answers.
    item: Option<ItemId>,
}

/// A reply that is in a majority of a bureau's stores.
#[derive(Debug, Clone, Serialize)]
pub struct Replied {
    pub id: ItemId,
    pub bureau: String,
    /// The item that it answers.
    pub item: Item,
}

impl Desk {
    /// Seals a reply to the sender of the fetched item whose id starts so. It waits at that item's bureau, or at the one named.
    pub async fn reply(&self, typed: &str, sources: Sources, bureau: Option<&str>) -> anyhow::Result<Replied> {
        let id = ItemId::pick(typed, self.ids()?, "that you have fetched")?;
        let Record { item, mailbox, .. } =
            self.record(id).context("its record is damaged; `alibi desk fetch` makes it again")?;
        let Connection { newsroom, bureaus, .. } = self.connect().await?;
        anyhow::ensure!(newsroom.editor.edits(&item.story), "this key no longer has the story {:?}", item.story);
        let editor =
            newsroom.editor.card(&item.story).context("the operator must first run `alibi admin sign-editors`")?;
        let name = bureau.unwrap_or(&item.bureau);
        let known = || Vec::from_iter(newsroom.bureaus.keys().cloned()).join(", ");
        let bureau = bureaus.iter().find(|bureau| bureau.name == name);
        let bureau =
            bureau.ok_or_else(|| BadInput(format!("there is no bureau {name:?}; --bureau takes: {}", known())))?;

        let (desk, story, recipients) = (self.clone(), item.story.clone(), vec![item.sender_key]);
        let seal = move || {
            let draft = Draft::begin_in(&desk.data.join(REPLIES)).with_context(|| desk.data.display().to_string())?;
            let mut parcel = File::create_new(draft.path().join(PARCEL))?;
            let contents = pack(sources, &story, &desk.identity, &parcel)?;
            let cover = Cover { contents, recipients, heading: Heading::Reply(ReplyHeading { item: id, editor }) };
            parcel.write_all(&cover.seal(&desk.identity)?)?;
            parcel.rewind()?;
            anyhow::Ok((cover.contents.id(), parcel, draft))
        };
        let (id, parcel, draft) = spawn_blocking(seal).await??;
        let label = Label { kind: Kind::Reply, id, shelf: mailbox };
        write_json(&draft.path().join(ADDRESS), &Address { bureau: bureau.name.clone(), label, item: Some(item.id) })?;
        let put = bureau.put(&item.story, label, Some(&parcel)).await;
        put.with_context(|| format!("the bureau {} has not said that it has the reply", bureau.name))?;
        spawn_blocking(move || draft.finish(&id.to_string()))
            .await?
            .context("the reply is stored, but no copy is kept")?;
        Ok(Replied { id, bureau: bureau.name.clone(), item })
    }

    /// When she made each of her recent replies to an item.
    pub(crate) fn replies_to(&self, item: ItemId) -> anyhow::Result<Vec<SystemTime>> {
        let (all, mut times) = (self.data.join(REPLIES), Vec::new());
        for path in ids_in(&all, "")?.into_iter().map(|id| all.join(id.to_string()).join(ADDRESS)) {
            if read_json::<Address>(&path)?.is_some_and(|address| address.item == Some(item)) {
                times.push(path.metadata()?.modified()?);
            }
        }
        times.sort();
        Ok(times)
    }

    /// Gives a bureau those of her recent replies that it has lost, and drops her copies of older ones.
    pub(crate) async fn renew_replies(&self, bureau: &Bureau) -> anyhow::Result<()> {
        let (all, mut kept) = (self.data.join(REPLIES), BTreeMap::new());
        for id in ids_in(&all, "")? {
            let folder = all.join(id.to_string());
            if folder.metadata()?.modified()?.elapsed().is_ok_and(|age| age > KEPT_FOR) {
                fs::remove_dir_all(folder)?;
            } else if let Some(address) =
                read_json::<Address>(&folder.join(ADDRESS))?.filter(|it| it.bureau == bureau.name)
            {
                kept.insert(id, (address, folder.join(PARCEL)));
            }
        }
        for held in bureau.list_items(&Vec::from_iter(kept.keys().copied())).await? {
            kept.remove(&held.label.id);
        }
        for (Address { label, item, .. }, parcel) in kept.values() {
            let answered = item.and_then(|id| self.record(id)).context("the record of an answered item is damaged")?;
            let parcel = File::open(parcel).with_context(|| parcel.display().to_string())?;
            bureau.put(&answered.item.story, *label, Some(&parcel)).await?;
        }
        Ok(())
    }
}
