//! Giving a copy the segments that its shard went on to archive.
//!
//! Each keeps its leaves, so a pruning names what it always did. Up to the first gap that gives the tree which the shard
//! had, and the witnesses' spans show which days are whole, as they do for any copy.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use alibi_records::receipts::Day;

use super::histories::{Found, chosen, witnessed_row};
use super::lost::Lost;
use crate::archiving::COPIES;
use crate::days::Span;
use crate::keeping::may_be_held;
use crate::machine::{Archival, Command, Log};
use crate::store::{Archive, Contents, Key, Object, Segment, Source};
use crate::{Filter, Prunes, Pruning};

/// The replicas hold all that they are brought in memory as they start.
pub const BROUGHT_BYTES: u64 = 1 << 30;
const BYTES_A_COMMAND: u64 = 4 << 20;

#[derive(Default)]
pub struct TakenBack {
    pub(crate) commands: Vec<Command>,
    pub receipts: u64,
    /// Whether some store has shown anything of this shard.
    pub saw_a_store: bool,
    /// The stores that could not be listed.
    pub unlisted: Vec<String>,
    /// The day of each segment of which something is left in the stores.
    pub left: Vec<Day>,
    /// The stores' other segments, which may have to be [saved again](super::saving_again).
    pub(super) strays: Vec<Object>,
    /// How far the copy knew them to be pruned, which it forgets as it is restored.
    pub(super) pruned_before: Option<Day>,
    /// From the copy's last day to the last that was taken.
    days: Option<(Day, Day)>,
    /// The leaf at which the last gap ends.
    unbroken_from: u64,
}

/// Where a shard's later segments are, and what is known of them.
pub struct TakingBack<'a> {
    pub archive: &'a Arc<Archive>,
    /// So many of its first stores are the shard's own.
    pub live: usize,
    /// Those with which the shard may have begun its archive, if the copy is from before that.
    pub keys: &'a [Key],
    /// The shard's own. Nothing that they name is taken.
    pub prunings: &'a [&'a Pruning],
    /// The same, by their days.
    pub prunes: &'a Prunes,
    /// Those that stand after the restore.
    pub holds: &'a [Filter],
    /// The spans of the tree that the witnesses last saw.
    pub filed: &'a [Span],
    /// How much of it the replicas get on their own disks. The rest stays where it lies.
    pub brought_bytes: u64,
}

impl TakingBack<'_> {
    pub fn give_to(&self, copy: &mut Log) -> io::Result<TakenBack> {
        let pruned_before = copy.catalogue().and_then(|catalogue| catalogue.strays_pruned_before);
        let mut taken = TakenBack { pruned_before, ..TakenBack::default() };
        let Some((key, mut found)) = self.read(copy, &mut taken) else { return Ok(taken) };
        found.sort_by_key(Found::rank);
        let row = witnessed_row(copy, &found, self.filed);
        let whole_until = row.last().map(|&last| found[last].segment.day);
        let chosen = chosen(copy, &found, &row);
        // What too few stores have comes first, and then the newest, whose copies may not have settled.
        let (mut brought, mut bytes) = (Vec::from_iter(chosen.iter().rev().copied()), 0);
        brought.sort_by_key(|&place| found[place].stores >= COPIES);
        brought.retain(|&place| {
            bytes += found[place].segment.bytes();
            bytes <= self.brought_bytes
        });
        let (brought, mut newest_unwitnessed) = (BTreeSet::from_iter(brought), Day(0));
        for (place, found) in found.into_iter().enumerate().filter(|(place, _)| chosen.contains(place)) {
            if !row.contains(&place) && self.is_pruned(copy, &found, key) {
                continue;
            }
            if let (Ok(adoption), true) = (&found.whole, brought.contains(&place) && found.fits(copy)) {
                let archived = Source::of_stray(copy.files(), self.archive, key, &adoption.object)?;
                taken.bring(copy, archived)?;
            }
            let (had, Segment { day, naming, .. }) = (copy.segments().len(), found.segment.clone());
            let is_unwitnessed = !self.filed.is_empty() && !row.contains(&place);
            newest_unwitnessed = if is_unwitnessed { newest_unwitnessed.max(day) } else { newest_unwitnessed };
            // The later days before it are another history's, so they do not show that a clock was set back.
            let keeps_its_day =
                is_unwitnessed && day == newest_unwitnessed && found.whole.is_ok() && naming.is_by_row();
            taken.take(copy, found, key)?;
            if let Some(start) = copy.segments().get(had).map(|segment| segment.leaves.start)
                && keeps_its_day
                && copy.segments().iter().any(|earlier| earlier.day > day)
                && taken.has_another_history(copy, start, day)
            {
                taken.order(copy, Command::Archive(Archival::SavedAgain(start)))?;
            }
        }
        // A restore doubts the days from that of its last segment on, which may be of an older history.
        if let Some(Day(day)) = whole_until.filter(|day| copy.segments().last().is_some_and(|last| last.day < *day)) {
            taken.order(copy, Command::Date(Day(day.saturating_add(1))))?;
        }
        Ok(taken)
    }

    /// Whether it was a stray at a prune of its day, so that only what is held of it may be saved again.
    ///
    /// Behind a later day, it may be misdated instead. And a hold with dates may need more than the receipts that it names.
    fn is_pruned(&self, copy: &Log, found: &Found, key: Key) -> bool {
        let (Ok(adoption), Some(prune)) = (&found.whole, self.prunes.last_after(found.segment.day)) else {
            return false;
        };
        let holds = prune.holds.iter().chain(self.holds);
        let dated = Vec::from_iter(holds.filter(|hold| hold.from.or(hold.to).is_some()).cloned());
        let is_unheld = |(files, segment)| !may_be_held(&files, &segment, &dated);
        !prune.has_kept(&found.segment)
            && copy.segments().iter().all(|earlier| earlier.day < prune.before)
            && Source::of_stray(copy.files(), self.archive, key, &adoption.object).is_ok_and(is_unheld)
    }

    /// Reads through every segment that goes beyond the copy, and returns the key that opens the latest.
    fn read(&self, copy: &Log, taken: &mut TakenBack) -> Option<(Key, Vec<Found>)> {
        let keys = copy.catalogue().map_or(self.keys, |catalogue| std::slice::from_ref(&catalogue.key));
        let (archive, folder) = (self.archive, keys.first()?.folder);
        let stocks = archive.at_each(&Vec::from_iter(0..archive.stores.len()), |store, _| archive.stock(store, folder));
        taken.saw_a_store = stocks[..self.live].iter().flatten().any(|stock| !stock.is_empty());
        let unlisted = archive.stores.iter().zip(&stocks).filter(|(_, stock)| stock.is_err());
        taken.unlisted = unlisted.map(|(store, _)| store.label.clone()).collect();
        let pruned = self.prunings.iter().map(|it| ((it.record.day, it.record.leaves.start), it.forked));
        let (pruned, mut named, mut found) = (BTreeMap::from_iter(pruned), BTreeMap::new(), Vec::new());
        for object in stocks.iter().flatten().flatten().filter_map(|(path, _)| Object::of_path(path)) {
            if let Contents::Segment(Segment { leaves, day, .. }) = &object.contents {
                named.insert((*day, leaves.start, leaves.end, object.hash), object);
            }
        }
        // After a fork, a pruning may have been of another segment with that day and leaf.
        let unpruned = named.iter().filter(|((day, start, ..), _)| pruned.get(&(*day, *start)) != Some(&false));
        taken.strays = unpruned.map(|(_, object)| object.clone()).collect();
        named.retain(|(_, _, end, _), _| *end > copy.tree().size);
        let open = |key, object| Source::of_stray(copy.files(), archive, key, object).ok();
        let opener = |object| keys.iter().copied().find(|key| open(*key, object).is_some());
        let key = named.values().rev().find_map(opener).unwrap_or(keys[0]);
        for (&(day, start, ..), object) in &named {
            if !pruned.contains_key(&(day, start))
                && let Some(lost) = open(key, object).and_then(|it| Lost::read(it, copy.tree().size))
            {
                let (path, stocks) = (object.path(), stocks[..self.live].iter().flatten());
                let stores = stocks.filter(|stock| stock.contains_key(&path)).count();
                found.push(Found::new(lost, object, copy.tree().size, stores));
            }
        }
        Some((key, found))
    }
}

