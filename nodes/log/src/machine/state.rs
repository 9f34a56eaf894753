//! What a shard keeps outside its files.

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_base::codec;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::lineage::Lineage;
use crate::days::{Filed, Missing};
use crate::store::{Catalogue, Segment, Spared, StoredTree};
use crate::{Filter, Loss, Totals};

/// Those before it are [released](super::released).
pub const FORMAT: u32 = 5;
/// The same, for a shard that has gone back. An earlier release would forget that, and so must not read it.
pub const GONE_BACK: u32 = 6;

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
    /// Since its last restore.
    #[serde(skip)]
    pub has_gone_back: bool,
    /// Once the shard has an archive. It is saved after the rest.
    #[serde(skip)]
    pub catalogue: Option<Arc<Catalogue>>,
}

impl State {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(&(if self.has_gone_back { GONE_BACK } else { FORMAT }, self));
        self.catalogue.iter().for_each(|catalogue| codec::encode_into(&mut bytes, catalogue));
        bytes
    }

    /// Reads what follows the format's number.
    pub fn decode_present(saved: &[u8]) -> Result<Self, codec::Malformed> {
        let (state, rest) = codec::decode_prefix(saved)?;
        Ok(Self { catalogue: (!rest.is_empty()).then(|| codec::decode(rest)).transpose()?, ..state })
    }
}
