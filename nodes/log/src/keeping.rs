//! Which segments may be pruned, and which the holds keep.

use std::collections::BTreeSet;
use std::io;

use alibi_records::receipts::{Day, SessionId};

use crate::Filter;
use crate::calls::Doomed;
use crate::store::{Dictionaries, Naming, Segment, Source, with_eve};

/// The segments that are left from before that day.
pub fn older(segments: &[Segment], before: Day, today: Day) -> impl Iterator<Item = &Segment> {
    // A leader whose clock was set back gave new receipts an old day. No segment is older than one before it,
    // unless that one's day has not even come.
    let mut newest = Day(0);
    segments.iter().filter(move |segment| {
        newest = if segment.day <= today { newest.max(segment.day) } else { newest };
        let day = if segment.naming == Naming::SavedAgain { segment.day } else { segment.day.max(newest) };
        segment.pruned.is_none() && day < before
    })
}

/// Those of the `candidates` that have no held receipt, and nothing that an audit of a hold's dates needs.
///
/// That audit starts a day early, fails if any segment of those days is gone, and follows its sessions beyond them.
/// It also fails for a label in another case, so those are kept too.
pub fn unheld<'a>(
    files: &Source,
    segments: &[Segment],
    holds: &[Filter],
    candidates: impl Iterator<Item = &'a Segment>,
) -> io::Result<Vec<&'a Segment>> {
    let widened = Vec::from_iter(holds.iter().map(with_eve));
    let on = |day| widened.iter().filter(move |hold| hold.takes_day(day));
    let candidates = Vec::from_iter(candidates.filter(|it| !on(it.day).any(|hold| hold.to.is_some())));
    if holds.is_empty() || candidates.is_empty() {
        return Ok(candidates);
    }
    let (lost, rest): (Vec<_>, Vec<_>) = segments.iter().cloned().partition(|it| files.is_lost(&it.runs_file()));
    let followed = followed(files, &rest, holds)?;
    // A lost one may have had any session of a hold that covers its day.
    let unbounded = Vec::from_iter(widened.iter().filter(|hold| lost.iter().any(|it| hold.takes_day(it.day))));
    let mut unheld = Vec::new();
    // A lost one may be held, and may yet be found. Waiting to read it could stop all pruning for ever.
    for segment in candidates.into_iter().filter(|segment| !files.is_lost(&segment.runs_file())) {
        let of_the_day = Vec::from_iter(on(segment.day).chain(unbounded.iter().copied()).map(Filter::caseless_matcher));
        let is_held = |session| of_the_day.iter().any(|hold| hold.takes_session(session));
        let dictionary = Dictionaries::default().get(files, segment)?;
        if !dictionary.sessions().any(|session| is_held(session) || followed.contains(&session.id())) {
            unheld.push(segment);
        }
    }
    Ok(unheld)
}

/// Whether [`unheld`] could keep a segment that a restore has parted from its log, whatever that log's other segments held.
///
/// Any session that a hold takes may have been followed from its dates, in a segment that is lost or in another shard.
pub fn may_be_held(files: &Source, segment: &Segment, holds: &[Filter]) -> bool {
    let undated = holds.iter().map(|hold| Filter { from: None, to: None, ..hold.clone() });
    let holds = Vec::from_iter(undated.chain(holds.iter().cloned()));
    !unheld(files, &[], &holds, std::iter::once(segment)).is_ok_and(|unheld| unheld.len() == 1)
}

/// Those of the holds that take no session of the segment.
pub fn foreign_to(files: &Source, segment: &Segment, mut holds: Vec<Filter>) -> io::Result<Vec<Filter>> {
    let dictionary = Dictionaries::default().get(files, segment)?;
    holds.retain(|hold| {
        let hold = hold.caseless_matcher();
        !dictionary.sessions().any(|session| hold.takes_session(session))
    });
    Ok(holds)
}

/// Those of the holds that take no session of any segment. One that cannot be read matters only if any are left.
pub fn idle(files: &Source, segments: &[Segment], mut holds: Vec<Filter>) -> io::Result<Vec<Filter>> {
    let mut unread = None;
    // The newest are on the disk.
    for segment in segments.iter().rev().filter(|segment| segment.pruned.is_none()) {
        let is_of_the_day = |hold: &Filter| with_eve(hold).takes_day(segment.day);
        let of_the_day = Vec::from_iter(holds.iter().filter(|hold| is_of_the_day(hold)).cloned());
        if of_the_day.is_empty() || unread.is_some() && files.is_away(&segment.runs_file()) {
            continue;
        }
        match foreign_to(files, segment, of_the_day) {
            Ok(foreign) => holds = holds.into_iter().filter(|hold| !is_of_the_day(hold)).chain(foreign).collect(),
            Err(why) => unread = Some(why),
        }
    }
    unread.filter(|_| !holds.is_empty()).map_or(Ok(holds), Err)
}

/// The sessions of this shard that an audit of a hold's dates follows beyond them, here and in every other shard.
pub fn followed(files: &Source, segments: &[Segment], holds: &[Filter]) -> io::Result<BTreeSet<SessionId>> {
    let dated = Vec::from_iter(holds.iter().filter(|hold| hold.from.or(hold.to).is_some()).map(with_eve));
    let mut followed = BTreeSet::new();
    for segment in segments.iter().filter(|segment| segment.pruned.is_none()) {
        let holds =
            Vec::from_iter(dated.iter().filter(|hold| hold.takes_day(segment.day)).map(Filter::caseless_matcher));
        if !holds.is_empty() {
            let dictionary = Dictionaries::default().get(files, segment)?;
            let held = dictionary.sessions().filter(|session| holds.iter().any(|hold| hold.takes_session(session)));
            followed.extend(held.map(|session| session.id()));
        }
    }
    Ok(followed)
}

/// Those of the `doomed` that are still kept, and have no record of those sessions.
pub fn without(
    files: &Source,
    segments: &[Segment],
    doomed: Vec<Doomed>,
    sessions: &BTreeSet<SessionId>,
) -> io::Result<Vec<Doomed>> {
    let mut left = Vec::new();
    for doomed in doomed {
        let same = |it: &&Segment| it.pruned.is_none() && (&it.leaves, it.day) == (&doomed.leaves, doomed.day);
        if let Some(segment) = segments.iter().find(same)
            && !Dictionaries::default().get(files, segment)?.sessions().any(|it| sessions.contains(&it.id()))
        {
            left.push(doomed);
        }
    }
    Ok(left)
}
