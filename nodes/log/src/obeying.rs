//! The leader's side of the operator's commands about what is kept.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_directory::retention::{Cut, Ledger};
use alibi_records::receipts::SessionId;
use alibi_replica::Unavailable;
use alibi_rpc::Node;

use crate::calls::{
    Followed, GetLegacy, GiveCut, HeldSessions, IdleHolds, Outlasting, Refusal, Reply, Retain, Retained,
};
use crate::keeping::holding::{self, held, idle, misdated, outlasting};
use crate::machine::{Command, Log, Outcome};
use crate::reading::{Reading, unavailable};
use crate::store::{Segment, Source};
use crate::{Loss, salvaging};

pub fn serve(node: &Node, log: &Arc<Reading>, operator: impl Fn(&PublicKey) -> bool + Clone + Send + Sync + 'static) {
    let it = log.clone();
    node.serve(operator.clone(), move |_, call: Retain| retain(it.clone(), call));
    let it = log.clone();
    node.serve(operator.clone(), move |_, GetLegacy| {
        let log = it.clone();
        async move { log.replica.read_witnessed(|state| state.legacy(log.shard)).await.map(Ok) }
    });
    let it = log.clone();
    node.serve(operator.clone(), move |_, call: GiveCut| give_cut(it.clone(), call));
    let it = log.clone();
    node.serve(operator.clone(), move |_, call: HeldSessions| held_sessions(it.clone(), call));
    let it = log.clone();
    node.serve(operator.clone(), move |_, call: Followed| followed(it.clone(), call));
    let it = log.clone();
    node.serve(operator.clone(), move |_, IdleHolds(holds)| {
        let log = it.clone();
        async move {
            let (ledger, shard) = (log.replica.read(|state| state.ledger().clone()).await?, log.shard);
            search(log, move |files, segments, _| idle(files, segments, (&ledger, shard), holds)).await
        }
    });
    let it = log.clone();
    node.serve(operator, move |_, Outlasting { before, date, cut }| {
        search(it.clone(), move |_, segments, _| Ok(outlasting(segments, before, date, cut)))
    });
    salvaging::serve(node, log);
}

async fn retain(log: Arc<Reading>, order: Retain) -> Reply<Retained> {
    log.in_service()?;
    let mut is_done = true;
    match order {
        Retain::Look => {}
        Retain::Learn(entries) => {
            let mut ledger = Ledger::default();
            ledger.add(entries.into_iter().filter(|entry| entry.is_signed(log.operator().as_slice())));
            log.learn(&ledger).await?
        }
        Retain::Delete => {
            log.replica.read(|_| ()).await?;
            is_done = log.clone().delete_pruned().await?
        }
    }
    let today = log.calendar.today().await;
    let retained = |state: &Log| Retained {
        ledger: state.ledger().clone(),
        deleted: state.segments().iter().filter_map(|segment| segment.pruning(log.shard)).collect(),
        oldest: state.oldest(),
        bytes: state.stored_bytes(),
        today,
        is_done,
    };
    log.replica.read_witnessed(retained).await.map(Ok)
}

async fn give_cut(log: Arc<Reading>, GiveCut { before, date }: GiveCut) -> Reply<Cut> {
    log.in_service()?;
    let (today, now) = log.calendar.now().await?;
    if before.0.saturating_sub(1) > today.0 {
        return Ok(Err(Refusal::InTheFuture { today }));
    }
    let Outcome::Cut(time) = log.replica.propose_to_free(&Command::Cut(now)).await? else {
        return Err(Unavailable::CatchingUp);
    };
    let spared = log.replica.read_witnessed(|state| misdated(state.segments(), before, date)).await?;
    Ok(Ok(Cut { time, spared }))
}

async fn held_sessions(log: Arc<Reading>, HeldSessions { hold, after }: HeldSessions) -> Reply<Option<Vec<SessionId>>> {
    search(log, move |files, segments, losses| {
        let held = held(files, segments, losses, &hold);
        Ok(held.map(|held| held.into_iter().filter(|it| Some(*it) > after).take(HeldSessions::MOST).collect()))
    })
    .await
}

async fn followed(log: Arc<Reading>, Followed { hold, before }: Followed) -> Reply<BTreeSet<SessionId>> {
    search(log, move |files, segments, losses| Ok(holding::followed(files, segments, losses, &hold, before))).await
}

/// Reads the segments' files.
async fn search<T: Send + 'static>(
    log: Arc<Reading>,
    find: impl FnOnce(&Source, &[Segment], &[Loss]) -> io::Result<T> + Send + 'static,
) -> Reply<T> {
    log.in_service()?;
    let now = |state: &Log| (state.source(), state.segments().to_vec(), Vec::from_iter(state.losses()));
    let (files, segments, losses) = log.replica.read(now).await?;
    let files = Source { archive: log.archive.clone(), ..files };
    let found = tokio::task::spawn_blocking(move || find(&files, &segments, &losses));
    match found.await.map_err(io::Error::other).flatten() {
        Ok(found) => Ok(Ok(found)),
        Err(why) => {
            tracing::warn!(%why, "cannot tell which segments are held");
            Err(unavailable(&why))
        }
    }
}
