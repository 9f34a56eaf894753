//! The receipt log: one replica of one shard, and the handles by which others write to it and read from it.
//!
//! Endpoints hand runs to a [`Submitter`]. The shard's leader checks and judges them, and every replica appends the
//! result to the same files. What a receipt is, and how it is judged, is left to `alibi_records::receipts`; believing what
//! is read back is left to `alibi-audit`.

pub mod activity;
pub mod archiving;
mod attempts;
mod batch;
mod calendar;
pub mod calls;
mod check;
mod cosigning;
mod days;
pub mod deliveries;
mod gate;
mod geometry;
mod head;
mod intake;
mod keeping;
mod loss;
mod machine;
mod node;
mod notary;
mod obeying;
mod operator;
mod reading;
pub mod released;
mod released_mark;
mod restoring;
mod retention;
mod salvaging;
mod seat;
pub mod set_aside;
mod shards;
pub mod signing_keys;
mod status;
mod store;
mod stretches;
mod submitter;
mod upkeep;

pub use alibi_records::receipts::Filter;
pub use alibi_replica::Witnesses;
pub use attempts::{Census, Inquiries, Locate, Vouch};
pub use cosigning::Cosigner;
pub use head::{Head, limit_bookmark};
pub use loss::Loss;
pub use node::{Config, Server, create, run};
pub use released_mark::pass_on_marks;
pub use restoring::{Plan, Restoring};
pub use retention::{Pruned, SignedPruned};
pub use salvaging::{Remains, Salvaged};
pub use shards::{Pinned, Shards, is_archived, roaming_caller};
pub use status::{Status, Totals};
pub use store::{Snapshots, TILE_LEAVES, with_eve};
pub use submitter::{SHARD_SILENCE, Submission, Submitter};
