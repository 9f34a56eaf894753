//! Fetching one item into its folder.

use std::fmt::Display;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Hash;
use alibi_log::Shards;
use alibi_parcel::{Draft, Parcel, Unopened, discard};
use alibi_protocol::mail::custody::Custody;
use alibi_protocol::mail::{Ask, Held, ItemId, Shelf};
use alibi_protocol::upload::UploadId;
use alibi_verify::Listing;
use anyhow::Context;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::bureau::Bureau;
use crate::desk::{ABOUT, Record, write_json};
use crate::entitlement::Entitlement;
use crate::keys::Keys;
use crate::marks::unless_gone;
use crate::remote::Remote;
use crate::under_way::{POLL, UnderWay};
use crate::{Desk, Item};

const LONG: Duration = Duration::from_secs(10);
/// Of items that are larger than [`SHORT_BYTES`]. More would only make each later.
const DOWNLOADS_AT_ONCE: usize = 8;
const SHORT_BYTES: u64 = 256 << 10;

pub type Copies = Vec<Stored>;

/// One parcel of an item, at one bureau.
#[derive(Clone)]
pub struct Stored {
    pub bureau: Arc<Bureau>,
    pub held: Held,
    /// The keys to it that were handed to her.
    pub keys: Vec<Held>,
}

pub enum Taken {
    Hers {
        item: Item,
        /// Where she says that she has it, unless that is lost with its record and its parcel.
        fetched: Option<Shelf>,
        is_new: bool,
    },
    /// These parcels are sound, and neither sealed nor handed over to her.
    Others(Vec<UploadId>),
}

#[derive(Clone)]
pub struct Taker {
    pub desk: Desk,
    pub out: PathBuf,
    /// With none, a fetch waits for every item. Otherwise it waits until this time.
    under_way: Option<(UnderWay, Instant)>,
    downloads: Arc<Semaphore>,
    entitlement: Arc<Entitlement>,
    began_ms: u64,
}

impl Taker {
    pub fn new(desk: &Desk, shards: &Shards, out: &Path, under_way: Option<UnderWay>) -> Self {
        let under_way = under_way.map(|it| (it, Instant::now() + LONG));
        let (downloads, entitlement) =
            (Semaphore::new(DOWNLOADS_AT_ONCE).into(), Entitlement::new(shards.clone()).into());
        let began_ms = crate::watch::unix_ms(std::time::SystemTime::now());
        Self { desk: desk.clone(), out: out.into(), under_way, downloads, entitlement, began_ms }
    }

    fn lock_name(&self, of: impl Display) -> anyhow::Result<String> {
        let folder = Hash::of_parts(&[self.out.canonicalize()?.as_os_str().as_encoded_bytes()]);
        Ok(format!("{of}-{folder:.16}.lock"))
    }

    /// The right to write this item's certificate.
    pub async fn turn(&self, id: ItemId) -> anyhow::Result<File> {
        self.desk.turn(&self.lock_name(format!("{id}.certificate"))?).await.context("another fetch may be writing it")
    }

    /// Spares her line a second download, unless the other fetch is long over it. That one may be paused, or never end.
    async fn give_way(&self, id: ItemId) -> anyhow::Result<File> {
        let (path, deadline) = (self.desk.data.join(self.lock_name(id)?), Instant::now() + LONG);
        let lock = File::create(&path).with_context(|| path.display().to_string())?;
        while lock.try_lock().is_err() && Instant::now() < deadline {
            sleep(POLL).await;
        }
        Ok(lock)
    }

    /// `None` if it is left to the next fetch.
    pub async fn take(&self, id: ItemId, copies: &Copies) -> Option<anyhow::Result<Taken>> {
        let is_long = self.lacks(id) && copies.iter().any(|it| it.held.size > SHORT_BYTES);
        let _place = if is_long { self.downloads.acquire().await.ok() } else { None };
        let (taker, own) = (self.clone(), copies.clone());
        let take = async move { taker.take_any(id, &own).await };
        match (&self.under_way, copies.first()) {
            (Some((under_way, deadline)), Some(Stored { held, .. })) if self.lacks(id) || under_way.has(id).await => {
                under_way.outcome(id, held.size, take, *deadline).await
            }
            _ => Some(take.await),
        }
    }

