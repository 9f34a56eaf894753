//! The leader's path for a write: gather calls, check their runs, commit them, and only then answer.

mod opening;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use alibi_records::receipts::{Context, Day, NotSaved, Run, Saved, with_encoding};
use alibi_replica::{Replica, Unavailable};
use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore, SemaphorePermit, oneshot};
use tokio::time::timeout;

use crate::batch::{Batcher, Pace};
use crate::calendar::Calendar;
use crate::calls::{Submit, Trial};
use crate::check::{Checked, Checker, Judged, Known};
use crate::machine::{Append, Command, Log, Outcome};
use crate::store::{Naming, Rows, Snapshots, needed_snapshots};

/// The most runs between arrival and answer: about a second of one core's signature checks.
const MOST_WAITING: usize = 65_536;
/// With the call that overfills it, a batch still leaves room in one command for its contexts and snapshots.
const FULL: usize = 8 * Submit::MOST;
/// So many claims weigh as much in a batch as one run.
const CLAIMS_A_RUN: usize = 16;
/// Usual contexts for a whole batch. Past this, a run is told to come again with its context.
const CONTEXTS_BYTES: usize = 2 << 20;
/// The same for snapshots.
const SNAPSHOTS_BYTES: usize = 2 << 20;
const PACE: Pace = Pace { each: Duration::from_millis(5), longest: Duration::from_millis(30), full: FULL };
/// A batch that has waited this long for a core is turned away unread. So the rest are answered while their askers still wait.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);
/// A circuit with no run for one to two times this long is forgotten. If one comes, its context is asked for again.
pub const IDLE_CIRCUIT: Duration = Duration::from_secs(90);
/// The opening then comes again, and is answered by a later round.
const WITNESS_TIME: Duration = Duration::from_secs(2);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// The metric of slack takes a batch's first run, and then one in so many.
const SLACK_ONE_IN: usize = 64;

type Answers = Vec<Result<Saved, NotSaved>>;

#[derive(Clone)]
pub struct Intake {
    calls: Arc<Batcher<Waiting>>,
    /// Trials share their empty commits.
    trials: Arc<Batcher<oneshot::Sender<Result<(), Unavailable>>>>,
    room: Arc<Semaphore>,
    worker: Arc<Worker>,
    not_saved: Arc<Mutex<BTreeMap<NotSaved, u64>>>,
}

struct Waiting {
    call: Submit,
    answer: oneshot::Sender<Result<Answers, Unavailable>>,
    room: OwnedSemaphorePermit,
}

struct Worker {
    checker: Checker,
    replica: Replica<Log>,
    calendar: Calendar,
    cores: Semaphore,
    compared: OnceCell<()>,
    sealed: OnceCell<()>,
}

impl Intake {
    pub fn start(checker: Checker, replica: Replica<Log>, calendar: Calendar) -> Self {
        let cores = Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get));
        let (compared, sealed) = Default::default();
        let worker = Arc::new(Worker { checker, replica, calendar, cores, compared, sealed });
        tokio::spawn(forget_idle_circuits(Arc::downgrade(&worker)));
        let it = worker.clone();
        let calls = Arc::new(Batcher::start(PACE, move |batch| it.clone().handle(batch)));
        let it = worker.clone();
        let trials = Arc::new(Batcher::start(PACE, move |batch| it.clone().commit_nothing(batch)));
        Self { calls, trials, room: Arc::new(Semaphore::new(MOST_WAITING)), worker, not_saved: Arc::default() }
    }

    pub async fn submit(self, call: Submit) -> Result<Answers, Unavailable> {
        self.worker.replica.leading().and(self.worker.replica.in_force())?;
        let weight = call.runs.len().max(call.contexts.len()).max(call.credentials.len()).max(1);
        if weight > Submit::MOST {
            return Err(Unavailable::TooLarge);
        }
        let openings = Vec::from_iter(call.runs.iter().map(Run::is_opening));
        let mut answers = match self.room.clone().try_acquire_many_owned(weight as u32) {
            Ok(room) => {
                self.worker.checker.geometry.work_ahead(&call).await;
                let (answer, answered) = oneshot::channel();
                let claims: usize = call.runs.iter().map(|run| run.claims().len()).sum();
                self.calls.push(Waiting { call, answer, room }, weight.max(claims.div_ceil(CLAIMS_A_RUN)));
                answered.await.unwrap_or(Err(Unavailable::NoQuorum))?
            }
            Err(_) => vec![Err(NotSaved::Busy); call.runs.len()],
        };
        self.worker.replica.in_force()?;
        let opened = Vec::from_iter(answers.iter_mut().zip(openings).filter(|(it, opens)| *opens && it.is_ok()));
        if !opened.is_empty()
            && let Err(why) = self.have_witnessed().await
        {
            opened.into_iter().for_each(|(answer, _)| *answer = Err(why));
        }
        for why in answers.iter().filter_map(|answer| answer.as_ref().err()) {
            *self.not_saved.lock().entry(*why).or_default() += 1;
        }
        Ok(answers)
    }

    pub async fn try_saving(
        self,
        Trial { snapshot, client, opening }: Trial,
    ) -> Result<Result<(), NotSaved>, Unavailable> {
        self.worker.replica.leading().and(self.worker.replica.in_force())?;
        let checker = &self.worker.checker;
        if !checker.has_started() || snapshot.is_some_and(|id| matches!(checker.snapshot(id), Known::NotYet)) {
            return Ok(Err(NotSaved::Lagging));
        }
        if let Some(Err(why)) = client.map(|(client, credential)| checker.take_credential(client, credential)) {
            return Ok(Err(why));
        }
        self.worker.calendar.today().await?;
        if self.worker.replica.local(|log| log.resuming().is_some())? {
            return Err(Unavailable::CatchingUp);
        }
        let (answer, answered) = oneshot::channel();
        self.trials.push(answer, 1);
        answered.await.unwrap_or(Err(Unavailable::NoQuorum))?;
        Ok(if opening { self.have_witnessed().await } else { Ok(()) })
    }

    /// A claim that is lost shows as a gap in its session. Only the witnesses can show that a whole session is.
    async fn have_witnessed(&self) -> Result<(), NotSaved> {
        timeout(WITNESS_TIME, self.worker.replica.witnessed())
            .await
            .ok()
            .and_then(Result::ok)
            .ok_or(NotSaved::Unwitnessed)
    }

    /// Does not wait for a claim to come, so that a directory on old disks closes as soon as it can.
    pub async fn compare_snapshots(self) {
        while self.worker.compare_snapshots().await.is_err() {
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }

    /// Keeps the lead from this replica while it could not judge a run under a new snapshot.
    pub async fn watch_directory(self) {
        loop {
            self.worker.replica.set_cut_off(self.worker.checker.is_cut_off());
            alibi_rpc::next_beat(WATCH_INTERVAL).await;
        }
    }

    pub fn waiting_runs(&self) -> usize {
        MOST_WAITING - self.room.available_permits()
    }

    pub fn not_saved(&self) -> BTreeMap<NotSaved, u64> {
        self.not_saved.lock().clone()
    }
}

