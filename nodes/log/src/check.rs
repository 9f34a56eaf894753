//! What the leader checks before a run may enter the log. Followers take its word.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::{Hash, PublicKey, Stamp};
use alibi_directory::{Follower, View};
use alibi_net::clock;
use alibi_records::credential::Credential;
use alibi_records::receipts::{Circuit, Context, Day, NotSaved, Run, SNAPSHOT_LOST, Verdicts, check_signatures};
use alibi_records::snapshot::SnapshotId;
use foldhash::HashMap;
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::calls::Submit;
use crate::geometry::Geometry;
use crate::store::Snapshot;

/// The most snapshots that are being fetched from the directory at once.
const MOST_FETCHES: usize = 256;
/// As many as can be published before a follower notices that its directory replica has died.
const MOST_AHEAD: u64 = 16;
/// Twice the age that a follower's read reaches. Past it, a key that the roster lacks may have been enrolled since.
pub const IN_TOUCH: Duration = Duration::from_secs(5);
/// Any one replica of the directory can give a snapshot, even during an election, and all are soon asked.
const SLOWEST_FETCH: Duration = Duration::from_secs(1);

/// A run that passed, with its verdicts.
pub struct Judged {
    pub circuit: Arc<Circuit>,
    pub run: Run,
    pub verdicts: Verdicts,
}

/// Each run of a batch, and the snapshots under which they were judged.
pub struct Checked {
    pub runs: Vec<Result<Judged, NotSaved>>,
    pub snapshots: HashMap<SnapshotId, Known>,
}

/// What the leader knows of a snapshot that a claim names.
#[derive(Clone)]
pub enum Known {
    Found(Snapshot),
    /// The directory has gone past its number without it: it was restored from an older copy, or the claim is made up.
    Lost,
    NotYet,
}

pub struct Checker {
    pub shard: u16,
    pub directory: Follower,
    pub geometry: Arc<Geometry>,
    old: Arc<OldSnapshots>,
}

/// The follower keeps the newest snapshots. These are for claims that waited long in an outbox.
struct OldSnapshots {
    /// With when each fetch began.
    fetching: Mutex<HashMap<SnapshotId, Instant>>,
    fetched: Cache<SnapshotId, Known>,
}

impl Checker {
    pub fn new(shard: u16, directory: Follower) -> Self {
        let old = Arc::new(OldSnapshots { fetching: Mutex::default(), fetched: Cache::new(4 * MOST_FETCHES) });
        Self { shard, directory, geometry: Arc::default(), old }
    }

    /// Until the roster says so, the operator may take this shard out again.
    pub fn has_started(&self) -> bool {
        self.directory.view().roster.has_started(self.shard)
    }

    /// A credential that does not hold here may be of an era or a key that this replica has not heard of. So the
    /// directory is asked in the background, for the retry.
    pub fn take_credential(&self, client: PublicKey, credential: Credential) -> Result<(), NotSaved> {
        match self.directory.admit(&client, Some(credential)) {
            Some(_) => Ok(()),
            None if self.directory.view().revocations.has(&client) => Err(NotSaved::NotEnrolled),
            None => {
                let directory = self.directory.clone();
                tokio::spawn(async move { tokio::time::timeout(SLOWEST_FETCH, directory.look_up(client)).await });
                Err(NotSaved::Lagging)
            }
        }
    }

    /// Whether runs are waiting for the directory, or soon may be.
    pub fn is_cut_off(&self) -> bool {
        !self.directory.is_fresher_than(IN_TOUCH)
            || self.old.fetching.lock().values().any(|began| began.elapsed() > SLOWEST_FETCH)
    }

