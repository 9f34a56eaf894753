//! What a shard can say of a hold, or of a prune that is about to be made.

use std::collections::BTreeSet;
use std::io;

use alibi_directory::retention::{Ledger, Place};
use alibi_records::receipts::{Day, SessionId};

use crate::store::{Cover, Dictionaries, Found, Naming, Segment, Source, with_eve};
use crate::{Filter, Loss};

/// The segments that are left from before that day, by the rule for those with no stamp.
pub fn older(segments: &[Segment], before: Day, today: Day) -> impl Iterator<Item = &Segment> {
    // A leader whose clock was set back gave new receipts an old day. No segment is older than one before it,
    // unless that one's day has not even come.
    let mut newest = Day(0);
    segments.iter().filter(move |segment| {
        newest = if segment.day <= today { newest.max(segment.day) } else { newest };
        let is_out_of_turn = segment.naming == Naming::SavedAgain || segment.origin.is_some();
        segment.pruned.is_none() && if is_out_of_turn { segment.day } else { segment.day.max(newest) } < before
    })
}

/// Those with no stamp that were filed under a day before that one, and are not so old.
pub fn misdated(segments: &[Segment], before: Day, today: Day) -> BTreeSet<Place> {
    let unstamped = segments.iter().filter(|it| it.stamp.time == 0 && it.pruned.is_none() && it.day < before);
    &BTreeSet::from_iter(unstamped.map(Segment::place)) - &older(segments, before, today).map(Segment::place).collect()
}

/// What a prune before that day has left of earlier ones, although no hold keeps it: each day, with the latest under
/// which the shard had filed by then. One of those two dates was wrong.
pub fn outlasting(segments: &[Segment], before: Day, date: Day, cut: u64) -> BTreeSet<(Day, Day)> {
    let is_left = |it: &&Segment| it.pruned.is_none() && it.day < before && it.stamp.time < cut;
    let left = segments.iter().filter(is_left).map(|it| (it.day, it.day_by(date)));
    left.filter(|(_, counted)| *counted >= before).collect()
}

/// Those of the holds that take no session of the segment, but for any that is `pruned`.
pub fn foreign_to(
    files: &Source,
    segment: &Segment,
    pruned: Option<&Cover>,
    mut holds: Vec<Filter>,
) -> io::Result<Vec<Filter>> {
    let dictionary = Dictionaries::default().get(files, segment)?;
    holds.retain(|hold| {
        let hold = hold.caseless_matcher();
        !dictionary.sessions().any(|it| hold.takes_session(it) && pruned.is_none_or(|cover| !cover.is_pruned(it)))
    });
    Ok(holds)
}

/// Those of the holds that take no session that is left in any segment. One that cannot be read matters only if any are left.
pub fn idle(
    files: &Source,
    segments: &[Segment],
    (ledger, shard): (&Ledger, u16),
    mut holds: Vec<Filter>,
) -> io::Result<Vec<Filter>> {
    let mut unread = None;
    // The newest are on the disk.
    for segment in segments.iter().rev().filter(|segment| segment.pruned.is_none()) {
        let is_of_the_day = |hold: &Filter| with_eve(hold).takes_day(segment.day);
        let of_the_day = Vec::from_iter(holds.iter().filter(|hold| is_of_the_day(hold)).cloned());
        if of_the_day.is_empty() || unread.is_some() && files.is_away(&segment.runs_file()) {
            continue;
        }
        let found = Found { files: files.clone(), segment: segment.clone() };
        match foreign_to(files, segment, found.cover(ledger, shard).as_ref(), of_the_day) {
            Ok(foreign) => holds = holds.into_iter().filter(|hold| !is_of_the_day(hold)).chain(foreign).collect(),
            Err(why) => unread = Some(why),
        }
    }
    unread.filter(|_| !holds.is_empty()).map_or(Ok(holds), Err)
}

/// The sessions that a hold takes within its dates. `None` if some of those days are lost, or cannot be read.
pub fn held(files: &Source, segments: &[Segment], losses: &[Loss], hold: &Filter) -> Option<BTreeSet<SessionId>> {
    let is_whole = !losses.iter().any(|loss| loss.touches(hold));
    is_whole.then(|| sessions(files, segments, hold, |day| hold.takes_day(day)).ok()).flatten()
}

/// Those of a hold's named sessions that may have a record before that day, and outside the hold's dates.
pub fn followed(
    files: &Source,
    segments: &[Segment],
    losses: &[Loss],
    hold: &Filter,
    before: Day,
) -> BTreeSet<SessionId> {
    let is_outside = |day: Day| day < before && !hold.takes_day(day);
    let last = Day(before.0.saturating_sub(1));
    let is_whole =
        !losses.iter().any(|loss| (loss.from.unwrap_or_default().0..=loss.to.min(last).0).map(Day).any(is_outside));
    let only = Filter { sessions: hold.sessions.clone(), ..Filter::default() };
    let found = is_whole.then(|| sessions(files, segments, &only, is_outside).ok()).flatten();
    found.or(only.sessions).unwrap_or_default()
}

/// The sessions that a filter takes in any letter case, in those segments that are `chosen` by their days.
fn sessions(
    files: &Source,
    segments: &[Segment],
    filter: &Filter,
    chosen: impl Fn(Day) -> bool,
) -> io::Result<BTreeSet<SessionId>> {
    let (filter, mut sessions) = (filter.caseless_matcher(), BTreeSet::new());
    for segment in segments.iter().filter(|segment| segment.pruned.is_none() && chosen(segment.day)) {
        let dictionary = Dictionaries::default().get(files, segment)?;
        sessions.extend(dictionary.sessions().filter(|it| filter.takes_session(it)).map(|session| session.id()));
    }
    Ok(sessions)
}
