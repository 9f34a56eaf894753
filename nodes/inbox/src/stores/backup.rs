//! A backup is one more store, which is refilled only when asked. Restoring refills the others from it.
//!
//! Both only add, so neither needs the inbox to stop, and an old backup takes nothing away.

use std::path::Path;

use alibi_base::files;
use anyhow::{bail, ensure};

use super::member::KEPT;
use super::{Stores, Survey, in_folder};
use crate::disk::FORMAT_FILE;

/// Marks a folder as a backup.
const MARK: &str = "backup";

pub struct Outcome {
    /// The copies that were made.
    pub copied: u64,
    /// The items that the backup holds.
    pub held: u64,
    /// The items that the stores have recorded, but only changed or damaged copies of, and which the backup lacks.
    pub changed: u64,
}

/// Adds what the backup lacks, and replaces its damaged copies.
pub fn back_up(folder: &Path, list: Option<&Path>, backup: &Path) -> anyhow::Result<Outcome> {
    if ![FORMAT_FILE, KEPT].iter().any(|sign| folder.join(sign).exists()) {
        return Err(files::blame(folder, "is no inbox's folder").into());
    }
    if !backup.join(MARK).exists() && backup.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(files::blame(backup, "is neither empty nor a backup of an inbox").into());
    }
    let (stores, last) = with_backup(folder, list, backup)?;
    stores.0[last].medium.write(MARK, b"A backup of an Alibi inbox. `alibi inbox restore` reads it.\n")?;
    stores.adopt()?;
    stores.inspect(&stores.survey(), last);
    // The second round has learnt which copies are bad. Items that arrive meanwhile are owed to the next backup.
    let first = stores.survey();
    let answered = first.0[..last].iter().flatten().count();
    ensure!(answered > last / 2, "only {answered} of {last} stores can be read, which may lack stored items");
    let copied = stores.refill(&first, last).copied;
    let second = stores.refill(&stores.survey(), last);
    ensure!(second.failed == 0, "{} items could not be copied", second.failed);
    outcome(&first, &stores.survey(), last, copied + second.copied)
}

/// Gives every store all that the backup has, even what editors have taken since.
pub fn restore(folder: &Path, list: Option<&Path>, backup: &Path) -> anyhow::Result<Outcome> {
    if !backup.join(MARK).exists() {
        return Err(files::blame(backup, "is no backup of an inbox").into());
    }
    let (stores, last) = with_backup(folder, list, backup)?;
    let found = stores.survey();
    (0..=last).for_each(|index| stores.inspect(&found, index));
    let mut survey = stores.survey();
    let Ok(saved) = &survey.0[last] else { bail!("the backup cannot be read") };
    let held = Vec::from_iter(saved.recorded.iter().filter(|name| saved.has_copy(name)).cloned());
    let spoilt = saved.recorded.iter().filter(|name| !survey.stocks().any(|stock| stock.has_copy(name))).count();
    for stock in survey.0[..last].iter_mut().flatten() {
        for name in &held {
            if !stock.has_copy(name) {
                // Unlike one that is gone, a damaged copy is always replaced.
                stock.present.insert(name.clone());
                stock.damaged.insert(name.clone());
                stock.taken.remove(name);
            }
        }
    }
    let filled = Vec::from_iter((0..last).map(|index| stores.refill(&survey, index)));
    for (index, filled) in filled.iter().enumerate() {
        let store = &stores.0[index].label;
        ensure!(survey.0[index].is_ok(), "{store} cannot be read, so it was not restored; the others were");
        ensure!(filled.failed == 0, "{} items could not be copied to {store}", filled.failed);
    }
    ensure!(spoilt == 0, "{spoilt} items are damaged in the backup, and in no store; the rest were restored");
    Ok(Outcome { copied: filled.iter().map(|filled| filled.copied).sum(), held: held.len() as u64, changed: 0 })
}

fn with_backup(folder: &Path, list: Option<&Path>, backup: &Path) -> anyhow::Result<(Stores, usize)> {
    let (mut stores, backup) = (Stores::open(folder, list)?, in_folder(backup)?);
    let (last, place) = (stores.0.len(), backup.medium.place());
    let is_it = stores.ask(super::PATIENCE, move |_, member| Ok(member.medium.place() == place));
    if is_it.into_iter().flatten().any(|is_it| is_it) {
        return Err(files::blame(Path::new(&backup.label), "is one of the inbox's stores").into());
    }
    stores.0.push(backup);
    Ok((stores, last))
}

fn outcome(before: &Survey, after: &Survey, backup: usize, copied: u64) -> anyhow::Result<Outcome> {
    let Ok(saved) = &after.0[backup] else { bail!("the backup cannot be read") };
    let is_taken = |name| after.stocks().any(|stock| stock.shows_taken(name));
    let missed = Vec::from_iter(before.names().into_iter().filter(|name| !saved.accounts_for(name) && !is_taken(name)));
    let unread = missed.iter().filter(|name| !after.stocks().any(|stock| stock.damaged.contains(name))).count();
    ensure!(unread == 0, "{unread} items are in no store that can be read");
    let held = saved.recorded.iter().filter(|name| saved.has_copy(name)).count() as u64;
    Ok(Outcome { copied, held, changed: missed.len() as u64 })
}
