//! What a shard keeps outside its files.

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_base::codec;
use alibi_directory::retention::Ledger;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::released_orders::Lineage;
use super::{Offers, Resuming, Staging};
use crate::days::{Filed, Missing};
use crate::store::{Catalogue, Key, Segment, Spared, StoredTree};
use crate::{Filter, Loss, Totals};

/// Those before it are [released](super::released).
pub const FORMAT: u32 = 8;

/// What is not skipped is as release 0.8 saved it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub tree: StoredTree,
    pub segments: Vec<Segment>,
    /// Whether the last segment still takes records.
    pub open: bool,
    pub totals: Totals,
    /// Of releases up to 0.8, as are the versions and the lineage.
    pub holds: BTreeMap<String, Filter>,
    pub losses: Vec<Loss>,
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
    /// Once the shard has an archive.
    #[serde(skip)]
    pub catalogue: Option<Arc<Catalogue>>,
    #[serde(skip)]
    pub later: Later,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Later {
    pub offers: Offers,
    pub ledger: Ledger,
    /// Whether the ledger has what earlier releases had ordered of this shard.
    pub is_converted: bool,
    /// The highest that it has given or learned of.
    pub last_cut: u64,
    pub resuming: Option<Resuming>,
    /// Those with which it, or another history of it, may have sealed objects.
    pub keys: Vec<Key>,
    /// That of the last [`Rekey`](super::Archival::Rekey).
    pub key_place: usize,
    /// The latest.
    pub staging: Staging,
}

impl State {
    pub fn encode(&self) -> Vec<u8> {
        let catalogue =
            self.catalogue.as_deref().map(|it| (it, it.strays_pruned_before, &it.tombstones, &it.other_keys));
        codec::encode(&(FORMAT, self, self.has_gone_back, catalogue, &self.later))
    }

    /// Reads what follows the format's number.
    pub fn decode_present(saved: &[u8]) -> Result<Self, codec::Malformed> {
        let (state, has_gone_back, catalogue, later): (_, _, Option<_>, _) = codec::decode(saved)?;
        let catalogue = catalogue.map(|(catalogue, strays_pruned_before, tombstones, other_keys)| {
            Catalogue { strays_pruned_before, tombstones, other_keys, ..catalogue }.into()
        });
        Ok(Self { has_gone_back, catalogue, later, ..state })
    }
}
