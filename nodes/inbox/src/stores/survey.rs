//! What all the stores have, and so what each lacks and what is lost.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::Duration;

use super::member::Stock;
use super::{PATIENCE, Stores};
use crate::item::Name;
use crate::roll::Condition;

/// For a store that answers to list all that it has.
const LISTING: Duration = Duration::from_secs(600);
/// Time for an item that another inbox is writing to reach the slower stores.
const SETTLING: Duration = Duration::from_millis(250);

/// Each store's stock, in the stores' order.
pub struct Survey(pub(super) Vec<io::Result<Stock>>);

/// What a store should be given.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Want {
    Copy(Name),
    WordThatItWasTaken(Name),
}

impl Stores {
    pub(super) fn survey(&self) -> Survey {
        self.survey_of(self.ask(PATIENCE, |_, member| member.is_desk()))
    }

    /// Lists the stores that have said whether they are desks.
    fn survey_of(&self, desks: Vec<io::Result<bool>>) -> Survey {
        Survey(self.ask(LISTING, move |index, member| match &desks[index] {
            Ok(is_desk) => member.take_stock(*is_desk),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }))
    }

    /// Looks at every store anew.
    pub fn examine(&self) -> (Survey, Vec<Condition>) {
        let (survey, trials) = std::thread::scope(|scope| {
            let trials = scope.spawn(|| self.ask(PATIENCE, |_, member| member.medium.try_writing()));
            (self.survey(), trials.join().expect("it does not panic"))
        });
        let mut wants = Vec::from_iter((0..self.0.len()).map(|index| survey.wants(index)));
        wants.iter_mut().for_each(|wants| wants.retain(|want| matches!(want, Want::Copy(_))));
        if wants.iter().any(|wants| !wants.is_empty()) {
            std::thread::sleep(SETTLING);
            let desks = survey.0.iter().map(|it| it.as_ref().map(|it| it.is_desk).or(Err(ErrorKind::TimedOut.into())));
            let again = self.survey_of(desks.collect());
            if again.stocks().count() == survey.stocks().count() {
                wants.iter_mut().enumerate().for_each(|(index, wants)| {
                    let still = again.wants(index);
                    wants.retain(|want| still.contains(want));
                });
            }
        }
        let condition = |index: usize| match (&survey.0[index], &trials[index], wants[index].len()) {
            (Err(_), ..) => Condition::Unread,
            (_, Err(_), _) => Condition::Unwritable,
            (.., 0) => Condition::Whole,
            (.., lacking) => Condition::Lacks(lacking as u64),
        };
        for (member, trial) in self.0.iter().zip(&trials) {
            trial.as_ref().inspect_err(|error| tracing::warn!(store = member.label, %error, "cannot write")).ok();
        }
        let conditions = (0..self.0.len()).map(condition).collect();
        (survey, conditions)
    }
}

impl Survey {
    pub(super) fn stocks(&self) -> impl Iterator<Item = &Stock> {
        self.0.iter().flatten()
    }

    pub(super) fn names(&self) -> BTreeSet<&Name> {
        self.stocks().flat_map(|stock| stock.recorded.iter().chain(&stock.taken)).collect()
    }

    pub fn accounts_for(&self, name: &Name) -> bool {
        self.stocks().any(|stock| stock.accounts_for(name))
    }

    /// The items that it accounts for.
    pub fn items(&self) -> impl Iterator<Item = &Name> {
        self.names().into_iter().filter(|name| self.accounts_for(name))
    }

    pub(super) fn wants(&self, index: usize) -> BTreeSet<Want> {
        let Ok(own) = &self.0[index] else { return BTreeSet::new() };
        // A silent store may have the last copy.
        let all_answered = self.0.iter().all(Result::is_ok);
        let want = |name: &Name| {
            if own.has_copy(name) || own.shows_taken(name) || own.arriving.contains(name) {
                None
            } else if self.stocks().any(|stock| stock.has_copy(name)) {
                Some(Want::Copy(name.clone()))
            } else {
                let is_taken = all_answered && self.stocks().any(|stock| stock.shows_taken(name));
                is_taken.then(|| Want::WordThatItWasTaken(name.clone()))
            }
        };
        self.names().into_iter().filter_map(want).collect()
    }
}
