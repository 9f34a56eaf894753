//! A restored shard's first work: it adopts, in order, the objects that continue its copy towards the witnessed tree.
//!
//! Several histories may have left objects at the same leaves, so it looks for the row that leads furthest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use alibi_base::Hash;
use alibi_directory::retention::Ledger;
use alibi_records::receipts::tree::{Frontier, Nodes};
use anyhow::Context;

use super::adopting::{Stray, bring, open, ordering};
use super::deleting::tombstone_for;
use super::sight::Sight;
use super::{Lead, outlining};
use crate::days::{Print, Span};
use crate::machine::{Adopting, Archival, Command, Log, Resuming, Whence};
use crate::store::{Found, Object, Outline, Segment, TILE_LEAVES, TILE_LEVEL, View};

/// Histories whose segments keep ending at the same leaves give ever more rows. So many are followed from each leaf.
const MOST_ROWS: usize = 256;
/// What is lost stays on record, so one failed read does not decide it.
const READS: usize = 2;

pub fn resume(lead: &impl Lead) -> anyhow::Result<()> {
    let Some(resuming) = lead.local(|log| log.resuming().cloned())? else { return Ok(()) };
    let lacking = || {
        let mut view = lead.view()?;
        anyhow::Ok(Vec::from_iter(resuming.lacking.iter().copied().filter(|span| !has(&mut view, span))))
    };
    let mut sight = None;
    if resuming.awaits_archive && (resuming.filed.is_none() || !lacking()?.is_empty()) {
        let archive = lead.archive().context("it was restored, and needs its archive.toml")?;
        take_back(lead, &resuming, sight.insert(Sight::of(archive, lead.key().folder)?))?;
    }
    let lacking = lacking()?;
    sight.filter(|_| !lacking.is_empty()).map(|sight| sight.has_held()).transpose()?;
    lead.order(Command::Resume(lacking), true)?;
    Ok(())
}

/// Whether the tree has every record of a span. That may have ended within a segment that went on.
pub fn has(view: &mut View, span: &Span) -> bool {
    let size = view.segments().last().map_or(0, Segment::end);
    let Some(print) = span.tree.filter(|print| (TILE_LEAVES..=size).contains(&print.size)) else { return false };
    let (first, mut tree) = (print.size - TILE_LEAVES, Frontier::default());
    let is_in_the_tree = view.segments().last().is_some_and(|last| print.size <= last.leaves.end);
    if is_in_the_tree && view.root(0..print.size).is_ok_and(|root| print == Print::new(print.size, root)) {
        return true;
    }
    for level in (TILE_LEVEL..u64::BITS).rev().filter(|level| first >> level & 1 == 1) {
        let Ok(peak) = view.perfect(tree.size(), level) else { return false };
        tree.push_subtree(level, peak, |_, _| ());
    }
    let ends_with = |tile: Hash| {
        let mut tree = tree.clone();
        tree.push_subtree(TILE_LEVEL, tile, |_, _| ());
        print == Print::new(tree.size(), tree.root())
    };
    match view.tile(first) {
        Ok(leaves) => (1..=leaves.len()).any(|count| ends_with(crate::store::tile_root(leaves[..count].into()))),
        Err(_) => view.perfect(first, TILE_LEVEL).is_ok_and(ends_with),
    }
}

/// One way to add a segment to the tree.
struct Step<'a> {
    start: u64,
    tiles: &'a [Hash],
    by: By<'a>,
}

enum By<'a> {
    /// The object at this place among the strays.
    Adopting(usize),
    Passing(&'a Outline),
}

