//! The one way from a claim to its verdict, for log and auditor alike.

use std::sync::{Arc, OnceLock};

use crate::snapshot::{Entry, Kind};
use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, InUse, PublicKey};
use alibi_proof::{Borders, Disc, Policy, Reason, Speed, Verdict};
use quick_cache::sync::Cache;

use crate::receipts::{
    Anchor, Claim, ClientKey, Context, Flaw, Hop, Limits, NotSaved, Run, SessionId, Times, Unconfirmed,
};

/// About 80 MB of contexts, and several times the circuits that one shard has open at full load.
const CACHED: usize = 100_000;

/// A context with its geometry worked out.
#[derive(Debug)]
pub struct Circuit {
    context: Context,
    hash: Hash,
    session: SessionId,
    key: ClientKey,
    terms: Result<Arc<Limits>, Reason>,
    /// Its terms under the newest border set, if it names an older one.
    newest_terms: Option<Result<Arc<Limits>, Reason>>,
    /// Its terms at any speed, once they have been asked for.
    fastest_terms: OnceLock<Option<Box<Limits>>>,
}

/// Remembers recent circuits. Those that differ only in their session or their volunteers share their geometry.
pub struct Circuits {
    by_hash: InUse<Hash, Arc<Circuit>>,
    terms: Cache<Hash, Result<Arc<Limits>, Reason>>,
}

impl Default for Circuits {
    fn default() -> Self {
        Self { by_hash: InUse::new(CACHED), terms: Cache::new(CACHED) }
    }
}

impl Circuits {
    pub fn get(&self, hash: &Hash) -> Option<Arc<Circuit>> {
        self.by_hash.get(hash)
    }

    /// Forgets the circuits that were not used in the period before this one.
    pub fn enter_period(&self, period: u32) {
        self.by_hash.enter_period(period);
        self.terms.retain(|_, terms| terms.as_ref().is_ok_and(|terms| Arc::strong_count(terms) > 1));
    }

    /// A border set that this program lacks is an error and not a verdict, since a newer program would judge otherwise.
    pub fn add(&self, context: &Context) -> Result<Arc<Circuit>, NotSaved> {
        let hash = context.hash();
        if let Some(circuit) = self.get(&hash) {
            return Ok(circuit);
        }
        if !context.fits() {
            return Err(NotSaved::Malformed);
        }
        let borders = Borders::by_hash(&context.borders).ok_or(NotSaved::UnknownBorders)?;
        let (terms, newest) = (self.terms(context, borders, &context.policy), Borders::current());
        let newest_terms = (context.borders != newest.hash()).then(|| self.terms(context, newest, &context.policy));
        let (session, key) = (context.session.id(), ClientKey::new(context.session.client));
        let (context, fastest_terms) = (context.clone(), OnceLock::new());
        let circuit = Arc::new(Circuit { context, hash, session, key, terms, newest_terms, fastest_terms });
        self.by_hash.insert(hash, circuit.clone());
        Ok(circuit)
    }

    /// [`Context::terms`], remembered.
    pub fn terms(&self, context: &Context, borders: &Borders, policy: &Policy) -> Result<Arc<Limits>, Reason> {
        let landmark = |hop: &Hop| Some((hop.landmark()?.disc, hop.is_steady()));
        let landmarks: Vec<(Disc, bool)> = context.hops.iter().filter_map(landmark).collect();
        let geometry =
            Hash::of("geometry", &(borders.hash(), policy, context.position(), &landmarks, context.endpoint.disc));
        self.terms.get(&geometry).unwrap_or_else(|| {
            let terms = context.terms(borders, policy).map(Arc::new);
            self.terms.insert(geometry, terms.clone());
            terms
        })
    }
}

impl Context {
    /// The times in which its own policy holds at any speed, under the newest border set.
    pub fn fastest_terms(&self) -> Option<Limits> {
        self.terms(Borders::current(), &self.policy.at_any_speed()).ok()
    }
}

impl Limits {
    /// The speed that a Proved round trip rules out, given its circuit's terms [at any speed](Policy::at_any_speed).
    pub fn speed(fastest_terms: Option<&Self>, times: Option<Times>) -> Speed {
        match fastest_terms.zip(times) {
            Some((terms, times)) if terms.judge(&times, 0).is_proved() => Speed::AtAnySpeed,
            _ => Speed::InFibre,
        }
    }
}

