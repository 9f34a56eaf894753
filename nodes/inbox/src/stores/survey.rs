//! What all the stores have, and so what each lacks and what is lost.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use super::Stores;
use super::calls::Wait;
use super::stock::{Holding, Standing, Stock};
use crate::item::Name;
use crate::roll::Condition;

/// Time for an item that another inbox is writing to reach the slower stores.
const SETTLING: Duration = Duration::from_millis(250);

/// Each store's stock, in the stores' order, and the items whose copies were all [found](super::dates) older than a removal.
pub struct Survey(pub(super) Vec<io::Result<Stock>>, pub(super) BTreeSet<Name>);

/// What a store should be given.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Want {
    Copy(Name),
    NoteOfRemoval(Name),
    /// It has an older copy of what was removed.
    Removal(Name),
}

impl Stores {
    /// It writes nothing.
    pub(super) fn survey(&self) -> Survey {
        self.survey_of(&self.ask(Wait::TRIFLE, |_, member| member.probe()))
    }

    /// Lists the stores that have answered.
    fn survey_of<T>(&self, answers: &[io::Result<T>]) -> Survey {
        let failures =
            Vec::from_iter(answers.iter().map(|it| it.as_ref().err().map(|why| (why.kind(), why.to_string()))));
        let stocks = self.ask(Wait::READING, move |index, member| match failures[index].clone() {
            None => member.take_stock(),
            Some((kind, why)) => Err(io::Error::new(kind, why)),
        });
        Survey(stocks, BTreeSet::new())
    }

    /// A survey in which a blank store that takes no write is unread, since that is how a disk looks that is not mounted.
    pub(super) fn muster(&self) -> Survey {
        let mut survey = self.survey_of(&self.ask(Wait::TRIFLE, |_, member| member.find_mount().and(member.probe())));
        self.recall_mounts(|index| matches!(survey.standing(index), Some(Standing::Blank | Standing::Filling)));
        let blank = self.all().filter(|&index| survey.standing(index) == Some(Standing::Blank));
        for (index, trial) in self.start(blank, Wait::SPAN, |_, member| member.medium.try_writing()) {
            if let Err(error) = trial {
                let why = format!("it has nothing, and cannot be written; is its disk mounted? {error}");
                survey.0[index] = Err(io::Error::new(error.kind(), why));
            }
        }
        self.date_removals(survey, self.0.len())
    }

    /// Marks a store that has all that it lacked at a muster of every store. If a majority is read and has nothing, the inbox may be new.
    pub(super) fn mark_if_caught_up(&self, muster: &Survey, index: usize) -> io::Result<()> {
        let read = Vec::from_iter(muster.stocks().map(|stock| stock.standing));
        let is_new = read.len() > self.0.len() / 2 && !read.contains(&Standing::Marked) && muster.names().is_empty();
        let (wants, earned) = match muster.standing(index) {
            Some(standing) if standing.counted_before(&read) => (BTreeSet::new(), Standing::Marked),
            Some(Standing::Filling | Standing::Inherited | Standing::Blank | Standing::Founded)
                if muster.is_whole() =>
            {
                (muster.wants(index), Standing::Marked)
            }
            Some(Standing::Filling | Standing::Blank) if is_new => (BTreeSet::new(), Standing::Founded),
            _ => return Ok(()),
        };
        self.ask_one(index, Wait::WRITING, move |member| {
            let stock = member.take_stock()?;
            let is_met = |want: &Want| match want {
                Want::Copy(name) | Want::NoteOfRemoval(name) => stock.holding(name).accounts(),
                Want::Removal(name) => !stock.has_copy(name),
            };
            if stock.standing != Standing::Marked && wants.iter().all(is_met) {
                member.mark(&stock, earned)
            } else {
                Ok(())
            }
        })
    }

    /// Marks the stores that need no refill first, as those of a new inbox or of an earlier release do.
    pub fn mark_new(&self) {
        let marks = self.ask(Wait::TRIFLE, |_, member| member.read_mark());
        if marks.into_iter().flatten().any(|mark| mark != Some(Standing::Marked)) {
            let muster = self.muster();
            // Whatever fails is tried again at each refill.
            self.all().for_each(|index| drop(self.mark_if_caught_up(&muster, index)));
            self.all().for_each(|index| drop(self.note_mounts(index)));
        }
    }

