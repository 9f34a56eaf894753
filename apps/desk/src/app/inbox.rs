//! The page's fetches, and what they have found amiss.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use alibi_protocol::mail::ItemId;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::sync::watch::Sender;
use tokio::time::{Instant, timeout};

use crate::memory::SetAside;
use crate::settled::Settled;
use crate::under_way::{Left, UnderWay};
use crate::watch::unix_ms;
use crate::{Absent, Desk, Fetched, Report, Risk, Stranded};

/// A sender who was cut off tells the log of no delivery, and a store that loses an item tells nobody.
const FETCH_EVERY: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(5);
const MOST_NAMED: usize = 5;

pub struct Inbox {
    desk: Desk,
    pub out: PathBuf,
    pub list: Sender<List>,
}

#[derive(Default, Serialize)]
pub struct List {
    absent: Vec<Absent>,
    unfetched: Vec<(ItemId, String)>,
    lone_key: Option<String>,
    stranded: Stranded,
    /// Each has the page look at her items again.
    changes: u64,
    troubles: Vec<String>,
    /// A trouble that no later fetch repeats, so it stays first among them.
    #[serde(skip)]
    set_aside: Option<String>,
    is_fetching: bool,
    /// When every bureau and the log last answered.
    checked_ms: Option<u64>,
}

impl Inbox {
    pub fn new(desk: &Desk, out: PathBuf) -> Self {
        Self { desk: desk.clone(), out, list: Sender::default() }
    }

    /// Has every tab look at her items again.
    pub fn tell_of_change(&self) {
        self.list.send_modify(|list| list.changes += 1);
    }

    pub async fn keep_fetching(&self, wanted: &Notify) {
        let (under_way, mut settled) = (UnderWay::default(), Settled::default());
        loop {
            let began = Instant::now();
            self.list.send_modify(|list| list.is_fetching = true);
            let tell = |_: &Fetched| self.tell_of_change();
            let report = async {
                self.desk.reopened()?.fetch_beside(Some(under_way.clone()), &mut settled, &self.out, tell).await
            }
            .await;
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

    fn take(&mut self, report: anyhow::Result<Report>) {
        (self.is_fetching, self.changes) = (false, self.changes + 1);
        let Report { unfetched, absent, at_risk, lone_key, stranded, troubles, .. } = match report {
            Ok(report) => report,
            Err(why) => return self.troubles = self.set_aside.iter().cloned().chain([format!("{why:#}")]).collect(),
        };
        let risks = [Risk::LastCopy, Risk::OneKey].into_iter().filter_map(|risk| {
            let ids = Vec::from_iter(at_risk.iter().filter(|it| it.risk == risk).map(|it| format!("{:.8}", it.id)));
            let named = ids[..ids.len().min(MOST_NAMED)].join(", ");
            (!ids.is_empty()).then(|| format!("Items AT RISK: {}, such as {named}. Of each: {risk}.", ids.len()))
        });
        let notes = Some(Vec::from_iter(risks.chain(lone_key)).join(" ")).filter(|it| !it.is_empty());
        (self.absent, self.lone_key, self.stranded) = (absent, notes, stranded);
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