impl TakenBack {
    /// The days that may not be whole, if the witnesses' `spans` end too early to show that.
    pub(crate) fn doubt(&self, spans: &[Span]) -> Option<Span> {
        let is_shown = spans.iter().filter_map(|span| span.tree).any(|tree| tree.size > self.unbroken_from);
        self.days.filter(|_| !is_shown).map(|(first, last)| Span { first, last, tree: None })
    }

    /// Whether the stores have a segment that the copy has not, and after which one of that leaf and day may have come.
    fn has_another_history(&self, copy: &Log, start: u64, day: Day) -> bool {
        let own = BTreeSet::from_iter(copy.segments().iter().map(|it| (it.leaves.start, it.day)));
        let is_other =
            |it: &Segment| it.leaves.start < start && it.day <= day && !own.contains(&(it.leaves.start, it.day));
        self.strays.iter().any(|stray| matches!(&stray.contents, Contents::Segment(it) if is_other(it)))
    }

    fn bring(&mut self, copy: &mut Log, (files, segment): (Source, Segment)) -> io::Result<()> {
        for (name, len) in segment.files() {
            for offset in (0..len).step_by(BYTES_A_COMMAND as usize) {
                let bytes = files.read(&name, offset, BYTES_A_COMMAND.min(len - offset) as usize)?;
                self.order(copy, Command::Archive(Archival::Bring(name.clone(), bytes.into())))?;
            }
        }
        Ok(())
    }

    fn take(&mut self, copy: &mut Log, found: Found, key: Key) -> io::Result<()> {
        let (last, fits) = (copy.segments().last().cloned().unwrap_or_default(), found.fits(copy));
        let Found { segment: Segment { leaves, day, .. }, receipts, whole, .. } = found;
        match whole {
            _ if !fits => return Ok(()),
            Err(rest) => rest.save(copy, &mut self.commands)?,
            Ok(adoption) => {
                self.strays.retain(|stray| stray.hash != adoption.object.hash);
                if copy.catalogue().is_none() {
                    self.order(copy, Command::Archive(Archival::begin(key)))?;
                }
                self.order(copy, Command::Archive(Archival::Adopt(adoption.into())))?;
            }
        }
        self.receipts += receipts;
        self.unbroken_from = if leaves.start > last.end() { leaves.start } else { self.unbroken_from };
        let (first, last) = self.days.unwrap_or((last.day, last.day));
        self.days = Some((first.min(day), last.max(day)));
        Ok(())
    }

    fn order(&mut self, copy: &mut Log, command: Command) -> io::Result<()> {
        super::order(copy, command, &mut self.commands)
    }
}
