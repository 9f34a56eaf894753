//! Holding all the sessions of one command to one count of Unproved round trips.

use alibi_client::{Profile, Reporter};
use alibi_proof::Waiver;

use super::asking::Spent;
use super::{Host, Item, News};
use crate::transfer::{Allowance, Line};

/// Every public function that connects puts this around its host.
pub struct Counting<'a, H> {
    host: &'a H,
    allowance: Allowance,
}

impl<'a, H: Host> Counting<'a, H> {
    pub fn new(host: &'a H) -> Self {
        Self { host, allowance: host.allowance() }
    }
}

impl<H: Host> Host for Counting<'_, H> {
    /// It fails as [`Spent`] if the count is reached.
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        let (own, left) = (profile.stop_after, self.allowance.left(profile.stop_after));
        anyhow::ensure!(left != Some(0), Spent);
        let line = self.host.connect(reporter, Profile { stop_after: left, ..profile }).await?;
        line.share(&self.allowance, own);
        Ok(line)
    }

    fn allowance(&self) -> Allowance {
        self.allowance.clone()
    }

    fn stopped(&self) -> impl Future<Output = ()> {
        self.host.stopped()
    }

    fn hurried(&self) -> impl Future<Output = ()> {
        self.host.hurried()
    }

    fn tell(&self, item: &Item, news: News<'_>) {
        self.host.tell(item, news);
    }

    fn tell_waived(&self, waived: &Waiver) {
        self.host.tell_waived(waived);
    }

    fn tell_asked(&self, items: &[Item], failure: Option<&anyhow::Error>) {
        self.host.tell_asked(items, failure);
    }
}
