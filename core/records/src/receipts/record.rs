//! One leaf of the log.

use crate::merkle;
use alibi_base::Hash;
use alibi_proof::{Reason, Verdict};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::receipts::{Claim, Day, Run};

const FORMAT: u8 = 1;

/// One for each claim of a run. This many take no more room than a pointer to them would.
pub type Verdicts = SmallVec<[Verdict; 16]>;

/// The log's verdict on a claim whose snapshot nobody has. It is the only one that rests on no snapshot.
pub const SNAPSHOT_LOST: Verdict = Verdict::Unproved(Reason::SnapshotLost);

/// A run, with what the log added to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// When the log saved it.
    pub day: Day,
    pub run: Run,
    pub verdicts: Verdicts,
}

impl Record {
    pub fn leaf(&self) -> Hash {
        crate::receipts::with_encoding(&(FORMAT, self), merkle::leaf_hash)
    }

    pub fn is_well_formed(&self) -> bool {
        self.run.is_well_formed() && self.verdicts.len() == self.run.claims().len()
    }

    /// Each claim with the log's verdict.
    pub fn receipts(&self) -> impl Iterator<Item = (&Claim, Verdict)> {
        self.run.claims().iter().zip(self.verdicts.iter().copied())
    }
}
