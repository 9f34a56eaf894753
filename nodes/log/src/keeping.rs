//! The leader's side of the operator's orders about what is kept.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_records::receipts::{Day, SessionId};

use crate::Filter;
use crate::calls::{Doomed, FindPrunable, HeldSessions, Refusal, Reply, Retain, Retained, Spare};
use crate::machine::{Command, Log, Outcome};
use crate::reading::{Reading, unavailable};
use crate::store::{Dictionaries, Segment, Source, with_eve};

pub async fn retain(log: Arc<Reading>, operator: PublicKey, order: Retain) -> Reply<Retained> {
    let command = match order {
        Retain::Look => None,
        Retain::Hold { name, hold } => Some(Command::Hold { name, hold }),
        Retain::Prune(doomed) => Some(Command::Prune { doomed, operator, today: log.calendar.today().await? }),
    };
    if let Some(command) = command
        && let Outcome::Refused(why) = log.replica.propose_to_free(&command).await?
    {
        return Ok(Err(why));
    }
    let retained = |state: &Log| Retained {
        holds: state.holds(),
        pruned: state.prunings(log.shard),
        oldest: state.oldest(),
        bytes: state.stored_bytes(),
    };
    // A look is confirmed too, since a command that is run again takes it for word that its order stands.
    log.replica.read_witnessed(retained).await.map(Ok)
}

/// This reads files, so it is no part of a command: a damaged one stops the pruning, and not the replica.
pub async fn find_prunable(log: Arc<Reading>, FindPrunable { before, keep_days }: FindPrunable) -> Reply<Vec<Doomed>> {
    let today = log.calendar.today().await?;
    let before = keep_days.map_or(before, |days| before.min(Day(today.0.saturating_sub(days))));
    if before.0.saturating_sub(1) > today.0 {
        return Ok(Err(Refusal::InTheFuture { today }));
    }
    let holds = |state: &Log| (state.holds(), state.holds_mark());
    search(&log, holds, move |files, segments, (holds, mark)| {
        let holds = Vec::from_iter(holds.into_values().filter_map(|hold| hold.filter));
        let doom = |segment: &Segment| Doomed { leaves: segment.leaves.clone(), day: segment.day, holds: mark };
        let doomed = unheld(files, segments, &holds, older(segments, before, today))?;
        Ok(doomed.into_iter().map(doom).collect())
    })
    .await
}

pub async fn held_sessions(log: Arc<Reading>, HeldSessions { holds, after }: HeldSessions) -> Reply<Vec<SessionId>> {
    search(
        &log,
        |_| (),
        move |files, segments, ()| {
            let later = followed(files, segments, &holds)?.into_iter().filter(|session| Some(*session) > after);
            Ok(later.take(HeldSessions::MOST).collect())
        },
    )
    .await
}

pub async fn spare(log: Arc<Reading>, Spare { sessions, doomed }: Spare) -> Reply<Vec<Doomed>> {
    search(&log, |_| (), move |files, segments, ()| without(files, segments, doomed, &sessions)).await
}

/// Reads the segments' files, with whatever `also` takes from the same state.
async fn search<A: Send + 'static, T: Send + 'static>(
    log: &Reading,
    also: fn(&Log) -> A,
    find: impl FnOnce(&Source, &[Segment], A) -> io::Result<T> + Send + 'static,
) -> Reply<T> {
    let now = move |state: &Log| (state.source(), state.segments().to_vec(), also(state));
    let (files, segments, also) = log.replica.read(now).await?;
    let files = Source { archive: log.archive.clone(), ..files };
    let found = tokio::task::spawn_blocking(move || find(&files, &segments, also));
    match found.await.map_err(io::Error::other).flatten() {
        Ok(found) => Ok(Ok(found)),
        Err(why) => {
            tracing::warn!(%why, "cannot tell which segments are held, so none is pruned");
            Err(unavailable(&why))
        }
    }
}

/// The segments that are left from before that day.
pub fn older(segments: &[Segment], before: Day, today: Day) -> impl Iterator<Item = &Segment> {
    // A leader whose clock was set back gave new receipts an old day. No segment is older than one before it,
    // unless that one's day has not even come.
    let mut newest = Day(0);
    segments.iter().filter(move |segment| {
        newest = if segment.day <= today { newest.max(segment.day) } else { newest };
        segment.pruned.is_none() && segment.day.max(newest) < before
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
    let followed = followed(files, segments, holds)?;
    let mut unheld = Vec::new();
    // A lost one may be held, and may yet be found. Waiting to read it could stop all pruning for ever.
    for segment in candidates.into_iter().filter(|segment| !files.is_lost(&segment.runs_file())) {
        let of_the_day = Vec::from_iter(on(segment.day).map(Filter::caseless_matcher));
        let is_held = |session| of_the_day.iter().any(|hold| hold.takes_session(session));
        let dictionary = Dictionaries::default().get(files, segment)?;
        if !dictionary.sessions().any(|session| is_held(session) || followed.contains(&session.id())) {
            unheld.push(segment);
        }
    }
    Ok(unheld)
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

/// The sessions of this shard that an audit of a hold's dates follows beyond them, here and in every other shard.
fn followed(files: &Source, segments: &[Segment], holds: &[Filter]) -> io::Result<BTreeSet<SessionId>> {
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
fn without(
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