async fn forget_idle_circuits(worker: Weak<Worker>) {
    for period in 1.. {
        tokio::time::sleep(IDLE_CIRCUIT).await;
        let Some(worker) = worker.upgrade() else { return };
        tokio::task::spawn_blocking(move || worker.checker.geometry.enter_period(period));
    }
}

/// Records how much time a sample of round trips had to spare, each in its tightest stage.
fn record_slack<'a>(runs: impl Iterator<Item = &'a Judged>) {
    let slack = metrics::histogram!("alibi_log_slack_seconds");
    let spare = |it: &Judged| it.circuit.terms()?.tightest(it.run.claims().first()?.measured.as_ref().ok()?);
    runs.step_by(SLACK_ONE_IN).filter_map(spare).for_each(|(_, spare_us)| slack.record(spare_us as f64 / 1e6));
}

impl Worker {
    async fn handle(self: Arc<Self>, batch: Vec<Waiting>) {
        let began = Instant::now();
        let date = match self.get_ready().await {
            Ok(date) => date,
            Err(why) => return batch.into_iter().for_each(|it| drop(it.answer.send(Err(why.clone())))),
        };
        let Ok(Ok(core)) = timeout(LONGEST_QUEUE, self.cores.acquire()).await else {
            return batch
                .into_iter()
                .for_each(|it| drop(it.answer.send(Ok(vec![Err(NotSaved::Busy); it.call.runs.len()]))));
        };
        let (mut all, mut callers) = (Submit::default(), Vec::new());
        for Waiting { call, answer, room } in batch.into_iter().filter(|waiting| !waiting.answer.is_closed()) {
            callers.push((call.runs.len(), answer, room));
            all.contexts.extend(call.contexts);
            all.credentials.extend(call.credentials);
            all.runs.extend(call.runs);
        }
        let mut answers = self.save(all, date, core).await.map(Vec::into_iter);
        metrics::histogram!("alibi_log_batch_seconds").record(began.elapsed());
        for (count, answer, _room) in callers {
            let own = answers.as_mut().map(|answers| answers.take(count).collect());
            let _ = answer.send(own.map_err(|why| why.clone()));
        }
    }

    async fn commit_nothing(self: Arc<Self>, trials: Vec<oneshot::Sender<Result<(), Unavailable>>>) {
        let outcome = self.replica.commit_nothing().await;
        trials.into_iter().for_each(|trial| drop(trial.send(outcome.clone())));
    }

    /// Has the directory check, once, that it still has the newest snapshot of this shard's latest claims. That is the
    /// one memory of it which outlasts a power cut, beside its own disks and its witnesses'.
    async fn compare_snapshots(&self) -> anyhow::Result<()> {
        let compare = async || {
            let latest = |log: &Log| {
                log.on_disk()
                    .rfind(|it| it.heads_bytes > 0 && it.naming != Naming::SavedAgain && it.origin.is_none())
                    .cloned()
            };
            if let (Some(segment), files) = self.replica.local(|log| (latest(log), log.files().clone()))?
                && let Some(newest) = tokio::task::spawn_blocking(move || Rows::read(&files, &segment)).await??.newest()
            {
                self.checker.directory.compare(newest).await?;
            }
            Ok(())
        };
        self.compared.get_or_try_init(compare).await.copied()
    }

