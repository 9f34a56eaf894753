//! What the leader checks before a run may enter the log. Followers take its word.

use std::sync::Arc;

use alibi_base::Hash;
use alibi_directory::Follower;
use alibi_records::receipts::{Circuit, Circuits, Context, NotSaved, Run, Verdicts, check_signatures};
use alibi_records::snapshot::Anchors;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

/// The most snapshots that are being fetched from the directory at once.
const MOST_FETCHES: usize = 256;
/// As many as can be published before a follower notices that its directory replica has died.
const MOST_AHEAD: u64 = 16;

/// A run that passed, with its verdicts.
pub struct Judged {
    pub circuit: Arc<Circuit>,
    pub run: Run,
    pub verdicts: Verdicts,
}

pub struct Checker {
    shard: u16,
    directory: Follower,
    circuits: Circuits,
    old: Arc<OldSnapshots>,
}

/// The follower keeps the newest snapshots. These are for claims that waited long in an outbox.
struct OldSnapshots {
    fetching: Mutex<HashSet<u64>>,
    fetched: Cache<u64, Arc<Anchors>>,
}

impl Checker {
    pub fn new(shard: u16, directory: Follower) -> Self {
        let old = Arc::new(OldSnapshots { fetching: Mutex::default(), fetched: Cache::new(4 * MOST_FETCHES) });
        Self { shard, directory, circuits: Circuits::default(), old }
    }

    pub fn forget_idle(&self) {
        self.circuits.forget_idle();
    }

    /// Checks and judges each run, the cheap refusals first. It waits for nothing, but is heavy on the CPU.
    pub fn check(&self, contexts: &[Arc<Context>], runs: Vec<Run>) -> Vec<Result<Judged, NotSaved>> {
        let admit = |context: &Arc<Context>| {
            let admitted = self.admits(context, &self.directory.view().roster);
            (context.hash(), admitted.and_then(|()| self.circuits.add(context)))
        };
        let offered: HashMap<Hash, _> = contexts.iter().map(admit).collect();
        let circuit = |run: &Run| match offered.get(&run.context) {
            Some(circuit) => circuit.clone(),
            None => self.circuits.get(&run.context).ok_or(NotSaved::NeedContext),
        };
        // Each step has a loop of its own, so that its cache misses overlap.
        let circuits: Vec<_> = runs.iter().map(circuit).collect();
        let circuits: Vec<_> = {
            let view = self.directory.view();
            let still_admitted = |circuit: Arc<Circuit>| self.admits(circuit.context(), &view.roster).map(|()| circuit);
            circuits.into_iter().map(|circuit| circuit.and_then(still_admitted)).collect()
        };
        let mut snapshots = HashMap::default();
        let judged: Vec<_> =
            circuits.into_iter().zip(runs).map(|(circuit, run)| self.judge(circuit?, run, &mut snapshots)).collect();

        let passed = judged.iter().flatten().map(|judged| judged.circuit.signature(&judged.run));
        let mut signed = check_signatures(passed).into_iter();
        let mut if_signed = |judged| if signed.next() == Some(true) { Ok(judged) } else { Err(NotSaved::BadSignature) };
        judged.into_iter().map(|judged| judged.and_then(&mut if_signed)).collect()
    }

    fn admits(&self, context: &Context, roster: &alibi_records::roster::Roster) -> Result<(), NotSaved> {
        if context.session.shard != self.shard {
            return Err(NotSaved::WrongShard);
        }
        roster.is_client(&context.session.client).then_some(()).ok_or(NotSaved::NotEnrolled)
    }

    fn judge(
        &self,
        circuit: Arc<Circuit>,
        run: Run,
        snapshots: &mut HashMap<u64, Option<Arc<Anchors>>>,
    ) -> Result<Judged, NotSaved> {
        if !run.is_well_formed() || run.claims().iter().any(|claim| claim.snapshot == 0) {
            return Err(NotSaved::Malformed);
        }
        // Every claim is tried, so that all the snapshots that are missing get fetched together.
        let verdicts = run.claims().iter().filter_map(|claim| {
            let anchors = snapshots.entry(claim.snapshot).or_insert_with(|| self.anchors(claim.snapshot));
            anchors.as_ref().map(|anchors| circuit.judge(claim, |key| anchors.get(key)))
        });
        let verdicts: Verdicts = verdicts.collect();
        if verdicts.len() < run.claims().len() {
            return Err(NotSaved::Lagging);
        }
        Ok(Judged { circuit, run, verdicts })
    }

    /// A snapshot that is not at hand gives no verdict. It is fetched in the background, to be there for the retry,
    /// so one client's old claims never hold up a batch. A newer one is fetched too, since the follower may be waiting
    /// for an election or a dead replica.
    fn anchors(&self, number: u64) -> Option<Arc<Anchors>> {
        let known = self.directory.known_snapshot(number).map(|(_, anchors)| anchors);
        let known = known.or_else(|| self.old.fetched.get(&number));
        if known.is_none() && number <= self.directory.view().number() + MOST_AHEAD {
            let mut fetching = self.old.fetching.lock();
            if fetching.len() < MOST_FETCHES && fetching.insert(number) {
                let (directory, old) = (self.directory.clone(), self.old.clone());
                tokio::spawn(async move {
                    if let Ok(Some((_, anchors))) = directory.snapshot(number).await {
                        old.fetched.insert(number, anchors);
                    }
                    old.fetching.lock().remove(&number);
                });
            }
        }
        known
    }
}
