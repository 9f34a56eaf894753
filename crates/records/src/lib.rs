//! Alibi's records crate.