    /// Checks and judges each run, the cheap refusals first. It waits for nothing, but is heavy on the CPU.
    pub fn check(&self, Submit { contexts, credentials, runs }: Submit, today: Day) -> Checked {
        let take = |(client, credential)| (client, self.take_credential(client, credential));
        let (shown, now) = (HashMap::from_iter(credentials.into_iter().map(take)), clock::now());
        let admit = |context: &Arc<Context>| {
            let enrolled = shown.get(&context.session.client).copied().unwrap_or(Err(NotSaved::NotEnrolled));
            let admitted = enrolled.and_then(|()| self.admits(context, &self.directory.view(), now));
            (context.hash(), admitted.and_then(|()| self.geometry.circuit(context)))
        };
        let offered: HashMap<Hash, _> = contexts.iter().map(admit).collect();
        let circuit = |run: &Run| match offered.get(&run.context) {
            Some(circuit) => circuit.clone(),
            None => self.geometry.known(&run.context).ok_or(NotSaved::NeedContext),
        };
        // Each step has a loop of its own, so that its cache misses overlap.
        let circuits: Vec<_> = runs.iter().map(circuit).collect();
        let circuits: Vec<_> = {
            let view = self.directory.view();
            let still_admitted = |circuit: Arc<Circuit>| self.admits(circuit.context(), &view, now).map(|()| circuit);
            circuits.into_iter().map(|circuit| circuit.and_then(still_admitted)).collect()
        };
        let mut snapshots = HashMap::default();
        let judged: Vec<_> = circuits
            .into_iter()
            .zip(runs)
            .map(|(circuit, run)| self.judge(circuit?, run, today, &mut snapshots))
            .collect();

        let passed = judged.iter().flatten().map(|judged| judged.circuit.signature(&judged.run));
        let mut signed = check_signatures(passed).into_iter();
        let mut if_signed = |judged| if signed.next() == Some(true) { Ok(judged) } else { Err(NotSaved::BadSignature) };
        Checked { runs: judged.into_iter().map(|judged| judged.and_then(&mut if_signed)).collect(), snapshots }
    }

    fn admits(&self, context: &Context, View { roster, revocations, .. }: &View, now: Stamp) -> Result<(), NotSaved> {
        if !roster.has_started(self.shard) {
            return Err(NotSaved::Lagging);
        }
        // An endpoint brings another shard's runs while that one is down or full.
        if context.session.shard != self.shard && roster.log_replicas(context.session.shard).is_empty() {
            return Err(NotSaved::WrongShard);
        }
        match self.directory.admissions().admit(&context.session.client, None, revocations, now) {
            Some(_) => Ok(()),
            None if revocations.has(&context.session.client) => Err(NotSaved::NotEnrolled),
            // Her credential comes with it.
            None => Err(NotSaved::NeedContext),
        }
    }

    fn judge(
        &self,
        circuit: Arc<Circuit>,
        run: Run,
        today: Day,
        snapshots: &mut HashMap<SnapshotId, Known>,
    ) -> Result<Judged, NotSaved> {
        if !run.is_well_formed() || run.claims().iter().any(|claim| claim.snapshot.number == 0) {
            return Err(NotSaved::Malformed);
        }
        // Otherwise the loss of this session would be on record for a day that its item's verdict does not look at.
        if run.is_opening() && !run.body.says_all_has_gone() && circuit.context().session.first_day > Some(today) {
            return Err(NotSaved::BeforeFirstDay);
        }
        // Every claim is tried, so that all the snapshots that are missing get fetched together.
        let verdicts = run.claims().iter().filter_map(|claim| {
            match snapshots.entry(claim.snapshot).or_insert_with(|| self.snapshot(claim.snapshot)) {
                Known::Found((_, anchors)) => Some(circuit.judge(claim, |key| anchors.get(key))),
                Known::Lost => Some(SNAPSHOT_LOST),
                Known::NotYet => None,
            }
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
    pub fn snapshot(&self, id: SnapshotId) -> Known {
        if let Some(known) = self.directory.known_snapshot(id).map(Known::Found).or_else(|| self.old.fetched.get(&id)) {
            return known;
        }
        let newest = self.directory.view().number();
        let mut fetching = self.old.fetching.lock();
        if id.number <= newest + MOST_AHEAD && fetching.len() < MOST_FETCHES && !fetching.contains_key(&id) {
            fetching.insert(id, Instant::now());
            let (directory, old) = (self.directory.clone(), self.old.clone());
            tokio::spawn(async move {
                match directory.snapshot(id.number).await {
                    Ok(Some(found)) if id.names(&found.0.head) => old.fetched.insert(id, Known::Found(found)),
                    Ok(other) if other.is_some() || id.number <= newest => old.fetched.insert(id, Known::Lost),
                    _ => {}
                }
                old.fetching.lock().remove(&id);
            });
        }
        Known::NotYet
    }
}
