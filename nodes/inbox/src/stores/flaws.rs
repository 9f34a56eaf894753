//! The flaws that are found by reading a store's copies, and the notes by which processes tell each other of them.
//!
//! Each note is an empty file of its own, so no process overwrites another's, and the inbox can use those of a backup
//! that root ran. A note proves nothing: whoever sees a new one reads the copy before it counts either way.

use std::collections::BTreeSet;
use std::io;

use alibi_base::Hash;

use super::calls::Wait;
use super::member::{KEPT, Member};
use super::{Stores, Survey};
use crate::item::Name;

/// Has the notes.
pub const FLAWS: &str = "flaws";

#[derive(Clone)]
pub struct Flaw {
    pub is_gone: bool,
    /// The paths that were read, with their versions beforehand. Another process may mend the copy.
    pub read: Vec<(String, Option<Hash>)>,
}

impl Flaw {
    /// It has no version, so the copy is read at the next look.
    pub fn unread(name: &Name) -> Self {
        Self { is_gone: false, read: vec![(format!("{KEPT}/{name}"), None)] }
    }

    /// A copy that was mended, and is damaged again, gets another note.
    pub fn note(&self, name: &Name) -> String {
        format!("{}_{:.16}", name.to_string().replace('/', "_"), Hash::of("alibi flaw", &self.read))
    }
}

/// The item that a note is about.
pub fn subject_of(note: &str) -> Option<Name> {
    Name::at(&note.replace('_', "/"))
}

/// The notes that a store had before its stock was taken, and those that it should have.
#[derive(Clone)]
pub struct Notes {
    pub had: BTreeSet<String>,
    pub due: BTreeSet<String>,
}

impl Notes {
    /// A flaw's new note is written before its old one goes.
    fn update(&self, member: &Member) -> io::Result<()> {
        let path = |note: &String| format!("{FLAWS}/{note}");
        self.due.difference(&self.had).try_for_each(|note| member.medium.write(&path(note), b""))?;
        self.had.difference(&self.due).try_for_each(|note| member.medium.remove(&path(note)))
    }
}

impl Stores {
    /// Notes in these stores the flaws that the survey met, for other processes and for later ones.
    pub(super) fn note_flaws(&self, survey: &Survey, which: impl Iterator<Item = usize>, wait: Wait) {
        let notes = Vec::from_iter(survey.0.iter().map(|stock| stock.as_ref().ok().map(|it| it.notes.clone())));
        let outdated = Vec::from_iter(which.filter(|&index| notes[index].iter().any(|it| it.had != it.due)));
        let update = move |index: usize, member: &Member| notes[index].iter().try_for_each(|it| it.update(member));
        for (index, noted) in self.start(outdated, wait, update) {
            if let Err(error) = noted {
                tracing::warn!(store = self.0[index].label, %error, "cannot note which copies are damaged");
            }
        }
    }

    /// Does the work of a command whose last store is a backup. However that ends, the inbox hears of the flaws it met.
    pub(super) fn telling_flaws<T>(&self, work: fn(&Self) -> T) -> T {
        let outcome = work(self);
        // A folder that root made would be closed to the inbox, which makes this one when it marks the store.
        let has_place = |member: &Member| member.medium.folder().is_none_or(|folder| folder.join(FLAWS).is_dir());
        let found = Vec::from_iter((0..self.0.len() - 1).filter(|&index| self.0[index].has_flaws()));
        if !found.is_empty() {
            let survey = self.survey();
            let can_note = |&index: &usize| survey.0[index].is_ok() && has_place(&self.0[index]);
            self.note_flaws(&survey, found.into_iter().filter(can_note), Wait::WRITING);
        }
        outcome
    }
}
