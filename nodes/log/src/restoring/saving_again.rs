//! Giving a restored shard the receipts that it cannot have under their own leaves.
//!
//! Another history has those leaves, or the rest of their segment was pruned. So they are saved again under new ones, and
//! their old day. That comes last, as if the shard had just been sent them. They stay in the stores too, so each later
//! restore must find that it has them.

use std::collections::BTreeSet;
use std::io;

use alibi_base::Hash;
use alibi_records::receipts::Day;

use super::lost::Lost;
use super::order;
use super::taking_back::{TakenBack, TakingBack};
use crate::machine::{Archival, Command, Log};
use crate::store::{Contents, Key, Naming, Object, ObjectId, Packer, Segment, Source, with_eve};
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

    /// Those of a stray's records that the copy lacks.
    fn lacking(&self, copy: &Log, stray: &Object) -> Option<Lost> {
        let open = |key: &Key| Some((*key, Source::of_stray(copy.files(), self.archive, *key, stray).ok()?));
        let mut keys = copy.catalogue().map(|catalogue| &catalogue.key).into_iter().chain(self.keys);
        let (key, (files, segment)) = keys.find_map(open)?;
        // A copy from before the archive began has most of it, which need not be fetched.
        let own = Packer::new(copy.files(), Contents::Segment(segment.clone()), &key);
        if own.is_ok_and(|own| own.keyed.object.hash == stray.hash) {
            return Some(Lost::default());
        }
        let lost = Lost::read((files, segment), 0)?;
        without(lost, &Source { archive: Some(self.archive.clone()), ..copy.source() }, copy.segments())
    }

    /// Returns whether that was all of them.
    fn save_unpruned(&self, copy: &mut Log, mut lost: Lost, taken: &mut TakenBack) -> io::Result<bool> {
        let (all, spared) = (lost.records(), self.spared(copy, &lost.segment, taken.pruned_before));
        let spared = Vec::from_iter(spared.iter().map(Filter::caseless_matcher));
        lost.retain(|context, _| spared.iter().any(|filter| filter.takes_session(&context.session)));
        taken.receipts += append(copy, &lost, &mut taken.commands)?;
        Ok(lost.records() == all)
    }

    /// Filters for the receipts of a stray that no prune has taken. In doubt, a hold stood before the prune.
    fn spared(&self, copy: &Log, stray: &Segment, pruned_before: Option<Day>) -> Vec<Filter> {
        let (day, own) = (stray.day, copy.segments().iter().filter_map(|segment| segment.pruning(0)));
        let pruned = Vec::from_iter(self.prunings.iter().map(|it| it.record.clone()).chain(own));
        let is_named = |gone: &Pruned| (gone.day, gone.leaves.start) == (day, stray.leaves.start);
        let prune = self.prunes.last_after(day);
        let is_unpruned = match prune {
            Some(prune) => prune.has_kept(stray) && !pruned.iter().any(is_named),
            // A prune that was cut short, or given by release 0.7 or from another folder, has left only these signs.
            None => pruned_before <= Some(day) && pruned.iter().all(|gone| gone.day < day),
        };
        if is_unpruned {
            return vec![Filter::default()];
        }
        let spared_it = |gone: &Pruned, hold: &Filter| gone.day != day || !copy.has_pruned_without(gone, hold);
        let holds = copy.standing_holds().into_iter().chain(prune.into_iter().flat_map(|it| it.holds.clone()));
        holds.filter(|hold| with_eve(hold).takes_day(day) && pruned.iter().all(|gone| spared_it(gone, hold))).collect()
    }
}

/// Repeats a pruning that saw only the copy's first `shared` leaves, and saves the rest of that segment again.
///
/// One that cannot be read stays whole.
pub(super) fn prune_shared_part(
    copy: &mut Log,
    files: &Source,
    gone: &Pruned,
    shared: u64,
    done: &mut Vec<Command>,
) -> io::Result<()> {
    let mut others = copy.segments().to_vec();
    let segment = copy.still_has(gone).map(|number| others.remove(number));
    let segment = segment.filter(|segment| segment.leaves.start < shared && segment.naming.is_by_row());
    let rest = segment.and_then(|segment| without(Lost::read((files.clone(), segment), shared)?, files, &others));
    let Some(rest) = rest else { return Ok(()) };
    let id = ObjectId::Segment(gone.leaves.start);
    let archived = copy.catalogue().and_then(|catalogue| Some(catalogue.entries.get(&id)?.object.hash));
    order(copy, Command::PruneAgain(gone.clone()), done)?;
    archived.into_iter().try_for_each(|hash| order(copy, Command::Archive(Archival::LetStray(hash)), done))?;
    append(copy, &rest, done).map(drop)
}

/// Takes out the records that these segments have from before their histories parted, or from an earlier restore.
fn without(mut lost: Lost, files: &Source, segments: &[Segment]) -> Option<Lost> {
    let Segment { leaves, day, naming, .. } = lost.segment.clone();
    for own in segments.iter().filter(|own| own.day == day && own.pruned.is_none()) {
        let overlaps = own.leaves.start < leaves.end && leaves.start < own.leaves.end;
        if overlaps || [own.naming, naming].contains(&Naming::SavedAgain) {
            let had = BTreeSet::<Hash>::from_iter(Lost::read((files.clone(), own.clone()), 0)?.leaves());
            lost.retain(|_, record| !had.contains(&record.leaf()));
        }
    }
    Some(lost)
}

/// Gives the records segments of their own, and returns how many receipts those have.
fn append(copy: &mut Log, lost: &Lost, done: &mut Vec<Command>) -> io::Result<u64> {
    let had = copy.segments().len();
    if lost.records() > 0 {
        if let Some(open) = copy.open_segment() {
            order(copy, Command::Archive(Archival::Seal(open.leaves.start)), done)?;
        }
        let start = copy.tree().size;
        lost.save(copy, done)?;
        order(copy, Command::Archive(Archival::SavedAgain(start)), done)?;
    }
    Ok(copy.segments()[had..].iter().map(|segment| segment.receipts).sum())
}
