//! A shard's archive, as its leader finds it.

use std::fmt;

use alibi_base::Peer;
use alibi_base::plural::{counted, counted_as};
use alibi_log::archiving::{Condition, GetCondition, Settings, StoreCondition};
use serde::Serialize;

use super::{Cause, Problem, TIMEOUT};
use crate::Session;

#[derive(Serialize)]
pub struct ArchiveState {
    #[serde(flatten)]
    condition: Condition,
    /// The stores in the operator's own `archive.toml`.
    #[serde(skip)]
    listed: Vec<String>,
    #[serde(skip)]
    is_known: bool,
}

impl Session {
    pub(super) async fn archive_state(&self, leader: Peer) -> Option<ArchiveState> {
        let reply = self.node.call(leader, &GetCondition, TIMEOUT).await.ok().and_then(Result::ok);
        let listed = Settings::of(self.folder.home()).ok().flatten().map(|it| it.labels()).unwrap_or_default();
        let is_known = reply.is_some();
        let condition = reply.flatten().or(self.folder.has_archive().unwrap_or(true).then(Condition::default))?;
        Some(ArchiveState { condition, listed, is_known })
    }
}

impl ArchiveState {
    /// There are none only if each listed store has all of the archive, so that the operator may take another out.
    pub fn problems(&self, shard: &str) -> Vec<Problem> {
        let (Condition { stores, lost, first_lost, .. }, subject) =
            (&self.condition, format!("the archive of {shard}"));
        if !self.is_known {
            return vec![Cause::ArchiveDown.of(&subject, "its leader has yet to report on it")];
        }
        let unused = self.listed.iter().find(|label| stores.iter().all(|it| it.store != **label));
        let unset = match stores.is_empty() {
            true => Some("its leader has no archive.toml".into()),
            false => unused.map(|label| format!("its leader runs on an archive.toml that lacks {label}")),
        };
        let advice = "copy that from its home in your folder, and restart it";
        let mut problems =
            Vec::from_iter(unset.map(|why| Cause::ArchiveUnset.of(&subject, format!("{why}: {advice}"))));
        for StoreCondition { store, trouble, lacking, refusal, .. } in stores {
            problems
                .extend(trouble.iter().map(|trouble| Cause::ArchiveDown.of(&subject, format!("{store} {trouble}"))));
            if *lacking > 0 {
                let outlook =
                    refusal.as_ref().map_or("is being repaired".into(), |why| format!("cannot be given them: {why}"));
                let why = format!("{store} has no sound copy of {}, and {outlook}", counted(*lacking, "segment"));
                problems.push(Cause::ArchiveDamaged.of(&subject, why));
            }
        }
        problems.extend(first_lost.iter().map(|first| {
            let advice = "give `alibi admin salvage` the folder of a backup, or an old disk";
            let segments_are = counted_as(*lost, "segment is", "segments are");
            Cause::ArchiveLost.of(&subject, format!("{segments_are} sound in no store, such as {first}: {advice}"))
        }));
        problems
    }
}

impl fmt::Display for ArchiveState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [archived, dropped] =
            [self.condition.archived_bytes, self.condition.dropped_bytes].map(|bytes| bytes as f64 / 1e6);
        writeln!(f, "  archive: {archived:.1} MB, of which the replicas have dropped {dropped:.1} MB")?;
        for StoreCondition { store, repaired, .. } in self.condition.stores.iter().filter(|store| store.repaired > 0) {
            writeln!(f, "    {store}: {repaired} damaged or missing segments were repaired")?;
        }
        Ok(())
    }
}
