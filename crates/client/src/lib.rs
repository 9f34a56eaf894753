//! Alibi's client crate.