/// By their first leaves. An object is tried before the word that it was deleted.
fn steps<'a>(strays: &'a [Stray], outlines: &'a [Outline], ledger: &Ledger) -> Vec<Step<'a>> {
    let in_place = |(place, stray): (usize, &'a Stray)| Step {
        start: stray.found.segment.leaves.start,
        tiles: &stray.tiles,
        by: By::Adopting(place),
    };
    let mut steps = Vec::from_iter(strays.iter().enumerate().map(in_place));
    let by_last_tile = BTreeMap::from_iter(strays.iter().enumerate().map(|(place, it)| (it.tiles.last(), place)));
    let mut met = BTreeSet::from_iter(steps.iter().map(|step| (step.start, step.tiles)));
    for outline @ Outline { segment, tiles, .. } in outlines {
        let object = by_last_tile.get(&tiles.last()).filter(|place| strays[**place].tiles == *tiles);
        let by =
            object.map(|place| By::Adopting(*place)).or(outline.is_pruned_by(ledger).then_some(By::Passing(outline)));
        let by = by.filter(|_| met.insert((segment.leaves.start, tiles)));
        steps.extend(by.map(|by| Step { start: segment.leaves.start, tiles, by }));
    }
    steps.sort_by_key(|step| step.start);
    steps
}

fn take_back(lead: &impl Lead, resuming: &Resuming, sight: &Sight) -> anyhow::Result<()> {
    let ((strays, outlines), files) = (read_strays(lead, sight)?, lead.files()?);
    let (own, ledger) = lead.local(|log| (log.open_segment().cloned(), log.ledger().clone()))?;
    let (own, steps) = (own.map(|segment| Found { files, segment }), steps(&strays, &outlines, &ledger));
    // Each way to end the open segment, with the tree that it gives.
    let mut starts = vec![(lead.local(|log| log.sealed_after([]))?, None)];
    let mut joints = BTreeMap::new();
    for (number, Step { start, tiles, by }) in steps.iter().enumerate() {
        let Some(found @ Found { segment: own, .. }) = own.as_ref().filter(|it| it.segment.leaves.start == *start)
        else {
            continue;
        };
        let whole = own.whole_tiles() as usize;
        match *by {
            By::Adopting(place) => {
                let stray = &strays[place];
                if is_start_of(own, &stray.found.segment) && stray.shared(lead)? == own.records() {
                    let within = (own.records() % TILE_LEAVES) as usize;
                    let joint =
                        if within == 0 { Vec::new() } else { stray.found.tile(whole as u64)?.split_off(within) };
                    let mut tree = lead.local(|log| log.sealed_after(joint.iter().copied()))?;
                    push(&mut tree, &tiles[own.records().div_ceil(TILE_LEAVES) as usize..]);
                    starts.push((tree, Some(number)));
                    joints.insert(number, joint);
                }
            }
            // Its last leaves cannot be compared, so none of them may be wanted.
            By::Passing(Outline { segment, .. }) => {
                if own.is_kin_of(segment)
                    && own.leaves.end < segment.leaves.end
                    && tiles.starts_with(&lead.view()?.whole_tiles(own)?)
                    && found.cover(&ledger, lead.shard()).map(|it| found.is_pruned(&it)).transpose()? == Some(true)
                {
                    let mut tree = lead.local(Log::whole_tiles)?;
                    push(&mut tree, &tiles[whole..]);
                    starts.push((tree, Some(number)));
                }
            }
        }
    }
    let mut row = BTreeSet::new();
    for number in best_row(&steps, starts, resuming) {
        let stray = match steps[number].by {
            By::Adopting(place) => (row.insert(place), &strays[place]).1,
            By::Passing(outline) => {
                lead.order(Command::Adopt(Adopting::Pass(outline.clone().into())), false)?;
                continue;
            }
        };
        match joints.remove(&number).zip(own.as_ref()) {
            Some((joint, own)) => {
                let staging = lead.local(Log::next_staging)?;
                let mut adoption = stray.adoption(own.segment.records(), Whence::Continued(staging, joint))?;
                adoption.attempts = &adoption.attempts - &own.attempts()?;
                bring(&stray.found, staging, adoption, ordering(lead))?;
            }
            None => _ = stray.adopt(lead)?,
        }
    }
    for (_, stray) in strays.iter().enumerate().filter(|(place, _)| !row.contains(place)) {
        let cover = stray.found.cover(&ledger, lead.shard());
        if cover.map(|cover| tombstone_for(&stray.found, &cover, &ledger)).transpose()?.flatten().is_none() {
            stray.adopt(lead)?;
        }
    }
    Ok(())
}

fn is_start_of(own: &Segment, found: &Segment) -> bool {
    (own.leaves.start, own.naming, own.origin) == (found.leaves.start, found.naming, found.origin)
        && own.leaves.end < found.leaves.end
        && own.files().iter().zip(found.files()).all(|((_, own), (_, found))| *own <= found)
}

