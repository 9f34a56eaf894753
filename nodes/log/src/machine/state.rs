//! What a shard keeps outside its files, in each format that a release has saved.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use alibi_base::{PublicKey, codec};
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::lineage::Lineage;
use crate::days::{Filed, Missing};
use crate::store::{Catalogue, Naming, Segment, Spared, StoredTree};
use crate::{Filter, Loss, Totals};

pub const FORMAT: u32 = 5;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub tree: StoredTree,
    pub segments: Vec<Segment>,
    /// Whether the last segment still takes records.
    pub open: bool,
    pub totals: Totals,
    pub holds: BTreeMap<String, Filter>,
    pub losses: Vec<Loss>,
    /// Of the holds, and of those that were released. One that a release before 0.6 placed has none.
    pub hold_versions: BTreeMap<String, u64>,
    /// The last day that a leader noted.
    pub date: Option<Day>,
    pub spared: Arc<Spared>,
    pub lineage: Lineage,
    /// Of the sealed segments.
    pub filed: Filed,
    pub missing: Missing,
    /// Once the shard has an archive. It is saved after the rest.
    #[serde(skip)]
    pub catalogue: Option<Arc<Catalogue>>,
}

/// A segment in format 1.
#[derive(Deserialize)]
struct FirstSegment {
    leaves: Range<u64>,
    day: Day,
    receipts: u64,
    runs_bytes: u64,
    parts_bytes: u64,
    pruned: Option<Box<(PublicKey, Day)>>,
}

impl From<FirstSegment> for Segment {
    fn from(FirstSegment { leaves, day, receipts, runs_bytes, parts_bytes, pruned }: FirstSegment) -> Self {
        Self { leaves, day, receipts, runs_bytes, parts_bytes, pruned, naming: Naming::Lacking, ..Self::default() }
    }
}

impl State {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(&(FORMAT, self));
        self.catalogue.iter().for_each(|catalogue| codec::encode_into(&mut bytes, catalogue));
        bytes
    }

    pub fn decode(saved: &[u8]) -> io::Result<Self> {
        match codec::decode_prefix(saved).map_err(io::Error::other)? {
            (FORMAT, state) => {
                let (state, rest) = codec::decode_prefix(state).map_err(io::Error::other)?;
                let catalogue = (!rest.is_empty()).then(|| codec::decode(rest)).transpose();
                Ok(Self { catalogue: catalogue.map_err(io::Error::other)?, ..state })
            }
            // It ends with a day that is of no more use.
            (4, state) => codec::decode(state).map(|(state, _): (_, Option<Day>)| state).map_err(io::Error::other),
            (3, state) => {
                let (tree, segments, open, totals, holds, losses, hold_versions, date) =
                    codec::decode(state).map_err(io::Error::other)?;
                Ok(Self { tree, segments, open, totals, holds, losses, hold_versions, date, ..Self::default() })
            }
            (2, state) => {
                let (tree, segments, open, totals, holds, losses) = codec::decode(state).map_err(io::Error::other)?;
                Ok(Self { tree, segments, open, totals, holds, losses, ..Self::default() })
            }
            (1, state) => {
                let (tree, segments, open, totals, holds): (_, Vec<FirstSegment>, _, _, _) =
                    codec::decode(state).map_err(io::Error::other)?;
                let segments = segments.into_iter().map(Segment::from).collect();
                Ok(Self { tree, segments, open, totals, holds, ..Self::default() })
            }
            (other, _) => {
                Err(io::Error::other(format!("the log is stored in format {other}; this program reads {FORMAT}")))
            }
        }
    }
}
