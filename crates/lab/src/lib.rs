//! Alibi's lab crate.
