//! Rechecking exported lines with nothing but the network's public keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::Network;
use crate::snapshot::{Root, SignedHead, SnapshotError, VerifiedHead};
use alibi_base::{Hash, PublicKey};
use alibi_proof::Verdict;
use quick_cache::sync::Cache;
use serde_json::Value;

use crate::receipts::tree::TreeHead;
use crate::receipts::{
    Checkpoint, Circuit, Circuits, Claim, Context, Cosigners, Day, Line, Listing, Logged, NotSaved, Receipt, Record,
    SNAPSHOT_LOST, check_signatures,
};

/// How many checked checkpoints and snapshot heads are remembered.
const CACHED: usize = 4096;

/// Why a record or an exported line is not to be believed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("its format is {0}, which this program cannot read")]
    Format(u32),
    #[error("its evidence is malformed")]
    Malformed,
    #[error("it names border set {0}, which this program does not have; use a newer release")]
    UnknownBorders(Hash),
    #[error("the reporter did not sign it")]
    Signature,
    #[error("its checkpoint is not signed by one of this network's log keys")]
    Checkpoint,
    #[error(
        "its checkpoint is signed by a key that was retired after {0}. If the log still uses that, the operator must restart \
         its replicas with their new keys; then export it again"
    )]
    Retired(Day),
    #[error("its checkpoint has too few cosignatures: there is none by {0}")]
    NotCosigned(String),
    #[error("it is not in the log that its checkpoint describes")]
    NotIncluded,
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error("the log says {logged:?}, but the recheck gives {rechecked:?}")]
    Verdict { logged: Verdict, rechecked: Verdict },
    #[error("its field `{0}` differs from what was signed")]
    Field(String),
}

/// What a line that passed every check stands for.
#[derive(Debug, Clone)]
pub struct Verified {
    pub circuit: Arc<Circuit>,
    pub record: Record,
    pub checkpoint: Checkpoint,
    /// Whether only a key that has since been retired has signed that.
    pub is_by_retired_key: bool,
    /// The line's own claim and verdict, of the record's several. `None` for an opening or a closing.
    pub receipt: Option<(Claim, Verdict)>,
    /// Those of the receipt's anchors that had proved discs.
    pub roots: BTreeMap<PublicKey, Root>,
}

/// Checks lines for one network. Threads may share it.
pub struct Verifier {
    network: Network,
    cosigners: Cosigners,
    circuits: Circuits,
    checkpoints: Cache<Checkpoint, (TreeHead, Option<Day>)>,
    heads: Cache<SignedHead, VerifiedHead>,
}

impl Verifier {
    pub fn new(network: Network) -> Self {
        Self::requiring(network, Cosigners::default())
    }

    /// One for which a line holds only if its checkpoint is cosigned too.
    pub fn requiring(network: Network, cosigners: Cosigners) -> Self {
        let (checkpoints, heads) = (Cache::new(CACHED), Cache::new(CACHED));
        Self { network, cosigners, circuits: Circuits::default(), checkpoints, heads }
    }

