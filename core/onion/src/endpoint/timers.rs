//! The circuits' timers. Every turn asks for the soonest, and few need more, so that one lies outside the tree.

use std::collections::BTreeSet;

use alibi_base::Stamp;

use super::Handle;

#[derive(Default)]
pub struct Timers {
    all: BTreeSet<(Stamp, Handle)>,
    soonest: Option<Stamp>,
}

impl Timers {
    pub fn insert(&mut self, due: Stamp, circuit: Handle) {
        self.all.insert((due, circuit));
        self.soonest = Some(self.soonest.map_or(due, |soonest| soonest.min(due)));
    }

    pub fn remove(&mut self, due: Stamp, circuit: Handle) {
        self.all.remove(&(due, circuit));
        if self.soonest >= Some(due) {
            self.soonest = self.all.first().map(|(due, _)| *due);
        }
    }

    pub fn soonest(&self) -> Option<Stamp> {
        self.soonest
    }

    pub fn due(&self, now: Stamp) -> impl Iterator<Item = Handle> {
        let all = self.soonest.filter(|soonest| *soonest <= now).into_iter().flat_map(|_| &self.all);
        all.take_while(move |(due, _)| *due <= now).map(|(_, circuit)| *circuit)
    }
}
