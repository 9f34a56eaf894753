//! What a client signs.

use std::sync::{Arc, OnceLock};

use alibi_base::{Hash, Identity, PublicKey, codec};
use alibi_proof::{Speed, Timings, Verdict};
use alibi_records::receipts::{Claim, Context, Hop, Limits, Run, RunId, Times};

/// A context, with its hash and its relays' keys.
#[derive(Debug)]
pub struct Sealed {
    context: Context,
    hash: Hash,
    relays: Vec<PublicKey>,
    fastest_terms: OnceLock<Option<Limits>>,
}

impl Sealed {
    pub(crate) fn new(context: Context) -> Arc<Self> {
        let relays = context.hops.iter().map(Hop::key).collect();
        Arc::new(Self { hash: context.hash(), relays, context, fastest_terms: OnceLock::new() })
    }

    /// The speed that a Proved claim rules out.
    pub fn speed(&self, claim: &Claim) -> Speed {
        Limits::speed(self.fastest_terms.get_or_init(|| self.context.fastest_terms()).as_ref(), claim.measured.ok())
    }

    pub fn context(&self) -> &Context {
        &self.context
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn relays(&self) -> &[PublicKey] {
        &self.relays
    }
}

/// A round trip that has ended and been counted. It cannot be copied, so it is signed once.
#[derive(Debug)]
pub struct Timed {
    pub(crate) context: Arc<Sealed>,
    pub(crate) claim: Claim,
    pub(crate) verdict: Verdict,
}

impl Timed {
    pub fn context(&self) -> &Sealed {
        &self.context
    }

    /// The client's own, which the log gives again.
    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    pub fn timings(&self) -> Option<Timings> {
        if let Ok(Times::Stages(timings)) = self.claim.measured { Some(timings) } else { None }
    }
}

/// One signature under one context: over some round trips' claims, a session's opening, or its closing count.
#[derive(Debug)]
pub struct SignedClaim {
    context: Arc<Sealed>,
    run: Run,
    id: RunId,
}

impl SignedClaim {
    pub(crate) fn new(context: Arc<Sealed>, run: Run) -> Self {
        Self { context, id: run.id(), run }
    }

    /// Signs as many round trips as a run holds, which must share a context.
    pub fn of(identity: &Identity, trips: Vec<Timed>) -> Self {
        let context = trips.first().expect("a run holds a claim").context.clone();
        assert!(trips.iter().all(|trip| trip.context.hash == context.hash), "a run has one context");
        let run = Run::sign(identity, context.hash, trips.into_iter().map(|trip| trip.claim).collect());
        Self::new(context, run)
    }

    /// What her home keeps until the log has saved it.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(&self.context.context, &self.run))
    }

    /// Reads what any release kept. It is signed already, so the log judges it by its own context's rule.
    pub fn restore(kept: &[u8]) -> Option<Self> {
        codec::decode(kept).ok().map(|(context, run)| Self::new(Sealed::new(context), run))
    }

    pub fn context(&self) -> &Arc<Sealed> {
        &self.context
    }

    pub fn run(&self) -> &Run {
        &self.run
    }

    pub fn id(&self) -> RunId {
        self.id
    }
}
