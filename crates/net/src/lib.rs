//! Alibi's net crate.
