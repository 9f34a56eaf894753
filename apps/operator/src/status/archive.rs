//! A shard's archive, as its leader finds it.

use std::fmt;

use alibi_base::Peer;
use alibi_log::archiving::{Condition, GetCondition, StoreCondition};
use serde::Serialize;

use super::{Cause, Problem, TIMEOUT};
use crate::Session;

#[derive(Serialize)]
pub struct ArchiveState(Condition);

impl Session {
    pub(super) async fn archive_state(&self, leader: Peer) -> Option<ArchiveState> {
        let condition = self.node.call(leader, &GetCondition, TIMEOUT).await.ok()?.ok()?;
        condition.or(self.folder.has_archive().then(Condition::default)).map(ArchiveState)
    }
}

impl ArchiveState {
    pub fn problems(&self, shard: &str) -> Vec<Problem> {
        let (Condition { stores, lost, first_lost, .. }, subject) = (&self.0, format!("the archive of {shard}"));
        let unset = "its leader has no archive.toml: copy that from its home in your folder, and restart it";
        let mut problems = Vec::from_iter(stores.is_empty().then(|| Cause::ArchiveUnset.of(&subject, unset)));
        for StoreCondition { store, trouble, lacking, refusal, .. } in stores {
            problems
                .extend(trouble.iter().map(|trouble| Cause::ArchiveDown.of(&subject, format!("{store} {trouble}"))));
            if *lacking > 0 {
                let outlook =
                    refusal.as_ref().map_or("is being repaired".into(), |why| format!("cannot be given them: {why}"));
                let why = format!("{store} has no sound copy of {lacking} segments, and {outlook}");
                problems.push(Cause::ArchiveDamaged.of(&subject, why));
            }
        }
        problems.extend(first_lost.iter().map(|first| {
            let advice = "copy them into a store from the folder `archive` of a backup";
            Cause::ArchiveLost.of(&subject, format!("{lost} segments are sound in no store, such as {first}: {advice}"))
        }));
        problems
    }
}

impl fmt::Display for ArchiveState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [archived, dropped] = [self.0.archived_bytes, self.0.dropped_bytes].map(|bytes| bytes as f64 / 1e6);
        writeln!(f, "  archive: {archived:.1} MB, of which the replicas have dropped {dropped:.1} MB")?;
        for StoreCondition { store, repaired, .. } in self.0.stores.iter().filter(|store| store.repaired > 0) {
            writeln!(f, "    {store}: {repaired} damaged or missing segments were repaired")?;
        }
        Ok(())
    }
}
