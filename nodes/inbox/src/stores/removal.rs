//! Removing items on purpose. An item that is gone in any other way is lost.
//!
//! A note of removal may linger in a backup, or on a disk that comes back. So that it can hide no loss, its name is
//! never confirmed again: a file that is sent again gets [another](Name::again). And a copy that was there before a note goes only
//! once a majority of the stores has carried that removal out, or if it is [older](super::dates) than that.

use std::io;
use std::path::Path;

use alibi_base::BadInput;
use alibi_protocol::upload::{Manifest, UploadId};
use anyhow::{Context, ensure};

use super::calls::{Outcomes, Wait};
use super::dates::{self, Record};
use super::stock::Standing;
use super::{Member, Stores};
use crate::disk::{CHECKED, PARTIAL, SPARE};
use crate::item::{KINDS, Name};

/// Deletes items from every store. Each is given by its name, or by a path that leads to it or into it.
pub fn remove(folder: &Path, list: Option<&Path>, items: &[String]) -> anyhow::Result<usize> {
    Stores::existing(folder, list)?.remove(items)
}

/// Deletes an item, and what its upload has left in a store where it did not end.
fn delete(member: &Member, name: &Name, manifest: Option<&Manifest>) -> io::Result<()> {
    // Some servers show an unfinished upload only to whoever gives its object's very name.
    if let Some(manifest) = manifest.filter(|_| member.medium.folder().is_none()) {
        member.medium.destroy(&name.path(manifest))?;
    }
    if let Some(id) = name.file() {
        let spares = member.medium.list("")?.into_iter().filter(|folder| folder.starts_with(SPARE));
        for work in spares.chain(member.medium.folder().map(|_| ".".into())) {
            [PARTIAL, CHECKED].iter().try_for_each(|stage| member.medium.destroy(&format!("{work}/{stage}/{id}")))?;
        }
    }
    member.medium.destroy(&name.to_string())
}

impl Stores {
    pub(super) fn remove(&self, items: &[String]) -> anyhow::Result<usize> {
        let survey = self.survey();
        for (member, stock) in self.0.iter().zip(&survey.0) {
            let is_there = stock.as_ref().is_ok_and(|stock| stock.standing != Standing::Blank);
            ensure!(is_there, "{} cannot be read, or is empty, so nothing was removed", member.label);
        }
        let known = survey.names();
        let find = |typed: &String| {
            let starts = KINDS.iter().flat_map(|kind| typed.match_indices(kind));
            let name = starts.filter_map(|(start, _)| Name::at(typed[start..].trim())).find(|it| known.contains(it));
            name.ok_or_else(|| BadInput(format!("{typed:?} is no item of this inbox, so nothing was removed")))
        };
        let names = items.iter().map(find).collect::<Result<std::collections::BTreeSet<_>, _>>()?;
        let finish = |mut outcomes: Outcomes<()>| {
            let done = outcomes.try_for_each(|(index, done)| done.map_err(|error| self.blame(index, &error)));
            done.context("the removal is unfinished; run it again")
        };
        let all = Vec::from_iter(names.clone());
        finish(self.start(self.all(), Wait::WRITING, move |_, member| member.medium.remove_drafts(&all)))?;
        // Every store has an item's note before any loses its copy, so a running inbox puts none back. Each item that
        // goes makes room for the next note.
        for name in &names {
            let [recorded, noted, deleted, name] = [(); 4].map(|()| name.clone());
            // One that is damaged does not keep its item from being removed.
            let records = self.start(self.all(), Wait::SPAN, move |_, member| member.read_dated(&recorded));
            let record = records.flat_map(|(_, record)| record).max_by_key(|record| record.stored);
            let manifest = record.clone().map(|record| record.manifest);
            finish(self.start(self.all(), Wait::WRITING, move |_, member| member.note_removal(&noted)))?;
            finish(
                self.start(self.all(), Wait::WRITING, move |_, member| delete(member, &deleted, manifest.as_ref())),
            )?;
            if let Some(record) = record {
                let record = Record { removed: Some(dates::now().max(record.stored.saturating_add(1))), ..record };
                // A store that is still full keeps only its note.
                self.start(self.all(), Wait::WRITING, move |_, member| member.write_dated(&name, &record))
                    .for_each(drop);
            }
        }
        Ok(names.len())
    }

    /// The first of a file's names that was never removed. This store is given the notes that it lacks.
    pub fn name_for(&self, id: UploadId, store: usize) -> io::Result<Name> {
        let mut name = Name::of_file(id);
        loop {
            if !self.0[store].is_spent(&name)? {
                if !self.was_removed(name.clone()) {
                    return Ok(name);
                }
                self.0[store].spend(&name)?;
            }
            name = name.again();
        }
    }

    /// Every store is heard, unless a majority that has caught up knows of no removal. One that is silent takes no copy either.
    pub(super) fn was_removed(&self, name: Name) -> bool {
        let (ask, mut denials) = (move |_, it: &Member| Ok((it.probe()?, it.is_spent(&name)?)), 0);
        for (is_marked, is_noted) in self.start(self.all(), Wait::READING, ask).flat_map(|(_, answer)| answer) {
            denials += usize::from(is_marked);
            if is_noted || denials > self.0.len() / 2 {
                return is_noted;
            }
        }
        false
    }
}
