//! What a shard keeps outside its files.

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_base::codec;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::Offers;
use super::lineage::Lineage;
use crate::days::{Filed, Missing};
use crate::store::{Catalogue, Segment, Spared, StoredTree};
use crate::{Filter, Loss, Totals};

/// Those before it are [released](super::released).
pub const FORMAT: u32 = 5;
/// The same, for a shard that has gone back. An earlier release would forget that, and so must not read it.
pub const GONE_BACK: u32 = 6;
/// The offers to cosigners, and then one of those two.
pub const WITH_OFFERS: u32 = 7;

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
    #[serde(skip)]
    pub offers: Offers,
}

impl State {
    pub fn encode(&self) -> Vec<u8> {
        let format = if self.has_gone_back { GONE_BACK } else { FORMAT };
        let mut bytes = codec::encode(&(WITH_OFFERS, &self.offers, format, self));
        if let Some(catalogue) = &self.catalogue {
            codec::encode_into(&mut bytes, catalogue);
            catalogue.strays_pruned_before.iter().for_each(|day| codec::encode_into(&mut bytes, day));
        }
        bytes
    }

    /// Reads what follows the format's number.
    pub fn decode_present(saved: &[u8]) -> Result<Self, codec::Malformed> {
        let (state, rest) = codec::decode_prefix(saved)?;
        if rest.is_empty() {
            return Ok(state);
        }
        let (catalogue, rest) = codec::decode_prefix(rest)?;
        let strays_pruned_before = (!rest.is_empty()).then(|| codec::decode(rest)).transpose()?;
        Ok(Self { catalogue: Some(Catalogue { strays_pruned_before, ..catalogue }.into()), ..state })
    }
}