/// The objects that go beyond the copy, by their first leaves, and then the one that was saved last first. With
/// them come the outlines that do, and any object that one of those has moved there.
fn read_strays(lead: &impl Lead, sight: &Sight) -> anyhow::Result<(Vec<Stray>, Vec<Outline>)> {
    if lead.local(|log| log.catalogue().is_none())? {
        lead.order(Command::Archive(Archival::begin(lead.key())), true)?;
    }
    let now = |log: &Log| {
        (
            log.catalogue().map(|it| it.hashes()),
            log.archive_keys_with(lead.kept_keys()),
            log.files().clone(),
            log.tree().size,
        )
    };
    let (known, keys, files, size) = lead.local(now)?;
    let (mut strays, outlines) = (Vec::new(), outlining::read(sight, &keys, size)?);
    let moved = BTreeSet::from_iter(outlines.iter().filter_map(|outline| outline.segment.origin));
    let is_beyond = |named: &Segment| named.leaves.end > size || moved.contains(&named.leaves.start);
    for object in sight.paths.iter().filter_map(|path| Object::of_path(path)) {
        let is_new = known.as_ref().is_none_or(|known| !known.contains(&object.hash));
        if is_new && object.contents.segment().is_some_and(is_beyond) {
            let read =
                |_| match open(&files, &sight.archive, &keys, &object).and_then(|it| Stray::read(it, object.hash)) {
                    Ok(stray) => Some(Ok(stray)),
                    Err(_) => sight.has_held().err().map(Err),
                };
            strays.extend((0..READS).find_map(read).transpose()?);
        }
    }
    strays.sort_by_key(|Stray { found: Found { segment, .. }, .. }| {
        (segment.leaves.start, Reverse((segment.stamp.time, segment.day, segment.leaves.end)))
    });
    Ok((strays, outlines))
}

fn push(tree: &mut Frontier, tiles: &[Hash]) {
    tiles.iter().for_each(|tile| tree.push_subtree(TILE_LEVEL, *tile, |_, _| ()));
}

/// The places in `steps` of the row that passes the furthest witnessed span. Beyond that, it has the latest objects.
fn best_row(steps: &[Step], starts: Vec<(Frontier, Option<usize>)>, resuming: &Resuming) -> Vec<usize> {
    let passes = |spans: &[Span], tree: &Frontier| {
        let is_it = |print: Print| print.size == tree.size() && print == Print::new(tree.size(), tree.root());
        if spans.iter().filter_map(|span| span.tree).any(is_it) { tree.size() } else { 0 }
    };
    // The last is tried first. Each has a tree, how far it has passed, how long its row is, and how that ends.
    let (sealed, continued) = starts.split_at(1);
    let starts = sealed.iter().chain(continued.iter().rev()).cloned();
    let mut ends = Vec::from_iter(starts.map(|(tree, last)| (tree, [0; 2], usize::from(last.is_some()), last)));
    let (mut row, mut best, mut followed) = (Vec::new(), None, BTreeMap::<u64, usize>::new());
    while let Some((tree, [filed, lost], length, last)) = ends.pop() {
        row.truncate(length.saturating_sub(1));
        row.extend(last);
        let passed = [
            filed.max(passes(resuming.filed.as_deref().unwrap_or_default(), &tree)),
            lost.max(passes(&resuming.lacking, &tree)),
        ];
        let from = |leaf| steps.partition_point(|step| step.start < leaf);
        let (next, rows) = (from(tree.size())..from(tree.size() + 1), followed.entry(tree.size()).or_default());
        *rows += 1;
        if next.is_empty() || *rows > MOST_ROWS && !passed.contains(&tree.size()) {
            if best.as_ref().is_none_or(|(best, _)| passed > *best) {
                best = Some((passed, row.clone()));
            }
            continue;
        }
        for place in next.rev() {
            let mut tree = tree.clone();
            push(&mut tree, steps[place].tiles);
            ends.push((tree, passed, length + 1, Some(place)));
        }
    }
    best.map(|(_, row)| row).unwrap_or_default()
}
