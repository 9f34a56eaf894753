//! Alibi's wire crate.