    /// Looks at every store anew.
    pub fn examine(&self) -> (Survey, Vec<Condition>) {
        let (survey, trials) = std::thread::scope(|scope| {
            let trials = scope.spawn(|| self.time_writing());
            (self.muster(), trials.join().expect("it does not panic"))
        });
        let mut wants = Vec::from_iter(self.all().map(|index| survey.wants(index)));
        for (index, wants) in wants.iter_mut().enumerate() {
            let is_new = matches!(survey.standing(index), Some(Standing::Blank | Standing::Filling));
            // A new store does not count without its notes of removal either.
            wants.retain(|want| matches!(want, Want::Copy(_)) || is_new);
        }
        if wants.iter().any(|wants| !wants.is_empty()) {
            std::thread::sleep(SETTLING);
            let again = self.survey_of(&survey.0);
            if again.stocks().count() == survey.stocks().count() {
                wants.iter_mut().enumerate().for_each(|(index, wants)| {
                    let still = again.wants(index);
                    wants.retain(|want| still.contains(want));
                });
            }
        }
        let condition = |index: usize| match (&survey.0[index], &trials[index], wants[index].len()) {
            (Err(_), ..) => Condition::Unread,
            (_, Err(why), _) if why.kind() == io::ErrorKind::TimedOut => Condition::Slow,
            (_, Err(_), _) => Condition::Unwritable,
            (.., 0) => Condition::Whole,
            (.., lacking) => Condition::Lacks(lacking as u64),
        };
        for (member, trial) in self.0.iter().zip(&trials) {
            trial.as_ref().inspect_err(|error| tracing::warn!(store = member.label, %error, "cannot write")).ok();
        }
        // What is about to be reported must still be after a restart.
        self.note_flaws(&survey, self.all(), Wait::TRIFLE);
        let conditions = self.all().map(condition).collect();
        (survey, conditions)
    }
}

impl Survey {
    pub(super) fn stocks(&self) -> impl Iterator<Item = &Stock> {
        self.0.iter().flatten()
    }

    /// `None` if the store was not read.
    pub(super) fn standing(&self, index: usize) -> Option<Standing> {
        self.0[index].as_ref().ok().map(|stock| stock.standing)
    }

    fn is_whole(&self) -> bool {
        self.0.iter().all(Result::is_ok)
    }

    pub(super) fn names(&self) -> BTreeSet<&Name> {
        self.stocks().flat_map(|stock| stock.recorded.iter().chain(&stock.removed)).collect()
    }

    /// How many of the stores that were read hold the item so.
    pub(super) fn count(&self, name: &Name, holding: Holding) -> usize {
        self.stocks().filter(|stock| stock.holding(name) == holding).count()
    }

    pub fn accounts_for(&self, name: &Name) -> bool {
        self.stocks().any(|stock| stock.holding(name).accounts())
    }

    /// The items that it accounts for.
    pub fn items(&self) -> impl Iterator<Item = &Name> {
        self.names().into_iter().filter(|name| self.accounts_for(name))
    }

    pub(super) fn wants(&self, index: usize) -> BTreeSet<Want> {
        let Ok(own) = &self.0[index] else { return BTreeSet::new() };
        let mut wants = self.wants_despite_removal(index, |_| false);
        for name in self.removed_by_most(self.0.len()) {
            wants.remove(&Want::Copy(name.clone()));
            match own.holding(name) {
                Holding::Copy | Holding::Spoilt => _ = wants.insert(Want::Removal(name.clone())),
                Holding::Missing => _ = wants.insert(Want::NoteOfRemoval(name.clone())),
                Holding::Removed => {}
            }
        }
        wants
    }

    /// The items whose removal a majority of the first so many stores has carried out, or that is later than every copy.
    /// That outranks any copy.
    pub(super) fn removed_by_most(&self, stores: usize) -> BTreeSet<&Name> {
        let stocks = || self.0[..stores].iter().flatten();
        let is_it = |name: &&Name| stocks().filter(|it| it.holding(name) == Holding::Removed).count() > stores / 2;
        stocks().flat_map(|stock| &stock.removed).filter(is_it).chain(&self.1).collect()
    }

    /// What a store lacks, if it is to have the `wanted` items although it notes their removal.
    pub(super) fn wants_despite_removal(&self, index: usize, wanted: impl Fn(&Name) -> bool) -> BTreeSet<Want> {
        let Ok(own) = &self.0[index] else { return BTreeSet::new() };
        let want = |name: &Name| {
            let copy = || (self.count(name, Holding::Copy) > 0).then(|| Want::Copy(name.clone()));
            // A silent store may have the last copy.
            let is_removed = || self.is_whole() && self.count(name, Holding::Removed) > 0;
            match own.holding(name) {
                // A command that was killed may have given it the copy, and left its note.
                Holding::Copy => copy().filter(|_| own.removed.contains(name) && wanted(name)),
                _ if own.arriving.contains(name) => None,
                Holding::Removed => copy().filter(|_| wanted(name)),
                Holding::Spoilt | Holding::Missing => {
                    copy().or_else(|| is_removed().then(|| Want::NoteOfRemoval(name.clone())))
                }
            }
        };
        self.names().into_iter().filter_map(want).collect()
    }
}
