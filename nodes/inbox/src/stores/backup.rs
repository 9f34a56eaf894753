//! A backup is one more store, which is refilled only when asked. Restoring refills the others from it.
//!
//! Both only add, so neither needs the inbox to stop, and an old backup takes nothing away. Nor does it undo a removal.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use alibi_base::files;
use alibi_base::plural::{counted, counted_as};
use anyhow::{Context, bail, ensure};

use super::calls::Wait;
use super::dates::{Date, Record};
use super::refill::Filled;
use super::stock::{Holding, Standing, Stock, are_enough};
use super::survey::Want;
use super::{Stores, Survey, in_folder};
use crate::item::{KINDS, Name};

/// Marks a folder as a backup.
const MARK: &str = "backup";
/// Has a file for each item that was removed after the backup had copied it, with the date if that is known. The copy stays,
/// and is never restored.
const REMOVED: &str = "removed";

pub struct Outcome {
    /// The copies that were made.
    pub copied: u64,
    /// The items that the backup holds, and besides those the ones that it still has although they were removed.
    pub held: u64,
    pub removed: u64,
    /// The items that the stores have recorded, but only changed or damaged copies of, and which the backup lacks.
    /// Those whose loss was accepted are left out.
    pub changed: Vec<Name>,
}

/// Adds what the backup lacks, and replaces its damaged copies.
pub fn back_up(folder: &Path, list: Option<&Path>, backup: &Path) -> anyhow::Result<Outcome> {
    let stores = Stores::existing(folder, list)?;
    files::check_backup_place(backup, folder)?;
    // A first backup that was killed may have left the draft of its mark.
    if !is_a_backup(backup)?
        && let Some(name) = files::contents_of(backup).find(|name| !name.starts_with(".tmp"))
    {
        return Err(files::blame(backup, format!("is neither empty nor a backup of an inbox: it has {name:?}")).into());
    }
    stores.with_backup(backup)?.back_up()
}

/// Gives every store all that the backup has, but for what has been removed since.
pub fn restore(folder: &Path, list: Option<&Path>, backup: &Path) -> anyhow::Result<Outcome> {
    if !is_a_backup(backup)? {
        return Err(files::blame(backup, "is no backup of an inbox").into());
    }
    Stores::open(folder, list)?.with_backup(backup)?.restore()
}

fn is_a_backup(folder: &Path) -> anyhow::Result<bool> {
    Ok(folder.join(MARK).try_exists().map_err(|why| files::blame(folder, why))?)
}

impl Stores {
    /// The backup comes last.
    pub(super) fn with_backup(mut self, backup: &Path) -> anyhow::Result<Self> {
        let backup = in_folder(backup)?;
        let place = backup.medium.place();
        let is_it = self.ask(Wait::TRIFLE, move |_, member| Ok(member.medium.place() == place));
        if is_it.into_iter().flatten().any(|is_it| is_it) {
            return Err(files::blame(Path::new(&backup.label), "is one of the inbox's stores").into());
        }
        self.0.push(backup);
        Ok(self)
    }

    pub(super) fn back_up(&self) -> anyhow::Result<Outcome> {
        self.telling_flaws(Self::fill_backup)
    }

    pub(super) fn restore(&self) -> anyhow::Result<Outcome> {
        self.telling_flaws(Self::fill_stores)
    }

