//! A restored shard, from its restore until it has taken back what continues its copy.
//!
//! It saves and serves nothing meanwhile. Its head still has the spans that it lacks, so another restore would know of them.

use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::Log;
use crate::days::Span;
use crate::store::Key;
use crate::{Head, Loss};

/// Written by a restore.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Restored {
    /// The last that the witnesses had.
    pub head: Option<Head>,
    pub awaits_archive: bool,
    /// Those with which any history of the shard may have begun an archive.
    pub keys: Vec<Key>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resuming {
    /// The spans of the witnessed tree. `None` if there is none.
    pub filed: Option<Vec<Span>>,
    /// Those of that head's spans which the copy may lack, with any that the shard had lost before.
    pub lacking: Vec<Span>,
    pub awaits_archive: bool,
    /// The last day that the copy had noted.
    date: Option<Day>,
}

impl Log {
    pub fn resuming(&self) -> Option<&Resuming> {
        self.state.later.resuming.as_ref()
    }

    /// All that may open an object of this shard's, its own first.
    pub fn archive_keys(&self) -> Vec<Key> {
        self.catalogue().map(|catalogue| catalogue.key).into_iter().chain(self.state.later.keys.clone()).collect()
    }

    pub fn archive_keys_with(&self, mut others: Vec<Key>) -> Vec<Key> {
        let own = self.archive_keys();
        others.retain(|key| !own.contains(key));
        [own, others].concat()
    }

    pub(super) fn begin_resuming(&mut self, Restored { head, awaits_archive, keys }: Restored) {
        let mut lacking = head.as_ref().map(|head| self.lacking(head, 0, false)).unwrap_or_default();
        // The copy may itself be of a shard that had yet to resume.
        let earlier = self.state.later.resuming.take();
        let date = earlier.as_ref().map_or(self.state.date, |earlier| earlier.date);
        let owed = Vec::from_iter(earlier.into_iter().flat_map(|it| it.lacking).filter(|it| !lacking.contains(it)));
        lacking.extend(owed);
        let later = &mut self.state.later;
        later.resuming = Some(Resuming { filed: head.map(|head| head.filed().into()), lacking, awaits_archive, date });
        later.keys.retain(|key| !keys.contains(key));
        later.keys.extend(keys);
        self.state.has_gone_back = false;
    }

    /// It still lacks these spans. If none is of the witnessed tree, it has lost nothing by this restore.
    pub(super) fn resume(&mut self, lacking: Vec<Span>) {
        let Some(Resuming { filed, date, .. }) = self.state.later.resuming.take() else { return };
        self.seal();
        self.clear_staging();
        if filed.is_none_or(|filed| lacking.iter().any(|span| filed.contains(span))) {
            // A batch that was under way at midnight may be filed under the day before the one noted.
            let eve = date.map(|date| Day(date.0.saturating_sub(1)));
            let last = self.state.segments.iter().rfind(|segment| segment.origin.is_none()).map(|last| last.day);
            self.state.losses.push(Loss { from: last.max(eve), to: Loss::UNDATED });
        }
        self.note_lacking(lacking);
    }

    /// The rest of the open segment may yet come.
    pub(super) fn seal_unless_resuming(&mut self) {
        if self.resuming().is_none() {
            self.seal();
        }
    }
}