    /// Before this replica first saves. The shard's disks may have gone back behind a cut, and a segment that went on
    /// under its old stamp would then bring new receipts under that prune.
    async fn seal(&self) -> Result<(), Unavailable> {
        let (shard, ledger) = (self.checker.shard, self.checker.directory.known_ledger());
        for entries in ledger.batches_beyond(&self.replica.local(|log| log.ledger().clone())?) {
            self.replica.propose(&Command::Learn { shard, entries }).await?;
        }
        self.replica.propose(&Command::Seal).await.map(drop)
    }

    /// Returns the day and the time under which a batch is filed.
    async fn get_ready(&self) -> Result<(Day, u64), Unavailable> {
        let compared = timeout(WITNESS_TIME, self.compare_snapshots()).await;
        compared.ok().and_then(Result::ok).ok_or(Unavailable::CatchingUp)?;
        self.sealed.get_or_try_init(|| self.seal()).await?;
        self.calendar.now().await
    }

    async fn save(
        self: &Arc<Self>,
        call: Submit,
        (day, now): (Day, u64),
        core: SemaphorePermit<'_>,
    ) -> Result<Answers, Unavailable> {
        let worker = self.clone();
        let prepare = move || worker.prepare((day, now), worker.checker.check(call, day));
        let (checks, command) = tokio::task::spawn_blocking(prepare).await.map_err(|_| Unavailable::NoQuorum)??;
        drop(core);
        let mut committed = Vec::new().into_iter();
        if checks.iter().any(Result::is_ok)
            && let Outcome::Appended(answers) = self.replica.propose(&command).await?
        {
            committed = answers.into_iter();
        }
        let mut answer = |()| committed.next().unwrap_or(Err(NotSaved::Unreachable));
        Ok(checks.into_iter().map(|check| check.and_then(&mut answer)).collect())
    }

    /// Puts the runs that passed into a command, with the contexts and snapshots that the open segment lacks.
    fn prepare(
        &self,
        (day, now): (Day, u64),
        checked: Checked,
    ) -> Result<(Vec<Result<(), NotSaved>>, Command), Unavailable> {
        let Checked { runs: judged, snapshots: mut known } = checked;
        record_slack(judged.iter().flatten());
        let (mut attached, mut bytes) = (HashSet::default(), 0);
        let fits = |context: &&Context| {
            bytes += with_encoding(context, <[u8]>::len);
            bytes <= CONTEXTS_BYTES
        };
        let contexts = self.replica.local(|log| {
            let circuits = judged.iter().flatten().map(|judged| &judged.circuit);
            let lacking = circuits.filter(|it| !log.has_context(day, &it.hash()) && attached.insert(it.hash()));
            lacking.map(|circuit| circuit.context()).take_while(fits).cloned().collect()
        })?;
        let (mut snapshots, mut bytes) = (Snapshots::default(), 0);
        self.replica.local(|log| known.retain(|id, _| !log.has_snapshot(day, id)))?;
        for id in judged.iter().flatten().flat_map(|judged| needed_snapshots(&judged.run.body, &judged.verdicts)) {
            if let Some(Known::Found(snapshot)) = known.remove(&id).filter(|_| bytes < SNAPSHOTS_BYTES) {
                bytes += snapshots.push(id, snapshot);
            }
        }
        let mut append = Append { day, contexts, runs: Vec::with_capacity(judged.len()) };
        let mut push = |judged: Judged| append.runs.push((judged.run, judged.verdicts));
        let checks = judged.into_iter().map(|judged| judged.map(&mut push)).collect();
        Ok((checks, Command::Append(append, snapshots, now)))
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, Signature, codec};
    use alibi_proof::{Reason, Timings, Verdict};
    use alibi_records::receipts::{Body, Claim, Day, MAX_CLAIMS, Run};
    use alibi_records::snapshot::SnapshotId;

    use super::*;

    #[test]
    fn the_largest_batch_fits_in_one_command() {
        let measured = Ok(Timings::summed(&[u32::MAX; alibi_proof::MOST_RELAYS]).into());
        let snapshot = SnapshotId { number: u64::MAX, hash: Some([0; 8]) };
        let claim = Claim { seq: u64::MAX, snapshot, lease_age_ms: u32::MAX, measured };
        let run = Run {
            context: Hash::ZERO,
            body: Body::Claims(vec![claim; MAX_CLAIMS].into()),
            signature: Signature([0; 64]),
        };
        let count = FULL * CLAIMS_A_RUN / MAX_CLAIMS + Submit::MOST;
        let runs = vec![(run, vec![Verdict::Unproved(Reason::TooSlow); MAX_CLAIMS].into()); count];
        let bytes = codec::encode(&Append { day: Day(u16::MAX), contexts: Vec::new(), runs }).len();
        assert!(bytes + CONTEXTS_BYTES + 2 * SNAPSHOTS_BYTES < alibi_replica::MAX_COMMAND);
    }
}
