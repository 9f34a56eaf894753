//! Alibi's receipts crate.