    /// Checks each line's signatures, its place in the log, its snapshot and its inequality. Many at once cost less.
    pub fn verify(&self, lines: &[Line]) -> Vec<Result<Verified, Flaw>> {
        let results: Vec<_> = lines.iter().map(|line| self.all_but_signature(line)).collect();
        let runs = results.iter().flatten().map(|line| line.circuit.signature(&line.record.run));
        let mut signed = check_signatures(runs).into_iter();
        let mut if_signed = |line| if signed.next() == Some(true) { Ok(line) } else { Err(Flaw::Signature) };
        results.into_iter().map(|result| result.and_then(&mut if_signed)).collect()
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn head(&self, signed: &SignedHead) -> Result<VerifiedHead, SnapshotError> {
        self.heads.get_or_insert_with(signed, || signed.verify(&self.network.snapshot_keys))
    }

    pub fn circuit(&self, context: &Context) -> Result<Arc<Circuit>, Flaw> {
        self.circuits.add(context).map_err(|why| match why {
            NotSaved::UnknownBorders => Flaw::UnknownBorders(context.borders),
            _ => Flaw::Malformed,
        })
    }

    fn all_but_signature(&self, line: &Line) -> Result<Verified, Flaw> {
        let (context, logged, listing) = line.evidence().unpack()?;
        let circuit = self.circuit(&context)?;
        let is_by_retired_key = self.check_place(&circuit, &logged)?;
        let mut roots = BTreeMap::new();
        let (expected, receipt) = match line {
            Line::Opening(_) | Line::Closing(_) => (Line::of_session(&circuit, &logged).ok_or(Flaw::Malformed)?, None),
            Line::Receipt(receipt) => {
                let found = logged.record.receipts().find(|(claim, _)| claim.seq == receipt.seq);
                let (claim, verdict) = found.ok_or_else(|| Flaw::Field("seq".into()))?;
                match &listing {
                    None if verdict == SNAPSHOT_LOST => {}
                    Some(listing) if verdict != SNAPSHOT_LOST => {
                        roots = self.check_verdict(&circuit, claim, verdict, listing)?
                    }
                    _ => return Err(Flaw::Malformed),
                }
                (
                    Line::Receipt(Receipt::new(&circuit, &logged, claim, verdict, listing.as_ref()).into()),
                    Some((*claim, verdict)),
                )
            }
        };
        if expected != *line {
            return Err(Flaw::Field(differing_field(&expected, line)));
        }
        Ok(Verified {
            circuit,
            record: logged.record,
            checkpoint: logged.checkpoint,
            receipt,
            roots,
            is_by_retired_key,
        })
    }

    /// Returns whether only retired keys vouch for it.
    fn check_place(&self, circuit: &Circuit, logged: &Logged) -> Result<bool, Flaw> {
        let Logged { record, index, path, checkpoint } = logged;
        if record.run.context != circuit.hash() {
            return Err(Flaw::Signature);
        }
        let verify = || {
            let tree = checkpoint.verify(&self.network, checkpoint.shard().ok_or(Flaw::Checkpoint)?)?;
            self.cosigners
                .check(checkpoint)
                .map(|()| (tree, checkpoint.last_day(&self.network)))
                .map_err(Flaw::NotCosigned)
        };
        let (tree, last_day) = self.checkpoints.get_or_insert_with(checkpoint, verify)?;
        if let Some(last_day) = last_day.filter(|last| *last < record.day) {
            return Err(Flaw::Retired(last_day));
        }
        if !tree.includes(&[(*index, record.leaf())], path) {
            return Err(Flaw::NotIncluded);
        }
        record.is_well_formed().then_some(last_day.is_some()).ok_or(Flaw::Malformed)
    }

    /// Returns the roots of the proved discs.
    fn check_verdict(
        &self,
        circuit: &Circuit,
        claim: &Claim,
        logged: Verdict,
        listing: &Listing,
    ) -> Result<BTreeMap<PublicKey, Root>, Flaw> {
        let head = self.head(&listing.head)?;
        let entries = listing.anchors.iter().map(|anchor| head.check(anchor)).collect::<Result<Vec<_>, _>>()?;
        let needed = Listing::needed(circuit.context(), claim, logged);
        if !claim.snapshot.names(&head) || !entries.iter().map(|entry| &entry.key).eq(needed) {
            return Err(SnapshotError::NotListed(claim.snapshot.number).into());
        }
        circuit.recheck(claim, logged, |key| entries.iter().copied().find(|entry| entry.key == *key))?;
        Ok(entries.iter().filter_map(|entry| Some((entry.key, entry.root()?.clone()))).collect())
    }
}

fn differing_field(expected: &Line, found: &Line) -> String {
    let [expected, found] = [expected, found].map(|line| serde_json::to_value(line).unwrap_or(Value::Null));
    let mut fields = expected.as_object().into_iter().flatten();
    fields.find(|(name, value)| found[name] != **value).map(|(name, _)| name.clone()).unwrap_or_default()
}