    fn fill_backup(&self) -> anyhow::Result<Outcome> {
        let last = self.0.len() - 1;
        self.0[last].medium.write(MARK, b"A backup of an Alibi inbox. `alibi inbox restore` reads it.\n")?;
        let found = self.survey();
        // Otherwise the inbox has done that, and an item that lacks its record is only just arriving.
        if found.standing(super::OWN) == Some(Standing::Released) {
            self.adopt(&found)?;
        }
        self.inspect(&found, last);
        // Items that arrive after this are owed to the next backup.
        let first = self.dated_survey();
        let read = Vec::from_iter((0..last).filter_map(|index| first.standing(index)));
        if !are_enough(&read, last) {
            let is_unread = |&index: &usize| {
                !matches!(first.standing(index), Some(Standing::Marked | Standing::Released | Standing::Founded))
            };
            let unread = Vec::from_iter((0..last).filter(is_unread).map(|index| self.0[index].label.as_str()));
            bail!(
                "only {} of {last} stores can be read, which may lack stored items; {} may be down, not mounted or not yet refilled",
                last - unread.len(),
                unread.join(" and ")
            );
        }
        // The second round has learnt which copies are bad.
        let round = |survey: &Survey| {
            let (mut wants, removed) = (survey.wants_despite_removal(last, |_| true), survey.removed_by_most(last));
            wants.retain(|want| !matches!(want, Want::Copy(name) if removed.contains(name)));
            self.give(survey, last, wants)
        };
        let (copied, second) = (round(&first).copied, round(&self.dated_survey()));
        ensure!(second.failed == 0, "{} could not be copied", counted(second.failed, "item"));

        let after = self.dated_survey();
        let saved = after.backup()?;
        let (mut noted, removed) = (self.removed_since_backup()?, after.removed());
        // Whatever is sent again goes to every store that works.
        let source = (0..last).find(|&index| after.standing(index) == Some(Standing::Marked));
        source.map_or(Ok(()), |source| self.pass_on_dates(&after, source, last))?;
        for name in self.stored_anew(&after, &noted)? {
            self.0[last].medium.remove(&format!("{REMOVED}/{name}"))?;
            noted.remove(&name);
        }
        let note = |name: &Name| {
            let date = self.last_removal(&after, last, name).and_then(|record| record.removed);
            self.0[last]
                .medium
                .write(&format!("{REMOVED}/{name}"), String::from_iter(date.map(|it| it.to_string())).as_bytes())
        };
        removed.iter().filter(|name| saved.has_copy(name) && !noted.contains(name)).try_for_each(|name| note(name))?;
        let by_most = after.removed_by_most(last);
        let missed =
            Vec::from_iter(first.names().into_iter().filter(|it| !saved.has_copy(it) && !by_most.contains(it)));
        let unread = missed.iter().filter(|name| !after.shows_that_no_store_has(name)).count();
        ensure!(unread == 0, "{} in no store that can be read", counted_as(unread, "item is", "items are"));
        // One of those that were read may have gone back to an old disk, and nothing in a store shows that.
        if let Some(unread) = (0..last).find(|&index| matches!(first.standing(index), None | Some(Standing::Blank))) {
            bail!(
                "{} cannot be read, or is empty, so it may have items that the backup lacks; all others were copied",
                self.0[unread].label
            );
        }
        let losses = self.losses(&after);
        let is_changed = |name: &&Name| losses.contains(name) && after.count(name, Holding::Spoilt) > 0;
        let changed = missed.into_iter().filter(is_changed).cloned().collect();
        Ok(Outcome {
            changed,
            ..Outcome::of(copied + second.copied, saved, |it| removed.contains(it) || noted.contains(it))
        })
    }

    fn dated_survey(&self) -> Survey {
        self.date_removals(self.survey(), self.0.len() - 1)
    }

    /// That of a removal which the backup notes.
    fn noted_date(&self, name: &Name) -> io::Result<Option<Date>> {
        let note = self.0[self.0.len() - 1].read_small(&format!("{REMOVED}/{name}"))?;
        Ok(String::from_utf8_lossy(&note).parse().ok())
    }

    /// Those of the `noted` items that the stores have taken since.
    fn stored_anew(&self, survey: &Survey, noted: &BTreeSet<Name>) -> io::Result<Vec<Name>> {
        let (mut anew, last, gone) = (Vec::new(), self.0.len() - 1, survey.removed());
        let stores = || survey.0[..last].iter().flatten();
        for name in noted.iter().filter(|name| stores().any(|it| it.has_copy(name)) && !gone.contains(name)) {
            let stored = self.records(survey, last, name, Holding::Copy)?.iter().map(|it| it.stored).max();
            // A store's note outranks a copy that has no date.
            let in_stores = stores()
                .any(|stock| stock.removed.contains(name))
                .then(|| self.last_removal(survey, last, name).and_then(|it| it.removed).unwrap_or(1));
            if stored >= self.noted_date(name)?.max(in_stores) {
                anew.push(name.clone());
            }
        }
        Ok(anew)
    }

    /// Takes back the notes of those `noted` items that were sent again while a restore ran, and returns these.
    ///
    /// A store that has a note confirms no copy, so a survey after the last note shows all that were confirmed.
    fn spare_latecomers(&self, noted: &BTreeSet<Name>, filled: &mut [Filled]) -> io::Result<Vec<Name>> {
        if noted.is_empty() {
            return Ok(Vec::new());
        }
        let mut survey = self.dated_survey();
        // The backup's copies have the earlier dates.
        survey.0[filled.len()] = Err(io::ErrorKind::NotFound.into());
        let late = self.stored_anew(&survey, noted)?;
        for (index, filled) in filled.iter_mut().enumerate() {
            let mut wants = survey.wants_despite_removal(index, |name| late.contains(name));
            wants.retain(|want| matches!(want, Want::Copy(name) if late.contains(name)));
            filled.failed += self.give(&survey, index, wants).failed;
        }
        Ok(late)
    }

    /// Whether the backup's copy is later than the removal that the stores note, which an older backup may have told them of.
    fn is_backed_up_anew(&self, survey: &Survey, name: &Name) -> io::Result<bool> {
        let last = self.0.len() - 1;
        let removed = self.records(survey, last, name, Holding::Removed)?.iter().map(|it| it.removed).max().flatten();
        removed.map_or(Ok(false), |removed| Ok(self.0[last].read_dated(name)?.stored >= removed))
    }

