//! Finding one store under two names, such as two mounts or two endpoints, which would count twice in a majority.

use std::io;

use alibi_base::BadInput;

use super::{OWN, Stores, Wait};

impl Stores {
    /// Leaves a file in each store, and looks for it through the others. As in the list, only the inbox's own folder may
    /// come again. A store that does not answer now is taken for what it is listed as.
    pub fn without_aliases(self) -> Result<Self, BadInput> {
        let (run, all) = (rand::random::<u64>(), self.0.len());
        let path = move |index: usize| format!("trial-{run:016x}-{index}");
        let each = |stores: Vec<usize>, work: fn(&super::Member, &str) -> io::Result<()>| {
            let outcomes = self.start(stores, Wait::TRIFLE, move |index, member| work(member, &path(index)));
            Vec::from_iter(outcomes.filter_map(|(index, done)| done.ok().map(|()| index)))
        };
        let written = each(self.all().filter(|_| all > 1).collect(), |member, path| member.medium.write(path, b""));
        let firsts = self.start(written.clone(), Wait::SPAN, move |index, member| {
            Ok((0..index).find(|&earlier| matches!(member.medium.has_note(&path(earlier)), Ok(true))))
        });
        let aliases = Vec::from_iter(firsts.filter_map(|(index, first)| Some((index, first.ok()??))));
        each(written, |member, path| member.medium.remove(path));
        if let Some(&(index, first)) = aliases.iter().find(|(_, first)| *first != OWN) {
            return Err(BadInput(format!(
                "{} and {} are one store, named twice",
                self.0[first].label, self.0[index].label
            )));
        }
        let is_first = |index: &usize| aliases.iter().all(|(alias, _)| alias != index);
        Ok(Self(self.all().filter(is_first).map(|index| self.0[index].clone()).collect()))
    }
}