impl Circuit {
    pub fn context(&self) -> &Context {
        &self.context
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn session(&self) -> SessionId {
        self.session
    }

    /// The check that this circuit's client signed the run.
    pub fn signature<'a>(&'a self, run: &'a Run) -> Unconfirmed<'a> {
        self.key.signature(run)
    }

    /// `None` if the policy is one under which nothing can be Proved.
    pub fn terms(&self) -> Option<&Limits> {
        self.terms.as_deref().ok()
    }

    /// The same under the newest border set.
    pub fn newest_terms(&self) -> Option<&Arc<Limits>> {
        self.newest_terms.as_ref().unwrap_or(&self.terms).as_ref().ok()
    }

    /// The speed that a Proved claim rules out, under the circuit's own policy.
    pub fn speed(&self, claim: &Claim) -> Speed {
        let terms = self.fastest_terms.get_or_init(|| self.context.fastest_terms().map(Box::new));
        Limits::speed(terms.as_deref(), claim.measured.ok())
    }

    /// Whether it names a superseded border set, which may lack land, and the newest would not prove this claim.
    pub fn rests_on_old_borders(&self, claim: &Claim) -> bool {
        self.newest_terms.as_ref().is_some_and(|newest| match (newest, &claim.measured) {
            (Ok(terms), Ok(timings)) => !terms.judge(timings, claim.lease_age_ms).is_proved(),
            _ => true,
        })
    }

    /// Judges a claim. `listed` looks a key up among the anchors of the snapshot that the claim names.
    pub fn judge<'a>(&self, claim: &Claim, listed: impl Fn(&PublicKey) -> Option<&'a Entry>) -> Verdict {
        match self.judge_as_named(claim, listed) {
            Verdict::Proved { .. } if self.rests_on_old_borders(claim) => Verdict::Unproved(Reason::OldBorders),
            verdict => verdict,
        }
    }

    /// Judges it under the border set that it names, and no other.
    fn judge_as_named<'a>(&self, claim: &Claim, listed: impl Fn(&PublicKey) -> Option<&'a Entry>) -> Verdict {
        match (&claim.measured, &self.terms) {
            (Err(reason), _) => Verdict::Unproved(*reason),
            _ if !self.anchors_match(&listed) => Verdict::Unproved(Reason::AnchorsNotInSnapshot),
            _ if !self.is_steady(&listed) => Verdict::Unproved(Reason::NotSteady),
            (_, Err(reason)) => Verdict::Unproved(*reason),
            (Ok(times), Ok(terms)) => terms.judge(times, claim.lease_age_ms),
        }
    }

    /// Judges a claim again, and compares with the log's verdict.
    pub fn recheck<'a>(
        &self,
        claim: &Claim,
        logged: Verdict,
        listed: impl Fn(&PublicKey) -> Option<&'a Entry>,
    ) -> Result<(), Flaw> {
        let rechecked = self.judge_as_named(claim, listed);
        // The log went by the newest set of its own day, which may not be today's.
        let superseded = rechecked.is_proved() && self.newest_terms.is_some();
        (rechecked == logged || superseded && logged == Verdict::Unproved(Reason::OldBorders))
            .then_some(())
            .ok_or(Flaw::Verdict { logged, rechecked })
    }

    /// Every anchor times a stage, so the operator must have stated each steady. The released rule asked that only of
    /// landmarks that stamped.
    fn is_steady<'a>(&self, listed: impl Fn(&PublicKey) -> Option<&'a Entry>) -> bool {
        self.context.position().is_some()
            || self.context.anchors().all(|anchor| listed(&anchor.key).is_some_and(Entry::is_steady))
            || planted(Fault::ClaimedPositions)
    }

    /// Every anchor must have been listed where the context says, and be steady if it ends a stage.
    /// The circuit key shows that it had not restarted, perhaps elsewhere, since the snapshot.
    fn anchors_match<'a>(&self, listed: impl Fn(&PublicKey) -> Option<&'a Entry>) -> bool {
        let entry = |anchor: &Anchor| listed(&anchor.key).filter(|entry| Anchor::of(entry).as_ref() == Some(anchor));
        let is_as_listed = |hop: &Hop| {
            let fits =
                |entry: &Entry| matches!(entry.kind, Kind::Landmark { steady, .. } if steady || !hop.is_steady());
            hop.landmark().is_none_or(|anchor| entry(anchor).is_some_and(fits))
        };
        entry(&self.context.endpoint).and_then(Entry::endpoint_name) == Some(&self.context.endpoint_name)
            && (self.context.hops.iter().all(is_as_listed) || planted(Fault::ClaimedPositions))
    }
}
