//! Giving a restored shard the archived receipts that it could not [take back](super::taking_back) under their own leaves.
//!
//! Another history has those leaves, so they are saved again under new ones, and their old day. That comes last, as if the
//! shard had just been sent them. They stay in the stores too, so each later restore must find that it has them.

use std::collections::BTreeSet;
use std::io;

use alibi_base::Hash;
use alibi_records::receipts::Day;

use super::lost::Lost;
use super::taking_back::{TakenBack, TakingBack};
use crate::machine::{Archival, Command, Log};
use crate::store::{Contents, Key, Naming, Object, Segment, Source, with_eve};
use crate::{Filter, Pruned};

/// The replicas hold all of it in memory as they start. The next restore goes on with the rest.
const MOST_BYTES: u64 = 256 << 20;

impl TakingBack<'_> {
    /// The copy must have carried out the operator's orders.
    pub fn save_again(&self, copy: &mut Log, taken: &mut TakenBack) -> io::Result<()> {
        let full = copy.stored_bytes() + MOST_BYTES;
        for object in std::mem::take(&mut taken.strays) {
            let Contents::Segment(named) = &object.contents else { continue };
            if copy.catalogue().is_some_and(|catalogue| catalogue.knows(&object)) {
                continue;
            }
            let is_whole = match (copy.stored_bytes() < full).then(|| self.lacking(copy, &object)).flatten() {
                Some(lost) => self.save_unpruned(copy, lost, taken)?,
                // The shard had only begun to archive it.
                None => copy.segments().iter().any(|own| (&own.leaves, own.day) == (&named.leaves, named.day)),
            };
            taken.left.extend((!is_whole).then_some(named.day));
        }
        Ok(())
    }

    /// Those of a stray's records that the copy has neither from before the two parted, nor from an earlier restore.
    fn lacking(&self, copy: &Log, stray: &Object) -> Option<Lost> {
        let open = |key: &Key| Source::of_stray(copy.files(), self.archive, *key, stray).ok();
        let mut keys = copy.catalogue().map(|catalogue| &catalogue.key).into_iter().chain(self.keys);
        let mut lost = Lost::read(keys.find_map(open)?, 0)?;
        let (Segment { leaves, day, naming, .. }, archive) = (lost.segment.clone(), Some(self.archive.clone()));
        let files = Source { archive, ..copy.source() };
        for own in copy.segments().iter().filter(|own| own.day == day && own.pruned.is_none()) {
            if [own.naming, naming].contains(&Naming::SavedAgain)
                || own.leaves.start < leaves.end && leaves.start < own.leaves.end
            {
                let had = BTreeSet::<Hash>::from_iter(Lost::read((files.clone(), own.clone()), 0)?.leaves());
                lost.retain(|_, record| !had.contains(&record.leaf()));
            }
        }
        Some(lost)
    }

    /// Returns whether that was all of them.
    fn save_unpruned(&self, copy: &mut Log, mut lost: Lost, taken: &mut TakenBack) -> io::Result<bool> {
        let (all, spared) = (lost.records(), self.spared(copy, lost.segment.day));
        let spared = Vec::from_iter(spared.iter().map(Filter::caseless_matcher));
        lost.retain(|context, _| spared.iter().any(|filter| filter.takes_session(&context.session)));
        if lost.records() > 0 {
            if let Some(open) = copy.open_segment() {
                taken.order(copy, Command::Archive(Archival::Seal(open.leaves.start)))?;
            }
            let (had, start) = (copy.segments().len(), copy.tree().size);
            lost.save(copy, &mut taken.commands)?;
            taken.order(copy, Command::Archive(Archival::SavedAgain(start)))?;
            taken.receipts += copy.segments()[had..].iter().map(|segment| segment.receipts).sum::<u64>();
        }
        Ok(lost.records() == all)
    }

    /// Filters for the receipts of this day that no prune has taken.
    fn spared(&self, copy: &Log, day: Day) -> Vec<Filter> {
        let own = copy.segments().iter().filter_map(|segment| segment.pruning(0));
        let pruned = Vec::from_iter(self.prunings.iter().map(|it| it.record.clone()).chain(own));
        if pruned.iter().all(|gone| gone.day < day) {
            return vec![Filter::default()];
        }
        let spared_it = |gone: &Pruned, hold: &Filter| gone.day != day || copy.has_spared(gone, hold);
        let holds = copy.holds().into_values().filter_map(|hold| hold.filter);
        holds.filter(|hold| with_eve(hold).takes_day(day) && pruned.iter().all(|gone| spared_it(gone, hold))).collect()
    }
}
