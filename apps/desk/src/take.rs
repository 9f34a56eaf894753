//! Fetching one item into its folder.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Hash;
use alibi_parcel::{Draft, Parcel, Unopened};
use alibi_protocol::mail::{Ask, Held, ItemId, Shelf};
use alibi_protocol::upload::UploadId;
use alibi_verify::Listing;
use anyhow::Context;
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

use crate::bureau::Bureau;
use crate::desk::{ABOUT, Record, write_json};
use crate::remote::Remote;
use crate::{Desk, Item};

const LONG: Duration = Duration::from_secs(10);
const MOST_LEFT: usize = 8;

pub type Copies = Vec<(Arc<Bureau>, Held)>;

pub enum Taken {
    Hers {
        item: Item,
        /// Where she says that she has it, unless that is lost with its record and its parcel.
        fetched: Option<Shelf>,
        is_new: bool,
    },
    /// These parcels are sound, and sealed only to others.
    Others(Vec<UploadId>),
}

#[derive(Clone)]
pub struct Taker {
    pub desk: Desk,
    pub out: PathBuf,
    /// With none, a fetch waits for every item.
    pub under_way: Option<UnderWay>,
}

/// Long downloads, which each of the page's fetches leaves to the next, so that they hold up no later item.
pub type UnderWay = Arc<Mutex<BTreeMap<ItemId, JoinHandle<anyhow::Result<Taken>>>>>;

impl Taker {
    /// The right to write in this item's folder.
    pub async fn turn(&self, id: ItemId) -> anyhow::Result<File> {
        let folder = Hash::of_parts(&[self.out.canonicalize()?.as_os_str().as_encoded_bytes()]);
        self.desk.turn(&format!("{id}-{folder:.16}.lock")).await.context("another fetch may be writing it")
    }

    /// `None` if it is left under way.
    pub async fn take(&self, id: ItemId, copies: &Copies) -> Option<anyhow::Result<Taken>> {
        let (taker, copies) = (self.clone(), copies.clone());
        let take = async move { taker.take_any(id, &copies).await };
        let Some(under_way) = &self.under_way else { return Some(take.await) };
        let mut task = under_way.lock().await.remove(&id).unwrap_or_else(|| tokio::spawn(take));
        loop {
            if let Ok(ended) = timeout(LONG, &mut task).await {
                return Some(ended.unwrap_or_else(|why| Err(why.into())));
            }
            let mut left = under_way.lock().await;
            if left.values().filter(|other| !other.is_finished()).count() < MOST_LEFT {
                left.insert(id, task);
                return None;
            }
        }
    }

    /// An item has several parcels if it went to several bureaus, or was sealed again for new editors.
    async fn take_any(&self, id: ItemId, copies: &Copies) -> anyhow::Result<Taken> {
        let _turn = if self.has(id) { None } else { Some(self.turn(id).await?) };
        if let Some(record) = self.desk.record(id).filter(|_| self.has(id)) {
            return Ok(Taken::Hers { item: record.item, fetched: Some(record.fetched), is_new: false });
        }
        let (mut others, mut failure) = (Vec::new(), None);
        for (bureau, held) in copies {
            let mut taken = self.open(bureau, *held).await;
            if taken.as_ref().is_err_and(|why| matches!(why.downcast_ref(), Some(Unopened::Damaged | Unopened::Io(_))))
            {
                taken = match bureau.ask(Ask::Inspect(held.file)).await {
                    Ok(_) => self.open(bureau, *held).await,
                    Err(why) => Err(why.into()),
                };
            }
            match taken {
                Ok(taken) => return Ok(taken),
                Err(why) if matches!(why.downcast_ref(), Some(Unopened::NotYours)) => others.push(held.file),
                Err(why) => failure = Some(why.context(format!("from {}", bureau.name))),
            }
        }
        if let Some(item) = self.desk.item(id, &self.out).filter(|_| failure.is_none() && self.has(id)) {
            return Ok(Taken::Hers { item, fetched: None, is_new: false });
        }
        failure.map_or(Ok(Taken::Others(others)), Err)
    }

    pub fn has(&self, id: ItemId) -> bool {
        self.out.join(id.to_string()).join(ABOUT).exists()
    }

    async fn open(&self, bureau: &Arc<Bureau>, held: Held) -> anyhow::Result<Taken> {
        let (taker, name, remote) = (self.clone(), bureau.name.clone(), Remote::new(bureau.clone(), held));
        spawn_blocking(move || taker.unpack(remote, held, name)).await?
    }

    fn unpack(&self, remote: Remote, held: Held, bureau: String) -> anyhow::Result<Taken> {
        let (mut parcel, id) = (Parcel::open(remote, &self.desk.identity)?, held.label.id);
        let ((heading, masthead), contents) =
            (parcel.cover().as_item(&held.label, &self.desk.network)?, &parcel.cover().contents);
        let item = Item {
            id,
            story: contents.statement.story.clone(),
            sender: masthead.name.clone(),
            sender_key: masthead.reporter,
            bureau,
            written_ms: contents.written_ms,
            files: contents.files().len(),
            files_bytes: contents.files_bytes(),
            editors: masthead.editors.iter().map(|card| card.name.clone()).collect(),
        };
        let (record, is_new) = (Record { item, mailbox: heading.mailbox, fetched: heading.fetched }, !self.has(id));
        if is_new {
            let draft = Draft::begin_in(&self.out).with_context(|| self.out.display().to_string())?;
            let listing = Listing { statement: contents.statement.clone(), files: contents.listed.clone() };
            write_json(&draft.path().join(Listing::FILE), &listing)?;
            parcel.unpack(&draft)?;
            write_json(&draft.path().join(ABOUT), &record.item)?;
            draft.finish(&id.to_string()).with_context(|| self.out.join(id.to_string()).display().to_string())?;
        }
        self.desk.keep(&record)?;
        Ok(Taken::Hers { item: record.item, fetched: Some(record.fetched), is_new })
    }
}
