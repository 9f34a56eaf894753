//! The marks that the directory of releases 0.7 and 0.8 kept, until its first leader has given them to the witnesses.
//!
//! It kept each endpoint's newest marks, and the *sum* of them all. Marks are random, so a list that has that sum is whole.
//! A restore that could not make up a sum left a *gap*.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_records::roster::Roster;
use serde::{Deserialize, Serialize};

use super::{Doubt, Item, Mark, Note};
use crate::bureaus::bureau_of;

pub fn sum_of<'a>(marks: impl IntoIterator<Item = &'a Mark>) -> Mark {
    marks.into_iter().copied().map(u64::from_be_bytes).fold(0, u64::wrapping_add).to_be_bytes()
}

/// Where the last restore counted on from, and the changes since.
type Turn = (u64, u64);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    entries: BTreeMap<PublicKey, Entry>,
    turn: Turn,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    bureau: String,
    marks: Vec<Mark>,
    /// `None` if a restore has lost it.
    sum: Option<Mark>,
    has_gap: bool,
    changed: Turn,
}

/// What a head had of them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newest {
    /// A bureau, a sum, and the last few marks.
    entries: BTreeMap<PublicKey, (String, Option<Mark>, Vec<Mark>)>,
    turn: Turn,
    /// The last change of an entry for which there was no room.
    left_out: Turn,
    /// The same among revoked endpoints, for which any other may have to answer.
    revoked_left_out: Turn,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Add(Vec<Mark>),
    /// They stay in the sum.
    Drop(Vec<Mark>),
    /// The endpoint's roll has filled the gap. These are in the sum already.
    Recall(Vec<Mark>),
    /// The operator gives up all but the marks that are kept, and others that have this sum.
    Accept(Mark),
}

impl Entry {
    fn change(&mut self, change: &Change) {
        let mut known = BTreeSet::from_iter(self.marks.iter().copied());
        match change {
            Change::Add(marks) => {
                let new = Vec::from_iter(marks.iter().copied().filter(|mark| known.insert(*mark)));
                self.sum = self.sum.map(|sum| sum_of([&sum, &sum_of(&new)]));
                self.marks.extend(new);
            }
            Change::Drop(marks) => {
                let dropped = BTreeSet::from_iter(marks);
                self.marks.retain(|mark| !dropped.contains(mark));
            }
            Change::Recall(marks) => {
                self.marks.extend(marks.iter().filter(|mark| known.insert(**mark)));
                self.has_gap = false;
            }
            Change::Accept(others) => {
                (self.sum, self.has_gap) = (Some(sum_of(self.marks.iter().chain([others]))), false)
            }
        }
    }
}

impl Marks {
    /// Each with its bureau.
    pub fn endpoints(&self) -> impl Iterator<Item = (PublicKey, &str)> {
        self.entries.iter().map(|(key, entry)| (*key, &*entry.bureau))
    }

    /// Each endpoint's account, as the witnesses keep it.
    pub fn notes(&self) -> Vec<(PublicKey, Vec<Note>)> {
        let notes = |Entry { marks, sum, has_gap, .. }: &Entry| {
            let less =
                |sum: Mark| u64::from_be_bytes(sum).wrapping_sub(u64::from_be_bytes(sum_of(marks))).to_be_bytes();
            let doubt = Doubt { id: self.turn.0, unnamed: sum.map(less), has_gap: *has_gap };
            let items = marks.iter().map(|&mark| Note::Stored(Item { mark, tag: 0, inboxes: 1 }));
            items.chain((doubt.unnamed != Some(Mark::default())).then_some(Note::Doubt(doubt))).collect()
        };
        self.entries.iter().map(|(key, entry)| (*key, notes(entry))).collect()
    }

    fn edit(&mut self, endpoint: PublicKey, bureau: &str) -> &mut Entry {
        let (sum, changed) = (Some(Mark::default()), self.turn);
        let new = || Entry { bureau: bureau.into(), marks: Vec::new(), sum, has_gap: false, changed };
        self.entries.entry(endpoint).or_insert_with(new)
    }

    /// The account of a revoked endpoint passed to its bureau's others.
    pub fn change(&mut self, endpoint: &PublicKey, change: Change, roster: &Roster) {
        let Some(bureau) = bureau_of(endpoint, roster) else { return };
        self.turn.1 += 1;
        self.edit(*endpoint, bureau).change(&change);
        let inherited = match change {
            Change::Add(_) => return,
            Change::Drop(_) => change,
            Change::Recall(_) => Change::Recall(Vec::new()),
            Change::Accept(_) => Change::Accept(Mark::default()),
        };
        let revoked = self.entries.iter_mut().filter(|(key, it)| it.bureau == *bureau && !roster.is_node(key));
        revoked.for_each(|(_, entry)| entry.change(&inherited));
    }

    /// It leaves every entry out. So a restore doubts them all, unless its copy has their last change.
    pub fn newest(&self) -> Newest {
        Newest { entries: BTreeMap::new(), turn: self.turn, left_out: self.turn, revoked_left_out: self.turn }
    }

    /// Goes on from an old copy, with what the witnesses kept if they can be believed. `start` is above any earlier one.
    pub fn succeed(&mut self, newest: Option<Newest>, start: u64, roster: &Roster) {
        let source = std::mem::replace(&mut self.turn, (start, 0));
        let is_known = |key: &PublicKey| {
            let needed = |it: &Newest| if it.entries.contains_key(key) { it.revoked_left_out } else { it.left_out };
            newest.as_ref().is_some_and(|newest| needed(newest) <= source)
        };
        let enrolled = roster.members().filter_map(|it| Some((it.key, bureau_of(&it.key, roster)?.clone())));
        let all = enrolled.chain(self.entries.iter().map(|(key, entry)| (*key, entry.bureau.clone())));
        let unknown = Vec::from_iter(all.filter(|(key, _)| !is_known(key)));
        for (key, (bureau, sum, marks)) in newest.filter(|it| it.turn > source).unwrap_or_default().entries {
            let entry = self.edit(key, &bureau);
            entry.change(&Change::Add(marks));
            (entry.has_gap, entry.sum) = (entry.has_gap || entry.sum != sum, sum);
        }
        for (key, bureau) in unknown {
            let entry = self.edit(key, &bureau);
            (entry.sum, entry.has_gap) = (None, true);
        }
    }
}
