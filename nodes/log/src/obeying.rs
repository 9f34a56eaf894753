//! The leader's side of the operator's orders about what is kept.

use std::io;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_records::receipts::{Day, SessionId};
use alibi_replica::Unavailable;

use crate::calls::{Doomed, EndPrune, FindPrunable, HeldSessions, IdleHolds, Refusal, Reply, Retain, Retained, Spare};
use crate::keeping::{followed, idle, older, unheld, without};
use crate::machine::{Archival, Command, Log, Outcome};
use crate::reading::{Reading, unavailable};
use crate::store::{Segment, Source};
use crate::{Filter, Prune};

pub async fn retain(log: Arc<Reading>, operator: PublicKey, order: Retain) -> Reply<Retained> {
    let command = match order {
        Retain::Look => None,
        Retain::Hold { name, hold } => Some(Command::Hold { name, hold }),
        Retain::PruneStrays(_) if !may_have_strays(&log).await? => None,
        // It may have lost a hold.
        Retain::Prune(_) | Retain::PruneStrays(_) if log.replica.read(Log::has_gone_back).await? => {
            return Ok(Err(Refusal::Behind(log.shard)));
        }
        Retain::Prune(doomed) => Some(Command::Prune { doomed, operator, today: log.calendar.today().await? }),
        Retain::PruneStrays(age) => match first_kept(age, log.calendar.today().await?) {
            Ok(before) => Some(Command::Archive(Archival::PruneStrays(before))),
            Err(why) => return Ok(Err(why)),
        },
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

async fn may_have_strays(log: &Reading) -> Result<bool, Unavailable> {
    let now = |state: &Log| (state.losses().next().is_some(), state.catalogue().is_some());
    match log.replica.read(now).await? {
        // It was restored from a copy that had no archive, and its leader is about to begin one.
        (true, false) if log.archive.is_some() => Err(Unavailable::CatchingUp),
        (has_lost, has_archive) => Ok(has_lost && has_archive),
    }
}

fn first_kept(FindPrunable { before, keep_days }: FindPrunable, today: Day) -> Result<Day, Refusal> {
    let before = keep_days.map_or(before, |days| before.min(Day(today.0.saturating_sub(days))));
    if before.0.saturating_sub(1) > today.0 { Err(Refusal::InTheFuture { today }) } else { Ok(before) }
}

/// This reads files, so it is no part of a command: a damaged one stops the pruning, and not the replica.
pub async fn find_prunable(log: Arc<Reading>, age: FindPrunable) -> Reply<Vec<Doomed>> {
    let today = log.calendar.today().await?;
    let before = match first_kept(age, today) {
        Ok(before) => before,
        Err(why) => return Ok(Err(why)),
    };
    let holds = |state: &Log| (state.holds(), state.holds_mark());
    search(&log, holds, move |files, segments, (holds, mark)| {
        let holds = Vec::from_iter(holds.into_values().filter_map(|hold| hold.filter));
        let doom = |segment: &Segment| Doomed { leaves: segment.leaves.clone(), day: segment.day, holds: mark };
        let doomed = unheld(files, segments, &holds, older(segments, before, today))?;
        Ok(doomed.into_iter().map(doom).collect())
    })
    .await
}

pub async fn end_prune(log: Arc<Reading>, ordered_by: PublicKey, EndPrune(age): EndPrune) -> Reply<Prune> {
    let (ordered_on, epoch) = (log.calendar.today().await?, log.replica.epoch().ok_or(Unavailable::CatchingUp)?);
    let before = match first_kept(age, ordered_on) {
        Ok(before) => before,
        Err(why) => return Ok(Err(why)),
    };
    let left = move |state: &Log| (state.standing_holds(), state.kept_before(before), state.last_day_before(before));
    let (holds, kept, last_met) = log.replica.read(left).await?;
    Ok(Ok(Prune { shard: log.shard, epoch, before, last_met, holds, kept, ordered_by, ordered_on }))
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

pub async fn idle_holds(log: Arc<Reading>, IdleHolds(holds): IdleHolds) -> Reply<Vec<Filter>> {
    search(&log, |_| (), move |files, segments, ()| idle(files, segments, holds)).await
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
            tracing::warn!(%why, "cannot tell which segments are held");
            Err(unavailable(&why))
        }
    }
}
