//! The losses that the stores' own records show. They count whether or not any endpoint's roll names them.

use std::collections::BTreeSet;
use std::io;

use super::calls::Wait;
use super::{Member, Stores, Survey};
use crate::item::Name;

const AT_ONCE: usize = 64;

impl Stores {
    /// The items that a store has recorded, for which none accounts, and whose loss has not been accepted.
    pub fn losses(&self, survey: &Survey) -> BTreeSet<Name> {
        let lost = survey.names().into_iter().filter(|name| !survey.accounts_for(name));
        self.unless_any(survey, lost.cloned().collect(), Member::has_given_up)
    }

    /// Notes that their loss is accepted.
    pub fn give_up(&self, survey: &Survey, losses: BTreeSet<Name>) -> io::Result<()> {
        match self.unless_any(survey, losses, |member, name| member.give_up(name).is_ok()).first() {
            Some(name) => Err(io::Error::other(format!("no store can note that the loss of {name} is accepted"))),
            None => Ok(()),
        }
    }

    /// Puts each item to every store that has its record, and returns those to which none said yes.
    fn unless_any(&self, survey: &Survey, names: BTreeSet<Name>, ask: fn(&Member, &Name) -> bool) -> BTreeSet<Name> {
        let mut rest = names.clone();
        for index in self.all() {
            let recorded = survey.0[index].iter().flat_map(|stock| stock.recorded.intersection(&names));
            for some in Vec::from_iter(recorded.cloned()).chunks(AT_ONCE).map(<[_]>::to_vec) {
                let sift =
                    move |member: &Member| Ok(Vec::from_iter(some.iter().filter(|name| ask(member, name)).cloned()));
                let Ok(agreed) = self.ask_one(index, Wait::WRITING, sift) else { break };
                agreed.iter().for_each(|name| _ = rest.remove(name));
            }
        }
        rest
    }
}
