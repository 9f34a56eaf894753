//! A client that makes up its timings.

use std::sync::Arc;

use alibi_base::{Hash, Identity};
use alibi_proof::{Borders, Policy, Reason, Stage, Terms, Timing, Timings, Verdict};
use alibi_records::receipts::{Anchor, Basis, Claim, Context, Hop, Link, Run, Session, Times};
use alibi_records::snapshot::{Entry, SnapshotId};

/// Within the lease, and as long in bytes as most real ages.
const LEASE_AGE_MS: u32 = 17_000;
const LAST_MILE_US: u32 = 10_000;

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
    pub fn new(identity: Identity, session: Session, policy: Policy, hops: Vec<Hop>, endpoint: &Entry) -> Option<Self> {
        let (borders, endpoint_name) = (Borders::current(), endpoint.endpoint_name()?.to_owned());
        let (endpoint, basis) = (Anchor::of(endpoint)?, Basis::Stages { timing: Timing::Own, link: Link::Udp });
        let context = Context { session, policy, borders: borders.hash(), endpoint_name, endpoint, hops, basis };
        let anchors = Vec::from_iter(context.anchors().map(|anchor| anchor.disc));
        let terms = Terms::new(borders, &context.policy, &anchors).ok()?;
        let slowest = |stage: &Stage| stage.max_rtt_us().unwrap_or(2 * stage.least_rtt_us() + LAST_MILE_US);
        let mut times = Vec::from_iter(terms.stages().iter().map(slowest));
        if let Some(ways) = terms.leg_limits() {
            let (way, last) = (ways.get(ways.len() / 2)?, times.len() - 1);
            times[0] = times[0].min(way.entry_rtt_us);
            times[last] = times[last].min(way.exit_rtt_us);
        }
        let best = Timings::summed(&times);
        let proves = terms.judge(&best, LEASE_AGE_MS).is_proved();
        proves.then(|| Self { identity, hash: context.hash(), context: context.into(), best, next_seq: 0 })
    }

    /// Times at the very limit of the proof, but for a first stage that is this much longer.
    pub fn late(&self, late_us: u32) -> Times {
        let mut late = self.best;
        late.stages[0] += late_us;
        late.rtt_us += late_us;
        late.into()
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
        let policy = &self.context.policy;
        let (measured, verdict) = match (proves, policy.never_once() && !policy.never_twice) {
            (true, _) => (Ok(self.late(0)), Verdict::FORGED),
            (false, true) => (Ok(self.late(1)), Verdict::Unproved(Reason::TooSlow)),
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
