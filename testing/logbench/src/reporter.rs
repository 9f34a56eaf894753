//! A client that makes up its timings.

use std::sync::Arc;

use alibi_base::{Hash, Identity};
use alibi_proof::{Borders, Disc, Policy, Reason, Terms, Timings, Verdict};
use alibi_records::receipts::{Anchor, Claim, Context, Hop, Run, Session};
use alibi_records::snapshot::{Entry, SnapshotId};

/// Within the lease, and as long in bytes as most real ages.
const LEASE_AGE_MS: u32 = 17_000;

/// One session on one circuit.
#[derive(Clone)]
pub struct Reporter {
    pub identity: Identity,
    context: Arc<Context>,
    hash: Hash,
    /// The slowest times that prove.
    best: Timings,
    next_seq: u64,
}

/// A run, with the verdicts that the log should give it.
#[derive(Clone)]
pub struct Signed {
    pub context: Arc<Context>,
    pub run: Run,
    pub verdicts: Vec<Verdict>,
}

impl Reporter {
    /// `None` if no times could prove the policy on this circuit.
    pub fn new(
        identity: Identity,
        session: Session,
        policy: Policy,
        client: Disc,
        hops: [Hop; 3],
        endpoint: &Entry,
    ) -> Option<Self> {
        let (borders, endpoint_name) = (Borders::current(), endpoint.endpoint_name()?.to_owned());
        let endpoint = Anchor::of(endpoint)?;
        let context =
            Context { session, policy, borders: borders.hash(), client: client.into(), endpoint_name, endpoint, hops };
        let landmarks: Vec<Disc> = context.landmarks().map(|landmark| landmark.disc).collect();
        let terms = Terms::new(borders, &context.policy, client, &landmarks, endpoint.disc).ok()?;
        let legs = terms.leg_limits().and_then(|ways| ways.get(ways.len() / 2));
        let best = Timings {
            rtt_us: terms.max_rtt_us().unwrap_or(2 * terms.least_rtt_us()),
            entry_rtt_us: legs.map(|legs| legs.entry_rtt_us),
            exit_rtt_us: legs.map(|legs| legs.exit_rtt_us),
            stages: Default::default(),
        };
        terms.attainable().then(|| Self { identity, hash: context.hash(), context: context.into(), best, next_seq: 0 })
    }

    pub fn context(&self) -> &Context {
        &self.context
    }

    /// Carries on the session under a changed context.
    pub fn change(&mut self, change: impl FnOnce(&mut Context)) {
        change(Arc::make_mut(&mut self.context));
        self.hash = self.context.hash();
    }

    /// The next claim: at the very limit of its proof, or else a microsecond past it.
    pub fn claim(&mut self, snapshot: SnapshotId, proves: bool) -> (Claim, Verdict) {
        let (measured, verdict) = match (proves, self.context.policy.never_once()) {
            (true, _) => (Ok(self.best), Verdict::FORGED),
            (false, true) => {
                (Ok(Timings { rtt_us: self.best.rtt_us + 1, ..self.best }), Verdict::Unproved(Reason::TooSlow))
            }
            (false, false) => (Err(Reason::LostCell), Verdict::Unproved(Reason::LostCell)),
        };
        self.next_seq += 1;
        (Claim { seq: self.next_seq - 1, snapshot, lease_age_ms: LEASE_AGE_MS, measured }, verdict)
    }

    pub fn sign(&self, claims: impl IntoIterator<Item = (Claim, Verdict)>) -> Signed {
        let (claims, verdicts) = claims.into_iter().unzip();
        Signed { context: self.context.clone(), run: Run::sign(&self.identity, self.hash, claims), verdicts }
    }

    /// A run of the next claims, one for each of `proves`.
    pub fn run(&mut self, snapshot: SnapshotId, proves: impl IntoIterator<Item = bool>) -> Signed {
        let claims: Vec<_> = proves.into_iter().map(|proves| self.claim(snapshot, proves)).collect();
        self.sign(claims)
    }

    pub fn open(&self) -> Signed {
        Signed { context: self.context.clone(), run: Run::open(&self.identity, self.hash, 0), verdicts: Vec::new() }
    }

    pub fn close(&self) -> Signed {
        let run = Run::close(&self.identity, self.hash, self.next_seq);
        Signed { context: self.context.clone(), run, verdicts: Vec::new() }
    }
}