    fn removed_since_backup(&self) -> io::Result<BTreeSet<Name>> {
        let (backup, mut names) = (&self.0[self.0.len() - 1].medium, BTreeSet::new());
        for kind in KINDS {
            names.extend(backup.list(&format!("{REMOVED}/{kind}"))?.iter().filter_map(|own| Name::under(kind, own)));
        }
        Ok(names)
    }

    fn fill_stores(&self) -> anyhow::Result<Outcome> {
        let (found, stores) = (self.survey(), 0..self.0.len() - 1);
        self.all().for_each(|index| _ = self.inspect(&found, index));
        let survey = self.dated_survey();
        let saved = survey.backup()?;
        let (mut noted, mut in_stores) = (self.removed_since_backup()?, survey.removed());
        self.stored_anew(&survey, &noted)?.iter().for_each(|name| _ = noted.remove(name));
        for name in in_stores.clone().into_iter().filter(|name| saved.has_copy(name) && !noted.contains(name)) {
            if self.is_backed_up_anew(&survey, name)? {
                in_stores.remove(name);
            }
        }
        let is_removed = |name: &Name| noted.contains(name) || in_stores.contains(name);
        let give = |index| {
            let wants = survey.wants_despite_removal(index, |name| saved.has_copy(name) && !is_removed(name));
            let unless_removed = |want| match want {
                Want::Copy(name) if is_removed(&name) => Want::NoteOfRemoval(name),
                want => want,
            };
            let wants = BTreeSet::from_iter(wants.into_iter().map(unless_removed));
            let is_told =
                |name: &&Name| wants.contains(&Want::NoteOfRemoval((*name).clone())) && !in_stores.contains(name);
            let told = Vec::from_iter(noted.iter().filter(is_told));
            let mut filled = self.give(&survey, index, wants);
            let date = |name: &Name| {
                let record = Record { removed: self.noted_date(name)?, ..self.0[self.0.len() - 1].read_dated(name)? };
                self.0[index].date_removal(name, record)
            };
            // A record without its note would be that of a lost item.
            if filled.failed == 0 {
                filled.failed = told.into_iter().filter(|name| date(name).is_err()).count() as u64;
            }
            filled.failed += u64::from(self.pass_on_dates(&survey, self.0.len() - 1, index).is_err());
            filled
        };
        let mut filled = Vec::from_iter(stores.map(give));
        let late = self.spare_latecomers(&noted, &mut filled)?;
        for (index, filled) in filled.iter().enumerate() {
            let store = &self.0[index].label;
            ensure!(survey.0[index].is_ok(), "{store} cannot be read, so it was not restored; the others were");
            ensure!(filled.failed == 0, "{} could not be copied to {store}", counted(filled.failed, "item"));
        }
        let spoilt = saved.recorded.iter().filter(|name| !survey.accounts_for(name) && !is_removed(name)).count();
        let items_are = counted_as(spoilt, "item is", "items are");
        ensure!(spoilt == 0, "{items_are} damaged or gone in the backup, and in no store; the rest were restored");
        let copied = filled.iter().map(|filled| filled.copied).sum();
        Ok(Outcome::of(copied, saved, |name| is_removed(name) && !late.contains(name)))
    }
}

impl Outcome {
    fn of(copied: u64, saved: &Stock, is_removed: impl Fn(&Name) -> bool) -> Self {
        let removed = saved.copies().filter(|name| is_removed(name)).count() as u64;
        Self { copied, held: saved.copies().count() as u64 - removed, removed, changed: Vec::new() }
    }
}

impl Survey {
    fn backup(&self) -> anyhow::Result<&Stock> {
        self.0.last().and_then(|stock| stock.as_ref().ok()).context("the backup cannot be read")
    }

    /// The items that most stores have removed, or that one has and no other has a copy of. The backup has no say.
    fn removed(&self) -> BTreeSet<&Name> {
        let stores = || self.0[..self.0.len() - 1].iter().flatten();
        let noted = stores().flat_map(|stock| &stock.removed).filter(|name| !stores().any(|it| it.has_copy(name)));
        noted.chain(self.removed_by_most(self.0.len() - 1)).collect()
    }

    /// That takes every store's word, or a majority's that the item was removed.
    fn shows_that_no_store_has(&self, name: &Name) -> bool {
        let stores = &self.0[..self.0.len() - 1];
        let there = Vec::from_iter(stores.iter().flatten().filter(|stock| stock.standing != Standing::Blank));
        let noted = there.iter().filter(|stock| stock.holding(name) == Holding::Removed).count();
        self.count(name, Holding::Copy) == 0 && (there.len() == stores.len() || noted > stores.len() / 2)
    }
}
