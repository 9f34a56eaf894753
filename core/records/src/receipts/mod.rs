//! Receipts: what a client signs, what the log makes of it, and how anyone rechecks the result offline.
//!
//! A client signs a [`Run`] of [`Claim`]s under a [`Context`]. The log gives each claim a verdict with
//! [`Circuit::judge`], and keeps the [`Record`] as one leaf of its tree. A [`Receipt`] is one claim, exported whole.
//! This crate has no I/O. Storing, replicating and fetching records are left to `alibi-log`.

mod all_clear;
mod answer;
mod attempts;
mod checkpoint;
mod context;
mod cosigner;
mod day;
mod export;
mod filter;
mod judge;
mod permit;
mod planted;
mod record;
mod rule;
mod run;
mod shift;
mod signatures;
mod stored;
mod story;
pub mod tree;
mod verify;

pub use all_clear::AllClear;
pub use answer::{NotSaved, Saved};
pub use attempts::{Attempt, Attempts, Content, Doubt, ItemMark};
pub use checkpoint::Checkpoint;
pub use context::{Anchor, Basis, Context, Hop, ItemTag, Link, MAX_CONTEXT_BYTES, MAX_LABEL_BYTES, Session, SessionId};
pub use cosigner::{CosignerKey, Cosigners};
pub use day::Day;
pub use export::{Closing, Evidence, Line, Listing, Logged, Opening, Place, Receipt};
pub use filter::{Filter, Matcher};
pub use judge::{Circuit, Circuits};
pub use permit::Permit;
pub use record::{Record, SNAPSHOT_LOST, Verdicts};
pub use rule::{Limits, Times};
pub use run::{
    Body, Claim, ClaimId, Claims, FIRST_LENT_OPENING, LENT_FOR, MAX_CLAIMS, OPENING_LASTS, Run, RunId, UNKNOWN_COUNT,
};
pub use shift::Shift;
pub use signatures::{ClientKey, Unconfirmed, check_signatures};
pub use story::{check_new_story, check_story, same_story, story_key};
pub use verify::{Flaw, Verified, Verifier};

/// The first half of a value's hash, which is enough for a name.
pub(crate) fn short_hash(domain: &str, value: &impl serde::Serialize) -> [u8; 16] {
    let hash = with_encoding(value, |bytes| alibi_base::Hash::of_parts(&[domain.as_bytes(), &[0], bytes]));
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

/// Lends a value's encoding. Every run is encoded several times on every replica, so the buffer is used again.
pub fn with_encoding<T>(value: &impl serde::Serialize, read: impl FnOnce(&[u8]) -> T) -> T {
    thread_local!(static BUFFER: std::cell::Cell<Vec<u8>> = Default::default());
    let mut bytes = BUFFER.take();
    let len = postcard::to_slice(value, &mut bytes).map(|used| used.len()).unwrap_or_else(|_| {
        bytes = alibi_base::codec::encode(value);
        bytes.len()
    });
    let result = read(&bytes[..len]);
    BUFFER.set(bytes);
    result
}
