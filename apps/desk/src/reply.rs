//! Answering an item's sender.

use std::io::{Seek, Write};

use alibi_base::BadInput;
use alibi_parcel::{Cover, Heading, ReplyHeading, Sources, pack};
use alibi_protocol::mail::{ItemId, Kind, Label};
use anyhow::Context;
use serde::Serialize;
use tokio::task::spawn_blocking;

use crate::desk::{Connection, Record};
use crate::{Desk, Item};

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
            let mut parcel = tempfile::tempfile_in(&desk.data).with_context(|| desk.data.display().to_string())?;
            let contents = pack(sources, &story, &desk.identity, &parcel)?;
            let cover = Cover { contents, recipients, heading: Heading::Reply(ReplyHeading { item: id, editor }) };
            parcel.write_all(&cover.seal(&desk.identity)?)?;
            parcel.rewind()?;
            anyhow::Ok((cover.contents.id(), parcel))
        };
        let (id, parcel) = spawn_blocking(seal).await??;
        let put = bureau.put(Label { kind: Kind::Reply, id, shelf: mailbox }, Some(&parcel)).await;
        put.with_context(|| format!("the bureau {} has not said that it has the reply", bureau.name))?;
        Ok(Replied { id, bureau: bureau.name.clone(), item })
    }
}