    /// An item has several parcels if it went to several bureaus, or was sealed again for new editors.
    async fn take_any(&self, id: ItemId, copies: &Copies) -> anyhow::Result<Taken> {
        let _lock = if !self.lacks(id) || copies.is_empty() { None } else { Some(self.give_way(id).await?) };
        if let Some(record) = self.desk.record(id).filter(|_| !self.lacks(id)) {
            return Ok(Taken::Hers { item: record.item, fetched: Some(record.fetched), is_new: false });
        }
        let (mut others, mut failure) = (Vec::new(), None);
        for copy @ Stored { bureau, held, .. } in copies {
            let mut taken = self.open(copy).await;
            if taken.as_ref().is_err_and(|why| matches!(why.downcast_ref(), Some(Unopened::Damaged | Unopened::Io(_))))
            {
                taken = match bureau.ask(Ask::Inspect(held.file)).await {
                    Ok(_) => self.open(copy).await,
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

    fn about(&self, id: ItemId) -> PathBuf {
        self.out.join(id.to_string()).join(ABOUT)
    }

    pub fn has(&self, id: ItemId) -> bool {
        self.about(id).exists()
    }

    /// She neither has it, nor has removed it.
    pub fn lacks(&self, id: ItemId) -> bool {
        !self.has(id) && !self.desk.is_removed(id)
    }

    /// Of two downloads into one folder the slower fails, and then needs only the parcel's cover.
    async fn open(&self, copy: &Stored) -> anyhow::Result<Taken> {
        let (bureau, held) = (&copy.bureau, copy.held);
        let entitlement = self.entitlement.clone();
        tokio::spawn(async move { entitlement.renew().await });
        let keys = self.desk.keys_to(bureau, Custody { parcel: held, listed: &copy.keys }).await;
        loop {
            let awaited = Some(self.about(held.label.id)).filter(|about| !about.exists());
            let remote = Remote::new(bureau.clone(), held, awaited.clone());
            let (taker, name, keys) = (self.clone(), bureau.name.clone(), keys.clone());
            let taken = spawn_blocking(move || taker.unpack(remote, held, &keys, name)).await?;
            if taken.is_ok() || !awaited.is_some_and(|about| about.exists()) {
                return taken;
            }
        }
    }

    fn unpack(&self, remote: Remote, held: Held, keys: &Keys, bureau: String) -> anyhow::Result<Taken> {
        let (mut parcel, id) = (keys.open(|keys| Parcel::open_with(remote, &self.desk.identity, keys))?, held.label.id);
        let ((heading, masthead), contents) =
            (parcel.cover().as_item(&held.label, &self.desk.network)?, &parcel.cover().contents);
        let item = Item {
            id,
            story: contents.statement.story.clone(),
            sender: Handle::current().block_on(self.entitlement.sender(&heading.masthead, masthead))?,
            sender_key: masthead.reporter,
            bureau,
            written_ms: contents.written_ms,
            files: contents.files().len(),
            files_bytes: contents.files_bytes(),
            editors: masthead.editors.iter().map(|card| card.name.clone()).collect(),
        };
        let fetched_ms = self.desk.record(id).map_or(Some(self.began_ms), |earlier| earlier.fetched_ms);
        let record = Record { item, mailbox: heading.mailbox, fetched: heading.fetched, fetched_ms };
        let is_new = self.lacks(id);
        if is_new && !self.desk.removal(id)? {
            let draft = Draft::begin_in(&self.out).with_context(|| self.out.display().to_string())?;
            let listing = Listing { statement: contents.statement.clone(), files: contents.listed.clone() };
            write_json(&draft.path().join(Listing::FILE), &listing)?;
            parcel.unpack(&draft)?;
            write_json(&draft.path().join(ABOUT), &record.item)?;
            draft.sync().with_context(|| self.out.display().to_string())?;
            Handle::current().block_on(self.entitlement.check(&record.item.story))?;
            draft.name(&id.to_string()).with_context(|| self.out.join(id.to_string()).display().to_string())?;
        }
        // She may have removed what a quicker download wrote.
        if is_new && self.desk.is_removed(id) {
            unless_gone(discard(&self.out.join(id.to_string())))?;
        }
        self.desk.keep(&record)?;
        Ok(Taken::Hers { item: record.item, fetched: Some(record.fetched), is_new })
    }
}
