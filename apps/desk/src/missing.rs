//! Items that the log shows as delivered, and that no bureau has.
//!
//! A sender tells the log of a delivery only after a majority of the stores has the item. The desk reads the log first, and
//! then a majority of the stores. So it finds every such item, unless stores have lost it.

use alibi_base::PublicKey;
use alibi_protocol::mail::ItemId;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Absent {
    pub id: ItemId,
    pub story: String,
    /// `None` if she is no longer enrolled.
    pub sender: Option<String>,
    pub sender_key: PublicKey,
    pub bureau: String,
    pub day: Day,
    pub absence: Absence,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// Nothing shows that any editor has it.
    Missing,
    /// She or another editor fetched it before it left the stores.
    FetchedBefore,
}
