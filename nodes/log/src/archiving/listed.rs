//! Which stores the log uses. The witnesses keep that, so that a restore from an old copy of the operator's folder cannot
//! send a shard to stores that it has left.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Hash, Home, files};
use alibi_records::witness::GroupName;
use alibi_witness::{Topic, Witnesses, Writer};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Settings;
use crate::reading::Reading;

/// The notes are filed under a shard that no network has, so any shard's key may add to them.
const SHARD: u16 = u16::MAX - 1;
const TOPIC: Topic = Topic::Days(SHARD);
/// The first line of an `archive.toml`. As a comment, it troubles no earlier release.
const HEADING: &str = "# Set by `alibi admin archive`, at Unix time ";
const WITNESS_TIME: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The stores of one `archive.toml`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listed {
    /// It is 0 for one that was written by hand, or by an earlier release.
    set_at: u64,
    /// Hashes of their names, since anyone may read the witnesses' notes.
    stores: BTreeSet<Hash>,
}

impl Listed {
    pub fn of(home: &Home) -> Result<Option<Self>, BadInput> {
        let Some(settings) = Settings::of(home)? else { return Ok(None) };
        let stores = settings.labels().iter().map(|label| Hash::of("alibi store's name", label)).collect();
        Ok(Some(Self { set_at: set_at(&files::read_text(&Settings::path_in(home))?), stores }))
    }

    /// The text of an `archive.toml`, dated after the one that it replaces.
    pub fn dated(text: &str, replaced: &str) -> String {
        let time = alibi_net::clock::wall().as_secs().max(set_at(text).max(set_at(replaced)).saturating_add(1));
        let rest = String::from_iter(text.split_inclusive('\n').filter(|line| !line.starts_with(HEADING)));
        format!("{HEADING}{time}\n{rest}")
    }

    /// Whether the log has used a store since this list was set, and the list lacks it.
    pub async fn is_outdated(own: Option<&Self>, witnesses: &Witnesses) -> Result<bool, alibi_witness::Error> {
        let used = witnesses.recall::<Self>(TOPIC, WITNESS_TIME).await?;
        let Some(latest) = used.iter().map(|it| it.set_at).max() else { return Ok(false) };
        let has_all = |own: &Self| used.iter().all(|it| it.set_at < latest || it.stores.is_subset(&own.stores));
        Ok(!own.is_some_and(|own| own.set_at > latest || has_all(own)))
    }

    /// Gives it to the witnesses in each term in which this replica leads. They keep each note once.
    pub(crate) async fn note(self, log: Arc<Reading>, witnesses: Witnesses) {
        let (witnesses, mut noted) = (Writer::new(witnesses, GroupName::Shard(SHARD), &log.signing_key), None);
        loop {
            sleep(LOOK_EVERY).await;
            let lead = log.lead().filter(|_| log.in_service().is_ok());
            if lead.is_some()
                && lead != noted
                && witnesses.add(TOPIC, std::slice::from_ref(&self), WITNESS_TIME).await.is_ok()
            {
                noted = lead;
            }
        }
    }
}

fn set_at(text: &str) -> u64 {
    text.lines().find_map(|line| line.strip_prefix(HEADING)?.parse().ok()).unwrap_or(0)
}
