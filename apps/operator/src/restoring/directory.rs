//! What the directory's register asks of a restore.

use std::io;
use std::path::Path;

use alibi_base::BadInput;
use alibi_directory::{Legacy, Restoring};
use alibi_records::witness::Held;
use anyhow::ensure;

use super::Restore;
use crate::Folder;

const LACKS_ORDERS: &str = "nothing was restored: the witnesses know of orders that neither the copy nor this folder has, \
    and one may be a revocation or a reporter's joining. Restore from the copy of the folder that you used last, or from a newer backup or \
    survivor. If none is left, add --give-up-lost-orders, and then give those orders again";
const CLOSES: &str = "Orders may be lost, so the directory will admit nobody, and every editor is left with no story. Once it \
    runs, compare `alibi admin members` with what you ordered, repeat what it lacks, give editors their stories with `alibi \
    admin stories`, and run `alibi admin confirm-members`.";
const VOIDED: &str = "Every survey is void, so nobody can send until you have checked the anchors' places and run `alibi \
    admin resurvey`.";
const DROPPED: &str = "The copy has an order that the directory never carried out, and it is left out.";
const FORKED: &str = "The copy and this folder each have orders that the other lacks, so the stricter word stands. Look for \
    these in `alibi admin members`";

pub(super) fn legacy_in(register: Option<&Held>) -> io::Result<Legacy> {
    register.map_or_else(|| Ok(Legacy::default()), Legacy::of)
}

impl Folder {
    /// Refuses a restore that would take back an order or a change of keys. Returns what to tell the operator.
    pub(super) fn check_directory(
        &self,
        source: &Path,
        register: Option<&Held>,
        asked: &Restore,
    ) -> anyhow::Result<Vec<String>> {
        let (seen, legacy) = (&self.seen()?, legacy_in(register)?);
        self.keys_unless_outdated(&legacy.key_changes)?;
        let restoring = Restoring::new(source, &self.backup_keys()?, seen, register.unwrap_or(&Held::default()))?;
        ensure!(asked.give_up_orders || !restoring.lacks_orders(), BadInput::new(LACKS_ORDERS));

        let unlisted = seen.members.iter().filter(|member| seen.unlisted.contains(&member.key));
        let unlisted = Vec::from_iter(unlisted.map(|anchor| anchor.name.as_str())).join(", ");
        let mut notes =
            Vec::from_iter(restoring.closes().then_some(CLOSES).into_iter().chain([VOIDED]).map(str::to_owned));
        notes.extend(
            (!unlisted.is_empty()).then(|| format!("These were out of service at your last command: {unlisted}.")),
        );
        notes.extend((restoring.dropped_orders > 0).then(|| DROPPED.to_owned()));
        let disputed = Vec::from_iter(restoring.disputed()).join(", ");
        notes.extend((!disputed.is_empty()).then(|| format!("{FORKED}: {disputed}.")));
        Ok(notes)
    }
}
