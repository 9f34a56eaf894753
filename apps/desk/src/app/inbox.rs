//! The page's list of items, which fetches keep up to date.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use alibi_protocol::mail::ItemId;
use alibi_records::receipts::story_key;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::sync::watch::Sender;
use tokio::time::{Instant, timeout};

use crate::folder::Folder;
use crate::memory::SetAside;
use crate::under_way::{Left, UnderWay};
use crate::watch::unix_ms;
use crate::{Absent, Desk, Fetched, Report, Stranded};

/// A sender who was cut off tells the log of no delivery, and a store that loses an item tells nobody.
const FETCH_EVERY: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(5);

pub struct Inbox {
    desk: Desk,
    pub out: PathBuf,
    pub list: Sender<List>,
}

#[derive(Default, Serialize)]
pub struct List {
    items: Vec<Fetched>,
    absent: Vec<Absent>,
    unfetched: Vec<(ItemId, String)>,
    lone_key: Option<String>,
    stranded: Stranded,
    /// Each label that has been listed, with what its other spellings share.
    stories: BTreeSet<(String, String)>,
    /// Each has the page look at her replies again.
    pub replies_ended: u64,
    troubles: Vec<String>,
    /// A trouble that no later fetch repeats, so it stays first among them.
    #[serde(skip)]
    set_aside: Option<String>,
    is_fetching: bool,
    /// When every bureau and the log last answered.
    checked_ms: Option<u64>,
}

impl Inbox {
    /// It starts with the items that are on her disk, so she can read them offline.
    pub fn open(desk: &Desk, out: PathBuf) -> anyhow::Result<Self> {
        let items = desk.items(&out)?.into_iter().filter_map(|item| {
            let folder = Some(Folder::new(desk, &out, item.id)).filter(|folder| folder.path.exists())?;
            let facts = folder.certificate().map(|_| folder.certified(|_, facts| facts));
            Some(Fetched::new(item, folder, false, facts))
        });
        let list = Sender::new(List { items: items.collect(), ..List::default() });
        list.send_modify(List::note_stories);
        Ok(Self { desk: desk.clone(), out, list })
    }

    pub async fn keep_fetching(&self, wanted: &Notify) {
        let under_way = UnderWay::default();
        loop {
            let began = Instant::now();
            self.list.send_modify(|list| list.is_fetching = true);
            let tell = |new: &Fetched| self.list.send_modify(|list| list.add(new));
            let report =
                async { self.desk.reopened()?.fetch_beside(Some(under_way.clone()), &self.out, tell).await }.await;
            let pause = match report.as_ref().map(|report| &report.troubles[..]) {
                Ok([]) => FETCH_EVERY,
                // Only a fetch begins the downloads that wait for room.
                Ok(all) if all.iter().any(|why| why.is::<Left>()) => RETRY_AFTER.saturating_sub(began.elapsed()),
                _ => RETRY_AFTER,
            };
            self.list.send_modify(|list| list.take(report));
            timeout(pause, wanted.notified()).await.ok();
        }
    }
}

impl List {
    pub fn dismiss(&mut self, id: ItemId) {
        self.absent.retain(|it| it.id != id);
        self.unfetched.retain(|(other, _)| *other != id);
    }

    fn add(&mut self, new: &Fetched) {
        self.items.retain(|known| known.item.id != new.item.id);
        self.items.push(new.clone());
        self.note_stories();
    }

    fn note_stories(&mut self) {
        let labels = self.items.iter().map(|it| &it.item.story).chain(self.absent.iter().map(|it| &it.story));
        self.stories.extend(BTreeSet::from_iter(labels).into_iter().map(|it| (it.clone(), story_key(it).into())));
    }

    fn take(&mut self, report: anyhow::Result<Report>) {
        self.is_fetching = false;
        let Report { items, unfetched, absent, lone_key, stranded, troubles, .. } = match report {
            Ok(report) => report,
            Err(why) => return self.troubles = self.set_aside.iter().cloned().chain([format!("{why:#}")]).collect(),
        };
        (self.items, self.absent, self.lone_key, self.stranded) = (items, absent, lone_key, stranded);
        self.note_stories();
        self.unfetched = unfetched.into_iter().map(|it| (it.id, format!("{:#}", it.why))).collect();
        if let Some(why) = troubles.iter().find(|why| why.is::<SetAside>()) {
            tracing::warn!("{why}");
            self.set_aside = Some(why.to_string());
        }
        let passing = troubles.iter().filter(|why| !why.is::<SetAside>()).map(|why| format!("{why:#}"));
        self.troubles = self.set_aside.iter().cloned().chain(passing).collect();
        self.checked_ms = troubles.is_empty().then(|| unix_ms(SystemTime::now())).or(self.checked_ms);
    }
}
